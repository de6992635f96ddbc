"""A bulk with two updates of an id, and a concurrent update, give the result of one of their orders.

Trigger: the update of `note` lacks `level`, which the condition reads. The control sends the updates in sequence.
"""

# Expected failure: depends on timing

from concurrent.futures import ThreadPoolExecutor
from typing import Any

from known_support import KnownCluster, require_success, send_until_answered
from local_cluster import encode_bulk
from script_support import run_script

REDACTION = {"set": {"if": "ctx.level == 'debug'", "field": "note", "value": "-"}}


def count_impossible_results(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster, ThreadPoolExecutor(1 if is_control else 2) as pool:
        port, impossible_count = cluster.get_node("searcher").port, 0
        require_success(port, "PUT", "/_ingest/pipeline/redact", {"processors": [REDACTION]})
        require_success(port, "PUT", "/events", {"settings": {"final_pipeline": "redact"}})
        for number in range(100):
            require_success(port, "PUT", f"/events/_doc/{number}", {"level": "debug", "note": "old"})
            action = {"update": {"_id": str(number)}}
            bulks = [
                [action, {"doc": {"note": "first"}}] * 2,
                [action, {"doc": {"level": "info", "note": "second"}}],
            ]
            requests = [
                pool.submit(send_until_answered, port, "POST", "/events/_bulk", encode_bulk(lines))
                for lines in bulks
            ]
            for request in requests:
                request.result()
            impossible_count += require_success(port, "GET", f"/events/_source/{number}") == {
                "level": "info",
                "note": "-",
            }
        return 0, impossible_count


run_script(count_impossible_results)
