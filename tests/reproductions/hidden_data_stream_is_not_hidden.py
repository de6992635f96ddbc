"""A template's `"data_stream": {"hidden": true}` gets 200 and is ignored, so a wildcard `_delete_by_query`
empties the stream.

Trigger: Elasticsearch's own way to declare a hidden data stream. Either applying or refusing the member
passes. `--control` hides the stream with the setting `index.hidden` instead.

Cause: crates/dunlin-api/src/admin/templates.rs `serve_creation` reads `data_stream` with
`Node::read_members` and drops its members.
"""

# Expected failure: always

from typing import Any

from semantics_support import IS_CONTROL, count_documents, require_success, run_check, send_with_retries


def check_hidden_stream(ports: list[int]) -> tuple[Any, Any]:
    template = {"index_patterns": ["app-audit"], "data_stream": {"hidden": True}}
    if IS_CONTROL:
        template.update(data_stream={}, template={"settings": {"index.hidden": True}})
    status = send_with_retries(ports[0], "PUT", "/_index_template/audit", template).status
    if status == 400:
        return "refused or applied", "refused or applied"
    for index in ("app-audit", "app-debug"):
        require_success(ports[0], "POST", f"/{index}/_doc", {"message": "line"})
    require_success(ports[0], "POST", "/app-*/_delete_by_query", {"query": {"match_all": {}}})
    return "1 document in app-audit", f"{count_documents(ports[0], 'app-audit')} document in app-audit"


run_check(check_hidden_stream)
