"""One start with another `--store` order loses no write.

Trigger: the only indexer is killed, and started with four of five store URLs in reverse order. It is then
started with the right order again.
Control: the order is unchanged.
"""

import time

from operator_support import Bucket, ManualCluster, search_documents, start_nodes, write_documents
from script_support import run_reproduction

STORE_COUNT = 5


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        buckets = [Bucket(cluster.store.port, f"store-{number}") for number in range(STORE_COUNT)]
        urls = [bucket.url for bucket in buckets]
        _, searcher, indexer = cluster.start_cluster(",".join(urls), arguments=["--shards-per-indexer=2"])
        expected = write_documents(indexer.port, [("logs", str(number)) for number in range(100)])
        indexer.stop_process()
        assert len(expected) == 100

        # The store of `meta/` keeps its position, so the indexer finds the cluster.
        positions = [position for position, bucket in enumerate(buckets) if not bucket.list_keys("meta/")]
        changed_urls = list(urls)
        for position, other_position in zip(positions, positions if is_control else reversed(positions)):
            changed_urls[position] = urls[other_position]
        right_arguments = indexer.arguments
        indexer.arguments = [
            "--store=" + ",".join(changed_urls) if argument.startswith("--store=") else argument
            for argument in right_arguments
        ]
        indexer.start_process()
        time.sleep(8)
        indexer.stop_process()
        indexer.arguments = right_arguments
        start_nodes([indexer])
        response, actual = search_documents(searcher.port, "*")
        outcome = response.body if actual is None else f"{len(actual)}, with status 200 and green health"
        return actual == expected, f"expected: 100 documents; actual: {outcome}"


run_reproduction(check_behaviour)
