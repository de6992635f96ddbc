"""A search of one document for one word succeeds within a `timeout` of 2 s (Q26, B15).

Trigger: the mapping has 64 dynamic templates to `date_nanos` and 1,000 for strings. The pattern must not be
compiled for each pair. The control's templates have the type `date`.
"""

# Cores: exclusive

import time
from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    formats = [{"type": "date", "format": f"dd.MM.yyyy||'x{number}'yyyy"} for number in range(64)]
    for word, dates in [("hello", [{"type": "date_nanos"}] * 64), ("web-1-2", formats)]:
        yield from list_word_checks(client, word, [{"type": "date"}] * 64 if is_control else dates)


def list_word_checks(
    client: SearchClient, word: str, dates: list[dict[str, str]]
) -> Iterator[tuple[str, Any, Any]]:
    definitions = [("date", mapping) for mapping in dates]
    definitions += [("string", {"type": "keyword", "ignore_above": limit}) for limit in range(100, 1100)]
    templates = [
        {f"t{number}": {"match_mapping_type": json_type, "match": f"*_{number}", "mapping": mapping}}
        for number, (json_type, mapping) in enumerate(definitions)
    ]
    client.create_index(word, [{"message": word}], mappings={"dynamic_templates": templates})
    start_time = time.monotonic()
    response = client.send_once("GET", f"/{word}/_search?q={word}&timeout=2s")
    duration = time.monotonic() - start_time
    print(f"status {response.status} after {duration:.1f} s: {str(response.body)[:200]}")
    yield "the search ends within 4 s", True, duration < 4
    yield "hits", 1, len(response.body.get("hits", {}).get("hits", []))


run_checks(list_checks)
