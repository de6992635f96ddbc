"""The pages of `search_after` equal one large page.

Trigger: one index has a template for dates before a catch-all one for keywords, which aae1a40 made an undeclared field
with `has_text_scalars`. Another index has no mapping, and numbers in that field.

The control omits the template for dates.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

DATES = {"dates": {"match_mapping_type": "date", "mapping": {"type": "date"}}}
KEYWORDS = {"keywords": {"match": "*", "mapping": {"type": "keyword"}}}


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    mappings = {"dynamic_templates": [KEYWORDS] if is_control else [DATES, KEYWORDS]}
    client.create_index("new", [{"status": status} for status in (200, 404, 503)], mappings=mappings)
    client.create_index("plain", [{"status": status} for status in (200, 404, 503)])
    for order in ("asc", "desc"):
        sort = [{"status": order}, "_doc"]
        expected_ids = client.list_paged_ids("new,plain", sort, 100, 1)
        yield f"pages in {order} order", expected_ids, client.list_paged_ids("new,plain", sort, 1, 12)


run_checks(list_checks)
