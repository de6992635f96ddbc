"""R3: the session token of a response covers every hit that the response returns.

Trigger: one segment of a shard is unreadable, and a partial result returns a newer hit of that shard.
Control: every segment is readable.
Cause: `Request::run_search` omitted from the token each shard that had any failure, although only a shard without a
view has an unchecked sequence number.
"""

# Duration: 15 s

import re
import signal

from history_support import decode_session_token
from local_cluster import LocalCluster, send_with_retries
from script_support import run_reproduction, summarize_result


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with LocalCluster() as cluster:
        indexer, port = (
            cluster.list_running_nodes("indexer")[0],
            cluster.list_running_nodes("searcher")[0].port,
        )
        send_with_retries(port, "POST", "/logs/_doc", {"@timestamp": "2026-01-02T03:04:05Z"})
        indexer.stop_process(signal.SIGTERM)
        indexer.erase_disk()
        indexer.start_process()
        cluster.wait_until_ready()
        send_with_retries(port, "POST", "/logs/_refresh")
        listing = send_with_retries(cluster.store.port, "GET", "/dunlin?list-type=2&prefix=data-").body
        for key in [] if is_control else re.findall("<Key>(.*?)</Key>", listing):
            send_with_retries(cluster.store.port, "DELETE", f"/dunlin/{key}")
        write = send_with_retries(port, "POST", "/logs/_doc?refresh=true", {"message": "new"})
        (shard,) = decode_session_token(write.session_token)
        path = "/logs/_search?allow_partial_search_results=true&seq_no_primary_term=true"
        response = send_with_retries(port, "GET", path)
        assert response.body["_shards"]["failed"] == (0 if is_control else 1), response.body
        hit_sequence = max(hit["_seq_no"] for hit in response.body["hits"]["hits"])
        token = decode_session_token(response.session_token)
        expected = f"a token with at least {hit_sequence} for shard {shard}"
        return summarize_result(token.get(shard, 0) >= hit_sequence, expected, token)


run_reproduction(check_behaviour)
