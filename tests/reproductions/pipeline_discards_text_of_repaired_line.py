"""With a repairing write policy, an index's pipeline discards the text of a line that is not JSON.

Trigger: a raw tab in a string, sent to `/_rsyslog` for an index whose default pipeline only sets a field.
The bulk is acknowledged, and only `error.message` is stored. The control has no pipeline.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    requests: list[tuple[str, Any]] = [
        ("/_ingest/pipeline/tag", {"processors": [{"set": {"field": "team", "value": "shop"}}]}),
        ("/syslog", {"settings": {} if is_control else {"default_pipeline": "tag"}}),
        ("/_rsyslog/syslog/_bulk?refresh=true", b'{"index":{}}\n{"message":"card\tdeclined"}\n'),
    ]
    for path, body in requests:
        assert client.send_request("PUT", path, body).status == 200, path
    response = client.send_request("GET", "/syslog/_count?q=message:declined")
    yield "the count of lines with the text", 1, response.body["count"]


run_checks(list_checks)
