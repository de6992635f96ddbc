"""`_delete_by_query` refuses a negated clause with an invalid value, also if it has a pattern or several fields.

Trigger: the clause selects its fields by a pattern or by a list.
Control: the clause names one field.
"""

# Duration: 5 s

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

PROPERTIES = {"time": {"properties": {"created": {"type": "date"}, "updated": {"type": "date"}}}}


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    pattern = "time.created" if is_control else "time.*"
    fields = ["time.created"] if is_control else ["time.created", "time.updated"]
    query_strings = [
        {"query": f"NOT {pattern}:>now-30days"},
        {"query": "NOT [now-30days TO *]", "fields": fields, "lenient": True},
        {"query": "NOT [now-30days TO *]", **({"default_field": "time.created"} if is_control else {})},
    ]
    documents = [{"time": {"created": "2099-01-01", "updated": "2099-01-02"}}] * 10
    for number, query_string in enumerate(query_strings):
        client.create_index(f"logs-{number}", documents, PROPERTIES)
        body = {"query": {"query_string": query_string}}
        response = client.send_request("POST", f"/logs-{number}/_delete_by_query", body)
        yield (
            f"status and deleted count of {query_string}",
            (400, 0),
            (response.status, response.body.get("deleted", 0)),
        )


run_checks(list_checks)
