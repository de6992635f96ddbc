"""Any number of small updates of large documents in a bulk apply.

Trigger: a bulk has 140,000 updates that cycle through 70 documents of 1 MB.
Cause: they exceed `MAX_EXTENDED_BYTES` in dunlin-indexer/src/state/resolve.rs, so each update logs a whole document.
The bulk gets 503 after `MAX_WRITE_DURATION`, partly applied.
Control: the same updates are sorted by id.
"""

# Expected failure: depends on timing
# Duration: 320 s

from interleaved_updates_never_finish import check_behaviour
from script_support import run_script

run_script(lambda is_control: check_behaviour(is_control, scale=7))
