"""Checks a record of `record_history.py`. The exit status is 1 if it breaks a rule."""

import json
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from itertools import accumulate
from pathlib import Path

from workload_model import (
    WRITERS,
    Document,
    Json,
    Writer,
    compute_bucket_weight,
    create_document,
    list_queries,
    render_source,
)

VISIBILITY_DELAY_SECONDS = 5
# Per query, the count and the sum of `weight`. With `has_histograms`, then the same for `compute_bucket_weight`.
Totals = list[tuple[int, int]]


class WriterHistory:
    """Batches are numbered from 1, and prefix N is the state after batch N."""

    def __init__(self, writer: Writer, attempts: list[Json]) -> None:
        self.writer = writer
        self.batches = list({attempt["batch"]: attempt for attempt in attempts}.values())
        sent_times = {
            attempt["batch"]: attempt["sent"] for attempt in reversed(attempts) if attempt["status"] != 429
        }
        self.sent_times = sorted(sent_times.values())
        acknowledged = [attempt for attempt in attempts if attempt["status"] == 200]
        self.acknowledged_times = [attempt["received"] for attempt in acknowledged]
        self.refreshes = [
            (attempt["received"], attempt["batch"]) for attempt in acknowledged if attempt["waits"]
        ]
        # Per group, each batch that changed it and whether that batch deleted it.
        self.changes: dict[int, list[tuple[int, bool]]] = defaultdict(list)
        for batch in self.batches:
            for group in batch["puts"] + batch["deletes"]:
                self.changes[group].append((batch["batch"], group in batch["deletes"]))

    def get_revision(self, group: int, prefix: int) -> int | None:
        """Returns the batch whose version of `group` is live after `prefix`."""
        batch, is_deletion = max(
            (change for change in self.changes[group] if change[0] <= prefix), default=(0, True)
        )
        return None if is_deletion else batch

    def get_document(self, lane: int, group: int, line: int, batch: int) -> Document:
        return create_document(self.writer, lane, group, line, batch, self.batches[batch - 1]["batch_ms"])

    def compute_prefix_totals(self, start_ms: int) -> list[list[Totals]]:
        """Returns the totals of each lane after each prefix."""
        predicates = [predicate for _, predicate in list_queries(start_ms)][
            : None if self.writer.group_size > 1 else 1
        ]
        lanes = []
        for lane in range(len(self.writer.lane_indexes)):
            live_groups: dict[int, Totals] = {}
            prefixes = [[(0, 0)] * len(predicates) * (1 + self.writer.has_histograms)]
            for batch in self.batches:
                terms = [(-1, live_groups.pop(group, [])) for group in batch["puts"] + batch["deletes"]]
                for group in batch["puts"]:
                    rows = [
                        self.get_document(lane, group, line, batch["batch"])
                        for line in range(self.writer.group_size)
                    ]
                    selections = [[row for row in rows if predicate(row)] for predicate in predicates]
                    weights = [[row.weight for row in selection] for selection in selections]
                    if self.writer.has_histograms:
                        weights += [
                            [compute_bucket_weight(row.timestamp_ms) for row in selection]
                            for selection in selections
                        ]
                    live_groups[group] = [(len(matches), sum(matches)) for matches in weights]
                    terms.append((1, live_groups[group]))
                totals = list(prefixes[-1])
                for sign, term in terms:
                    for query, (count, weight) in enumerate(term):
                        totals[query] = (totals[query][0] + sign * count, totals[query][1] + sign * weight)
                prefixes.append(totals)
            lanes.append(prefixes)
        return lanes


class Checker:
    def __init__(self, records: list[Json], writers: list[Writer]) -> None:
        self.records = records
        self.queries = list_queries(records[0]["start_ms"])
        self.violations: dict[str, list[str]] = defaultdict(list)
        histories = [
            WriterHistory(writer, [r for r in records if r.get("writer") == writer.name])
            for writer in writers
        ]
        with ProcessPoolExecutor(len(histories)) as pool:
            all_totals = list(
                pool.map(
                    WriterHistory.compute_prefix_totals, histories, [records[0]["start_ms"]] * len(histories)
                )
            )
        self.lanes: dict[str, tuple[WriterHistory, int, list[Totals]]] = {}
        self.lanes_by_index: dict[str, list[str]] = defaultdict(list)
        for history, lane_totals in zip(histories, all_totals, strict=True):
            for lane, index in enumerate(history.writer.lane_indexes):
                self.lanes[history.writer.get_lane_name(lane)] = (history, lane, lane_totals[lane])
                self.lanes_by_index[index].append(history.writer.get_lane_name(lane))
        # Per lane, each complete search and the lowest and highest prefix that it may show.
        self.observations: dict[str, list[tuple[Json, int, int]]] = defaultdict(list)

    def add_violation(self, rule: str, record: Json, problem: str) -> None:
        seconds = record["sent"] - self.records[1]["sent"]
        self.violations[rule].append(f"at {seconds:.3f} s: {problem}: {json.dumps(record)[:700]}")

    def check_source(self, record: Json, hit: Json, prefixes: range) -> Document | None:
        """Checks that `hit` is the live version of its id after one of `prefixes`."""
        lane_name, group, line = hit["_id"].split("-")
        history, lane, _ = self.lanes[lane_name]
        batch = hit.get("_source", {}).get("batch")
        if all(history.get_revision(int(group), prefix) != batch for prefix in prefixes):
            self.add_violation(
                "GetIsCurrent" if record["kind"] == "get" else "HitIsLive", record, f"{batch} {prefixes}"
            )
        elif batch is not None:
            document = history.get_document(lane, int(group), int(line), batch)
            if json.loads(render_source(document, lane_name, batch)) == hit["_source"]:
                return document
            self.add_violation("SourceIsUnchanged", record, hit["_id"])
        return None

    def check_get(self, record: Json) -> None:
        history = self.lanes[record["id"].split("-")[0]][0]
        lowest = bisect_left(history.acknowledged_times, record["sent"])
        highest = bisect_left(history.sent_times, record["received"])
        self.check_source(record, record["response"] | {"_id": record["id"]}, range(lowest, highest + 1))

    def check_search(self, record: Json) -> None:
        response = record["response"]
        if response["timed_out"] or response["_shards"]["failed"]:
            if not record["allows_partial"]:
                self.add_violation("PartialIsOptIn", record, "partial result")
            return
        buckets = response["aggregations"]["lanes"]["buckets"]
        shown = {bucket["key"]: (bucket["doc_count"], bucket["weight"]["value"]) for bucket in buckets}
        if ranges := self.check_lanes(record, shown, record["query"]):
            self.check_hits(record, sum(count for count, _ in shown.values()), ranges)

    def get_shard(self, lane_name: str) -> str:
        """Lanes with equal results are on one shard."""
        history, lane, _ = self.lanes[lane_name]
        return history.writer.lane_indexes[lane]

    def check_lanes(
        self, record: Json, shown: dict[str, tuple[int, int]], total_index: int
    ) -> dict[str, range]:
        """Returns the prefixes that each lane of a complete result may show, or nothing if a lane shows none."""
        sent = record["sent"]
        ranges: dict[str, range] = {}
        for lane_name in self.lanes_by_index[record["index"]]:
            history, _, totals = self.lanes[lane_name]
            highest, actual = (
                bisect_left(history.sent_times, record["received"]),
                shown.get(lane_name, (0, 0)),
            )
            matches = []
            for prefix in range(highest, -1, -1):
                if totals[prefix][total_index] == actual:
                    matches.append(prefix)
                elif matches and prefix < highest - 500:
                    break
            if not matches:
                self.add_violation(
                    "ExactPrefix",
                    record,
                    f"{lane_name} shows {actual}; prefix {highest} has {totals[highest][total_index]}",
                )
                return {}
            ranges[lane_name] = range(matches[-1], matches[0] + 1)
            acknowledged = bisect_left(history.acknowledged_times, sent)
            minimums = {
                "Durability": acknowledged * record["is_final"],
                "Freshness": bisect_left(history.acknowledged_times, sent - VISIBILITY_DELAY_SECONDS),
                "WaitForWrites": acknowledged * record["waits"],
                "RefreshWaitFor": max((batch for time, batch in history.refreshes if time < sent), default=0),
                "Session": acknowledged * (record["session"] == history.writer.name),
            }
            for rule in (rule for rule, minimum in minimums.items() if matches[0] < minimum):
                self.add_violation(
                    rule, record, f"{lane_name} shows prefix {matches[0]}, expected {minimums[rule]}"
                )
            self.observations[lane_name].append((record, matches[-1], matches[0]))
        newest_times: dict[str, float] = defaultdict(float)
        for lane_name, prefixes in ranges.items():
            if prefixes.start:
                shard, sent_times = self.get_shard(lane_name), self.lanes[lane_name][0].sent_times
                newest_times[shard] = max(newest_times[shard], sent_times[prefixes.start - 1])
        for lane_name, prefixes in ranges.items():
            newest_time = newest_times[self.get_shard(lane_name)]
            if prefixes[-1] < bisect_left(self.lanes[lane_name][0].acknowledged_times, newest_time):
                self.add_violation(
                    "ConsistentCommit", record, f"{lane_name} is behind another lane of its shard"
                )
        return ranges

    def check_hits(self, record: Json, total: int, ranges: dict[str, range]) -> None:
        hits = record["response"]["hits"]
        keys = [hit["_source"][record["sort"]] for hit in hits["hits"]]
        id_count = len({hit["_id"] for hit in hits["hits"]})
        if hits["total"]["value"] != total or id_count != min(total, 3) or keys != sorted(keys, reverse=True):
            self.add_violation("HitsMatchQuery", record, "wrong total, hit count or order")
        for hit in hits["hits"]:
            document = self.check_source(record, hit, ranges[hit["_id"].split("-")[0]])
            if document and not self.queries[record["query"]][1](document):
                self.add_violation("HitsMatchQuery", record, f"{hit['_id']} does not match")

    def check_record(self, record: Json) -> None:
        status = record["status"]
        if status == 404 and record["kind"] != "write" and "error" in record["response"]:
            lane_names = self.lanes_by_index[record["path"].split("/")[1]]
            times = [time for name in lane_names for time in self.lanes[name][0].acknowledged_times[:1]]
            if any(time < record["sent"] for time in times):
                self.add_violation("IndexExists", record, "status 404")
        elif record["kind"] == "get" and status in (200, 404):
            self.check_get(record)
        elif record["kind"] == "search" and status == 200:
            self.check_search(record)
        elif status == 200:
            if not set(record["response"]["statuses"]) <= (
                {200, 201, 404} if record["is_retry"] else {200, 201}
            ):
                self.add_violation("ErrorStatus", record, "an item failed")
        elif status not in (0, 429, 503):
            self.add_violation("ErrorStatus", record, f"status {status}")

    def check_records(self) -> None:
        for record in self.records[1:]:
            self.check_record(record)
        for lane_name in self.lanes:
            observations = sorted(
                self.observations[lane_name], key=lambda observation: observation[0]["received"]
            )
            times = [record["received"] for record, _, _ in observations]
            minimums = [0, *accumulate((lowest for _, lowest, _ in observations), max)]
            for record, _, highest in observations:
                if highest < minimums[bisect_left(times, record["sent"])]:
                    self.add_violation("MonotonicReads", record, f"{lane_name} went back to prefix {highest}")
            if not any(record["is_final"] for record, _, _ in observations):
                self.violations["FinalReadIsComplete"].append(f"{lane_name} has no correct final read")


def read_records(path: str) -> list[Json]:
    with Path(path).open() as lines:
        return [json.loads(line) for line in lines]


def exit_with_report(checker: Checker) -> None:
    print(
        "Requests:",
        sorted(Counter((record["kind"], record["status"]) for record in checker.records[1:]).items()),
    )
    row_counts: Counter[str] = Counter()
    for history, _, totals in checker.lanes.values():
        row_counts[history.writer.name] += totals[-1][0][0]
    print("Live rows:", dict(row_counts))
    for rule, problems in checker.violations.items():
        print(f"VIOLATION of {rule}, {len(problems)} times:", *problems[:3], sep="\n- ")
    print("A rule was broken." if checker.violations else "No rule was broken.")
    sys.exit(bool(checker.violations))


def main() -> None:
    checker = Checker(read_records(sys.argv[1]), WRITERS)
    checker.check_records()
    exit_with_report(checker)


if __name__ == "__main__":
    main()
