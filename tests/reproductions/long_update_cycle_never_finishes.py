"""Any number of small updates of large documents in a bulk apply.

Trigger: a bulk has 140,000 updates that cycle through 70 documents of 1 MB.
Control: the same updates are sorted by id.
"""

# Duration: 70 s

from interleaved_updates_never_finish import check_behaviour
from script_support import run_script

run_script(lambda is_control: check_behaviour(is_control, scale=7))
