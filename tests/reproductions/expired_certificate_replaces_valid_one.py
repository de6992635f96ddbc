"""A node keeps its previous certificate if the replacement is invalid (S6).

Trigger: a valid certificate is replaced by an expired one of the same authority. The node loads it without a warning,
and every client's handshake fails. Needs `openssl`.
Control: the replacement has not expired.
"""

import ssl
import subprocess
import time
from pathlib import Path
from typing import Any

from damaged_certificate_chain_replaces_valid_one import create_certificate, find_handshake_error
from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster
from script_support import run_script


def issue_certificate(directory: Path, validity_days: int) -> None:
    command = ["openssl", "x509", "-in", "leaf.pem", "-CA", "issuer.pem", "-CAkey", "issuer.key"]
    command += ["-days", str(validity_days), "-out", "issued.pem", "-ext", "subjectAltName"]
    subprocess.run(command, cwd=directory, check=True, capture_output=True)


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        directory = Path(cluster.directory)
        context = ssl.create_default_context(cafile=create_certificate(directory, "issuer"))
        create_certificate(directory, "leaf")
        issue_certificate(directory, 30)
        (directory / "issued.pem").rename(directory / "served.pem")
        arguments = [f"--tls-cert={directory}/served.pem", f"--tls-key={directory}/leaf.key"]
        node = cluster.start_node("searcher", Bucket(cluster.store.port).url, arguments=arguments)
        send_with_retries(node.port, "GET", "/metrics")
        assert find_handshake_error(node.port, context) is None
        issue_certificate(directory, 60 if is_control else 0)
        time.sleep(2)
        (directory / "issued.pem").rename(directory / "served.pem")
        time.sleep(7)
        return None, find_handshake_error(node.port, context)


if __name__ == "__main__":
    run_script(check_behaviour)
