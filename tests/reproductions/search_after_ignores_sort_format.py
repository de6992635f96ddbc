"""`search_after` takes back the sort values of a date that is sorted with `"format": "epoch_millis"`.

Trigger: the field is `date_nanos`, or is undeclared. The client passes each page's last sort values back.

With `--control` the format is `strict_date_optional_time_nanos`.
"""

from typing import Any

from local_cluster import LocalCluster, send_request
from reads_support import page_with_search_after, require_status, run_main, write_dated_documents

DOCUMENT_COUNT = 6


def run_test(is_control: bool) -> tuple[bool, str, Any]:
    date_format = "strict_date_optional_time_nanos" if is_control else "epoch_millis"
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        mappings = {"properties": {"@timestamp": {"type": "date_nanos"}}}
        require_status(send_request(port, "PUT", "/nanos", {"mappings": mappings}))
        wrong_pages = {}
        for index_name, field_name in (("nanos", "@timestamp"), ("undeclared", "event.created")):
            write_dated_documents(port, index_name, field_name, range(DOCUMENT_COUNT))
            for order in ("asc", "desc"):
                ids = page_with_search_after(
                    port, index_name, [{field_name: {"order": order, "format": date_format}}], 2, 5
                )
                if ids != sorted(range(DOCUMENT_COUNT), reverse=order == "desc"):
                    wrong_pages[f"{index_name} {order}"] = ids
        return (
            not wrong_pages,
            f"each of the ids 0 to {DOCUMENT_COUNT - 1} once, in order",
            f"wrong pages {wrong_pages}",
        )


run_main(run_test)
