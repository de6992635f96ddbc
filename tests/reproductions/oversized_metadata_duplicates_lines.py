"""A bulk that first writes many indexes of a large template succeeds, and stores each line once.

Trigger: 2,600 indexes of one 6,000-field template exist on two shards, and have no document. One bulk has
a line for each of the 1,300 on one shard, and one line for an index on the other. It is retried as
documented.
Control: the template has 60 fields.
"""

from local_cluster import encode_bulk, send_request, send_with_retries
from operator_support import Bucket, ManualCluster
from script_support import run_reproduction


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with ManualCluster() as cluster:
        port = cluster.start_cluster(Bucket(cluster.store.port).url, arguments=["--shards-per-indexer=3"])[
            1
        ].port
        field_count = 60 if is_control else 6000
        fields = {
            f"field_with_a_long_name_{number:06d}": {"type": "keyword"} for number in range(field_count)
        }
        template = {"index_patterns": ["service-*"], "template": {"mappings": {"properties": fields}}}
        assert send_with_retries(port, "PUT", "/_index_template/services", template).status == 200
        # A bulk creates the indexes, and stores nothing since its timestamps are invalid.
        lines = []
        for number in range(2600):
            lines += [{"create": {"_index": f"service-{number}"}}, {"@timestamp": "invalid"}]
        assert send_with_retries(port, "POST", "/_bulk", encode_bulk(lines)).status == 200
        rows = send_with_retries(port, "GET", "/_cat/shards/service-*?format=json").body
        indexes = [row["index"] for row in rows if row["shard"] == rows[0]["shard"]]
        other_index = next(row["index"] for row in rows if row["shard"] != rows[0]["shard"])

        lines, statuses = [], []
        for index in [*indexes, other_index]:
            lines += [{"create": {"_index": index}}, {"message": "line"}]
        while len(statuses) < 5 and statuses[-1:] in ([], [503], [429]):
            statuses.append(send_request(port, "POST", "/_bulk", encode_bulk(lines), timeout=40.0).status)
        count = send_with_retries(port, "GET", f"/{other_index}/_count?wait_for_writes=true").body["count"]
        summary = (
            f"expected: status 200 and 1 copy of the line; actual: statuses {statuses} and {count} copies"
        )
        return statuses[-1] == 200 and count == 1, summary


run_reproduction(check_behaviour)
