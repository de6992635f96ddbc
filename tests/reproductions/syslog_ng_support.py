"""Runs syslog-ng with the configuration of docs/clients.md. It is unpacked beside RSYSLOG_BINARY."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


def read_documented_config(directory: Path, port: int) -> str:
    """The configuration follows `directory`/app.log, and writes to `port`."""
    manual = Path(os.environ["DUNLIN_CLIENTS_MANUAL"]).read_text()
    config = manual.split("```syslog-ng\n")[1].split("```")[0].replace(":9200", f":{port}")
    return config.replace("/var/log/app.log", str(directory / "app.log"))


@contextmanager
def run_syslog_ng(directory: Path, config: str) -> Iterator[None]:
    """Its messages go to `directory`/syslog-ng.log."""
    root, config_path = Path(os.environ["RSYSLOG_BINARY"]).parents[1], directory / "syslog-ng.conf"
    config_path.write_text(config.replace('"scl/', f'"{root}/share/syslog-ng/include/scl/'))
    command = [str(root / "sbin/syslog-ng"), "-f", str(config_path), "-F", "-e", "--no-caps"]
    command += [f"--{option}={directory / option}" for option in ["persist-file", "pidfile", "control"]]
    command.append(f"--module-path={next(root.glob('lib/syslog-ng/[0-9]*'))}")
    environment = os.environ | {"LD_LIBRARY_PATH": str(root / "lib/syslog-ng")}
    with (
        (directory / "syslog-ng.log").open("w") as log_file,
        subprocess.Popen(command, env=environment, stderr=log_file) as process,
    ):
        try:
            yield
            assert process.poll() is None, f"syslog-ng exited with {process.returncode}"
        finally:
            process.kill()
