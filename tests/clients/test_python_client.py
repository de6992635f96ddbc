"""The official Python client loads log files, and Dunlin's counts agree with grep's."""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest
from conftest import DevCluster
from elasticsearch import ConflictError, Elasticsearch, NotFoundError, helpers

CORPUS_GENERATOR = Path(__file__).resolve().parents[3] / "shared/corpus/generate_logs.py"
CORPUS_LINE_COUNT = int(os.environ.get("CORPUS_LINE_COUNT", "100000"))
SYSTEM_LOG = Path("/var/log/dpkg.log")


@pytest.fixture
def client(cluster: DevCluster) -> Elasticsearch:
    return Elasticsearch(cluster.url, request_timeout=60)


def count_with_grep(path: Path, pattern: str) -> int:
    command = ["grep", "--count", "--extended-regexp", pattern, str(path)]
    return int(subprocess.run(command, check=True, capture_output=True, text=True).stdout)


def count_with_dunlin(client: Elasticsearch, index: str, query: str) -> int:
    return int(client.count(index=index, q=query)["count"])


@pytest.mark.skipif(not SYSTEM_LOG.exists(), reason=f"{SYSTEM_LOG} does not exist")
def test_system_log_counts_agree_with_grep(client: Elasticsearch, tmp_path: Path) -> None:
    path = tmp_path / "dpkg.log"
    path.write_bytes(SYSTEM_LOG.read_bytes())
    lines = path.read_text().splitlines()
    documents = [{"@timestamp": line[:19].replace(" ", "T"), "message": line} for line in lines]
    actions = (
        {"_index": "dpkg", "_id": number, "_source": source} for number, source in enumerate(documents)
    )
    assert helpers.bulk(client, actions, chunk_size=2000, refresh="wait_for") == (len(lines), [])

    assert client.get(index="dpkg", id=str(len(lines) - 1))["_source"] == documents[-1]
    for query, pattern in [
        ("*", ""),
        ("message:configure", r"\bconfigure\b"),
        ('message:"status installed"', r"\bstatus installed\b"),
        ("message:status AND message:half", r"\bstatus\b.*\bhalf\b"),
        ("message:unpack*", r"\bunpack"),
    ]:
        assert count_with_dunlin(client, "dpkg", query) == count_with_grep(path, pattern), query


@pytest.mark.skipif(not CORPUS_GENERATOR.exists(), reason=f"{CORPUS_GENERATOR} does not exist")
def test_corpus_counts_agree_with_grep(client: Elasticsearch, tmp_path: Path) -> None:
    path = tmp_path / "corpus.ndjson"
    with path.open("wb") as output:
        command = [sys.executable, str(CORPUS_GENERATOR), "--line-count", str(CORPUS_LINE_COUNT)]
        subprocess.run(command, check=True, stdout=output)
    documents: list[dict[str, Any]] = [json.loads(line) for line in path.read_text().splitlines()]
    actions = ({"_index": f"corpus-{source['service']}", "_source": source} for source in documents)
    ids = [item["index"]["_id"] for _, item in helpers.parallel_bulk(client, actions, chunk_size=5000)]
    client.indices.refresh(index="corpus-*")

    sample = documents[1234]
    assert client.get(index=f"corpus-{sample['service']}", id=ids[1234])["_source"] == sample
    for query, pattern in [
        ("*", ""),
        ("level:ERROR", '"level":"ERROR"'),
        ("level:ERROR AND message:timeout", r'"level":"ERROR".*\btimeout\b'),
        ('message:"connection refused"', "connection refused"),
        ("status:>=500", r'"status":5[0-9][0-9],'),
        (f"trace_id:{sample['trace_id']}", sample["trace_id"]),
        ("@timestamp:[2027-01-05T01:00:00Z TO 2027-01-05T02:00:00Z}", '"2027-01-05T01:'),
    ]:
        assert count_with_dunlin(client, "corpus-*", query) == count_with_grep(path, pattern), query

    aggregations = {"levels": {"terms": {"field": "level.keyword"}}}
    response = client.search(index="corpus-*", size=5, sort=[{"@timestamp": "desc"}], aggs=aggregations)
    newest_times = sorted((source["@timestamp"] for source in documents), reverse=True)[:5]
    assert [hit["_source"]["@timestamp"] for hit in response["hits"]["hits"]] == newest_times
    level_counts = {row["key"]: row["doc_count"] for row in response["aggregations"]["levels"]["buckets"]}
    levels = ["DEBUG", "INFO", "WARN", "ERROR"]
    assert level_counts == {level: count_with_grep(path, f'"level":"{level}"') for level in levels}


def test_document_life_cycle(client: Elasticsearch) -> None:
    assert client.create(index="documents", id="a/b c", document={"try": 1})["_version"] == 1
    with pytest.raises(ConflictError):
        client.create(index="documents", id="a/b c", document={"try": 2})
    assert client.index(index="documents", id="a/b c", document={"try": 3})["_version"] == 2
    assert client.get(index="documents", id="a/b c")["_source"] == {"try": 3}
    assert client.delete(index="documents", id="a/b c", refresh="wait_for")["result"] == "deleted"
    with pytest.raises(NotFoundError):
        client.get(index="documents", id="a/b c")
    assert client.count(index="documents")["count"] == 0


def test_async_search_equals_search(client: Elasticsearch) -> None:
    actions = (
        {"_index": f"async-{number % 40}", "_source": {"number": number, "level": f"level-{number % 3}"}}
        for number in range(4_000)
    )
    helpers.bulk(client, actions, chunk_size=4_000, refresh="wait_for")
    search: dict[str, Any] = {
        "index": "async-*",
        "sort": [{"number": "desc"}],
        "aggs": {"levels": {"terms": {"field": "level.keyword"}}},
    }
    submitted = client.async_search.submit(
        wait_for_completion_timeout="0s", keep_on_completion=True, **search
    )
    result = client.async_search.get(id=submitted["id"], wait_for_completion_timeout="50s")
    assert (result["is_running"], result["is_partial"]) == (False, False)
    assert {**result["response"], "took": 0} == {**client.search(**search).body, "took": 0}
    status = client.async_search.status(id=submitted["id"], keep_alive="5d")
    assert (status["completion_status"], status["_shards"]["successful"]) == (200, 40)
    assert status["expiration_time_in_millis"] > result["expiration_time_in_millis"]
    assert client.async_search.delete(id=submitted["id"])["acknowledged"]
    with pytest.raises(NotFoundError):
        client.async_search.get(id=submitted["id"])

    completed = client.async_search.submit(wait_for_completion_timeout="50s", **search)
    assert "id" not in completed and completed["response"]["hits"] == result["response"]["hits"]
    with pytest.raises(NotFoundError):
        client.async_search.submit(index="absent", wait_for_completion_timeout="50s")


def test_profile_and_opaque_id(client: Elasticsearch) -> None:
    actions = ({"_index": "profiled", "_source": {"number": number}} for number in range(1_000))
    helpers.bulk(client, actions, chunk_size=1_000, refresh="wait_for")
    search: dict[str, Any] = {"index": "profiled", "q": "number:>9"}
    response = client.options(opaque_id="panel-7").search(profile=True, **search)
    assert response.meta.headers["X-Opaque-Id"] == "panel-7"
    profile = response["profile"]
    assert (profile["rows"], profile["read_bytes"] > 0, profile["phases_in_nanos"]["cpu"] > 0) == (
        1_000,
        True,
        True,
    )
    assert "profile" not in client.search(**search)
