"""The web page's export has each line once, or fails.

Trigger: the same 6,000 ids are written again between two requests of the export.

With --control nothing is written during the export.
"""

import json
import re

from playwright.sync_api import Route

from web_page_support import WebPage, format_timestamp, run_page_script

LINE_COUNT = 6000


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    timestamp = format_timestamp(60)
    lines = [{"@timestamp": timestamp, "message": str(number)} for number in range(LINE_COUNT)]
    web.write_lines(lines)
    web.open_search(100, "oldest=true")
    request_count = 0

    def overwrite_before_second_request(route: Route) -> None:
        nonlocal request_count
        request_count += 1
        if request_count == 2 and not is_control:
            web.write_lines(lines)
        route.continue_()

    web.page.route(re.compile("/_search"), overwrite_before_second_request)
    text = web.export_lines("ndjson")
    if text is None:
        return "a file" if is_control else "an error", "an error"
    messages = [json.loads(line)["message"] for line in text.splitlines()]
    expected = {"line_count": LINE_COUNT, "distinct_count": LINE_COUNT}
    return expected, {"line_count": len(messages), "distinct_count": len(set(messages))}


run_page_script(check_behaviour)
