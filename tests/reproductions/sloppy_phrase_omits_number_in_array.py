"""A phrase whose slop spans the values of an array also matches the tokens of its numbers.

Trigger: the array of a text field has a plain number. The control quotes it.
"""

# Expected failure: always

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index("arrays", [{"tags": ["a", "7" if is_control else 7]}])
    body = {"query": {"match_phrase": {"tags": {"query": "a 7", "slop": 150}}}}
    yield "the matching ids", [0], client.list_ids("arrays", body)


run_checks(list_checks)
