"""A bulk whose `deflate` body has two concatenated zlib streams is stored whole or refused whole.

The control sends the same 6 lines as two gzip members.
"""

import gzip
import zlib

from known_support import KnownCluster, count_documents, require_success, send_http
from local_cluster import encode_bulk
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[int, int]:
    with KnownCluster() as cluster:
        port = cluster.get_node("indexer").port
        require_success(port, "PUT", "/logs")
        encoding, compress = ("gzip", gzip.compress) if is_control else ("deflate", zlib.compress)
        body = compress(encode_bulk([{"create": {}}, {"message": "a"}] * 3)) * 2
        response = send_http(
            port, "POST", "/logs/_bulk?filter_path=errors,error", body, {"Content-Encoding": encoding}
        )
        print(response.status, response.body)
        return (6 if response.status == 200 else 0), count_documents(port, "logs")


if __name__ == "__main__":
    run_script(check_behaviour)
