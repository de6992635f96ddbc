"""A line break in a line from rsyslog never starts another bulk action.

Trigger: a template passes the message through, and its second line is a valid `delete`. In the control it is plain text.
"""

# Expected failure: always

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index("syslog", [{"message": "stored"}])
    second_line = b"second line" if is_control else b'{"delete":{"_id":"0"}}'
    bulk = b'{"index":{}}\nfirst line\n' + second_line + b"\n"
    client.require_success("POST", "/_rsyslog/syslog/_bulk?refresh=true", bulk)
    yield "the status of the stored line", 200, client.send_request("GET", "/syslog/_doc/0").status


run_checks(list_checks)
