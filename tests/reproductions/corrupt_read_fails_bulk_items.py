"""W2: an error on a bulk item is permanent, and a temporary failure refuses the whole request.

Trigger: one bit of one response to an indexer's range read changes in transit. The stored objects are intact.
Control: the store answers that read with 503.
Cause: `SegmentStorage::read_stored_range` did not repeat a read that failed its checksum. `Corrupt` is not transient,
so `Router::route_items` gave it to every item of that shard, in any index, once another shard had written.
"""

# Duration: 8 s

import collections
import http.client
import http.server
import signal
import threading

from local_cluster import LocalCluster, encode_bulk, send_request, send_with_retries
from script_support import run_reproduction, summarize_result


class StoreProxy(http.server.ThreadingHTTPServer):
    request_queue_size = 512
    store_port = 0
    # Each is a status and an error code for one range read of a data object. Status 206 changes one bit instead.
    pending_faults: collections.deque[tuple[int, str]]

    def handle_error(self, *_: object) -> None:
        """Nodes close the connections of hedged requests."""


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: StoreProxy

    def forward_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        connection = http.client.HTTPConnection("127.0.0.1", self.server.store_port)
        connection.request(self.command, self.path, body, dict(self.headers))
        response = connection.getresponse()
        status, headers, content = response.status, response.getheaders(), response.read()
        connection.close()
        if status == 206 and "/data-" in self.path and self.server.pending_faults:
            status, code = self.server.pending_faults.pop()
            if status == 206:
                content = bytes([content[0] ^ 1]) + content[1:]
            else:
                content = f"<Error><Code>{code}</Code></Error>".encode()
                headers = [("Content-Length", str(len(content)))]
        self.send_response_only(status)
        for name, value in headers:
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with LocalCluster() as cluster, StoreProxy(("127.0.0.1", cluster.store.port + 90), ProxyHandler) as proxy:
        proxy.store_port, proxy.pending_faults = cluster.store.port, collections.deque()
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        indexer, port = (
            cluster.list_running_nodes("indexer")[0],
            cluster.list_running_nodes("searcher")[0].port,
        )
        # A new owner caches only the segments of the last hour.
        source = {"@timestamp": "2026-01-02T03:04:05Z"}
        lines: list[object] = [{"index": {"_index": "state"}}, source]
        lines += [line for number in range(40) for line in ({"index": {"_index": f"logs-{number}"}}, source)]
        receipt = send_with_retries(port, "POST", "/_bulk", encode_bulk(lines)).body["items"][0]["index"]
        # A new owner prefetches the segments that hold client ids, so the bulk overwrites a generated id.
        lines[0] = {"index": {"_index": "state", "_id": receipt["_id"]}}
        indexer.stop_process(signal.SIGTERM)
        indexer.erase_disk()
        store_address, proxy_address = f":{cluster.store.port}/", f":{proxy.server_port}/"
        indexer.arguments = [argument.replace(store_address, proxy_address) for argument in indexer.arguments]
        indexer.start_process()
        cluster.wait_until_ready()
        send_with_retries(port, "POST", "/_refresh")

        proxy.pending_faults.append((503, "ServiceUnavailable") if is_control else (206, ""))
        response = send_request(port, "POST", "/_bulk", encode_bulk(lines))
        assert not proxy.pending_faults, "the bulk read no data object"
        items = [item["index"] for item in response.body.get("items", [])]
        failed_items = [item for item in items if "error" in item]
        assert not send_with_retries(port, "POST", "/_bulk", encode_bulk(lines)).body["errors"]
        return summarize_result(
            response.status in (200, 429, 503) and not failed_items,
            "429, 503, or 200 without an item error, since a retry succeeds",
            f"{response.status} with {len(failed_items)} item errors: {failed_items[-1:] or response.body.get('error')}",
        )


run_reproduction(check_behaviour)
