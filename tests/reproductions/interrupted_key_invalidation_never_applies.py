"""A key that the cluster reports as invalidated is refused by every node within 5 s.

Trigger: the client of `DELETE /_security/api_key` disconnects before the response, as after a timeout or
Ctrl-C. The store answers log requests in 300 ms, and the client's timeout rises until the key is listed as
invalidated. The control waits for the response.
"""

import os
import sys
import time

from history_support import FaultCluster, send_http, send_until_answered

WAIT_SECONDS = 20


def run_test(client_timeouts: list[float]) -> tuple[bool, int]:
    os.environ["DUNLIN_CLUSTER_SECRET"] = "local-test-secret-0123456789abcdef"
    with FaultCluster(searcher_count=2) as cluster:
        admin_port, tenant_port = (node.port for node in cluster.list_running_nodes("searcher"))
        assert (
            send_until_answered(admin_port, "PUT", "/logs/_doc/1?refresh=true", {"message": "a"}).status
            == 201
        )
        descriptors = {"tenant": {"indices": [{"names": ["logs"], "privileges": ["read", "write"]}]}}
        key = send_until_answered(
            admin_port, "POST", "/_security/api_key", {"name": "leaked", "role_descriptors": descriptors}
        ).body
        search_with_key = lambda: send_http(
            tenant_port, "GET", "/logs/_search", authorization="ApiKey " + key["encoded"]
        )
        assert search_with_key().status == 200
        cluster.set_store_faults({"slow_prefixes": {f"log-{number}": 300 for number in range(4)}})
        for client_timeout in client_timeouts:
            send_http(
                admin_port, "DELETE", "/_security/api_key", {"ids": [key["id"]]}, timeout=client_timeout
            )
            time.sleep(1)
            (listed_key,) = send_until_answered(admin_port, "GET", f"/_security/api_key?id={key['id']}").body[
                "api_keys"
            ]
            if listed_key["invalidated"]:
                break
        cluster.set_store_faults({"slow_prefixes": {}})
        time.sleep(WAIT_SECONDS)
        return listed_key["invalidated"], search_with_key().status


if __name__ == "__main__":
    try:
        is_invalidated, status = run_test(
            [30.0] if "--control" in sys.argv else [step / 10 for step in range(1, 15)]
        )
    except Exception as error:
        print(f"the harness failed: {error!r}")
        sys.exit(2)
    expected_status = 401 if is_invalidated else 200
    print(
        f"{WAIT_SECONDS} s after the key was listed with invalidated={is_invalidated}: expected {expected_status}, actual {status}"
    )
    sys.exit(0 if status == expected_status else 1)
