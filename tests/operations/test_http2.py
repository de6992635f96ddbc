"""An HTTP/2 connection has the limits and the checks of an HTTP/1.1 connection."""

import os
import signal
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import grpc
from http2_frames import (
    ACK,
    DATA,
    END_HEADERS,
    END_STREAM,
    GOAWAY,
    HEADERS,
    PING,
    PREFACE,
    WINDOW_UPDATE,
    encode_call_headers,
    encode_frame,
    read_frames,
)
from protocol_requests import EXPORT_METHOD, Entry, encode_otlp_export, open_channel
from secured_cluster import TIMEOUT_SECONDS, Cluster, Node, wait_until

EXPORT_BODY = encode_otlp_export({"service.name": "app"}, [Entry("line")])
GOAWAY_HEADER = b"\0\0\x08\x07\0\0\0\0\0"


@contextmanager
def start_cluster(directory: Path, **indexer_variables: str) -> Iterator[tuple[Cluster, Node]]:
    with Cluster(directory, is_secured=False, has_certificate=False) as cluster:
        cluster.start_blob_service()
        cluster.start_nodes("coordinator")
        cluster.variables = indexer_variables
        yield cluster, cluster.start_nodes("indexer")[0]


def start_call(channel: grpc.Channel, body: bytes = EXPORT_BODY, method: str = EXPORT_METHOD) -> Any:
    return channel.unary_unary(method, bytes, bytes).future(body, TIMEOUT_SECONDS)


def start_delayed_call(channel: grpc.Channel, send_signal: threading.Event) -> Any:
    """Sends the headers at once, and the message after `send_signal`."""

    def generate_message() -> Iterator[bytes]:
        send_signal.wait(TIMEOUT_SECONDS)
        yield EXPORT_BODY

    return channel.stream_unary(EXPORT_METHOD, bytes, bytes).future(generate_message(), TIMEOUT_SECONDS)


def open_socket(node: Node) -> socket.socket:
    host, port = node.address.split(":")
    return socket.create_connection((host, int(port)), TIMEOUT_SECONDS)


def test_invalid_calls_get_their_status(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as (cluster, node), open_channel(cluster, node) as channel:
        assert start_call(channel, b"\xff").code().name == "INVALID_ARGUMENT"
        assert start_call(channel, bytes(21 << 20)).code().name == "RESOURCE_EXHAUSTED"
        assert (
            start_call(channel, method=EXPORT_METHOD.replace("logs", "trace")).code().name == "UNIMPLEMENTED"
        )
        assert start_call(channel).code().name == "OK"
        with open_channel(cluster, node, authority="rebound.invalid") as foreign_channel:
            assert start_call(foreign_channel).code().name == "PERMISSION_DENIED"


def test_each_call_in_progress_counts_as_a_connection(tmp_path: Path) -> None:
    with (
        start_cluster(tmp_path, DUNLIN_MAX_CONNECTIONS="16") as (cluster, node),
        open_channel(cluster, node) as channel,
    ):
        assert start_call(channel).code().name == "OK"
        send_signal = threading.Event()
        calls = [start_delayed_call(channel, send_signal) for _ in range(24)]
        wait_until(lambda: sum(call.done() for call in calls) >= 8, "8 calls are refused")
        send_signal.set()
        assert sorted(call.code().name for call in calls) == ["OK"] * 16 + ["UNAVAILABLE"] * 8


def test_call_that_was_cancelled_before_it_was_read_writes_nothing(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as (cluster, indexer):
        # With several I/O threads, a call may start before the next frame is decoded.
        [node] = cluster.start_nodes(
            "searcher", launcher=["taskset", "-c", str(min(os.sched_getaffinity(0)))]
        )
        with open_channel(cluster, node) as channel:
            assert start_call(channel).code().name == "OK"
            node.pause_process()
            call = channel.unary_unary(EXPORT_METHOD, bytes, bytes).future(EXPORT_BODY, timeout=0.2)
            assert call.code().name == "DEADLINE_EXCEEDED"
            time.sleep(0.5)
            node.process.send_signal(signal.SIGCONT)
            assert start_call(channel).code().name == "OK"
        assert cluster.create_client(indexer).fetch_json("GET /logs-app/_count?wait_for_writes")["count"] == 2


def test_idle_connection_is_closed_without_its_cooperation(tmp_path: Path) -> None:
    with (
        start_cluster(tmp_path, DUNLIN_IDLE_TIMEOUT_SECONDS="1") as (_, node),
        open_socket(node) as connection,
    ):
        connection.sendall(PREFACE)
        assert GOAWAY_HEADER in connection.makefile("rb").read()


def test_draining_node_answers_its_calls_and_closes_a_silent_connection(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as (cluster, indexer):
        node, _ = cluster.start_nodes("searcher", "searcher")
        with open_channel(cluster, node) as channel, open_socket(node) as connection:
            connection.sendall(PREFACE)
            send_signal = threading.Event()
            call = start_delayed_call(channel, send_signal)
            assert start_call(channel).code().name == "OK"
            node.process.terminate()
            assert GOAWAY_HEADER in connection.makefile("rb").read()
            send_signal.set()
            assert call.code().name == "OK"
            assert node.process.wait(TIMEOUT_SECONDS) == 0
        assert cluster.create_client(indexer).fetch_json("GET /logs-app/_count?wait_for_writes")["count"] == 2


def test_tls_selects_http_2_only_for_a_client_without_http_1(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        cluster.start_blob_service()
        _, node = cluster.start_nodes("coordinator", "indexer")
        assert cluster.context
        for offered_protocols in [["h2", "http/1.1"], ["http/1.0"], ["h2"]]:
            cluster.context.set_alpn_protocols(offered_protocols)
            with cluster.context.wrap_socket(open_socket(node), server_hostname=cluster.host) as connection:
                assert connection.selected_alpn_protocol() == offered_protocols[-1]


def test_stream_after_the_final_goaway_fails_no_call(tmp_path: Path) -> None:
    with (
        start_cluster(tmp_path, DUNLIN_MAX_CONNECTION_AGE_SECONDS="1") as (_, node),
        open_socket(node) as connection,
    ):
        message = b"\0" + len(EXPORT_BODY).to_bytes(4, "big") + EXPORT_BODY
        frames = read_frames(connection)
        # The second call's response starts the shutdown, while the first waits for its body.
        connection.sendall(PREFACE + encode_frame(HEADERS, END_HEADERS, 1, encode_call_headers()))
        time.sleep(1.1)
        connection.sendall(encode_frame(HEADERS, END_HEADERS | END_STREAM, 3, encode_call_headers(path="/x")))
        ping = next(payload for kind, _, payload in frames if kind == PING)
        connection.sendall(
            encode_frame(PING, ACK, 0, ping)
            + encode_frame(HEADERS, END_HEADERS, 5, encode_call_headers())
            + encode_frame(WINDOW_UPDATE, 0, 5, b"\0\0\0\x05")
            + encode_frame(DATA, END_STREAM, 1, message)
        )
        remaining_frames = list(frames)
        assert [payload[4:8] for kind, _, payload in remaining_frames if kind == GOAWAY] == [bytes(4)]
        # Only a successful call has a message.
        assert (DATA, 1) in [frame[:2] for frame in remaining_frames]
