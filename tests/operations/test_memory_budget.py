"""Reads more than a searcher's memory budget. Nodes have a 256 MiB limit, so a searcher allows one tenant 32 MiB."""

import json
import random
from collections.abc import Iterator
from dataclasses import dataclass

import pytest
from secured_cluster import Client, Cluster, Node, format_bulk, wait_until

DOCUMENT_COUNT = 120


def create_text(number: int) -> str:
    return random.Random(number).randbytes(500_000).hex()


@dataclass
class Tenants:
    cluster: Cluster
    searcher: Node
    keys: dict[str, str]

    def create_client(self, name: str = "first") -> Client:
        return self.cluster.create_client(self.searcher, self.keys[name])

    def wait_for_release(self) -> None:
        wait_until(
            lambda: self.searcher.read_metric("dunlin_memory_reserved_bytes") == 0, "nothing is reserved"
        )


@pytest.fixture(scope="module")
def tenants(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Tenants]:
    with Cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        cluster.start_blob_service()
        _, indexer = cluster.start_nodes("coordinator", "indexer")
        cluster.variables["DUNLIN_MEMORY_LIMIT_MB"] = "256"
        [searcher] = cluster.start_nodes("searcher")
        for numbers in (range(90), range(90, DOCUMENT_COUNT)):
            body = "".join(
                format_bulk({"index": {"_id": str(number)}}, {"n": number, "text": create_text(number)})
                for number in numbers
            )
            assert not cluster.create_client(indexer).fetch_json("POST /large/_bulk?refresh", body)["errors"]
        yield Tenants(
            cluster, searcher, {name: cluster.create_key(indexer, "*") for name in ("first", "second")}
        )


def test_search_filters_sources_that_exceed_the_budget(tenants: Tenants) -> None:
    response = tenants.create_client().fetch_json("POST /large/_search?size=10000&_source=n&sort=n")
    assert [hit["_source"] for hit in response["hits"]["hits"]] == [
        {"n": number} for number in range(DOCUMENT_COUNT)
    ]
    tenants.wait_for_release()


@pytest.mark.parametrize("source", ["false", "n"])
def test_multi_get_keeps_its_order_across_batches(tenants: Tenants, source: str) -> None:
    numbers = [number * 7 % (DOCUMENT_COUNT + 10) for number in range(200)]
    documents = [{"_index": "large" if number % 9 else "absent", "_id": str(number)} for number in numbers]
    response = tenants.create_client().fetch_json(f"POST /_mget?_source={source}", {"docs": documents})
    for number, document in zip(numbers, response["docs"], strict=True):
        is_found = number < DOCUMENT_COUNT if number % 9 else None
        expected_source = {"n": number} if is_found and source == "n" else None
        assert (document["_id"], document.get("found"), document.get("_source")) == (
            str(number),
            is_found,
            expected_source,
        )


@pytest.mark.parametrize(
    ("request_line", "body"),
    [
        ("POST /large/_search", {"size": 10_000}),
        ("POST /large/_mget", {"ids": ["1"] * 10_000}),
        ("POST /large/_search", {"size": 0, "aggs": {"texts": {"terms": {"field": "text"}}}}),
    ],
    ids=["hits", "gets", "terms"],
)
def test_request_larger_than_the_share_is_refused(tenants: Tenants, request_line: str, body: object) -> None:
    response = tenants.create_client().send_request(request_line, body)
    assert (response.status, b"memory budget" in response.body) == (400, True), response.body[:500]
    tenants.wait_for_release()


def test_listing_of_too_many_fields_is_refused(tenants: Tenants) -> None:
    client = tenants.create_client()
    body = "".join(format_bulk({"index": {}}, {f"w{number}": 1}) for number in range(20_000))
    assert not client.fetch_json("POST /wide/_bulk?refresh", body)["errors"]
    for path in ("/wide/_field_caps?fields=*", "/wide/_mapping", "/wide"):
        response = client.send_request(f"GET {path}")
        assert (response.status, b"memory budget" in response.body) == (400, True), response.body[:500]


def test_unread_responses_hold_only_their_own_tenants_share(tenants: Tenants) -> None:
    tenants.wait_for_release()
    clients, responses = [tenants.create_client() for _ in range(8)], []
    for client in clients:
        client.connection.request("POST", "/large/_search", json.dumps({"size": 10}), client.headers)
        responses.append(client.connection.getresponse())
    assert (responses[0].status, responses[-1].status) == (200, 429)
    assert tenants.create_client("second").send_request("POST /large/_search?size=3").status == 200
    assert tenants.create_client().send_request("POST /large/_search?_source=n").status == 200
    for client in clients:
        client.connection.close()
    tenants.wait_for_release()
    assert tenants.create_client().send_request("POST /large/_search").status == 200
