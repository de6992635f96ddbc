"""The libraries' scroll helpers and elasticdump return every line exactly once."""

import json
import subprocess
from pathlib import Path
from typing import Any

import pytest
from conftest import DevCluster
from elasticsearch import Elasticsearch, helpers
from run_python_client import load_send_function
from shippers import (
    SEARCH_LIBRARY_NAMES,
    create_elasticdump_command,
    create_environment,
    create_library_command,
)

DOCUMENTS = {
    f"id/{number}": {"message": f'line {number} "é\\日"', "number": number} for number in range(2500)
}


@pytest.fixture(scope="module")
def source_index(cluster: DevCluster) -> str:
    actions = ({"_index": "export", "_id": key, "_source": source} for key, source in DOCUMENTS.items())
    client = Elasticsearch(cluster.url, request_timeout=60)
    helpers.bulk(client, actions, chunk_size=len(DOCUMENTS), refresh="wait_for")
    return "export"


def run_client(name: str, command: list[str]) -> str:
    environment = create_environment(name)
    result = subprocess.run(
        command, check=False, env=environment, capture_output=True, encoding="utf-8", timeout=180
    )
    assert result.returncode == 0, result.stdout[-2000:] + result.stderr[-2000:]
    return result.stdout


def run_elasticdump(source: object, target: object) -> None:
    run_client("elasticdump", create_elasticdump_command(source, target, "--limit=1000"))


def read_dump(path: Path) -> dict[str, Any]:
    hits = [json.loads(line) for line in path.read_text(encoding="utf-8").splitlines()]
    assert len(hits) == len(DOCUMENTS)
    return {hit["_id"]: hit["_source"] for hit in hits}


@pytest.mark.parametrize("name", SEARCH_LIBRARY_NAMES)
def test_library_scrolls_through_an_index(cluster: DevCluster, source_index: str, name: str) -> None:
    lines = run_client(name, create_library_command(name, "read", cluster.url, source_index)).splitlines()
    assert sorted(lines) == sorted(str(source["message"]) for source in DOCUMENTS.values())


def test_elasticdump_exports_and_imports(cluster: DevCluster, source_index: str, tmp_path: Path) -> None:
    run_elasticdump(f"{cluster.url}/{source_index}", tmp_path / "first.ndjson")
    assert read_dump(tmp_path / "first.ndjson") == DOCUMENTS
    run_elasticdump(tmp_path / "first.ndjson", f"{cluster.url}/import")
    run_elasticdump(f"{cluster.url}/import", tmp_path / "second.ndjson")
    hits = map(json.loads, (tmp_path / "first.ndjson").read_text(encoding="utf-8").splitlines())
    assert read_dump(tmp_path / "second.ndjson") == {
        hit["_id"]: DOCUMENTS[hit["_id"]] | {"@timestamp": hit["fields"]["@timestamp"][0]} for hit in hits
    }


def test_python_example_keeps_timestamp_in_copy(cluster: DevCluster, tmp_path: Path) -> None:
    client = Elasticsearch(cluster.url, request_timeout=60)
    load_send_function("elasticsearch-py-8")(client, "example", ["card declined"])
    client.indices.refresh(index="example")
    run_elasticdump(f"{cluster.url}/example", tmp_path / "example.ndjson")
    run_elasticdump(tmp_path / "example.ndjson", f"{cluster.url}/example-copy")
    client.indices.refresh(index="example-copy")
    response = client.search(index="example,example-copy", fields=[{"field": "@timestamp"}])
    first_hit, second_hit = response["hits"]["hits"]
    assert first_hit["fields"] == second_hit["fields"]
