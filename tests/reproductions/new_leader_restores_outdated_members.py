"""A standby that takes over with outdated members admits the workers that have restarted at their addresses.

Trigger: the standby coordinator is paused while the only indexer and the only searcher restart. The leader
stops, and the standby resumes.
Control: the standby is not paused.
"""

import signal
import time

from local_cluster import send_request, send_with_retries
from membership_support import DynamicCluster, GroupNode, get_health
from script_support import run_script, wait_until

MIN_PAUSE_DURATION = 3.5
RECOVERY_TIMEOUT = 60.0


def list_leader_addresses(node: GroupNode) -> list[str]:
    response = send_request(node.port, "GET", "/_cat/nodes?format=json")
    rows = response.body if response.status == 200 else []
    return [row["node"] for row in rows if row["state"] == "leader"]


def check_behaviour(is_control: bool) -> tuple[object, object]:
    with DynamicCluster() as cluster:
        leader = cluster.start_node("coordinator")
        indexer, searcher = cluster.start_node("indexer"), cluster.start_node("searcher")
        cluster.wait_until_ready()
        assert send_with_retries(searcher.port, "PUT", "/logs/_doc/1", {"message": "a"}).status in (200, 201)
        standby = cluster.start_node("coordinator")

        def wait_for_node_count(node_count: int) -> None:
            assert wait_until(
                lambda: get_health(searcher).get("number_of_nodes") == node_count, RECOVERY_TIMEOUT
            ), f"expected number_of_nodes={node_count}; actual: {get_health(searcher)}"

        wait_for_node_count(4)
        resume_time = time.monotonic() + MIN_PAUSE_DURATION
        if not is_control:
            standby.process.send_signal(signal.SIGSTOP)
            # After its removal, no response to a pending heartbeat can list the new workers.
            wait_for_node_count(3)
        for worker in (indexer, searcher):
            worker.stop_process()
            worker.start_process()
        cluster.wait_until_ready()
        time.sleep(max(resume_time - time.monotonic(), 0))
        leader.stop_process(signal.SIGTERM)
        standby.process.send_signal(signal.SIGCONT)

        def count_documents_after_write() -> int | None:
            write = send_request(searcher.port, "PUT", "/logs/_doc/2", {"message": "b"})
            if write.status not in (200, 201):
                return None
            search = send_request(searcher.port, "GET", "/logs/_search?wait_for_writes=true")
            return len(search.body["hits"]["hits"]) if search.status == 200 else None

        # The workers serve with the previous leader's state until the standby publishes its own.
        has_recovered = wait_until(
            lambda: (
                all(
                    list_leader_addresses(worker) == [f"127.0.0.1:{standby.port}"]
                    for worker in (indexer, searcher)
                )
                and get_health(searcher).get("status") == "green"
                and count_documents_after_write() == 2
            ),
            RECOVERY_TIMEOUT,
        )
        return {"has_recovered": True}, {"has_recovered": has_recovered}


run_script(check_behaviour)
