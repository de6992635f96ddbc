"""`dunlin ingest` keeps the order of lines with equal times (L9).

Trigger: `@timestamp` is not in RFC 3339, such as `2026-01-02 03:04:05` or epoch seconds. The script uses three
shards, which reorder the lines every time. With one shard, concurrent bulks of a large file reorder them too.

With --control the value is in RFC 3339.
"""

from clients_support import encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

LINE_NUMBERS = list(range(20))


def list_line_numbers(is_control: bool) -> tuple[list[int], list[int]]:
    timestamp = "2026-01-02T03:04:05Z" if is_control else "2026-01-02 03:04:05"
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        send_with_retries(port, "PUT", "/logs", {"settings": {"number_of_shards": 3}})
        content = encode_lines({"@timestamp": timestamp, "number": number} for number in LINE_NUMBERS)
        result = ingest_content(cluster, "logs", content)
        assert result.returncode == 0, result.stderr
        return LINE_NUMBERS, [document["number"] for document in search_documents(port, "logs")]


run_script(list_line_numbers)
