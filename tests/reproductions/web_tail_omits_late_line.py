"""The web page's live tail shows a late line or marks the gap.

Trigger: a line arrives after more than 100 lines with a later timestamp.

With --control the line has the current time.
"""

from web_page_support import WebPage, format_timestamp, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    lines = web.start_tail()
    timestamp = format_timestamp() if is_control else lines[10]["@timestamp"]
    web.write_lines([{"@timestamp": timestamp, "message": "late"}], id_prefix="late")
    web.wait_for_poll()
    is_reported = web.wait_until(lambda: "late" in web.list_messages() or web.get_notices())
    return "shown or marked", "shown or marked" if is_reported else "omitted without a mark"


run_page_script(check_behaviour)
