"""Field names and words differ from OpenSearch 3.5 as docs/search.md says.

Triggers: `.keyword` below a declared field, and punctuation at the split of a word of over 255 characters.
The control avoids each.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index("logs", [{"level": "info"}], {"level": {"type": "keyword"}})
    field = "level.raw" if is_control else "level.keyword"
    yield (
        "an undeclared multi-field",
        [] if is_control else [0],
        client.list_ids("logs", {"query": {"term": {field: "info"}}}),
    )
    text = "a" * 254 + (" bc" if is_control else ".bc")
    tokens = client.require_success("POST", "/_analyze", {"text": text})["tokens"]
    yield "token lengths", [254 if is_control else 255, 2], [len(token["token"]) for token in tokens]


run_checks(list_checks)
