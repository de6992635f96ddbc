"""Measures what one tenant's worst requests cost the nodes, and another tenant on the same shards.

Usage: python3 tests/operations/measure_limits.py --binary target/release/dunlin [SCENARIO...]

Each scenario gets a new cluster with default settings on 8 cores, and the `cloud` store profile. It passes if no
node exceeds its memory limit or exits, no shard changes its owner, and the other tenant (the bystander) has no
failed request, no lost line and a search p99 of at most 250 ms. The exit status is the number of other scenarios.
`OVERLOAD_SECONDS` shortens the overloads, which last 300 s.
"""

import argparse
import multiprocessing
import os
import resource
import shutil
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import secured_cluster
from limit_harness import LINES_PER_BULK, MEMORY_LIMITS_MB, Harness, compute_percentile
from limit_read_scenarios import READ_SCENARIOS
from limit_write_scenarios import WRITE_SCENARIOS
from secured_cluster import Client, Cluster

SCENARIOS = WRITE_SCENARIOS | READ_SCENARIOS
GROUPS = {"writes": list(WRITE_SCENARIOS), "reads": list(READ_SCENARIOS)}
MAX_SEARCH_P99_MS = 250
HEADER = (
    f"| Scenario | Verdict | Seconds | Indexer peak MB, of {MEMORY_LIMITS_MB['indexer']} "
    f"| Searcher peak MB, of {MEMORY_LIMITS_MB['searcher']} | Owner changes | Bystander: failed requests "
    "| Search p99, maximum ms | Bulk p99, maximum ms | The scenario's responses |"
)


def measure_scenario(name: str, harness: Harness) -> bool:
    """Prints the scenario's row, and returns whether it passed."""
    scenario = SCENARIOS[name]
    summary = scenario.run(harness)
    seconds = time.monotonic() - harness.start_time
    all_searches, all_bulks = harness.stop_measurement()
    searches, bulks = (
        [outcome for outcome in outcomes if outcome.scheduled_time >= harness.start_time]
        for outcomes in (all_searches, all_bulks)
    )
    errors = Counter(outcome.error for outcome in searches + bulks if outcome.error)
    for error, count in errors.most_common(3):
        print(f"  bystander, {count} times: {error}")
    for kind, outcomes, limit_ms in [("searches", searches, MAX_SEARCH_P99_MS), ("bulks", bulks, 1_000)]:
        slow_times = (outcome.scheduled_time for outcome in outcomes if outcome.latency_ms > limit_ms)
        if counts := Counter(int(slow_time - harness.start_time) for slow_time in slow_times):
            print(f"  bystander, {kind} over {limit_ms} ms by second: {dict(sorted(counts.most_common(20)))}")
    live_nodes = [node for node in harness.cluster.nodes if node.process.poll() is None]
    peaks_mb = {
        role: max((node.read_peak_memory_mb() for node in live_nodes if node.role == role), default=0)
        for role in MEMORY_LIMITS_MB
    }
    owner_change_count = harness.sum_epochs() - harness.initial_epoch_sum
    line_count = harness.administrator.fetch_json("GET /other-*/_count?wait_for_writes=true")["count"]
    checks = {
        "memory": all(peaks_mb[role] <= limit_mb for role, limit_mb in MEMORY_LIMITS_MB.items()),
        "exit": len(harness.cluster.nodes) - len(live_nodes) == scenario.kills_indexer,
        "failover": scenario.kills_indexer or owner_change_count == 0,
        "failures": not errors,
        "lost lines": line_count >= LINES_PER_BULK * sum(not outcome.error for outcome in all_bulks),
        "p99": scenario.kills_indexer or compute_percentile(searches, 99) <= MAX_SEARCH_P99_MS,
    }
    misses = ", ".join(check for check, has_passed in checks.items() if not has_passed)
    cells = [name, f"MISS: {misses}" if misses else "pass", f"{seconds:.0f}", *peaks_mb.values()]
    cells += [owner_change_count, f"{errors.total()} of {len(searches + bulks)}"]
    for outcomes in (searches, bulks):
        cells.append(f"{compute_percentile(outcomes, 99):.0f}, {compute_percentile(outcomes, 100):.0f}")
    print("|", " | ".join(map(str, [*cells, summary or ""])), "|")
    return not misses


def save_diagnostics(cluster: Cluster, output_directory: Path) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    for node in cluster.nodes:
        shutil.copy(node.log_path, output_directory)
        if node.role != "blob" and node.process.poll() is None:
            metrics = Client(node.address).send_request("GET /metrics").body
            (output_directory / f"{node.log_path.stem}.metrics").write_bytes(metrics)


def run_scenario(name: str, cores: list[int], output_directory: Path | None) -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), has_certificate=False) as cluster,
    ):
        try:
            sys.exit(not measure_scenario(name, Harness(cluster, SCENARIOS[name], cores)))
        finally:
            if output_directory:
                save_diagnostics(cluster, output_directory / name)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenarios", nargs="*", default=list(GROUPS), help=", ".join([*GROUPS, *SCENARIOS]))
    parser.add_argument("--binary", type=Path, default=secured_cluster.DUNLIN_BINARY)
    parser.add_argument("--output-directory", type=Path, help="Receives each node's log and final metrics")
    arguments = parser.parse_args()
    names = [name for argument in arguments.scenarios for name in GROUPS.get(argument, [argument])]
    cores = sorted(os.sched_getaffinity(0))[:8]
    if unknown_names := set(names) - set(SCENARIOS):
        parser.error(f"unknown scenarios: {sorted(unknown_names)}")
    if len(cores) < 8:
        parser.error(f"8 cores are needed, and the CPU affinity allows {len(cores)}")
    secured_cluster.DUNLIN_BINARY = arguments.binary.resolve()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    print(HEADER)
    miss_count = 0
    for name in names:
        print(f"# {name}", flush=True)
        # A scenario changes its process's CPU affinity and priority.
        process = multiprocessing.get_context("fork").Process(
            target=run_scenario, args=(name, cores, arguments.output_directory)
        )
        process.start()
        process.join()
        miss_count += process.exitcode != 0
    sys.exit(miss_count)


if __name__ == "__main__":
    main()
