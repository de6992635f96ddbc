"""`dunlin search --csv` exports every value of a line (docs/command-line.md), as the web page's export does.

Trigger: a line repeats a key, as zap, slog and pino write it, or has both `"a.b"` and `"a": {"b"}`.

With --control the paths differ.
"""

from clients_support import get_api_port, run_command
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

LINE = '{"user":"first","user":"second","error.code":"third","error":{"code":"fourth"}}'
CONTROL_LINE = '{"user":"first","owner":"second","error.type":"third","error":{"code":"fourth"}}'


def list_missing_values(is_control: bool) -> tuple[list[str], list[str]]:
    with LocalCluster() as cluster:
        port, body = get_api_port(cluster), (CONTROL_LINE if is_control else LINE).encode()
        assert send_with_retries(port, "PUT", "/logs/_doc/1?refresh=true", body).status in (200, 201)
        result = run_command(port, "search", "--index=logs", "--csv")
        assert result.returncode == 0, result.stderr
        return [], [value for value in ("first", "second", "third", "fourth") if value not in result.stdout]


run_script(list_missing_values)
