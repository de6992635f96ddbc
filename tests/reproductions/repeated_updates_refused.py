"""Any number of small updates of one large document in a bulk apply.

Trigger: one bulk has 30 small updates of one document of 9 MB. The control uses 8 MB, which is below 8 MiB.
"""

from typing import Any

from local_cluster import LocalCluster
from script_support import run_script
from writes_support import send_bulk

UPDATE_COUNT = 30


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("indexer")[0].port
        address = {"_index": "events", "_id": "large"}
        byte_count = 8_000_000 if is_control else 9_000_000
        assert send_bulk(port, [{"index": address}, {"text": "x" * byte_count}])[0]["status"] == 201
        lines = [
            line for number in range(UPDATE_COUNT) for line in ({"update": address}, {"doc": {"n": number}})
        ]
        errors = [item["error"] for item in send_bulk(port, lines) if "error" in item]
        print(errors[:1])
        return "0 refused updates", f"{len(errors)} refused updates"


run_script(check_behaviour)
