"""Under `subobjects: false` or `disable_objects: true`, a dotted key is no object, so a strict field accepts its document.

Trigger: the key `metrics.mem.used` under a strict template for `metrics.*`, and `time.max` beside a strict `time`.
The control omits `ignore_malformed: false`.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    field = {"type": "double"} | ({} if is_control else {"ignore_malformed": False})
    templates = [{"metrics": {"path_match": "metrics.*", "mapping": field}}]
    for name, mappings, document in [
        ("opensearch", {"disable_objects": True, "dynamic_templates": templates}, {"metrics.mem.used": 1}),
        ("template", {"subobjects": False, "dynamic_templates": templates}, {"metrics.mem.used": 1}),
        ("declared", {"subobjects": False, "properties": {"time": field}}, {"time": 1, "time.max": 5}),
    ]:
        client.require_success("PUT", f"/{name}", {"mappings": mappings})
        yield f"the status in {name}", 201, client.send_request("POST", f"/{name}/_doc", document).status
    client.require_success(
        "PUT", "/limits", {"mappings": {"properties": {"count": field | {"type": "long"}}}}
    )
    document = {"count": "9223372036854775807.0"}
    yield "the status of the largest long", 201, client.send_request("POST", "/limits/_doc", document).status


run_checks(list_checks)
