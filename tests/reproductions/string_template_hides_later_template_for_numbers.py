"""A dynamic template for strings leaves a path of numbers to the next template (C9, Q1, W26).

Trigger: `strings_as_keyword` precedes a template from `*_at` to `date` with `epoch_second`. The seconds are then read as
milliseconds, so a range selects the wrong lines and `_delete_by_query` deletes a line of 2026 as older than 2022.
The control reverses the templates. The expected values are those of OpenSearch, except that it refuses an ISO 8601
bound under `epoch_millis`, and compares `rack-1` with a date bound as text.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

TEMPLATES = [
    {"strings_as_keyword": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}},
    {
        "times": {
            "match": "*_at",
            "mapping": {"type": "date", "format": "epoch_second||strict_date_optional_time"},
        }
    },
    {"milliseconds": {"match": "*_ms", "mapping": {"type": "date", "format": "epoch_millis"}}},
]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    # 2026-01-02 and 2019-09-01.
    documents = [
        {"done_at": seconds, "done_ms": 1000 * seconds} for seconds in (1_767_323_045, 1_567_323_045)
    ]
    client.create_index(
        "logs", documents, mappings={"dynamic_templates": TEMPLATES[:: -1 if is_control else 1]}
    )
    yield (
        "ids after 2025",
        [0],
        client.list_ids("logs", {"query": {"range": {"done_at": {"gte": "2026-01-01"}}}}),
    )
    body = {"query": {"range": {"done_ms": {"gte": "2026-01-01"}}}}
    yield "ids after 2025 in milliseconds", [0], client.list_ids("logs", body)
    query = {"range": {"done_at": {"lt": 1_640_995_200_000, "format": "epoch_millis"}}}
    result = client.require_success("POST", "/logs/_delete_by_query", {"query": query})
    yield "documents deleted before 2022", 1, result["deleted"]
    client.write_documents("logs", [{"stored_at": "rack-1"}], first_id=2)
    fields = client.require_success("GET", "/logs/_field_caps?fields=*_at")["fields"]
    yield (
        "types",
        {"done_at": ["date"], "stored_at": ["date" if is_control else "keyword"]},
        {name: list(types) for name, types in fields.items()},
    )
    client.write_documents("logs", [{"done_at": "1767323046"}], first_id=3)
    for text, expected in [(r"\*_at:>2026-01-01", [0, 3]), ("rack-1", [] if is_control else [2])]:
        yield (
            text,
            expected,
            client.list_ids("logs", {"query": {"query_string": {"query": text}}, "sort": "_doc"}),
        )


run_checks(list_checks)
