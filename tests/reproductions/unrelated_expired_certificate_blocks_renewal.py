"""A node loads a replacement that clients accept, if no issuer of its leaf has expired (S6, operations.md).

Trigger: the trusted root has changed its key and kept its subject. The new `--tls-cert` has a leaf of the new key, and
an expired cross-signed certificate of the previous key. Needs `openssl`.
Control: that certificate has not expired.
"""

# Expected failure: always

import ssl
from pathlib import Path
from typing import Any

from damaged_certificate_chain_replaces_valid_one import create_certificate, find_handshake_error
from expired_intermediate_replaces_valid_chain import install_chain, issue_certificate
from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster
from script_support import run_script, wait_until


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        directory = Path(cluster.directory)
        for name in ("root", "previous_root", "intermediate", "leaf"):
            create_certificate(directory, name)
        bundle = issue_certificate(directory, "root", "previous_root", 30 if is_control else 0)
        context = ssl.create_default_context(cafile=create_certificate(directory, "root"))
        install_chain(directory, 30)
        arguments = [f"--tls-cert={directory}/served.pem", f"--tls-key={directory}/leaf.key"]

        def start_searcher() -> Any:
            node = cluster.start_node("searcher", Bucket(cluster.store.port).url, arguments=arguments)
            send_with_retries(node.port, "GET", "/metrics")
            return node

        node = start_searcher()
        assert find_handshake_error(node.port, context) is None
        (directory / "next.pem").write_bytes(issue_certificate(directory, "leaf", "root", 30) + bundle)
        (directory / "next.pem").rename(directory / "served.pem")
        assert find_handshake_error(start_searcher().port, context) is None, (
            "clients reject the renewed chain"
        )
        return True, wait_until(lambda: "reloaded --tls-cert" in node.read_log(), 20)


run_script(check_behaviour)
