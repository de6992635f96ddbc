"""`search_after` keeps the order of time when `@timestamp` is `date_nanos` in only some searched indexes.

Trigger: `logs-*` covers an index with the default `@timestamp` and one that declares it as `date_nanos`. A
client sorts by `@timestamp` and passes each page's last sort values back.

With `--control` both indexes have the default `@timestamp`.
"""

from typing import Any

from local_cluster import LocalCluster, send_request
from reads_support import page_with_search_after, require_status, run_main, write_dated_documents

DOCUMENT_COUNT = 12


def run_test(is_control: bool) -> tuple[bool, dict[str, Any], dict[str, Any]]:
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        mappings = {"properties": {"@timestamp": {"type": "date" if is_control else "date_nanos"}}}
        require_status(send_request(port, "PUT", "/logs-b", {"mappings": mappings}))
        write_dated_documents(port, "logs-a", "@timestamp", range(0, DOCUMENT_COUNT, 2))
        write_dated_documents(port, "logs-b", "@timestamp", range(1, DOCUMENT_COUNT, 2))
        expected = {"asc": list(range(DOCUMENT_COUNT)), "desc": list(reversed(range(DOCUMENT_COUNT)))}
        actual = {
            order: page_with_search_after(port, "logs-*", [{"@timestamp": order}], 2, 9) for order in expected
        }
        return actual == expected, expected, actual


run_main(run_test)
