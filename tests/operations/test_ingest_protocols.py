"""Loki push, Splunk HEC and OTLP over gRPC obey keys, limits and pipelines on a cluster with TLS."""

import base64
import gzip
import json
from collections.abc import Iterator, Sequence
from typing import Any

import grpc
import pytest
from protocol_requests import (
    EXPORT_METHOD,
    JSON_HEADERS,
    Entry,
    encode_loki_json,
    encode_loki_protobuf,
    encode_otlp_export,
    encode_varint,
    open_channel,
)
from secured_cluster import TIMEOUT_SECONDS, Client, Cluster

# For success, invalid credentials, a forbidden index and an overload.
STATUSES = {
    "loki-json": ["204", "401", "403", "429"],
    "loki-protobuf": ["204", "401", "403", "429"],
    "hec-event": ["200", "401", "403", "503"],
    "hec-raw": ["200", "401", "403", "503"],
    "grpc": ["OK", "UNAUTHENTICATED", "PERMISSION_DENIED", "UNAVAILABLE"],
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("protocols")) as started_cluster:
        started_cluster.start_blob_service()
        started_cluster.start_nodes("coordinator", "indexer", "searcher")
        yield started_cluster


def send_lines(
    cluster: Cluster, protocol: str, authorization: str, service: str, lines: Sequence[str], host: str = "a"
) -> str:
    """Writes to the index `logs-{service}`, and returns the status."""
    node, entries = cluster.nodes[-1], [Entry(line) for line in lines]
    if protocol == "grpc":
        with open_channel(cluster, node) as channel:
            body = encode_otlp_export({"service.name": service, "host": host}, entries)
            call: Any = channel.unary_unary(EXPORT_METHOD, bytes, bytes).future(
                body, TIMEOUT_SECONDS, (("authorization", authorization),), compression=grpc.Compression.Gzip
            )
            return str(call.code().name)
    labels, query = {"job": "other", "app": service, "host": host}, f"?index=logs-{service}&host={host}"
    events = "".join(json.dumps({"event": line}) for line in lines).encode()
    path, content, headers = {
        "loki-json": ("/loki/api/v1/push", encode_loki_json(labels, entries), JSON_HEADERS),
        "loki-protobuf": ("/loki/api/v1/push", encode_loki_protobuf(labels, entries), {}),
        "hec-event": (f"/services/collector{query}", gzip.compress(events), {"Content-Encoding": "gzip"}),
        "hec-raw": (f"/services/collector/raw{query}", "\n".join(lines).encode(), {}),
    }[protocol]
    return str(
        cluster.create_client(node, authorization).send_request(f"POST {path}", content, headers).status
    )


def list_sources(cluster: Cluster, index: str) -> list[Any]:
    response = cluster.create_client(cluster.nodes[-1]).fetch_json(f"GET /{index}/_search?wait_for_writes")
    return [hit["_source"] for hit in response["hits"]["hits"]]


@pytest.mark.parametrize("protocol", STATUSES)
def test_only_a_key_with_the_privilege_writes(cluster: Cluster, protocol: str) -> None:
    success, unauthenticated, forbidden, _ = STATUSES[protocol]
    encoded = cluster.create_key(cluster.nodes[-1], f"logs-{protocol}").split()[1]
    password_form = "Basic " + base64.b64encode(f"x:{encoded}".encode()).decode()
    headers = [password_form, *(f"{scheme} {encoded}" for scheme in ["ApiKey", "Basic", "Bearer", "Splunk"])]
    for header in headers:
        assert send_lines(cluster, protocol, header, protocol.upper(), ["line"]) == success, header
    for token in [base64.b64encode(base64.b64decode(encoded) + b"x").decode(), "unknown"]:
        assert send_lines(cluster, protocol, f"Splunk {token}", protocol, ["line"]) == unauthenticated
    assert send_lines(cluster, protocol, password_form, f"{protocol}-other", ["line"]) == forbidden
    assert len(list_sources(cluster, f"logs-{protocol}*")) == len(headers)


@pytest.mark.parametrize("protocol", STATUSES)
def test_pipeline_redacts_and_drops_lines(cluster: Cluster, protocol: str) -> None:
    client, service = cluster.create_client(cluster.nodes[-1]), f"redacted.{protocol}"
    field_name = "body.text" if protocol == "grpc" else "message"
    processors = [
        {"drop": {"if": f"ctx.{field_name} == 'debug'"}},
        {"gsub": {"field": field_name, "pattern": r"password=\S+", "replacement": "password=***"}},
    ]
    client.fetch_json(f"PUT /_ingest/pipeline/{protocol}", {"processors": processors})
    client.fetch_json(f"PUT /logs-{service}", {"settings": {"final_pipeline": protocol}})
    status = send_lines(
        cluster, protocol, f"Splunk {cluster.secret}", service, ["debug", "password=hunter2 ok"]
    )
    assert status == STATUSES[protocol][0]
    [source] = map(json.dumps, list_sources(cluster, f"logs-{service}"))
    assert "password=*** ok" in source and "hunter2" not in source


@pytest.mark.parametrize("protocol", STATUSES)
def test_repeated_labels_count_against_the_write_rate(cluster: Cluster, protocol: str) -> None:
    """A body has under 25 KB, and its documents have 10 MB."""
    service = f"limited.{protocol}"
    key = cluster.create_key(cluster.nodes[-1], f"logs-{service}", {"write_bytes_per_second": 100_000})
    statuses = [send_lines(cluster, protocol, key, service, ["a"] * 700, "h" * 15_000) for _ in range(2)]
    assert statuses == [STATUSES[protocol][0], STATUSES[protocol][3]]


def test_loki_push_selects_the_index_and_stores_the_valid_entries(cluster: Cluster) -> None:
    client = cluster.create_client(cluster.nodes[-1])
    body = encode_loki_protobuf({"pod": "p"}, [Entry("line", {"trace": "7"})])
    headers = {"X-Scope-OrgID": "team-a", "Content-Encoding": "snappy"}
    assert client.send_request("POST /loki/api/v1/push?index_prefix=acme-", body, headers).status == 204
    assert list_sources(cluster, "acme-team~a-unknown_service") == [
        {
            "@timestamp": "2026-01-02T03:04:05.000000006Z",
            "message": "line",
            "metadata": {"trace": "7"},
            "labels": {"pod": "p"},
        }
    ]
    streams = [{"stream": {"app": "partial"}, "values": [["soon", "a"], ["1", "b"]]}]
    response = client.send_request("POST /api/prom/push", {"streams": streams}, JSON_HEADERS)
    assert response.status == 400 and b"1 of 2 lines" in response.body
    assert [source["message"] for source in list_sources(cluster, "logs-partial")] == ["b"]
    for declared_length, expected_status in [(101 << 20, 413), (99 << 20, 400)]:
        assert (
            client.send_request("POST /loki/api/v1/push", encode_varint(declared_length)).status
            == expected_status
        )


def test_hec_reports_the_codes_of_splunk(cluster: Cluster) -> None:
    node = cluster.nodes[-1]
    anonymous_client = Client(node.address, context=cluster.context)
    client = cluster.create_client(node, cluster.create_key(node, "logs-hec"))
    responses = [
        anonymous_client.send_request("GET /services/collector/health"),
        anonymous_client.send_request("POST /services/collector/event", {"event": "a"}),
        client.send_request("POST /services/collector/event", '{"event":"b"}{"event"'),
        client.send_request("POST /services/collector/event", '{"event":"c","index":"main"}{"event":"d"}'),
    ]
    outcomes = [(response.status, json.loads(response.body)["code"]) for response in responses]
    assert outcomes == [(200, 17), (401, 3), (400, 6), (403, 7)]
    assert list_sources(cluster, "logs-hec") == [{"message": "d"}]
