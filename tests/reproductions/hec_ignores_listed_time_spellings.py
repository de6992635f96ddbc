"""The `time` of a Splunk HEC event may have any spelling that `@timestamp` may have.

Trigger: the time is in RFC 2822, the Common Log Format or `ctime`'s format. The control sends the same
text as the event's `@timestamp`.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

TIME_MILLISECONDS = 1_767_323_045_000
SPELLINGS = ["Fri, 02 Jan 2026 03:04:05 GMT", "02/Jan/2026:03:04:05 +0000", "Fri Jan  2 03:04:05 2026"]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    for number, spelling in enumerate(SPELLINGS):
        envelope = {"event": {"@timestamp": spelling}} if is_control else {"event": "text", "time": spelling}
        client.require_success("POST", f"/services/collector?index=logs-{number}&refresh=true", envelope)
        body = client.require_success("POST", f"/logs-{number}/_search", {"sort": ["@timestamp"]})
        yield spelling, TIME_MILLISECONDS, body["hits"]["hits"][0]["sort"][0]


run_checks(list_checks)
