"""`cross_fields` does not match the tokens of a date in another date.

Trigger: the query has a date and another word, and the date's field is undeclared. The control declares the field.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    properties = {"created": {"type": "date"}} if is_control else {}
    client.create_index("days", [{"created": "2026-04-01", "message": "error"}], properties)
    options = {
        "query": "2026-01-04 error",
        "fields": ["created", "message"],
        "type": "cross_fields",
        "operator": "and",
        "lenient": True,
    }
    yield "hits", [], client.list_ids("days", {"query": {"multi_match": options}})
    options |= {"query": "2026-01-04 warning", "type": "best_fields", "operator": "or"}
    yield "hits of any word", [], client.list_ids("days", {"query": {"multi_match": options}})
    day = {"type": "date", "format": "dd/MM/yyyy"}
    mappings = {
        "dynamic_templates": [{"dates": {"match_mapping_type": "date", "match": "cr*", "mapping": day}}],
        "properties": {"created": day} if is_control else {},
    }
    documents = [{"created": text, "message": "error"} for text in ("01/04/2026", "04/01/2026")]
    client.create_index("formatted", [*documents, {"message": "error on 01/04/2026"}], mappings=mappings)
    for fields in (["created", "message"], ["*"]):
        for text, expected in [("04/01/2026", [1, 2]), ("04/01/2026 error", [2])]:
            options |= {"query": text, "fields": fields, "type": "cross_fields", "operator": "and"}
            body = {"query": {"multi_match": options}, "sort": "_doc"}
            yield f"{text} in {fields}", expected, client.list_ids("formatted", body)


run_checks(list_checks)
