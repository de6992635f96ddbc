"""With the documented configuration, rsyslog loses no line in its own orderly restart.

Trigger: rsyslog gets SIGTERM and is started again during a 20 s store outage, after imfile has read the lines.
With --no-outage the store stays available. With --control rsyslog keeps running.
"""

# Duration: 60 s
# Variants: --no-outage

import sys

from rsyslog_support import count_lines_after_restart
from script_support import run_script

# More than `queue.size`, so the input is blocked at the shutdown.
LINE_COUNT = 150_000
OUTAGE_SECONDS = 0 if "--no-outage" in sys.argv else 20

run_script(lambda is_control: (LINE_COUNT, count_lines_after_restart(LINE_COUNT, OUTAGE_SECONDS, is_control)))
