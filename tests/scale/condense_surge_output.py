#!/usr/bin/env python3
"""Condenses one machine's output of run_surge_machine.py to about 100 KB, also while the run continues.

Usage: condense_surge_output.py OUTPUT_DIRECTORY FILE.json.xz
"""

import json
import lzma
import math
import random
import re
import sys
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path
from typing import Any

# Every metric is kept at these seconds, and SAMPLED_METRICS at all others.
PERIOD_BOUNDARIES_S = (-30, 0, 60, 120, 180, 210, 265, 300, 355, 415)
SAMPLED_METRICS = re.compile(
    r"dunlin_(answered_searches|process_cpu_seconds|process_resident_bytes|fill_(peer|owner|store)_bytes"
    r"|indexer_operations)(_total)?$"
)
MAX_SEARCH_COUNT, MAX_EVENT_KIND_COUNT, MAX_PROFILE_ROW_COUNT = 1_500, 25, 1_000
MAX_NARROW_INDEX_COUNT, MAX_RANGE_SECONDS = 50, 3_700
PROBE_BUCKETS_PER_DOUBLING = 4


def read_lines(path: Path) -> list[str]:
    return path.read_text(errors="replace").splitlines() if path.exists() else []


def round_value(value: float) -> float:
    return round(value) if abs(value) >= 1e4 else round(value, 2)


def read_metrics(directory: Path) -> dict[str, dict[str, dict[str, float]]]:
    """By port, series and second."""
    metrics: dict[str, Any] = defaultdict(lambda: defaultdict(dict))
    for path in sorted(directory.glob("metrics_*.txt"), key=lambda path: int(path.stem.split("_")[2])):
        _, port, second = path.stem.split("_")
        totals: dict[str, float] = defaultdict(float)
        for series, value in (line.rsplit(" ", 1) for line in read_lines(path)):
            if "_bucket{" not in series and (
                int(second) in PERIOD_BOUNDARIES_S or SAMPLED_METRICS.match(series)
            ):
                totals[re.sub(r',segment="\w+"', "", series.removeprefix("dunlin_"))] += float(value)
        for series, total in totals.items():
            metrics[port][series][second] = round_value(total)
    return metrics


def read_logs(directory: Path, start_at: float, time_scale: float) -> dict[str, Any]:
    """Returns a sample of the slow searches, and the most frequent other events."""
    searches = []
    events: dict[str, Any] = {}
    # By port and second: the searches of up to MAX_NARROW_INDEX_COUNT indexes that took over 1 s.
    late_counts: dict[str, Counter[int]] = defaultdict(Counter)
    for path in directory.glob("9*.log"):
        for line in read_lines(path):
            try:
                record = json.loads(line)
                fields, log_time = record["fields"], datetime.fromisoformat(record["timestamp"]).timestamp()
            except (ValueError, KeyError, TypeError):
                fields, log_time = {"message": line[:300]}, start_at
            second = int((log_time - start_at - float(fields.get("total_ms", 0)) / 1e3) / time_scale)
            if fields.get("message") != "slow search":
                signature = re.sub(r"\w*\d\w*", "N", f"{fields.get('message')} {fields.get('error', '')}")[
                    :120
                ]
                event = events.setdefault(signature, {"example": str(fields)[:400], "counts": Counter()})
                event["counts"][second // 30 * 30] += 1
            elif fields["range_seconds"] <= MAX_RANGE_SECONDS:
                ignored = ("message", "query", "api_key_id", "opaque_id")
                search = {name: value for name, value in fields.items() if value and name not in ignored}
                searches.append({"time": second, **search})
                if fields["index_count"] <= MAX_NARROW_INDEX_COUNT and fields["total_ms"] > 1_000:
                    late_counts[path.stem][second // 5 * 5] += 1
    sample = random.sample(searches, min(len(searches), MAX_SEARCH_COUNT))
    names = sorted({name for search in sample for name in search})
    sample.sort(key=lambda search: search["time"])
    frequent_events = sorted(events.items(), key=lambda item: -item[1]["counts"].total())
    return {
        "search_weight": len(searches) / max(1, len(sample)),
        "search_columns": {name: [search.get(name, 0) for search in sample] for name in names},
        "late_counts": late_counts,
        "events": dict(frequent_events[:MAX_EVENT_KIND_COUNT]),
    }


def count_round_trips(directory: Path) -> dict[int, Counter[float]]:
    """By the period's first second, and the upper bound of the round trip in ms."""
    counts: dict[int, Counter[float]] = defaultdict(Counter)
    for second, delay_ms in (map(float, line.split()) for line in read_lines(directory / "probe.txt")[:-1]):
        start_s = max((start_s for start_s in PERIOD_BOUNDARIES_S if start_s <= second), default=-60)
        bucket = math.ceil(math.log2(max(delay_ms, 0.1)) * PROBE_BUCKETS_PER_DOUBLING)
        counts[start_s][round(2 ** (bucket / PROBE_BUCKETS_PER_DOUBLING), 1)] += 1
    return counts


def main() -> None:
    directory, output_path = map(Path, sys.argv[1:])
    summary = json.loads((directory / "machine.json").read_text())
    samples = [json.loads(line) for line in read_lines(directory / "machine.ndjson")]
    summary["samples"] = {name: [round_value(sample[name]) for sample in samples] for name in samples[0]}
    summary |= read_logs(directory, summary["start_at"], summary["time_scale"])
    summary |= {"metrics": read_metrics(directory), "round_trips": count_round_trips(directory)}
    rows = [line.split("|", 4) for line in read_lines(directory / "profile.txt") if line[:1] not in "#"]
    rows = [[cell.strip()[:160] for cell in row[1:]] for row in rows if len(row) == 5]
    summary["profile"] = rows[:MAX_PROFILE_ROW_COUNT]
    output_path.write_bytes(lzma.compress(json.dumps(summary, separators=(",", ":")).encode()))


if __name__ == "__main__":
    main()
