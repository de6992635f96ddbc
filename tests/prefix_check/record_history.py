"""Sends the workload to a cluster whose nodes another program fails, and records each request and response.

SIGTERM ends the load. The final read of every lane follows once `--final-read-file` exists.
"""

import json
import random
import threading
import time

from recording_client import RecordingClient, run_threads
from workload_model import WRITERS, Writer, create_document, list_queries, render_source

BUSY_READER_COUNT = 20


class Recorder(RecordingClient):
    def __init__(self, description: str | None, writers: list[Writer]) -> None:
        super().__init__(description)
        self.start_ms = int(time.time() * 1e3)
        self.queries = list_queries(self.start_ms)
        self.group_counts = {writer.name: 0 for writer in writers}
        self.append_record({"kind": "start", "start_ms": self.start_ms})

    def run_writer(self, writer: Writer) -> None:
        # An attempt without a response may take effect at any later time, so its groups are never changed again.
        mutable_groups: list[int] = []
        batch, token = 0, None
        while not self.stop_event.is_set():
            batch += 1
            start_time, batch_ms = time.monotonic(), int(time.time() * 1e3)
            first_group = self.group_counts[writer.name]
            old_groups = [
                mutable_groups.pop(
                    -random.randint(1, min(len(mutable_groups), random.choice([8, 60, 1 << 30])))
                )
                for _ in range(
                    3 if len(mutable_groups) > 4 and random.random() < writer.change_probability else 0
                )
            ]
            puts, deletes = (
                [*old_groups[1:], *range(first_group, first_group + writer.new_group_count)],
                old_groups[:1],
            )
            body = render_bulk(writer, batch, batch_ms, puts, deletes)
            waits = writer.name.startswith("busy") and random.random() < 0.01
            description = {
                "writer": writer.name,
                "batch": batch,
                "batch_ms": batch_ms,
                "puts": puts,
                "deletes": deletes,
            }
            is_undecided = False
            while True:
                record = self.send_request("POST", "/_bulk" + "?refresh=wait_for" * waits, body, token)
                if record["status"] == 200:
                    items = record["response"]["items"]
                    record["response"] = {
                        "statuses": sorted({next(iter(item.values()))["status"] for item in items})
                    }
                self.append_record(
                    {"kind": "write", "waits": waits, "is_retry": is_undecided} | description | record
                )
                if record["status"] == 200:
                    break
                is_undecided |= record["status"] != 429 and not record.get("was_refused")
                time.sleep(0.2)
            token = record["token"]
            self.group_counts[writer.name] += writer.new_group_count
            mutable_groups += [] if is_undecided else puts
            if random.random() < 0.02:
                self.search_lanes(writer, random.randrange(len(writer.lane_indexes)), 0, token=token)
            self.stop_event.wait(start_time + writer.interval_seconds - time.monotonic())

    def search_lanes(
        self, writer: Writer, lane: int, query: int, *, token: str | None = None, is_final: bool = False
    ) -> bool:
        waits, allows_partial = random.random() < 0.003, not is_final and random.random() < 0.1
        sort_field = random.choice(["@timestamp", "@timestamp", "weight"])
        body = {
            "query": self.queries[query][0],
            "size": 3,
            "sort": {sort_field: "desc"},
            "track_total_hits": True,
            "aggs": {"lanes": {"terms": {"field": "lane"}, "aggs": {"weight": {"sum": {"field": "weight"}}}}},
        }
        index = writer.lane_indexes[lane]
        parameters = f"wait_for_writes={waits}&allow_partial_search_results={allows_partial}".lower()
        record = self.send_request("POST", f"/{index}/_search?{parameters}", json.dumps(body), token)
        description = {
            "index": index,
            "query": query,
            "sort": sort_field,
            "waits": waits,
            "is_final": is_final,
        }
        session = {"allows_partial": allows_partial, "session": writer.name if token else None}
        self.append_record({"kind": "search"} | description | session | record)
        return bool(record["status"] == 200)

    def run_reader(self, writer: Writer, interval_seconds: float) -> None:
        while not self.stop_event.wait(random.expovariate(1 / interval_seconds)):
            lane = random.randrange(len(writer.lane_indexes))
            if random.random() < 0.85:
                self.search_lanes(
                    writer, lane, random.randrange(len(self.queries)) if writer.group_size > 1 else 0
                )
                continue
            group = max(0, self.group_counts[writer.name] - int(random.paretovariate(0.3)))
            document_id = f"{writer.get_lane_name(lane)}-{group}-{random.randrange(writer.group_size)}"
            record = self.send_request("GET", f"/{writer.lane_indexes[lane]}/_doc/{document_id}", None)
            self.append_record({"kind": "get", "id": document_id} | record)

    def read_final_state(self, part: int, part_count: int) -> None:
        reads = [
            (writer, lane, query)
            for writer in WRITERS
            for lane in range(len(writer.lane_indexes))
            for query in range(len(self.queries) if writer.group_size > 1 else 1)
        ]
        for read in reads[part::part_count]:
            for _ in range(20):
                if self.search_lanes(*read, is_final=True):
                    break
                time.sleep(1)


def render_bulk(writer: Writer, batch: int, batch_ms: int, puts: list[int], deletes: list[int]) -> str:
    lines = []
    for lane, index in enumerate(writer.lane_indexes):
        lane_name = writer.get_lane_name(lane)
        for group in puts + deletes:
            action = "delete" if group in deletes else "index"
            for line in range(writer.group_size):
                lines.append(f'{{"{action}":{{"_index":"{index}","_id":"{lane_name}-{group}-{line}"}}}}')
                if action == "index":
                    document = create_document(writer, lane, group, line, batch, batch_ms)
                    lines.append(render_source(document, lane_name, batch))
    return "\n".join(lines) + "\n"


def main() -> None:
    recorder = Recorder(__doc__, WRITERS)
    readers = [(WRITERS[number % 4], 0.3) for number in range(BUSY_READER_COUNT)] + [
        (WRITERS[4], 0.5),
        (WRITERS[5], 0.3),
    ]
    run_threads(
        [threading.Thread(target=recorder.run_writer, args=(writer,)) for writer in WRITERS]
        + [threading.Thread(target=recorder.run_reader, args=reader) for reader in readers]
    )
    recorder.wait_for_final_read_file()
    run_threads([threading.Thread(target=recorder.read_final_state, args=(part, 24)) for part in range(24)])


if __name__ == "__main__":
    main()
