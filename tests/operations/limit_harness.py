"""The cluster and the second tenant beside which each scenario of `measure_limits.py` runs."""

import math
import multiprocessing
import os
import random
import re
import time
from collections import Counter
from collections.abc import Callable, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from http.client import HTTPException

from secured_cluster import Client, Cluster, Node, wait_until

# A searcher's limit is 1.25 times its default memory cache, plus 512 MB for its one core.
MEMORY_LIMITS_MB = {"indexer": 2_048, "searcher": 1_792}
INDEXER_COUNT = 2
SEARCHES_PER_SECOND = 60
BULKS_PER_SECOND = 40
LINES_PER_BULK = 200
WARM_UP_SECONDS = 6
OVERLOAD_SECONDS = int(os.environ.get("OVERLOAD_SECONDS", "300"))
# The first has client ids and is on every shard, so it shares a shard with any index of the scenario.
BYSTANDER_INDEXES = ["other-ids", *(f"other-{number}" for number in range(7))]


@dataclass
class Scenario:
    """`run` calls `Harness.start_measurement` after its setup, and returns a summary of the responses."""

    run: Callable[["Harness"], object]
    searcher_count: int = 2
    key_limits: Mapping[str, int] = field(default_factory=dict)
    # Failovers are then expected, and the latency targets do not apply.
    kills_indexer: bool = False


@dataclass
class Outcome:
    """One request of the bystander. `error` is empty if it succeeded."""

    scheduled_time: float
    latency_ms: float
    error: str


def create_log_line() -> str:
    user, duration = random.randrange(50_000), random.randrange(2_000)
    return (
        f'{{"level":"{"ERROR" if user % 10 == 0 else "INFO"}","trace_id":"{random.getrandbits(128):032x}",'
        f'"host":{{"name":"host-{user % 200}","zone":"zone-{user % 3}"}},"user":{user},"duration":{duration},'
        f'"http":{{"method":"GET","status":{200 + user % 4 * 100},"path":"/api/orders/{duration}"}},'
        f'"message":"request {random.getrandbits(64):016x} for user u{user} completed in {duration} ms",'
        f'"stack":"{f"at orders.Handler.process(Handler.java:{duration}) " * 5}"}}\n'
    )


def create_bystander_bulk() -> tuple[str, object]:
    """Half of the bulks span all the indexes."""
    indexes = random.choice([BYSTANDER_INDEXES, [random.choice(BYSTANDER_INDEXES)]])
    lines = []
    for index in random.choices(indexes, k=LINES_PER_BULK):
        id_member = f',"_id":"{random.getrandbits(96):x}"' if index == BYSTANDER_INDEXES[0] else ""
        lines.append(f'{{"create":{{"_index":"{index}"{id_member}}}}}\n{create_log_line()}')
    return "POST /_bulk?filter_path=errors", "".join(lines)


def create_bystander_search() -> tuple[str, object]:
    """The shapes of the surge benchmark. Each search is unique, so the result cache answers none."""
    index, draw = random.choice(BYSTANDER_INDEXES), random.random()
    filters: list[object] = [
        {"range": {"@timestamp": {"gte": "now-1h"}}},
        {"range": {"user": {"gte": random.randrange(5_000)}}},
    ]
    body: dict[str, object] = {"query": {"bool": {"filter": filters}}, "size": 0, "track_total_hits": True}
    if draw < 0.45:
        histogram = {"date_histogram": {"field": "@timestamp", "fixed_interval": "1m"}}
        body |= {"size": 100, "sort": {"@timestamp": "desc"}, "aggs": {"histogram": histogram}}
    elif draw < 0.75:
        body["aggs"] = {"hosts": {"terms": {"field": "host.name"}}}
    elif draw < 0.9:
        filters.append({"term": {"level.keyword": "ERROR"}})
    else:
        index, body["size"] = "other-*", 10
        filters.append({"term": {"trace_id.keyword": f"{random.getrandbits(128):032x}"}})
    return f"POST /{index}/_search", body


def compute_percentile(outcomes: list[Outcome], percent: int) -> float:
    """A failed request is infinitely slow."""
    latencies = sorted(math.inf if outcome.error else outcome.latency_ms for outcome in outcomes)
    return latencies[math.ceil(len(latencies) * percent / 100) - 1]


class Harness:
    """Two indexers on two cores each, and searchers on one. The scenario's tenant owns `logs*` and `service-*`."""

    def __init__(self, cluster: Cluster, scenario: Scenario, cores: list[int]) -> None:
        def start_node(role: str, core_count: int) -> Node:
            cpu_list = ",".join(str(free_cores.pop(0)) for _ in range(core_count))
            variable = f"DUNLIN_MEMORY_LIMIT_MB={MEMORY_LIMITS_MB[role]}"
            return cluster.spawn_node(role, ["env", variable, "taskset", "--cpu-list", cpu_list])

        self.cluster, free_cores = cluster, list(cores)
        # The blob service, the coordinator and both tenants' clients inherit the remaining cores.
        os.sched_setaffinity(0, cores[2 * INDEXER_COUNT + scenario.searcher_count :])
        cluster.start_blob_service("cloud")
        self.indexers = [start_node("indexer", 2) for _ in range(INDEXER_COUNT)]
        self.searchers = [start_node("searcher", 1) for _ in range(scenario.searcher_count)]
        cluster.start_nodes("coordinator")
        for node in cluster.nodes:
            wait_until(node.is_ready, f"{node.log_path} is ready")
        self.administrator = cluster.create_client(self.searchers[0])
        wait_until(self.are_shards_balanced, "each indexer owns equally many shards")
        self.authorization = cluster.create_key(self.indexers[0], "logs*,service-*", scenario.key_limits)
        self.writer, self.reader = map(self.create_client, (self.indexers[0], self.searchers[0]))
        self.bystander: multiprocessing.process.BaseProcess | None = None
        self.start_time = math.inf

    def create_client(self, node: Node) -> Client:
        """Presents the key of the scenario's tenant."""
        return self.cluster.create_client(node, self.authorization)

    def are_shards_balanced(self) -> bool:
        rows = self.administrator.fetch_json("GET /_cat/owners?format=json")
        counts = Counter(row["node"] for row in rows if row["state"] == "STARTED")
        return list(counts.values()) == [len(rows) // INDEXER_COUNT] * INDEXER_COUNT

    def sum_epochs(self) -> int:
        """Every takeover or move of a shard raises the sum."""

        def fetch_sum() -> int | None:
            epochs = [row["epoch"] for row in self.administrator.fetch_json("GET /_cat/owners?format=json")]
            return sum(map(int, epochs)) if all(epochs) else None

        return wait_until(fetch_sum, "every shard has an owner")

    def write_bulk(self, body: str | bytes, client: Client | None = None) -> Counter[int]:
        """Repeats a bulk that gets a 429, and counts the statuses of its items.

        Before `start_measurement` it uses the cluster secret, so that no rate limit prolongs the setup.
        """
        client = client or (self.writer if self.bystander else self.cluster.create_client(self.indexers[0]))
        request_line, deadline = "POST /logs/_bulk?filter_path=items.*.status", time.monotonic() + 90
        while (
            response := client.send_request(request_line, body)
        ).status == 429 and time.monotonic() < deadline:
            time.sleep(0.5)
        if response.status != 200:
            print(f"  bulk: {response.body[:300]!r}")
            return Counter([response.status])
        return Counter(
            result["status"] for item in response.parse_json()["items"] for result in item.values()
        )

    def count_documents(self, index: str = "logs") -> object:
        """Counts every acknowledged document, once all are built."""
        request_line = f"GET /{index}/_count?wait_for_writes=true"
        self.reader.wait_for_success(request_line)
        return self.reader.fetch_json(request_line)["count"]

    def start_measurement(self) -> None:
        """Starts the bystander in a process of its own, and returns after its warm-up."""
        authorization = self.cluster.create_key(self.indexers[0], "other-*")
        for index in BYSTANDER_INDEXES:
            settings = {"number_of_shards": 64} if index == BYSTANDER_INDEXES[0] else {}
            self.administrator.fetch_json(f"PUT /{index}", {"settings": settings})
        self.initial_epoch_sum = self.sum_epochs()
        context = multiprocessing.get_context("fork")
        self.stop_event, self.results = context.Event(), context.SimpleQueue()
        self.bystander = context.Process(target=self.run_bystander, args=[authorization], daemon=True)
        self.bystander.start()
        # The scenario's client must not delay the bystander's, or the blob service.
        os.nice(10)
        time.sleep(WARM_UP_SECONDS)
        self.start_time = time.monotonic()

    def stop_measurement(self) -> tuple[list[Outcome], list[Outcome]]:
        """Returns the bystander's searches and bulks, including those of the warm-up."""
        self.stop_event.set()
        searches, bulks = self.results.get()
        return searches, bulks

    def run_bystander(self, authorization: str) -> None:
        loads = [
            (self.searchers, create_bystander_search, SEARCHES_PER_SECOND),
            (self.indexers, create_bystander_bulk, BULKS_PER_SECOND),
        ]
        with ThreadPoolExecutor() as pool:
            self.results.put(list(pool.map(lambda load: self.send_open_loop(authorization, *load), loads)))

    def send_open_loop(
        self,
        authorization: str,
        nodes: list[Node],
        create_request: Callable[[], tuple[str, object]],
        rate: int,
    ) -> list[Outcome]:
        """Times each request from its scheduled send. Like a load balancer, it skips a node that refuses connections."""
        idle_clients: dict[Node, list[Client]] = {node: [] for node in nodes}

        def send_request(request: tuple[str, object], node: Node) -> str:
            try:
                client = idle_clients[node].pop()
            except IndexError:
                client = self.cluster.create_client(node, authorization)
            try:
                response = client.send_request(*request)
            except (OSError, HTTPException) as error:
                other_node = nodes[nodes.index(node) - 1]
                is_skipped = not is_listening(node) and is_listening(other_node)
                request = (request[0].replace("=errors", "=items.*.status"), request[1])
                return send_request(request, other_node) if is_skipped else repr(error)
            idle_clients[node].append(client)
            # A repeated bulk gets 409 for the lines that its first attempt wrote.
            is_success = response.status == 200 and not (
                "/_bulk" in request[0] and re.search(rb'"errors":true|"status":(?!201|409)', response.body)
            )
            return "" if is_success else f"{response.status} {response.body[:300]!r}"

        def measure_request(scheduled_time: float) -> Outcome:
            error = send_request(create_request(), random.choice(nodes))
            return Outcome(scheduled_time, (time.monotonic() - scheduled_time) * 1e3, error)

        futures: list[Future[Outcome]] = []
        with ThreadPoolExecutor(10 * rate) as pool:
            scheduled_time = time.monotonic()
            while not self.stop_event.is_set():
                time.sleep(max(0, scheduled_time - time.monotonic()))
                futures.append(pool.submit(measure_request, scheduled_time))
                scheduled_time += 1 / rate
        return [future.result() for future in futures]


def is_listening(node: Node) -> bool:
    try:
        Client(node.address).send_request("GET /_ready")
    except ConnectionError:
        return False
    return True
