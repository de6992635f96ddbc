"""While the store is down, a search that allows stale results reads what the shards' owners have cached (G6).

Trigger: 24 concurrent searches need 150 MB that only the owner has cached. The owner declines the chunks that exceed its
serving rate. Those loads then wait for the store and never ask the owner again, and later searches join them.
Control: in the same outage, the same searches of 24 other indexes are sent one after another.
"""

# Runs: only when named

# Duration: 80 s

import os
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import LocalCluster, read_metrics, send_request, send_with_retries
from script_support import run_reproduction

INDEX_COUNT, LINES_PER_INDEX, SEARCH_COUNT = 24, 20_000, 3
# The pattern needs every line's message, and matches all of them.
QUERY = {"query": {"wildcard": {"message": "*quest*"}}, "size": 0, "track_total_hits": True}


def count_matches(port: int, expression: str) -> tuple[int, float]:
    """Returns the total and the duration in seconds, or zeros after a 429."""
    response = send_request(
        port, "POST", f"/{expression}/_search?allow_stale_results=true", QUERY, timeout=60.0
    )
    if response.status == 429:
        return 0, 0.0
    assert response.status == 200, response
    return response.body["hits"]["total"]["value"], round(response.end_time - response.start_time, 1)


def search_all_indexes(port: int, prefix: str, is_paced: bool) -> list[tuple[int, float]]:
    def search_index(number: int) -> None:
        count_matches(port, f"{prefix}-{number}")
        time.sleep(0.3)

    with ThreadPoolExecutor(1 if is_paced else INDEX_COUNT) as executor:
        list(executor.map(search_index, range(INDEX_COUNT)))
    return [count_matches(port, f"{prefix}-*") for _ in range(SEARCH_COUNT)]


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    arguments = ["--disk-cache-mb=1024"]
    with LocalCluster(0, 0, role_arguments={"indexer": arguments, "searcher": arguments}) as cluster:
        indexer, *searchers = [cluster.create_node(role) for role in ["indexer"] + ["searcher"] * 3]
        # The serving rate is 50 MB/s per core.
        indexer.core = min(os.sched_getaffinity(0))
        for node in [indexer, *searchers]:
            node.start_process()
        cluster.wait_until_ready()
        for index_name in [
            f"{prefix}-{number}" for prefix in ("control", "logs") for number in range(INDEX_COUNT)
        ]:
            lines = [
                b'{"create":{}}\n{"message":"request %s"}\n' % os.urandom(150).hex().encode()
                for _ in range(LINES_PER_INDEX)
            ]
            assert not send_with_retries(
                indexer.port, "POST", f"/{index_name}/_bulk?filter_path=errors", b"".join(lines)
            ).body["errors"]
        time.sleep(20)
        assert read_metrics(indexer.port)["dunlin_cache_dropped_inserts_total"] == 0, (
            "the owner has not cached every segment"
        )
        cluster.set_store_faults({"outage": True})
        time.sleep(5)
        control = search_all_indexes(searchers[0].port, "control", True)
        actual = search_all_indexes(searchers[0].port, "logs", is_control)
    expected = INDEX_COUNT * LINES_PER_INDEX
    assert all(total == expected for total, _ in control), f"the control failed: {control}"
    summary = f"expected total: {expected}; control (total, seconds): {control}; actual: {actual}"
    return all(total == expected for total, _ in actual), summary


if __name__ == "__main__":
    run_reproduction(check_behaviour)
