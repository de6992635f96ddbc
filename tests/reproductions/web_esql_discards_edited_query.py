"""The ES|QL view keeps a query that was edited but not run.

Trigger: "Copy link" or "Zoom out" is pressed. The control runs the query first.
"""

# Expected failure: always

from typing import Any
from urllib.parse import urlencode

from web_page_support import WebPage, format_timestamp, run_page_script


def open_esql(web: WebPage, parameters: dict[str, str]) -> None:
    web.open_url(urlencode({"view": "esql", "index": "logs", **parameters}))
    web.page.locator("#analysis table").wait_for()


def check_behaviour(web: WebPage, is_control: bool) -> tuple[Any, Any]:
    web.write_lines([{"@timestamp": format_timestamp(60)}])
    query, actual = "FROM logs | LIMIT 7", {}
    for button in ["#copy-link", "#zoom-out"]:
        open_esql(web, {})
        web.page.locator("#esql").fill(query)
        if is_control:
            web.page.locator("#esql").press("Control+Enter")
        web.page.locator(button).click()
        actual[button] = web.page.locator("#esql").input_value()
    return dict.fromkeys(actual, query), actual


run_page_script(check_behaviour)
