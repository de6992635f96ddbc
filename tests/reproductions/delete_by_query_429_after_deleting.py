"""After a 429, nothing of the request was written.

Trigger: an API key with a `searches_per_second` limit runs `_delete_by_query` over more than one page of
hits. The control has no limit.
"""

import os
import sys

from history_support import FaultCluster, send_http, send_until_answered
from local_cluster import encode_bulk

DOCUMENT_COUNT, MAX_DOCS = 100_000, 50_000


def run_test(searches_per_second: int) -> tuple[int, int]:
    os.environ["DUNLIN_CLUSTER_SECRET"] = "local-test-secret-0123456789abcdef"
    with FaultCluster() as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        lines = [{"index": {}}, {"level": "debug"}] * DOCUMENT_COUNT
        assert send_until_answered(port, "POST", "/logs/_bulk?refresh=true", encode_bulk(lines)).status == 200
        body = {"name": "tenant", "limits": {"searches_per_second": searches_per_second}}
        body["role_descriptors"] = {"tenant": {"indices": [{"names": ["logs"], "privileges": ["all"]}]}}
        authorization = (
            "ApiKey " + send_until_answered(port, "POST", "/_security/api_key", body).body["encoded"]
        )
        body = {"query": {"match_all": {}}, "max_docs": MAX_DOCS}
        response = send_http(
            port, "POST", "/logs/_delete_by_query", body, timeout=120, authorization=authorization
        )
        count = send_until_answered(port, "GET", "/logs/_count?wait_for_writes=true").body["count"]
        return response.status, DOCUMENT_COUNT - count


if __name__ == "__main__":
    try:
        status, deleted_count = run_test(0 if "--control" in sys.argv else 1)
    except Exception as error:
        print(f"the harness failed: {error!r}")
        sys.exit(2)
    expected_count = {200: MAX_DOCS, 429: 0}.get(status, deleted_count)
    print(f"status {status}: expected {expected_count} deleted documents, actual {deleted_count}")
    sys.exit(0 if deleted_count == expected_count else 1)
