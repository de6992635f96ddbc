"""While a search is pending, the web page clears or labels the results of the previous query.

Trigger: the searcher is paused with SIGSTOP, and another query is submitted.

With --control the searcher is not paused.
"""

from web_page_support import WebPage, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    web.write_lines([{"message": "alpha"}, {"message": "beta"}])
    web.open_search(1, "q=alpha")
    results = web.page.locator("#results")
    previous_snapshot = results.aria_snapshot()
    if not is_control:
        web.pause_nodes("searcher")
    web.page.locator("#query").fill("beta")
    web.page.locator("#query").press("Enter")
    is_updated = web.wait_until(lambda: results.aria_snapshot() != previous_snapshot or web.get_notices())
    return "cleared or labelled", "cleared or labelled" if is_updated else f"unchanged: {web.list_messages()}"


run_page_script(check_behaviour)
