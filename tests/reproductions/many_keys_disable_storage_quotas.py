"""A key exceeds `max_stored_bytes` by about 10 s of writes (S25), however many other keys have that quota.

Trigger: 10,000 tenants with 4 indexes each write with a storage quota and the pattern `logs-*-TENANT`, and some
index is created every 4 s. Each look-up scans all 40,000 names, so `measure_sizes` reaches `MEASUREMENT_TIMEOUT`,
discards every result, and starts from the first key again in the next round. No key is measured any more.
Control: the other tenants' keys have no storage quota.
"""

# Duration: 120 s

import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from known_support import KnownCluster, require_success, send_http
from local_cluster import encode_bulk
from script_support import run_script, wait_until

TENANT_COUNT, DATASET_COUNT = 10_000, 4
QUOTA_BYTES = 100_000


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(has_secret=True) as cluster:
        port = cluster.get_node("indexer").port

        def create_key(pattern: str, max_stored_bytes: int) -> dict[str, str]:
            roles = {"shipper": {"indices": [{"names": [pattern], "privileges": ["create_doc"]}]}}
            limits = {"max_stored_bytes": max_stored_bytes}
            body = {"name": "shipper", "role_descriptors": roles, "limits": limits}
            response = send_http(port, "POST", "/_security/api_key", body)
            return {"Authorization": "ApiKey " + response.body["encoded"]}

        for dataset in range(DATASET_COUNT):
            names = (f"logs-service{dataset}-tenant{tenant}" for tenant in range(TENANT_COUNT))
            lines = [line for name in names for line in ({"create": {"_index": name}}, {"message": "line"})]
            require_success(port, "POST", "/_bulk", encode_bulk(lines))
        tenant_limit, is_finished = 0 if is_control else 10**12, threading.Event()
        with ThreadPoolExecutor(16) as pool:
            patterns = [f"logs-*-tenant{tenant}" for tenant in range(TENANT_COUNT)]
            tenant_headers = list(pool.map(create_key, patterns, itertools.repeat(tenant_limit)))
        key_header = create_key("acme-*", QUOTA_BYTES)

        def write_tenant_line(tenant: int) -> None:
            path = f"/logs-service0-tenant{tenant}/_doc"
            send_http(port, "POST", path, {"message": "line"}, tenant_headers[tenant])

        def write_tenant_lines() -> None:
            with ThreadPoolExecutor(32) as pool:
                list(pool.map(write_tenant_line, range(TENANT_COUNT)))

        def run_tenants() -> None:
            while not is_finished.wait(10):
                write_tenant_lines()

        def create_indexes() -> None:
            while not is_finished.wait(4):
                send_http(port, "PUT", f"/other-{time.time_ns()}")

        def is_write_refused() -> bool:
            document = {"message": os.urandom(QUOTA_BYTES).hex()}
            response = send_http(port, "POST", "/acme-logs/_doc?refresh=true", document, key_header)
            return "quota_exceeded_exception" in str(response.body)

        threading.Thread(target=create_indexes, daemon=True).start()
        write_tenant_lines()
        threading.Thread(target=run_tenants, daemon=True).start()
        start_time = time.monotonic()
        is_refused = wait_until(is_write_refused, 60, interval=0.5)
        is_finished.set()
        rows = send_http(port, "GET", "/_cat/usage/keys?format=json", headers=key_header).body
        print(f"after {time.monotonic() - start_time:.0f} s with a quota of {QUOTA_BYTES} bytes: {rows}")
        return {"is_refused": True}, {"is_refused": is_refused}


if __name__ == "__main__":
    run_script(check_behaviour)
