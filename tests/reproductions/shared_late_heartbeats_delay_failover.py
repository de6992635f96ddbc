"""When an indexer pauses, requests wait at most 4 s, also if the heartbeats of all indexers have been late.

Trigger: all three indexers are paused for 0.7 s and run for 0.6 s. One then gets a lasting SIGSTOP.
Control: only the lasting SIGSTOP.

Cause: that looks like an overload, in which a false failover could cascade, so the timeout is three times the gap.
"""

# Expected failure: depends on timing

from heartbeat_support import check_failover
from script_support import run_reproduction

run_reproduction(lambda is_control: check_failover(0 if is_control else 3))
