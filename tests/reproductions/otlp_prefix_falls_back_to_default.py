"""An `X-Dunlin-Index-Prefix` with a non-ASCII letter is applied or refused.

Trigger: the UTF-8 prefix `équipe-`. `--control` sends an ASCII prefix.
"""

import http.client
import json
from typing import Any

from semantics_support import IS_CONTROL, require_success, run_check


def check_prefix(ports: list[int]) -> tuple[Any, Any]:
    prefix = "equipe-" if IS_CONTROL else "équipe-"
    resource = {"attributes": [{"key": "service.name", "value": {"stringValue": "checkout"}}]}
    records = [{"body": {"stringValue": "line"}}]
    body = json.dumps({"resourceLogs": [{"resource": resource, "scopeLogs": [{"logRecords": records}]}]})
    connection = http.client.HTTPConnection("127.0.0.1", ports[0], timeout=20)
    headers = {"Content-Type": "application/json", "X-Dunlin-Index-Prefix": prefix.encode()}
    connection.request("POST", "/v1/logs", body, headers)
    status = connection.getresponse().status
    if status not in (200, 400):
        raise RuntimeError(f"POST /v1/logs returned {status}")
    return [f"{prefix}checkout"] if status == 200 else [], sorted(require_success(ports[0], "GET", "/_alias"))


run_check(check_prefix)
