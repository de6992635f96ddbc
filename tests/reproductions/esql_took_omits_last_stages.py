"""The `took` of an ES|QL response includes the stages that run after its search.

Trigger: the costly stages follow `LIMIT`, so the receiving node runs them. In the control they run inside the search.
"""

from known_support import KnownCluster, index_documents, send_http
from script_support import run_reproduction


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    limit = "" if is_control else "| LIMIT 10000 "
    stages = "| EVAL text = CONCAT(key, key, key) " + '| EVAL text = REPLACE(text, "(0+)(.)", "$2$1") ' * 60
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        index_documents(port, "logs", {number: {"key": f"{number * 7919:064}"} for number in range(10_000)})
        # On a loaded machine this client can be delayed. The bug shows in every attempt.
        for _ in range(10):
            response = send_http(
                port, "POST", "/_query", {"query": f"FROM logs {limit}{stages}| STATS COUNT(text)"}
            )
            took_ms, elapsed_ms = response.body["took"], 1000 * (response.end_time - response.start_time)
            if took_ms > elapsed_ms / 2:
                break
    return took_ms > elapsed_ms / 2, f"took: {took_ms} ms; the client waited {elapsed_ms:.0f} ms"


if __name__ == "__main__":
    run_reproduction(check_behaviour)
