#!/usr/bin/env python3
"""Shows that the simulation's checkers can fail, by removing each safety rule in turn.

The sources are copied under target/ and patched there, so production code has no test switch. Every
patch is guarded by an environment variable, so one build serves all the rules.
"""

import argparse
import os
import re
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
COPY_DIRECTORY = REPOSITORY / "target" / "removed-rules"
VARIABLE = "DUNLIN_REMOVED_RULE"


@dataclass(frozen=True)
class Rule:
    """Without the rule, `expression` evaluates to `replacement`.

    `expression` must occur once in the crate. If it holds two `@@`, the text outside them is only context.
    Random faults must catch the removal, or `timer_scenario` if there is one.
    """

    name: str
    crate: str
    expression: str
    replacement: str
    expected_promises: tuple[str, ...]
    timer_scenario: str | None = None


STALE_READ = ("Freshness", "Consistency", "PartialLabel", "RealTimeGet")
LOST_WRITE = ("Durability", "SingleOwner")
RULES = [
    Rule("fences", "log", "missing_slots.is_empty()", "true", LOST_WRITE),
    Rule("log-wait", "indexer", "self.confirm_record(position, deadline).await?", "()", LOST_WRITE),
    Rule(
        "lease-wait",
        "indexer",
        "time + @@lease.mul_f64(CLOCK_DRIFT_FACTOR)@@",
        "std::time::Duration::ZERO",
        STALE_READ,
    ),
    Rule(
        "lease-check",
        "indexer",
        "!self.log.is_ownership_confirmed(self.compute_lease_start(now))",
        "false",
        STALE_READ,
    ),
    Rule(
        "get-probe",
        "indexer",
        "let confirmation = self.log.confirm_ownership(@@self.node.get_time()@@); let documents",
        "dunlin_core::MonotonicTime::default()",
        ("RealTimeGet",),
    ),
    Rule(
        "deletion-delay",
        "indexer",
        "deletion_delay: @@config.get_deletion_delay()@@",
        "std::time::Duration::ZERO",
        ("FileLease",),
    ),
    Rule("mapping-check", "indexer", "!index.is_valid_for(&known.mapping)", "false", ("CurrentCatalog",)),
    Rule("refusal-check", "router", "!refused_items.is_empty()", "false", ("CurrentCatalog",)),
    Rule("orphan-sweep", "indexer", "table.is_orphan(object)", "false", ("GarbageCollection",)),
    Rule("deduplication", "indexer", "state.senders.get(&batch.id.sender)", "None", ("NoDuplicate",)),
    Rule(
        "request-deadline",
        "cluster",
        "peer_clock.translate_deadline(deadline)",
        "MonotonicTime(Duration::MAX)",
        ("LateRequest",),
    ),
    Rule(
        "unchanged-request",
        "catalog",
        "self.set_request_entry(request.number, @@Some(entry)@@)",
        "Some(entry).filter(|_| self.queued_changes.keys().any(|key| !matches!(key, EntryKey::Request(_))))",
        ("LateRequest",),
    ),
    Rule(
        "attempt-deadline",
        "cluster",
        "deadline.min(now + WRITE_TIMEOUT)",
        "deadline",
        ("LateRequest",),
        "late-changes-expire",
    ),
    Rule(
        "dropped-change",
        "cluster",
        "latest_time.max(Some(expiry_time))",
        "None",
        ("LateRequest",),
        "late-changes-expire",
    ),
    Rule(
        "repeated-creation",
        "catalog",
        "working.state.request_outcomes.contains_key(&id)",
        "false",
        ("LateRequest",),
        "late-changes-expire",
    ),
    Rule(
        "token-check",
        "views",
        "let session_sequence = @@request.session.get_sequence(shard)@@",
        "SequenceNumber(0)",
        ("Consistency",),
    ),
    Rule(
        "placement-check",
        "views",
        "update.metadata_version > request.indexes[index as usize].version",
        "false",
        STALE_READ,
    ),
    Rule(
        "partial-label",
        "searcher",
        "outcome.failures.into_iter().map(create_failure).collect()",
        "Vec::new()",
        ("PartialLabel",),
    ),
    Rule(
        "no-cached-view",
        "views",
        "else { return @@empty_part@@ }",
        "SnapshotPart { segments: self.find_cached_view(shard, &request.indexes[index as usize], request)"
        ".map(|view| view.segments).unwrap_or_default(), ..empty_part }",
        ("Freshness",),
    ),
    Rule(
        "stale-permission",
        "views",
        "request.requirement == ViewRequirement::Available",
        "true",
        ("PartialLabel",),
    ),
    Rule(
        "stale-token",
        "views",
        "view.sequence >= request.session.get_index_sequence(shard, index.uuid)",
        "true",
        ("Consistency",),
    ),
    Rule("stale-label", "views", "stale_age: @@view.stale_age@@", "None", STALE_READ),
    Rule("stale-age", "views", "stale_age: Some(@@now - view.check_time@@)", "Duration::ZERO", STALE_READ),
    Rule("lease-invalidation", "indexer", "self.end_read_leases(sequence).await", "()", STALE_READ),
    Rule(
        "lease-confirmation",
        "indexer",
        "holder.address.clone(), @@holder.lease_end@@",
        "start_time + Duration::from_millis(20)",
        STALE_READ,
    ),
    Rule("lease-generation", "views", "lease.generation >= entry.minimum_generation", "true", STALE_READ),
    Rule(
        "lease-expiry",
        "views",
        "now < lease.end_time && wall_time < lease.end_wall_time",
        "true",
        STALE_READ,
    ),
    Rule(
        "lease-sequence",
        "views",
        "Some((base.version.epoch, base.sequence)) == generation",
        "generation.is_some()",
        STALE_READ,
    ),
    Rule("lease-token", "views", "cached_sequence >= session_sequence", "true", ("Consistency",)),
    Rule(
        "lease-release",
        "indexer",
        "waits for no lease.\n@@self.end_read_leases(SequenceNumber(u64::MAX)).await@@",
        "()",
        STALE_READ,
    ),
    Rule(
        "exact-create",
        "indexer",
        "exact_cost <= self.node.config.max_exact_create_cost",
        "false",
        ("NoDuplicate",),
        "idle-index-keeps-ids",
    ),
    Rule(
        "recorded-waits",
        "indexer",
        "objects.has_unrecorded_waits()",
        "false",
        ("GarbageCollection",),
        "crash-during-deletion-wait",
    ),
    Rule(
        "uncached-commits",
        "views",
        "update.version == ViewVersion::default()",
        "false",
        ("FileLease",),
        "point-in-time-after-merge",
    ),
    Rule(
        "handover-renewal",
        "searcher",
        "let mut delay = if @@is_new@@",
        "true",
        ("FileLease",),
        "point-in-time-in-rolling-restart",
    ),
    Rule(
        "served-time",
        "indexer",
        "let served_time = if @@can_renew_leases@@",
        "true",
        ("FileLease",),
        "point-in-time-in-store-outage",
    ),
    Rule(
        "tombstone-erasure",
        "indexer",
        "value.is_none() && !self.may_page_hold_id(&key)",
        "false",
        ("GarbageCollection",),
        "deleted-id-erased",
    ),
    Rule(
        "error-redaction",
        "indexer",
        "sender.redact_errors()",
        "false",
        ("GarbageCollection",),
        "conflicting-id-erased",
    ),
]


def patch_sources(sources: dict[Path, str], rule: Rule) -> None:
    """Ignores white space, and fails unless the rule's expression occurs exactly once."""
    before, expression, after = (
        rule.expression.split("@@") if "@@" in rule.expression else ("", rule.expression, "")
    )
    pattern = re.compile(r"\s*".join(map(re.escape, re.findall(r"\w+|\S", before + expression + after))))
    directory = Path("crates", f"dunlin-{rule.crate}", "src")
    paths = [
        path for path in sources if path.is_relative_to(directory) for _ in pattern.finditer(sources[path])
    ]
    if len(paths) != 1:
        sys.exit(
            f"rule {rule.name}: `{rule.expression}` occurs {len(paths)} times in {directory}, expected 1"
        )
    condition = f'std::env::var_os("{VARIABLE}").is_some_and(|rule| rule == "{rule.name}")'
    guarded = f"{before}(if {condition} {{ {rule.replacement} }} else {{ {expression} }}){after}"
    sources[paths[0]] = "#![allow(unused_parens)]\n" + pattern.sub(lambda _: guarded, sources[paths[0]])


def read_patched_sources() -> dict[Path, str]:
    patterns = ["Cargo.*", "crates/*/Cargo.toml", "crates/*/*/**/*.rs"]
    sources = {
        path.relative_to(REPOSITORY): path.read_text()
        for pattern in patterns
        for path in REPOSITORY.glob(pattern)
    }
    for rule in RULES:
        patch_sources(sources, rule)
    return sources


def build_simulation(sources: dict[Path, str]) -> Path:
    for target in list(COPY_DIRECTORY.glob("crates/**/*.rs")):
        if target.relative_to(COPY_DIRECTORY) not in sources:
            target.unlink()
    for path, text in sources.items():
        target = COPY_DIRECTORY / path
        # An unchanged file keeps its modification time, so it is not compiled again.
        if not target.exists() or target.read_text() != text:
            target.parent.mkdir(parents=True, exist_ok=True)
            target.write_text(text)
    environment = os.environ | {"CARGO_TARGET_DIR": "target", "CARGO_INCREMENTAL": "0"}
    subprocess.run(
        ["cargo", "build", "--quiet", "-p", "dunlin-sim"], cwd=COPY_DIRECTORY, env=environment, check=True
    )
    return COPY_DIRECTORY / "target" / "debug" / "dunlin-sim"


def check_rule(binary: Path, rule: Rule, seed_count: int, thread_count: int) -> bool:
    """Returns whether a seed breaks one of the promises that `rule` protects."""
    command = [
        str(binary),
        f"--count={seed_count}",
        f"--threads={thread_count}",
        f"--max-failures={seed_count}",
        *([f"--timer-scenario={rule.timer_scenario}"] if rule.timer_scenario else []),
    ]
    with subprocess.Popen(
        command, env=os.environ | {VARIABLE: rule.name}, stdout=subprocess.PIPE, text=True
    ) as process:
        for line in process.stdout or []:
            match = re.match(r"seed (\d+): (\w+):", line)
            if match and match[2] in rule.expected_promises:
                process.kill()
                print(f"{rule.name:16} caught by {line.strip()[:200]}", flush=True)
                return True
    print(f"{rule.name:16} NOT CAUGHT in {seed_count} seeds", flush=True)
    return False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="default: all of " + ", ".join(rule.name for rule in RULES))
    parser.add_argument("--count", type=int, default=2_000, help="the most seeds to run per rule")
    parser.add_argument("--threads", type=int, default=os.cpu_count())
    parser.add_argument("--check-patches", action="store_true", help="only check that every patch applies")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - {rule.name for rule in RULES}:
        parser.error(f"unknown rules: {sorted(unknown_names)}")
    sources = read_patched_sources()
    if not arguments.check_patches:
        binary = build_simulation(sources)
        rules = [rule for rule in RULES if rule.name in arguments.names or not arguments.names]
        results = [check_rule(binary, rule, arguments.count, arguments.threads) for rule in rules]
        sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
