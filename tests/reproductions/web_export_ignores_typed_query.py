"""The web page's export matches the query that its input shows.

Trigger: a query is typed and not submitted before the export.

With --control the query is submitted.
"""

from web_page_support import WebPage, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    messages = ["alpha", "beta"]
    web.write_lines({"message": message} for message in messages)
    web.open_search(1, "q=alpha")
    web.page.locator("#query").fill("beta")
    if is_control:
        web.submit_query("beta")
    is_disabled = web.page.locator("#export-ndjson").is_disabled()
    text = None if is_disabled else web.export_lines("ndjson")
    if text is None or web.get_notices():
        return "a file" if is_control else "refused or explained", "refused or explained"
    return [web.page.locator("#query").input_value()], [message for message in messages if message in text]


run_page_script(check_behaviour)
