"""SIGTERM loses no usage count (S28) of a write that got 503 and is stored 3 s into the drain.

Trigger: the log prefixes stall, a bulk gets 503, its node gets SIGTERM, and the stall ends 3 s later.
Control: the node is drained after the stall has ended.
"""

# Duration: 30 s

from functools import partial

from drain_loses_usage_of_unanswered_writes import check_behaviour
from script_support import run_script

if __name__ == "__main__":
    run_script(partial(check_behaviour, ends_stall_during_drain=True))
