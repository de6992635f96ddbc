"""After a truncated log object is restored, the takeover succeeds without a restart.

Trigger: the newest log object of a killed indexer is truncated, and is restored after the new owner has
failed on it.
Control: the object is zeroed and keeps its size.
"""

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster, search_documents, write_documents
from script_support import run_reproduction, wait_until

TIMEOUT_SECONDS = 30


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        bucket = Bucket(cluster.store.port)
        _, searcher, indexer = cluster.start_cluster(bucket.url)
        acknowledged = write_documents(indexer.port, [("logs", "1")])
        indexer.stop_process()
        key = max(bucket.list_keys("log-"), key=lambda key: key.rsplit("/", 1)[1])
        body = bucket.get_object(key)
        bucket.put_object(key, bytes(len(body)) if is_control else body[: len(body) // 2])
        indexer.start_process()
        send_with_retries(indexer.port, "GET", "/_ready")
        assert wait_until(lambda: key in indexer.read_log(), 20), "the new owner did not report the object"
        bucket.put_object(key, body)

        def is_readable() -> bool:
            return search_documents(searcher.port, "logs")[1] == acknowledged

        has_recovered = wait_until(is_readable, TIMEOUT_SECONDS)
        if not has_recovered:
            indexer.stop_process()
            indexer.start_process()
            print(f"readable after a restart: {wait_until(is_readable, TIMEOUT_SECONDS)}")
        return (
            has_recovered,
            f"expected a recovery within {TIMEOUT_SECONDS} s, actual {'one' if has_recovered else 'none'}",
        )


run_reproduction(check_behaviour)
