"""`dunlin search` prints every match, and no wrong time (L10).

Trigger: `@timestamp` is an alias of a `long`, a `double` or a `keyword` that holds milliseconds since the epoch.
Cause: `Hit::sort` (dunlin/src/search/mod.rs) required an integer, and read it as nanoseconds.

With --control the target is a `date`.
"""

from clients_support import get_api_port, run_command, search_documents
from local_cluster import LocalCluster, encode_bulk, send_with_retries
from script_support import run_script

# More than one page.
LINE_COUNT = 2_100


def write_lines(port: int, index: str, lines: list[dict[str, object]]) -> None:
    items = [item for line in lines for item in ({"index": {"_id": f"line-{line['n']}"}}, line)]
    send_with_retries(port, "POST", f"/{index}/_bulk?refresh=true", encode_bulk(items))


def list_failed_cases(is_control: bool) -> tuple[object, object]:
    failed_cases = []
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        field_types = ["date"] if is_control else ["long", "double", "keyword"]
        for field_type in field_types:
            properties = {"time": {"type": field_type}, "@timestamp": {"type": "alias", "path": "time"}}
            send_with_retries(port, "PUT", f"/{field_type}", {"mappings": {"properties": properties}})
            send_with_retries(port, "PUT", f"/{field_type}/_doc/1?refresh=true", {"time": 1_767_225_600_000})
            result = run_command(port, "search", f"--index={field_type}")
            if not result.stdout.startswith(("2026-01-01T", "- ")):
                failed_cases.append((field_type, result.stdout or result.stderr))
            lines = [{"n": number, "time": 1_767_225_600_001 + number} for number in range(LINE_COUNT)]
            write_lines(port, field_type, lines)
            for arguments, expected_numbers in [
                (["n:*", "--all"], range(LINE_COUNT)),
                (["n:*", f"--limit={LINE_COUNT - 1}"], range(1, LINE_COUNT)),
                (["n:5", "--context=2"], range(3, 8)),
            ]:
                numbers = [line["n"] for line in search_documents(port, field_type, *arguments)]
                if numbers != list(expected_numbers):
                    failed_cases.append((field_type, " ".join(arguments)))
        # The nanoseconds of this time exceed 64 bits.
        write_lines(
            port, "unaliased", [{"n": number, "@timestamp": "5000-01-01"} for number in range(LINE_COUNT)]
        )
        if len(search_documents(port, "*", "n:*", "--all")) != (len(field_types) + 1) * LINE_COUNT:
            failed_cases.append(("*", "--all"))
    return [], failed_cases


run_script(list_failed_cases)
