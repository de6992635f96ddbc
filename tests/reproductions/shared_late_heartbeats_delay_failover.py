"""When an indexer pauses, requests wait at most 4 s, also if the heartbeats of all indexers have been late.

Trigger: all three indexers are paused for 0.7 s and run for 0.6 s. One then gets a lasting SIGSTOP.
Control: only the lasting SIGSTOP.
"""

# Cores: exclusive

from heartbeat_support import check_failover
from script_support import run_reproduction

run_reproduction(lambda is_control: check_failover(0 if is_control else 3))
