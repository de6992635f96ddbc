"""`ignore_malformed: false` refuses every value that does not fit, wherever the option is set.

Triggers: an object, an integer that overflows a `byte`, the index setting, and a dynamic template's multi-field.
The control sends a string to a declared field with the option.
"""

from typing import Any

from known_support import require_success, send_until_answered
from local_cluster import LocalCluster
from script_support import run_script

STRICT_FIELD = {"type": "byte", "ignore_malformed": False}
DECLARED_INDEX = {"mappings": {"properties": {"size": STRICT_FIELD}}}
TEMPLATE = {"match": "size", "mapping": {"type": "keyword", "fields": {"number": STRICT_FIELD}}}
SETTING_INDEX = {
    "settings": {"index.mapping.ignore_malformed": False},
    "mappings": {"properties": {"size": {"type": "long"}}},
}
CASES = {
    "object": (DECLARED_INDEX, {"value": 1}),
    "overflow": (DECLARED_INDEX, 300),
    "setting": (SETTING_INDEX, "big"),
    "multi-field": ({"mappings": {"dynamic_templates": [{"sizes": TEMPLATE}]}}, "big"),
}


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port, statuses = cluster.list_running_nodes("indexer")[0].port, {}
        for name, (body, value) in ({"control": (DECLARED_INDEX, "big")} if is_control else CASES).items():
            require_success(port, "PUT", f"/{name}", body)
            statuses[name] = send_until_answered(port, "POST", f"/{name}/_doc", {"size": value}).status
        return dict.fromkeys(statuses, 400), statuses


run_script(check_behaviour)
