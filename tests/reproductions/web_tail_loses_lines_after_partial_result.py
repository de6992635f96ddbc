"""After a partial result, the web page's live tail restores the lines that it listed or marks the gap.

Trigger: with 150 lines listed, a poll returns 40 hits and a failed shard. The script rewrites the response.

With --control the partial response keeps all of its hits.
"""

from playwright.sync_api import Route

from web_page_support import WebPage, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    messages = {line["message"] for line in web.start_tail()}
    partial_urls: list[str] = []
    is_partial = True

    def return_partial_result(route: Route) -> None:
        if not is_partial:
            return route.continue_()
        response = route.fetch(timeout=0)
        body = response.json()
        if response.ok:
            body["_shards"] |= {"failed": 1, "failures": [{"reason": {"reason": "shard unavailable"}}]}
            body["hits"]["hits"] = body["hits"]["hits"][: None if is_control else 40]
            partial_urls.append(route.request.url)
        route.fulfill(status=response.status, json=body)

    web.page.route("**/_search*", return_partial_result)
    web.require_condition(lambda: partial_urls, "a partial response")
    is_partial = False
    web.wait_for_poll()
    gap_marks = web.page.locator("#lines > .gap")
    is_reported = web.wait_until(lambda: messages <= set(web.list_messages()) or gap_marks.count())
    missing_count = 0 if is_reported else len(messages - set(web.list_messages()))
    return "0 lines missing without a mark", f"{missing_count} lines missing without a mark"


run_page_script(check_behaviour)
