"""A template's `index.retention` of 400 days decides, or the template that would discard it is refused.

Triggers: a component sets `index.retention` and its index template has a `data_retention` of 7 days, which ranks lower
in the manual. A legacy template of the same `order` and a later name sets `index.retention` to `null`.
The control omits the `data_retention` and the `null`.
"""

from typing import Any

from known_support import KnownCluster, index_documents, require_success, send_until_answered
from script_support import run_script

SETTINGS = {"settings": {"index.retention": "400d"}}


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    stream_template = {
        "index_patterns": ["stream"],
        "data_stream": {},
        "composed_of": ["audit"],
        "template": {} if is_control else {"lifecycle": {"data_retention": "7d"}},
    }
    legacy_template = {"index_patterns": ["*"], "settings": {} if is_control else {"index.retention": None}}
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        require_success(port, "PUT", "/_component_template/audit", {"template": SETTINGS})
        require_success(port, "PUT", "/_template/audit", {"index_patterns": ["legacy"], **SETTINGS})
        cases = {
            "stream": ("/_index_template/stream", stream_template),
            "legacy": ("/_template/default", legacy_template),
        }
        retentions = {}
        for index, (path, template) in cases.items():
            if send_until_answered(port, "PUT", path, template).status != 400:
                index_documents(port, index, {1: {"message": "a"}})
                settings = require_success(port, "GET", f"/{index}/_settings")[index]["settings"]
                retentions[index] = settings["index"]["retention"]
        return dict.fromkeys(retentions, "400d"), retentions


if __name__ == "__main__":
    run_script(check_behaviour)
