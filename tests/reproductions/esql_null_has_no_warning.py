"""As in Elasticsearch, a `Warning` header reports the null of an ES|QL function that has failed.

Trigger: a division by zero. The control divides by one, and has no warning.
"""

# Expected failure: always

import json
import urllib.request
from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index("logs", [{"divisor": int(is_control)}])
    body = json.dumps({"query": "FROM logs | EVAL ratio = 1 / divisor | LIMIT 1"}).encode()
    headers = {"Content-Type": "application/json"}
    request = urllib.request.Request(f"http://127.0.0.1:{client.port}/_query", body, headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=120) as response:
        yield "the response has a warning", not is_control, "Warning" in response.headers


run_checks(list_checks)
