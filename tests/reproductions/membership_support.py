"""Shared code of the reproductions for membership and coordination: node start-up and link faults."""

import os
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from local_cluster import LocalCluster, Node, read_metrics, send_request, send_with_retries

SMALL_CACHES = ["--disk-cache-mb=128", "--memory-cache-mb=64"]


@dataclass
class GroupNode(Node):
    """With `uses_group`, the process runs with its port as the group id, so that nftables can match its sockets."""

    uses_group: bool = False

    def start_process(self) -> None:
        with open(self.data_directory + ".log", "ab") as log_file:
            command = [os.environ["DUNLIN_BINARY"], *self.arguments]
            if self.core is not None:
                command = ["taskset", "-c", str(self.core), *command]
            group = self.port if self.uses_group else None
            self.process = subprocess.Popen(command, stdout=log_file, stderr=log_file, group=group)

    def read_log(self) -> str:
        with open(self.data_directory + ".log", errors="replace") as log_file:
            return log_file.read()


class DynamicCluster(LocalCluster):
    """Starts only the blob service. The caller starts any number of nodes, so it needs a range of free ports."""

    def __init__(self, profile: str = "none", has_link_faults: bool = False) -> None:
        super().__init__(0, 0, 0, profile)
        self.has_link_faults, self.next_port = has_link_faults, self.store.port + 2
        if has_link_faults:
            require_private_network()
            self.restore_links()

    def start_node(self, role: str, port: int | None = None, arguments: Sequence[str] = ()) -> GroupNode:
        if port is None:
            port, self.next_port = self.next_port, self.next_port + 2
        directory = os.path.join(self.directory, f"{role}-{port}")
        node_arguments = ["node", f"--role={role}", f"--listen=127.0.0.1:{port}", f"--data-dir={directory}"]
        node_arguments += [f"--store=http://127.0.0.1:{self.store.port}/dunlin", *SMALL_CACHES, *arguments]
        cores = sorted(os.sched_getaffinity(0))
        core = cores[port // 2 % len(cores)] if role == "searcher" else None
        node = GroupNode(role, port, directory, node_arguments, core, uses_group=self.has_link_faults)
        if self.has_link_faults:
            # A closed socket has no group, so its retransmissions are matched by the mark of their connection.
            run_nft(
                f"add rule inet faults marks tcp flags & (syn | ack) == syn meta skgid {port} ct mark set {port}"
            )
        self.nodes.append(node)
        node.start_process()
        return node

    def start_nodes(self, role: str, node_count: int, arguments: Sequence[str] = ()) -> list[GroupNode]:
        return [self.start_node(role, arguments=arguments) for _ in range(node_count)]

    def find_leader(self) -> GroupNode | None:
        for node in self.list_running_nodes("coordinator"):
            # The first request may use a pooled connection to a process that has been restarted.
            if (read_metrics(node.port) or read_metrics(node.port)).get("dunlin_coordinator_is_leader") == 1:
                return node
        return None

    def block_links(self, sources: list[GroupNode], target_ports: list[int], action: str = "drop") -> None:
        """Applies `action` to the packets that the nodes `sources` send to `target_ports`."""
        groups, ports = ", ".join(str(node.port) for node in sources), ", ".join(map(str, target_ports))
        run_nft(f"add rule inet faults output ct mark {{ {groups} }} tcp dport {{ {ports} }} {action}")

    def partition_nodes(
        self, first_nodes: list[GroupNode], second_nodes: list[GroupNode], action: str = "drop"
    ) -> None:
        self.block_links(first_nodes, [node.port + 1 for node in second_nodes], action)
        self.block_links(second_nodes, [node.port + 1 for node in first_nodes], action)

    def restore_links(self) -> None:
        run_nft(
            "add table inet faults; add chain inet faults output { type filter hook output priority 0; }; "
            "add chain inet faults marks { type filter hook output priority -10; }; flush chain inet faults output"
        )


def require_private_network() -> None:
    """Refuses to add nftables rules unless the network namespace has only loopback."""
    with open("/proc/net/dev") as device_file:
        interface_names = [line.split(":")[0].strip() for line in device_file.readlines()[2:]]
    links = subprocess.run(
        ["ip", "-o", "link", "show", "up"], capture_output=True, text=True, check=True
    ).stdout
    if len(links.splitlines()) != 1:
        raise RuntimeError(
            f"link faults need a network namespace with only loopback, but it has {interface_names}"
        )


def run_nft(commands: str) -> None:
    subprocess.run(["nft", commands], check=True)


def get_health(node: GroupNode) -> dict[str, Any]:
    response = send_request(node.port, "GET", "/_cluster/health", timeout=3.0)
    return response.body if response.status == 200 else {}


def list_shard_owners(node: GroupNode) -> Any:
    """Returns the rows of `_cat/shards` as JSON."""
    return send_with_retries(node.port, "GET", "/_cat/shards?format=json").body


class BackgroundLoop:
    """Calls `action(thread_index)` on `thread_count` threads until `stop_threads`, for at most `timeout` seconds."""

    def __init__(
        self,
        action: Callable[[int], None],
        thread_count: int = 1,
        interval: float = 0.05,
        timeout: float = 600.0,
    ) -> None:
        self.stop_event, deadline = threading.Event(), time.monotonic() + timeout

        def run_loop(thread_index: Any) -> None:
            while not self.stop_event.wait(interval) and time.monotonic() < deadline:
                action(thread_index)

        self.threads = [
            threading.Thread(target=run_loop, args=(index,), daemon=True) for index in range(thread_count)
        ]
        for thread in self.threads:
            thread.start()

    def stop_threads(self) -> None:
        self.stop_event.set()
        for thread in self.threads:
            thread.join()
