"""A redaction that follows a conditional `rename` also removes the token of an upsert, and of a line with a repeated key.

Trigger: the upsert lacks `service`, which the condition reads, and the line repeats it. The control sends it once in each.
"""

# Expected failure: always

from typing import Any

from known_support import KnownCluster, require_success
from script_support import run_script

PROCESSORS = [
    {"rename": {"if": "ctx.service == 'auth'", "field": "token", "target_field": "secret"}},
    {"remove": {"field": "secret", "ignore_missing": True}},
]


def find_stored_tokens(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        require_success(port, "PUT", "/_ingest/pipeline/redact", {"processors": PROCESSORS})
        require_success(port, "PUT", "/events", {"settings": {"final_pipeline": "redact"}})
        require_success(port, "PUT", "/events/_doc/1", {"service": "auth", "token": "a"})
        partial = {"token": "b", **({"service": "auth"} if is_control else {})}
        require_success(port, "POST", "/events/_update/1", {"doc": partial, "doc_as_upsert": True})
        line = b"{" + b'"service":"auth",' * (1 if is_control else 2) + b'"token":"c"}'
        require_success(port, "PUT", "/events/_doc/2", line)
        return [None, None], [
            require_success(port, "GET", f"/events/_source/{id}").get("token") for id in (1, 2)
        ]


run_script(find_stored_tokens)
