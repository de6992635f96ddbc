"""A dynamic template with `subobjects: false` applies to no declared object, so a strict `long` there refuses an object.

The control's template selects only the undeclared object.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

STRICT_LONG = {"type": "long", "ignore_malformed": False}


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    flat_template = {
        "match": "undeclared" if is_control else "*declared",
        "match_mapping_type": "object",
        "mapping": {"type": "object", "subobjects": False},
    }
    templates = [{"flat": flat_template}, {"sizes": {"match": "size", "mapping": STRICT_LONG}}]
    properties = {"declared": {"properties": {"size": STRICT_LONG}}}
    client.create_index("logs", [{}], mappings={"dynamic_templates": templates, "properties": properties})
    for name, status in [("declared", 400), ("undeclared", 201)]:
        yield name, status, client.send_request("POST", "/logs/_doc", {name: {"size": {"max": 1}}}).status


run_checks(list_checks)
