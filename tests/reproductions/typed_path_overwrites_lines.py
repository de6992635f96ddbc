"""Each line that a shipper sends to another product's ingest path is stored or refused.

Trigger: three lines go to `/logs/http/TOKEN`, with `PUT`, or with `POST` and a URL parameter. The control uses
`POST` without a parameter.
"""

from typing import Any

from known_support import KnownCluster, count_documents, select_differences, send_until_answered
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port, expected, actual = cluster.get_node("searcher").port, {}, {}
        cases = [("POST", "")] if is_control else [("PUT", ""), ("POST", "?timeout=30s")]
        for number, (method, parameters) in enumerate(cases):
            path = f"/logs{number}/http/token123{parameters}"
            statuses = [
                send_until_answered(port, method, path, {"message": f"line {n}"}).status for n in range(3)
            ]
            name = f"stored lines of {method} {path} with statuses {statuses}"
            expected[name] = sum(status // 100 == 2 for status in statuses)
            actual[name] = count_documents(port, f"logs{number}*")
        return select_differences(expected, actual)


if __name__ == "__main__":
    run_script(check_behaviour)
