"""A cluster works behind a proxy that imitates the listings and the failed deletes of other S3 services."""

import re
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest
from secured_cluster import Client, Cluster, Node, wait_until
from store_proxy import ProxyResponse, StoreProxy

LAST_PAGE = b"<IsTruncated>false</IsTruncated>"


class VariantProxy(StoreProxy):
    """Every last page has an empty continuation token."""

    # The status and the error code of each batch delete. With 200, the code is that of each key.
    delete_error: tuple[int, bytes] | None = None

    def handle_request(self, method: str, path: str, headers: dict[str, str], body: bytes) -> ProxyResponse:
        if method == "POST" and self.delete_error:
            status, code = self.delete_error
            keys = re.findall(b"<Key>.*?</Key>", body)
            errors = [b"<Error>%s<Code>%s</Code></Error>" % (key, code) for key in keys]
            return (
                status,
                {},
                b"<DeleteResult>%s</DeleteResult>" % b"".join(errors) if status == 200 else errors[0],
            )
        status, headers, content = super().handle_request(method, path, headers, body)
        return status, headers, content.replace(LAST_PAGE, LAST_PAGE + b"<NextContinuationToken/>")


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path, has_certificate=False) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def proxy(cluster: Cluster) -> Iterator[VariantProxy]:
    with VariantProxy(cluster.start_blob_service().address) as proxy:
        cluster.store_url = f"{proxy.url}/dunlin"
        yield proxy


def wait_for_health(cluster: Cluster, node: Node, status: str) -> None:
    client = cluster.create_client(node)
    wait_until(
        lambda: client.fetch_json("GET /_cluster/health")["status"] == status, f"the health is {status}"
    )


def test_takeover_and_verify_ignore_empty_tokens_and_foreign_keys(cluster: Cluster) -> None:
    _, indexer, searcher = cluster.start_nodes("coordinator", "indexer", "searcher")
    client = cluster.create_client(searcher)
    client.fetch_json("PUT /logs/_doc/1", {"message": "kept"})
    for key in ["meta/shards//00001/head", "meta/head-copies/00000//backup", "meta/shards/00999/head/"]:
        assert Client(cluster.nodes[0].address).send_request(f"PUT /dunlin/{key}").status == 200
    cluster.stop_nodes([indexer], signal.SIGKILL)
    cluster.start_nodes("indexer")
    client.wait_for_success("GET /logs/_doc/1")
    assert cluster.verify_store().returncode == 0


@pytest.mark.parametrize(
    ("status", "code", "expected_cause", "expected_health"),
    [
        (501, b"NotImplemented", "rejected", "yellow"),
        (200, b"AccessDenied", "rejected", "yellow"),
        (503, b"SlowDown", "throttled", "green"),
        (200, b"SlowDown", "throttled", "green"),
    ],
)
def test_failed_deletes_show_in_metrics_and_health(
    cluster: Cluster, proxy: VariantProxy, status: int, code: bytes, expected_cause: str, expected_health: str
) -> None:
    proxy.delete_error = status, code
    _, indexer, searcher = cluster.start_nodes("coordinator", "indexer", "searcher")
    assert indexer.read_metric(f'dunlin_store_errors_total{{cause="{expected_cause}"}}') > 0
    wait_for_health(cluster, searcher, expected_health)
    assert ("AWS_DISABLE_BULK_DELETE" in indexer.log_path.read_text()) == (status == 501)
    proxy.delete_error = None
    cluster.create_client(searcher).fetch_json("POST /logs/_doc", {"message": "its log object is deleted"})
    wait_for_health(cluster, searcher, "green")
