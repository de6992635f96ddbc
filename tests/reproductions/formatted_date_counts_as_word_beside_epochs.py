"""A date in a dynamic template's `format` is no word, so the epoch numbers beside it stay dates (docs/search.md, Mappings).

Trigger: `strings_as_keyword` precedes a template from `*_at` to `date`, and one later line has a string in its format.
In the control that line has epoch seconds too. The expected values are those of OpenSearch.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

DATE_MAPPING = {"type": "date", "format": "dd.MM.yyyy HH:mm:ss||epoch_second"}
TEMPLATES = [
    {"strings_as_keyword": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}},
    {"times": {"match": "*_at", "mapping": DATE_MAPPING}},
]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    # 2026-01-02, 2019-09-01 and 2026-03-05.
    values = [1_767_323_045, 1_567_323_045, 1_772_704_800 if is_control else "05.03.2026 10:00:00"]
    documents = [{"done_at": value} for value in values]
    client.create_index("logs", documents, mappings={"dynamic_templates": TEMPLATES})
    body = {"query": {"range": {"done_at": {"gte": "01.01.2026 00:00:00"}}}}
    yield "ids after 2025", [0, 2], sorted(client.list_ids("logs", body))
    body = {"aggs": {"latest": {"max": {"field": "done_at"}}}}
    maximum = client.run_search("logs", body, lambda result: result["aggregations"]["latest"]["value"])
    yield "the maximum", 1_772_704_800_000, maximum


run_checks(list_checks)
