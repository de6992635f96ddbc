"""A tenant's responses are the same whether or not another tenant exists, and a revoked key stops working."""

import base64
import json
import re
import signal
import time
from pathlib import Path

from secured_cluster import Client, Cluster, format_bulk, wait_until

TERMS = {"size": 0, "aggs": {"a": {"terms": {"field": "user", "min_doc_count": 0}}}}
PATHS = [
    "/{index}",
    "/{index}/_search",
    "/{index}/_search?q=user:*",
    "/{index}/_count",
    "/{index}/_mapping",
    "/{index}/_settings",
    "/{index}/_stats",
    "/{index}/_alias",
    "/{index}/_field_caps?fields=*",
    "/{index}/_doc/1",
    "/{index}/_refresh",
    "/{index}/_count?ignore_unavailable",
    "/{index}/_count?allow_no_indices=false",
    "/{index}/_count?expand_wildcards=all",
    "/_resolve/index/{index}",
    "/_data_stream/{index}",
    "/_alias/{index}",
    "/_cluster/health/{index}?level=indices",
    "/_cat/indices/{index}",
    "/_cat/shards/{index}",
    "/_cat/aliases/{index}",
    "/_cat/count/{index}?h=count",
]
EXPRESSIONS = [
    "*",
    "_all",
    "r*",
    "*-logs",
    "rival-logs",
    "rival-alias",
    "acme*,-rival-alias",
    "*,-acme*",
    "%3Crival-logs%3E",
    "*:rival-logs",
]
REQUESTS: list[tuple[str, object]] = [
    *((f"GET {path.format(index=index)}", b"") for path in PATHS for index in EXPRESSIONS),
    *(
        (f"GET {path}", b"")
        for path in ["/_cluster/health", "/_cat/health?h=status,shards", "/_stats", "/_aliases", "/"]
    ),
    ("POST /_search", TERMS),
    ("POST /_search", {"size": 0, "aggs": {"a": {"terms": {"field": "_index", "min_doc_count": 0}}}}),
    ("POST /_search", {"query": {"match": {"message": "shared words"}}}),
    ("POST /_search", {"query": {"term": {"_index": "rival-alias"}}}),
    ("POST /_search", {"query": {"terms": {"user": {"index": "rival-logs", "id": "1", "path": "user"}}}}),
    ("POST /_search", {"indices_boost": [{"rival-logs": 2}]}),
    ("POST /_msearch", format_bulk({"index": ["acme-logs", "rival-logs"]}, {}, {"index": "*"}, TERMS)),
    ("POST /acme-logs/_mget", {"docs": [{"_id": "1"}, {"_index": "rival-alias", "_id": "1"}]}),
    ("POST /_bulk", format_bulk({"create": {"_index": "rival-logs", "_id": "1"}}, {})),
    ("POST /_aliases", {"actions": [{"remove": {"index": "*", "alias": "rival-alias"}}]}),
    ("POST /_aliases", {"actions": [{"remove_index": {"index": "rival-logs"}}]}),
]


def record_responses(client: Client) -> dict[str, tuple[int, str]]:
    def send_request(request_line: str, body: object) -> tuple[int, str]:
        response = client.send_request(request_line, body)
        return response.status, re.sub(r'"took":\d+', "", response.body.decode())

    return {f"{request_line} {body!r}": send_request(request_line, body) for request_line, body in REQUESTS}


def test_responses_do_not_depend_on_another_tenant(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        cluster.start_blob_service()
        *_, indexer, searcher = cluster.start_nodes("coordinator", "indexer", "searcher")
        tenant, rival = (
            cluster.create_client(searcher, cluster.create_key(searcher, f"{name}-*"))
            for name in ["acme", "rival"]
        )
        tenant.fetch_json("PUT /acme-logs/_doc/1?refresh", {"user": "ann", "message": "shared words"})
        # A restart commits the segment, after which its stored size no longer changes.
        cluster.stop_nodes([indexer])
        cluster.start_nodes("indexer")
        tenant.wait_for_success("GET /acme-logs/_count")
        wait_until(
            lambda: tenant.fetch_json("GET /_cluster/health")["status"] == "green", "all shards are open"
        )
        expected = record_responses(tenant)
        assert {status for status, _ in expected.values()} >= {200, 403, 404}

        rival.fetch_json(
            "PUT /rival-logs", {"aliases": {"rival-alias": {}}, "settings": {"number_of_shards": 8}}
        )
        rival.fetch_json("PUT /_data_stream/rival-stream")
        for number in range(20):
            rival.fetch_json(
                f"PUT /rival-logs/_doc/{number}?refresh", {"user": "bob", "message": "shared", "pin": 1}
            )
        # It fills every cache with its own answers to the same requests.
        reads = [request for request in REQUESTS if not request[0].endswith(("/_aliases", "/_bulk"))]
        assert any(
            b"bob" in response.body for response in [rival.send_request(*request) for request in reads * 2]
        )
        assert record_responses(tenant) == expected


def test_node_that_is_cut_off_from_the_catalog_refuses_a_key(tmp_path: Path) -> None:
    """A revocation cannot reach it, so it must not trust its cache for longer than the stated 5 s."""
    with Cluster(tmp_path) as cluster:
        cluster.start_blob_service()
        _, indexer, searcher = cluster.start_nodes("coordinator", "indexer", "searcher")
        key = cluster.create_key(searcher, "acme-*")
        client = cluster.create_client(searcher, key)
        client.fetch_json("GET /")
        indexer.pause_process()
        time.sleep(5)
        response = client.send_request("GET /")
        assert (response.status, "cannot check API keys" in json.loads(response.body)["error"]["reason"]) == (
            503,
            True,
        )

        cluster.stop_nodes([indexer], signal.SIGKILL)
        key_secret = base64.b64decode(key.split()[1]).partition(b":")[2]
        stored_files = [path.read_bytes() for path in tmp_path.glob("blob-0/**/*") if path.is_file()]
        assert any(b"acme-*" in content for content in stored_files)
        assert not any(
            secret in content for content in stored_files for secret in [key_secret, cluster.secret.encode()]
        )
