"""An indexer that lost its stores one after the other acknowledges no write into the old copy of a moved one (P1, P5).

Trigger: as in partitioned_indexer_uses_moved_store.py, but the partition from the shared store starts 15 s earlier.
Control: both partitions end together.
"""

# Duration: 85 s

from functools import partial

from partitioned_indexer_uses_moved_store import check_behaviour
from script_support import run_script

if __name__ == "__main__":
    run_script(partial(check_behaviour, outage_seconds=15))
