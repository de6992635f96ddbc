"""`dunlin ingest` keeps the day of an `@timestamp` that fits the declared `format`, with a key that may only write.

Triggers: the format starts with `yyyy-dd-MM`, and two lines tie on a time with a `T`, or `--time-zone` is set.
5 January is stored as 1 May. The control uses the cluster secret, which may read the mapping.
"""

import os
from typing import Any

import local_cluster
from clients_support import count_documents, encode_lines, get_api_port, ingest_content
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

CLUSTER_SECRET = "secret-of-a-local-test-cluster-0123456789"
DAY_QUERY = {"range": {"@timestamp": {"gte": "20260105", "lt": "20260106", "format": "basic_date"}}}
# The separator of the date and the time, and the command's arguments, by index name.
CASES = {"tie": ("T", []), "time-zone": (" ", ["--time-zone=+02:00"])}


def compute_results(is_control: bool) -> tuple[Any, Any]:
    os.environ["DUNLIN_CLUSTER_SECRET"] = CLUSTER_SECRET
    local_cluster.DEFAULT_HEADERS["Authorization"] = f"Bearer {CLUSTER_SECRET}"
    with LocalCluster() as cluster:
        port, line_counts = get_api_port(cluster), {}
        roles = {"shipper": {"indices": [{"names": ["*"], "privileges": ["write"]}]}}
        request = {"name": "shipper", "role_descriptors": roles}
        api_key = send_with_retries(port, "POST", "/_security/api_key", request).body["encoded"]
        key_arguments = [] if is_control else [f"--api-key={api_key}"]
        for index, (separator, arguments) in CASES.items():
            field = {"type": "date", "format": f"yyyy-dd-MM'{separator}'HH:mm:ss"}
            definition = {"mappings": {"properties": {"@timestamp": field}}}
            assert send_with_retries(port, "PUT", f"/{index}", definition).status == 200
            content = encode_lines([{"@timestamp": f"2026-05-01{separator}08:00:00"}] * 2)
            ingest_content(cluster, index, content, *key_arguments, *arguments).check_returncode()
            line_counts[index] = count_documents(port, index, DAY_QUERY)
    return dict.fromkeys(CASES, 2), line_counts


run_script(compute_results)
