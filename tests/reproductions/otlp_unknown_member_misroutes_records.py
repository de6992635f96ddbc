"""An unknown member of an `AnyValue` changes neither a record's index nor its body, as OTLP's JSON encoding requires.

Trigger: each `AnyValue` also has `stringValueStrindex` with its default of 0, as from a serializer that omits nothing.
The control omits that member.
"""

from typing import Any

from known_support import KnownCluster, require_success
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    members = {} if is_control else {"stringValueStrindex": 0}
    resource = {"attributes": [{"key": "service.name", "value": {"stringValue": "cart", **members}}]}
    scope_logs = [{"logRecords": [{"body": {"stringValue": "paid", **members}}]}]
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        require_success(
            port, "POST", "/v1/logs", {"resourceLogs": [{"resource": resource, "scopeLogs": scope_logs}]}
        )
        hits = require_success(port, "GET", "/logs-*/_search?wait_for_writes=true")["hits"]["hits"]
    return [("logs-cart", {"text": "paid"})], [(hit["_index"], hit["_source"]["body"]) for hit in hits]


if __name__ == "__main__":
    run_script(check_behaviour)
