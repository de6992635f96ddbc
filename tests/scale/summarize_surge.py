#!/usr/bin/env python3
"""Shows where the time went in a surge on separate machines, by period. See journal/where-time-goes.md.

Usage: summarize_surge.py FILE.json.xz..., with each machine's file from condense_surge_output.py.
"""

import json
import lzma
import re
import sys
from collections import defaultdict
from collections.abc import Iterable
from itertools import accumulate
from pathlib import Path
from typing import Any

from condense_surge_output import MAX_NARROW_INDEX_COUNT

PERIODS = {
    "before any search": (-30, 0),
    "empty caches": (0, 60),
    "ramp, first half": (60, 120),
    "ramp, second half": (120, 180),
    "plateau": (210, 265),
    "hot services change": (265, 300),
    "late plateau": (300, 355),
    "scale-in": (355, 415),
}
# The role whose searchers must finish each transition, its start, and the end of the examined period.
TRANSITIONS = {
    "empty caches": ("searcher", 0, 180),
    "scale-out": ("surge-searcher", 60, 265),
    "hot services change": ("searcher", 270, 355),
    "scale-in": ("searcher", 360, 420),
}
ROOT_PHASES = ("view", "queue", "pool_queue", "cpu", "load", "leaves", "fetch")
LEAF_PHASES = ("view", "queue", "pool_queue", "cpu", "load", "transit", "hedge", "unanswered")
SOURCES = ("disk", "peer", "owner", "store")
CPU_STATES = ("user", "background", "kernel", "idle", "stolen")
QUANTILES = (0.5, 0.9, 1.0)

Totals = dict[str, float]


def sum_pairs(pairs: Iterable[tuple[str, float]]) -> Totals:
    totals: Totals = defaultdict(float)
    for name, value in pairs:
        totals[name] += value
    return totals


def get_quantile(values: list[float], quantile: float) -> float:
    return sorted(values)[min(len(values) - 1, int(quantile * len(values)))]


def print_values(title: str, totals: Totals, divisor: float = 1.0, limit: int = 14) -> None:
    largest = sorted(totals.items(), key=lambda item: -item[1])[:limit]
    if text := ", ".join(f"{name} {value / divisor:.4g}" for name, value in largest if value > 0):
        print(f"{title}: {text}")


def print_shares(title: str, totals: Totals, limit: int = 10) -> None:
    print_values(f"{title}, %", totals, sum(totals.values()) / 100, limit)


def format_spread(values: list[float]) -> str:
    return " / ".join(f"{get_quantile(values, quantile):.3g}" for quantile in QUANTILES)


class Machine:
    def __init__(self, path: str) -> None:
        self.summary: dict[str, Any] = json.loads(lzma.decompress(Path(path).read_bytes()))
        self.role: str = self.summary["role"]
        samples, columns = self.summary["samples"], self.summary["search_columns"]
        rows = (dict(zip(samples, row, strict=True)) for row in zip(*samples.values(), strict=True))
        self.samples = {row["time"]: row for row in rows}
        extra_fields = {"host": self.summary["host"], "weight": self.summary["search_weight"]}
        self.searches: list[dict[str, Any]] = [
            defaultdict(int, zip(columns, row, strict=True), **extra_fields)
            for row in zip(*columns.values(), strict=True)
        ]

    def list_node_increases(self, start_s: int, end_s: int) -> list[Totals]:
        """Omits a node that had started but did not answer at `start_s`, and one that did not at `end_s`."""
        increases = []
        for metrics in self.summary["metrics"].values():
            seconds = [int(second) for second in metrics["process_resident_bytes"]]
            if end_s in seconds and (start_s in seconds or min(seconds) > start_s):
                increases.append(
                    sum_pairs(
                        (series, values.get(str(end_s), 0) - values.get(str(start_s), 0))
                        for series, values in metrics.items()
                    )
                )
        return increases


def print_machines(machines: list[Machine], start_s: int, end_s: int, duration_s: float) -> None:
    for role in dict.fromkeys(machine.role for machine in machines):
        members = [machine for machine in machines if machine.role == role and end_s in machine.samples]
        pairs = [(machine.samples[start_s], machine.samples[end_s]) for machine in members]
        rates = [{name: (last[name] - first[name]) / duration_s for name in last} for first, last in pairs]
        if not rates:
            continue
        totals = sum_pairs(pair for rate in rates for pair in rate.items())
        print_shares(f"{len(rates)} x {role}: CPU", {state: totals[state] for state in CPU_STATES})
        spreads = {
            "busy %": [100 - 100 * rate["idle"] / sum(rate[state] for state in CPU_STATES) for rate in rates],
            "received MB/s": [rate["received_bytes"] / 1e6 for rate in rates],
            "sent MB/s": [rate["sent_bytes"] / 1e6 for rate in rates],
            "disk %": [100 * rate["disk_busy"] for rate in rates],
        }
        nodes = [node for machine in members for node in machine.list_node_increases(start_s, end_s)]
        if nodes:
            spreads["cores per node"] = [node["process_cpu_seconds"] / duration_s for node in nodes]
        print(
            "  median / 90% / last:",
            "; ".join(f"{name} {format_spread(values)}" for name, values in spreads.items()),
        )
        print(
            f"  {len(nodes)} nodes answered; sum sent {totals['sent_bytes'] / 1e6:.0f} MB/s, received"
            f" {totals['received_bytes'] / 1e6:.0f}; resent {totals['resent_segments'] / max(1, totals['sent_segments']):.2%};"
            f" least available memory {min(last['available_bytes'] for _, last in pairs) / 1e9:.1f} GB"
        )


def print_round_trips(machines: list[Machine], start_s: int) -> None:
    histograms = (machine.summary["round_trips"].get(str(start_s), {}) for machine in machines)
    counts = sum_pairs(pair for histogram in histograms for pair in histogram.items())
    bounds = sorted(counts, key=float)
    ranks = list(accumulate(counts[bound] for bound in bounds))
    for quantile in (0.5, 0.9, 0.99, 0.999) if ranks else ():
        bound = next(bound for bound, rank in zip(bounds, ranks, strict=True) if rank >= quantile * ranks[-1])
        print(f"Probe p{100 * quantile:g} {bound} ms.", end=" ")
    print()


def print_searcher_metrics(searchers: list[Machine], start_s: int, end_s: int, duration_s: float) -> None:
    nodes = [node for machine in searchers for node in machine.list_node_increases(start_s, end_s)]
    totals = sum_pairs(pair for node in nodes for pair in node.items())
    search_count = max(1, totals["searches_total"])

    def select_series(pattern: str) -> Totals:
        matches = ((re.match(pattern, series), value) for series, value in totals.items())
        return sum_pairs(("/".join(filter(None, match.groups())), value) for match, value in matches if match)

    print_values(
        "Per second", select_series(r"(\w*searches|search_refusals|memory_refusals)_total"), duration_s
    )
    for title, pattern, divisor in [
        ("Root, ms per search", r"search_(\w+)_seconds_total$|(process_cpu)_seconds", search_count / 1e3),
        (
            "Slowest leaf, ms per search",
            r'search_slowest_leaf_seconds_total{phase="(\w+)',
            search_count / 1e3,
        ),
        ("Calls per search", r'rpc_calls_total{method="(\w+?)(?:Request)?"', search_count),
        ("KB per search", r'rpc_sent_bytes_total{method="(\w+?)(?:Request)?"', search_count * 1e3),
        (
            "Events per search",
            r"(?:search_)?(\w*segments|hedges|restarts|runs|view_checks|\w+_reads)_total",
            search_count,
        ),
        ("Fills by source, MB/s", r"fill_(peer|owner|store)_bytes_total", duration_s * 1e6),
        ("Fills by cause, MB/s", r'fill_missed_bytes_total{cause="(\w+)', duration_s * 1e6),
    ]:
        print_values(title, select_series(pattern), divisor)


def find_longest_phase(search: dict[str, Any]) -> str:
    phase = max(ROOT_PHASES, key=lambda phase: search[f"{phase}_ms"])
    if 2 * search[f"{phase}_ms"] < search["total_ms"] - sum(search[f"{phase}_ms"] for phase in ROOT_PHASES):
        return "no phase"
    prefix = ""
    if phase == "leaves":
        # A root's gate counts as a wait for leaves.
        if 2 * search["leaf_total_ms"] < search["leaves_ms"]:
            return "gate or several rounds of leaves"
        prefix, phase = "leaf_", max(LEAF_PHASES, key=lambda phase: search[f"leaf_{phase}_ms"])
    if phase == "load":
        source = max(SOURCES, key=lambda name: search[f"{prefix}{name}_ms"])
        is_known = 3 * search[f"{prefix}{source}_ms"] >= search[f"{prefix}load_ms"]
        return prefix + (source if is_known else "load (waiting for memory, or unfinished)")
    return prefix + phase


def print_slow_searches(title: str, searches: list[dict[str, Any]], duration_s: float) -> None:
    if not (count := sum(search["weight"] for search in searches)):
        return
    print(f"Logged slow searches, {title}: {count / duration_s:.1f}/s")
    names = {name for search in searches for name in search if name.endswith(("_ms", "_call_count"))}
    totals = sum_pairs((name, search[name] * search["weight"]) for search in searches for name in names)
    print_values("  mean", totals, count, limit=20)
    print_shares(
        "  longest phase", sum_pairs((find_longest_phase(row), row["weight"]) for row in searches), 14
    )
    for name in ("outcome", "first_index", "host", "leaf_node"):
        print_shares(f"  {name}", sum_pairs((row[name], row["weight"]) for row in searches if row[name]), 6)


def print_transitions(machines: list[Machine]) -> None:
    print("\n## Seconds until a searcher coordinated its last narrow search of over 1 s: half / 90% / last")
    for name, (role, start_s, end_s) in TRANSITIONS.items():
        durations: list[float] = []
        for summary in (machine.summary for machine in machines if machine.role.endswith(role)):
            for port in summary["metrics"] if start_s == 270 or summary["role"] == role else ():
                seconds = map(int, summary["late_counts"].get(port, {}))
                durations.append(
                    max((second + 5 - start_s for second in seconds if start_s <= second < end_s), default=0)
                )
        if durations:
            print(
                f"{name}, {len(durations)} searchers, examined for {end_s - start_s} s: {format_spread(durations)}"
            )


def print_profiles_and_events(machines: list[Machine]) -> None:
    for role in dict.fromkeys(machine.role for machine in machines):
        print(f"\n## {role}: CPU profile, and log events by their half minute")
        summaries = [machine.summary for machine in machines if machine.role == role]
        rows = [row for summary in summaries for row in summary["profile"] if row[1] != "swapper"]
        print_shares("Threads", sum_pairs((f"{row[1]} in {row[2]}", int(row[0])) for row in rows))
        symbols = sum_pairs((f"{row[1]}: {row[3]}", int(row[0])) for row in rows)
        for symbol, count in sorted(symbols.items(), key=lambda item: -item[1])[:40]:
            print(f"  {count / sum(symbols.values()):.1%} {symbol}")
        events = [pair for summary in summaries for pair in summary["events"].items()]
        totals = sum_pairs((signature, sum(event["counts"].values())) for signature, event in events)
        for signature in sorted(totals, key=lambda signature: -totals[signature])[:15]:
            counts = sum_pairs(
                pair for other, event in events if other == signature for pair in event["counts"].items()
            )
            print_values(f"{totals[signature]:.0f} x {signature}", counts, limit=5)


def main() -> None:
    machines = [Machine(path) for path in sys.argv[1:]]
    searchers = [machine for machine in machines if machine.role.endswith("searcher")]
    for period, (start_s, end_s) in PERIODS.items():
        print(f"\n## {period}: {start_s} to {end_s} s")
        duration_s = (end_s - start_s) * machines[0].summary["time_scale" if end_s > 0 else "setup_scale"]
        print_machines(machines, start_s, end_s, duration_s)
        print_round_trips(machines, start_s)
        print_searcher_metrics(searchers, start_s, end_s, duration_s)
        searches = [
            row for machine in searchers for row in machine.searches if start_s <= row["time"] < end_s
        ]
        for title, is_wide in [("narrow", False), ("wide", True)]:
            selected = [row for row in searches if (row["index_count"] > MAX_NARROW_INDEX_COUNT) == is_wide]
            print_slow_searches(title, selected, duration_s)
    print_transitions(machines)
    print_profiles_and_events(machines)


if __name__ == "__main__":
    main()
