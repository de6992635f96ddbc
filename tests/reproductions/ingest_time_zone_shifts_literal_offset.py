"""`dunlin ingest --time-zone` applies only to times without an offset (command-line.md).

Trigger: the index's format has `+00:00` as a literal, so 12:00+00:00 is stored as 10:00Z. The control uses `XXX`.
"""

# Duration: 3 s

from typing import Any

from clients_support import count_documents, encode_lines, get_api_port, ingest_content
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

TIME_QUERY = {"range": {"@timestamp": {"gte": 1767614400, "lte": 1767614400, "format": "epoch_second"}}}


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        field = {"type": "date", "format": "dd.MM.yyyy HH:mm:ss" + ("XXX" if is_control else "'+00:00'")}
        definition = {"mappings": {"properties": {"@timestamp": field}}}
        assert send_with_retries(port, "PUT", "/audit", definition).status == 200
        content = encode_lines([{"@timestamp": "05.01.2026 12:00:00+00:00"}])
        ingest_content(cluster, "audit", content, "--time-zone=+02:00").check_returncode()
        return 1, count_documents(port, "audit", TIME_QUERY)


if __name__ == "__main__":
    run_script(check_behaviour)
