"""Checks a record of `record_features.py`. The exit status is 1 if it breaks a rule, or leaves a mechanism unused.

A complete result of any kind must meet every rule of `check_history.py`, so an unlabelled stale one breaks `Freshness`.
"""

import sys
from bisect import bisect_left
from collections import Counter, defaultdict

from check_history import VISIBILITY_DELAY_SECONDS, Checker, WriterHistory, exit_with_report, read_records
from feature_model import CONTROL_VALUE, FEATURE_WRITERS, REQUIRED_COUNTERS, SECRET_VALUE, get_target
from workload_model import Json, Writer, compute_bucket_weight

AGGREGATION_KINDS = ("aggregation", "histogram", "esql", "async", "stale")
REQUIRED_EVIDENCE = [
    *REQUIRED_COUNTERS,
    *(f"complete {kind} results" for kind in AGGREGATION_KINDS),
    "trace ids that had to be found",
    "trace ids that had to be absent",
    "shards with several indexes in one result",
    "exact stale views",
    "exact stale views in a session",
    "documents from pipelines",
    "log objects with the control value",
    "data objects with the control value",
]


def parse_lane_buckets(response: Json) -> dict[str, tuple[int, int]]:
    buckets = response["aggregations"]["lanes"]["buckets"]
    return {bucket["key"]: (bucket["doc_count"], bucket["weight"]["value"]) for bucket in buckets}


def is_labelled_partial(response: Json) -> bool:
    return bool(response["timed_out"] or response["_shards"]["failed"])


class FeatureChecker(Checker):
    def __init__(self, records: list[Json], writers: list[Writer]) -> None:
        super().__init__(records, writers)
        self.evidence_counts: Counter[str] = Counter()
        for writer in writers:
            lane_names = [writer.get_lane_name(lane) for lane in range(len(writer.lane_indexes))]
            self.lanes_by_index[get_target(writer)] = lane_names
        self.shards_by_index: dict[str, set[str]] = defaultdict(set)
        for record in self.list_successes("shards"):
            for row in record["response"]:
                self.shards_by_index[row["index"]].add(str(row["shard"]))
        # Per reader session and lane or shard, the lowest prefix that its reads so far may have shown.
        self.session_prefixes: dict[tuple[str, str], int] = defaultdict(int)

    def list_successes(self, kind: str) -> list[Json]:
        return [
            record for record in self.records if record["kind"] == kind and record["status"] in (200, 201)
        ]

    def get_shard(self, lane_name: str) -> str:
        index = super().get_shard(lane_name)
        shards = self.shards_by_index[index]
        return next(iter(shards)) if len(shards) == 1 else index

    def check_session(self, record: Json, lane_name: str, prefixes: range, *, is_stale: bool) -> None:
        """A confirmed view advances a session for its whole shard, and a stale one for its index."""
        session, minimum = record.get("reader_session"), record.get("token_batch", 0)
        if session:
            lane_key, shard_key = (session, lane_name), (session, self.get_shard(lane_name))
            minimum = max(minimum, self.session_prefixes[lane_key], self.session_prefixes[shard_key])
            self.session_prefixes[lane_key if is_stale else shard_key] = max(minimum, prefixes.start)
        if prefixes[-1] < minimum:
            self.add_violation(
                "Session", record, f"{lane_name} shows prefix {prefixes[-1]}, expected {minimum}"
            )

    def check_aggregation(self, record: Json) -> None:
        response, total_index = record["response"], record["query"]
        response = response["response"] if record["kind"] == "async" else response
        lane_names = self.lanes_by_index[record["index"]]
        if record["kind"] == "esql":
            shown = {lane_name: (row_count, weight) for row_count, weight, lane_name in response["values"]}
        elif is_labelled_partial(response):
            return self.check_labelled_result(record, response)
        else:
            if record["kind"] == "histogram":
                buckets = response["aggregations"]["times"]["buckets"]
                checksum = sum(
                    bucket["doc_count"] * compute_bucket_weight(bucket["key"]) for bucket in buckets
                )
                shown = {lane_names[0]: (sum(bucket["doc_count"] for bucket in buckets), checksum)}
                total_index += len(self.queries)
            else:
                shown = parse_lane_buckets(response)
            if response["hits"]["total"]["value"] != sum(row_count for row_count, _ in shown.values()):
                self.add_violation("HitsMatchQuery", record, "the buckets do not sum to the total")
        if unexpected_lanes := shown.keys() - set(lane_names):
            self.add_violation("HitsMatchQuery", record, f"lanes of other indexes: {unexpected_lanes}")
        self.evidence_counts[f"complete {record['kind']} results"] += 1
        ranges_by_shard: dict[str, list[range]] = defaultdict(list)
        for lane_name, prefixes in self.check_lanes(record, shown, total_index).items():
            self.check_session(record, lane_name, prefixes, is_stale=False)
            ranges_by_shard[self.get_shard(lane_name)].append(prefixes)
        # A batch is one log record on each shard, so it becomes visible in all of that shard's indexes at once.
        for shard, ranges in ranges_by_shard.items():
            self.evidence_counts["shards with several indexes in one result"] += len(ranges) > 1
            if max(prefixes.start for prefixes in ranges) > min(prefixes[-1] for prefixes in ranges):
                self.add_violation(
                    "ConsistentCommit", record, f"indexes of shard {shard} differ: {set(ranges)}"
                )

    def check_labelled_result(self, record: Json, response: Json) -> None:
        reasons = [failure["reason"] for failure in response["_shards"].get("failures", [])]
        ages_ms = [reason["age_ms"] for reason in reasons if reason["type"] == "stale_view"]
        if not record["allows_partial"]:
            self.add_violation("PartialIsOptIn", record, "partial result")
        if ages_ms and not record.get("allows_stale"):
            self.add_violation("StaleIsOptIn", record, "stale result")
        # With any other failure, the result may lack any segment.
        is_exact = len(ages_ms) == len(reasons) > 0 and not response["timed_out"]
        self.evidence_counts["results with omitted shards or segments"] += not is_exact
        if not is_exact or record["kind"] != "stale":
            return
        shown = parse_lane_buckets(response)
        for lane_name in self.lanes_by_index[record["index"]]:
            history, _, totals = self.lanes[lane_name]
            highest, actual = (
                bisect_left(history.sent_times, record["received"]),
                shown.get(lane_name, (0, 0)),
            )
            prefix = next((prefix for prefix in range(highest, -1, -1) if totals[prefix][0] == actual), None)
            if prefix is None:
                return self.add_violation("StaleViewIsConsistent", record, f"{lane_name} shows {actual}")
            confirmation_time = record["sent"] - max(ages_ms) / 1e3
            minimum = bisect_left(history.acknowledged_times, confirmation_time - VISIBILITY_DELAY_SECONDS)
            if prefix < minimum:
                self.add_violation(
                    "StaleAgeIsTrue", record, f"{lane_name} shows prefix {prefix}, expected {minimum}"
                )
            self.check_session(record, lane_name, range(prefix, prefix + 1), is_stale=True)
        self.evidence_counts["exact stale views"] += 1
        self.evidence_counts["exact stale views in a session"] += "reader_session" in record

    def list_allowed_prefixes(self, record: Json, history: WriterHistory) -> range:
        delay_seconds = 0 if record["waits"] or record["is_final"] else VISIBILITY_DELAY_SECONDS
        lowest = bisect_left(history.acknowledged_times, record["sent"] - delay_seconds)
        highest = bisect_left(history.sent_times, record["received"])
        return range(max(lowest, record.get("token_batch", 0)), highest + 1)

    def check_lookup(self, record: Json) -> None:
        if is_labelled_partial(record["response"]):
            return self.check_labelled_result(record, record["response"])
        history = self.lanes[self.lanes_by_index[record["index"]][0]][0]
        prefixes, hits = self.list_allowed_prefixes(record, history), record["response"]["hits"]["hits"]
        found = [(hit["_id"], hit["_source"]["batch"]) for hit in hits]
        requested = set()
        for lane, group, line, batch in record["versions"]:
            version = (f"{history.writer.get_lane_name(lane)}-{group}-{line}", batch)
            requested.add(version)
            is_live = [history.get_revision(group, prefix) == batch for prefix in prefixes]
            self.evidence_counts["trace ids that had to be found"] += all(is_live)
            self.evidence_counts["trace ids that had to be absent"] += not any(is_live)
            if all(is_live) and version not in found:
                self.add_violation("LookupIsComplete", record, f"{version} is missing")
        if len(set(found)) < len(found) or not requested >= set(found):
            self.add_violation("HitsMatchQuery", record, "a hit is repeated or has another trace id")
        for hit in hits:
            self.check_source(record, hit, prefixes)

    def check_pipelines(self) -> None:
        changes = [record for record in self.records if record["kind"] == "change"]
        sources: dict[str, list[Json]] = defaultdict(list)
        for record in self.list_successes("pipeline_read"):
            for source in record["response"]:
                sources[source["key"]].append(source)
        for record in (record for record in self.records if record["kind"] == "pipeline_write"):
            stored, is_acknowledged = sources[record["key"]], record["status"] in (200, 201)
            if len(stored) > (record["status"] != 429) or len(stored) < is_acknowledged:
                self.add_violation("PipelineWriteIsStoredOnce", record, f"{len(stored)} documents")
            index_changes = [change for change in changes if change["index"] == record["index"]]
            acknowledged = [change for change in index_changes if change["status"] == 200]
            minimum = max(
                (change["version"] for change in acknowledged if change["received"] < record["sent"]),
                default=1,
            )
            for source in stored:
                self.evidence_counts["documents from pipelines"] += 1
                if source.get("version", 0) < minimum:
                    self.add_violation(
                        "PipelineChangeApplies", record, f"{source}, expected version {minimum}"
                    )
                if source.get("passes") != "x" or source["message"] != f"user={CONTROL_VALUE} password=-":
                    self.add_violation("PipelineRunsOnce", record, str(source))

    def check_objects(self) -> None:
        for record in self.list_successes("objects"):
            self.evidence_counts["scanned objects"] += record["count"]
            for name, values in record["matches"].items():
                if SECRET_VALUE in values:
                    self.add_violation("SecretIsInNoObject", record, name)
                kind = "log" if ".log-" in name else "data"
                self.evidence_counts[f"{kind} objects with the control value"] += CONTROL_VALUE in values

    def sum_counters(self) -> None:
        """A counter that falls belongs to a restarted node."""
        previous_values: Counter[tuple[str, str]] = Counter()
        for record in self.list_successes("counters"):
            for name, value in record["values"].items():
                previous = previous_values[record["address"], name]
                self.evidence_counts[name] += value - previous if value >= previous else value
                previous_values[record["address"], name] = value

    def check_record(self, record: Json) -> None:
        kind, status = record["kind"], record["status"]
        if kind in ("write", "search"):
            super().check_record(record)
        elif status == 200 and kind in AGGREGATION_KINDS:
            self.check_aggregation(record)
        elif status == 200 and kind == "lookup":
            self.check_lookup(record)
        elif status not in (0, 200, 201, 429, 503):
            # An async search ends with its node. A repeated creation of an index finds the first attempt's.
            is_lost_search = (
                kind == "async" and status == 404 and record["path"].startswith("/_async_search/")
            )
            is_repeated_creation = kind == "change" and "resource_already_exists" in str(record["response"])
            if not is_lost_search and not is_repeated_creation:
                self.add_violation("ErrorStatus", record, f"status {status}")

    def check_records(self) -> None:
        super().check_records()
        self.check_pipelines()
        self.check_objects()
        self.sum_counters()
        for name in (name for name in REQUIRED_EVIDENCE if not self.evidence_counts[name]):
            self.violations["MechanismWasUsed"].append(f"the record has no {name}")


def main() -> None:
    checker = FeatureChecker(read_records(sys.argv[1]), FEATURE_WRITERS)
    checker.check_records()
    print(
        "Evidence:",
        *(f"{name}: {count}" for name, count in sorted(checker.evidence_counts.items())),
        sep="\n- ",
    )
    exit_with_report(checker)


if __name__ == "__main__":
    main()
