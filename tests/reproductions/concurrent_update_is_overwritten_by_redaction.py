"""Two concurrent updates give the result of one of their two orders.

Trigger: the update of `note` lacks `level`, which the condition reads. The control sends the updates in sequence.
"""

# Expected failure: depends on timing

from concurrent.futures import ThreadPoolExecutor
from typing import Any

from known_support import KnownCluster, require_success, send_until_answered
from script_support import run_script

REDACTION = {"set": {"if": "ctx.level == 'debug'", "field": "note", "value": "-"}}


def count_impossible_results(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster, ThreadPoolExecutor(1 if is_control else 2) as pool:
        port, impossible_count = cluster.get_node("searcher").port, 0
        require_success(port, "PUT", "/_ingest/pipeline/redact", {"processors": [REDACTION]})
        require_success(port, "PUT", "/events", {"settings": {"final_pipeline": "redact"}})
        for number in range(100):
            require_success(port, "PUT", f"/events/_doc/{number}", {"level": "debug", "note": "old"})
            updates = [{"note": "first"}, {"level": "info", "note": "second"}]
            path = f"/events/_update/{number}"
            requests = [
                pool.submit(send_until_answered, port, "POST", path, {"doc": fields}) for fields in updates
            ]
            for request in requests:
                request.result()
            impossible_count += require_success(port, "GET", f"/events/_source/{number}") == {
                "level": "info",
                "note": "-",
            }
        return 0, impossible_count


run_script(count_impossible_results)
