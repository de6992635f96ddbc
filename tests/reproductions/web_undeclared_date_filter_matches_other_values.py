"""The web page's `+` and `−` on a date filter on that value only, also if the field is undeclared.

Trigger: the index has no mapping, and the value has no milliseconds, or no time of day. `−` then hides other lines.

With --control the field is declared as a date.
"""

from web_page_support import WebPage, run_page_script

DATES = {"second": "2026-01-02T03:04:05Z", "millisecond": "2026-01-02T03:04:05.001Z", "day": "2026-01-02"}


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    web.create_index("logs", {"due": {"type": "date"}} if is_control else {})
    web.write_lines({"message": message, "due": date} for message, date in DATES.items())
    actual = {}
    for action, message in [("Exclude", "second"), ("Only", "day")]:
        web.open_search(len(DATES))
        web.expand_line(message).get_by_label(f"{action} due").click()
        web.page.locator(".chip, [role=alert]:visible").first.wait_for()
        web.wait_for_results()
        actual[action] = sorted(web.list_messages())
    return {"Exclude": ["day", "millisecond"], "Only": ["day"]}, actual


run_page_script(check_behaviour)
