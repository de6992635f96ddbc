"""The items of one bulk for one id apply in order, so a get returns the last acknowledged one.

Trigger: an index is deleted and created again through one node, while a second node has cached the old
entry. The second node then gets a bulk with `delete X`, `index X` and one invalid document. With --alias,
the bulk has no invalid document: it writes version 1 of X through the index's name and version 2 through an
alias. The control does not delete the index.
"""

# Variants: --alias

import sys
from typing import Any

from local_cluster import LocalCluster, send_with_retries
from script_support import run_script
from writes_support import require_status, send_bulk


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        admin_port = cluster.list_running_nodes("indexer")[0].port
        write_port = cluster.list_running_nodes("searcher")[0].port
        definition = {"aliases": {"current": {}}}
        require_status(send_with_retries(admin_port, "PUT", "/events", definition), 200)
        require_status(send_with_retries(write_port, "PUT", "/events/_doc/earlier", {"n": 0}), 201)
        if not is_control:
            require_status(send_with_retries(admin_port, "DELETE", "/events"), 200)
            require_status(send_with_retries(admin_port, "PUT", "/events", definition), 200)
        address = {"_index": "events", "_id": "X"}
        if "--alias" in sys.argv:
            lines = [{"index": address}, {"n": 1}, {"index": {**address, "_index": "current"}}, {"n": 2}]
        else:
            lines = [{"delete": address}, {"index": address}, {"n": 2}]
            lines += [{"index": {"_index": "events"}}, {"@timestamp": "not a date"}]
        items = send_bulk(write_port, lines)
        print([(item["status"], item.get("result"), item.get("_seq_no")) for item in items])
        assert items[1]["status"] in (200, 201)
        document = require_status(send_with_retries(write_port, "GET", "/events/_doc/X"), 200, 404)
        return {"n": 2}, document.get("_source")


run_script(check_behaviour)
