"""What a searcher tells its operator about slow and heavy searches."""

import json
import signal
import threading
import time
from pathlib import Path
from typing import Any

from secured_cluster import Client, Cluster, format_bulk, wait_until

# Long, so that the distinct terms exceed the size of an ordinary result in any representation.
USER_PREFIX = "u" * 80


def test_slow_search_is_logged_with_its_phases(tmp_path: Path) -> None:
    with Cluster(tmp_path, variables={"DUNLIN_LOG_FORMAT": "json"}) as cluster:
        cluster.start_blob_service()
        _, indexer, searcher = cluster.start_nodes("coordinator", "indexer", "searcher")
        client = cluster.create_client(searcher)
        client.fetch_json("POST /slow/_doc?refresh", {})
        indexer.pause_process()

        def resume_once_the_search_waits() -> None:
            wait_until(lambda: searcher.read_metric("dunlin_searches_total"), "the search has started")
            time.sleep(0.3)
            indexer.process.send_signal(signal.SIGCONT)

        threading.Thread(target=resume_once_the_search_waits).start()
        assert client.fetch_json("GET /slow/_count")["count"] == 1
        events = [json.loads(line)["fields"] for line in searcher.log_path.read_text().splitlines()]
        [event] = [event for event in events if event["message"] == "slow search"]
        assert event["first_index"] == "slow" and event["total_ms"] >= event["view_ms"] > 0


def test_heavy_searches_are_counted_and_answered_correctly(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        cluster.start_blob_service()
        *_, searcher = cluster.start_nodes("coordinator", "indexer", "searcher")
        noisy, other = (
            cluster.create_client(searcher, cluster.create_key(searcher, "logs")) for _ in range(2)
        )
        lines = (
            format_bulk({"index": {}}, {"user": f"{USER_PREFIX}-{n % 99_999}", "team": n % 3})
            for n in range(100_000)
        )
        noisy.fetch_json("POST /logs/_bulk?refresh&filter_path=errors", "".join(lines))

        def search(client: Client, body: object) -> tuple[Any, bool]:
            """Returns the response, and whether the search ran as a heavy one."""
            count = searcher.read_metric("dunlin_heavy_searches_total")
            response = client.fetch_json("POST /logs/_search?size=0", body)
            return response, searcher.read_metric("dunlin_heavy_searches_total") > count

        def find_top_term(client: Client, field: str) -> tuple[object, bool]:
            response, is_heavy = search(client, {"aggs": {"top": {"terms": {"field": field, "size": 1}}}})
            return response["aggregations"]["top"]["buckets"], is_heavy

        assert find_top_term(noisy, "team") == ([{"key": 0, "doc_count": 33_334}], False)
        assert find_top_term(noisy, "user") == ([{"key": f"{USER_PREFIX}-0", "doc_count": 2}], True)
        assert find_top_term(other, "team") == ([{"key": 0, "doc_count": 33_334}], False)
        assert not search(noisy, {})[1]

        patterns = [{"wildcard": {"user.keyword": f"u*-{n}"}} for n in range(1, 21)]
        response, is_heavy = search(other, {"query": {"bool": {"filter": {"bool": {"should": patterns}}}}})
        assert (response["hits"]["total"]["value"], is_heavy) == (20, True)
