"""Every shipper keeps its lines while a quota refuses them, and delivers them once the quota is raised."""

import json
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
from conftest import DUNLIN_BINARY, start_cluster
from shippers import SHIPPER_NAMES, start_shipper

# The batch size of the libraries' scripts.
BATCH_LINE_COUNT = 500
TIMEOUT_SECONDS = 240


def run_command(*arguments: str) -> Any:
    return json.loads(subprocess.check_output([DUNLIN_BINARY, *arguments]))


def wait_for_every_key(column: str, is_expected: Callable[[int], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        values = {row["name"]: int(row[column]) for row in run_command("usage", "--keys", "--json")}
        if all(map(is_expected, values.values())):
            return
        assert time.monotonic() < deadline, (column, values)
        time.sleep(0.5)


def test_shippers_lose_no_line_to_a_quota(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("DUNLIN_CLUSTER_SECRET", "a cluster secret for quotas")
    monkeypatch.setenv("DUNLIN_PROFILE", "none")
    # One node receives every write, so a quota applies at once.
    monkeypatch.setenv("DUNLIN_SEARCHERS", "1")
    with start_cluster(tmp_path / "dev") as cluster, ExitStack() as stack:
        monkeypatch.setenv("DUNLIN_URL", cluster.url)
        key_ids, shippers = [], []
        for name in SHIPPER_NAMES:
            index_option = f"--index=logs-{name}"
            key = run_command(
                "key", "create", name, index_option, "--privileges=all", "--limit=max_lines_per_day=1"
            )
            command = [str(DUNLIN_BINARY), "ingest", "-", index_option, f"--api-key={key['encoded']}"]
            subprocess.run(command, input=b"first\n", check=True)
            url = cluster.url.replace("//", f"//{key['id']}:{key['api_key']}@")
            (tmp_path / name).mkdir()
            shippers.append(stack.enter_context(start_shipper(name, url, tmp_path / name)))
            key_ids.append(key["id"])
        for shipper in shippers:
            shipper.write_lines([f"line {number}" for number in range(BATCH_LINE_COUNT)])
        wait_for_every_key("today.refusals", lambda refusal_count: refusal_count > 0)
        with ExitStack() as updates:
            for key_id in key_ids:
                command = [str(DUNLIN_BINARY), "key", "update", key_id, "--limit=max_lines_per_day=0"]
                updates.enter_context(subprocess.Popen(command))
        wait_for_every_key("total.lines", lambda line_count: line_count == 1 + BATCH_LINE_COUNT)
