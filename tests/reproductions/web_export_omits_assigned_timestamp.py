"""The web page's export has the time that the page shows for a line.

Trigger: the line was written without `@timestamp`.

With --control the line has its own `@timestamp`.
"""

from web_page_support import WebPage, format_timestamp, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    web.write_lines([{"message": "exported"} | ({"@timestamp": format_timestamp(5)} if is_control else {})])
    web.open_search(1)
    time_of_day = web.page.locator("#lines time").inner_text().split()[1][:8]
    formats = ["ndjson", "csv"]
    return formats, [name for name in formats if time_of_day in (web.export_lines(name) or "")]


run_page_script(check_behaviour)
