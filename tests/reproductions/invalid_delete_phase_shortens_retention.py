"""A policy whose delete phase says 400d is refused, or keeps lines for that long.

Triggers: the delete phase has empty `actions`, or `min-age` for `min_age`. In the control it is well formed.
"""

import time

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster, search_documents, write_documents
from script_support import run_reproduction


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    valid_phase = {"min_age": "400d", "actions": {"delete": {}}}
    delete_phases = {
        "no-action": {"min_age": "400d", "actions": {}},
        "misspelled": {"min-age": "400d", "actions": {"delete": {}}},
    }
    with ManualCluster() as cluster:
        port = cluster.start_cluster(Bucket(cluster.store.port).url)[2].port
        retentions, acknowledged = {}, set()
        for name, phase in delete_phases.items():
            phases = {
                "hot": {"actions": {"rollover": {"max_age": "5s"}}},
                "delete": valid_phase if is_control else phase,
            }
            if (
                send_with_retries(port, "PUT", f"/_ilm/policy/{name}", {"policy": {"phases": phases}}).status
                == 400
            ):
                continue
            send_with_retries(port, "PUT", f"/{name}", {"settings": {"lifecycle.name": name}})
            acknowledged |= write_documents(port, [(name, "1")])
            settings = send_with_retries(port, "GET", f"/{name}/_settings").body[name]["settings"]
            retentions[name] = settings["index"]["retention"]
        time.sleep(35)
        lost_count = len(acknowledged - search_documents(port, "*")[1])
        return set(retentions.values()) <= {"400d"} and lost_count == 0, (
            f"expected a 400 or a retention of 400d, and 0 deleted lines; actual {retentions} and {lost_count}"
        )


run_reproduction(check_behaviour)
