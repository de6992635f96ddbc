"""One search with an expensive index expression does not stall another tenant.

Trigger: a key has 20,000 aliases with names of 250 bytes, and searches 1,000 patterns that match none, while another
tenant creates indexes.
Control: the search has one pattern.
"""

# Duration: 60 s

import itertools
import time

from guards_support import (
    IS_CONTROL,
    SecuredCluster,
    describe_response,
    require_success,
    run_check,
    send_request,
)
from local_cluster import encode_bulk
from membership_support import BackgroundLoop

INDEX_COUNT, ALIASES_PER_INDEX, PATTERN_COUNT, MAX_SEARCH_SECONDS = 20, 1_000, 1_000, 3.0


def check_behaviour() -> tuple[bool, str, str]:
    with SecuredCluster(indexer_count=2) as cluster:
        port = cluster.get_port("searcher")
        _, acme = cluster.create_key("acme", "acme-*", ["all"])
        _, globex = cluster.create_key("globex", "globex-*", ["all"])
        require_success(port, globex, "PUT", "/globex-logs/_doc/1?refresh=true", {"message": "a"})
        for index in range(INDEX_COUNT):
            aliases = {f"acme-{'a' * 235}-{index}-{number}": {} for number in range(ALIASES_PER_INDEX)}
            require_success(port, acme, "PUT", f"/acme-{index}", {"aliases": aliases})
        searches, index_numbers = [], itertools.count()

        def send_other_request(thread_index: int) -> None:
            if thread_index == 0:
                send_request(port, globex, "PUT", f"/globex-new-{next(index_numbers)}")
            else:
                searches.append(send_request(port, globex, "GET", "/globex-l*/_search?q=a"))

        other_tenant = BackgroundLoop(send_other_request, 2, interval=0.5)
        patterns = (f"acme-{'*a' * 200}*z{number}*" for number in range(1 if IS_CONTROL else PATTERN_COUNT))
        body = encode_bulk([{"index": ",".join(patterns)}, {"size": 0}])
        print(describe_response(send_request(port, acme, "POST", "/_msearch", body)))
        time.sleep(15)
        other_tenant.stop_threads()
    durations = [search.end_time - search.start_time for search in searches]
    failures = [search.status for search in searches if search.status != 200]
    return (
        not failures and max(durations) <= MAX_SEARCH_SECONDS,
        f"every search of the other tenant succeeds within {MAX_SEARCH_SECONDS} s",
        f"of {len(searches)} searches, these failed: {failures}; the slowest took {max(durations):.1f} s",
    )


run_check(check_behaviour)
