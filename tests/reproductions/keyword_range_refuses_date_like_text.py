"""A `range` on the `.keyword` of an undeclared field of plain text compares text, whatever its bounds start with.

Trigger: the values and the bound start like a date or with "now", as object keys and rotated file names do.
Control: every value and bound has the prefix "x".
"""

# Duration: 5 s

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

FORMATS = {
    "key": "2026/12/0{}/app.log",
    "file": "2026-12-0{}.log",
    "account": "1234-56-780{}",
    "title": "now playing {}",
}


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    prefix = "x" if is_control else ""
    documents = [
        {name: prefix + text.format(number) for name, text in FORMATS.items()} for number in range(1, 6)
    ]
    client.create_index("logs", documents)
    for name, bound in documents[3].items():
        query = {"range": {f"{name}.keyword": {"gte": bound}}}
        yield f"hits of {query}", [3, 4], client.list_ids("logs", {"query": query})


run_checks(list_checks)
