"""One OTLP record past the document limit does not fail the other records of its request.

Trigger: two short records and one of 18 MiB of NUL bytes, each of which takes 6 bytes in JSON. `--control`
fills the large record with letters.
"""

import http.client
from typing import Any

from semantics_support import IS_CONTROL, require_success, run_check


def encode_field(tag: int, content: bytes) -> bytes:
    """Encodes a length-delimited protobuf field."""
    length, header = len(content), bytearray([tag << 3 | 2])
    while length >= 0x80:
        header.append(length & 0x7F | 0x80)
        length >>= 7
    return bytes(header) + bytes([length]) + content


def check_request(ports: list[int]) -> tuple[Any, Any]:
    texts = [b"first line", (b"x" if IS_CONTROL else b"\0") * (18 << 20), b"last line"]
    records = b"".join(encode_field(2, encode_field(5, encode_field(1, text))) for text in texts)
    connection = http.client.HTTPConnection("127.0.0.1", ports[0], timeout=60)
    body = encode_field(1, encode_field(2, records))
    connection.request("POST", "/v1/logs?refresh=true", body, {"Content-Type": "application/x-protobuf"})
    status = connection.getresponse().status
    return (
        "status 200, count 2",
        f"status {status}, count {require_success(ports[0], 'GET', '/_count')['count']}",
    )


run_check(check_request)
