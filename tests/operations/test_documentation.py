"""The manual lists exactly the flags and crates that exist, and every cited page exists."""

import re
import subprocess
import tomllib

from secured_cluster import DUNLIN_BINARY, REPOSITORY


def test_configuration_page_lists_every_flag_of_a_node() -> None:
    help_text = subprocess.run(
        [DUNLIN_BINARY, "node", "-h"], check=True, capture_output=True, text=True
    ).stdout
    flags = set(re.findall(r"^ +(--[a-z-]+)", help_text, re.MULTILINE))
    page = (REPOSITORY / "docs/configuration.md").read_text()
    first_cells = " ".join(re.findall(r"^\| (`--[^|]*)", page, re.MULTILINE))
    assert "--role" in flags
    assert set(re.findall(r"--[a-z-]+", first_cells)) == flags


def test_every_cited_page_exists() -> None:
    command = ["git", "grep", "-IohE", r"(journal|journal/bugs|docs)/[a-z0-9-]+\.md"]
    paths = set(subprocess.check_output(command, cwd=REPOSITORY, text=True).split())
    assert [path for path in paths if not (REPOSITORY / path).exists()] == []


def test_code_map_lists_every_crate_after_its_dependencies() -> None:
    names = re.findall(
        r"^\| `(dunlin[a-z-]*)` \|", (REPOSITORY / "ARCHITECTURE.md").read_text(), re.MULTILINE
    )
    assert sorted(names) == sorted(path.name for path in (REPOSITORY / "crates").iterdir())
    for index, name in enumerate(names):
        manifest = tomllib.loads((REPOSITORY / "crates" / name / "Cargo.toml").read_text())
        assert set(manifest.get("dependencies", {})).isdisjoint(names[index:]), name
