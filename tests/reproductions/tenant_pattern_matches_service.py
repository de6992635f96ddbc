"""The pattern `logs-acme-*` of the Loki tenant `acme` selects only that tenant's lines.

Trigger: the service `acme-billing` writes without a tenant. The control's service is `billing`.
"""

# Expected failure: always

import time

from known_support import KnownCluster, count_documents, require_success
from script_support import run_script


def count_tenant_lines(is_control: bool) -> tuple[int, int]:
    pushes = [("api", {"X-Scope-OrgID": "acme"}), ("billing" if is_control else "acme-billing", {})]
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        for service, headers in pushes:
            streams = [{"stream": {"app": service}, "values": [[str(time.time_ns()), "line"]]}]
            require_success(port, "POST", "/loki/api/v1/push", {"streams": streams}, headers)
        return 1, count_documents(port, "logs-acme-*")


run_script(count_tenant_lines)
