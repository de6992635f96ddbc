"""After a shard has been given up, a later drain of an indexer restarts no node and fails no request.

Trigger: the indexer is stopped, and shard 1 is given up while it has no data, by deleting its head and its
claim marker. The coordinator and the searcher keep running. The cluster is green again. The
indexer is later replaced by a new one, with a drain, while a client writes and searches.
Control: nothing is deleted.
"""

import signal
import time

from local_cluster import Response, send_request, send_with_retries
from membership_support import BackgroundLoop
from operator_support import Bucket, ManualCluster, start_nodes, wait_until_green, write_documents
from script_support import run_script

ARGUMENTS = ["--shards-per-indexer=2"]
RESTART_MESSAGE = "restarting with empty caches"


def check_behaviour(is_control: bool) -> tuple[dict[str, object], dict[str, object]]:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port)
        nodes = cluster.start_cluster(bucket.url, arguments=ARGUMENTS)
        _, searcher, indexer = nodes
        # Each start raises the epochs.
        for _ in range(2):
            indexer.stop_process()
            start_nodes([indexer])
            time.sleep(2)
        indexer.stop_process(signal.SIGTERM)
        keys = bucket.list_keys("meta/shards/") + bucket.list_keys("meta/claims/")
        shard_keys = [key for key in keys if int(key.split("/")[2]) == 1]
        assert len(shard_keys) == 2, keys
        for key in [] if is_control else shard_keys:
            bucket.delete_object(key)
        start_nodes([indexer])
        write_documents(searcher.port, [("logs", "first")])
        time.sleep(3)
        assert send_with_retries(searcher.port, "GET", "/logs/_search").status == 200
        previous_counts = {node.port: node.read_log().count(RESTART_MESSAGE) for node in nodes}

        responses: list[Response] = []

        def send_requests(_: int) -> None:
            responses.append(send_request(searcher.port, "POST", "/logs/_doc", {"message": "line"}))
            responses.append(send_request(searcher.port, "GET", "/logs/_search"))

        loop = BackgroundLoop(send_requests)
        nodes.append(cluster.start_node("indexer", bucket.url, arguments=ARGUMENTS))
        wait_until_green(nodes[-1:])
        indexer.stop_process(signal.SIGTERM)
        time.sleep(8)
        loop.stop_threads()
        restarted_roles = [
            node.role
            for node in nodes
            if node.read_log().count(RESTART_MESSAGE) > previous_counts.get(node.port, 0)
        ]
        statuses = [response.status for response in responses if response.status not in (200, 201)]
        return {"restarted": [], "failures": []}, {"restarted": restarted_roles, "failures": statuses}


run_script(check_behaviour)
