"""A condition does not slow the updates after it.

Trigger: a bulk has 8,000 updates of one document of 15 MB, and only the first has `if_seq_no`. The control has none.
"""

from interleaved_updates_never_finish import check_behaviour
from script_support import run_script

run_script(lambda is_control: check_behaviour(is_control, has_condition=True))
