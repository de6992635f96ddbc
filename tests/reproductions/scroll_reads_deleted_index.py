"""An open scroll or point in time returns no document of an index whose deletion was acknowledged.

Trigger: open a scroll and a point in time, delete the index, and use both. Elasticsearch frees the
contexts of a deleted index.

With `--control` the index is not deleted, and both must return hits.
"""

import time
from typing import Any

from local_cluster import LocalCluster, send_request
from reads_support import require_status, run_main, write_documents


def run_test(is_control: bool) -> tuple[bool, str, Any]:
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        write_documents(port, "logs", 0, 100)
        point_in_time_id = require_status(send_request(port, "POST", "/logs/_pit?keep_alive=1m"))["id"]
        scroll_id = require_status(send_request(port, "POST", "/logs/_search?scroll=1m"))["_scroll_id"]
        if not is_control:
            require_status(send_request(port, "DELETE", "/logs"))
        time.sleep(6)
        responses = [
            send_request(port, "POST", "/_search", {"pit": {"id": point_in_time_id, "keep_alive": "24h"}}),
            send_request(port, "POST", "/_search/scroll", {"scroll_id": scroll_id, "scroll": "24h"}),
        ]
        hit_counts = [
            len(response.body["hits"]["hits"]) if response.status == 200 else 0 for response in responses
        ]
        expected_counts = [10, 10] if is_control else [0, 0]
        actual = f"{hit_counts} hits with statuses {[response.status for response in responses]}"
        return hit_counts == expected_counts, f"{expected_counts} hits", actual


run_main(run_test)
