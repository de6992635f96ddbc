"""A sort of a `long` field with `mode` `sum`, `avg` or `median` has exact values and the right order.

Trigger: values above 2^53. The control uses small values.
"""

from typing import Any

from known_support import KnownCluster, index_documents, require_success, select_differences
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port, base = cluster.get_node("searcher").port, 777 if is_control else 922337203685477777
        require_success(port, "PUT", "/logs", {"mappings": {"properties": {"values": {"type": "long"}}}})
        index_documents(port, "logs", {"greater": {"values": [base, 5]}, "less": {"values": [base, 3]}})
        expected, actual = {}, {}
        for mode, divisor in {"sum": 1, "avg": 2, "median": 2}.items():
            hits = require_success(port, "POST", "/logs/_search", {"sort": {"values": {"mode": mode}}})[
                "hits"
            ]["hits"]
            expected[mode] = [("less", (base + 3) // divisor), ("greater", (base + 5) // divisor)]
            actual[mode] = [(hit["_id"], hit["sort"][0]) for hit in hits]
        return select_differences(expected, actual)


if __name__ == "__main__":
    run_script(check_behaviour)
