"""A date in a dynamic template's `format` is no word, so the epoch numbers beside it stay dates (docs/search.md, Mappings).

Trigger: as in formatted_date_counts_as_word_beside_epochs.py, plus a last template with `match_mapping_type: date` and
another format, which selects no value. The control omits that template.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

TEMPLATES = [
    {"strings_as_keyword": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}},
    {"times": {"match": "*_at", "mapping": {"type": "date", "format": "dd.MM.yyyy HH:mm:ss||epoch_second"}}},
    {
        "dates": {
            "match_mapping_type": "date",
            "mapping": {"type": "date", "format": "yyyy/MM/dd||strict_date_optional_time"},
        }
    },
]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    # 2026-01-02, 2019-09-01 and 2026-03-05.
    documents = [{"done_at": value} for value in (1_767_323_045, 1_567_323_045, "05.03.2026 10:00:00")]
    client.create_index(
        "logs", documents, mappings={"dynamic_templates": TEMPLATES[: 2 if is_control else 3]}
    )
    body = {"query": {"range": {"done_at": {"gte": "01.01.2026 00:00:00"}}}}
    yield "ids after 2025", [0, 2], sorted(client.list_ids("logs", body))
    body = {"aggs": {"latest": {"max": {"field": "done_at"}}}}
    maximum = client.run_search("logs", body, lambda result: result["aggregations"]["latest"]["value"])
    yield "the maximum", 1_772_704_800_000, maximum


run_checks(list_checks)
