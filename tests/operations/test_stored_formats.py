"""This version opens every stored bucket in `fixtures`, and refuses records of a later version."""

import hashlib
import re
import signal
import struct
import zlib
from pathlib import Path

import pytest
from bucket_fixture import (
    FIXTURE_DIRECTORY,
    check_archived_indexes,
    check_contents,
    check_typed_index,
    download_objects,
    read_fixture,
    upload_objects,
)
from secured_cluster import Client, Cluster, format_bulk, wait_until

FIXTURE_PATHS = sorted(FIXTURE_DIRECTORY.glob("*.zip"))
NEWER_VERSION = 999
DAMAGED_KEY = "data-0/00004/0000000001-00000000000000000001"
VERSION_MESSAGE = f"has format version {NEWER_VERSION}, but this release reads"
# The SHA-256 of each fixture that a release wrote. A new format gets a new file, so no entry ever changes.
RELEASED_FIXTURE_HASHES = {
    "bucket-v1.zip": "82cea12e79b392528b80217d11a418208dc53620a088cc078a67790796b8ef83",
    "segment-v1-escapes.bin": "240d41b9ead6f39f9583f4cb348a95d1ce84156d177bd72185a8e3f679cba3bc",
    "segment-v1.bin": "9bc6ba8632ba3b1f279bfb3c957cfb66bdf5ce9c00076e2b8fdd2e40a9e588f0",
    "bucket-v2.zip": "7175cd13634b3093a8c829fb2ee96784f40ef4bcb51bf6ea1bdd76dd4408c0b5",
    "segment-v2.bin": "3502139bed8e6cd9a23830b464f762364720cb5fced64cf7a3566d872077fcfb",
    "segment-v3.bin": "56299ea8df8739602d7810b50f8fbd9fe7ef48dfede08e9dc2ac044905567a25",
    "bucket-v3.zip": "8d16ecd74c8a483e781bca96dd4a48604c84513c66bd30a56f356e38ef62dfce",
    "bucket-v4.zip": "03e434561eb5d0ae7b2e2e356bc5a7683fa6697ffd5c385f271fd2de4bb85e1d",
    "segment-v4.bin": "6f3b67975106ba6131995a0fe1cc12a6f47750345d5aa9e93870f95b115546b4",
    "bucket-v5.zip": "62039b7cb9e9aea3b6bafea66e5d2e1429a214630d93c9218b2a37381537cfb5",
    "bucket-v6.zip": "495039297ba80d338e27dabb66582e1e22203c4d9f0adf41e44800cc8fb383ab",
    "bucket-v7.zip": "ca3fe708eaf9b28a5c1a82284fd708d768de9f1d63c4bd9365e1f7c63f93c1f9",
    "segment-v5.bin": "30382248e49ad7366c396d562542a87a7c26371e1efc7c27a797abaf9e4aa6c2",
    "bucket-v8.zip": "e99edb68773241f6fe50cd803e6e662c5f093ffd1c929fa7089db82ee1991147",
}


def test_released_fixtures_are_unchanged() -> None:
    segment_directory = Path(__file__).resolve().parents[2] / "crates/dunlin-segment/tests/fixtures"
    paths = [*FIXTURE_PATHS, *segment_directory.iterdir()]
    hashes = {path.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in paths}
    assert hashes == RELEASED_FIXTURE_HASHES


@pytest.mark.parametrize("path", FIXTURE_PATHS, ids=lambda path: path.stem)
def test_opens_and_extends_the_stored_bucket(path: Path, tmp_path: Path) -> None:
    objects, key = read_fixture(path)
    with Cluster(tmp_path) as cluster:
        upload_objects(cluster.start_blob_service(), objects)
        cluster.start_nodes("coordinator")
        # The second pass reads what the first has replayed and committed.
        for _ in range(2):
            assert cluster.verify_store().returncode == 0
            nodes = cluster.start_nodes("indexer", "searcher")
            administrator = cluster.create_client(nodes[1])
            administrator.wait_for_success("GET /_count")
            check_contents(administrator, cluster.create_client(nodes[1], key))
            if int(path.stem.removeprefix("bucket-v")) >= 7:
                check_typed_index(administrator)
                check_archived_indexes(administrator, nodes[1])
            if "usage/ledger" in objects:
                request_line = "GET /_cat/usage/indices/other?h=total.lines"
                administrator.wait_for_success(request_line)
                assert administrator.send_request(request_line).body.split() == [b"1"]
            assert cluster.stop_nodes(nodes) == [0, 0]


def test_overwrite_outside_the_id_window_survives_the_upgrade(tmp_path: Path) -> None:
    """0.1.0 stored `{"n": 0}` and then `{"n": 1}` for each id, as two rows. See journal/bugs/upgrade-reverses-overwrite.md."""
    objects, _ = read_fixture(FIXTURE_DIRECTORY / "cases/overwritten-ids-v1.zip")
    with Cluster(tmp_path) as cluster:
        upload_objects(cluster.start_blob_service(), objects)
        cluster.start_nodes("coordinator")
        # Each pass reads the head that the previous one committed.
        for document_id in ["logged", "committed", "versioned"]:
            nodes = cluster.start_nodes("indexer", "searcher")
            client = cluster.create_client(nodes[1])
            client.wait_for_success("GET /logs/_count")
            assert client.fetch_json(f"GET /logs/_count?q=_id:{document_id}")["count"] == 2
            assert client.fetch_json(f"GET /logs/_source/{document_id}") == {"n": 1}
            client.fetch_json(f"POST /logs/_update/{document_id}", {"doc": {"m": 1}})
            assert client.fetch_json(f"GET /logs/_source/{document_id}") == {"n": 1, "m": 1}
            assert cluster.stop_nodes(nodes) == [0, 0]


def test_deletion_by_query_keeps_unmatched_rows_of_an_earlier_release(tmp_path: Path) -> None:
    """The two rows of an id may also be the documents of two `create` operations."""
    objects, _ = read_fixture(FIXTURE_DIRECTORY / "cases/overwritten-ids-v1.zip")
    with Cluster(tmp_path) as cluster:
        upload_objects(cluster.start_blob_service(), objects)
        client = cluster.create_client(cluster.start_nodes("coordinator", "indexer", "searcher")[2])
        client.wait_for_success("GET /logs/_count")
        body = {"query": {"term": {"n": 1}}}
        assert client.fetch_json("POST /logs/_delete_by_query?refresh=true", body)["deleted"] == 3
        for document_id in ["logged", "committed", "versioned"]:
            assert client.fetch_json(f"GET /logs/_count?q=_id:{document_id}")["count"] == 1


def test_fields_of_an_earlier_release_keep_their_reading(tmp_path: Path) -> None:
    """0.4.0 stored 12 segments. One of them has `mixedN`: "-", "1.10" twice and 1.1. `quotedN` has their text."""
    objects, _ = read_fixture(FIXTURE_DIRECTORY / "cases/mixed-fields-v6.zip")
    readings = {"mixed": ("double", 3), "quoted": ("text", 1)}
    expected = {f"{name}{number}": reading for name, reading in readings.items() for number in range(30)}
    with Cluster(tmp_path) as cluster:
        upload_objects(cluster.start_blob_service(), objects)
        cluster.start_nodes("coordinator")
        assert " 12 segments" in cluster.verify_store().stdout
        nodes = cluster.start_nodes("indexer", "searcher")

        def fetch_readings() -> dict[str, tuple[str, int]]:
            client = cluster.create_client(nodes[1])
            client.wait_for_success("GET /logs/_count")
            fields = client.fetch_json("GET /logs/_mapping")["logs"]["mappings"]["properties"]
            return {
                name: (fields[name]["type"], client.fetch_json(f"GET /logs/_count?q={name}:1.1")["count"])
                for name in expected
            }

        assert fetch_readings() == expected
        cluster.create_client(nodes[1]).fetch_json("POST /logs/_doc", {"mixed0": "word", "quoted0": 7})
        assert cluster.stop_nodes(nodes) == [0, 0]
        nodes = cluster.start_nodes("indexer", "searcher")
        assert fetch_readings() == expected


def test_crash_after_the_upgrade_keeps_field_types(tmp_path: Path) -> None:
    objects, _ = read_fixture(FIXTURE_DIRECTORY / "cases/mixed-fields-v6.zip")
    with Cluster(tmp_path) as cluster:
        upload_objects(cluster.start_blob_service(), objects)
        cluster.start_nodes("coordinator")
        for _ in range(2):
            nodes = cluster.start_nodes("indexer", "searcher")
            client = cluster.create_client(nodes[1])
            client.wait_for_success("GET /logs/_count")
            fields = client.fetch_json("GET /logs/_mapping")["logs"]["mappings"]["properties"]
            assert fields["quoted29"]["type"] == "text"
            client.fetch_json("POST /logs/_bulk", format_bulk({"index": {}}, {"quoted29": 7}))
            cluster.stop_nodes(nodes, signal.SIGKILL)


def fetch_types(client: Client, index: str, pattern: str) -> dict[str, list[str]]:
    fields = client.fetch_json(f"GET /{index}/_field_caps?fields={pattern}")["fields"]
    return {name: list(types) for name, types in fields.items() if not name.endswith(".keyword")}


def fetch_row(client: Client, query: str) -> list[object]:
    return list(client.fetch_json("POST /_query", {"query": query})["values"][0])


def check_sampled_fields(client: Client) -> None:
    """`amounts` has 1,000 times 9.5 and `words` 1,000 words, each followed by 10 segments of one integer.
    Each of the 12 fields of `codes` has four words and a number, on four shards.
    Each of the 5,000 lines of `carts` has a key of its own, and a tenth of them a quoted `status`."""
    assert fetch_row(client, "FROM amounts | EVAL twice = amount * 2 | STATS SUM(twice)") == [19_200]
    assert fetch_row(client, "FROM words | STATS COUNT(word)") == [1_010]
    assert fetch_types(client, "codes", "code*") == {f"code{number}": ["text"] for number in range(12)}
    terms = {"size": 0, "aggs": {"statuses": {"terms": {"field": "status"}}}}
    buckets = client.fetch_json("POST /carts/_search", terms)["aggregations"]["statuses"]["buckets"]
    assert buckets == [{"key": 200, "doc_count": 5_000}]


def is_damaged_index_typed(client: Client) -> bool:
    """`DAMAGED_KEY` holds its four lines with 0.5. Another line has 1."""
    query = {"query": "FROM damaged | EVAL twice = retries * 2 | STATS SUM(twice)"}
    response = client.send_request("POST /_query", query)
    return response.status == 200 and response.parse_json()["values"] == [[6]]


@pytest.mark.parametrize("version", [6, 7])
def test_upgrade_types_each_field_by_all_segments_and_shards(version: int, tmp_path: Path) -> None:
    """0.4.0 wrote version 6. 0.5.0 upgraded that to version 7 while `DAMAGED_KEY` was missing."""
    objects, _ = read_fixture(FIXTURE_DIRECTORY / f"cases/sampled-fields-v{version}.zip")
    with Cluster(tmp_path) as cluster:
        upload_objects(cluster.start_blob_service(), objects)
        cluster.start_nodes("coordinator")
        for _ in range(2):
            nodes = cluster.start_nodes("indexer", "searcher")
            client = cluster.create_client(nodes[1])
            client.wait_for_success("GET /_count")
            check_sampled_fields(client)
            assert is_damaged_index_typed(client)
            cluster.stop_nodes(nodes, signal.SIGKILL)


@pytest.mark.parametrize(("version", "name"), [(6, "code"), (7, "version")])
def test_upgrade_samples_the_log_and_keeps_quoted_numbers_as_text(
    version: int, name: str, tmp_path: Path
) -> None:
    """0.4.0 was killed with these in its log. `code` has 1 and then words, and `version` has "1.1" and "1.10".
    Version 7 is what 0.5.0 made of a committed copy, with one more `version` of 2.
    `created` has 100 ISO 8601 dates, after which 0.5.0 stored 200 numbers."""
    objects, _ = read_fixture(FIXTURE_DIRECTORY / f"cases/text-fields-v{version}.zip")
    with Cluster(tmp_path) as cluster:
        upload_objects(cluster.start_blob_service(), objects)
        client = cluster.create_client(cluster.start_nodes("coordinator", "indexer", "searcher")[2])
        client.wait_for_success("GET /logs/_count")
        assert fetch_types(client, "logs", name) == {name: ["text"]}
        assert fetch_types(client, "logs", "created") == {"created": ["date"]}


def test_upgrade_replaces_only_the_types_that_hide_earlier_values(tmp_path: Path) -> None:
    """0.5.0 chose the type of `value` in each index from these rows of 0.4.0, and then stored those after the semicolon.

    late: 100 dates; 201 epoch times, the last with the oldest `@timestamp`
    deleted: 100 dates; 200 epoch times, and a deletion of the dates
    followed: 3 numbers; 200 words
    backfilled: 100 numbers; 200 words with older timestamps
    hidden: 1 number, 10,001 words, and 100 numbers in the newest row group"""
    objects, _ = read_fixture(FIXTURE_DIRECTORY / "cases/later-values-v7.zip")
    expected = {"late": "date", "deleted": "date", "followed": "long", "backfilled": "long", "hidden": "text"}
    with Cluster(tmp_path) as cluster:
        upload_objects(cluster.start_blob_service(), objects)
        client = cluster.create_client(cluster.start_nodes("coordinator", "indexer", "searcher")[2])
        client.wait_for_success("GET /_count")
        assert {index: fetch_types(client, index, "value")["value"][0] for index in expected} == expected


def test_upgrade_allows_for_overwritten_documents(tmp_path: Path) -> None:
    """0.5.0 chose the type of `value` in each index from these rows of 0.4.0, and then stored those after the semicolon.

    dates: 100 dates; 200 epoch times, and the dates again
    numbers: 100 numbers; 200 words, the numbers again, and 150 of the words again
    continued: 100 numbers; 400 words, 150 numbers, and the first numbers again
    hidden: 1,000 words, of which 10 segments overwrote one each with a number; 200 words
    merged: as `hidden`; a deletion of half the words, whose merge gave the others segment format 5
    touched: 1,000 words and 10 segments of one number; 200 words, one of the numbers again, and that deletion
    rewritten: 1,000 words and 10 segments of one number; all of them again"""
    objects, _ = read_fixture(FIXTURE_DIRECTORY / "cases/overwritten-values-v7.zip")
    expected = {"dates": "date", "numbers": "long", "continued": "long"}
    expected |= dict.fromkeys(["hidden", "merged", "touched", "rewritten"], "text")
    with Cluster(tmp_path) as cluster:
        upload_objects(cluster.start_blob_service(), objects)
        client = cluster.create_client(cluster.start_nodes("coordinator", "indexer", "searcher")[2])
        client.wait_for_success("GET /_count")
        assert {index: fetch_types(client, index, "value")["value"][0] for index in expected} == expected


def test_upgrade_samples_an_object_once_it_is_restored(tmp_path: Path) -> None:
    objects, _ = read_fixture(FIXTURE_DIRECTORY / "cases/sampled-fields-v6.zip")
    missing_objects = {DAMAGED_KEY: objects.pop(DAMAGED_KEY)}
    with Cluster(tmp_path) as cluster:
        blob_service = cluster.start_blob_service()
        upload_objects(blob_service, objects)
        client = cluster.create_client(cluster.start_nodes("coordinator", "indexer", "searcher")[2])
        client.wait_for_success("GET /damaged/_count")
        assert not is_damaged_index_typed(client)
        upload_objects(blob_service, missing_objects)
        wait_until(lambda: is_damaged_index_typed(client), "the restored object is sampled")


def test_upgrade_shortens_only_the_largest_tables_of_types(tmp_path: Path) -> None:
    """0.5.0 stored 40 tables of 1 MB and that of `logs` on one shard. Every field has "1.10" and then 1.1."""
    objects, _ = read_fixture(FIXTURE_DIRECTORY / "cases/large-tables-v7.zip")
    with Cluster(tmp_path) as cluster:
        upload_objects(cluster.start_blob_service(), objects)
        cluster.start_nodes("coordinator")
        for is_first_start in [True, False]:
            nodes = cluster.start_nodes("indexer", "searcher")
            client = cluster.create_client(nodes[1])
            client.wait_for_success("GET /_count")
            assert client.fetch_json("GET /_count")["count"] == 82
            assert client.fetch_json("GET /logs/_count?q=field999:1.10")["count"] == 1
            assert client.fetch_json("GET /wide-*/_count?q=version:1.10")["count"] == 40
            assert ("lose their last paths" in nodes[0].log_path.read_text()) == is_first_start
            assert cluster.stop_nodes(nodes) == [0, 0]


def raise_version(content: bytes, magic: bytes) -> bytes:
    """Changes the first record of an object, which may follow its length, if it has `magic`."""
    start = content[:8].find(magic)
    if start < 0:
        return content
    end = start + struct.unpack_from("<I", content)[0] if start else len(content)
    record = magic + struct.pack("<H", NEWER_VERSION) + content[start + 6 : end - 4]
    return content[:start] + record + struct.pack("<I", zlib.crc32(record)) + content[end:]


@pytest.mark.parametrize("magic", [b"DLCO", b"DLHD", b"DLMP", b"DLBC", b"DLLO"])
def test_names_a_newer_format_and_leaves_its_objects_alone(magic: bytes, tmp_path: Path) -> None:
    objects, _ = read_fixture(FIXTURE_PATHS[-1])
    newer = {key: raise_version(content, magic) for key, content in objects.items() if magic in content[:8]}
    assert newer
    with Cluster(tmp_path) as cluster:
        blob_service = cluster.start_blob_service()
        upload_objects(blob_service, objects | newer)
        nodes = [cluster.spawn_node(role) for role in ["coordinator", "indexer"]]
        wait_until(
            lambda: any(VERSION_MESSAGE in node.log_path.read_text() for node in nodes), "it is logged"
        )
        cluster.stop_nodes(nodes)
        assert newer.items() <= download_objects(blob_service).items()


def test_verify_names_each_corrupt_object_and_a_gap_in_the_log(tmp_path: Path) -> None:
    objects, _ = read_fixture(FIXTURE_PATHS[-1])
    *earlier_log_keys, last_log_key = sorted(key for key in objects if key.startswith("log-"))
    with Cluster(tmp_path) as cluster:
        blob_service = cluster.start_blob_service()

        def is_damage_reported(key: str) -> bool:
            damaged = bytearray(objects[key])
            damaged[::16] = bytes(byte ^ 1 for byte in damaged[::16])
            upload_objects(blob_service, objects | {key: bytes(damaged)})
            result = cluster.verify_store()
            assert (result.returncode != 0) == (key in result.stderr), result
            return result.returncode != 0

        assert is_damage_reported(last_log_key)
        # A data object that is not reported must be garbage.
        reported_count = sum(
            is_damage_reported(key) for key in objects if re.match("data-|meta/shards/", key)
        )
        upload_objects(blob_service, objects)
        assert f"\n{reported_count} objects referenced" in cluster.verify_store().stdout

        for key in earlier_log_keys:
            assert Client(blob_service.address).send_request(f"DELETE /dunlin/{key}").status == 204
        assert "holds record" in cluster.verify_store().stderr
