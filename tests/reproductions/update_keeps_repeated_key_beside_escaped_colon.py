"""An update that removes the earlier value of a repeated key is applied.

Trigger: the stored array also has a colon that is spelled `\\u003a`. The control spells it `:`.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    separator = ":" if is_control else "\\u003a"
    client.create_index("logs", [f'{{"items":[{{"key":"secret","key":"x","separator":"{separator}"}}]}}'])
    update = {"doc": {"items": [{"key": "x", "separator": ":"}]}}
    result = client.require_success("POST", "/logs/_update/0?refresh=true", update)["result"]
    match_count = client.require_success("GET", "/logs/_count?q=secret")["count"]
    yield "the result and the matches of the removed value", ("updated", 0), (result, match_count)


run_checks(list_checks)
