"""A node keeps its previous chain if the replacement's only intermediate has expired (S6, operations.md).

Trigger: a CA has changed its intermediate's key and kept its subject. The new `--tls-cert` has a leaf of the new key,
followed by the previous, expired intermediate. Needs `openssl`.
Control: the CA has kept its key.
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


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        directory = Path(cluster.directory)
        context = ssl.create_default_context(cafile=create_certificate(directory, "root"))
        for name in ("intermediate", "leaf"):
            create_certificate(directory, name)
        install_chain(directory, 30)
        arguments = [f"--tls-cert={directory}/served.pem", f"--tls-key={directory}/leaf.key"]
        node = cluster.start_node("searcher", Bucket(cluster.store.port).url, arguments=arguments)
        send_with_retries(node.port, "GET", "/metrics")
        assert find_handshake_error(node.port, context) is None
        expired_intermediate = issue_certificate(directory, "intermediate", "root", 0)
        if not is_control:
            create_certificate(directory, "intermediate")
        chain = issue_certificate(directory, "leaf", "intermediate", 60) + expired_intermediate
        # A validity of 0 days ends within this delay.
        time.sleep(2)
        (directory / "next.pem").write_bytes(chain)
        (directory / "next.pem").rename(directory / "served.pem")
        messages = ("reloaded --tls-cert", "keeping the previous TLS certificate")
        assert wait_until(lambda: any(message in node.read_log() for message in messages), 120)
        return None, find_handshake_error(node.port, context)


run_script(check_behaviour)
