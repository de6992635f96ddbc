"""The web page's "Zoom out" widens the time range, whatever the browser's clock says.

Trigger: the browser's clock is 2 h ahead of the server's.

With --control the clocks agree.
"""

from datetime import UTC, datetime, timedelta

from web_page_support import WebPage, format_timestamp, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    web.write_lines({"@timestamp": format_timestamp(60 * age), "message": f"{age} min"} for age in (5, 70))
    web.page.clock.set_system_time(datetime.now(UTC) + timedelta(hours=0 if is_control else 2))
    web.open_search(1, "from=now-1h&to=now")
    web.page.locator("#zoom-out").click()
    web.wait_until(lambda: len(web.list_messages()) == 2, 5)
    web.wait_for_results()
    return (["5 min", "70 min"], ""), (web.list_messages(), web.get_notices())


run_page_script(check_behaviour)
