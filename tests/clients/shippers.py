"""Runs each client as a process that writes the lines that it is given to the index `logs-{name}`."""

import json
import os
import shlex
import subprocess
import sys
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import IO

from conftest import CLIENTS_DIRECTORY, REPOSITORY

DAEMON_NAMES = ["rsyslog", "syslog-ng"]
SEARCH_LIBRARY_NAMES = ["elasticsearch-py-8", "elasticsearch-py-9", "opensearch-py", "javascript"]
EXPORTER_NAMES = ["opentelemetry", "opentelemetry-grpc", "python-logging-loki", "splunk-logging"]
SHIPPER_NAMES = [*DAEMON_NAMES, *SEARCH_LIBRARY_NAMES, *EXPORTER_NAMES, "elasticdump"]
PACKAGE_ROOT = CLIENTS_DIRECTORY / "root/usr"


@dataclass
class Shipper:
    name: str
    process: subprocess.Popen[str]
    input_stream: IO[str]
    log_path: Path

    def write_lines(self, lines: list[str]) -> None:
        if self.name == "elasticdump":
            lines = [json.dumps({"_id": uuid.uuid4().hex, "_source": {"message": line}}) for line in lines]
        self.input_stream.write("".join(f"{line}\n" for line in lines))
        self.input_stream.flush()

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace")[-2000:]


def create_environment(name: str) -> dict[str, str]:
    assert CLIENTS_DIRECTORY.exists(), "run tests/clients/install_clients.sh first"
    variables = {key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")}
    variables["PYTHONUTF8"] = "1"
    variables["NODE_PATH"] = str(CLIENTS_DIRECTORY / "node_modules")
    if name == "elasticsearch-py-9":
        variables["PYTHONPATH"] = str(CLIENTS_DIRECTORY / name)
    if name == "syslog-ng":
        variables["LD_LIBRARY_PATH"] = str(PACKAGE_ROOT / "lib/syslog-ng")
    return variables


def create_elasticdump_command(source: object, target: object, *options: str) -> list[str]:
    """With the options of the export or import in docs/clients.md, except its input, output and limit."""
    program = CLIENTS_DIRECTORY / "node_modules/.bin/elasticdump"
    manual_lines = (REPOSITORY / "docs/clients.md").read_text().replace("\\\n", "").splitlines()
    export_text, import_text = (line for line in manual_lines if line.startswith("elasticdump --input"))
    arguments = shlex.split(export_text if str(source).startswith("http") else import_text)[1:]
    documented_options = [
        item for item in arguments if not item.startswith(("--input=", "--output=", "--limit="))
    ]
    return [str(program), f"--input={source}", f"--output={target}", *documented_options, *options]


def create_library_command(name: str, action: str, url: str, index: str) -> list[str]:
    directory = Path(__file__).parent
    if name == "javascript":
        return ["node", str(directory / "run_javascript_client.cjs"), action, url, index]
    if name == "splunk-logging":
        return ["node", str(directory / "run_splunk_client.cjs"), url, index]
    return [sys.executable, str(directory / "run_python_client.py"), name, action, url, index]


def create_daemon_command(name: str, url: str, input_path: Path) -> list[str]:
    """Use the configuration of docs/clients.md, and keep all state in the directory of `input_path`."""
    directory = input_path.parent
    config = (REPOSITORY / "docs/clients.md").read_text().split(f"```{name}\n")[1].split("```")[0]
    for documented_value, value in [("/var/log/app.log", str(input_path)), ("http://127.0.0.1:9200", url)]:
        assert documented_value in config
        config = config.replace(documented_value, value)
    config_path = directory / "shipper.conf"
    if name == "rsyslog":
        # By default, rsyslog sends its own messages to the system's log socket.
        config_path.write_text(
            f'global(workDirectory="{directory}" processInternalMessages="on")\n'
            f'if $inputname == "rsyslogd" then {{ action(type="omfile" file="{directory}/output.log") stop }}\n'
            # As in some distributions' rsyslog.conf.
            "$RepeatedMsgReduction on\n" + config
        )
        module_directory = next(PACKAGE_ROOT.glob("lib/*/rsyslog"))
        options = ["-n", "-i", "NONE", "-M", f"{module_directory}/"]
        return [str(PACKAGE_ROOT / "sbin/rsyslogd"), "-f", str(config_path), *options]
    config_path.write_text(config.replace('"scl/', f'"{PACKAGE_ROOT}/share/syslog-ng/include/scl/'))
    options = [f"--{option}={directory / option}" for option in ["persist-file", "pidfile", "control"]]
    options.append(f"--module-path={next(PACKAGE_ROOT.glob('lib/syslog-ng/[0-9]*'))}")
    return [str(PACKAGE_ROOT / "sbin/syslog-ng"), "-f", str(config_path), "-F", "-e", "--no-caps", *options]


@contextmanager
def start_shipper(name: str, url: str, directory: Path) -> Iterator[Shipper]:
    """A daemon follows a file, and a library reads standard input."""
    input_path, log_path = directory / "input.log", directory / "output.log"
    is_daemon = name in DAEMON_NAMES
    if is_daemon:
        command = create_daemon_command(name, url, input_path)
    elif name == "elasticdump":
        command = create_elasticdump_command("$", f"{url}/logs-{name}", "--limit=500")
    else:
        command = create_library_command(name, "write", url, f"logs-{name}")
    with (
        input_path.open("w", encoding="utf-8") as input_file,
        log_path.open("w") as log_file,
        subprocess.Popen(
            command,
            env=create_environment(name),
            stdin=subprocess.PIPE,
            stdout=log_file,
            stderr=log_file,
            encoding="utf-8",
        ) as process,
    ):
        try:
            assert process.stdin is not None
            yield Shipper(name, process, input_file if is_daemon else process.stdin, log_path)
        finally:
            process.kill()
