"""`HEAD /{index}` tells whether an index exists, and `GET /{index}` describes it, for every name that can be created.

Trigger: the index is named `metrics`, which is also the path of the Prometheus endpoint. Refusing to create it is correct too.
Control: the index is named `logs`.
"""

# Expected failure: always

from known_support import KnownCluster, send_http
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[dict[str, object], dict[str, object]]:
    index = "logs" if is_control else "metrics"
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        expected: dict[str, object] = {"head_status_before_creation": 404, "is_described": True}
        head_status = send_http(port, "HEAD", f"/{index}").status
        if send_http(port, "PUT", f"/{index}").status == 400:
            return expected, expected
        description = send_http(port, "GET", f"/{index}").body
        is_described = isinstance(description, dict) and index in description
        return expected, {"head_status_before_creation": head_status, "is_described": is_described}


if __name__ == "__main__":
    run_script(check_behaviour)
