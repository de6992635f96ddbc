"""The patterns of the web page count every line.

Trigger: `log` is an object, as in ECS, or a line has no message. The control has neither.
"""

# Expected failure: always

from typing import Any

from web_page_support import WebPage, format_timestamp, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[Any, Any]:
    line = {"@timestamp": format_timestamp(60), "message": "hello"}
    lines_by_index = {
        "ecs": [{**line, "other" if is_control else "log": {"level": "info"}}] * 2,
        "unnamed": [line, line if is_control else {"@timestamp": line["@timestamp"], "status": 200}],
    }
    line_counts = {}
    for index, lines in lines_by_index.items():
        web.write_lines(lines, index)
        web.open_url(f"view=patterns&index={index}")
        web.wait_for_results()
        line_counts[index] = sum(map(int, web.page.locator("#analysis td:nth-child(2)").all_text_contents()))
        print(f"{index}: {web.get_notices()!r}")
    return dict.fromkeys(lines_by_index, 2), line_counts


run_page_script(check_behaviour)
