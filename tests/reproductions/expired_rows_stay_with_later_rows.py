"""Expired rows leave results within a quarter of the period, whatever later rows share their segment.

Triggers, each with a retention of 20 s:
- `skewed`: one bulk has a punctual row and a row dated 9 minutes ahead.
- `lowered`: two rows that arrive 45 s apart are merged under the default retention, which is then lowered.
- With `--future`, which takes 12 minutes: one bulk has a row dated 605 s ahead and one dated 70 years ahead.
Control: the later rows are left out.
"""

# Duration: 60 s

import sys
import time

from local_cluster import encode_bulk, send_with_retries
from operator_support import Bucket, ManualCluster, search_documents, write_documents
from script_support import run_reproduction

# The retention, a quarter of it, and 25 s for the maintenance interval and the clocks' tolerance.
ALLOWED_SECONDS = 20 + 5 + 25


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        port = cluster.start_cluster(Bucket(cluster.store.port).url)[2].port
        start_time = time.time()
        offsets_by_index = {"skewed": (0, 540)} | (
            {"future": (605, 70 * 365 * 86_400)} if "--future" in sys.argv else {}
        )
        for index, offsets in offsets_by_index.items():
            send_with_retries(port, "PUT", f"/{index}", {"settings": {"retention": "20s"}})
            lines = []
            for document_id, offset in zip(["early"] if is_control else ["early", "late"], offsets):
                lines += [{"index": {"_id": document_id}}, {"@timestamp": int((start_time + offset) * 1000)}]
            assert not send_with_retries(port, "POST", f"/{index}/_bulk", encode_bulk(lines)).body["errors"]
        write_documents(port, [("lowered", "early")])
        search_documents(port, "lowered")
        time.sleep(45)
        # Each search builds a segment, and 16 of them are merged.
        for number in range(0 if is_control else 20):
            write_documents(port, [("lowered", f"late-{number}")])
            search_documents(port, "lowered")
        time.sleep(1)
        assert send_with_retries(port, "PUT", "/lowered/_settings", {"retention": "20s"}).status == 200
        time.sleep(max(start_time + ALLOWED_SECONDS - time.time(), 16))
        stale_indexes = {
            index for index, name in search_documents(port, "skewed,lowered")[1] if name == "early"
        }
        if "future" in offsets_by_index:
            time.sleep(start_time + 605 + 2 * ALLOWED_SECONDS - time.time())
            stale_indexes |= {index for index, name in search_documents(port, "future")[1] if name == "early"}
        return not stale_indexes, f"expected no index with an expired row, actual {sorted(stale_indexes)}"


run_reproduction(check_behaviour)
