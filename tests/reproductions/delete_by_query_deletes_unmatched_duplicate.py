"""`_delete_by_query` deletes exactly the documents that match.

Trigger: past the id window, `create` reuses ids and stores second documents, as docs/storage.md allows. One query then
matches only the older document of an id, and another only the newer one.
Cause: `find_document` in dunlin-indexer/src/state/lookup.rs returns the older row. `resolve_operation` (resolve.rs) checks
the delete's `if_seq_no` against only that row, and then supersedes every row of the id. So the first query also deletes
the newer document, and the second always gets 409.
Control: the newer documents have new ids.
"""

# Duration: 340 s

import signal
import time
from typing import Any

from local_cluster import LocalCluster, encode_bulk, send_with_retries
from queries_support import NODE_ARGUMENTS
from script_support import run_script

ID_COUNT, BULK_SIZE, WINDOW_SECONDS = 4_100_000, 100_000, 300


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster(role_arguments={"indexer": NODE_ARGUMENTS, "searcher": NODE_ARGUMENTS}) as cluster:
        port = cluster.list_running_nodes("searcher")[0].port

        def create_documents(body: bytes) -> None:
            response = send_with_retries(port, "POST", "/logs/_bulk?filter_path=errors", body)
            assert response.body == {"errors": False}, response

        def count_documents(query: str) -> int:
            return send_with_retries(port, "GET", f"/logs/_count?wait_for_writes=true&q={query}").body[
                "count"
            ]

        def delete_documents(query: str) -> tuple[int, int]:
            response = send_with_retries(port, "POST", f"/logs/_delete_by_query?q={query}")
            return response.status, response.body["deleted"]

        settings = {"number_of_shards": 1, "index.id_window": f"{WINDOW_SECONDS}s"}
        assert send_with_retries(port, "PUT", "/logs", {"settings": settings}).status == 200
        for start in range(0, ID_COUNT, BULK_SIZE):
            template = b'{"create":{"_id":"%d"}}\n{"run":1,"line":%d}\n'
            create_documents(b"".join(template % (line, line) for line in range(start, start + BULK_SIZE)))
        time.sleep(WINDOW_SECONDS + 10)
        # A restart unloads the id hashes, as 15 idle minutes do.
        indexer = cluster.list_running_nodes("indexer")[0]
        indexer.stop_process(signal.SIGTERM)
        indexer.start_process()
        cluster.wait_until_ready()
        prefix, lines = "new-" if is_control else "", []
        for line in range(100):
            lines += [{"create": {"_id": f"{prefix}{line}"}}, {"run": 2, "line": line}]
        create_documents(encode_bulk(lines))
        assert count_documents("run:2") == 100
        assert delete_documents("run:1+AND+line:%3C50") == (200, 50)
        actual = {"run:2 after deleting from run:1": count_documents("run:2")}
        expected = {"run:2 after deleting from run:1": 100, "deletion of run:2": (200, 100)}
        return expected, {**actual, "deletion of run:2": delete_documents("run:2")}


run_script(check_behaviour)
