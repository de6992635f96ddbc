"""HTTP/2 frames, for the exchanges that a gRPC library does not produce on demand."""

import socket
from collections.abc import Iterator

from protocol_requests import EXPORT_METHOD

# With an empty SETTINGS frame.
PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0"
DATA, HEADERS, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 4, 6, 7, 8
ACK, END_STREAM, END_HEADERS = 1, 1, 4


def encode_frame(kind: int, flags: int, stream_id: int, payload: bytes) -> bytes:
    return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream_id.to_bytes(4, "big") + payload


def encode_string(text: str) -> bytes:
    """`text` has under 255 ASCII characters."""
    return bytes([len(text)] if len(text) < 127 else [127, len(text) - 127]) + text.encode()


def encode_call_headers(path: str = EXPORT_METHOD, repeated_count: int = 0, **headers: str) -> bytes:
    """`repeated_count` empty fields follow, at one byte each."""
    fields = {":path": path, ":authority": "127.0.0.1", "content-type": "application/grpc", **headers}
    literals = (b"\0" + encode_string(name) + encode_string(value) for name, value in fields.items())
    # POST and http are in HPACK's static table, and 0xbe is the newest entry of its dynamic one.
    return b"\x83\x86" + b"".join(literals) + b"\x40\x01a\x00" + b"\xbe" * repeated_count


def read_frames(connection: socket.socket) -> Iterator[tuple[int, int, bytes]]:
    """Yields the type, the stream and the payload of each frame, until the connection closes."""
    reader = connection.makefile("rb")
    while header := reader.read(9):
        yield header[3], int.from_bytes(header[5:], "big"), reader.read(int.from_bytes(header[:3], "big"))
