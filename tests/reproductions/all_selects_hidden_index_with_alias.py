"""`_all` and `*` skip a hidden index that has an alias.

Trigger: a hidden audit index with a write alias; the administrator sends `PUT /_settings {"retention":
"1d"}` and `POST /_all/_delete_by_query`. `--control` creates the index without the alias.
"""

from typing import Any

from semantics_support import IS_CONTROL, count_documents, require_success, run_check


def check_hidden_index(ports: list[int]) -> tuple[Any, Any]:
    definition = {
        "settings": {"hidden": True, "retention": "400d"},
        "aliases": {} if IS_CONTROL else {"audit": {}},
    }
    require_success(ports[0], "PUT", "/audit-1", definition)
    for index in ("audit-1", "debug"):
        require_success(ports[0], "POST", f"/{index}/_doc", {"message": "line"})
    require_success(ports[0], "PUT", "/_settings", {"retention": "1d"})
    require_success(ports[0], "POST", "/_all/_delete_by_query", {"query": {"match_all": {}}})
    retention = require_success(ports[0], "GET", "/audit-1/_settings")["audit-1"]["settings"]["index"][
        "retention"
    ]
    return "retention 400d, count 1", f"retention {retention}, count {count_documents(ports[0], 'audit-1')}"


run_check(check_hidden_index)
