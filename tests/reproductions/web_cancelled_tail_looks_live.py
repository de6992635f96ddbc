"""Cancelling a live tail's first search turns the tail off.

Trigger: that search gets no response until "Cancel" is pressed. The control presses "Live tail" instead.
"""

# Expected failure: always

from typing import Any

from web_page_support import WebPage, format_timestamp, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[Any, Any]:
    web.write_lines([{"@timestamp": format_timestamp(60), "message": "first"}])
    web.page.route("**/_search*", lambda route: None)
    web.open_url("index=logs&live=true")
    web.page.locator("#live" if is_control else "#cancel").click()
    return "false", web.page.locator("#live").get_attribute("aria-pressed")


run_page_script(check_behaviour)
