"""The web page keeps showing the error of a failed export.

Trigger: the export fails during a live tail. The script answers its requests with 400.

With --control the live tail is off.
"""

import re

from playwright.sync_api import Route

from web_page_support import WebPage, run_page_script

REASON = "injected export failure"
# Only the searches that fill the list accept a partial result.
EXPORT_URL = re.compile(r"/(_pit|_search)(?!.*allow_partial_search_results=true)")


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    web.write_lines([{"message": "first"}])
    web.open_search(1, "" if is_control else "live=true")
    failed_urls: list[str] = []

    def fail_request(route: Route) -> None:
        route.fulfill(status=400, json={"error": {"reason": REASON}})
        failed_urls.append(route.request.url)

    web.page.route(EXPORT_URL, fail_request)
    web.page.locator("#export-csv").click()
    web.require_condition(lambda: failed_urls, "a request of the export")
    error = web.page.get_by_text(REASON).first
    web.wait_until(error.is_visible)
    is_hidden = web.wait_until(error.is_hidden, 5)
    return "error visible", "error hidden" if is_hidden else "error visible"


run_page_script(check_behaviour)
