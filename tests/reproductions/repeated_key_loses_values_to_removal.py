"""A conditional `remove` keeps the values for which its condition is false.

Trigger: `user` is repeated, once with a value that matches, and then only in another object. The control repeats no key.
"""

from typing import Any

from known_support import KnownCluster, require_success
from script_support import run_script

PROCESSORS = [
    {"remove": {"if": "ctx.user == '-'", "field": "user"}},
    {"remove": {"if": "ctx.tags instanceof String", "field": "tags"}},
]
LINES = [b'{"user":"-","user":"kept"}', b'{"tags":["kept"],"host":{"tags":1,"tags":2}}']
CONTROL_LINES = [b'{"user":"kept"}', b'{"tags":["kept"],"host":{"tags":2}}']


def find_kept_values(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        require_success(port, "PUT", "/_ingest/pipeline/redact", {"processors": PROCESSORS})
        require_success(port, "PUT", "/events", {"settings": {"final_pipeline": "redact"}})
        results = []
        for line in CONTROL_LINES if is_control else LINES:
            require_success(port, "PUT", "/events/_doc/1", line)
            results.append("kept" in str(require_success(port, "GET", "/events/_source/1")))
        return [True, True], results


run_script(find_kept_values)
