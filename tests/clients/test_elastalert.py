"""Runs ElastAlert 2 with the configuration and the rule in docs/clients.md."""

import re
import subprocess
from datetime import UTC, datetime, timedelta
from pathlib import Path
from urllib.parse import urlsplit

import yaml
from conftest import CLIENTS_DIRECTORY, REPOSITORY, DevCluster, send_json

PROGRAM_DIRECTORY = CLIENTS_DIRECTORY / "elastalert/bin"


def test_alerts_once_across_restarts(cluster: DevCluster, tmp_path: Path) -> None:
    section = (REPOSITORY / "docs/clients.md").read_text().split("## ElastAlert 2")[1]
    config, rule = map(yaml.safe_load, re.findall(r"```yaml\n(.*?)```", section, re.DOTALL)[:2])
    (tmp_path / "rules").mkdir()
    (tmp_path / "config.yaml").write_text(yaml.safe_dump(config | {"es_port": urlsplit(cluster.url).port}))
    (tmp_path / "rules/errors.yaml").write_text(yaml.safe_dump(rule))

    def write_errors(service: str, line_count: int) -> None:
        for _ in range(line_count):
            line = {"@timestamp": datetime.now(UTC).isoformat(), "level": "ERROR", "service": service}
            send_json("POST", f"{cluster.url}/logs-alerts/_doc?refresh=true", line)

    def run_rule() -> list[str]:
        """Returns the services of all alerts so far."""
        start_time = (datetime.now(UTC) - timedelta(minutes=5)).isoformat()
        command = [
            "timeout",
            "120",
            str(PROGRAM_DIRECTORY / "elastalert"),
            "--verbose",
            "--start",
            start_time,
        ]
        with subprocess.Popen(command, cwd=tmp_path, stderr=subprocess.PIPE, text=True) as process:
            has_run = any(f"Ran {rule['name']}" in line for line in process.stderr or [])
            process.terminate()
        assert has_run
        return (tmp_path / "alerts.txt").read_text().split()

    for _ in range(2):
        subprocess.run([PROGRAM_DIRECTORY / "elastalert-create-index"], cwd=tmp_path, check=True, timeout=120)
    write_errors("checkout", rule["num_events"])
    write_errors("search", rule["num_events"] - 1)
    assert run_rule() == ["checkout"]
    write_errors("checkout", rule["num_events"])
    write_errors("search", 1)
    assert run_rule() == ["checkout", "search"]
    assert run_rule() == ["checkout", "search"]
    errors = send_json("POST", f"{cluster.url}/elastalert_status_error/_search?wait_for_writes=true", {})
    assert errors["hits"]["hits"] == []
