"""The text of a value is searched and returned alike, whether or not it is quoted or resembles a date (Q21, Q22).

Triggers: an unquoted -5 in a text field, an unquoted key of `collapse` on `.keyword`, and `1234-05` under a dynamic
template for dates. Another is `5*` on plain and quoted numbers.
The control has one spelling in each field and no template.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    dates = {"match_mapping_type": "date", "mapping": {"type": "date", "format": "strict_date_optional_time"}}
    mappings = {
        "dynamic_templates": [] if is_control else [{"dates": dates}],
        "properties": {"body": {"type": "text"}},
    }
    number = "-5" if is_control else -5
    documents = [{"body": number, "status": number, "order": "1234-05"}, {"body": "-5", "status": "ok"}]
    client.create_index("logs", documents, mappings=mappings)
    # A token has no sign.
    for kind, value, expected in [
        ("term", -5, []),
        ("terms", [-5], []),
        ("term", 5, [0, 1]),
        ("match", -5, [0, 1]),
    ]:
        body = {"query": {kind: {"body": value}}, "sort": "_doc"}
        yield f"{kind} {value}", expected, client.list_ids("logs", body)
    body = {
        "collapse": {"field": "status.keyword"},
        "docvalue_fields": ["*"],
        "fields": ["order"],
        "sort": "_doc",
    }
    fields = [hit["fields"] for hit in client.require_success("POST", "/logs/_search", body)["hits"]["hits"]]
    yield "the collapse keys", [["-5"], ["ok"]], [values.get("status.keyword") for values in fields]
    yield "`fields` of 1234-05", ["1234-05"], fields[0]["order"]
    client.create_index(
        "codes", [{"status": 502}, {"status": 404 if is_control else "404"}, {"message": "502 Bad Gateway"}]
    )
    yield (
        "5* without a field",
        [2],
        client.list_ids("codes", {"query": {"simple_query_string": {"query": "5*"}}}),
    )


run_checks(list_checks)
