"""The web page's live tail keeps its lines unchanged after "Pause".

Trigger: a poll with a new line is in flight when "Pause" is clicked.

With --control the poll in flight has no new line.
"""

from playwright.sync_api import Route

from web_page_support import WebPage, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    web.write_lines([{"message": "first"}])
    web.open_search(1, "live=true")
    pending_routes: list[Route] = []
    web.page.route("**/_search*", lambda route: pending_routes.append(route))
    web.require_condition(lambda: pending_routes, "a poll")
    if not is_control:
        web.write_lines([{"message": "second"}], id_prefix="new")
    web.page.locator("#pause").click()
    pending_routes[0].continue_()
    web.wait_until(lambda: web.list_messages() != ["first"], 5)
    return ["first"], web.list_messages()


run_page_script(check_behaviour)
