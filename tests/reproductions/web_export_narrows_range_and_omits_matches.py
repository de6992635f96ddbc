"""The web page exports every match (L14).

Trigger: `NOT user_id:*`, where `user_id` is a number in an older line and "" in the 150 matches. The page
counts 150 lines, and the export has 0 and claims that they were deleted or changed.

With --control the line with the number is between the matches.
"""

from urllib.parse import quote

from web_page_support import WebPage, format_timestamp, run_page_script

MATCH_COUNT = 150


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    lines = [{"@timestamp": format_timestamp(200 if is_control else 600), "message": "user", "user_id": 42}]
    lines += [
        {"@timestamp": format_timestamp(300 - number), "message": f"anonymous {number}", "user_id": ""}
        for number in range(MATCH_COUNT)
    ]
    web.write_lines(lines)
    web.open_search(100, f"q={quote('NOT user_id:*')}")
    assert web.page.locator("#summary").inner_text().startswith(f"{MATCH_COUNT} lines")
    line_count = len((web.export_lines("ndjson") or "").splitlines())
    return (MATCH_COUNT, ""), (line_count, web.get_notices())


run_page_script(check_behaviour)
