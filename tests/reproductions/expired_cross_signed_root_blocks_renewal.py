"""A node uses a renewed certificate that clients can verify (S6).

Trigger: the trusted root issues the leaf directly, and `--tls-cert` has that root and an expired cross-signed copy of
it. The node keeps the previous leaf. Needs `openssl`.
Control: the cross-signed copy has not expired.
"""

import socket
import ssl
import time
from pathlib import Path
from typing import Any

from damaged_certificate_chain_replaces_valid_one import create_certificate
from expired_intermediate_replaces_valid_chain import issue_certificate
from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster
from script_support import run_script


def get_remaining_days(port: int, context: ssl.SSLContext) -> int:
    connection = socket.create_connection(("127.0.0.1", port))
    with context.wrap_socket(connection, server_hostname="localhost") as stream:
        certificate: Any = stream.getpeercert()
    return round((ssl.cert_time_to_seconds(certificate["notAfter"]) - time.time()) / 86_400)


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        directory = Path(cluster.directory)
        context = ssl.create_default_context(cafile=create_certificate(directory, "root"))
        for name in ("previous_root", "leaf"):
            create_certificate(directory, name)
        bundle = (directory / "root.pem").read_bytes()
        bundle += issue_certificate(directory, "root", "previous_root", 30 if is_control else 0)
        chain_path = directory / "served.pem"
        chain_path.write_bytes(issue_certificate(directory, "leaf", "root", 1) + bundle)
        # A validity of 0 days ends within this delay.
        time.sleep(2)
        arguments = [f"--tls-cert={chain_path}", f"--tls-key={directory}/leaf.key"]
        node = cluster.start_node("searcher", Bucket(cluster.store.port).url, arguments=arguments)
        send_with_retries(node.port, "GET", "/metrics")
        assert get_remaining_days(node.port, context) == 1
        chain_path.write_bytes(issue_certificate(directory, "leaf", "root", 20) + bundle)
        time.sleep(7)
        return 20, get_remaining_days(node.port, context)


run_script(check_behaviour)
