"""Clients without valid credentials take neither the connections nor the key look-ups that valid keys need.

Triggers: silent connections fill `--max-connections`, and a key then opens 48 of the 64. Then 400 requests with
invented key ids wait for a paused catalog, and a valid key that the node has not seen is used.
The control has no anonymous client.
"""

import base64
import http.client
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from known_support import KnownCluster, create_api_key, require_success, send_http
from script_support import run_script

MAX_CONNECTION_COUNT = 64
KEY_CONNECTION_COUNT = 48
INVENTED_KEY_COUNT = 400


def list_connection_statuses(is_control: bool) -> set[int]:
    role_arguments = {"searcher": [f"--max-connections={MAX_CONNECTION_COUNT}"]}
    with KnownCluster(has_secret=True, role_arguments=role_arguments) as cluster:
        port = cluster.get_node("searcher").port
        _, headers = create_api_key(port, ["read"])
        silent_count = 0 if is_control else MAX_CONNECTION_COUNT
        sockets = [socket.create_connection(("127.0.0.1", port)) for _ in range(silent_count)]
        connections, statuses = [], set()
        for _ in range(KEY_CONNECTION_COUNT):
            connections.append(http.client.HTTPConnection("127.0.0.1", port, timeout=30))
            connections[-1].request("GET", "/", headers=headers)
            response = connections[-1].getresponse()
            response.read()
            statuses.add(response.status)
        for connection in [*sockets, *connections]:
            connection.close()
        return statuses


def get_new_key_status(is_control: bool) -> int:
    with KnownCluster(has_secret=True) as cluster, ThreadPoolExecutor(INVENTED_KEY_COUNT + 1) as pool:
        port, indexer = cluster.get_node("searcher").port, cluster.get_node("indexer")
        (key_id, known_headers), (_, new_headers) = (create_api_key(port, ["read"]) for _ in range(2))
        # Without a coordinator, the paused indexer keeps the catalog.
        cluster.get_node("coordinator").stop_process()
        require_success(port, "GET", "/", headers=known_headers)
        indexer.process.send_signal(signal.SIGSTOP)
        for number in range(0 if is_control else INVENTED_KEY_COUNT):
            credentials = base64.b64encode(f"{number:0{len(key_id)}}:secret".encode()).decode()
            pool.submit(send_http, port, "GET", "/", headers={"Authorization": f"ApiKey {credentials}"})
        time.sleep(0.5)
        response = pool.submit(send_http, port, "GET", "/", headers=new_headers)
        time.sleep(0.5)
        indexer.process.send_signal(signal.SIGCONT)
        return response.result().status


def check_behaviour(is_control: bool) -> tuple[object, object]:
    return ({200}, 200), (list_connection_statuses(is_control), get_new_key_status(is_control))


run_script(check_behaviour)
