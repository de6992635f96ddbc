"""A pattern's link opens the lines that the pattern counts.

Trigger: another pattern has all of its words. In the control it has other words.
"""

# Expected failure: always

from typing import Any

from web_page_support import WebPage, format_timestamp, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[Any, Any]:
    other_message = (
        "cache warmed" if is_control else "upstream connection failed, retrying attempt 2 after the backoff"
    )
    messages = ["upstream connection failed"] * 3 + [other_message] * 2
    web.write_lines([{"@timestamp": format_timestamp(60), "message": message} for message in messages])
    web.open_url("view=patterns&index=logs")
    row = web.page.locator("#analysis tbody tr").first
    line_count = int(row.locator("td").nth(1).inner_text())
    row.locator("a").click()
    web.require_condition(web.list_messages, "the pattern's lines")
    return line_count, len(web.list_messages())


run_page_script(check_behaviour)
