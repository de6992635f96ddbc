"""An alias's filter for one index need not fit another index's mapping.

Trigger: the alias `failures` has the filter `status: "failed"` on an index where `status` is a keyword,
and the filter `status >= 500` on an index where it is a number. Each filter is valid for its own index.

The control declares `status` as a keyword in both indexes.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def read_hit_names(body: Any) -> Any:
    return sorted(f"{hit['_index']}/{hit['_id']}" for hit in body["hits"]["hits"])


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index("jobs", [{"status": "ok"}, {"status": "failed"}], {"status": {"type": "keyword"}})
    number_type = "keyword" if is_control else "long"
    client.create_index("web", [{"status": 200}, {"status": 500}], {"status": {"type": number_type}})
    job_filter, web_filter = {"term": {"status": "failed"}}, {"range": {"status": {"gte": 500}}}
    actions = [
        {"add": {"index": "jobs", "alias": "failures", "filter": job_filter}},
        {"add": {"index": "web", "alias": "failures", "filter": web_filter}},
        {"add": {"index": "jobs", "alias": "failed-jobs", "filter": job_filter}},
    ]
    client.require_success("POST", "/_aliases", {"actions": actions})
    for target, expected in [
        ("failures", ["jobs/1", "web/1"]),
        ("failed-jobs,web", ["jobs/1", "web/0", "web/1"]),
    ]:
        yield f"match_all on {target}", expected, client.run_search(target, {}, read_hit_names)


run_checks(list_checks)
