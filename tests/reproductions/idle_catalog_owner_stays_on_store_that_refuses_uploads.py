"""The catalog's owner is replaced if it dies long after one of two stores began to refuse uploads.

Trigger: as in stream_stays_on_store_that_refuses_uploads.py, but the killed indexer owns only shard 0, which has no
writes. guarantees.md excepts only a death within about 7 s after a log prefix began to refuse uploads.
Control: the store has no fault.
"""

# Duration: 130 s

from functools import partial

from script_support import run_script
from stream_stays_on_store_that_refuses_uploads import check_behaviour

if __name__ == "__main__":
    run_script(partial(check_behaviour, shard=0))
