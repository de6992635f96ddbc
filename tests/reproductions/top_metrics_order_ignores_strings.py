"""An order or a pipeline that reads a string from `top_metrics` must use that value, or be refused with a 400.

The trigger is a keyword, an IP address or a quoted number.
`--control` sends plain numbers.
"""

from collections.abc import Iterator

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, object, object]]:
    loads = {"a": 10, "b": 30, "c": 20}
    client.create_index(
        "logs", [{"host": host, "load": load if is_control else str(load)} for host, load in loads.items()]
    )
    latest = {"top_metrics": {"metrics": {"field": "load"}, "sort": {"@timestamp": "desc"}}}
    hosts = {
        "terms": {"field": "host", "size": 1, "order": {"latest.load": "desc"}},
        "aggs": {"latest": latest},
    }
    response = client.send_request("POST", "/logs/_search", {"size": 0, "aggs": {"hosts": hosts}})
    if response.status == 400:
        yield "refusal", 400, response.status
    else:
        yield "host with the highest load", "b", response.body["aggregations"]["hosts"]["buckets"][0]["key"]


run_checks(list_checks)
