"""A replaced indexer that resumes evicts nobody, also if its advertised address still leads to it on the leader's host.

Trigger: an indexer with a stable `--advertise` address, such as a DNS name, is paused and replaced, and then resumes.
A TCP forwarder stands for the address. It sends the leader's connections to the old process, as a cached DNS record
would, and all others to the replacement. With `--both-records`, it sends each connection to either process.
Control: it sends every connection to the replacement.
"""

# Runs: only when named
# Duration: 55 s

import contextlib
import os
import random
import signal
import socket
import sys
import threading
import time
from collections import Counter
from typing import Any

from local_cluster import encode_bulk, send_request, send_with_retries
from membership_support import BackgroundLoop, DynamicCluster, get_health
from script_support import run_script

OBSERVATION_SECONDS = 30


def copy_bytes(source: socket.socket, target: socket.socket) -> None:
    try:
        while data := source.recv(65536):
            target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def is_connection_of(pid: int, client_port: int) -> bool:
    with open("/proc/net/tcp") as table:
        inodes = [row[9] for row in map(str.split, table) if row[1].endswith(f":{client_port:04X}")]
    for descriptor in os.listdir(f"/proc/{pid}/fd"):
        try:
            if os.readlink(f"/proc/{pid}/fd/{descriptor}")[8:-1] in inodes:
                return True
        except OSError:
            pass
    return False


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with DynamicCluster() as cluster:
        coordinator, searcher = cluster.start_node("coordinator"), cluster.start_node("searcher")
        stable_port, target_ports = cluster.store.port + 90, [cluster.next_port + 1]
        listener = socket.create_server(("127.0.0.1", stable_port + 1))

        def select_target_port(client_port: int) -> int:
            if is_control:
                return target_ports[-1]
            if "--both-records" in sys.argv:
                return random.choice(target_ports) if has_resumed.is_set() else target_ports[-1]
            return target_ports[0 if is_connection_of(coordinator.process.pid, client_port) else -1]

        def forward_connections() -> None:
            while True:
                client, (_, client_port) = listener.accept()
                try:
                    server = socket.create_connection(("127.0.0.1", select_target_port(client_port)))
                except OSError:
                    client.close()
                    continue
                sockets.extend((client, server))
                for source, target in ((client, server), (server, client)):
                    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=copy_bytes, args=(source, target), daemon=True).start()

        has_resumed, sockets = threading.Event(), list[socket.socket]()
        threading.Thread(target=forward_connections, daemon=True).start()
        arguments = [f"--advertise=127.0.0.1:{stable_port}"]
        old_indexer = cluster.start_node("indexer", arguments=arguments)
        cluster.start_node("indexer")
        cluster.wait_until_ready()
        time.sleep(3)
        send_with_retries(searcher.port, "PUT", "/logs", {"settings": {"number_of_shards": 15}})
        send_with_retries(searcher.port, "POST", "/logs/_doc?refresh=true", {"message": "line"})
        old_indexer.process.send_signal(signal.SIGSTOP)
        time.sleep(4)
        target_ports.append(cluster.next_port + 1)
        for connection in list(sockets):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
        cluster.start_node("indexer", arguments=arguments)
        time.sleep(10)
        search_path, statuses = "/logs/_search?wait_for_writes=true", list[tuple[str, int, int]]()
        assert send_with_retries(searcher.port, "GET", search_path).status == 200
        old_indexer.process.send_signal(signal.SIGCONT)
        has_resumed.set()

        acknowledged_counts, health_statuses = list[int](), list[Any]()

        def send_next_request(thread_index: int) -> None:
            if thread_index == 0:
                health_statuses.append(get_health(searcher).get("status"))
                return
            if thread_index == 1:
                response = send_request(searcher.port, "GET", search_path)
                kind, status = "search", response.status
            else:
                bulk = encode_bulk([{"create": {}}, {"message": "line"}] * 30)
                response = send_request(searcher.port, "POST", "/logs/_bulk", bulk)
                items = response.body["items"] if response.status == 200 else []
                item_statuses = [item["create"]["status"] for item in items]
                acknowledged_counts.append(item_statuses.count(201))
                kind, status = "bulk", max(item_statuses, default=response.status)
            statuses.append((kind, status, int(response.end_time - response.start_time)))

        clients = BackgroundLoop(send_next_request, 4, 0.2)
        time.sleep(OBSERVATION_SECONDS)
        clients.stop_threads()
        eviction_count = coordinator.read_log().count("took its address")
        old_indexer.stop_process()
        final_count = send_with_retries(searcher.port, "GET", "/logs/_count?wait_for_writes=true").body[
            "count"
        ]
        print(f"requests by kind, status and seconds: {sorted(Counter(statuses).items())}")
        print(f"health samples: {dict(Counter(health_statuses))}")
        print(f"acknowledged_count={1 + sum(acknowledged_counts)}, final_count={final_count}")
        failure_count = sum(status not in (200, 201) for _, status, _ in statuses)
        return {"eviction_count": 0, "failure_count": 0}, {
            "eviction_count": eviction_count,
            "failure_count": failure_count,
        }


if __name__ == "__main__":
    run_script(check_behaviour)
