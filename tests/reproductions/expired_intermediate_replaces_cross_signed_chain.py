"""A node keeps a chain that clients can verify if the replacement's intermediate has expired (S6).

Trigger: the chain in use has an expired cross-signed copy of the trusted root that issues the leaf. Needs `openssl`.
Control: the cross-signed copy has not expired.
"""

import ssl
import time
from pathlib import Path
from typing import Any

from damaged_certificate_chain_replaces_valid_one import create_certificate, find_handshake_error
from expired_intermediate_replaces_valid_chain import install_chain, issue_certificate
from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster
from script_support import run_script, wait_until

RELOAD_MESSAGES = ("reloaded --tls-cert", "keeping the previous TLS certificate")


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        directory = Path(cluster.directory)
        context = ssl.create_default_context(cafile=create_certificate(directory, "root"))
        for name in ("previous_root", "intermediate", "leaf"):
            create_certificate(directory, name)
        bundle = issue_certificate(directory, "root", "previous_root", 30 if is_control else 0)
        (directory / "served.pem").write_bytes(issue_certificate(directory, "leaf", "root", 30) + bundle)
        # A validity of 0 days ends within this delay.
        time.sleep(2)
        arguments = [f"--tls-cert={directory}/served.pem", f"--tls-key={directory}/leaf.key"]
        node = cluster.start_node("searcher", Bucket(cluster.store.port).url, arguments=arguments)
        send_with_retries(node.port, "GET", "/metrics")
        assert find_handshake_error(node.port, context) is None, "clients reject the initial chain"
        install_chain(directory, 0)
        assert wait_until(lambda: any(message in node.read_log() for message in RELOAD_MESSAGES), 60)
        return None, find_handshake_error(node.port, context)


run_script(check_behaviour)
