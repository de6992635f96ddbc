"""A search for a date in text finds a row also if another value of the same field is a date.

Trigger: an undeclared array such as `"args": ["--since", "2026-05-05", "backup-2026-01-01.tar"]`, and a
`match`, `match_phrase` or `query_string` for `2026-01-01`.

The control replaces the other date with a word.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    since = "yesterday" if is_control else "2026-05-05"
    document = {"@timestamp": "2026-06-01T00:00:00Z", "args": ["--since", since, "backup-2026-01-01.tar"]}
    client.create_index("logs", [{"args": "--help"}, document])
    for query in [{"match_phrase": {"args": "2026-01-01"}}, {"query_string": {"query": '"2026-01-01"'}}]:
        yield str(query), [1], client.list_ids("logs", {"query": query})


run_checks(list_checks)
