"""When one indexer's uploads fail, requests that need it fail for at most 30 s (docs/guarantees.md, Time to recover).

In both runs, PUTs of over 32 KiB hang on one of three indexers.
Trigger: its other PUTs take 220 ms, within the brief's 50 to 300 ms but above `FAST_PROBE_TIMEOUT`.
Control: they take 100 ms.
"""

# Duration: 40 s

from hung_large_uploads_delay_ejection import check_recovery
from script_support import run_reproduction


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    latency_seconds = 0.1 if is_control else 0.22
    return check_recovery(lambda byte_count: 600 if byte_count > 32 << 10 else latency_seconds)


run_reproduction(check_behaviour)
