"""While the store is down, a search that allows stale results answers from the caches (G6).

Trigger: the search has `routing`, which selects nothing on an index with one shard. It gets 503 after 8 s.
Control: the same search without `routing` gets its hit, and with `routing` before the outage.
"""

# Duration: 20 s

import time

from local_cluster import LocalCluster, send_request, send_with_retries
from script_support import run_reproduction


def search_index(port: int, parameters: str) -> str:
    response = send_request(port, "GET", f"/logs/_search?allow_stale_results=true{parameters}", timeout=30.0)
    return (
        f"{len(response.body['hits']['hits'])} hit"
        if response.status == 200
        else f"{response.status} {response.body['error']['reason']}"
    )


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        assert (
            send_with_retries(
                port, "PUT", "/logs/_doc/1?refresh=true&routing=acme", {"message": "line"}
            ).status
            == 201
        )
        controls = [search_index(port, "&routing=acme")]
        cluster.set_store_faults({"outage": True})
        time.sleep(5)
        controls.append(search_index(port, ""))
        assert controls == ["1 hit"] * 2, f"the control failed: {controls}"
        actual = search_index(port, "" if is_control else "&routing=acme")
    return actual == "1 hit", f"control: 1 hit; expected: 1 hit; actual: {actual}"


if __name__ == "__main__":
    run_reproduction(check_behaviour)
