"""An update of an existing document is not answered 404, and keeps a value that no condition redacts.

Trigger: its bulk first deletes the id through an alias, which moves to another index during the bulk.
The control does not move the alias.
"""

# Expected failure: depends on timing

import time
from concurrent.futures import ThreadPoolExecutor

from known_support import KnownCluster, require_success
from local_cluster import encode_bulk
from script_support import run_script

PROCESSORS = [{"remove": {"if": "ctx.service == 'auth'", "field": "token", "ignore_missing": True}}]
CLIENT_COUNT = 8
DURATION_SECONDS = 20


def count_wrong_updates(port: int, client_number: int, deadline: float) -> int:
    wrong_count = bulk_count = 0
    while time.monotonic() < deadline:
        bulk_count += 1
        document_id, has_create = f"{client_number}-{bulk_count}", bulk_count % 4 < 2
        require_success(port, "PUT", f"/a/_doc/{document_id}", {"service": "web"})
        lines = [{"delete": {"_index": "current", "_id": document_id}}]
        lines += [{"create": {"_id": document_id}}, {"service": "auth"}] * has_create
        lines += [{"update": {"_id": document_id}}, {"doc": {"token": "x"}}]
        update = require_success(port, "POST", "/a/_bulk", encode_bulk(lines))["items"][-1]["update"]
        source = require_success(port, "POST", "/a/_mget", {"ids": [document_id]})["docs"][0].get("_source")
        wrong_count += source == {"service": "web"} and update["status"] != 400
    return wrong_count


def check_behaviour(is_control: bool) -> tuple[int, int]:
    with KnownCluster(searcher_count=2) as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        port, other_port = [node.port for node in cluster.nodes if node.role == "searcher"]
        require_success(port, "PUT", "/_ingest/pipeline/redact", {"processors": PROCESSORS})
        for name, aliases in (("a", {"current": {}}), ("b", {})):
            body = {"settings": {"final_pipeline": "redact"}, "aliases": aliases}
            require_success(port, "PUT", f"/{name}", body)
        deadline, source, target = time.monotonic() + DURATION_SECONDS, "a", "b"
        counts = [
            executor.submit(count_wrong_updates, port, number, deadline) for number in range(CLIENT_COUNT)
        ]
        while not is_control and time.monotonic() < deadline:
            actions = [
                {"remove": {"index": source, "alias": "current"}},
                {"add": {"index": target, "alias": "current"}},
            ]
            require_success(other_port, "POST", "/_aliases", {"actions": actions})
            source, target = target, source
            time.sleep(0.5)
        return 0, sum(count.result() for count in counts)


run_script(check_behaviour)
