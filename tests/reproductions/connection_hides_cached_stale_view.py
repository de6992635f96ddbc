"""If a shard's owner does not answer, a search without a token that allows stale results uses the cached view (G6).

Trigger: the search uses a keep-alive connection that has searched another index of the shard at a later sequence number.
Control: the same search on a new connection.
"""

# Runs: only when named

# Duration: 25 s

from known_support import send_http
from local_cluster import LocalCluster, Response, send_request
from script_support import run_reproduction

STALE_PATH = "/first/_search?allow_stale_results=true"


def describe_result(response: Response) -> str:
    assert response.status == 200, response
    return f"{len(response.body['hits']['hits'])} hit, {response.body['_shards']['failures'][0]['reason']['type']}"


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    arguments = {"coordinator": ["--shards-per-indexer=1"], "searcher": ["--max-connection-age-seconds=120"]}
    with LocalCluster(role_arguments=arguments) as cluster:
        indexer, port = (
            cluster.list_running_nodes("indexer")[0],
            cluster.list_running_nodes("searcher")[0].port,
        )
        for index_name in ("first", "second"):
            assert (
                send_http(
                    indexer.port, "PUT", f"/{index_name}/_doc/1?refresh=true", {"message": "line"}
                ).status
                == 201
            )
            # `send_request` keeps its connection, and sends no token or cookie.
            assert send_request(port, "GET", f"/{index_name}/_search", timeout=30.0).status == 200
        cluster.set_store_faults({"outage": True})
        indexer.stop_process()
        control = describe_result(send_http(port, "GET", STALE_PATH))
        assert control == "1 hit, stale_view", f"the control failed: {control}"
        actual = describe_result(
            (send_http if is_control else send_request)(port, "GET", STALE_PATH, timeout=30.0)
        )
    return actual == control, f"new connection: {control}; kept connection: {actual}"


if __name__ == "__main__":
    run_reproduction(check_behaviour)
