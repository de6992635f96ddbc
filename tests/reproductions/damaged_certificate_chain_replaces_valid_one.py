"""A node keeps its previous certificate if the replacement file is invalid, so clients can still connect.

Trigger: in the renewed chain, the second certificate lacks one line of its base64 text. Needs `openssl`.
Control: the renewed chain is intact.
"""

import socket
import ssl
import subprocess
import time
from pathlib import Path

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster
from script_support import run_reproduction


def create_certificate(directory: Path, name: str) -> Path:
    command = [
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "rsa:2048",
        "-nodes",
        "-addext",
        "subjectAltName=DNS:localhost",
    ]
    command += ["-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.pem"]
    subprocess.run(command, cwd=directory, check=True, capture_output=True)
    return directory / f"{name}.pem"


def find_handshake_error(port: int, context: ssl.SSLContext) -> str | None:
    try:
        with context.wrap_socket(socket.create_connection(("127.0.0.1", port)), server_hostname="localhost"):
            return None
    except ssl.SSLError as error:
        return str(error)


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        chain_path, issuer_path = (
            create_certificate(Path(cluster.directory), name) for name in ("leaf", "issuer")
        )
        context = ssl.create_default_context(cafile=chain_path)
        arguments = [f"--tls-cert={chain_path}", f"--tls-key={chain_path.with_suffix('.key')}"]
        node = cluster.start_node("searcher", Bucket(cluster.store.port).url, arguments=arguments)
        send_with_retries(node.port, "GET", "/metrics")
        assert find_handshake_error(node.port, context) is None
        issuer_lines = issuer_path.read_text().splitlines(keepends=True)
        if not is_control:
            del issuer_lines[5]
        chain_path.write_text(chain_path.read_text() + "".join(issuer_lines))
        time.sleep(7)
        error = find_handshake_error(node.port, context)
        is_reloaded = "reloaded --tls-cert" in node.read_log()
        return (
            error is None,
            f"expected no handshake error, actual {error}; a reload was logged: {is_reloaded}",
        )


if __name__ == "__main__":
    run_reproduction(check_behaviour)
