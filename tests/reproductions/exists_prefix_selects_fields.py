"""As in OpenSearch, `_exists_:v*` is a prefix query on a field named `_exists_`, and matches no other document.

The control's prefix selects no field.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index("logs", [{"v": 1}])
    text = "_exists_:w*" if is_control else "_exists_:v*"
    yield text, [], client.list_ids("logs", {"query": {"query_string": {"query": text}}})
    if is_control:
        return
    client.write_documents("logs", [{"w": 1}], first_id=1)
    for text, expected_status in [("_exists_:v*", 200), ("NOT _exists_:v*", 400), ("NOT _exists_:*", 400)]:
        query = {"query_string": {"query": text}}
        response = client.send_request("POST", "/logs/_delete_by_query?refresh=true", {"query": query})
        yield f"the status of deleting {text}", expected_status, response.status
        yield f"ids after deleting {text}", [0, 1], sorted(client.list_ids("logs", {}))
        response = client.send_request("PUT", "/logs/_alias/filtered", {"filter": query})
        yield f"the status of the alias filter {text}", 400, response.status
    for text in [r"_exists_:v\*", '_exists_:"v*"']:
        yield text, [0], client.list_ids("logs", {"query": {"query_string": {"query": text}}})


run_checks(list_checks)
