"""A wildcard search that allows stale results uses an old cached list of indexes after 0.1 s, long after an outage has ended.

docs/guarantees.md: the owner gets 5 s before a cached answer is used, so that a failover gives a complete result (G3).
Trigger: the same node last resolved the wildcard during a store outage. Later the catalog's owner is paused for 0.6 s.
Control: it last resolved the wildcard before that outage.
"""

# Duration: 50 s

import threading
import time

from history_support import FaultCluster, send_http, send_until_answered
from script_support import run_script

SEARCH_PATH = "/logs-*/_search?allow_stale_results=true"


def check_behaviour(is_control: bool) -> tuple[dict[str, object], dict[str, object]]:
    with FaultCluster() as cluster:
        port, indexer = (
            cluster.list_running_nodes("searcher")[0].port,
            cluster.list_running_nodes("indexer")[0],
        )
        send_until_answered(port, "POST", "/logs-a/_doc?refresh=true", {})
        send_until_answered(port, "GET", SEARCH_PATH)
        cluster.set_store_faults({"outage": True})
        time.sleep(5)
        if not is_control:
            assert send_http(port, "GET", SEARCH_PATH).body["_shards"]["failed"] > 0
        time.sleep(12)
        cluster.set_store_faults({"outage": False})
        send_until_answered(port, "POST", "/logs-b/_doc?refresh=true", {})
        time.sleep(20)
        assert send_http(port, "GET", "/logs-a,logs-b/_count").body["count"] == 2
        indexer.pause_process()
        threading.Timer(0.6, indexer.resume_process).start()
        response = send_http(port, "GET", SEARCH_PATH).body
        failures = [failure["reason"]["reason"] for failure in response["_shards"].get("failures", [])]
        return {"total": 2, "failures": []}, {
            "total": response["hits"]["total"]["value"],
            "failures": failures,
        }


run_script(check_behaviour)
