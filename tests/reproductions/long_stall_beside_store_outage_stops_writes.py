"""Writes resume after an outage of the store with `meta/`, although the other of two stores is down (T3, O22).

Trigger: as in stall_beside_store_outage_stops_writes.py, but the store is paused for 15 s.
Control: nothing is paused.
"""

# Expected failure: always
# Duration: 90 s

from functools import partial

from script_support import run_script
from stall_beside_store_outage_stops_writes import check_behaviour

if __name__ == "__main__":
    run_script(partial(check_behaviour, stall_seconds=15))
