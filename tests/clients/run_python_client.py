"""Write the lines of standard input with a Python client, or print the messages of an index.

Usage: run_python_client.py CLIENT write|read URL INDEX

CLIENT is elasticsearch-py-8, elasticsearch-py-9, opensearch-py or opentelemetry, which only writes.
The settings are those of docs/clients.md.
"""

import sys
from pathlib import Path
from typing import Any

MANUAL_PATH = Path(__file__).resolve().parents[2] / "docs/clients.md"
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


def export_records(url: str, index: str) -> None:
    source = MANUAL_PATH.read_text().split("## OpenTelemetry\n")[1].split("```python\n")[1].split("```")[0]
    source = source.replace("http://127.0.0.1:9200", url).replace("checkout", index.removeprefix("logs-"))
    namespace: dict[str, Any] = {}
    exec(source, namespace)  # noqa: S102
    provider = namespace["provider"]
    logger = provider.get_logger("test")
    for line in sys.stdin:
        logger.emit(body=line.rstrip("\n"))
    provider.shutdown()


def run_client(client_name: str, action: str, url: str, index: str) -> None:
    if client_name == "opentelemetry":
        export_records(url, index)
        return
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
