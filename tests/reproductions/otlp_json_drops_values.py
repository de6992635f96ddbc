"""No value of a nonconforming OTLP JSON record is dropped.

Each case has a marker that must be somewhere in the stored document. `--control` sends the standard forms.
"""

import json
from typing import Any

from semantics_support import IS_CONTROL, require_success, run_check

MARKER = "marker"
CASES = {
    "plain-object-with-int-value": {"body": {"message": MARKER, "int_value": 5}},
    "all-members-with-defaults": {"body": {"stringValue": MARKER, "boolValue": False, "intValue": 0}},
    "plain-kvlist": {"body": {"kvlistValue": {"message": MARKER}}},
    "attribute-without-value-member": {"attributes": [{"key": "user", "stringValue": MARKER}]},
    "severity-number-as-text": {"severityNumber": MARKER, "severityText": "W"},
}


def check_records(ports: list[int]) -> tuple[Any, Any]:
    lost_cases = []
    for name, record in CASES.items():
        record = {"body": {"stringValue": MARKER}} if IS_CONTROL else record
        resource = {"attributes": [{"key": "service.name", "value": {"stringValue": name}}]}
        body = {"resourceLogs": [{"resource": resource, "scopeLogs": [{"logRecords": [record]}]}]}
        response = require_success(ports[0], "POST", "/v1/logs?refresh=true", body)
        hits = require_success(ports[0], "GET", f"/logs-{name}/_search?ignore_unavailable=true")["hits"][
            "hits"
        ]
        sources = [{key: value for key, value in hit["_source"].items() if key != "resource"} for hit in hits]
        print(f"{json.dumps(record)} was answered with {response} and stored as {json.dumps(sources)}")
        if MARKER not in json.dumps(sources):
            lost_cases.append(name)
    return "lost values: []", f"lost values: {lost_cases}"


run_check(check_records)
