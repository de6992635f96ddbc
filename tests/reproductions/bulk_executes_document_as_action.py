"""A document of a bulk is never executed as an action.

Triggers: a blank line precedes a document whose first member is an object named `delete`; and a document whose first
member is an object named `index` lacks its action line, which must fail the bulk. The control renames both members.
"""

from typing import Any

from known_support import KnownCluster, index_documents, require_success, send_http
from local_cluster import encode_bulk
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    suffix = "_event" if is_control else ""
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        index_documents(port, "audit", {1: {"message": "acknowledged"}})
        document = {"delete" + suffix: {"_id": "1"}, "message": "a user has deleted order 1"}
        require_success(port, "POST", "/audit/_bulk", b'{"index":{}}\n\n' + encode_bulk([document]))
        lines = [{"index" + suffix: {"name": "web"}, "message": "a"}, {"message": "b"}]
        statuses = {
            "get of the earlier document": send_http(port, "GET", "/audit/_doc/1").status,
            "bulk without actions": send_http(port, "POST", "/audit/_bulk", encode_bulk(lines)).status,
        }
    return {"get of the earlier document": 200, "bulk without actions": 400}, statuses


if __name__ == "__main__":
    run_script(check_behaviour)
