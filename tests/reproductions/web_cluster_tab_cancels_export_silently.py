"""The web page completes an export or reports that it was cancelled.

Trigger: the cluster view is opened while a request of the export is in flight.

With --control the view does not change.
"""

from playwright.sync_api import Dialog, Download, Route

from web_page_support import WebPage, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    web.write_lines([{"message": "exported"}])
    web.open_search(1)
    pending_routes: list[Route] = []
    events: list[Download | Dialog] = []

    def dismiss_dialog(dialog: Dialog) -> None:
        events.append(dialog)
        dialog.dismiss()

    web.page.on("download", lambda download: events.append(download))
    web.page.on("dialog", dismiss_dialog)
    web.page.route("**/_search*", lambda route: pending_routes.append(route), times=1)
    web.page.locator("#export-csv").click()
    web.require_condition(lambda: pending_routes, "a request of the export")
    if not is_control:
        web.page.locator("#cluster-link").click()
    pending_routes[0].continue_()
    is_reported = web.wait_until(lambda: events or "export" in web.get_notices().lower())
    return "saved or reported", "saved or reported" if is_reported else "cancelled without a message"


run_page_script(check_behaviour)
