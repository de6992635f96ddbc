"""A line with a repeated key is stored if its pipeline checks the field's type before it parses the field.

Trigger: `message` is repeated, so the guard reads one string and `dissect` reads the array. The control sends it once.
"""

from typing import Any

from known_support import KnownCluster, require_success, send_until_answered
from script_support import run_script

IS_TEXT = "ctx.message instanceof String"
PROCESSORS = [
    {"set": {"if": IS_TEXT, "field": "format", "value": "text"}},
    {"dissect": {"if": IS_TEXT, "field": "message", "pattern": "%{method} %{path}"}},
]


def index_line(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        require_success(port, "PUT", "/_ingest/pipeline/redact", {"processors": PROCESSORS})
        require_success(port, "PUT", "/events", {"settings": {"final_pipeline": "redact"}})
        line = b'{"message":"GET /a"}' if is_control else b'{"message":"GET /a","message":"GET /b"}'
        return 201, send_until_answered(port, "PUT", "/events/_doc/1", line).status


run_script(index_line)
