"""The web page's histogram does not show an unknown error count as 0.

Trigger: `level` is a `text` field, which has no terms aggregation.

With --control `level` is a `keyword` field.
"""

import re

from web_page_support import WebPage, format_timestamp, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    web.create_index("logs", {"level": {"type": "keyword" if is_control else "text"}})
    web.write_lines([{"@timestamp": format_timestamp(60), "level": "ERROR", "message": "disk full"}])
    web.open_search(1)
    tooltips = web.page.locator(".bar title").all_text_contents()
    return [], [tooltip for tooltip in tooltips if re.search(r"\b1 lines?, 0 errors", tooltip)]


run_page_script(check_behaviour)
