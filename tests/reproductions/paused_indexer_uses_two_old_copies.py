"""An indexer that was paused while two of three stores were moved acknowledges no write into the old copies.

Trigger: as `paused_indexer_uses_old_copy_beside_slow_store.py`, with a third store that is moved too.
Control: no store is moved.
"""

# Duration: 60 s

from paused_indexer_overwrites_bundles_after_store_move import check_behaviour
from script_support import run_script

run_script(lambda is_control: check_behaviour(is_control, other_store_delay_ms=20_000, prefixes="abc"))
