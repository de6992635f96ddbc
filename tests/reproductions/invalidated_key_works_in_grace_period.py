"""Once an invalidation is answered, no node accepts the key.

Trigger: the searcher has `--stale-key-grace-seconds`, and cannot reach the catalog. The control keeps the default of 0.
"""

# Expected failure: depends on timing
# Duration: 25 s

from known_support import KnownCluster, create_api_key, index_documents, require_success, send_http
from script_support import run_script

SEARCH_PATH = "/logs/_search?allow_stale_results=true"


def check_behaviour(is_control: bool) -> tuple[bool, bool]:
    arguments = {"searcher": [] if is_control else ["--stale-key-grace-seconds=600"]}
    with KnownCluster(has_secret=True, has_network_faults=True, role_arguments=arguments) as cluster:
        searcher, indexer = cluster.get_node("searcher"), cluster.get_node("indexer")
        index_documents(indexer.port, "logs", {1: {"message": "confidential"}})
        key_id, headers = create_api_key(indexer.port, ["read"])
        require_success(searcher.port, "GET", SEARCH_PATH, headers=headers)
        cluster.cut_links([(searcher, indexer)])
        require_success(indexer.port, "DELETE", "/_security/api_key", {"ids": [key_id]})
        response = send_http(searcher.port, "GET", SEARCH_PATH, headers=headers)
        print(f"the search with the invalidated key got {response.status}")
        return False, "confidential" in str(response.body)


if __name__ == "__main__":
    run_script(check_behaviour)
