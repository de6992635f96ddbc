"""No item gets an error for a cause that ends later, since shippers drop such an item.

Trigger: the index's `default_pipeline` is created after the first bulk. The control creates it before.
"""

# Expected failure: always

from known_support import KnownCluster, require_success, send_http
from local_cluster import encode_bulk
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[int, int]:
    """Sends a line as a shipper does, which repeats a bulk only if it fails as a whole."""
    with KnownCluster() as cluster:
        port, bulk = (
            cluster.get_node("indexer").port,
            encode_bulk([{"create": {"_id": "1"}}, {"level": "info"}]),
        )
        pipeline = {"processors": [{"uppercase": {"field": "level"}}]}
        require_success(port, "PUT", "/logs", {"settings": {"default_pipeline": "parse"}})
        if is_control:
            require_success(port, "PUT", "/_ingest/pipeline/parse", pipeline)
        # A 429 or 503 of a loaded machine would look like the fix, so only one that names the pipeline counts.
        response = send_http(port, "POST", "/logs/_bulk", bulk)
        if response.status != 200 and "[parse]" not in str(response.body):
            require_success(port, "POST", "/logs/_bulk", bulk)
        require_success(port, "PUT", "/_ingest/pipeline/parse", pipeline)
        if response.status != 200 and "[parse]" in str(response.body):
            require_success(port, "POST", "/logs/_bulk", bulk)
        return 1, require_success(port, "GET", "/logs/_count?wait_for_writes=true")["count"]


if __name__ == "__main__":
    run_script(check_behaviour)
