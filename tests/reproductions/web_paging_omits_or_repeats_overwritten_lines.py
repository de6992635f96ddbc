"""The web page's "Show more lines" lists each line once, or reports an error.

Trigger: the same 300 ids are written again after the first page.

With --control nothing is written after the first page.
"""

from web_page_support import WebPage, format_timestamp, run_page_script

LINE_COUNT = 300


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    timestamp = format_timestamp(60)
    lines = [{"@timestamp": timestamp, "message": str(number)} for number in range(LINE_COUNT)]
    web.write_lines(lines)
    web.open_search(100, "oldest=true")
    if not is_control:
        web.write_lines(lines)
    button = web.page.locator("#more")
    while button.is_visible() and not web.get_notices():
        button.click()
        web.require_condition(button.is_enabled, "the next page")
    if web.get_notices():
        return "every line" if is_control else "an error", "an error"
    messages = web.list_messages()
    expected = {"line_count": LINE_COUNT, "distinct_count": LINE_COUNT}
    return expected, {"line_count": len(messages), "distinct_count": len(set(messages))}


run_page_script(check_behaviour)
