"""A wildcard `_delete_by_query` skips a data stream whose template has `"data_stream": {"hidden": true}`.

Either applying or refusing the member passes. `--control` hides the stream with the setting `index.hidden`
instead.
"""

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
