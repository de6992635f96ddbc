"""Shows that `check_features.py` accepts a correct record, and that each of its rules rejects a corrupted one."""

import json
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import pytest
import zstandard
from check_features import FeatureChecker
from feature_model import CONTROL_VALUE, REQUIRED_COUNTERS, SECRET_VALUE, get_target
from object_scanner import ObjectScanner
from workload_model import HISTOGRAM_INTERVAL_MS, Json, Writer, create_document, render_source

RUNS = Writer("runs", ("feature-runs",), 4, 1, 1, has_histograms=True)
WIDE = Writer("wide", ("feature-wide-0", "feature-wide-1"), 2, 1, 1)
BATCH_COUNT = 30
# Batch N is sent at N seconds, and adds group N. This one also deletes group 2.
DELETING_BATCH = 4
REDACTED_SOURCE = {"key": "a", "message": f"user={CONTROL_VALUE} password=-", "passes": "x", "version": 2}
STALE_REASON = {"type": "stale_view", "age_ms": 9_000}
Records = dict[str, Json]


def create_record(kind: str, sent: float, response: object, **members: object) -> Json:
    times = {"sent": sent, "received": sent + 0.1}
    options = {"query": 0, "waits": False, "is_final": False, "allows_partial": False, "session": None}
    return {"kind": kind, "status": 200, "path": "/", "response": response} | times | options | members


def create_response(writer: Writer, prefixes: list[int], reasons: list[Json] | None = None) -> Json:
    """The answer of a correct cluster in which lane i has the batches up to `prefixes[i]`."""
    lane_buckets, time_counts = [], Counter[int]()
    for lane, prefix in enumerate(prefixes):
        rows = [
            create_document(writer, lane, batch, line, batch, batch * 1_000)
            for batch in range(1, prefix + 1)
            for line in range(writer.group_size)
            if batch != 2 or prefix < DELETING_BATCH
        ]
        weight = {"value": sum(row.weight for row in rows)}
        lane_buckets.append({"key": writer.get_lane_name(lane), "doc_count": len(rows), "weight": weight})
        time_counts.update(row.timestamp_ms // HISTOGRAM_INTERVAL_MS * HISTOGRAM_INTERVAL_MS for row in rows)
    time_buckets = [{"key": key, "doc_count": count} for key, count in sorted(time_counts.items())]
    return {
        "timed_out": False,
        "_shards": {"failed": len(reasons or []), "failures": [{"reason": item} for item in reasons or []]},
        "hits": {"total": {"value": time_counts.total()}, "hits": []},
        "aggregations": {"lanes": {"buckets": lane_buckets}, "times": {"buckets": time_buckets}},
    }


def create_esql_response(prefixes: list[int]) -> Json:
    buckets = create_response(WIDE, prefixes)["aggregations"]["lanes"]["buckets"]
    return {"values": [[bucket["doc_count"], bucket["weight"]["value"], bucket["key"]] for bucket in buckets]}


def create_stale_response(prefix: int, age_ms: int) -> Json:
    return create_response(RUNS, [prefix], [STALE_REASON | {"age_ms": age_ms}])


def create_hit(batch: int) -> Json:
    source = render_source(create_document(WIDE, 1, batch, 0, batch, batch * 1_000), "widex1", batch)
    return {"_id": f"widex1-{batch}-0", "_source": json.loads(source)}


def create_correct_records() -> Records:
    """Returns each record by a name, in the order of the history."""
    records: Records = {"start": {"kind": "start", "start_ms": 0}}
    for writer in (RUNS, WIDE):
        for batch in range(1, BATCH_COUNT + 1):
            changes = {"puts": [batch], "deletes": [2] if batch == DELETING_BATCH else [], "is_retry": False}
            members = {"writer": writer.name, "batch": batch, "batch_ms": batch * 1_000} | changes
            records[f"{writer.name}-{batch}"] = create_record("write", batch, {"statuses": [201]}, **members)
        response = create_response(writer, [BATCH_COUNT] * len(writer.lane_indexes))
        records[f"{writer.name}-final"] = create_record(
            "aggregation", 40, response, index=get_target(writer), is_final=True
        )
    runs, wide = {"index": get_target(RUNS)}, {"index": get_target(WIDE)}
    stale = runs | {"allows_partial": True, "allows_stale": True, "reader_session": "0", "token_batch": 9}
    lookup = create_response(WIDE, []) | {"hits": {"hits": [create_hit(3)]}}
    versions = [[1, 2, 0, 2], [1, 3, 0, 3]]
    objects = {"1.log-0.blob": [CONTROL_VALUE], "2.data-0.blob": [CONTROL_VALUE]}
    pipeline = {"index": "feature-pipeline-0"}
    return records | {
        "shards": create_record("shards", 1, [{"index": index, "shard": "1"} for index in WIDE.lane_indexes]),
        "confirmed": create_record("stale", 10.5, create_response(RUNS, [10]), **stale),
        "stale": create_record("stale", 20.5, create_stale_response(12, 9_000), **stale),
        "later_stale": create_record("stale", 21.5, create_stale_response(12, 10_000), **stale),
        "cached": create_record("aggregation", 22.5, create_response(RUNS, [20]), **runs),
        "histogram": create_record("histogram", 22.5, create_response(RUNS, [20]), **runs),
        "wide": create_record("aggregation", 22.5, create_response(WIDE, [20, 20]), **wide),
        "esql": create_record("esql", 22.5, create_esql_response([20, 20]), **wide),
        "async": create_record("async", 22.5, {"response": create_response(WIDE, [20, 20])}, **wide),
        "lookup": create_record("lookup", 22.5, lookup, versions=versions, **wide),
        "change": create_record("change", 5, {}, version=2, **pipeline),
        "pipeline_write": create_record("pipeline_write", 6, {}, key="a", **pipeline),
        "pipeline_read": create_record("pipeline_read", 40, [dict(REDACTED_SOURCE)], **pipeline),
        "objects": create_record("objects", 7, None, count=2, matches=objects),
        "counters": create_record(
            "counters", 7, None, address="a", values=dict.fromkeys(REQUIRED_COUNTERS, 1)
        ),
    }


def list_broken_rules(records: Records) -> list[str]:
    checker = FeatureChecker(list(records.values()), [RUNS, WIDE])
    checker.check_records()
    return sorted(checker.violations)


def replace_members(name: str, **members: object) -> Callable[[Records], object]:
    return lambda records: records[name].update(members)


def replace_hits(*batches: int) -> Callable[[Records], object]:
    return lambda records: records["lookup"]["response"]["hits"].update(hits=list(map(create_hit, batches)))


def replace_stored_source(**members: object) -> Callable[[Records], object]:
    return replace_members("pipeline_read", response=[REDACTED_SOURCE | members])


def add_to_weight(name: str) -> Callable[[Records], object]:
    def corrupt_records(records: Records) -> None:
        records[name]["response"]["aggregations"]["lanes"]["buckets"][0]["weight"]["value"] += 1

    return corrupt_records


def move_row_to_next_bucket(records: Records) -> None:
    buckets = records["histogram"]["response"]["aggregations"]["times"]["buckets"]
    buckets[-2]["doc_count"] -= 1
    buckets[-1]["doc_count"] += 1


def read_other_index_behind_session(records: Records) -> None:
    first_index, second_index = WIDE.lane_indexes
    session = records["stale"] | {"reader_session": "1"}
    confirmed, stale = create_response(WIDE, [20]), create_response(WIDE, [1, 19], [STALE_REASON])
    del stale["aggregations"]["lanes"]["buckets"][0]
    records["first"] = session | {"index": first_index, "response": confirmed}
    records["second"] = session | {"index": second_index, "response": stale, "sent": 21, "received": 21.1}


CORRUPTIONS: list[tuple[str, Callable[[Records], object]]] = [
    ("ExactPrefix", add_to_weight("cached")),
    ("ExactPrefix", add_to_weight("wide")),
    ("ExactPrefix", move_row_to_next_bucket),
    ("ExactPrefix", lambda records: records["esql"]["response"]["values"][0].__setitem__(0, 1)),
    ("Freshness", replace_members("cached", response=create_response(RUNS, [16]))),
    ("Freshness", replace_members("esql", response=create_esql_response([16, 16]))),
    ("Freshness", replace_members("async", response={"response": create_response(WIDE, [16, 16])})),
    # A stale result without its label.
    ("Freshness", replace_members("stale", response=create_response(RUNS, [12]))),
    ("ConsistentCommit", replace_members("wide", response=create_response(WIDE, [20, 19]))),
    ("ConsistentCommit", replace_members("esql", response=create_esql_response([19, 20]))),
    ("HitsMatchQuery", lambda records: records["histogram"]["response"]["hits"]["total"].update(value=1)),
    ("Session", replace_members("wide", token_batch=21)),
    (
        "PartialIsOptIn",
        lambda records: records.update(
            partial=records["cached"] | {"response": create_response(RUNS, [1], [{"type": "timeout"}])}
        ),
    ),
    ("LookupIsComplete", replace_hits()),
    ("HitIsLive", replace_hits(2, 3)),
    ("HitsMatchQuery", replace_hits(3, 3)),
    ("HitsMatchQuery", replace_hits(3, 5)),
    ("StaleIsOptIn", replace_members("stale", allows_stale=False)),
    ("StaleViewIsConsistent", add_to_weight("stale")),
    ("StaleAgeIsTrue", replace_members("stale", response=create_stale_response(12, 1_000))),
    ("Session", replace_members("later_stale", response=create_stale_response(11, 10_000))),
    ("Session", replace_members("stale", response=create_stale_response(9, 12_000))),
    ("Session", read_other_index_behind_session),
    ("PipelineChangeApplies", replace_stored_source(version=1)),
    ("PipelineRunsOnce", replace_stored_source(passes="xx")),
    ("PipelineRunsOnce", replace_stored_source(message=f"user={CONTROL_VALUE} password={SECRET_VALUE}")),
    ("PipelineWriteIsStoredOnce", replace_members("pipeline_read", response=[REDACTED_SOURCE] * 2)),
    ("PipelineWriteIsStoredOnce", replace_members("pipeline_write", status=429)),
    (
        "PipelineWriteIsStoredOnce",
        lambda records: records.update(lost=records["pipeline_write"] | {"key": "b"}),
    ),
    (
        "SecretIsInNoObject",
        lambda records: records["objects"]["matches"].update({"3.log-1.blob": [SECRET_VALUE]}),
    ),
    ("ErrorStatus", lambda records: records.update(failure=records["esql"] | {"status": 500})),
    ("MechanismWasUsed", lambda records: records["counters"]["values"].update(dunlin_search_runs_total=0)),
    ("MechanismWasUsed", replace_members("objects", matches={})),
]


def test_correct_record_breaks_no_rule() -> None:
    assert list_broken_rules(create_correct_records()) == []


@pytest.mark.parametrize(
    ("expected_rule", "corrupt_records"), CORRUPTIONS, ids=[rule for rule, _ in CORRUPTIONS]
)
def test_corrupted_record_breaks_only_its_rule(
    expected_rule: str, corrupt_records: Callable[[Records], object]
) -> None:
    records = create_correct_records()
    corrupt_records(records)
    assert list_broken_rules(records) == [expected_rule]


def test_scanner_finds_a_value_in_nested_frames(tmp_path: Path) -> None:
    object_directory = tmp_path / "run" / "blob" / "objects"
    object_directory.mkdir(parents=True)
    text = "".join(f"line {number} " for number in range(2_000)) + SECRET_VALUE
    content = b"header" + zstandard.compress(b"a" * 99 + zstandard.compress(text.encode())) + b"footer"
    assert SECRET_VALUE[:12].encode() not in content
    (object_directory / "1.log-0.blob").write_bytes(content)
    scanner = ObjectScanner(tmp_path, [SECRET_VALUE, CONTROL_VALUE])
    assert scanner.scan_new_objects() == {"1.log-0.blob": [SECRET_VALUE]}
    assert scanner.scan_new_objects() == {}
