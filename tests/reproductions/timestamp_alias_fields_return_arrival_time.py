"""If `@timestamp` is a field alias, `fields` and `docvalue_fields` return the target's value.

Trigger: the mapping `"@timestamp": {"type": "alias", "path": "time"}`.
`--control` names the alias `event_time`.

"""

from typing import Any

from semantics_support import IS_CONTROL, require_success, run_check


def check_fields(ports: list[int]) -> tuple[Any, Any]:
    alias, value = "event_time" if IS_CONTROL else "@timestamp", "2020-01-02T03:04:05.000Z"
    properties = {alias: {"type": "alias", "path": "time"}, "time": {"type": "date"}}
    require_success(ports[0], "PUT", "/logs", {"mappings": {"properties": properties}})
    require_success(ports[0], "POST", "/logs/_doc?refresh=true", {"time": value})
    values = []
    for option in ("fields", "docvalue_fields"):
        hits = require_success(ports[0], "POST", "/logs/_search", {option: [alias]})["hits"]["hits"]
        values += hits[0].get("fields", {}).get(alias, [])
    return [value, value], values


run_check(check_fields)
