"""An OTLP protobuf record is stored if its document is within the nesting limit of 128.

Trigger: a body of 34 nested objects. `--control` nests 33 objects.
"""

from urllib.request import ProxyHandler, Request, build_opener

from clients_support import count_documents, get_api_port
from local_cluster import LocalCluster
from script_support import run_script


def encode_field(tag: int, content: bytes) -> bytes:
    """Encodes a length-delimited field of under 16,384 bytes."""
    high_bits, low_bits = divmod(len(content), 128)
    return bytes([tag << 3 | 2, *([low_bits | 128, high_bits] if high_bits else [low_bits])]) + content


def compute_results(is_control: bool) -> tuple[int, int]:
    value = encode_field(1, b"text")
    for _ in range(33 if is_control else 34):
        value = encode_field(6, encode_field(1, encode_field(1, b"cause") + encode_field(2, value)))
    body = encode_field(1, encode_field(2, encode_field(2, encode_field(5, value))))
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        request = Request(
            f"http://127.0.0.1:{port}/v1/logs", body, {"Content-Type": "application/x-protobuf"}
        )
        build_opener(ProxyHandler({})).open(request, timeout=30).close()
        return 1, count_documents(port, "logs-unknown_service")


run_script(compute_results)
