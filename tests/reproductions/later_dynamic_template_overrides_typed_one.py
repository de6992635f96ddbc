"""A later catch-all dynamic template leaves numbers and dates to an earlier one.

Trigger: `dynamic_templates` is `long` to `long`, `date` to `date`, and then `path_match: "labels.*"` to
`keyword`. Elasticsearch applies the first that matches.

A 400 for the mapping passes too. The control limits the last template to `match_mapping_type: string`.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    keywords = {"path_match": "labels.*", "mapping": {"type": "keyword"}}
    templates = [
        {"integers": {"match_mapping_type": "long", "mapping": {"type": "long"}}},
        {"dates": {"match_mapping_type": "date", "mapping": {"type": "date"}}},
        {"others": keywords | ({"match_mapping_type": "string"} if is_control else {})},
    ]
    status = client.send_request("PUT", "/logs", {"mappings": {"dynamic_templates": templates}}).status
    if status == 400 and not is_control:
        yield "status of the mapping", 400, status
        return
    values = [(5, "03:00:00+05:00"), (20, "03:00:00Z"), (100, "03:00:00-05:00"), (3000, "09:00:00Z")]
    client.write_documents(
        "logs", [{"labels": {"took": took, "seen": f"2026-01-02T{time}"}} for took, time in values]
    )
    for query in [{"labels.took": {"gte": 100}}, {"labels.seen": {"gte": "2026-01-02T05:00:00Z"}}]:
        yield f"range {query}", [2, 3], client.list_ids("logs", {"query": {"range": query}})
    yield "descending sort", [3, 2, 1, 0], client.list_ids("logs", {"sort": [{"labels.took": "desc"}]})


run_checks(list_checks)
