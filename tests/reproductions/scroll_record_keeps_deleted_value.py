"""The record of an expired scroll keeps no field value of a deleted index in the bucket.

Trigger: a scroll that is sorted by a field reads two pages and expires, as most scrolls end. The index is
deleted. It fills its objects, so it must leave the bucket within 6 minutes. The run takes 7 minutes.
Control: the client clears the scroll.
"""

# Duration: 420 s

from typing import Any

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster, wait_until_erased
from script_support import run_reproduction

EMAIL_SUFFIX = ".7f3a9c@example.com"


def check_behaviour(is_control: bool) -> Any:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port)
        port = cluster.start_cluster(bucket.url, arguments=["--shards-per-indexer=2"])[1].port
        for name in ("alice", "bob", "carol"):
            assert (
                send_with_retries(port, "POST", "/users/_doc", {"email": name + EMAIL_SUFFIX}).status == 201
            )
        page = send_with_retries(
            port, "POST", "/users/_search?scroll=30s", {"size": 1, "sort": ["email.keyword"]}
        )
        page = send_with_retries(port, "POST", "/_search/scroll", {"scroll_id": page.body["_scroll_id"]})
        assert page.body["hits"]["hits"][0]["_source"]["email"] == "bob" + EMAIL_SUFFIX
        if is_control:
            cleared = send_with_retries(
                port, "DELETE", "/_search/scroll", {"scroll_id": page.body["_scroll_id"]}
            )
            assert cleared.status == 200
        assert send_with_retries(port, "DELETE", "/users").status == 200
        keys = wait_until_erased(bucket, port, "bob" + EMAIL_SUFFIX, 7 * 60)
        return not keys, f"expected: no object holds [bob{EMAIL_SUFFIX}] after 420 s; actual: {keys}"


run_reproduction(check_behaviour)
