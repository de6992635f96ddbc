"""`GET /_cat/templates` answers if a cell has over 65,535 characters.

With --control the template has 25 patterns.
"""

from typing import Any

from guards_support import ADMINISTRATOR, IS_CONTROL, SecuredCluster, require_success, run_check, send_request


def check_behaviour() -> tuple[bool, str, Any]:
    with SecuredCluster() as cluster:
        port = cluster.get_port("searcher")
        patterns = [f"logs-customer-service-{number}-*" for number in range(25 if IS_CONTROL else 2500)]
        require_success(port, ADMINISTRATOR, "PUT", "/_index_template/premium", {"index_patterns": patterns})
        status = send_request(port, ADMINISTRATOR, "GET", "/_cat/templates").status
        with open(cluster.list_running_nodes("searcher")[0].data_directory + ".log") as log_file:
            panics = [line.strip() for line in log_file if "panicked" in line]
        return status == 200 and not panics, "status 200 and no panic", f"status {status} and {panics}"


run_check(check_behaviour)
