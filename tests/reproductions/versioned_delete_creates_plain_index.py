"""A bulk with `require_alias` or `require_data_stream` creates no plain index under a missing name.

Trigger: the bulk has a delete with an external version. The plain index then blocks the alias or the data stream.
The control's delete has no version.
"""

from typing import Any

from known_support import KnownCluster, require_success, send_http
from local_cluster import encode_bulk
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    delete = {"delete": {"_id": "2", **({} if is_control else {"version": 3, "version_type": "external"})}}
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        body = encode_bulk([{"index": {"_id": "1"}}, {"message": "a"}, delete])
        require_success(port, "POST", "/orders/_bulk?require_alias=true", body)
        require_success(port, "POST", "/events/_bulk?require_data_stream=true", encode_bulk([delete]))
        statuses = {
            "alias creation": send_http(port, "PUT", "/orders-1", {"aliases": {"orders": {}}}).status,
            "stream write": send_http(port, "POST", "/events/_doc?require_data_stream=true", {}).status,
        }
    return {"alias creation": 200, "stream write": 201}, statuses


if __name__ == "__main__":
    run_script(check_behaviour)
