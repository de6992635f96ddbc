"""A bulk of 300 updates of one 1 MB document with `_source=n` returns no `get` for any item, and no error.

Cause: `CompletedWrite::fetch_updated_documents` (dunlin-api/src/write/plan.rs) reads the whole document
once per item in one unbudgeted message, before the filter. That exceeds `MAX_MESSAGE_BYTES`, and the error
is discarded.

With --control the bulk has 20 updates.
"""

from typing import Any

from guards_support import ADMINISTRATOR, IS_CONTROL, SecuredCluster, require_success, run_check
from local_cluster import encode_bulk

UPDATE_COUNT = 20 if IS_CONTROL else 300


def check_behaviour() -> tuple[bool, str, Any]:
    with SecuredCluster() as cluster:
        port = cluster.get_port("searcher")
        require_success(port, ADMINISTRATOR, "PUT", "/state/_doc/1", {"text": "x" * 1_000_000})
        lines = (
            line
            for number in range(UPDATE_COUNT)
            for line in ({"update": {"_id": "1"}}, {"doc": {"n": number}})
        )
        response = require_success(port, ADMINISTRATOR, "POST", "/state/_bulk?_source=n", encode_bulk(lines))
        source_count = sum("get" in item["update"] for item in response["items"])
        return (
            source_count == UPDATE_COUNT,
            f"{UPDATE_COUNT} items have a source",
            f"{source_count}, with errors: {response['errors']}",
        )


run_check(check_behaviour)
