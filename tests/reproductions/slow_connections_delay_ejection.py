"""When one indexer's uploads fail, requests that need it fail for at most 30 s (docs/guarantees.md, Time to recover).

Trigger: on one of three indexers, each PUT runs at 5 KB/s, and one bulk of 1 MB is written.
Cause: to the probes of `run_uploads` (dunlin-log/src/upload.rs) that looks like a store with little bandwidth, for
which no indexer is ejected.
Control: no PUT is delayed.
"""

# Runs: only when named
# Duration: 70 s

from hung_large_uploads_delay_ejection import check_recovery
from script_support import run_reproduction


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    return check_recovery(lambda byte_count: 0 if is_control else byte_count / 5_000)


if __name__ == "__main__":
    run_reproduction(check_behaviour)
