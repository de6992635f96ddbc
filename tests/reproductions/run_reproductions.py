#!/usr/bin/env python3
"""Runs the reproductions of bugs side by side, each in a network namespace of its own.

It needs root, `cargo build --release -p dunlin` and the two installation scripts in tests/clients.
Comments in a script say how it is judged and run:

    # Expected failure: always              The bug is open. A pass fails the run, so that this line is removed.
    # Expected failure: depends on timing   The bug is open, and need not show in every run. The script runs only
                                            when it is named, and then fails if the bug shows.
    # Expected failure: needs an earlier release
                                            Likewise, since the script needs a binary that CI does not build.
    # Runs: only when named                 The bug is fixed, and a quicker test covers it. The script checks the fix
                                            on real processes, and depends on timing.
    # Duration: 420 s                       Longer scripts start first.
    # Cores: exclusive                      The script has a limit on latency. It runs first, and shares no core.
    # Variants: --first --second            The script also runs with each of these arguments.
"""

import argparse
import contextlib
import os
import queue
import re
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = SCRIPT_DIRECTORY.parents[1]
CORES_PER_JOB = 4
TIMEOUT_SECONDS = 1_500
LOGGED_LINE_COUNT = 30
HARNESS_FAILURE_STATUS = 2
ISOLATION_SCRIPT = str(PROJECT_DIRECTORY / "tests/run_isolated.sh")
DEFAULT_PATHS = {
    "DUNLIN_BINARY": "target/release/dunlin",
    "DUNLIN_CLIENTS_MANUAL": "docs/clients.md",
    "ELASTICDUMP_BINARY": "target/clients/node_modules/.bin/elasticdump",
    "LIBFAKETIME": "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1",
    "QEMU_USER": "/usr/bin/qemu-x86_64",
    "RSYSLOG_BINARY": "target/clients/root/usr/sbin/rsyslogd",
    "RSYSLOG_MODULE_DIRECTORY": "target/clients/root/usr/lib/x86_64-linux-gnu/rsyslog",
}
# The outcome of each exit status, by the script's expected failure. Any other status fails.
OUTCOMES = {
    None: {0: "passed"},
    "always": {1: "expected failure"},
    "depends on timing": {0: "passed"},
    "needs an earlier release": {0: "passed"},
}


@dataclass
class Reproduction:
    path: Path
    arguments: list[str]
    expected_failure: str | None
    duration_seconds: int
    has_exclusive_cores: bool
    runs_by_default: bool

    def get_name(self) -> str:
        return " ".join([self.path.stem, *self.arguments])


def read_reproductions(path: Path, is_control: bool) -> list[Reproduction]:
    """Returns one run for each variant of the script at `path`. No control is expected to fail."""
    comments = dict(
        re.findall(
            r"^# (Expected failure|Runs|Duration|Cores|Variants): (.*)$", path.read_text(), re.MULTILINE
        )
    )
    expected_failure = None if is_control else comments.get("Expected failure")
    duration_seconds = int(comments.get("Duration", "0").removesuffix(" s"))
    has_exclusive_cores = comments.get("Cores") == "exclusive"
    runs_by_default = expected_failure in (None, "always") and "Runs" not in comments
    variants = [[], *([variant] for variant in comments.get("Variants", "").split())]
    return [
        Reproduction(
            path,
            variant + ["--control"] * is_control,
            expected_failure,
            duration_seconds,
            has_exclusive_cores,
            runs_by_default,
        )
        for variant in variants
    ]


def run_reproduction(reproduction: Reproduction, cores: str, log_path: Path) -> int | None:
    """Returns the script's exit status, or None after `TIMEOUT_SECONDS`. No process of the script remains."""
    command = [
        "taskset",
        "--cpu-list",
        cores,
        ISOLATION_SCRIPT,
        sys.executable,
        "-B",
        str(reproduction.path),
    ]
    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as data_directory,
        log_path.open("wb") as log_file,
    ):
        paths = {name: str(PROJECT_DIRECTORY / path) for name, path in DEFAULT_PATHS.items()}
        process = subprocess.Popen(
            command + reproduction.arguments,
            env={**paths, **os.environ, "TMPDIR": data_directory},
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
        )
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(TIMEOUT_SECONDS)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
    # Python also exits with 1 after an exception that the script's entry point does not catch.
    return HARNESS_FAILURE_STATUS if b", in <module>" in log_path.read_bytes() else process.returncode


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "names", nargs="*", help="scripts, without .py; the default is all with a fixed outcome"
    )
    parser.add_argument("--control", action="store_true", help="leave out each trigger")
    parser.add_argument(
        "--cores", choices=["exclusive", "shared"], help="run only the scripts with such cores"
    )
    parser.add_argument("--jobs", type=int, default=max(len(os.sched_getaffinity(0)) // 2, 1))
    parser.add_argument("--output-directory", type=Path, default=PROJECT_DIRECTORY / "target/reproductions")
    return parser.parse_args()


def select_reproductions(options: argparse.Namespace) -> list[Reproduction]:
    paths = [SCRIPT_DIRECTORY / f"{name}.py" for name in options.names] or [
        path
        for path in sorted(SCRIPT_DIRECTORY.glob("*.py"))
        if not path.stem.endswith("_support") and path.stem not in ("local_cluster", "run_reproductions")
    ]
    reproductions = [
        reproduction
        for path in paths
        for reproduction in read_reproductions(path, options.control)
        if options.cores in (None, "exclusive" if reproduction.has_exclusive_cores else "shared")
        and (options.names or options.control or reproduction.runs_by_default)
    ]
    return sorted(reproductions, key=lambda reproduction: -reproduction.duration_seconds)


def run_concurrently(reproductions: list[Reproduction], job_count: int, output_directory: Path) -> list[str]:
    """Prints and returns the outcome of each of `reproductions`."""
    cores = sorted(os.sched_getaffinity(0))
    core_sets: queue.Queue[str] = queue.Queue()
    for first_index in range(0, job_count * CORES_PER_JOB, CORES_PER_JOB):
        core_sets.put(
            ",".join(str(cores[(first_index + offset) % len(cores)]) for offset in range(CORES_PER_JOB))
        )

    def report_outcome(reproduction: Reproduction) -> str:
        core_set, start_time = core_sets.get(), time.monotonic()
        log_path = output_directory / f"{reproduction.get_name().replace(' ', '_')}.log"
        status = run_reproduction(reproduction, core_set, log_path)
        core_sets.put(core_set)
        outcome = (
            "FAILED" if status is None else OUTCOMES[reproduction.expected_failure].get(status, "FAILED")
        )
        lines = [
            f"{outcome}: {reproduction.get_name()}, status {status} after {time.monotonic() - start_time:.0f} s"
        ]
        if outcome == "FAILED" and status == 0:
            lines.append("The bug is fixed: remove the script's `# Expected failure` line.")
        elif outcome == "FAILED":
            lines += [
                line[:1_000]
                for line in log_path.read_text(errors="replace").splitlines()[-LOGGED_LINE_COUNT:]
            ]
        print("\n    ".join(lines), flush=True)
        return outcome

    with ThreadPoolExecutor(job_count) as pool:
        return list(pool.map(report_outcome, reproductions))


def main() -> int:
    options = parse_arguments()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    reproductions, outcomes = select_reproductions(options), list[str]()
    exclusive_job_count = min(options.jobs, max(len(os.sched_getaffinity(0)) // CORES_PER_JOB, 1))
    for has_exclusive_cores, job_count in ((True, exclusive_job_count), (False, options.jobs)):
        group = [item for item in reproductions if item.has_exclusive_cores == has_exclusive_cores]
        outcomes += run_concurrently(group, job_count, options.output_directory)
    print(f"Expected failures: {outcomes.count('expected failure')}")
    print(f"{outcomes.count('passed')} passed, {outcomes.count('FAILED')} failed")
    return int("FAILED" in outcomes or not outcomes)


if __name__ == "__main__":
    sys.exit(main())
