"""Identical searches of more data than the cache holds end before a 40 s client timeout (B15, T15).

Trigger: 100 clients send the same search of 600 uncached indexes. The caches have 8 MB, and the store allows 40 reads a second.
Control: the caches have 512 MB.
Cause: a search that arrives late reads the chunks again that were evicted since an earlier search loaded them.
"""

# Runs: only when named

from identical_cold_searches_get_429 import check_behaviour
from script_support import run_script

if __name__ == "__main__":
    run_script(lambda is_control: check_behaviour(False, 512 if is_control else 8, read_limit=40))
