"""`top_metrics` must return an undeclared boolean as true or false, not as 1 or 0. `--control` declares the field."""

import json
from collections.abc import Iterator

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, object, object]]:
    client.create_index("logs", [{"healthy": True}], {"healthy": {"type": "boolean"}} if is_control else {})
    latest = {"top_metrics": {"metrics": {"field": "healthy"}, "sort": {"@timestamp": "desc"}}}
    body = client.require_success("POST", "/logs/_search", {"size": 0, "aggs": {"latest": latest}})
    yield "healthy", "true", json.dumps(body["aggregations"]["latest"]["top"][0]["metrics"]["healthy"])


run_checks(list_checks)
