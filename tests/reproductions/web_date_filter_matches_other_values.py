"""The web page's `+` and `−` on a date filter on that value only.

Trigger: the value has no milliseconds, or no time of day.

With --control each value has milliseconds.
"""

from web_page_support import WebPage, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    second, day = (
        ("2026-01-02T03:04:05.000Z", "2026-01-02T00:00:00.000Z")
        if is_control
        else ("2026-01-02T03:04:05Z", "2026-01-02")
    )
    dates = {"second": second, "millisecond": "2026-01-02T03:04:05.001Z", "day": day}
    web.create_index("logs", {"due": {"type": "date"}})
    web.write_lines({"message": message, "due": date} for message, date in dates.items())
    actual = {}
    for action, message in [("Exclude", "second"), ("Only", "day")]:
        web.open_search(len(dates))
        web.expand_line(message).get_by_label(f"{action} due").click()
        web.page.locator(".chip, [role=alert]:visible").first.wait_for()
        web.wait_for_results()
        actual[action] = sorted(web.list_messages())
    return {"Exclude": ["day", "millisecond"], "Only": ["day"]}, actual


run_page_script(check_behaviour)
