"""An external version is stored exactly or refused.

Trigger: the version exceeds 2^63-1, or has a decimal point and exceeds 2^53. A write with a lower version and
`external_gte` follows, which must not overwrite the document.
Control: the versions are integers below 2^63.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    version_pairs = [
        ("18446744073709551615", "9223372036854775808"),
        ("1767323045123456789.0", "1767323045123456788.0"),
    ]
    if is_control:
        version_pairs = [("1767323045123456789", "1767323045123456788")]
    for document_id, versions in enumerate(version_pairs):
        for version in versions:
            action = (
                f'{{"index":{{"_id":"{document_id}","version":{version},"version_type":"external_gte"}}}}'
            )
            client.send_request("POST", "/orders/_bulk", f'{action}\n{{"revision":"{version}"}}\n'.encode())
        source = client.send_request("GET", f"/orders/_doc/{document_id}").body.get("_source", {})
        yield f"{versions[1]} overwrote {versions[0]}", False, source.get("revision") == versions[1]


run_checks(list_checks)
