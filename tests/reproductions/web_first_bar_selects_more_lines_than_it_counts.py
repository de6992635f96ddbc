"""A click on a bar of the web page's histogram lists as many lines as the bar counts.

Trigger: the time range starts inside the first bar's interval.

With --control the time range starts with the interval.
"""

import re

from web_page_support import WebPage, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    web.write_lines(
        {"@timestamp": f"2026-01-02T03:00:{second:02}Z", "message": "line"} for second in range(60)
    )
    start_second = 0 if is_control else 50
    web.open_search(60 - start_second, f"from=2026-01-02T03:00:{start_second:02}Z&to=2026-01-02T05:00:00Z")
    bar = web.page.locator(".bar").first
    bar_count = int(re.findall(r"(\d+) lines", bar.text_content() or "")[0])
    bar.click()
    web.wait_for_results()
    return bar_count, len(web.list_messages())


run_page_script(check_behaviour)
