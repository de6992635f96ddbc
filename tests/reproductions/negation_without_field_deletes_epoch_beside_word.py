"""If a field has epoch numbers and a word, a deletion by a negation is refused (docs/search.md, Mappings).

Trigger: one word in `done_at` disables its template to `date`, and the negated date names no field.
The control has an empty string in place of the word. OpenSearch keeps document 0.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

DATE_MAPPING = {"type": "date", "format": "epoch_second||strict_date_optional_time", "ignore_malformed": True}
TEMPLATES = [
    {"strings_as_keyword": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}},
    {"times": {"match": "*_at", "mapping": DATE_MAPPING}},
]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    # 2026-01-02T03:04:05Z and 2019-09-01.
    values = [1_767_323_045, 1_567_323_045, "" if is_control else "never"]
    documents = [{"done_at": value} for value in values]
    client.create_index("logs", documents, mappings={"dynamic_templates": TEMPLATES})
    client.write_documents("logs", [{"message": "failure", "status": 503}], first_id=3)
    body = {"query": {"query_string": {"query": "failure AND status:>=500"}}}
    client.send_request("POST", "/logs/_delete_by_query?refresh=true", body)
    yield "ids after a deletion by a range on another field", [0, 1, 2], sorted(client.list_ids("logs", {}))
    for prefix in ("", "done_at:", "done*:", "*_at:"):
        query = f'NOT {prefix}"2026-01-02T03:04:05Z"'
        body = {"query": {"query_string": {"query": query}}}
        client.send_request("POST", "/logs/_delete_by_query?refresh=true", body)
        yield f"document 0 is kept by {query}", True, 0 in client.list_ids("logs", {})


run_checks(list_checks)
