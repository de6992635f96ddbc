"""A node keeps its previous certificate chain if the replacement is outside its validity period (S6).

Trigger: the new `--tls-cert` has a valid leaf and an expired intermediate certificate. Needs `openssl`.
Control: the new intermediate certificate has not expired.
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


def issue_certificate(directory: Path, subject: str, issuer: str, validity_days: int) -> bytes:
    command = ["openssl", "x509", "-in", f"{subject}.pem", "-CA", f"{issuer}.pem", "-CAkey", f"{issuer}.key"]
    command += ["-days", str(validity_days), "-ext", "subjectAltName,basicConstraints"]
    return subprocess.run(command, cwd=directory, check=True, capture_output=True).stdout


def install_chain(directory: Path, intermediate_validity_days: int) -> None:
    chain = issue_certificate(directory, "leaf", "intermediate", 30)
    chain += issue_certificate(directory, "intermediate", "root", intermediate_validity_days)
    (directory / "next.pem").write_bytes(chain)
    # A validity of 0 days ends within this delay.
    time.sleep(2)
    (directory / "next.pem").rename(directory / "served.pem")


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
        install_chain(directory, 60 if is_control else 0)
        time.sleep(7)
        assert not is_control or "reloaded --tls-cert" in node.read_log()
        return None, find_handshake_error(node.port, context)


if __name__ == "__main__":
    run_script(check_behaviour)
