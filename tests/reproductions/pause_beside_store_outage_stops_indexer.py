"""An indexer serves again after a pause, although one of two stores is down.

Trigger: the store without `meta/coordinator` is killed. Once writes succeed again, the indexer is paused for 3 s.
Control: the store is killed, but nothing is paused.
"""

# Duration: 25 s

import signal
import time

from known_support import require_success, send_http
from operator_support import Bucket, ManualCluster
from script_support import run_script, wait_until

PAUSE_SECONDS, RECOVERY_SECONDS = 3, 15


def check_behaviour(is_control: bool) -> tuple[dict[str, bool], dict[str, bool]]:
    with ManualCluster() as cluster:
        other_store = cluster.start_second_store(cluster.store.port + 1)
        store_url = f"{Bucket(other_store.port).url},{Bucket(cluster.store.port).url}"
        _, searcher, indexer = cluster.start_cluster(store_url, arguments=["--shards-per-indexer=1"])
        assert Bucket(cluster.store.port).get_object("meta/coordinator")

        def is_write_accepted() -> bool:
            return send_http(searcher.port, "POST", "/logs/_doc", {}, timeout=3).status == 201

        require_success(searcher.port, "POST", "/logs/_doc", {})
        other_store.stop_process()
        assert wait_until(is_write_accepted, 60)
        if not is_control:
            indexer.process.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        indexer.process.send_signal(signal.SIGCONT)
        time.sleep(1)
        return {"accepts_writes": True}, {"accepts_writes": wait_until(is_write_accepted, RECOVERY_SECONDS)}


if __name__ == "__main__":
    run_script(check_behaviour)
