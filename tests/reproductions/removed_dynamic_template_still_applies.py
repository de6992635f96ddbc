"""After a `PUT _mapping` with `dynamic_templates: []`, `_mapping` lists none, and none applies.

With --control the index never has the template.
"""

from typing import Any

from guards_support import ADMINISTRATOR, IS_CONTROL, SecuredCluster, require_success, run_check


def check_behaviour() -> tuple[bool, str, Any]:
    with SecuredCluster() as cluster:
        port = cluster.get_port("searcher")
        template = {"keywords": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}}
        mappings = {"dynamic_templates": [] if IS_CONTROL else [template]}
        require_success(port, ADMINISTRATOR, "PUT", "/logs", {"mappings": mappings})
        require_success(port, ADMINISTRATOR, "PUT", "/logs/_mapping", {"dynamic_templates": []})
        require_success(port, ADMINISTRATOR, "POST", "/logs/_doc?refresh=true", {"message": "hello world"})
        mappings = require_success(port, ADMINISTRATOR, "GET", "/logs/_mapping")["logs"]["mappings"]
        listed_templates = mappings.get("dynamic_templates", [])
        hit_count = require_success(port, ADMINISTRATOR, "GET", "/logs/_count?q=message:hello")["count"]
        return (
            hit_count == (0 if listed_templates else 1),
            "message:hello has 1 hit if _mapping lists no dynamic template",
            f"{hit_count} hits, and _mapping lists {listed_templates}",
        )


run_check(check_behaviour)
