"""Runs the commands of docs/tutorial.md on the demo, and checks what the page says about their output."""

import os
import re
import subprocess
from pathlib import Path

import pytest
from conftest import DUNLIN_BINARY, REPOSITORY, start_cluster

EXPECTED_PATTERNS = [
    r"\A.*service.*\n(?:[-+ ]+\n)?.*payments",
    r"\b3000",
    r"connection refused by payments-db",
    r"(?s)(?=.*orders)(?=.*carts)",
    r"connection refused.*\n(.+\n){3}",
]


def test_commands_find_the_outage(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    commands = re.findall(r"```sh\n(.*?)```", (REPOSITORY / "docs/tutorial.md").read_text(), re.DOTALL)
    monkeypatch.setenv("DUNLIN_DEMO", "true")
    monkeypatch.setenv("PATH", str(DUNLIN_BINARY.parent), prepend=os.pathsep)
    with start_cluster(tmp_path) as cluster:
        monkeypatch.setenv("DUNLIN_URL", cluster.url)
        for command, pattern in zip(commands, EXPECTED_PATTERNS, strict=True):
            output = subprocess.check_output(command, shell=True, text=True)
            assert re.search(pattern, output), f"{command}\n{output}"
