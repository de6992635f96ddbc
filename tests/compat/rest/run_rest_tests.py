"""Runs OpenSearch's YAML REST tests, read in place, against a `dunlin dev` cluster that it starts.

Every test is run. `unsupported.toml` names the features that Dunlin lacks, and those in which it deliberately differs.
A test that it lists by name must fail exactly as `expected_failures.json` records. Any other outcome of such a test,
a pass included, and any failure of another test give exit status 1.

Outcomes are deterministic: a cluster has one shard, so the order of ties does not depend on placement, and a search
never races with a write (see `Interpreter.refresh_before_search`).
"""

import argparse
import fnmatch
import json
import os
import re
import subprocess
import sys
import tempfile
import tomllib
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

import yaml
from interpreter import Interpreter, RefusalError, RestClient

REPOSITORY = Path(__file__).resolve().parents[3]
DUNLIN_BINARY = Path(os.environ.get("DUNLIN_BINARY", REPOSITORY / "target/debug/dunlin"))
EXPECTED_FAILURES_PATH = Path(__file__).with_name("expected_failures.json")


class TestLoader(yaml.SafeLoader):
    """Reads scalars as the Java runner does: a date stays text, and `1e3` is a number."""


TestLoader.add_constructor("tag:yaml.org,2002:timestamp", lambda _, node: node.value)
TestLoader.add_implicit_resolver(
    "tag:yaml.org,2002:float", re.compile(r"^-?\d+(\.\d+)?[eE][-+]?\d+$"), list("-0123456789")
)


@dataclass
class TestCase:
    name: str
    steps: list[dict[str, Any]]


@dataclass
class TestResult:
    name: str
    outcome: Literal["passed", "failed", "unsupported", "differs"]
    detail: str = ""
    # The failed steps of a test that is listed by name.
    signatures: list[str] | None = None


def load_test_cases(directory: Path) -> Iterator[TestCase]:
    """Teardown sections only restore cluster settings, which Dunlin lacks, so they are not run."""
    for path in sorted(directory.glob("*/*.yml")):
        documents = yaml.load_all(path.read_text(), TestLoader)
        sections = [section for document in documents if document for section in document.items()]
        setup = dict(sections).get("setup") or []
        for title, steps in sections:
            if title not in ("setup", "teardown"):
                yield TestCase(f"{path.parent.name}/{path.stem}: {title}", setup + steps)


def run_test_case(client: RestClient, case: TestCase, features: dict[str, dict[str, Any]]) -> TestResult:
    try:
        failures = Interpreter(client).list_failures(case.steps)
    finally:
        client.delete_all_indexes()
    first_error = next(iter(failures.values()), None)

    def create_result(feature: str, signatures: list[str] | None = None) -> TestResult:
        is_difference = features[feature].get("differs")
        return TestResult(case.name, "differs" if is_difference else "unsupported", feature, signatures)

    for feature, entry in features.items():
        if any(fnmatch.fnmatchcase(case.name, pattern) for pattern in entry.get("tests", [])):
            if not failures:
                return TestResult(case.name, "failed", f"it passed, but is listed under [{feature}]")
            return create_result(feature, [f"{step}: {error.signature}" for step, error in failures.items()])
    if isinstance(first_error, RefusalError):
        for feature, entry in features.items():
            if any(re.search(pattern, first_error.reason) for pattern in entry.get("refusals", [])):
                return create_result(feature)
    return TestResult(case.name, "failed", str(first_error)) if failures else TestResult(case.name, "passed")


def check_expected_failures(results: list[TestResult]) -> None:
    expected_failures = json.loads(EXPECTED_FAILURES_PATH.read_text())
    for result in results:
        expected = expected_failures.get(result.name)
        if result.outcome != "failed" and result.signatures != expected:
            result.outcome = "failed"
            result.detail = f"expected the failed steps {expected}, found {result.signatures}"


@contextmanager
def start_cluster(shard_count: int) -> Iterator[str]:
    with tempfile.TemporaryDirectory() as directory:
        command = [str(DUNLIN_BINARY), "dev", "--port", "0", "--profile", "none", "--data-dir", directory]
        command += ["--indexers", "1", "--searchers", "1"]
        environment = {**os.environ, "DUNLIN_SHARDS_PER_INDEXER": str(shard_count)}
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as process:
            try:
                assert process.stdout is not None
                yield process.stdout.readline().removeprefix("Dunlin is ready at ").strip()
            finally:
                process.terminate()
                process.communicate()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--suite", type=Path, default=REPOSITORY.parent / "shared/compat/opensearch-rest")
    parser.add_argument("--only", default="*", help="a pattern of test names, such as 'bulk/*'")
    parser.add_argument("--clusters", type=int, default=4, help="clusters that share the tests")
    parser.add_argument(
        "--shards", type=int, default=1, help="above 1, the order of ties varies between runs"
    )
    parser.add_argument("--verbose", action="store_true", help="list every test that does not pass")
    parser.add_argument("--record", action="store_true", help="rewrite expected_failures.json, for review")
    arguments = parser.parse_args()
    if not arguments.suite.is_dir():
        parser.error(f"the suite {arguments.suite} is absent")
    if arguments.record and arguments.only != "*":
        parser.error("--record cannot be combined with --only")
    features = tomllib.loads(Path(__file__).with_name("unsupported.toml").read_text())
    specifications: dict[str, Any] = {}
    for path in (arguments.suite / "api").glob("*.json"):
        specifications.update(json.loads(path.read_text()))
    cases = load_test_cases(arguments.suite / "test")
    pending_cases = iter([case for case in cases if fnmatch.fnmatchcase(case.name, arguments.only)])

    def run_worker(_: int) -> list[TestResult]:
        with start_cluster(arguments.shards) as url:
            client = RestClient(url, specifications)
            return [run_test_case(client, case, features) for case in pending_cases]

    with ThreadPoolExecutor(arguments.clusters) as executor:
        results = [result for part in executor.map(run_worker, range(arguments.clusters)) for result in part]
    results.sort(key=lambda result: result.name)
    if arguments.record:
        signatures = {result.name: result.signatures for result in results if result.signatures}
        EXPECTED_FAILURES_PATH.write_text(json.dumps(signatures, indent=1) + "\n")
    check_expected_failures(results)
    for result in results:
        if result.outcome == "failed" or (arguments.verbose and result.outcome != "passed"):
            print(f"{result.outcome.upper()} {result.name}\n    {result.detail}")
    listed = [result for result in results if result.outcome in ("unsupported", "differs")]
    for feature, count in Counter(f"{result.outcome}: {result.detail}" for result in listed).most_common():
        print(f"{count:4} {feature}")
    counts = Counter(result.outcome for result in results)
    print(f"Of {len(results)} tests, {counts['unsupported']} are unsupported and {counts['differs']} differ.")
    print(f"{counts['passed']} passed, {counts['failed']} failed, {len(listed)} skipped")
    return int(counts["failed"] > 0 or not results)


if __name__ == "__main__":
    sys.exit(main())
