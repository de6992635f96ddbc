"""Grafana's logs query returns the newest lines if its time field is Vector's `timestamp`.

Grafana keeps its sort in a Go map, which is serialized in key order. `_doc` follows `@timestamp`, but precedes every
lowercase name. Dunlin orders `_doc` by shard, so the page had only the lines of the highest shard.
With --control the time field is `@timestamp`.
"""

import json
import time
from datetime import UTC, datetime

from known_support import KnownCluster, require_success
from local_cluster import encode_bulk
from script_support import run_script

LINE_COUNT = 4_000
PAGE_SIZE = 500
SERVICE_COUNT = 4


def check_behaviour(is_control: bool) -> tuple[object, object]:
    time_field, start_time = "@timestamp" if is_control else "timestamp", int(time.time()) - LINE_COUNT
    with KnownCluster(indexer_count=2) as cluster:
        port, lines = cluster.get_node("searcher").port, []
        for number in range(LINE_COUNT):
            line_time = datetime.fromtimestamp(start_time + number, UTC).isoformat()
            lines += [
                {"index": {"_index": f"logs-{number % SERVICE_COUNT}"}},
                {time_field: line_time, "number": number},
            ]
        require_success(port, "POST", "/_bulk?refresh=true", encode_bulk(lines))
        bounds = {"format": "epoch_millis", "gte": start_time * 1000, "lte": (start_time + LINE_COUNT) * 1000}
        header = {"ignore_unavailable": True, "index": "logs-*", "search_type": "query_then_fetch"}
        search = {
            "query": {"bool": {"filter": {"range": {time_field: bounds}}}},
            "size": PAGE_SIZE,
            "sort": {time_field: {"order": "desc", "unmapped_type": "boolean"}, "_doc": {"order": "desc"}},
        }
        body = "".join(json.dumps(part, sort_keys=True) + "\n" for part in (header, search)).encode()
        hits = require_success(port, "POST", "/_msearch", body)["responses"][0]["hits"]["hits"]
    newest_count = sum(hit["_source"]["number"] >= LINE_COUNT - PAGE_SIZE for hit in hits)
    actual = {"newest_lines": newest_count, "indexes": len({hit["_index"] for hit in hits})}
    return {"newest_lines": PAGE_SIZE, "indexes": SERVICE_COUNT}, actual


run_script(check_behaviour)
