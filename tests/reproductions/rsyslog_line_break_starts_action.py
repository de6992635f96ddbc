"""A line break in a line from rsyslog never starts another bulk action.

Trigger: a template passes the message through, and its second line has the form of rsyslog's own actions. In the control it is plain text.
"""

# Expected failure: always

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index("syslog", [{"message": "stored"}])
    second_line = b"second line" if is_control else b'{"index":{"_index": "syslog", "_id":"0"}}'
    bulk = b'{"index":{"_index": "syslog"}}\nfirst line\n' + second_line + b"\n{}\n"
    client.require_success("POST", "/_rsyslog/syslog/_bulk?refresh=true", bulk)
    yield "the stored line", "stored", client.require_success("GET", "/syslog/_source/0").get("message")


run_checks(list_checks)
