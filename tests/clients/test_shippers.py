"""Every shipper delivers every line, also when the indexers are killed and when the store is unavailable.

An export by elasticdump runs through the same faults.
"""

import json
import re
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from urllib.error import HTTPError

import pytest
from conftest import REPOSITORY, DevCluster, send_json, start_cluster
from elasticsearch import Elasticsearch, helpers
from shippers import SHIPPER_NAMES, Shipper, create_elasticdump_command, create_environment, start_shipper

# The batch size of the libraries' scripts. A batch fits in a pipe's buffer.
BATCH_LINE_COUNT = 500
DELIVERY_TIMEOUT_SECONDS = 180
# A bulk is held for up to 9 s, so a shipper gets two failures: a 503, and then a 429.
OUTAGE_SECONDS = 20
EXPORTED_IDS = [f"{number:03}" for number in range(300)]


@dataclass
class Pipeline:
    cluster: DevCluster
    shippers: list[Shipper]
    sent_lines: list[str] = field(default_factory=list)

    def send_batch(self) -> None:
        first_number = len(self.sent_lines)
        lines = [f'line {first_number + offset} "é\\日"' for offset in range(BATCH_LINE_COUNT)]
        self.sent_lines.extend(lines)
        for shipper in self.shippers:
            shipper.write_lines(lines)

    def count_stored_lines(self, shipper: Shipper) -> Counter[str]:
        field_name = "body.text" if shipper.name.startswith("opentelemetry") else "message"
        request = {"size": 0, "aggs": {"lines": {"terms": {"field": field_name, "size": 50_000}}}}
        url = f"{self.cluster.url}/logs-{shipper.name}/_search?wait_for_writes=true"
        try:
            buckets = send_json("POST", url, request)["aggregations"]["lines"]["buckets"]
        except HTTPError as error:
            if error.code in (404, 429, 503):
                return Counter()
            raise
        return Counter({bucket["key"]: bucket["doc_count"] for bucket in buckets})

    def assert_all_lines_arrive(self) -> None:
        """A retry may store a line twice, since only elasticdump sends ids."""
        deadline = time.monotonic() + DELIVERY_TIMEOUT_SECONDS
        expected_lines = set(self.sent_lines)
        for shipper in self.shippers:
            while (stored_lines := self.count_stored_lines(shipper)).keys() != expected_lines:
                assert shipper.process.poll() is None and time.monotonic() < deadline, (
                    f"{shipper.name}: {len(stored_lines)} of {len(expected_lines)} lines\n{shipper.read_log()}"
                )
                time.sleep(0.5)


@pytest.fixture(scope="module")
def pipeline(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pipeline]:
    """The cluster is separate from the other tests', which expect no faults."""
    with start_cluster(tmp_path_factory.mktemp("dev")) as cluster, ExitStack() as stack:
        shippers = [
            stack.enter_context(start_shipper(name, cluster.url, tmp_path_factory.mktemp(name)))
            for name in SHIPPER_NAMES
        ]
        yield Pipeline(cluster, shippers)


@contextmanager
def check_export(cluster: DevCluster, output_path: Path) -> Iterator[None]:
    """The block starts after the first of 30 pages, which are 200 ms apart."""
    actions = ({"_index": "export", "_id": name, "message": name} for name in EXPORTED_IDS)
    helpers.bulk(Elasticsearch(cluster.url, request_timeout=60), actions, refresh="wait_for")
    command = create_elasticdump_command(
        f"{cluster.url}/export", output_path, "--limit=10", "--throttleInterval=200", "--quiet"
    )
    with subprocess.Popen(command, env=create_environment("elasticdump")) as process:
        try:
            deadline = time.monotonic() + DELIVERY_TIMEOUT_SECONDS
            while not (output_path.exists() and output_path.stat().st_size):
                assert process.poll() is None and time.monotonic() < deadline
                time.sleep(0.05)
            yield
            assert process.wait(DELIVERY_TIMEOUT_SECONDS) == 0
        finally:
            process.kill()
    assert sorted(json.loads(line)["_id"] for line in output_path.read_text().splitlines()) == EXPORTED_IDS


def test_shippers_deliver_every_line(pipeline: Pipeline) -> None:
    pipeline.send_batch()
    pipeline.send_batch()
    pipeline.assert_all_lines_arrive()


def test_shippers_keep_equal_lines(pipeline: Pipeline) -> None:
    line, deadline = "connection refused", time.monotonic() + DELIVERY_TIMEOUT_SECONDS
    pipeline.sent_lines.append(line)
    for shipper in pipeline.shippers:
        shipper.write_lines([line] * BATCH_LINE_COUNT)
    for shipper in pipeline.shippers:
        while (stored_count := pipeline.count_stored_lines(shipper)[line]) < BATCH_LINE_COUNT:
            assert time.monotonic() < deadline, f"{shipper.name}: {stored_count} of {BATCH_LINE_COUNT} lines"
            time.sleep(0.5)


def test_manual_derives_no_id_from_the_content_of_a_line() -> None:
    """It covers the table of settings for the clients that cannot be run."""
    rows = [
        line for line in (REPOSITORY / "docs/clients.md").read_text().splitlines() if line.startswith("|")
    ]
    assert any("Retry_Limit" in row for row in rows)
    assert [row for row in rows if re.search("generate_id|fingerprint|document_id|id_key", row.lower())] == []


def test_shippers_lose_no_line_when_indexers_are_killed(pipeline: Pipeline, tmp_path: Path) -> None:
    with check_export(pipeline.cluster, tmp_path / "export.ndjson"):
        pipeline.send_batch()
        time.sleep(0.1)
        pipeline.cluster.kill_indexers()
        pipeline.send_batch()
        pipeline.assert_all_lines_arrive()


def test_shippers_lose_no_line_in_a_store_outage(pipeline: Pipeline, tmp_path: Path) -> None:
    with check_export(pipeline.cluster, tmp_path / "export.ndjson"):
        pipeline.send_batch()
        pipeline.cluster.set_store_outage(True)
        try:
            pipeline.send_batch()
            time.sleep(OUTAGE_SECONDS)
        finally:
            pipeline.cluster.set_store_outage(False)
        pipeline.send_batch()
        pipeline.assert_all_lines_arrive()
