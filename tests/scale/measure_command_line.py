"""Times `dunlin ingest` and `dunlin search` on small and large inputs, against a running cluster.

Each figure is the median of three runs. The indexes `command-line-*` are written to.
"""

import argparse
import gzip
import itertools
import json
import resource
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import zstandard


def time_command(name: str, commands: list[list[str]]) -> bytes:
    """Prints a table row with the wall time and the CPU time of `commands`, and returns the last one's output."""
    wall_times, cpu_times, output = [], [], b""
    for command in commands:
        start_time, start_cpu_seconds = (
            time.monotonic(),
            sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]),
        )
        output = subprocess.run(command, check=True, capture_output=True).stdout
        wall_times.append(time.monotonic() - start_time)
        cpu_times.append(sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_cpu_seconds)
    print(
        f"| {name} | {1000 * statistics.median(wall_times):,.0f} | {1000 * statistics.median(cpu_times):,.0f} |"
    )
    return output


def measure_lines(binary: str, url: str, lines: list[bytes], directory: Path) -> None:
    def create_command(action: str, index: str, *arguments: str) -> list[str]:
        return [binary, action, "--url", url, "--index", index, *arguments]

    documents = map(json.loads, lines)
    text = "".join(f"{line['@timestamp']} {line['level']} {line['message']}\n" for line in documents).encode()
    files = {
        "text": text,
        "text.gz": gzip.compress(text, 1),
        "text.zst": zstandard.compress(text),
        "ndjson": b"".join(lines),
    }
    for name, content in files.items():
        (directory / name).write_bytes(content)
        indexes = [f"command-line-{time.time_ns()}-{number}" for number in range(3)]
        time_command(
            f"ingest {name}, {len(lines):,}",
            [create_command("ingest", index, str(directory / name)) for index in indexes],
        )
    time.sleep(5)  # An acknowledged line is searchable within this time.
    for arguments in ("--all --json", "--all --csv", "timeout", "timeout --context 10"):
        output = time_command(
            f"search {arguments}, {len(lines):,}",
            [create_command("search", indexes[0], *arguments.split())] * 3,
        )
        exported_count = output.count(b"\n")
        if "--json" in arguments and exported_count != len(lines):
            raise SystemExit(f"the export has {exported_count} lines, expected {len(lines)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True, help="the `dunlin` executable")
    parser.add_argument("--url", required=True, help="the URL of a `dunlin dev` cluster")
    parser.add_argument(
        "--corpus", type=Path, required=True, help="the NDJSON corpus of `dunlin-bench compare`"
    )
    parser.add_argument("--line-counts", type=int, nargs="+", default=[10_000, 1_000_000])
    arguments = parser.parse_args()
    print("| Command, lines | Wall time, ms | CPU of the command, ms |\n|---|--:|--:|")
    for line_count in arguments.line_counts:
        with arguments.corpus.open("rb") as file, tempfile.TemporaryDirectory() as directory:
            measure_lines(
                arguments.binary, arguments.url, list(itertools.islice(file, line_count)), Path(directory)
            )


if __name__ == "__main__":
    main()
