"""The web page shows a column's values, and its live tail lists every new line.

Trigger: the column is in an array of objects, and a line's time is an hour ahead. The control has one object and a past time.
"""

# Expected failure: always

from typing import Any

from web_page_support import WebPage, format_timestamp, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[Any, Any]:
    item = {"name": "widget"}
    web.write_lines(
        [{"@timestamp": format_timestamp(60), "message": "first", "items": item if is_control else [item]}]
    )
    web.open_search(1, "column=items.name&live=true")
    actual = {"column value": "widget" in web.page.locator("#lines .column").inner_text()}
    web.write_lines(
        [{"@timestamp": format_timestamp(1 if is_control else -3600), "message": "second"}],
        id_prefix="second",
    )
    web.wait_for_poll()
    actual["second line"] = "second" in web.list_messages()
    return dict.fromkeys(actual, True), actual


run_page_script(check_behaviour)
