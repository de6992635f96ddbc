"""Reads more than a searcher's memory budget. Nodes have a 256 MiB limit, so a searcher allows one tenant 32 MiB."""

import gzip
import http.client
import json
import random
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from secured_cluster import Client, Cluster, Node, Response, format_bulk, wait_until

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


def test_terms_larger_than_the_share_are_refused(tenants: Tenants) -> None:
    body = {"size": 0, "aggs": {"texts": {"terms": {"field": "text"}}}}
    response = tenants.create_client().send_request("POST /large/_search", body)
    assert (response.status, b"memory budget" in response.body) == (400, True), response.body[:500]
    tenants.wait_for_release()


def check_sources(documents: list[dict[str, Any]], expected_numbers: Iterable[int]) -> None:
    assert [document["_source"]["n"] for document in documents] == list(expected_numbers)
    assert all(document["_source"]["text"] == create_text(int(document["_id"])) for document in documents)


def test_hits_larger_than_the_share_are_streamed(tenants: Tenants) -> None:
    body = {"size": 10_000, "sort": {"n": "desc"}, "aggs": {"first": {"top_hits": {"size": 2, "sort": "n"}}}}
    response = tenants.create_client().fetch_json("POST /large/_search", body)
    check_sources(response["hits"]["hits"], reversed(range(DOCUMENT_COUNT)))
    check_sources(response["aggregations"]["first"]["hits"]["hits"], range(2))
    tenants.wait_for_release()


def test_scroll_pages_larger_than_the_share_are_streamed(tenants: Tenants) -> None:
    client = tenants.create_client()
    first_page = client.fetch_json("POST /large/_search?size=70&sort=n&scroll=5m")
    second_page = client.fetch_json("POST /_search/scroll", {"scroll_id": first_page["_scroll_id"]})
    check_sources(first_page["hits"]["hits"] + second_page["hits"]["hits"], range(DOCUMENT_COUNT))


def test_gets_larger_than_the_share_are_streamed(tenants: Tenants) -> None:
    numbers = [number * 7 % DOCUMENT_COUNT for number in range(60)]
    response = tenants.create_client().fetch_json("POST /large/_mget", {"ids": list(map(str, numbers))})
    check_sources(response["docs"], numbers)
    tenants.wait_for_release()


@pytest.mark.parametrize("filter_path", ["hits", "hits.hits._id,**.n,**.text", "-took,-timed_out,-_shards"])
def test_streamed_response_is_filtered_indented_and_compressed(tenants: Tenants, filter_path: str) -> None:
    request_line = f"POST /large/_search?size=12&sort=n&pretty&filter_path={filter_path}"
    response = tenants.create_client().send_request(request_line, headers={"Accept-Encoding": "gzip"})
    text = gzip.decompress(response.body)
    assert (text[:12], text[-7:]) == (b'{\n  "hits": ', b"\n  }\n}\n")
    check_sources(json.loads(text)["hits"]["hits"], range(12))


def test_streamed_hits_come_from_one_snapshot(tenants: Tenants) -> None:
    reader, writer = tenants.create_client(), tenants.create_client()
    for number in range(40):
        writer.fetch_json(f"PUT /changed/_doc/{number}", {"n": number, "text": create_text(number)})
    reader.connection.request("GET", "/changed/_search?size=50&sort=n&wait_for_writes", None, reader.headers)
    response = reader.connection.getresponse()
    assert response.headers["Transfer-Encoding"] == "chunked"
    deletions = [{"delete": {"_id": str(number)}} for number in range(40)]
    assert not writer.fetch_json("POST /changed/_bulk?refresh", format_bulk(*deletions))["errors"]
    check_sources(json.load(response)["hits"]["hits"], range(40))


def test_failed_stream_has_no_final_chunk(tenants: Tenants) -> None:
    client = tenants.create_client()
    point_in_time = {"id": client.fetch_json("POST /large/_pit?keep_alive=5m")["id"]}
    body = json.dumps({"size": DOCUMENT_COUNT, "pit": point_in_time})
    client.connection.request("POST", "/_search", body, client.headers)
    response = client.connection.getresponse()
    tenants.create_client().fetch_json("DELETE /_pit", point_in_time)
    with pytest.raises(http.client.IncompleteRead):
        response.read()
    tenants.wait_for_release()


def test_stream_ends_when_its_key_is_invalidated(tenants: Tenants) -> None:
    cluster, searcher = tenants.cluster, tenants.searcher
    client = cluster.create_client(searcher, cluster.create_key(searcher, "large,invalidated"))
    client.connection.request("POST", "/large/_mget", json.dumps({"ids": ["1"] * 100}), client.headers)
    response = client.connection.getresponse()
    cluster.create_client(searcher).fetch_json("DELETE /_security/api_key", {"name": "large,invalidated"})
    with pytest.raises(http.client.IncompleteRead):
        response.read()
    tenants.wait_for_release()


def test_streamed_searches_are_limited_like_points_in_time(tenants: Tenants) -> None:
    key = tenants.cluster.create_key(tenants.searcher, "large", {"max_open_scrolls": 1})
    first, second = (tenants.cluster.create_client(tenants.searcher, key) for _ in range(2))
    first.connection.request("GET", "/large/_search?size=60", None, first.headers)
    unread_response = first.connection.getresponse()
    refusal = second.send_request("GET /large/_search?size=40")
    assert (refusal.status, b"max_open_scrolls" in refusal.body) == (429, True)
    assert len(json.load(unread_response)["hits"]["hits"]) == 60
    assert second.send_request("GET /large/_search?size=40").status == 200


def test_field_capabilities_are_streamed_where_a_mapping_is_refused(tenants: Tenants) -> None:
    client, names = tenants.create_client(), {f"w{number}" for number in range(70_000)}
    body = "".join(format_bulk({"index": {}}, {name: 1}) for name in names)
    assert not client.fetch_json("POST /wide/_bulk?refresh", body)["errors"]
    assert client.fetch_json("GET /wide/_field_caps?fields=w*")["fields"].keys() == names
    for path in ("/wide/_mapping", "/wide"):
        response = client.send_request(f"GET {path}")
        assert (response.status, b"memory budget" in response.body) == (400, True), response.body[:500]


def test_unread_responses_hold_only_their_own_tenants_share(tenants: Tenants) -> None:
    tenants.wait_for_release()
    clients, responses = [tenants.create_client() for _ in range(60)], []
    for client in clients:
        client.connection.request("POST", "/large/_search", json.dumps({"size": 30}), client.headers)
        responses.append(client.connection.getresponse())
    statuses = [response.status for response in responses]
    assert (set(statuses[:8]), set(statuses) - {429}) == ({200}, {200})
    budget_bytes = tenants.searcher.read_metric("dunlin_memory_budget_bytes")
    assert 0 < tenants.searcher.read_metric("dunlin_memory_reserved_bytes") < budget_bytes
    assert tenants.create_client("second").send_request("POST /large/_search?size=3").status == 200
    assert tenants.create_client().send_request("POST /large/_search?_source=n").status == 200
    for client in clients:
        client.connection.close()
    tenants.wait_for_release()
    assert tenants.create_client().send_request("POST /large/_search").status == 200


def test_large_query_bodies_are_limited_for_each_key(tenants: Tenants) -> None:
    def send_search(name: str, length: int) -> Response:
        return tenants.create_client(name).send_request("POST /large/_search?size=0", "{}".ljust(length))

    # A body counts from its headers, so these need not be sent.
    clients = [tenants.create_client() for _ in range(40)]
    for client in clients:
        client.connection.connect()
    for client in clients:
        client.connection.request(
            "POST", "/large/_search", None, client.headers | {"Content-Length": "16000000"}
        )
    assert [send_search(*case).status for case in [("first", 1_000), ("second", 1_000_000)]] == [200, 200]
    assert any(
        b"large request bodies" in client.connection.getresponse().read() for client in reversed(clients)
    )
    for client in clients:
        client.connection.close()


def test_indexes_share_the_filter_of_their_alias(tenants: Tenants) -> None:
    client, hosts = tenants.create_client(), [f"host{number}" for number in range(2_000)]
    lines = (
        format_bulk({"create": {"_index": f"team-{number}"}}, {"host": "host1"}) for number in range(100)
    )
    client.fetch_json("POST /_bulk?refresh", "".join(lines))
    for name, pattern, expected_count in (("all-teams", "*", 100), ("some-teams", "team-1*", 11)):
        clauses = [{"terms": {"host": hosts}}] + [{"wildcard": {"_index": pattern}}] * (pattern != "*")
        client.fetch_json(f"PUT /team-*/_alias/{name}", {"filter": {"bool": {"filter": clauses}}})
        assert client.fetch_json(f"GET /{name}/_count")["count"] == expected_count


def test_updates_of_several_shards_exceed_the_share_together(tmp_path: Path) -> None:
    with Cluster(tmp_path, variables={"DUNLIN_MEMORY_LIMIT_MB": "1024"}) as cluster:
        cluster.start_blob_service()
        _, indexer = cluster.start_nodes("coordinator", "indexer")
        client, body = cluster.create_client(indexer), json.dumps({"text": " " * 8_000_000})
        client.fetch_json("PUT /wide", {"settings": {"number_of_shards": 8}})
        for number in range(32):
            store_document = partial(client.send_request, f"PUT /wide/_doc/{number}", body)
            wait_until(partial(lambda send: send().status != 429, store_document), "the document is stored")
        # The documents are then only in segments.
        cluster.stop_nodes([indexer])
        client = cluster.create_client(cluster.start_nodes("indexer")[0])
        client.wait_for_success("POST /wide/_refresh")
        updates = (format_bulk({"update": {"_id": str(n)}}, {"doc": {"n": n}}) for n in range(32))
        items = client.fetch_json("POST /wide/_bulk", "".join(updates))["items"]
        assert {item["update"]["status"] for item in items} <= {200, 429}, items
