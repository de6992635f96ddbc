"""`dunlin ingest` keeps a stack trace with its first line, also in a Docker file (L8).

Trigger: the exception's name follows a colour code with two parameters, such as bold red. Control: the code has one.
"""

# Duration: 5 s

from typing import Any

from clients_support import encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    colour_code = "\x1b[31m" if is_control else "\x1b[1;31m"
    lines = [
        "ERROR request failed\n",
        f"{colour_code}java.io.IOException: closed\n",
        "\tat a.B.c(B.java:1)\n",
    ]
    entries = [{"log": line, "stream": "stdout", "time": "2026-01-02T12:00:00Z"} for line in lines]
    with LocalCluster() as cluster:
        result = ingest_content(cluster, "logs", encode_lines(entries))
        assert result.returncode == 0, result.stderr
        documents = search_documents(get_api_port(cluster), "logs")
        return ["".join(lines)], [document["log"] for document in documents]


run_script(check_behaviour)
