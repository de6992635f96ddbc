"""A component's `index.retention` of 90 days is never replaced by a shorter `data_retention`.

Trigger: a second component has a `data_retention` of 400 days, and the index template one of 7 days.
The control omits the second component.
"""

from known_support import KnownCluster, index_documents, require_success
from script_support import run_reproduction, summarize_result


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    components = {
        "audit": {"settings": {"index.retention": "90d"}},
        "archive": {"lifecycle": {"data_retention": "400d"}},
    }
    template = {
        "index_patterns": ["stream"],
        "data_stream": {},
        "composed_of": ["audit"] if is_control else ["audit", "archive"],
        "template": {"lifecycle": {"data_retention": "7d"}},
    }
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        for name, component in components.items():
            require_success(port, "PUT", f"/_component_template/{name}", {"template": component})
        require_success(port, "PUT", "/_index_template/stream", template)
        index_documents(port, "stream", {1: {"message": "a"}})
        retention = require_success(port, "GET", "/stream/_settings")["stream"]["settings"]["index"][
            "retention"
        ]
    return summarize_result(retention in ("90d", "400d"), "at least 90d", retention)


if __name__ == "__main__":
    run_reproduction(check_behaviour)
