"""The word `now` costs `dunlin search --all` one aggregation, whatever the number of pages.

Trigger: the query has the word `now` and several pages of matches. A proxy counts the requests with `aggs`.
One index has `dynamic: false`, and each API key may read only one index. Neither may fail the aggregation.

With --control the query lacks the word.
"""

import http.server
import json
import threading
import urllib.error
import urllib.request

from clients_support import run_command
from guards_support import ADMINISTRATOR, SecuredCluster, require_success
from local_cluster import encode_bulk
from script_support import run_script

LINE_COUNT = 4_500


def start_recording_proxy(target_port: int, request_bodies: list[bytes]) -> int:
    class ProxyHandler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            request_bodies.append(body)
            url = f"http://127.0.0.1:{target_port}{self.path}"
            headers = {"Authorization": self.headers["Authorization"], "Content-Type": "application/json"}
            try:
                response = urllib.request.urlopen(urllib.request.Request(url, body, headers))
            except urllib.error.HTTPError as error:
                response = error
            with response:
                self.send_response(response.status)
                self.end_headers()
                self.wfile.write(response.read())

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_port


def count_aggregations(is_control: bool) -> tuple[object, object]:
    mappings = {"dynamic": False, "properties": {"message": {"type": "text"}}}
    lines, request_bodies = [], []
    for number in range(LINE_COUNT):
        lines += [{"index": {"_id": str(number)}}, {"message": "shutting down now"}]
    with SecuredCluster() as cluster:
        port = cluster.get_port("searcher")
        require_success(port, ADMINISTRATOR, "PUT", "/static", {"mappings": mappings})
        proxy_port, results = start_recording_proxy(port, request_bodies), []
        for index in ("dynamic", "static"):
            require_success(port, ADMINISTRATOR, "POST", f"/{index}/_bulk?refresh=true", encode_bulk(lines))
            _, authorization = cluster.create_key(index, index, ["read"])
            arguments = ["--all", f"--index={index}", f"--api-key={authorization.split()[1]}"]
            request_bodies.clear()
            result = run_command(proxy_port, "search", "down" if is_control else "now", *arguments)
            aggregation_count = sum("aggs" in json.loads(body) for body in request_bodies if body)
            results.append((len(result.stdout.splitlines()) or result.stderr, aggregation_count))
    return [(LINE_COUNT, 0 if is_control else 1)] * 2, results


run_script(count_aggregations)
