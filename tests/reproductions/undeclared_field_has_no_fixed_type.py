"""An undeclared field is searched as the type that its first value gives it.

Triggers: a plain number or boolean in an array of strings, and a word as the `term` of dates in a template's format.
The control avoids each. The expected values are those of OpenSearch 3.5.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

DATE_FIELD = {"type": "date", "format": "dd.MM.yyyy||strict_date_optional_time"}
DATE_TEMPLATES = [{"dates": {"match_mapping_type": "date", "mapping": DATE_FIELD}}]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    scalars = ["7", "true"] if is_control else [7, True]
    client.create_index(
        "arrays", [{"tags": ["a", "b"]}, *({"tags": ["a", scalar, "b"]} for scalar in scalars)]
    )
    body = {"query": {"match_phrase": {"tags": {"query": "a b", "slop": 150}}}}
    yield "ids within one position gap", [0], sorted(client.list_ids("arrays", body))

    mappings = {"dynamic_templates": DATE_TEMPLATES, "properties": {"day": DATE_FIELD} if is_control else {}}
    client.create_index("days", [{"day": "2026-01-01"}, {"day": "02.01.2026"}], mappings=mappings)
    body = {"query": {"term": {"day": "undefined"}}}
    yield "the status of a word on dates", 400, client.send_request("POST", "/days/_search", body).status


run_checks(list_checks)
