"""Sends bulks that a router divides into several batches for each shard."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from secured_cluster import Client, Cluster, format_bulk


@pytest.fixture(scope="module")
def client(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Client]:
    variables = {"DUNLIN_SHARDS_PER_INDEXER": "2"}
    with Cluster(tmp_path_factory.mktemp("cluster"), is_secured=False, variables=variables) as cluster:
        cluster.start_blob_service()
        *_, searcher = cluster.start_nodes("coordinator", "indexer", "searcher")
        yield cluster.create_client(searcher)


def test_operations_keep_their_order_and_their_index_across_batches(client: Client) -> None:
    # Each index first appears in another batch.
    documents = [(f"ordered-{number // 7_000 * (number % 2)}", str(number % 10)) for number in range(40_000)]
    body = "".join(
        format_bulk({"index": {"_index": index, "_id": document_id}}, {"n": number})
        for number, (index, document_id) in enumerate(documents)
    )
    items = [item["index"] for item in client.fetch_json("POST /_bulk?refresh", body)["items"]]
    assert [(item["_index"], item["_id"]) for item in items] == documents
    sequence_numbers = [item["_seq_no"] for item in items]
    assert sequence_numbers == sorted(set(sequence_numbers))
    hits = client.fetch_json("GET /ordered-*/_search?size=100")["hits"]["hits"]
    expected = {document: number for number, document in enumerate(documents)}
    assert {(hit["_index"], hit["_id"]): hit["_source"]["n"] for hit in hits} == expected


def test_delete_by_query_waits_for_tombstone_memory_on_many_shards(tmp_path: Path) -> None:
    variables = {"DUNLIN_SHARDS_PER_INDEXER": "32", "DUNLIN_MEMORY_LIMIT_MB": "256"}
    with Cluster(tmp_path, is_secured=False, variables=variables) as cluster:
        cluster.start_blob_service()
        client = cluster.create_client(cluster.start_nodes("coordinator", "indexer", "searcher")[-1])
        body = "".join(format_bulk({"index": {"_id": f"{number:0500}"}}, {}) for number in range(500))
        for number in range(100):
            assert not client.fetch_json(f"POST /deleted-{number}/_bulk", body)["errors"]
        response = client.fetch_json("POST /deleted-*/_delete_by_query", {"query": {"match_all": {}}})
        assert (response["deleted"], response["retries"]["bulk"] > 0) == (50_000, True)
