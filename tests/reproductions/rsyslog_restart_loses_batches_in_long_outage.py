"""With the documented configuration, rsyslog loses no line if it restarts during a long outage.

Trigger: the store outage outlasts rsyslog's shutdown timeouts of 70 s. rsyslog saves its queue, but not the batches in
progress. With --control rsyslog keeps running.
"""

# Expected failure: depends on timing
# Duration: 150 s

from rsyslog_support import count_lines_after_restart
from script_support import run_script

LINE_COUNT = 6_000
OUTAGE_SECONDS = 95

run_script(lambda is_control: (LINE_COUNT, count_lines_after_restart(LINE_COUNT, OUTAGE_SECONDS, is_control)))
