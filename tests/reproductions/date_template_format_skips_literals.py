"""A request's dates are read in the `format` of a dynamic template for dates (Q6, Q20).

Trigger: `search_after`, `missing` or a bound is in that format.
The control declares the field with the same format.
"""

# Variants: --control

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

MAPPING = {"type": "date", "format": "dd.MM.yyyy||yyyy-MM-dd||yyyyMMdd"}


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    templates = [{"dates": {"match_mapping_type": "date", "mapping": MAPPING}}]
    mappings = {"dynamic_templates": templates, "properties": {"day": MAPPING} if is_control else {}}
    documents = [{"day": "2026-01-01"}, {"day": "2026-01-03"}, {"day": "2026-01-05"}, {}]
    client.create_index("days", documents, mappings=mappings)
    for body, expected in [
        ({"search_after": ["01.01.2026"]}, [1, 2, 3]),
        ({"search_after": ["20260103"]}, [2, 3]),
        ({"sort": {"day": {"missing": "20260102"}}}, [0, 3, 1, 2]),
        ({"sort": {"day": {"missing": "02.01.2026"}}}, [0, 3, 1, 2]),
        ({"query": {"range": {"day": {"gte": "01.01.2026||+1d"}}}}, [1, 2]),
        ({"query": {"range": {"day": {"gte": "20260104"}}}}, [2]),
        ({"query": {"range": {"day": {"gte": 1_767_484_800_000}}}}, [2]),
        ({"query": {"range": {"day": {"gte": 0}}}}, [0, 1, 2]),
        ({"query": {"term": {"day": "20260103"}}}, [1]),
    ]:
        yield str(body), expected, client.list_ids("days", {"sort": "day"} | body)
    for missing in ("20250102", 20250102):
        body = {"aggs": {"first": {"min": {"field": "day", "missing": missing}}}}
        result = client.require_success("POST", "/days/_search", body)["aggregations"]
        yield f"the minimum with {missing!r}", 1_735_776_000_000, result["first"]["value"]
    codes = [{"code": code} for code in ("2026-01-09", "20260103", "20260104")]
    client.create_index("codes", codes, mappings=mappings)
    yield (
        "pages of quoted numbers",
        ["codes/0", "codes/1", "codes/2"],
        client.list_paged_ids("codes", ["code"], 1),
    )
    deletion = {"query": {"range": {"day": {"gte": "20260104"}}}}
    response = client.require_success("POST", "/days/_delete_by_query", deletion)
    yield "documents deleted from 20260104", 1, response["deleted"]
    # April has 30 days. A malformed bound must not be compared as text.
    client.create_index("recent", [{"day": "2026-01-01"}, {"day": "02.01.2026"}], mappings=mappings)
    deletion = {"query": {"range": {"day": {"lte": "31.04.2019"}}}}
    client.send_request("POST", "/recent/_delete_by_query?refresh=true", deletion)
    yield "documents kept after 31.04.2019", [0, 1], client.list_ids("recent", {"sort": "day"})
    client.create_index("old", [{"day": "01.01.2020"}, {"day": "01.01.2099"}], mappings=mappings)
    client.send_request("POST", "/old/_delete_by_query?refresh=true", deletion)
    yield "documents without ISO 8601 dates kept", [0, 1], client.list_ids("old", {"sort": "day"})
    deletion = {"query": {"range": {"day": {"lt": "now-30d"}}}}
    response = client.send_request("POST", "/old/_delete_by_query", deletion).body
    yield "documents deleted before now-30d", 1, response.get("deleted", response)
    body = {"query": {"range": {"day": {"lte": "32.02.2019"}}}}
    yield (
        "the status of a search up to 32.02.2019",
        400,
        client.send_request("POST", "/recent/_search", body).status,
    )
    for number, (text, expected) in enumerate(
        [
            (r"d\*:<=31.04.2019", [0, 1]),
            (r"d\*:<undefined", [0, 1]),
            (r"d\*.keyword:<now", [0, 1]),
            (r"NOT d\*:undefined", [0, 1]),
            (r"d\*:>=20990231", [0, 1]),
            ("day:>=20990231", [0, 1]),
            ("NOT day:<20190231", [0, 1]),
            (r"d\*:<now-30d", [1]),
            (r"d\*:<01.06.2020", [1]),
        ]
    ):
        index_name = f"deletion-{number}"
        client.create_index(index_name, [{"day": "01.01.2020"}, {"day": "01.01.2099"}], mappings=mappings)
        deletion = {"query": {"query_string": {"query": text}}}
        client.send_request("POST", f"/{index_name}/_delete_by_query?refresh=true", deletion)
        yield f"documents kept by {text}", expected, client.list_ids(index_name, {"sort": "day"})


run_checks(list_checks)
