"""With a repairing write policy, a line that is not JSON loses its text if its index redacts `message`.

Trigger: an unescaped quote before a comma, on an index whose final pipeline has a `gsub`. The bulk is acknowledged, and only
`error.message` is stored. The control has no pipeline.
"""

# Expected failure: always

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    redaction = {"gsub": {"field": "message", "pattern": r"^password=\S+", "replacement": "***"}}
    client.require_success("PUT", "/_ingest/pipeline/redact", {"processors": [redaction]})
    client.require_success("PUT", "/syslog", {"settings": {} if is_control else {"final_pipeline": "redact"}})
    bulk = b'{"index":{}}\n{"message":"card "4", declined"}\n'
    client.require_success("POST", "/_rsyslog/syslog/_bulk?refresh=true", bulk)
    response = client.require_success("GET", "/syslog/_count?q=declined")
    yield "the count of lines with the text", 1, response["count"]


run_checks(list_checks)
