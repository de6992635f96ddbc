"""The entry points of the scripts, which turn a result into the exit status.

A script exits with 0 if the behaviour is right, with 1 if its bug shows, and with 2 if its harness failed.
`--control` leaves out its trigger.
"""

import sys
import time
import traceback
from collections.abc import Callable
from typing import Any


def run_reproduction(check_behaviour: Callable[[bool], tuple[bool, str]]) -> None:
    """`check_behaviour(is_control)` returns (is_correct, summary)."""
    try:
        is_correct, summary = check_behaviour("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_correct else 1)


def summarize_result(is_correct: bool, expected: Any, actual: Any) -> tuple[bool, str]:
    return is_correct, f"expected: {expected}; actual: {actual}"


def run_script(check_behaviour: Callable[[bool], tuple[Any, Any]]) -> None:
    """`check_behaviour(is_control)` returns (expected, actual), which must be equal."""

    def compare_results(is_control: bool) -> tuple[bool, str]:
        expected, actual = check_behaviour(is_control)
        return summarize_result(expected == actual, expected, actual)

    run_reproduction(compare_results)


def wait_until(predicate: Callable[[], object], timeout: float, interval: float = 0.2) -> bool:
    """Returns whether `predicate` became true within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True
