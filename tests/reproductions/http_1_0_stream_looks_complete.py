"""A client can tell from the transport that a streamed response failed.

Trigger: an HTTP/1.0 client, as nginx is by default, reads a search response of 90 MB, and its API key is
invalidated after the headers. The control uses HTTP/1.1.
"""

import http.client
import json
import socket
from typing import Any

from known_support import KnownCluster, create_api_key, index_documents, require_success
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(has_secret=True) as cluster:
        port = cluster.get_node("searcher").port
        for start in range(0, 900, 100):
            index_documents(
                port, "logs", {start + number: {"message": "word " * 20_000} for number in range(100)}
            )
        key_id, key_header = create_api_key(port, ["read"])
        version = "1.1" if is_control else "1.0"
        with socket.create_connection(("127.0.0.1", port), timeout=60) as connection:
            headers = f"Host: localhost\r\nAuthorization: {key_header['Authorization']}\r\n"
            connection.sendall(f"GET /logs/_search?size=900 HTTP/{version}\r\n{headers}\r\n".encode())
            response = http.client.HTTPResponse(connection)
            response.begin()
            require_success(port, "DELETE", "/_security/api_key", {"ids": [key_id]})
            try:
                content = response.read()
                json.loads(content)
            except (OSError, http.client.HTTPException) as error:
                print(f"the transport reported {type(error).__name__}")
            except ValueError:
                return (
                    "an error or a complete body",
                    f"status {response.status}, {len(content)} bytes of truncated JSON",
                )
        return "an error or a complete body", "an error or a complete body"


if __name__ == "__main__":
    run_script(check_behaviour)
