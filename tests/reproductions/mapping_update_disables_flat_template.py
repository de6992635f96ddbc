"""An object keeps the `subobjects: false` of its dynamic template after a mapping update declares one of its fields.

Trigger: the update declares the strict `metrics.time`, and `time.max` then gets 400. The control omits the update.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

STRICT_LONG = {"type": "long", "ignore_malformed": False}
TEMPLATES = [
    {"flat": {"match": "metrics", "match_mapping_type": "object", "mapping": {"subobjects": False}}},
    {"integers": {"match_mapping_type": "long", "mapping": STRICT_LONG}},
    {"metrics": {"path_match": "metrics.*", "mapping": STRICT_LONG}},
]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    first_document = {"metrics": {"time": 1, "time.max": 2}}
    client.create_index("logs", [first_document], mappings={"dynamic_templates": TEMPLATES})
    if not is_control:
        properties = {"metrics": {"properties": {"time": STRICT_LONG}}}
        client.require_success("PUT", "/logs/_mapping", {"properties": properties})
    for document, expected_status in [
        (first_document, 201),
        ({"metrics.time.max": 2}, 201),
        ({"metrics": {"memory": {"used": 2}}}, 201),
        ({"metrics": {"time": "slow"}}, 400),
        ({"metrics": {"time.max": "slow"}}, 400),
    ]:
        yield str(document), expected_status, client.send_request("POST", "/logs/_doc", document).status


run_checks(list_checks)
