"""One tenant's large look-ups do not make another tenant's valid searches fail with 400.

Trigger: a tenant has an alias with a 7 MB filter on 8 indexes (within its 64 MiB), and uses it in an
`_msearch` with different expressions.

With --control the filter has 7 KB.
"""

import threading
import time
from collections import Counter
from typing import Any

from guards_support import (
    IS_CONTROL,
    SecuredCluster,
    create_indexes,
    require_success,
    run_check,
    send_request,
)
from local_cluster import encode_bulk

DURATION_SECONDS = 15


def check_behaviour() -> tuple[bool, str, Any]:
    with SecuredCluster() as cluster:
        port, outcomes = cluster.get_port("searcher"), Counter()
        _, acme = cluster.create_key("acme", "acme-*", ["admin"])
        _, globex = cluster.create_key("globex", "globex-*", ["admin"])
        create_indexes(port, 8)
        alias_filter = {"terms": {"a": ["x" * 1000] * (7 if IS_CONTROL else 7000)}}
        require_success(port, acme, "PUT", "/acme-*/_alias/acme-view", {"filter": alias_filter})
        require_success(port, globex, "PUT", "/globex-1", {"aliases": {"globex-logs": {}}})
        deadline = time.monotonic() + DURATION_SECONDS

        def send_alias_searches() -> None:
            headers = [{"index": f"acme-view,acme-absent{number}*"} for number in range(200)]
            while time.monotonic() < deadline:
                send_request(
                    port, acme, "POST", "/_msearch", encode_bulk(line for h in headers for line in (h, {}))
                )

        def send_other_requests() -> None:
            while time.monotonic() < deadline:
                outcomes["search", send_request(port, globex, "GET", "/globex-logs/_count").status] += 1
                time.sleep(0.05)

        threads = [
            threading.Thread(target=target) for target in [send_alias_searches] + [send_other_requests] * 4
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        return (
            not any(status == 400 for _, status in outcomes),
            "no valid request of another tenant gets 400",
            f"{dict(outcomes)}; {cluster.describe_memory()}",
        )


run_check(check_behaviour)
