"""`--context` and "Show surrounding lines" list the neighbouring lines of the same host, or say why not (L11).

Trigger: the index has `dynamic: false` and does not declare `host`. Both then show only the match itself, with no
error, as if its host had written no other line.

With --control the mapping declares `host`.
"""

from clients_support import run_command
from local_cluster import send_with_retries
from web_page_support import WebPage, format_timestamp, run_page_script

LINE_COUNT = 5


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    properties = {"message": {"type": "text"}} | ({"host": {"type": "keyword"}} if is_control else {})
    send_with_retries(web.port, "PUT", "/logs", {"mappings": {"dynamic": False, "properties": properties}})
    web.write_lines(
        {"@timestamp": format_timestamp(60 - number), "message": f"line{number}", "host": "web-1"}
        for number in range(LINE_COUNT)
    )
    result = run_command(web.port, "search", "line2", "--index=logs", "--context=2", "--json")
    assert result.returncode == 0, result.stderr
    web.open_search(LINE_COUNT)
    line = web.expand_line("line2")
    line.get_by_text("Show surrounding lines").click()
    line.locator(".context").wait_for()
    actual = {"command": len(result.stdout.splitlines()), "page": line.locator(".context .line").count()}
    return {"command": LINE_COUNT, "page": LINE_COUNT}, actual


run_page_script(check_behaviour)
