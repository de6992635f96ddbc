"""A paused indexer that resumes after it was replaced under the same advertised address evicts nobody.

Trigger: an indexer with a stable `--advertise` address, such as a DNS name, is paused. A new process takes
that address and gets shards. The old process then resumes.
Here a TCP forwarder stands for the address.
Control: the replacement advertises its own address.
"""

import signal
import socket
import threading
import time

from local_cluster import send_request, send_with_retries
from membership_support import DynamicCluster, get_health
from script_support import run_reproduction, wait_until

RECOVERY_TIMEOUT = 30.0


class TcpForwarder:
    """Forwards each connection to `port` to the current `target_port`."""

    def __init__(self, port: int, target_port: int) -> None:
        self.listener, self.target_port, self.sockets = (
            socket.create_server(("127.0.0.1", port)),
            target_port,
            [],
        )
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client = self.listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            self.sockets += [client, server]
            for source, target in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=(source, target), daemon=True).start()

    def copy_bytes(self, source: socket.socket, target: socket.socket) -> None:
        try:
            while data := source.recv(65536):
                target.sendall(data)
        except OSError:
            pass
        self.close_sockets([source, target])

    def close_sockets(self, sockets: list[socket.socket]) -> None:
        for connection in sockets:
            try:
                connection.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def switch_target(self, target_port: int) -> None:
        self.target_port = target_port
        self.close_sockets(list(self.sockets))


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    with DynamicCluster() as cluster:
        coordinator, searcher = cluster.start_node("coordinator"), cluster.start_node("searcher")
        stable_port = cluster.store.port + 90
        advertise_arguments = [f"--advertise=127.0.0.1:{stable_port}"]
        forwarder = TcpForwarder(stable_port + 1, cluster.next_port + 1)
        old_indexer = cluster.start_node("indexer", arguments=advertise_arguments)
        cluster.start_node("indexer")
        cluster.wait_until_ready()
        time.sleep(3)
        # The index has shards on every indexer.
        send_with_retries(searcher.port, "PUT", "/logs", {"settings": {"number_of_shards": 15}})
        assert (
            send_with_retries(searcher.port, "POST", "/logs/_doc?refresh=true", {"message": "line"}).status
            == 201
        )

        def is_searchable() -> bool:
            return send_request(searcher.port, "GET", "/logs/_search?wait_for_writes=true").status == 200

        old_indexer.process.send_signal(signal.SIGSTOP)
        time.sleep(4)
        if not is_control:
            forwarder.switch_target(cluster.next_port + 1)
        cluster.start_node("indexer", arguments=[] if is_control else advertise_arguments)
        time.sleep(10)
        assert is_searchable()
        old_indexer.process.send_signal(signal.SIGCONT)
        time.sleep(3)
        has_recovered = wait_until(is_searchable, RECOVERY_TIMEOUT, 0.5)
        return has_recovered, (
            f"expected a successful search within {RECOVERY_TIMEOUT} s after the pause; actual: has_recovered={has_recovered}, "
            f"health={get_health(searcher).get('status')}, evictions={coordinator.read_log().count('took its address')}"
        )


run_reproduction(check_behaviour)
