"""`search_after` returns each hit once in a sort with `mode` `avg`, `sum` or `median`.

Trigger: such a sort on a multi-valued field that is declared as `float` or `date`.

The control uses the mode `max`.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks, summarize_ids


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    documents = [
        {
            "loads": [step / 10, 0.1, 0.7],
            "times": ["2026-01-02T03:00:00Z", f"2026-01-02T03:{step:02}:05.123Z"],
        }
        for step in range(20)
    ]
    client.create_index("logs", documents, {"loads": {"type": "float"}, "times": {"type": "date"}})
    for field, mode in [("loads", "avg"), ("loads", "sum"), ("times", "median")]:
        mode = "max" if is_control else mode
        ids = client.list_paged_ids("logs", [{field: {"order": "asc", "mode": mode}}, "_doc"], page_size=1)
        yield f"{field}, mode {mode}", "20 hits, 20 distinct", summarize_ids(ids)


run_checks(list_checks)
