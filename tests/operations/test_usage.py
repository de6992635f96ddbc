"""Usage counts and quotas, through the API and the command line, across restarts of real processes."""

import json
import secrets
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from secured_cluster import DUNLIN_BINARY, Client, Cluster, Node, Response, format_bulk, wait_until

ROLES = ("coordinator", "indexer", "indexer", "searcher", "searcher")
DOCUMENT = {"message": "connection refused"}
DOCUMENT_BYTES = len(json.dumps(DOCUMENT))


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path) as cluster:
        cluster.start_blob_service()
        yield cluster


def start_api_nodes(cluster: Cluster) -> list[Node]:
    nodes = cluster.start_nodes(*ROLES)[1:]
    cluster.create_client(nodes[0]).wait_for_success("GET /_cluster/health?wait_for_status=green")
    return nodes


def restart_cluster(cluster: Cluster, signal_number: int) -> list[Node]:
    """The new nodes have empty disks."""
    cluster.stop_nodes(cluster.nodes[-len(ROLES) :], signal_number)
    return start_api_nodes(cluster)


def run_command(cluster: Cluster, *arguments: str, stdin: str = "") -> subprocess.CompletedProcess[str]:
    variables = {"DUNLIN_URL": f"https://{cluster.nodes[-1].address}", "DUNLIN_CA_CERT": "certificate.pem"}
    variables |= cluster.create_variables("client")
    command = [str(DUNLIN_BINARY), *arguments]
    return subprocess.run(
        command,
        cwd=cluster.directory,
        env=variables,
        input=stdin,
        check=False,
        capture_output=True,
        text=True,
    )


def run_json_command(cluster: Cluster, command_line: str) -> Any:
    result = run_command(cluster, *command_line.split())
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def write_lines(client: Client, index: str, line_count: int) -> Response:
    return client.send_request(f"POST /{index}/_bulk", format_bulk({"create": {}}, DOCUMENT) * line_count)


def wait_for_table(client: Client, path: str, expected_text: str) -> None:
    def has_expected_text() -> bool:
        return client.send_request(f"GET /_cat/usage/{path}").body.decode().split() == expected_text.split()

    wait_until(has_expected_text, f"{path} is {expected_text}")


def assert_refusal(response: Response, quota_name: str) -> None:
    assert response.status == 429 and f"quota [{quota_name}]" in response.body.decode(), response


def test_counts_are_exact_and_survive_restarts(cluster: Cluster) -> None:
    nodes = start_api_nodes(cluster)
    acme_key, rival_key = (cluster.create_key(nodes[0], pattern) for pattern in ("acme-*", "rival-*"))
    for node in nodes:
        write_lines(cluster.create_client(node, acme_key), "acme-web", 25).parse_json()
    acme, administrator = cluster.create_client(nodes[2], acme_key), cluster.create_client(nodes[0])
    write_lines(cluster.create_client(nodes[3], rival_key), "rival-web", 7).parse_json()
    write_lines(administrator, "acme-web", 3).parse_json()
    # Only the first item counts: the others are a conflict, an invalid document, a forbidden index and a delete.
    create = {"create": {"_id": "1"}}
    bulk = format_bulk(create, DOCUMENT, create, DOCUMENT, {"create": {}}, [])
    bulk += format_bulk({"create": {"_index": "rival-web"}}, DOCUMENT, {"delete": {"_id": "1"}})
    acme.fetch_json("POST /acme-db/_bulk", bulk)
    for _ in range(5):
        assert acme.fetch_json("GET /acme-web/_count?q=refused&wait_for_writes=true")["count"] == 103

    columns = "bytes=b&h=total.lines,total.bytes,total.searches"
    acme_indexes = f"1 {DOCUMENT_BYTES} 0  103 {103 * DOCUMENT_BYTES} 5"
    wait_for_table(acme, f"indices?{columns}", acme_indexes)
    wait_for_table(acme, f"keys?{columns}", f"101 {101 * DOCUMENT_BYTES} 5")
    acme_row, rival_row = run_json_command(cluster, "usage --keys --json")
    assert int(acme_row["total.cpu_ms"]) > 0 and int(acme_row["store.size"]) > 0
    assert (rival_row["total.lines"], rival_row["total.cpu_ms"]) == ("7", "0")
    index_rows = run_json_command(cluster, "usage --json --sort total.lines")
    assert [row["index"] for row in index_rows] == ["acme-web", "rival-web", "acme-db"]
    assert index_rows[0]["total.cpu_ms"] == acme_row["total.cpu_ms"]

    # SIGKILL keeps what was reported.
    nodes = restart_cluster(cluster, signal.SIGKILL)
    wait_for_table(cluster.create_client(nodes[2], acme_key), f"indices?{columns}", acme_indexes)
    # SIGTERM also keeps what was not collected yet.
    for node in nodes:
        write_lines(cluster.create_client(node, acme_key), "acme-web", 1).parse_json()
    nodes = restart_cluster(cluster, signal.SIGTERM)
    acme = cluster.create_client(nodes[2], acme_key)
    wait_for_table(acme, "indices?h=total.lines", "1 107")

    # A new index of the same name starts at 0, and the key keeps its counts.
    acme.fetch_json("DELETE /acme-web")
    write_lines(acme, "acme-web", 2).parse_json()
    wait_for_table(acme, "indices?h=total.lines", "1 2")
    wait_for_table(acme, "keys?h=total.lines,total.cpu_ms", f"107 {acme_row['total.cpu_ms']}")


def test_daily_quota_refuses_whole_requests_until_it_is_raised(cluster: Cluster) -> None:
    nodes = start_api_nodes(cluster)
    key = run_json_command(
        cluster, "key create acme --index acme-* --privileges create_doc --limit max_lines_per_day=10"
    )
    authorization = f"ApiKey {key['encoded']}"
    shipper = cluster.create_client(nodes[-1], authorization)
    write_lines(shipper, "acme-web", 9).parse_json()
    write_lines(shipper, "acme-web", 2).parse_json()
    assert_refusal(write_lines(shipper, "acme-web", 1), "max_lines_per_day")
    assert_refusal(shipper.send_request("POST /acme-new/_doc", DOCUMENT), "max_lines_per_day")
    result = run_command(
        cluster, "ingest", "--index", "acme-web", "--api-key", key["encoded"], "-", stdin="text\n"
    )
    assert result.returncode == 1 and "has used 11 of its quota [max_lines_per_day] of 10" in result.stderr

    nodes = restart_cluster(cluster, signal.SIGTERM)
    administrator = cluster.create_client(nodes[0])
    wait_for_table(administrator, "keys?h=total.lines,max_lines_per_day", "11 10")
    administrator.wait_for_success("POST /_usage/flush")
    for node in nodes:
        shipper = cluster.create_client(node, authorization)
        assert_refusal(write_lines(shipper, "acme-web", 1), "max_lines_per_day")
    run_json_command(cluster, f"key update {key['id']} --limit max_lines_per_day=0,max_bytes_per_day=1kb")
    write_lines(shipper, "acme-web", 40).parse_json()
    assert_refusal(write_lines(shipper, "acme-web", 1), "max_bytes_per_day")
    assert administrator.fetch_json("GET /_count?wait_for_writes=true")["count"] == 51

    assert run_json_command(cluster, "key list")["limits"]["max_bytes_per_day"] == 1_024
    assert (
        "max_lines_per_day" in run_command(cluster, "key", "update", key["id"], "--limit", "lines=1").stderr
    )
    run_json_command(cluster, f"key revoke {key['id']}")
    assert write_lines(shipper, "acme-web", 1).status == 401


def test_storage_quota_allows_reads_and_deletes_and_ends_with_the_data(cluster: Cluster) -> None:
    nodes = start_api_nodes(cluster)
    acme = cluster.create_client(
        nodes[2], cluster.create_key(nodes[0], "acme-*", {"max_stored_bytes": 50_000})
    )
    rival = cluster.create_client(
        nodes[2], cluster.create_key(nodes[0], "rival-*", {"max_stored_bytes": 50_000})
    )
    write_lines(rival, "rival-web", 1).parse_json()
    acme.fetch_json("PUT /acme-large/_doc/1?refresh=true", {"message": secrets.token_hex(200_000)})
    # An invalid document stores nothing, so that these requests cannot exceed the quota themselves.
    wait_until(lambda: acme.send_request("POST /acme-web/_doc", []).status == 429, "the quota applies")
    assert_refusal(write_lines(acme, "acme-web", 1), "max_stored_bytes")
    write_lines(rival, "rival-web", 1).parse_json()
    assert acme.fetch_json("GET /acme-*/_count")["count"] == 1
    acme.fetch_json("DELETE /acme-large/_doc/1")
    acme.fetch_json("POST /acme-large/_forcemerge?only_expunge_deletes=true")
    wait_until(lambda: write_lines(acme, "acme-web", 1).status == 200, "writes resume")


def test_crash_of_the_collector_and_a_disconnect_lose_no_count(cluster: Cluster) -> None:
    nodes, store = start_api_nodes(cluster), Client(cluster.nodes[0].address)
    key, administrator = cluster.create_key(nodes[0], "acme-*"), cluster.create_client(nodes[2])
    acme = cluster.create_client(nodes[2], key)
    write_lines(acme, "acme-web", 5).parse_json()
    cluster.stop_nodes(nodes[:2], signal.SIGKILL)
    indexers = cluster.start_nodes("indexer")
    wait_for_table(acme, "keys?h=total.lines", "5")

    # The update of a missing document stores nothing, so it is not counted.
    initial_count = indexers[0].read_metric("dunlin_indexer_operations_total")
    store.send_request("PUT /_admin/faults", {"stall_ms": 3_000})
    bulk = format_bulk({"create": {}}, DOCUMENT, {"update": {"_id": "missing"}}, {"doc": DOCUMENT})
    acme.connection.request("POST", "/acme-web/_bulk", bulk, acme.headers)
    wait_until(
        lambda: indexers[0].read_metric("dunlin_indexer_operations_total") > initial_count,
        "the owner has the write",
    )
    acme.connection.close()
    wait_for_table(administrator, "keys?h=total.lines", "6")

    ledger = store.send_request("GET /dunlin/usage/ledger").body
    cluster.stop_nodes(indexers, signal.SIGKILL)
    store.send_request("PUT /dunlin/usage/ledger", ledger[:-1])
    cluster.start_nodes("indexer")
    wait_until(
        lambda: b"usage ledger of" in administrator.send_request("GET /_cat/usage/keys").body,
        "the damage is reported",
    )
    store.send_request("PUT /dunlin/usage/ledger", ledger)
    wait_for_table(administrator, "keys?h=total.lines", "6")
