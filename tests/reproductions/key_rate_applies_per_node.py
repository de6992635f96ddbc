"""A key that has exhausted `searches_per_second` on one node is refused on every node.

Trigger: the last search goes to another node. The control sends it to the same one.
"""

# Expected failure: depends on timing

from known_support import KnownCluster, create_api_key, index_documents, require_success, send_http
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[int, int]:
    with KnownCluster(has_secret=True) as cluster:
        ports = [cluster.get_node(role).port for role in ("searcher", "indexer")]
        index_documents(ports[0], "logs", {1: {"message": "stored"}})
        _, headers = create_api_key(ports[0], ["read"], {"searches_per_second": 1})
        for port in ports:
            require_success(port, "GET", "/_security/_authenticate", headers=headers)

        def send_search(port: int) -> int:
            return send_http(port, "GET", "/logs/_search", headers=headers).status

        assert any(send_search(ports[0]) == 429 for _ in range(100))
        return 429, send_search(ports[0 if is_control else 1])


if __name__ == "__main__":
    run_script(check_behaviour)
