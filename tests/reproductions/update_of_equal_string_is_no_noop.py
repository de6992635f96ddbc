"""An update that changes no value is a `noop`, and keeps the document's version.

Trigger: the stored string has `\\u00e9`, as Python writes it, and the update has UTF-8, as JavaScript does.
The control spells both alike.
"""

# Expected failure: always

import json
from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    document = {"name": "René"}
    assert client.send_request("PUT", "/users/_doc/1", document).status == 201
    body = json.dumps({"doc": document}, ensure_ascii=is_control).encode()
    response = client.require_success("POST", "/users/_update/1", body)
    yield "the result and the version", ("noop", 1), (response["result"], response["_version"])


run_checks(list_checks)
