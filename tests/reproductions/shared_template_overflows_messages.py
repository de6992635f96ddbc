"""1,500 indexes of one template can be searched, scrolled, and created by one bulk.

Trigger: a template with 5,000 fields, and 1,500 indexes that have one line each. A copy of the
mapping for each index would exceed the 256 MiB limit of an internal message.

With --control the template has 50 fields.
"""

from typing import Any

from guards_support import ADMINISTRATOR, IS_CONTROL, SecuredCluster, require_success, run_check, send_request
from local_cluster import encode_bulk

INDEX_COUNT = 1500
FIELD_COUNT = 50 if IS_CONTROL else 5000


def create_bulk(numbers: range) -> bytes:
    return encode_bulk(
        line for number in numbers for line in ({"create": {"_index": f"logs-{number}"}}, {"m": "a"})
    )


def check_behaviour() -> tuple[bool, str, Any]:
    cluster = SecuredCluster(searcher_count=2)
    # With one data shard, all of the bulk is one batch.
    cluster.role_arguments["coordinator"] = [*cluster.role_arguments["coordinator"], "--shards-per-indexer=2"]
    with cluster:
        searcher_port, indexer_port = cluster.get_port("searcher"), cluster.get_port("indexer")
        names = (f"service.module{number // 100}.attribute_name_{number}" for number in range(FIELD_COUNT))
        mappings = {"properties": {name: {"type": "keyword", "ignore_above": 1024} for name in names}}
        template = {"index_patterns": ["logs-*"], "template": {"mappings": mappings}}
        require_success(searcher_port, ADMINISTRATOR, "PUT", "/_index_template/logs", template)
        bulk = create_bulk(range(INDEX_COUNT))
        statuses = {"bulk": send_request(searcher_port, ADMINISTRATOR, "POST", "/_bulk", bulk).status}
        for start in range(0, INDEX_COUNT, 100):
            require_success(
                searcher_port, ADMINISTRATOR, "POST", "/_bulk", create_bulk(range(start, start + 100))
            )
        for name, port, path in (
            ("search through searcher 0", searcher_port, "/logs-*/_search?size=1"),
            ("search through searcher 1", cluster.get_port("searcher", 1), "/logs-*/_search?size=1"),
            ("search through an indexer", indexer_port, "/logs-*/_search?size=1"),
            ("scroll", searcher_port, "/logs-*/_search?scroll=1m"),
            ("point in time", searcher_port, "/logs-*/_pit?keep_alive=1m"),
        ):
            statuses[name] = send_request(port, ADMINISTRATOR, "POST", path).status
        return set(statuses.values()) == {200}, "each request gets 200", statuses


run_check(check_behaviour)
