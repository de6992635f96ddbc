"""A later catch-all dynamic template leaves dates to an earlier one, also without a template for numbers.

Trigger: `dynamic_templates` is `date` to `date`, and then `*` to `keyword`.
Control: the last template selects only strings.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    condition = {"match_mapping_type": "string"} if is_control else {"match": "*"}
    templates = [
        {"dates": {"match_mapping_type": "date", "mapping": {"type": "date"}}},
        {"others": {**condition, "mapping": {"type": "keyword"}}},
    ]
    documents = [{"seen": f"2026-01-02T03:00:00{offset}"} for offset in ("+05:00", "-05:00")]
    client.create_index("logs", documents, mappings={"dynamic_templates": templates})
    query = {"range": {"seen": {"gte": "2026-01-02T05:00:00Z"}}}
    yield "range", [1], client.list_ids("logs", {"query": query})


run_checks(list_checks)
