"""An indexer that was paused while the leader record's store was moved acknowledges no write into the old copy.

Trigger: as `paused_indexer_overwrites_bundles_after_store_move.py`, but the other store is slow when it resumes.
Control: the store is not moved.
"""

# Duration: 60 s

from paused_indexer_overwrites_bundles_after_store_move import check_behaviour
from script_support import run_script

run_script(lambda is_control: check_behaviour(is_control, other_store_delay_ms=20_000))
