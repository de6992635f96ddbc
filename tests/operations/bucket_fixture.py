"""Writes the stored bucket that every later version must open, and defines what it holds.

Usage, after a format version is raised: python3 tests/operations/bucket_fixture.py OUTPUT.zip

The documents and expected answers below must never change, since older fixtures hold them.
"""

import json
import re
import signal
import sys
import tempfile
import time
import zipfile
from pathlib import Path
from typing import Any

from secured_cluster import Client, Cluster, Node, format_bulk, wait_until

FIXTURE_DIRECTORY = Path(__file__).with_name("fixtures")
# The one member of an archive that is no object of the bucket. The key opens nothing but this fixture.
KEY_MEMBER = "api-key.txt"
ROUND_COUNT, ROUND_SIZE = 10, 150
COMMITTED_COUNT = ROUND_COUNT * ROUND_SIZE
# The documents from COMMITTED_COUNT on are only in the log, as are the last deletion and the update.
DOCUMENT_COUNT = COMMITTED_COUNT + 30
DELETED_NUMBERS = [0, 2, 700, 4]
UPDATED_NUMBER = 6
# Enough for a commit to write a checkpoint, and for the manifest to get a page.
SMALL_INDEX_COUNT = 1_600
# Enough for each shard to build an id directory, and for a look-up to read those.
ARCHIVE_INDEX_COUNT = 40
RECORD_MAGICS = [
    b"DLAK",
    b"DLBC",
    b"DLBD",
    b"DLCA",
    b"DLCO",
    b"DLHD",
    b"DLLG",
    b"DLLO",
    b"DLMP",
    b"DLOP",
    b"DLSG",
    b"DLUL",
]
KEEP_FOREVER = {"retention": "-1"}
TEMPLATE = {
    "index_patterns": ["logs-*"],
    "template": {
        "settings": KEEP_FOREVER,
        "mappings": {"properties": {"ip": {"type": "ip"}}},
        "aliases": {"logs-all": {}},
    },
}


def create_document(number: int) -> dict[str, Any]:
    bits = number * 0x9E3779B97F4A7C15 % 2**64
    return {
        "@timestamp": f"2026-01-02T03:{number // 60:02}:{number % 60:02}.{number % 1_000:03}Z",
        "number": number,
        "level": "ERROR" if number % 7 == 0 else "INFO",
        "message": f"Request {number} for café № {bits % 9} completed in {bits % 10_007} ms",
        "trace": f"{bits:016x}",
        "ip": f"10.0.{number % 4}.{number % 250}",
        "http": {"took": number / 4, "tags": ["a", number % 3 == 0, None][: number % 4]},
    }


def write_documents(client: Client, numbers: range) -> None:
    """Even numbers are also their document's id."""
    body = "".join(format_bulk({"index": {} if n % 2 else {"_id": n}}, create_document(n)) for n in numbers)
    assert not client.fetch_json("POST /logs-app/_bulk?refresh", body)["errors"]


def check_contents(administrator: Client, reader: Client) -> None:
    expected = {n: create_document(n) for n in range(DOCUMENT_COUNT) if n not in DELETED_NUMBERS}
    expected[UPDATED_NUMBER] |= {"level": "WARN"}
    hits = reader.fetch_json("GET /logs-all/_search?size=10000&sort=@timestamp&wait_for_writes")["hits"][
        "hits"
    ]
    assert [hit["_source"] for hit in hits] == list(expected.values())
    for hit in hits[:8] + hits[-2:]:
        document = reader.fetch_json(f"GET /logs-app/_doc/{hit['_id']}")
        version = 2 if hit["_id"] == str(UPDATED_NUMBER) else 1
        assert (document["_source"], document["_version"]) == (hit["_source"], version)
    for query, is_match in [
        ('ip:"10.0.1.0/24"', lambda n: n % 4 == 1),
        ("level:ERROR AND message:café", lambda n: n % 7 == 0),
        (f"trace:{create_document(901)['trace']}", lambda n: n == 901),
        ("http.took:[100 TO 200}", lambda n: 400 <= n < 800),
    ]:
        response = reader.fetch_json("POST /logs-app/_count", {"query": {"query_string": {"query": query}}})
        assert response["count"] == sum(map(is_match, expected)), query
    assert reader.send_request("GET /other/_count").status == 403
    assert administrator.fetch_json("GET /other/_count")["count"] == 1
    response = administrator.fetch_json(
        "POST /small-*/_search", {"aggs": {"a": {"sum": {"field": "number"}}}}
    )
    assert response["aggregations"]["a"]["value"] == sum(range(SMALL_INDEX_COUNT))
    assert administrator.send_request("GET /deleted/_count").status == 404
    for description in administrator.fetch_json("GET /_settings").values():
        assert description["settings"]["index"]["retention"] == KEEP_FOREVER["retention"]
    template = administrator.fetch_json("GET /_index_template/logs")["index_templates"][0]["index_template"]
    assert template["index_patterns"] == TEMPLATE["index_patterns"]


def write_typed_index(client: Client) -> None:
    """Its only number in `value` is overwritten, so that only the stored first value makes that field a `long`."""
    client.fetch_json("PUT /_ingest/pipeline/tag", {"processors": [{"set": {"field": "tag", "value": "7"}}]})
    settings = KEEP_FOREVER | {"final_pipeline": "tag"}
    client.fetch_json("PUT /typed", {"settings": settings, "mappings": {"numeric_detection": True}})
    assert client.send_request("PUT /typed").status == 400
    body = "".join(format_bulk({"index": {"_id": "a"}}, {"value": value}) for value in [1, "word"])
    assert not client.fetch_json("POST /typed/_bulk", body)["errors"]


def check_typed_index(client: Client) -> None:
    """For the fixtures from version 7 on."""
    properties = client.fetch_json("GET /typed/_mapping")["typed"]["mappings"]["properties"]
    assert [properties["tag"], properties["value"]] == [{"type": "long"}] * 2
    client.fetch_json("PUT /typed/_doc/b", {"value": "word"})
    assert client.fetch_json("GET /typed/_source/b")["tag"] == "7"


def create_archived_document(number: int) -> dict[str, Any]:
    return {**create_document(number + 1), "order": 9_000_000_000 + number}


def write_archived_indexes(client: Client, indexer: Node) -> None:
    """Their lines are old, so their segments enter id directories after a quiet minute."""
    client.fetch_json("PUT /_template/archive", {"index_patterns": ["archive-*"], "settings": KEEP_FOREVER})
    lines = (
        format_bulk({"index": {"_index": f"archive-{n}"}}, create_archived_document(n))
        for n in range(ARCHIVE_INDEX_COUNT)
    )
    assert not client.fetch_json("POST /_bulk", "".join(lines))["errors"]
    time.sleep(60)
    wait_until(
        lambda: indexer.read_metric("dunlin_indexer_written_directories_total") >= 2,
        "both shards have an id directory",
    )


def check_archived_indexes(client: Client, searcher: Node) -> None:
    """For the fixtures from version 7 on. `searcher` has not searched them yet."""
    for number, field in [(3, "trace"), (17, "order")]:
        document = create_archived_document(number)
        hits = client.fetch_json(f"GET /archive-*/_search?q={field}:{document[field]}")["hits"]["hits"]
        assert [hit["_source"] for hit in hits] == [document]
    assert searcher.read_metric("dunlin_search_excluded_segments_total") == 2 * (ARCHIVE_INDEX_COUNT - 1)


def download_objects(blob_service: Node) -> dict[str, bytes]:
    client = Client(blob_service.address)
    listing = client.send_request("GET /dunlin?list-type=2").body.decode()
    assert "<IsTruncated>false" in listing
    return {
        key: client.send_request(f"GET /dunlin/{key}").body for key in re.findall("<Key>(.*?)</Key>", listing)
    }


def upload_objects(blob_service: Node, objects: dict[str, bytes]) -> None:
    client = Client(blob_service.address)
    for key, content in objects.items():
        assert client.send_request(f"PUT /dunlin/{key}", content).status == 200


def read_fixture(path: Path) -> tuple[dict[str, bytes], str]:
    """Returns the objects by key, and the `Authorization` header of the stored API key."""
    with zipfile.ZipFile(path) as archive:
        objects = {name: archive.read(name) for name in archive.namelist()}
    return objects, objects.pop(KEY_MEMBER).decode()


def write_fixture(cluster: Cluster, path: Path) -> None:
    # The catalog's shard, that of `logs-app`, and one whose last commit holds a checkpoint.
    cluster.variables["DUNLIN_SHARDS_PER_INDEXER"] = "3"
    blob_service = cluster.start_blob_service()
    nodes = _, indexer, searcher = cluster.start_nodes("coordinator", "indexer", "searcher")
    client, key = cluster.create_client(searcher), cluster.create_key(searcher, "logs-*")
    client.fetch_json("PUT /_index_template/logs", TEMPLATE)
    write_archived_indexes(client, indexer)
    for index in ["other", "deleted"]:
        client.fetch_json(f"PUT /{index}", {"settings": KEEP_FOREVER})
        client.fetch_json(f"POST /{index}/_doc", {"message": index})
    client.fetch_json("DELETE /deleted")
    write_typed_index(client)
    client.fetch_json("PUT /_template/small", {"index_patterns": ["small-*"], "settings": KEEP_FOREVER})
    lines = (
        format_bulk({"index": {"_index": f"small-{n}"}}, {"number": n}) for n in range(SMALL_INDEX_COUNT)
    )
    assert not client.fetch_json("POST /_bulk", "".join(lines))["errors"]
    for start in range(0, COMMITTED_COUNT, ROUND_SIZE):
        write_documents(client, range(start, start + ROUND_SIZE))
        client.fetch_json("GET /logs-app/_search")
    wait_until(lambda: indexer.read_metric("dunlin_indexer_merges_total"), "segments are merged")
    for number in DELETED_NUMBERS[:-1]:
        client.fetch_json(f"DELETE /logs-app/_doc/{number}")
    other_count = 2 + SMALL_INDEX_COUNT + ARCHIVE_INDEX_COUNT
    committed_text = f" {COMMITTED_COUNT - len(DELETED_NUMBERS[:-1]) + other_count} committed documents"
    wait_until(lambda: committed_text in cluster.verify_store().stdout, "everything is committed")
    client.fetch_json("POST /_usage/flush")

    write_documents(client, range(COMMITTED_COUNT, DOCUMENT_COUNT))
    client.fetch_json(f"DELETE /logs-app/_doc/{DELETED_NUMBERS[-1]}")
    client.fetch_json(f"POST /logs-app/_update/{UPDATED_NUMBER}", {"doc": {"level": "WARN"}})
    cluster.stop_nodes(nodes, signal.SIGKILL)
    assert committed_text in cluster.verify_store().stdout, "the last writes were committed; run again"
    objects = download_objects(blob_service)
    # With it, `dunlin verify` would fail the fixture as a copy of a killed cluster.
    objects.pop("meta/origin", None)
    for magic in RECORD_MAGICS:
        assert any(magic in content for content in objects.values()), f"the bucket has no {magic!r} record"
    with zipfile.ZipFile(path, "x", zipfile.ZIP_LZMA) as archive:
        for name, content in {**objects, KEY_MEMBER: key.encode()}.items():
            archive.writestr(name, content)
    print(json.dumps({name: len(content) for name, content in objects.items()}, indent=1))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory)) as new_cluster:
        write_fixture(new_cluster, Path(sys.argv[1]))
