"""The copied link of the ES|QL view reproduces the table on the screen.

Trigger: the query has `NOW()`, and the form's range ends at `now`. The control has fixed times.
"""

# Expected failure: always

import time
from datetime import UTC, datetime
from typing import Any
from urllib.parse import urlencode

from web_page_support import WebPage, format_timestamp, run_page_script


def open_esql(web: WebPage, parameters: dict[str, str]) -> None:
    web.open_url(urlencode({"view": "esql", "index": "logs", **parameters}))
    web.page.locator("#analysis table").wait_for()


def check_behaviour(web: WebPage, is_control: bool) -> tuple[Any, Any]:
    web.write_lines([{"@timestamp": format_timestamp(60)}])
    time_expression = 'TO_DATETIME("2026-01-01")' if is_control else "NOW()"
    query = f"FROM logs | EVAL time = {time_expression} | KEEP time"
    open_esql(web, {"esql": query, "to": format_timestamp() if is_control else "now"})
    shown_cell, result_time = web.page.locator("#analysis td").inner_text(), time.time()
    time.sleep(2)
    web.page.locator("#copy-link").click()
    web.page.locator("#analysis table").wait_for()
    end_time = datetime.fromisoformat(web.page.locator("#to").input_value()).replace(tzinfo=UTC).timestamp()
    expected = {"cell": shown_cell, "range ends after the result": False}
    return expected, {
        "cell": web.page.locator("#analysis td").inner_text(),
        "range ends after the result": end_time > result_time + 1,
    }


run_page_script(check_behaviour)
