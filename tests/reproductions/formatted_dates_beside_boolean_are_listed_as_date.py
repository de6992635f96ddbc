"""`_field_caps` and `_mapping` list an undeclared field with the type by which it is searched.

Trigger: `strings_as_keyword` precedes a template from `*_at` to `date`. The field has strings in that template's format,
no number, and one later `false`. The control omits the `false`.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

TEMPLATES = [
    {"strings_as_keyword": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}},
    {"times": {"match": "*_at", "mapping": {"type": "date", "format": "dd.MM.yyyy HH:mm:ss||epoch_second"}}},
]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    values = ["05.03.2026 10:00:00", "20.01.2019 10:00:00", *([] if is_control else [False])]
    client.create_index(
        "logs", [{"done_at": value} for value in values], mappings={"dynamic_templates": TEMPLATES}
    )
    body = {"query": {"range": {"done_at": {"gte": "01.01.2026 00:00:00", "lte": "31.12.2026 00:00:00"}}}}
    yield "ids of a range that compares text", [0, 1], sorted(client.list_ids("logs", body))
    fields = client.require_success("GET", "/logs/_field_caps?fields=*")["fields"]
    yield "the listed types", ["keyword"], list(fields["done_at"])


run_checks(list_checks)
