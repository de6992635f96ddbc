"""The request that crosses a quota is stored whole (docs/usage.md), so its shipper does not send it again.

Trigger: a bulk from syslog-ng or rsyslog crosses `max_lines_per_day`, and has one line of invalid JSON.
Cause: `write_repaired_items` in dunlin-api/src/write/invalid_lines.rs calls `run_metered_write`, which checks the quota
again after the valid lines were counted. The request fails with those lines stored, and its retry stores them twice.
Control: every line is valid.
"""

from known_support import KnownCluster, count_documents, create_api_key, send_http
from script_support import run_script

VALID_LINE_COUNT = 100
ACTION_LINE = b'{"index":{"_index":"logs"}}\n'


def check_behaviour(is_control: bool) -> tuple[dict[str, int], dict[str, int]]:
    with KnownCluster(has_secret=True) as cluster:
        port = cluster.get_node("indexer").port
        _, headers = create_api_key(port, ["create_doc"], {"max_lines_per_day": VALID_LINE_COUNT // 2})
        last_line = b'{"message":"valid"}\n' if is_control else b'{"message":"a "quoted" word"}\n'
        body = (ACTION_LINE + b'{"message":"line"}\n') * VALID_LINE_COUNT + ACTION_LINE + last_line
        response = send_http(port, "POST", "/_bulk", body, {**headers, "User-Agent": "syslog-ng 3.38.1"})
        print(f"{response.body!s:.300}")
        expected = {"status": 200, "stored_count": VALID_LINE_COUNT + 1}
        return expected, {"status": response.status, "stored_count": count_documents(port, "logs")}


if __name__ == "__main__":
    run_script(check_behaviour)
