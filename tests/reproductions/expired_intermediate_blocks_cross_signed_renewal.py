"""A node replaces a chain that clients reject with one that they accept (S6, operations.md).

Trigger: the intermediate in use has expired. The trusted root issues the new leaf, and the new `--tls-cert` also has an
expired cross-signed copy of that root. Needs `openssl`.
Control: the cross-signed copy has not expired.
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
        context = ssl.create_default_context(cafile=create_certificate(directory, "root"))
        for name in ("previous_root", "intermediate", "leaf"):
            create_certificate(directory, name)
        bundle = issue_certificate(directory, "root", "previous_root", 30 if is_control else 0)
        install_chain(directory, 0)
        arguments = [f"--tls-cert={directory}/served.pem", f"--tls-key={directory}/leaf.key"]

        def start_searcher() -> int:
            node = cluster.start_node("searcher", Bucket(cluster.store.port).url, arguments=arguments)
            send_with_retries(node.port, "GET", "/metrics")
            return node.port

        port = start_searcher()
        assert find_handshake_error(port, context), "clients accept the expired intermediate"
        (directory / "next.pem").write_bytes(issue_certificate(directory, "leaf", "root", 30) + bundle)
        (directory / "next.pem").rename(directory / "served.pem")
        assert find_handshake_error(start_searcher(), context) is None, "clients reject the renewed chain"
        wait_until(lambda: find_handshake_error(port, context) is None, 20)
        return None, find_handshake_error(port, context)


run_script(check_behaviour)
