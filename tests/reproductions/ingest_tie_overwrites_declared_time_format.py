"""`dunlin ingest` stores JSON lines with equal times under the time that the index's `format` reads.

Trigger: `@timestamp` is declared with a format of digits, such as `yyyyMMddHHmmss`, and lines share a value.

`--control` gives each line its own value.
"""

from typing import Any

from clients_support import count_documents, encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster, send_with_retries
from reads_support import require_status
from script_support import run_script

FIRST_VALUES = {"yyyyMMddHHmmss": 20260102030405, "basic_date": 20260102}
LINE_COUNT = 5


def compute_results(is_control: bool) -> tuple[Any, Any]:
    match_counts = {}
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        for date_format, first_value in FIRST_VALUES.items():
            index = date_format.lower()
            properties = {"@timestamp": {"type": "date", "format": date_format}}
            require_status(
                send_with_retries(port, "PUT", f"/{index}", {"mappings": {"properties": properties}})
            )
            values = [first_value + (number if is_control else 0) for number in range(LINE_COUNT)]
            content = encode_lines({"@timestamp": str(value)} for value in values)
            ingest_content(cluster, index, content).check_returncode()
            print(index, search_documents(port, index))
            query = {"range": {"@timestamp": {"gte": "2026-01-01", "format": "yyyy-MM-dd"}}}
            match_counts[date_format] = count_documents(port, index, query)
    return dict.fromkeys(FIRST_VALUES, LINE_COUNT), match_counts


run_script(compute_results)
