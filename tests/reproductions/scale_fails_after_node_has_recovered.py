"""`dunlin scale` succeeds once every requested node is ready, also if one of them failed to start earlier.

Trigger: the certificate file is missing while a new searcher starts, so that searcher exits four
times. The file is restored and the searcher becomes ready. Needs `openssl`.
Control: the file is never missing.
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path

from script_support import run_reproduction, wait_until


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    binary = os.environ["DUNLIN_BINARY"]
    with tempfile.TemporaryDirectory(prefix="dunlin-repro-") as directory:
        certificate_path, log_path = (
            Path(directory, "certificate.pem"),
            Path(directory, "data/searcher-2.log"),
        )

        def run_scale(searcher_count: int) -> subprocess.CompletedProcess[str]:
            command = [binary, "scale", f"--searchers={searcher_count}", f"--data-dir={directory}/data"]
            return subprocess.run(command, capture_output=True, text=True, timeout=150, check=False)

        command = [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-subj",
            "/CN=node",
            "-keyout",
            "key.pem",
            "-out",
            "certificate.pem",
        ]
        subprocess.run(command, cwd=directory, check=True, capture_output=True)
        command = [
            binary,
            "dev",
            "--port=0",
            "--profile=none",
            "--data-dir=data",
            "--indexers=1",
            "--searchers=1",
        ]
        command += ["--coordinators=1", "--tls-cert=certificate.pem", "--tls-key=key.pem"]
        with subprocess.Popen(
            command, cwd=directory, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        ) as supervisor:
            try:
                assert b"ready" in supervisor.stdout.readline()
                certificate = certificate_path.read_bytes()
                if not is_control:
                    certificate_path.unlink()
                assert run_scale(2).returncode == (0 if is_control else 1)
                certificate_path.write_bytes(certificate)
                assert wait_until(lambda: "node: ready" in log_path.read_text(), 30)
                time.sleep(2)
                result = run_scale(3)
            finally:
                supervisor.kill()
        return (
            result.returncode == 0,
            f"expected exit status 0, actual {result.returncode}: {result.stderr[:40]!r}",
        )


if __name__ == "__main__":
    run_reproduction(check_behaviour)
