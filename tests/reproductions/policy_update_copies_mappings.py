"""A change of many indexes does not stall or refuse the writes of other indexes.

Trigger: 4,000 indexes share one template of 6,000 fields (about Filebeat's) and one lifecycle policy. The
policy's `min_age` is changed while another index is written. The store has the cloud profile and no fault.
The control's template has 100 fields.
"""

import threading
import time
from typing import Any

from local_cluster import LocalCluster, Response, send_request, send_with_retries
from script_support import run_script
from writes_support import require_status, send_bulk

INDEX_COUNT = 4_000


def put_policy(port: int, min_age: str) -> Response:
    body = {"policy": {"phases": {"delete": {"min_age": min_age, "actions": {"delete": {}}}}}}
    return send_request(port, "PUT", "/_ilm/policy/logs", body, timeout=60)


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    arguments = {"indexer": ["--disk-cache-mb=128", "--memory-limit-mb=4096"]}
    with LocalCluster(indexer_count=2, profile="cloud", role_arguments=arguments) as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        fields = {
            f"dataset_field_name_{number}": {"type": "keyword", "ignore_above": 1024} for number in range(100)
        }
        modules = {f"module{number}": {"properties": fields} for number in range(1 if is_control else 60)}
        template = {"settings": {"lifecycle.name": "logs"}, "mappings": {"properties": modules}}
        require_status(put_policy(port, "30d"), 200)
        body = {"index_patterns": ["service-*"], "template": template}
        require_status(send_with_retries(port, "PUT", "/_index_template/logs", body), 200)
        for start in range(0, INDEX_COUNT, 100):
            names = [f"service-{number}" for number in range(start, start + 100)]
            send_bulk(
                port, [line for name in names for line in ({"index": {"_index": name}}, {"message": "x"})]
            )
        require_status(send_with_retries(port, "POST", "/other/_doc", {}), 201)
        time.sleep(12)

        def read_written_megabytes() -> int:
            return send_with_retries(cluster.store.port, "GET", "/_admin/stats").body["bytes_written"] >> 20

        start_megabytes, policy_responses, responses = read_written_megabytes(), [], []
        thread = threading.Thread(target=lambda: policy_responses.append(put_policy(port, "60d")))
        thread.start()
        while thread.is_alive() or time.monotonic() < policy_responses[0].end_time + 12:
            responses.append(send_request(port, "POST", "/other/_doc", {}))
            time.sleep(0.1)
        policy = policy_responses[0]
        print(
            f"policy update: {policy.status} after {policy.end_time - policy.start_time:.1f} s; "
            f"{read_written_megabytes() - start_megabytes} MiB written to the store; "
            f"slowest write: {max(response.end_time - response.start_time for response in responses):.1f} s"
        )
        refused_count = sum(response.status != 201 for response in responses)
        return (
            "policy update 200, 0 refused writes",
            f"policy update {policy.status}, {refused_count} refused writes",
        )


run_script(check_behaviour)
