"""The ES|QL view shows every row of its query, or a notice.

Trigger: the default query has 1,200 rows, and another query asks for 7 days under the form's last hour.
The control has 600 rows, and a form that covers them.
"""

# Expected failure: always

from typing import Any
from urllib.parse import urlencode

from web_page_support import WebPage, format_timestamp, run_page_script


def open_esql(web: WebPage, parameters: dict[str, str]) -> None:
    web.open_url(urlencode({"view": "esql", "index": "logs", **parameters}))
    web.page.locator("#analysis table").wait_for()


def check_behaviour(web: WebPage, is_control: bool) -> tuple[Any, Any]:
    line_count = 600 if is_control else 1200
    web.write_lines({"@timestamp": format_timestamp(7200 + 61 * number)} for number in range(line_count))
    actual = {}
    query = "FROM logs | WHERE @timestamp > NOW() - 7 days | LIMIT 2000"
    for name, parameters in {
        "default limit": {"from": "now-24h"},
        "narrower form": {"esql": query, "from": "now-24h" if is_control else "now-1h"},
    }.items():
        open_esql(web, parameters)
        row_count, notices = web.page.locator("#analysis tbody tr").count(), web.get_notices()
        print(f"{name}: {row_count} rows, notices {notices!r}")
        actual[name] = row_count == line_count or bool(notices)
    return dict.fromkeys(actual, True), actual


run_page_script(check_behaviour)
