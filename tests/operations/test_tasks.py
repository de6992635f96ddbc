"""Ends a search that would run for minutes by a timeout, a cancellation, a disconnection and a deletion."""

import json
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import pytest
from measure_isolation import create_bulk
from secured_cluster import Client, Cluster, Node, wait_until

PATTERNS = [f".*[a-f].{{{14 + number % 20}}}[0-9].{{{number // 20}}}" for number in range(300)]
LONG_SEARCH = {
    "query": {"bool": {"should": [{"regexp": {"message.keyword": pattern}} for pattern in PATTERNS]}},
    "track_total_hits": True,
}
# The whole search takes about ten times as long. Other load on the machine does not stretch CPU time.
MAX_CPU_SECONDS = 4
OPAQUE_HEADERS = {"X-Opaque-Id": "panel-7"}


@dataclass
class Searchers:
    cluster: Cluster
    nodes: list[Node]
    keys: dict[str, str]

    def create_client(self, name: str = "owner") -> Client:
        """It connects to the indexer, so every search and cancellation crosses nodes."""
        indexer = next(node for node in self.cluster.nodes if node.role == "indexer")
        return self.cluster.create_client(indexer, self.keys[name])

    def list_tasks(self, name: str = "owner") -> dict[str, Any]:
        nodes = self.create_client(name).fetch_json("GET /_tasks?detailed")["nodes"].values()
        return {task_id: task for node in nodes for task_id, task in node["tasks"].items()}

    def start_search(self) -> Client:
        client = self.create_client()
        client.connection.request(
            "POST", "/logs/_search", json.dumps(LONG_SEARCH), client.headers | OPAQUE_HEADERS
        )
        wait_until(
            lambda: any(task["status"]["cpu_time_in_nanos"] > 0 for task in self.list_tasks().values()),
            "the search runs",
        )
        return client

    def read_cpu_seconds(self) -> float:
        return sum(node.read_cpu_seconds() for node in self.nodes)

    def wait_for_log(self, outcome: str) -> Any:
        def find_entry() -> Any:
            lines = [line for node in self.nodes for line in node.log_path.read_text().splitlines()]
            return next((line for line in lines if f'"outcome":"{outcome}"' in line), None)

        return wait_until(find_entry, f"a search is logged as {outcome}")


@pytest.fixture(scope="module")
def searchers(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Searchers]:
    with Cluster(tmp_path_factory.mktemp("cluster"), variables={"DUNLIN_LOG_FORMAT": "json"}) as cluster:
        cluster.start_blob_service()
        _, indexer, *nodes = cluster.start_nodes("coordinator", "indexer", "searcher", "searcher")
        cluster.create_client(indexer).fetch_json(
            "POST /logs/_bulk?refresh&filter_path=errors", create_bulk(200_000)
        )
        keys = {name: cluster.create_key(indexer, "logs") for name in ("owner", "other")}
        yield Searchers(cluster, nodes, {**keys, "administrator": ""})


@pytest.fixture(autouse=True)
def check_search_stops(searchers: Searchers) -> Iterator[None]:
    def is_idle() -> bool:
        cpu_seconds = searchers.read_cpu_seconds()
        time.sleep(0.5)
        return searchers.read_cpu_seconds() - cpu_seconds < 0.05

    yield
    initial_cpu_seconds = searchers.read_cpu_seconds()
    wait_until(is_idle, "the searchers are idle")
    assert searchers.read_cpu_seconds() - initial_cpu_seconds < MAX_CPU_SECONDS
    assert searchers.list_tasks("administrator") == {}


def test_timeout_ends_the_search_and_logs_its_key_and_query(searchers: Searchers) -> None:
    response = searchers.create_client().send_request("POST /logs/_search?timeout=1s", LONG_SEARCH)
    assert (response.status, b"timeout" in response.body) == (503, True), response.body
    entry = searchers.wait_for_log("timed_out")
    assert f"message.keyword:/{PATTERNS[0]}/" in entry
    assert '"api_key_id":"' in entry


@pytest.mark.parametrize("timeout", ["20ms", "1s"])
def test_timeout_gives_a_partial_result_if_allowed(searchers: Searchers, timeout: str) -> None:
    request_line = f"POST /logs/_search?timeout={timeout}&allow_partial_search_results=true"
    assert searchers.create_client().fetch_json(request_line, LONG_SEARCH)["timed_out"]


def test_disconnection_ends_the_search(searchers: Searchers) -> None:
    client = searchers.start_search()
    time.sleep(1)
    client.connection.close()
    assert json.loads(searchers.wait_for_log("abandoned"))["fields"]["opaque_id"] == "panel-7"


@pytest.mark.parametrize("name", ["owner", "administrator"])
def test_only_its_key_and_an_administrator_see_and_cancel_a_task(searchers: Searchers, name: str) -> None:
    client = searchers.start_search()
    task_id, task = searchers.list_tasks(name).popitem()
    assert (task["status"]["indices"], task["headers"]) == (["logs"], OPAQUE_HEADERS)
    assert searchers.list_tasks("other") == {}
    assert searchers.create_client("other").send_request(f"POST /_tasks/{task_id}/_cancel").status == 404
    assert task_id in searchers.list_tasks()
    searchers.create_client(name).fetch_json(f"POST /_tasks/{task_id}/_cancel")
    response = client.connection.getresponse()
    assert (response.status, json.load(response)["error"]["type"]) == (400, "task_cancelled_exception")
    assert response.headers["X-Opaque-Id"] == "panel-7"
    assert client.send_request("POST /_tasks/unknown/_cancel").status == 400


def submit_search(searchers: Searchers, parameters: str = "") -> str:
    request_line = f"POST /logs/_async_search?wait_for_completion_timeout=0s{parameters}"
    response = searchers.create_client().fetch_json(request_line, LONG_SEARCH)
    assert (response["is_running"], response["is_partial"]) == (True, True)
    return str(response["id"])


def test_only_its_key_reads_and_deletes_an_async_search_on_any_node(searchers: Searchers) -> None:
    search_id = submit_search(searchers)
    wait_until(searchers.list_tasks, "the search runs")
    request_lines = [f"{start}/{search_id}" for start in ("GET /_async_search", "GET /_async_search/status")]
    request_lines.append(f"DELETE /_async_search/{search_id}")
    for name in ("other", "administrator"):
        client = searchers.create_client(name)
        assert [client.send_request(line).status for line in request_lines] == [404] * 3
    client = searchers.cluster.create_client(searchers.nodes[0], searchers.keys["owner"])
    assert [client.fetch_json(line).get("is_running") for line in request_lines] == [True, True, None]
    assert [client.send_request(line).status for line in request_lines] == [404] * 3


def test_async_search_ends_at_its_expiration_time(searchers: Searchers) -> None:
    search_id = submit_search(searchers, "&keep_alive=1h")
    request_line = f"GET /_async_search/{search_id}?keep_alive=1s&wait_for_completion_timeout=1m"
    assert searchers.create_client().send_request(request_line).status == 404


def test_async_search_does_not_expire_before_its_submission_is_answered(searchers: Searchers) -> None:
    request_line = "POST /logs/_async_search?keep_alive=1s&wait_for_completion_timeout=1500ms"
    assert searchers.create_client().fetch_json(request_line, LONG_SEARCH)["is_running"]


def test_async_search_reports_its_timeout(searchers: Searchers) -> None:
    search_id, client = submit_search(searchers, "&timeout=1s"), searchers.create_client()
    response = client.send_request(f"GET /_async_search/{search_id}?wait_for_completion_timeout=1m")
    body = json.loads(response.body)
    assert (response.status, body["is_partial"], body["is_running"]) == (503, True, False)
    assert "timeout" in body["error"]["reason"]
    assert client.fetch_json(f"GET /_async_search/status/{search_id}")["completion_status"] == 503


def test_running_async_searches_are_limited(searchers: Searchers) -> None:
    search_ids, client = [submit_search(searchers) for _ in range(16)], searchers.create_client()
    response = client.send_request("POST /logs/_async_search", {})
    for search_id in search_ids:
        client.fetch_json(f"DELETE /_async_search/{search_id}")
    assert (response.status, b"16 running" in response.body) == (429, True)
