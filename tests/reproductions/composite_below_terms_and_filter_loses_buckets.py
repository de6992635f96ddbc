"""A `composite` below `terms` and then `filter` returns the true buckets, or a 400 as in Elasticsearch.

The control runs one `filter` > `composite` for each service.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

HOSTS = {"cart": ["h1", "h2"], "mail": ["h3", "h4"]}
COMPOSITE = {"hosts": {"composite": {"size": 2, "sources": [{"host": {"terms": {"field": "host"}}}]}}}


def list_hosts(bucket: dict[str, Any]) -> list[Any]:
    return [child["key"]["host"] for child in bucket["hosts"]["buckets"]]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    documents = [{"service": service, "host": host} for service, hosts in HOSTS.items() for host in hosts]
    client.create_index("logs", documents, {"service": {"type": "keyword"}, "host": {"type": "keyword"}})
    if is_control:
        aggregations = {name: {"filter": {"term": {"service": name}}, "aggs": COMPOSITE} for name in HOSTS}
    else:
        with_host = {"with_host": {"filter": {"exists": {"field": "host"}}, "aggs": COMPOSITE}}
        aggregations = {"services": {"terms": {"field": "service"}, "aggs": with_host}}

    def read_hosts(body: Any) -> dict[str, Any]:
        if is_control:
            return {name: list_hosts(bucket) for name, bucket in body["aggregations"].items()}
        buckets = body["aggregations"]["services"]["buckets"]
        return {bucket["key"]: list_hosts(bucket["with_host"]) for bucket in buckets}

    actual = client.run_search("logs", {"size": 0, "aggs": aggregations}, read_hosts)
    is_refused = isinstance(actual, str) and actual.startswith("400") and not is_control
    yield "hosts by service", actual if is_refused else HOSTS, actual


run_checks(list_checks)
