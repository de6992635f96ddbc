"""A lifecycle for `/_data_stream/*` changes only the data streams that `GET /_data_stream/*` lists.

Trigger: `PUT /logs-audit-2026` creates a plain index with an `index.retention` of 400 days, and
`PUT /_data_stream/*/_lifecycle` then sets 2 s. The control names the index `audit-2026`.
"""

from typing import Any

from known_support import KnownCluster, count_documents, index_documents, require_success
from script_support import run_script, wait_until


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    index = "audit-2026" if is_control else "logs-audit-2026"
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        require_success(port, "PUT", f"/{index}", {"settings": {"index.retention": "400d"}})
        require_success(port, "PUT", "/_data_stream/debug")
        index_documents(port, index, {1: {"message": "a"}})
        streams = require_success(port, "GET", "/_data_stream/*")["data_streams"]
        require_success(port, "PUT", "/_data_stream/*/_lifecycle", {"data_retention": "2s"})
        retention = require_success(port, "GET", f"/{index}/_settings")[index]["settings"]["index"][
            "retention"
        ]
        if retention != "400d":
            wait_until(lambda: count_documents(port, index) == 0, 40, 1)
        stream_names = [stream["name"] for stream in streams]
        return (["debug"], "400d", 1), (stream_names, retention, count_documents(port, index))


if __name__ == "__main__":
    run_script(check_behaviour)
