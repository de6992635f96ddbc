"""The elasticdump commands of docs/clients.md keep a lone surrogate, and do not alter the lines after it.

Trigger: a message is truncated within a surrogate pair, and other lines have a `\\u` escape, such as an ANSI color code.
Cause: the file reader (jsonparse) keeps `highSurrogate` after the end of the string, and emits it as U+FFFD at the next escape.
With --control the surrogate pair is complete.
"""

from clients_support import get_api_port
from elasticdump_support import copy_index
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script


def list_altered_messages(is_control: bool) -> tuple[object, object]:
    messages = ["truncated \U0001f600" if is_control else "truncated \ud83d", "\x1b[31mERROR\x1b[0m"] * 4
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        for number, message in enumerate(messages):
            send_with_retries(port, "PUT", f"/logs-app/_doc/{number}?refresh=true", {"message": message})
        copy_index(cluster)
        altered_messages = []
        for number, message in enumerate(messages):
            copied_message = send_with_retries(port, "GET", f"/logs-copy/_source/{number}").body["message"]
            if copied_message != message:
                altered_messages.append(ascii((message, copied_message)))
        return [], altered_messages


run_script(list_altered_messages)
