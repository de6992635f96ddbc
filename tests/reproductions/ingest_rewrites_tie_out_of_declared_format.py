"""`dunlin ingest` stores each line whose `@timestamp` fits the declared `format`, at that time, with any key.

Trigger: three lines have one `@timestamp` that starts with the year and is not RFC 3339. A tie that has only one reading
must still get its nanoseconds. In the control the seconds differ.
"""

import os
from typing import Any

import local_cluster
from clients_support import count_documents, encode_lines, get_api_port, ingest_content
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

CLUSTER_SECRET = "secret-of-a-local-test-cluster-0123456789"
DAY_FIRST_FORMAT = "yyyy-dd-MM HH:mm:ss"
# Whether the key may only write, the declared format, the date's text, its day, and whether a tie is rewritten.
CASES = {
    "day-first": (False, DAY_FIRST_FORMAT, "2026-05-01 ", "20260105", False),
    "quoted": (False, "yyyy'-'dd'-'MM HH:mm:ss", "2026-05-01 ", "20260105", False),
    "composed": (False, None, "2026-05-01 ", "20260105", False),
    "legacy": (False, None, "2026-05-01 ", "20260105", False),
    "unreadable": (True, DAY_FIRST_FORMAT, "2026-05-01 ", "20260105", False),
    "symmetric": (True, DAY_FIRST_FORMAT, "2026-05-05 ", "20260505", True),
    "missing": (False, None, "2026-05-01 ", "20260501", True),
    "iso": (True, None, "2026-05-01T", "20260501", True),
    "late-day": (True, None, "2026-05-13 ", "20260513", True),
}


def compute_results(is_control: bool) -> tuple[Any, Any]:
    os.environ["DUNLIN_CLUSTER_SECRET"] = CLUSTER_SECRET
    local_cluster.DEFAULT_HEADERS["Authorization"] = f"Bearer {CLUSTER_SECRET}"
    expected, actual = {}, {}
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        roles = {"shipper": {"indices": [{"names": ["*"], "privileges": ["write"]}]}}
        request = {"name": "shipper", "role_descriptors": roles}
        api_key = send_with_retries(port, "POST", "/_security/api_key", request).body["encoded"]
        definition = {
            "mappings": {"properties": {"@timestamp": {"type": "date", "format": DAY_FIRST_FORMAT}}}
        }
        for path, body in [
            ("/_component_template/days", {"template": definition}),
            ("/_index_template/days", {"index_patterns": "composed*", "composed_of": ["days"]}),
            ("/_template/days", {"index_patterns": "legacy*", **definition}),
        ]:
            assert send_with_retries(port, "PUT", path, body).status == 200
        for index, (is_write_only, date_format, date_text, day, is_rewritten) in CASES.items():
            if date_format:
                mappings = {"properties": {"@timestamp": {"type": "date", "format": date_format}}}
                assert send_with_retries(port, "PUT", f"/{index}", {"mappings": mappings}).status == 200
            lines = [
                {"@timestamp": f"{date_text}08:00:0{number if is_control else 0}"} for number in range(3)
            ]
            arguments = [f"--api-key={api_key}"] if is_write_only else []
            notes = ingest_content(cluster, index, encode_lines(lines), *arguments).stderr
            day_query = {"range": {"@timestamp": {"gte": day, "lte": day, "format": "basic_date"}}}
            expected[index] = (3, is_rewritten or is_control)
            actual[index] = (count_documents(port, index, day_query), "order is not kept" not in notes)
    return expected, actual


run_script(compute_results)
