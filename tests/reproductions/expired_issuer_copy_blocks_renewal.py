"""A node uses a renewed certificate that clients can verify (S6).

Trigger: `--tls-cert` has an expired cross-signed copy of the trusted root that issues the leaf, both before and after
the renewal. The node keeps the previous leaf, also after that has expired, so every handshake fails. Needs `openssl`.
Control: the cross-signed copy has not expired.
"""

import ssl
import time
from pathlib import Path
from typing import Any

from damaged_certificate_chain_replaces_valid_one import create_certificate, find_handshake_error
from expired_intermediate_replaces_valid_chain import issue_certificate
from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster
from script_support import run_script, wait_until


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        directory = Path(cluster.directory)
        context = ssl.create_default_context(cafile=create_certificate(directory, "root"))
        for name in ("previous_root", "leaf"):
            create_certificate(directory, name)
        bundle = issue_certificate(directory, "root", "previous_root", 30 if is_control else 0)
        chain_path = directory / "served.pem"
        chain_path.write_bytes(issue_certificate(directory, "leaf", "root", 0) + bundle)
        arguments = [f"--tls-cert={chain_path}", f"--tls-key={directory}/leaf.key"]

        def start_searcher() -> int:
            node = cluster.start_node("searcher", Bucket(cluster.store.port).url, arguments=arguments)
            send_with_retries(node.port, "GET", "/metrics")
            return node.port

        port = start_searcher()
        # A validity of 0 days ends within this delay.
        time.sleep(2)
        chain_path.write_bytes(issue_certificate(directory, "leaf", "root", 20) + bundle)
        assert find_handshake_error(start_searcher(), context) is None, "clients reject the renewed chain"
        wait_until(lambda: find_handshake_error(port, context) is None, 20)
        return None, find_handshake_error(port, context)


run_script(check_behaviour)
