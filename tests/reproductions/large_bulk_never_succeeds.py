"""A bulk within the limit of 1,000,000 actions succeeds on an idle cluster, at least when it is retried.

Trigger: one bulk of 44 MB updates 1,000,000 stored documents. The control updates 100,000.
"""

from typing import Any

from known_support import KnownCluster, count_documents, load_numbered_documents, send_http
from script_support import run_script

DOCUMENT_COUNT = 1_000_000
ATTEMPT_COUNT = 4


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(profile="cloud") as cluster:
        port, action_count = cluster.get_node("searcher").port, 100_000 if is_control else DOCUMENT_COUNT
        load_numbered_documents(port, "logs", DOCUMENT_COUNT)
        body = b"".join(b'{"update":{"_id":"%d"}}\n{"doc":{"n":1}}\n' % id for id in range(action_count))
        for _ in range(ATTEMPT_COUNT):
            response = send_http(port, "POST", "/logs/_bulk?filter_path=errors,error", body, timeout=90)
            applied_count = count_documents(port, "logs", {"term": {"n": 1}})
            print(
                f"{response.status} in {response.end_time - response.start_time:.1f} s, {applied_count} applied: {str(response.body)[-170:]}"
            )
            if response.status == 200:
                break
        return {"status": 200}, {"status": response.status}


if __name__ == "__main__":
    run_script(check_behaviour)
