"""The manual's procedure for backup and restore works, and a copy or a restore never mixes two histories."""

import re
import signal
import struct
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from bucket_fixture import FIXTURE_DIRECTORY, download_objects, read_fixture, upload_objects
from secured_cluster import TIMEOUT_SECONDS, Client, Cluster, Node, format_bulk, wait_until

ROLES = ("coordinator", "indexer", "searcher")
RESTART_MESSAGE = "restarting with empty caches"
# The newest format versions that release 0.3.0, and so any earlier one, reads.
RELEASED_LEADER_RECORD_VERSION, RELEASED_HEAD_VERSION = 1, 2


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """Its first node is the blob service."""
    with Cluster(tmp_path, has_certificate=False, variables={"DUNLIN_SHARDS_PER_INDEXER": "2"}) as cluster:
        cluster.start_blob_service()
        yield cluster


def select_prefix(cluster: Cluster, *prefixes: str) -> None:
    """Sets `--store` for the nodes that start afterwards."""
    cluster.store_url = ",".join(f"http://{cluster.nodes[0].address}/dunlin/{prefix}" for prefix in prefixes)


def list_keys(cluster: Cluster, prefix: str) -> list[str]:
    listing = Client(cluster.nodes[0].address).send_request(f"GET /dunlin?list-type=2&prefix={prefix}").body
    assert b"<IsTruncated>false" in listing
    return re.findall("<Key>(.*?)</Key>", listing.decode())


def copy_objects(cluster: Cluster, source: str, target: str, key_prefix: str = "") -> None:
    """Overwrites existing objects, and skips one that a running cluster has deleted since the listing."""
    client = Client(cluster.nodes[0].address)
    for key in list_keys(cluster, f"{source}/{key_prefix}"):
        request_line = f"PUT /dunlin/{target}{key.removeprefix(source)}"
        response = client.send_request(request_line, headers={"x-amz-copy-source": f"/dunlin/{key}"})
        assert response.status in (200, 404), response


def delete_objects(cluster: Cluster, prefix: str) -> None:
    client = Client(cluster.nodes[0].address)
    for key in list_keys(cluster, prefix):
        assert client.send_request(f"DELETE /dunlin/{key}").status == 204


def stop_cluster(cluster: Cluster, nodes: list[Node]) -> None:
    assert set(cluster.stop_nodes(nodes[1:]) + cluster.stop_nodes(nodes[:1])) == {0}


def pause_nodes(nodes: list[Node]) -> None:
    for node in nodes:
        node.pause_process()


def send_signal(nodes: list[Node], signal_number: int) -> None:
    for node in nodes:
        node.process.send_signal(signal_number)


def wait_for_log(nodes: list[Node], text: str) -> None:
    wait_until(lambda: all(text in node.log_path.read_text() for node in nodes), f"[{text}] is logged")


def write_document(cluster: Cluster, node: Node, index: str, document_id: str) -> None:
    """Repeats the write until it is acknowledged."""
    client = cluster.create_client(node)
    body = format_bulk({"index": {"_index": index, "_id": document_id}}, {"message": document_id})

    def send_bulk() -> bool:
        response = client.send_request("POST /_bulk", body)
        return response.status == 200 and not response.parse_json()["errors"]

    wait_until(send_bulk, f"{document_id} is acknowledged")


def search_ids(cluster: Cluster, node: Node, authorization: str = "") -> list[str]:
    """The ids in the first successful search of all indexes."""
    client = cluster.create_client(node, authorization)

    def send_search() -> bytes | None:
        response = client.send_request(
            "GET /logs-*/_search?wait_for_writes=true&filter_path=hits.hits._source"
        )
        return response.body if response.status == 200 else None

    return sorted(re.findall(r'"message": ?"(.*?)"', wait_until(send_search, "a search succeeds").decode()))


def start_cluster_with_backup(cluster: Cluster) -> list[Node]:
    """Returns the nodes on `live`, which has the documents `before` and `lost`. `backup` has only the first."""
    select_prefix(cluster, "live")
    nodes = cluster.start_nodes(*ROLES)
    write_document(cluster, nodes[1], "logs-a", "before")
    stop_cluster(cluster, nodes)
    copy_objects(cluster, "live", "backup")
    nodes = cluster.start_nodes(*ROLES)
    write_document(cluster, nodes[1], "logs-b", "lost")
    cluster.create_client(nodes[2]).wait_for_success("GET /_cluster/health?wait_for_status=green")
    assert search_ids(cluster, nodes[2]) == ["before", "lost"]
    return nodes


def assert_ids_survive_restart(cluster: Cluster, nodes: list[Node], expected_ids: list[str]) -> None:
    assert search_ids(cluster, nodes[-1]) == expected_ids
    cluster.stop_nodes(nodes, signal.SIGKILL)
    assert cluster.verify_store().returncode == 0
    assert search_ids(cluster, cluster.start_nodes(*ROLES)[-1]) == expected_ids


def test_procedure_of_the_manual(cluster: Cluster) -> None:
    select_prefix(cluster, "production")
    nodes = cluster.start_nodes(*ROLES)
    key = cluster.create_key(nodes[2], "logs-*")
    write_document(cluster, nodes[1], "logs-a", "first")
    wait_until(lambda: list_keys(cluster, "production/data-"), "a segment is committed")

    copy_objects(cluster, "production", "backup", "data-")
    write_document(cluster, nodes[1], "logs-b", "second")
    stop_cluster(cluster, nodes)
    copy_objects(cluster, "production", "backup")
    production_nodes = cluster.start_nodes(*ROLES)
    select_prefix(cluster, "backup")
    assert cluster.verify_store().returncode == 0
    write_document(cluster, production_nodes[1], "logs-b", "production")

    copy_objects(cluster, "backup", "restored")
    select_prefix(cluster, "restored")
    assert cluster.verify_store().returncode == 0
    restored_nodes = cluster.start_nodes(*ROLES)
    assert search_ids(cluster, restored_nodes[2], key) == ["first", "second"]
    write_document(cluster, restored_nodes[1], "logs-b", "restored")
    assert_ids_survive_restart(cluster, restored_nodes, ["first", "restored", "second"])
    assert search_ids(cluster, production_nodes[2], key) == ["first", "production", "second"]


def test_verify_fails_a_copy_of_a_cluster_that_did_not_stop_cleanly(cluster: Cluster) -> None:
    def verify_prefix(prefix: str, *options: str) -> tuple[int, bool]:
        select_prefix(cluster, prefix)
        result = cluster.run_command("verify", *options)
        assert "cleanly" in result.stdout, result
        return result.returncode, "The cluster stopped cleanly." in result.stdout

    select_prefix(cluster, "live")
    nodes = cluster.start_nodes(*ROLES, "indexer", "indexer")
    write_document(cluster, nodes[1], "logs-a", "first")
    # `Last-Modified` has a resolution of one second.
    time.sleep(1)
    cluster.stop_nodes(nodes, signal.SIGKILL)
    copy_objects(cluster, "live", "killed")
    assert verify_prefix("killed") == (1, False)
    assert verify_prefix("live", "--backup") == (1, False)
    assert verify_prefix("live") == (0, False)

    nodes = cluster.start_nodes(*ROLES, "indexer", "indexer")
    cluster.create_client(nodes[2]).wait_for_success("GET /_cluster/health?wait_for_status=green")
    # The chart's `stopped` signals the coordinators together with the other nodes.
    assert set(cluster.stop_nodes(nodes)) == {0}
    copy_objects(cluster, "live", "drained")
    assert verify_prefix("drained") == verify_prefix("drained", "--backup") == (0, True)


def test_move_with_nodes_left_on_the_retired_store(cluster: Cluster) -> None:
    select_prefix(cluster, "old")
    old_nodes = cluster.start_nodes(*ROLES)
    write_document(cluster, old_nodes[1], "logs-a", "first")
    assert cluster.run_command("retire").returncode == 0
    assert old_nodes[1].process.wait(TIMEOUT_SECONDS) == 1
    copy_objects(cluster, "old", "new")
    select_prefix(cluster, "new")
    wait_for_log([old_nodes[1], *map(cluster.spawn_node, ROLES)], "--store is retired")

    objects = download_objects(cluster.nodes[0])
    slot_keys = [key for key, content in objects.items() if key.startswith("new/log-") and len(content) > 5]
    # The indexer's next stream can have as many slots, which are empty. Only the first stream has records.
    stream = max(slot_keys, key=lambda key: len(objects[key])).split("/")[2]
    slot_keys = [key for key in slot_keys if key.split("/")[2] == stream]
    delete_objects(cluster, max(slot_keys, key=lambda key: key.rpartition("/")[2]))
    assert [cluster.run_command(name).returncode for name in ("verify", "activate")] == [1, 1]
    copy_objects(cluster, "old", "new")
    assert [cluster.run_command(name).returncode for name in ("verify", "activate")] == [0, 0]
    assert search_ids(cluster, cluster.start_nodes(*ROLES)[2]) == ["first"]

    select_prefix(cluster, "empty")
    assert "holds no shard" in cluster.run_command("retire").stderr
    assert list_keys(cluster, "empty") == []


def test_every_node_left_running_through_the_move_of_one_store_exits(cluster: Cluster) -> None:
    select_prefix(cluster, "old", "record")
    old_nodes = cluster.start_nodes(*ROLES)
    write_document(cluster, old_nodes[1], "logs-a", "first")
    assert list_keys(cluster, "record/meta/coordinator")
    pause_nodes(old_nodes)
    assert cluster.run_command("retire").returncode == 0
    copy_objects(cluster, "old", "new")
    select_prefix(cluster, "new", "record")
    assert cluster.run_command("activate").returncode == 0
    send_signal(old_nodes, signal.SIGCONT)
    assert [node.process.wait(TIMEOUT_SECONDS) for node in old_nodes] == [1, 1, 1]
    wait_for_log(old_nodes, "URL 1 of --store is an outdated copy")
    assert search_ids(cluster, cluster.start_nodes(*ROLES)[2]) == ["first"]


def test_activate_refuses_an_early_or_incomplete_copy(cluster: Cluster) -> None:
    select_prefix(cluster, "old")
    nodes = cluster.start_nodes(*ROLES)
    write_document(cluster, nodes[1], "logs-a", "first")
    stop_cluster(cluster, nodes)
    # The dates of objects have a resolution of one second.
    time.sleep(1)
    copy_objects(cluster, "old", "early")
    # A copy that keeps its dates looks the same.
    assert "was never retired" in cluster.run_command("activate").stderr
    assert cluster.run_command("retire").returncode == 0
    copy_objects(cluster, "old", "new")
    select_prefix(cluster, "early")
    assert "is a copy without [meta/retired]" in cluster.run_command("activate").stderr
    assert "is a copy on which no indexer has run" in cluster.run_command("retire").stderr
    delete_objects(cluster, "early/meta/origin")
    assert cluster.run_command("activate").returncode == 1
    select_prefix(cluster, "new")
    delete_objects(cluster, "new/data-")
    assert "stays retired" in cluster.run_command("activate").stderr
    assert list_keys(cluster, "new/meta/retired")
    assert cluster.run_command("activate", "--skip-verify").returncode == 0
    assert cluster.run_command("activate").returncode == 0


def test_retire_refuses_a_copy_of_any_one_store(cluster: Cluster) -> None:
    select_prefix(cluster, "first", "second")
    nodes = cluster.start_nodes(*ROLES)
    write_document(cluster, nodes[1], "logs-a", "first")
    stop_cluster(cluster, nodes)
    # The dates of objects have a resolution of one second.
    time.sleep(1)
    for name, prefixes in (("first", ("first-copy", "second")), ("second", ("first", "second-copy"))):
        copy_objects(cluster, name, f"{name}-copy")
        select_prefix(cluster, *prefixes)
        assert "is a copy on which no indexer has run" in cluster.run_command("retire").stderr


def test_move_of_three_stores_without_ids(cluster: Cluster) -> None:
    prefixes = ("first", "second", "third")
    select_prefix(cluster, *prefixes)
    nodes = cluster.start_nodes(*ROLES)
    write_document(cluster, nodes[1], "logs-a", "first")
    stop_cluster(cluster, nodes)
    # Releases up to 0.3.0 write none of these.
    for prefix in prefixes:
        for key_prefix in ("store-", "generations/", "origin"):
            delete_objects(cluster, f"{prefix}/meta/{key_prefix}")
    assert [cluster.run_command(name).returncode for name in ("retire", "activate", "verify")] == [0, 0, 0]
    assert search_ids(cluster, cluster.start_nodes(*ROLES)[2]) == ["first"]


def test_second_cluster_cannot_share_a_store(cluster: Cluster) -> None:
    select_prefix(cluster, "shared", "record")
    nodes = cluster.start_nodes(*ROLES)
    write_document(cluster, nodes[1], "logs-a", "first")
    copy_objects(cluster, "record", "copy")
    for prefixes in (("shared", "empty"), ("empty", "shared"), ("shared",)):
        select_prefix(cluster, *prefixes)
        wait_for_log([*map(cluster.spawn_node, ROLES)], "--store must list the cluster's stores")
    stop_cluster(cluster, nodes)
    select_prefix(cluster, "shared", "copy")
    wait_for_log(
        [*map(cluster.spawn_node, ("coordinator", "searcher"))], "URL 2 of --store is an outdated copy"
    )
    select_prefix(cluster, "shared", "record")
    assert search_ids(cluster, cluster.start_nodes(*ROLES)[2]) == ["first"]


def test_copy_of_a_running_cluster_is_another_cluster(cluster: Cluster) -> None:
    source_nodes = start_cluster_with_backup(cluster)
    # The pause makes the copy consistent. The coordinator that its leader record names keeps running.
    pause_nodes(source_nodes[1:2])
    copy_objects(cluster, "live", "copy")
    send_signal(source_nodes[1:2], signal.SIGCONT)
    select_prefix(cluster, "copy")
    workers = [cluster.spawn_node(role) for role in ROLES[1:]]
    wait_for_log(workers, "uses another bucket")
    cluster.start_nodes("coordinator")
    assert search_ids(cluster, workers[1]) == ["before", "lost"]
    cluster.create_client(workers[1]).fetch_json("DELETE /logs-b")
    write_document(cluster, workers[1], "logs-a", "copy")
    assert search_ids(cluster, workers[1]) == ["before", "copy"]
    assert search_ids(cluster, source_nodes[2]) == ["before", "lost"]


def test_nodes_restart_after_a_restore_during_a_pause(cluster: Cluster) -> None:
    nodes = start_cluster_with_backup(cluster)
    pause_nodes(nodes)
    delete_objects(cluster, "live/")
    copy_objects(cluster, "backup", "live")
    time.sleep(1)
    send_signal(nodes, signal.SIGCONT)
    write_document(cluster, nodes[1], "logs-b", "after")
    wait_for_log(nodes, RESTART_MESSAGE)
    assert_ids_survive_restart(cluster, nodes, ["after", "before"])


def test_backup_that_overwrites_a_running_cluster_loses_no_write(cluster: Cluster) -> None:
    nodes = start_cluster_with_backup(cluster)
    copy_objects(cluster, "backup", "live")
    wait_for_log(nodes, RESTART_MESSAGE)
    write_document(cluster, nodes[1], "logs-b", "after")
    assert_ids_survive_restart(cluster, nodes, ["after", "before", "lost"])


def test_nodes_restart_after_heads_are_restored_from_older_versions(cluster: Cluster) -> None:
    coordinator, indexer, searcher = start_cluster_with_backup(cluster)
    cluster.stop_nodes([indexer])
    delete_objects(cluster, "live/meta/head-copies/")
    copy_objects(cluster, "backup", "live", "meta/shards/")
    indexer = cluster.spawn_node("indexer")
    wait_for_log([coordinator, indexer, searcher], RESTART_MESSAGE)
    # The searcher has cached an entry of `logs-b` that the restored catalog lacks.
    write_document(cluster, searcher, "logs-b", "after")
    assert_ids_survive_restart(cluster, [coordinator, indexer, searcher], ["after", "before"])


@pytest.mark.parametrize("has_recorded_list", [True, False])
def test_nodes_refuse_another_store_list(cluster: Cluster, has_recorded_list: bool) -> None:
    select_prefix(cluster, "a", "b", "c")
    nodes = cluster.start_nodes(*ROLES)
    write_document(cluster, nodes[1], "logs-a", "first")
    stop_cluster(cluster, nodes)
    wrong_lists = ["bac", "acb", "cba", "bca", "ab", "abcd"]
    if has_recorded_list:
        wrong_lists += ["a", "b", "abd", "aab"]
    else:
        for prefix in "abc":
            delete_objects(cluster, f"{prefix}/meta/store-")
    keys = set(list_keys(cluster, ""))
    for prefixes in wrong_lists:
        select_prefix(cluster, *prefixes)
        for node in [cluster.spawn_node(role) for role in ROLES[: 3 if has_recorded_list else 2]]:
            assert node.process.wait(TIMEOUT_SECONDS) == 1
            assert "in their original order" in node.log_path.read_text()
        assert cluster.verify_store().returncode == 1
    assert all(re.search("/meta/(checks/|clock)", key) for key in keys ^ set(list_keys(cluster, "")))

    # A store may move.
    copy_objects(cluster, "b", "d")
    select_prefix(cluster, "a", "d", "c")
    assert search_ids(cluster, cluster.start_nodes(*ROLES)[2]) == ["first"]


def test_indexer_with_a_copy_of_one_store_does_not_join(cluster: Cluster) -> None:
    select_prefix(cluster, "a", "b")
    nodes = cluster.start_nodes(*ROLES)
    prefixes = [prefix if list_keys(cluster, f"{prefix}/meta/coordinator") else "copy" for prefix in "ab"]
    copy_objects(cluster, "ab"[prefixes.index("copy")], "copy")
    select_prefix(cluster, *prefixes)
    wait_for_log([cluster.spawn_node("indexer")], "uses another bucket")
    assert len(cluster.create_client(nodes[2]).fetch_json("GET /_cat/nodes?format=json")) == len(nodes)


def test_store_list_may_name_one_store_twice(cluster: Cluster) -> None:
    select_prefix(cluster, "a", "b", "a")
    nodes = cluster.start_nodes(*ROLES)
    write_document(cluster, nodes[1], "logs-a", "first")
    assert_ids_survive_restart(cluster, nodes, ["first"])


def test_bucket_gets_versions_that_earlier_releases_refuse(cluster: Cluster) -> None:
    """A node of any release does nothing without a readable leader record, and claims no unreadable head."""
    blob_service = cluster.nodes[0]
    objects, _ = read_fixture(FIXTURE_DIRECTORY / "bucket-v3.zip")
    upload_objects(blob_service, objects)

    def read_versions(key_prefix: str) -> set[int]:
        keys = list_keys(cluster, key_prefix)
        bodies = (Client(blob_service.address).send_request(f"GET /dunlin/{key}").body for key in keys)
        return {struct.unpack_from("<H", body, 4)[0] for body in bodies}

    assert read_versions("meta/coordinator") == {RELEASED_LEADER_RECORD_VERSION}
    assert read_versions("meta/shards/") == {RELEASED_HEAD_VERSION}
    nodes = cluster.start_nodes("coordinator")
    assert min(read_versions("meta/coordinator")) > RELEASED_LEADER_RECORD_VERSION
    assert {key for key, _ in objects.items() - download_objects(blob_service).items()} == {
        "meta/coordinator"
    }
    nodes += cluster.start_nodes("indexer", "searcher")
    cluster.create_client(nodes[1]).wait_for_success("GET /_cluster/health?wait_for_status=green")
    stop_cluster(cluster, nodes)
    assert min(read_versions("meta/coordinator")) > RELEASED_LEADER_RECORD_VERSION
    assert min(read_versions("meta/shards/")) > RELEASED_HEAD_VERSION
