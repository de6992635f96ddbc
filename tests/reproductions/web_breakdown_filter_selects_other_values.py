"""The `+` of a value in the web page's field list selects the lines that the list counts (docs/operations.md).

Trigger: the value is a placeholder among numbers, as nginx's `"-"`, or a date of an undeclared field.
Cause: `createBreakdown` in dunlin-api/web/fields.js filtered with `match_phrase` on the bare field, where `"-"` has no
token and a date is a whole second.
With --control the selected values are a number and a date with milliseconds.
"""

# Duration: 10 s

from web_page_support import WebPage, run_page_script

LINES = [
    {"message": "first", "upstream_status": "-", "started": "2026-01-02T03:04:05Z"},
    {"message": "second", "upstream_status": 200, "started": "2026-01-02T03:04:05.250Z"},
    {"message": "third", "upstream_status": 502, "started": "2026-01-02T03:04:05.750Z"},
]


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    web.write_lines(LINES)
    line = LINES[1 if is_control else 0]
    other_messages = sorted(other["message"] for other in LINES if other is not line)
    expected, actual = {}, {}
    for field in ("upstream_status", "started"):
        for action, messages in (("Only", [line["message"]]), ("Exclude", other_messages)):
            web.open_search(len(LINES))
            web.page.locator("#fields").get_by_role("button", name=field, exact=True).click()
            row = web.page.locator(".term", has=web.page.get_by_text(str(line[field]), exact=True))
            row.get_by_label(f"{action} {field}").click()
            web.page.locator(".chip, [role=alert]:visible").first.wait_for()
            web.wait_for_results()
            expected[f"{action} {field}"] = messages
            actual[f"{action} {field}"] = sorted(web.list_messages())
            print(f"{action} {field}: notices {web.get_notices()!r}")
    web.open_search(len(LINES))
    web.expand_line(line["message"]).get_by_label("Only upstream_status").click()
    web.page.locator(".chip, [role=alert]:visible").first.wait_for()
    web.wait_for_results()
    expected["expanded line"], actual["expanded line"] = [line["message"]], web.list_messages()
    return expected, actual


run_page_script(check_behaviour)
