"""`term` and `range` read `*` in a field name literally, as OpenSearch does, or refuse it.

Trigger: `_delete_by_query` names the field `count(*)`. A document that matches only in `count(errors)` must stay.
Control: the field is named `count(all)`.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    field_name = "count(all)" if is_control else "count(*)"
    for kind, condition in [("term", 0), ("range", {"lt": 1})]:
        client.create_index(kind, [{field_name: 0}, {field_name: 7, "count(errors)": 0}])
        body = {"query": {kind: {field_name: condition}}}
        client.send_request("POST", f"/{kind}/_delete_by_query?refresh=true", body)
        yield f"document 1 exists after {kind}", True, 1 in client.list_ids(kind, {})


run_checks(list_checks)
