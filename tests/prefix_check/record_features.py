"""Records cached aggregations, id look-ups, wide searches, ES|QL, async and stale searches, and pipelines.

It is run like `record_history.py`. The directory `data` beside `--history` must be the `--data-dir` of
`dunlin-bench faults`, since the objects are scanned for a redacted value.
"""

import json
import random
import re
import threading
import time
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from http.client import HTTPException
from itertools import count
from pathlib import Path

from feature_model import (
    CONTROL_VALUE,
    FEATURE_WRITERS,
    OLD_WRITER,
    REPORTED_COUNTERS,
    RUN_WRITER,
    SECRET_VALUE,
    WIDE_WRITER,
    get_target,
)
from object_scanner import ObjectScanner
from record_history import Recorder
from recording_client import COMMON_HEADERS, run_threads
from workload_model import HISTOGRAM_INTERVAL_MS, Json, Writer, create_document

LANE_AGGREGATION = {
    "lanes": {"terms": {"field": "lane", "size": 1_000}, "aggs": {"weight": {"sum": {"field": "weight"}}}}
}
HISTOGRAM = {"field": "@timestamp", "fixed_interval": f"{HISTOGRAM_INTERVAL_MS}ms", "min_doc_count": 1}
# By position in `list_queries`. The other queries are sent as the request's `filter`.
ESQL_CONDITIONS = {
    1: 'level == "error"',
    2: 'status >= 501 AND NOT level == "warn"',
    3: 'host IN ("host7", "host150")',
    4: "code == 17 OR (code >= 2990 AND code <= 2995)",
}
STALE_HEADER = {"X-Dunlin-Allow-Stale": "true"}
# The URL parameters, the headers, and whether they opt in to stale results.
STALE_MODES: list[tuple[str, dict[str, str], bool]] = [
    ("allow_stale_results=true", {}, True),
    ("", STALE_HEADER, True),
    ("allow_stale_results=false&allow_partial_search_results=true", STALE_HEADER, False),
    ("allow_partial_search_results=true", {}, False),
]
STALE_SESSION_LENGTH = 150


def create_pipeline(version: int) -> Json:
    return {
        "processors": [
            {"gsub": {"field": "message", "pattern": r"(?<=password=)\w+", "replacement": "-"}},
            {"set": {"field": "version", "value": version}},
            {"set": {"field": "passes", "value": "{{passes}}x"}},
        ]
    }


class FeatureRecorder(Recorder):
    def __init__(self) -> None:
        # Per writer, the records of its acknowledged batches.
        self.batches: dict[str, list[Json]] = {writer.name: [] for writer in FEATURE_WRITERS}
        self.pipeline_index: str | None = None
        self.pipeline_indexes: list[str] = []
        super().__init__(__doc__, FEATURE_WRITERS)
        self.scanner = ObjectScanner(Path(self.output.name).with_name("data"), [SECRET_VALUE, CONTROL_VALUE])

    def append_record(self, record: Json) -> None:
        super().append_record(record)
        if record["kind"] == "write" and record["status"] == 200:
            self.batches[record["writer"]].append(record)

    def repeat_action(self, interval_seconds: float, action: Callable[[], object]) -> None:
        while not self.stop_event.wait(random.expovariate(1 / interval_seconds)):
            if all(self.batches.values()):
                action()

    def record_read(self, kind: str, target: str, query: int, record: Json, **members: object) -> bool:
        defaults = {"waits": False, "is_final": False, "allows_partial": False, "session": None}
        self.append_record({"kind": kind, "index": target, "query": query} | defaults | members | record)
        return bool(record["status"] == 200)

    def draw_session(self, writer: Writer) -> tuple[str | None, Json]:
        """One read in five continues the writer's session."""
        batch = self.batches[writer.name][-1]
        return (batch["token"], {"token_batch": batch["batch"]}) if random.random() < 0.2 else (None, {})

    def aggregate_lanes(self, writer: Writer, query: int | None = None) -> bool:
        """A given `query` makes it a final read."""
        is_final, target = query is not None, get_target(writer)
        query = random.randrange(len(self.queries)) if query is None else query
        is_histogram = writer.has_histograms and not is_final and random.random() < 0.5
        aggregations = {"times": {"date_histogram": HISTOGRAM}} if is_histogram else LANE_AGGREGATION
        body = {"query": self.queries[query][0], "size": 0, "track_total_hits": True, "aggs": aggregations}
        waits, (token, session) = random.random() < 0.01, self.draw_session(writer)
        path = f"/{target}/_search?wait_for_writes={waits}".lower()
        record = self.send_request("POST", path, json.dumps(body), token)
        kind = "histogram" if is_histogram else "aggregation"
        return self.record_read(kind, target, query, record, waits=waits, is_final=is_final, **session)

    def send_esql(self, writer: Writer) -> None:
        """The header for stale results must have no effect. An EVAL keeps the STATS from running as a search."""
        query, target = random.randrange(len(self.queries)), get_target(writer)
        commands = [f"FROM {target}"]
        commands += [f"WHERE {ESQL_CONDITIONS[query]}"] if query in ESQL_CONDITIONS else []
        commands += random.choice([[], ["EVAL weight = ABS(weight)"]])
        commands += ["STATS rows = COUNT(*), weight = SUM(weight) BY lane", "LIMIT 1000"]
        body: Json = {"query": " | ".join(commands)}
        body |= {} if query in ESQL_CONDITIONS else {"filter": self.queries[query][0]}
        token, session = self.draw_session(writer)
        record = self.send_request("POST", "/_query", json.dumps(body), token, extra_headers=STALE_HEADER)
        self.record_read("esql", target, query, record, **session)

    def search_asynchronously(self, writer: Writer) -> None:
        """Records the last response, with the time of the submission."""
        query, target = random.randrange(len(self.queries)), get_target(writer)
        body = {
            "query": self.queries[query][0],
            "size": 0,
            "track_total_hits": True,
            "aggs": LANE_AGGREGATION,
        }
        path = f"/{target}/_async_search?wait_for_completion_timeout=1ms&keep_alive=1m"
        record = submission = self.send_request("POST", path, json.dumps(body))
        while record["status"] == 200 and record["response"]["is_running"]:
            path = f"/_async_search/{submission['response']['id']}?wait_for_completion_timeout=1s"
            record = self.send_request("GET", path, None)
        self.record_read("async", target, query, record | {"sent": submission["sent"]})

    def look_up_traces(self, writer: Writer, is_final: bool = False) -> bool:
        """Searches all indexes for the trace ids of three versions of documents, which may have been replaced."""
        batches, versions, trace_ids = self.batches[writer.name], [], []
        token, session = self.draw_session(writer)
        for _ in range(random.choice([1, 3])):
            batch = batches[-min(len(batches), int(random.paretovariate(0.4)))]
            # The other indexes of OLD_WRITER stay uncached, so that directories remain useful.
            lane = random.randrange(min(len(writer.lane_indexes), 100))
            version = (
                lane,
                random.choice(batch["puts"]),
                random.randrange(writer.group_size),
                batch["batch"],
            )
            versions.append(version)
            trace_ids.append(create_document(writer, *version, batch["batch_ms"]).trace_id)
        query = random.choice(
            [{"terms": {"trace_id.keyword": trace_ids}}, {"query_string": {"query": " OR ".join(trace_ids)}}]
        )
        waits = random.random() < 0.01
        path = f"/{get_target(writer)}/_search?wait_for_writes={waits}".lower()
        record = self.send_request("POST", path, json.dumps({"query": query}), token)
        members = {"name": writer.name, "versions": versions, "waits": waits, "is_final": is_final} | session
        return self.record_read("lookup", get_target(writer), 0, record, **members)

    def run_stale_sessions(self, reader: int) -> None:
        """Each session searches one writer's indexes sequentially, and half of them begin with the writer's token."""
        for number in count():
            writer = random.choice([WIDE_WRITER, WIDE_WRITER, RUN_WRITER])
            targets = [*writer.lane_indexes[:4], get_target(writer)]
            token, session = None, {"reader_session": f"{reader}-{number}", "token_batch": 0}
            if self.batches[writer.name] and random.random() < 0.5:
                batch = self.batches[writer.name][-1]
                token, session["token_batch"] = batch["token"], batch["batch"]
            for _ in range(STALE_SESSION_LENGTH):
                if self.stop_event.wait(0.3):
                    return
                if all(self.batches.values()):
                    token = (
                        self.search_with_stale_mode(random.choice(targets), token, session).get("token")
                        or token
                    )

    def search_with_stale_mode(self, target: str, token: str | None, session: Json) -> Json:
        parameters, headers, allows_stale = random.choices(STALE_MODES, [4, 4, 1, 1])[0]
        body = json.dumps({"size": 0, "track_total_hits": True, "aggs": LANE_AGGREGATION})
        record = self.send_request(
            "POST", f"/{target}/_search?{parameters}", body, token, extra_headers=headers
        )
        self.record_read(
            "stale", target, 0, record, allows_partial=True, allows_stale=allows_stale, **session
        )
        return record

    def change_pipeline(self, index: str, version: int) -> bool:
        """Odd versions replace the index's setting, and even ones the pipeline's body.

        Returns False if a request got no response, since it may then apply after any later one.
        """
        name = f"{index}-{(version + 1) // 2}"
        requests = [(f"/_ingest/pipeline/{name}", create_pipeline(version))]
        if version == 1:
            requests.append((f"/{index}", {"settings": {"final_pipeline": name, "number_of_shards": 2}}))
        elif version % 2:
            requests.append((f"/{index}/_settings", {"final_pipeline": name}))
        start_time = time.monotonic()
        for path, body in requests:
            while True:
                record = self.send_request("PUT", path, json.dumps(body))
                is_repeatable = record["status"] in (429, 503) or record.get("was_refused")
                if not is_repeatable or self.stop_event.wait(0.3):
                    break
            if record["status"] != 200:
                break
        self.append_record(
            record | {"kind": "change", "index": index, "version": version, "sent": start_time}
        )
        return bool(record["status"] == 200)

    def run_pipeline_changes(self) -> None:
        for number in count():
            index = f"feature-pipeline-{number}"
            for version in count(1):
                if self.stop_event.wait(0.7):
                    return
                if not self.change_pipeline(index, version):
                    break
                if version == 1:
                    self.pipeline_index = index
                    self.pipeline_indexes.append(index)
                self.write_through_pipeline()

    def write_through_pipeline(self) -> None:
        if not (index := self.pipeline_index):
            return
        key = f"{random.getrandbits(64):x}"
        source = json.dumps({"key": key, "message": f"user={CONTROL_VALUE} password={SECRET_VALUE}"})
        path, body = random.choice(
            [
                (f"/{index}/_doc/{key}", source),
                (f"/{index}/_doc", source),
                ("/_bulk", f'{{"create":{{"_index":"{index}"}}}}\n{source}\n'),
                (f"/{index}/_update/{key}", f'{{"doc":{source},"doc_as_upsert":true}}'),
            ]
        )
        record = self.send_request("POST", path, body)
        self.append_record({"kind": "pipeline_write", "index": index, "key": key} | record)

    def read_pipeline_documents(self, index: str) -> bool:
        sources: list[Json] = []
        while True:
            body: Json = {"size": 5_000, "sort": ["key.keyword"]}
            body |= {"search_after": [sources[-1]["key"]]} if sources else {}
            record = self.send_request("POST", f"/{index}/_search?wait_for_writes=true", json.dumps(body))
            if record["status"] != 200:
                return False
            if not (hits := record["response"]["hits"]["hits"]):
                self.append_record(record | {"kind": "pipeline_read", "index": index, "response": sources})
                return True
            sources += [hit["_source"] for hit in hits]

    def record_shards(self) -> bool:
        record = self.send_request("GET", "/_cat/shards/feature-wide-*,feature-old-*?format=json", None)
        self.append_record({"kind": "shards"} | record)
        return bool(record["status"] == 200)

    def record_counters(self) -> None:
        for address in self.addresses:
            request = urllib.request.Request(f"http://{address}/metrics", headers=COMMON_HEADERS)
            with suppress(OSError, HTTPException), urllib.request.urlopen(request, timeout=1) as response:
                samples = re.findall(r"^(\w+) (\d+)$", response.read().decode(), re.MULTILINE)
                values = {name: int(value) for name, value in samples if name in REPORTED_COUNTERS}
                self.append_record({"kind": "counters", "status": 200, "address": address, "values": values})

    def record_objects(self) -> None:
        results = self.scanner.scan_new_objects()
        matches = {name: values for name, values in results.items() if values}
        scan = {"kind": "objects", "status": 200, "sent": time.monotonic(), "count": len(results)}
        self.append_record(scan | {"matches": matches})


def retry_read(read: Callable[[], bool]) -> None:
    for _ in range(20):
        if read():
            return
        time.sleep(1)


def main() -> None:
    recorder = FeatureRecorder()
    periodic_actions: list[tuple[float, Callable[[], object]]] = [
        *[(0.3, partial(recorder.aggregate_lanes, RUN_WRITER))] * 3,
        *[(0.8, partial(recorder.aggregate_lanes, WIDE_WRITER))] * 2,
        *((1.0, partial(recorder.send_esql, writer)) for writer in (RUN_WRITER, WIDE_WRITER)),
        *((3.0, partial(recorder.search_asynchronously, writer)) for writer in (RUN_WRITER, WIDE_WRITER)),
        *((0.5, partial(recorder.look_up_traces, writer)) for writer in (OLD_WRITER, WIDE_WRITER)),
        (2.0, partial(recorder.look_up_traces, RUN_WRITER)),
        (1.0, partial(recorder.search_with_stale_mode, get_target(WIDE_WRITER), None, {})),
        *[(0.3, recorder.write_through_pipeline)] * 3,
        (30.0, recorder.record_shards),
        (3.0, recorder.record_counters),
        (1.0, recorder.record_objects),
    ]
    run_threads(
        [threading.Thread(target=recorder.run_writer, args=(writer,)) for writer in FEATURE_WRITERS]
        + [threading.Thread(target=recorder.repeat_action, args=action) for action in periodic_actions]
        + [threading.Thread(target=recorder.run_stale_sessions, args=(reader,)) for reader in range(3)]
        + [threading.Thread(target=recorder.run_pipeline_changes)]
    )
    recorder.wait_for_final_read_file()
    # The look-ups are first, since the aggregations cache every segment.
    for _ in range(20):
        retry_read(partial(recorder.look_up_traces, OLD_WRITER, is_final=True))
    for writer in FEATURE_WRITERS:
        for query in range(len(recorder.queries)):
            retry_read(partial(recorder.aggregate_lanes, writer, query))
    for index in recorder.pipeline_indexes:
        retry_read(partial(recorder.read_pipeline_documents, index))
    retry_read(recorder.record_shards)
    recorder.record_counters()
    recorder.record_objects()


if __name__ == "__main__":
    main()
