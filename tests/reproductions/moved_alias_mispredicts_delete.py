"""An update of an existing document is not answered 404, and keeps a value that no condition redacts.

Trigger: its bulk first deletes the id through an alias, which moves to another index during the bulk.
The control does not move the alias. SEQUENTIAL=1 moves it only between bulks, through another node.
"""

import collections, os, threading, time
from known_support import KnownCluster, require_success
from local_cluster import encode_bulk
from script_support import run_script

PROCESSORS = [{"remove": {"if": "ctx.service == 'auth'", "field": "token", "ignore_missing": True}}]


def count_wrong_updates(is_control):
    with KnownCluster(searcher_count=2) as cluster:
        port, other_port = [node.port for node in cluster.nodes if node.role == "searcher"]
        require_success(port, "PUT", "/_ingest/pipeline/redact", {"processors": PROCESSORS})
        for name, aliases in (("a", {"current": {}}), ("b", {})):
            require_success(
                port, "PUT", f"/{name}", {"settings": {"final_pipeline": "redact"}, "aliases": aliases}
            )
        counts, deadline, names = collections.Counter(), time.monotonic() + 20, ["a", "b"]
        is_sequential = "SEQUENTIAL" in os.environ

        def move_alias():
            actions = [
                {kind: {"index": name, "alias": "current"}} for kind, name in zip(("remove", "add"), names)
            ]
            require_success(other_port, "POST", "/_aliases", {"actions": actions})
            names.reverse()

        def send_bulks(client):
            number = 0
            while time.monotonic() < deadline:
                number += 1
                id, has_create = f"{client}-{number}", number % 4 < 2
                require_success(port, "PUT", f"/a/_doc/{id}", {"service": "web"})
                if is_sequential:
                    move_alias()
                lines = [{"delete": {"_index": "current", "_id": id}}]
                lines += [{"create": {"_id": id}}, {"service": "auth"}] * has_create
                lines += [{"update": {"_id": id}}, {"doc": {"token": "x"}}]
                items = [
                    [*item.values()][0]
                    for item in require_success(port, "POST", "/a/_bulk", encode_bulk(lines))["items"]
                ]
                source = require_success(port, "POST", "/a/_mget", {"ids": [id]})["docs"][0].get("_source")
                counts[items[0]["_index"], tuple(item["status"] for item in items), str(source)] += 1

        threads = [
            threading.Thread(target=send_bulks, args=[client]) for client in range(1 if is_sequential else 8)
        ]
        for thread in threads:
            thread.start()
        while not (is_control or is_sequential) and time.monotonic() < deadline:
            move_alias()
            time.sleep(0.5)
        for thread in threads:
            thread.join()
        print(*sorted(counts.items()), sep="\n")
        return 0, sum(
            count
            for (_, statuses, source), count in counts.items()
            if source == "{'service': 'web'}" and statuses[-1] != 400
        )


run_script(count_wrong_updates)
