"""Words split where OpenSearch 3.5 splits them.

Trigger: a Hebrew word with two quotes, and a period at the split of a word of over 255 characters. The control has spaces there.
"""

# Expected failure: always

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    separator = " " if is_control else '"'
    client.create_index("logs", [{"message": f'\u05d0"\u05d1{separator}\u05d2'}])
    yield "a Hebrew word", [0], client.list_ids("logs", {"query": {"match": {"message": "\u05d2"}}})
    text = "a" * 254 + (" bc" if is_control else ".bc")
    tokens = client.require_success("POST", "/_analyze", {"text": text})["tokens"]
    yield "token lengths", [254, 2], [len(token["token"]) for token in tokens]


run_checks(list_checks)
