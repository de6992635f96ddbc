"""An async search's id works on every node, and gets 404 only after its expiry, its deletion or its node's stop (Y1, Y4, Y5).

Trigger: the searcher that holds it is paused for 3 s, so the leader removes it until its next heartbeat. Other nodes then
answer GET, status and DELETE with 404, although the result still exists and the DELETE has no effect.
Control: a pause of 0.5 s. A 503 during the pause is accepted, since a client retries it.
"""

# Duration: 15 s

import signal
import threading
import time

from local_cluster import LocalCluster, send_request, send_with_retries
from script_support import run_reproduction, wait_until


def list_statuses(cluster: LocalCluster, pause_seconds: float) -> dict[str, int]:
    holder, other = cluster.list_running_nodes("searcher")
    search_id = send_with_retries(
        holder.port, "POST", "/logs/_async_search?keep_on_completion=true", {}
    ).body["id"]
    holder.process.send_signal(signal.SIGSTOP)
    time.sleep(pause_seconds)
    resumption = threading.Timer(0.5, holder.process.send_signal, [signal.SIGCONT])
    resumption.start()
    statuses = {
        "GET": send_request(other.port, "GET", f"/_async_search/{search_id}").status,
        "status": send_request(other.port, "GET", f"/_async_search/status/{search_id}").status,
        "DELETE": send_request(other.port, "DELETE", f"/_async_search/{search_id}").status,
    }
    resumption.join()
    assert wait_until(lambda: len(send_request(other.port, "GET", "/_cat/nodes?format=json").body) == 4, 10)
    statuses["GET after the pause"] = send_with_retries(
        other.port, "GET", f"/_async_search/{search_id}"
    ).status
    return statuses


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with LocalCluster(searcher_count=2) as cluster:
        assert (
            send_with_retries(
                cluster.nodes[1].port, "PUT", "/logs/_doc/1?refresh=true", {"message": "line"}
            ).status
            == 201
        )
        control = list_statuses(cluster, 0)
        assert control == {"GET": 200, "status": 200, "DELETE": 200, "GET after the pause": 404}, (
            f"the control failed: {control}"
        )
        actual = list_statuses(cluster, 0 if is_control else 2.6)
        holder, other = cluster.list_running_nodes("searcher")
        submission = send_with_retries(holder.port, "POST", "/logs/_async_search?keep_on_completion=true", {})
        holder.stop_process()
        path = f"/_async_search/{submission.body['id']}"
        is_lost = wait_until(lambda: send_request(other.port, "GET", path).status == 404, 20)
        assert is_lost, "the search of a killed holder did not get 404 within 20 s"
    is_correct = all(actual[name] in (200, 503) for name in ("GET", "status", "DELETE"))
    return is_correct, f"control: {control}; expected 200 or 503 while the holder is paused; actual: {actual}"


if __name__ == "__main__":
    run_reproduction(check_behaviour)
