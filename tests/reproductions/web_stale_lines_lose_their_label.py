"""The web page labels stale lines for as long as it lists them.

Trigger: "Show more lines" fails during the outage, and a field is opened after it. The control presses neither.
"""

# Expected failure: always

from typing import Any

from playwright.sync_api import Route

from web_page_support import WebPage, format_timestamp, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[Any, Any]:
    web.write_lines([{"@timestamp": format_timestamp(60), "message": "hello", "service": "shop"}] * 150)
    web.open_search(100, "stale=true")

    # The mock adds what a searcher reports for a stale shard, and refuses a point in time as it does in an outage.
    def label_response(route: Route) -> None:
        response = route.fetch()
        body = response.json()
        body["_shards"] |= {"failed": 1, "failures": [{"reason": {"reason": "stale", "age_ms": 5000}}]}
        route.fulfill(response=response, json=body)

    web.page.route("**/_search?*", label_response)
    web.page.route("**/_pit?*", lambda route: route.fulfill(status=503, json={"error": {"reason": "outage"}}))
    web.open_search(100, "stale=true")
    assert "Stale" in web.get_notices(), web.get_notices()
    if not is_control:
        web.page.locator("#more").click()
        web.require_condition(lambda: "503" in web.get_notices(), "the error of the next page")
    print(f"notices: {web.get_notices()!r}")
    return True, "Stale" in web.get_notices()


run_page_script(check_behaviour)
