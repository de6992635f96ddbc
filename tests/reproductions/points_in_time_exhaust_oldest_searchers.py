"""20 keys within their default limit leave capacity for the scrolls of other keys.

Trigger: two searchers have run for 25 s longer than four others. 20 API keys each open their default limit
of 100 points in time. Another key, which has none, then opens a scroll, searches with a large response and
deletes by query.
Control: 15 keys.
"""

# Duration: 100 s

import time

import local_cluster
from local_cluster import encode_bulk, send_request, send_with_retries
from operator_support import Bucket, ManualCluster, wait_until_green
from script_support import run_reproduction

CLUSTER_SECRET = "0123456789abcdef0123456789abcdef"


def set_authorization(authorization: str) -> None:
    local_cluster.DEFAULT_HEADERS["Authorization"] = authorization


def create_key(port: int, name: str) -> str:
    set_authorization(f"Bearer {CLUSTER_SECRET}")
    roles = {name: {"indices": [{"names": [name], "privileges": ["read", "write"]}]}}
    response = send_with_retries(
        port, "POST", "/_security/api_key", {"name": name, "role_descriptors": roles}
    )
    return f"ApiKey {response.body['encoded']}"


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        url, arguments = Bucket(cluster.store.port).url, [f"--cluster-secret={CLUSTER_SECRET}"]
        set_authorization(f"Bearer {CLUSTER_SECRET}")
        roles = ("coordinator", "indexer", "searcher", "searcher")
        nodes = [cluster.start_node(role, url, arguments=arguments) for role in roles]
        wait_until_green(nodes)
        time.sleep(25)
        new_searchers = [cluster.start_node("searcher", url, arguments=arguments) for _ in range(4)]
        wait_until_green(new_searchers)
        port, opened_count = new_searchers[0].port, 0
        for number in range(15 if is_control else 20):
            set_authorization(create_key(port, f"tenant-{number}"))
            assert (
                send_with_retries(port, "POST", f"/tenant-{number}/_doc", {"message": "line"}).status == 201
            )
            for _ in range(100):
                opened_count += (
                    send_request(port, "POST", f"/tenant-{number}/_pit?keep_alive=1h").status == 200
                )

        set_authorization(create_key(port, "other"))
        lines = [{"index": {"_index": "other"}}, {"message": "word " * 2000}] * 4000
        assert send_with_retries(port, "POST", "/_bulk?refresh=true", encode_bulk(lines)).status == 200
        responses = {
            "scroll": send_request(port, "POST", "/other/_search?scroll=1m&size=1"),
            "large search": send_request(port, "POST", "/other/_search?size=4000"),
            "delete by query": send_request(port, "POST", "/other/_delete_by_query?q=absent"),
        }
        print(
            f"{opened_count} points in time are open; the scroll's response: {str(responses['scroll'].body)[:200]}"
        )
        statuses = {name: response.status for name, response in responses.items()}
        return set(statuses.values()) == {
            200
        }, f"expected: 200 for a key without contexts; actual: {statuses}"


run_reproduction(check_behaviour)
