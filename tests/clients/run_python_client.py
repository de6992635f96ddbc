"""Write the lines of standard input with a Python client, or print the messages of an index.

Usage: run_python_client.py CLIENT write|read URL INDEX

CLIENT is elasticsearch-py-8, elasticsearch-py-9, opensearch-py, or one that only writes: opentelemetry,
opentelemetry-grpc or python-logging-loki. The settings are those of the manual.
"""

import base64
import logging
import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlsplit

MANUAL_PATH = Path(__file__).resolve().parents[2] / "docs/clients.md"
PROTOCOLS_PATH = MANUAL_PATH.with_name("ingest-protocols.md")
# A handler sends one line at a time.
LOKI_HANDLER_COUNT = 64
OPENSEARCH_NAMES = {
    "elasticsearch": "opensearchpy",
    "Elasticsearch": "OpenSearch",
    "ApiError": "TransportError",
}


def load_send_function(client_name: str) -> Any:
    """Return the manual's `send_lines`."""
    source = MANUAL_PATH.read_text().split("```python\n")[1].split("```")[0]
    if client_name == "opensearch-py":
        for name, replacement in OPENSEARCH_NAMES.items():
            source = source.replace(name, replacement)
    namespace: dict[str, Any] = {}
    exec(source, namespace)  # noqa: S102
    return namespace["send_lines"]


def create_client(client_name: str, url: str) -> tuple[Any, Any]:
    """Return the client and its `helpers` module."""
    if client_name == "opensearch-py":
        import opensearchpy.helpers

        return opensearchpy.OpenSearch(url, timeout=30), opensearchpy.helpers
    import elasticsearch.helpers

    assert client_name == f"elasticsearch-py-{elasticsearch.__version__[0]}", elasticsearch.__version__
    return elasticsearch.Elasticsearch(url, request_timeout=30), elasticsearch.helpers


def run_example(path: Path, heading: str, url: str, index: str) -> dict[str, Any]:
    """Return the names that the first Python example below `heading` defines."""
    source = path.read_text().split(f"## {heading}\n")[1].split("```python\n")[1].split("```")[0]
    source = source.replace("http://127.0.0.1:9200", url).replace("checkout", index.removeprefix("logs-"))
    namespace: dict[str, Any] = {}
    exec(source, namespace)  # noqa: S102
    return namespace


def create_grpc_provider(url: str, index: str) -> Any:
    credentials, _, address = urlsplit(url).netloc.rpartition("@")
    os.environ["OTEL_EXPORTER_OTLP_HEADERS"] = "authorization=" + quote(
        b"ApiKey " + base64.b64encode(credentials.encode())
    )
    return run_example(PROTOCOLS_PATH, "OTLP over gRPC", f"http://{address}", index)["provider"]


def push_lines(url: str, index: str) -> None:
    create_handler = run_example(PROTOCOLS_PATH, "Loki push", url, index)["create_handler"]
    thread_state = threading.local()

    def initialize_thread() -> None:
        thread_state.handler = create_handler()

    def push_line(line: str) -> None:
        thread_state.handler.handle(logging.makeLogRecord({"name": "test", "msg": line.rstrip("\n")}))

    with ThreadPoolExecutor(LOKI_HANDLER_COUNT, initializer=initialize_thread) as executor:
        list(executor.map(push_line, sys.stdin))


def export_records(provider: Any) -> None:
    logger = provider.get_logger("test")
    for line in sys.stdin:
        logger.emit(body=line.rstrip("\n"))
    provider.shutdown()


def run_client(client_name: str, action: str, url: str, index: str) -> None:
    if client_name == "opentelemetry":
        return export_records(run_example(MANUAL_PATH, "OpenTelemetry", url, index)["provider"])
    if client_name == "opentelemetry-grpc":
        return export_records(create_grpc_provider(url, index))
    if client_name == "python-logging-loki":
        return push_lines(url, index)
    client, helpers = create_client(client_name, url)
    if action == "write":
        load_send_function(client_name)(client, index, (line.rstrip("\n") for line in sys.stdin))
    else:
        for hit in helpers.scan(client, index=index, size=1000):
            print(hit["_source"]["message"])


if __name__ == "__main__":
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    run_client(*sys.argv[1:])
