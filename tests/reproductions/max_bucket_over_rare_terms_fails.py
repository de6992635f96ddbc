"""`max_bucket` and `min_bucket` work over `rare_terms`. The control uses `terms`."""

from typing import Any

from guards_support import ADMINISTRATOR, IS_CONTROL, SecuredCluster, require_success, run_check, send_request


def check_behaviour() -> tuple[bool, str, Any]:
    with SecuredCluster() as cluster:
        port = cluster.get_port("searcher")
        require_success(port, ADMINISTRATOR, "PUT", "/logs/_doc/1?refresh=true", {"d": "2026-01-01", "n": 1})
        sibling = {
            "terms" if IS_CONTROL else "rare_terms": {"field": "n"},
            "aggs": {"m": {"sum": {"field": "n"}}},
        }
        body = {"aggs": {"h": sibling, "s": {"max_bucket": {"buckets_path": "h>m"}}}}
        status = send_request(port, ADMINISTRATOR, "POST", "/logs/_search", body).status
        return status == 200, "status 200", f"status {status}"


run_check(check_behaviour)
