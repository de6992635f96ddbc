"""Undeclared values are read as the type that all values of their field fit.

Triggers: a date among keywords, a number in a longer text, a name such as `2026-01-02-13`, a quoted `missing`, and a
dynamic template for dates with a `format` or `date_nanos`. The control declares the fields.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

Checks = Iterator[tuple[str, Any, Any]]
TEMPLATES = [
    {"strings": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}},
    {"dates": {"match_mapping_type": "date", "match": "*time*", "mapping": {"type": "date_nanos"}}},
]
FIELD_TYPES = {
    "label": "keyword",
    "hour": "keyword",
    "day": "date",
    "time": "date_nanos",
    "@timestamp": "date_nanos",
    "size": "long",
    "body": "text",
}


def count_deleted(client: SearchClient, index: str, query: Any) -> int:
    return client.require_success("POST", f"/{index}/_delete_by_query?refresh=true", {"query": query})[
        "deleted"
    ]


def check_keyword_dates(client: SearchClient, mappings: dict[str, Any]) -> Checks:
    dates = ["2026-01-02", "2026-01-02T03:04:05Z"]
    documents = [{"label": "none", "day": "-"}, *({"label": date, "day": date} for date in dates)]
    for index in ("labels", "negated"):
        client.create_index(index, documents, mappings=mappings)
    for query, expected in [
        ({"term": {"label": dates[0]}}, [1]),
        ({"terms": {"label": [dates[0], "none"]}}, [0, 1]),
        ({"multi_match": {"query": dates[0], "fields": ["lab*"]}}, [1]),
        ({"term": {"day": dates[0]}}, [1, 2]),
    ]:
        yield str(query), expected, client.list_ids("labels", {"query": query, "sort": "_doc"})
    yield "a deletion by a keyword", 1, count_deleted(client, "labels", {"term": {"label": dates[0]}})
    # One word must not widen a negated deletion in an undeclared field of dates.
    negation = {"bool": {"must_not": {"term": {"label": dates[0]}}}}
    yield "a negated deletion", 2 if mappings["properties"] else 1, count_deleted(client, "negated", negation)


def check_date_sorts(client: SearchClient, mappings: dict[str, Any]) -> Checks:
    hours = ["2026-01-02-05", "2026-01-02-13", "2026-01-03-01", "2026-01-02-23"]
    times = [f"2026-01-02T03:04:05.00000000{digit}Z" for digit in (3, 1, 4, 2)]
    documents = [
        {"hour": hour, "time": time, "@timestamp": time} for hour, time in zip(hours, times, strict=True)
    ]
    # The first segment records its hours as ordered dates.
    client.create_index("hours", documents[:3], mappings=mappings)
    client.write_documents("hours", documents[3:], 3)
    for field, ids in [("hour", [0, 1, 3, 2]), ("time", [1, 3, 0, 2]), ("@timestamp", [1, 3, 0, 2])]:
        yield (
            f"pages by {field}",
            [f"hours/{number}" for number in ids],
            client.list_paged_ids("hours", [field], 1),
        )
    for query, expected in [
        ({"range": {"hour": {"gte": hours[1]}}}, [1, 3, 2]),
        ({"term": {"hour": hours[1]}}, [1]),
        ({"term": {"hour": "2026-01-02"}}, []),
        ({"term": {"time": times[1]}}, [1]),
        ({"range": {"time": {"gt": times[0]}}}, [2]),
        ({"query_string": {"query": f'tim*:>"{times[0]}"'}}, [2]),
        ({"range": {"@timestamp": {"gt": times[0]}}}, [2]),
    ]:
        yield str(query), expected, client.list_ids("hours", {"query": query, "sort": "hour"})
    fields = client.require_success("GET", "/hours/_field_caps?fields=time")["fields"]
    yield "the type of time", ["date_nanos"], list(fields["time"])


def check_template_format(client: SearchClient, is_control: bool) -> Checks:
    mapping = {"type": "date", "format": "yyyy-MM-dd||dd.MM.yyyy"}
    templates = [{"dates": {"match_mapping_type": "date", "match": "day", "mapping": mapping}}]
    mappings = {"dynamic_templates": templates, "properties": {"day": mapping} if is_control else {}}
    client.create_index(
        "days", [{"day": day} for day in ("2026-01-02", "03.01.2026", "31.12.2025")], mappings=mappings
    )
    yield "pages by day", ["days/2", "days/0", "days/1"], client.list_paged_ids("days", ["day"], 1)
    for query, expected in [
        ({"term": {"day": "2026-01-03"}}, [1]),
        ({"match": {"day": "02.01.2026"}}, [0]),
        ({"range": {"day": {"lt": "03.01.2026"}}}, [2, 0]),
        ({"bool": {"must_not": {"range": {"day": {"gte": "2026-01-01"}}}}}, [2]),
        ({"multi_match": {"query": "2026-01-03", "fields": ["d*"]}}, [1]),
    ]:
        yield str(query), expected, client.list_ids("days", {"query": query, "sort": "day"})
    # A segment without an ISO 8601 date must not be searched in the order of its strings.
    client.create_index("many-days", [{"day": "2026-01-01"}], mappings=mappings)
    client.write_documents(
        "many-days",
        [{"day": f"{day:02}.{month:02}.2026"} for month in range(2, 13) for day in range(1, 29)],
        1,
    )
    yield (
        "pages of many days",
        True,
        client.list_paged_ids("many-days", ["day"], 20) == [f"many-days/{number}" for number in range(309)],
    )
    years = {"date_histogram": {"field": "day", "calendar_interval": "year"}}
    search = {"fields": ["day"], "sort": "day", "aggs": {"years": years, "first": {"min": {"field": "day"}}}}
    result = client.require_success("POST", "/days/_search", search)
    yield "`fields` of day", ["2025-12-31"], result["hits"]["hits"][0]["fields"]["day"]
    yield "years", [1, 2], [bucket["doc_count"] for bucket in result["aggregations"]["years"]["buckets"]]
    yield "the first day", 1_767_139_200_000, result["aggregations"]["first"]["value"]


def check_quoted_numbers(client: SearchClient, properties: dict[str, Any]) -> Checks:
    documents = [{"size": 40}, {"size": "40"}, {"size": "-"}, {"body": "40"}, {"body": 40}, {"body": "ok"}]
    client.create_index("mixed", documents, properties)
    for options in ({"query": "GET 40"}, {"query": "GET 40", "fields": ["size", "body"], "lenient": True}):
        yield str(options), [3, 4], sorted(client.list_ids("mixed", {"query": {"multi_match": options}}))
    client.create_index("declared", [{"size": 5}], {"size": {"type": "long"}})
    client.create_index("empty", [{}], properties)
    search = {"aggs": {"sizes": {"terms": {"field": "size", "missing": "5"}}}}
    buckets = client.require_success("POST", "/declared,empty/_search", search)["aggregations"]["sizes"][
        "buckets"
    ]
    yield "a quoted `missing`", [{"key": 5, "doc_count": 2}], buckets


def list_checks(client: SearchClient, is_control: bool) -> Checks:
    properties = {name: {"type": field_type} for name, field_type in FIELD_TYPES.items() if is_control}
    mappings = {"dynamic_templates": TEMPLATES, "properties": properties}
    yield from check_keyword_dates(client, mappings)
    yield from check_date_sorts(client, mappings)
    yield from check_template_format(client, is_control)
    yield from check_quoted_numbers(client, properties)


run_checks(list_checks)
