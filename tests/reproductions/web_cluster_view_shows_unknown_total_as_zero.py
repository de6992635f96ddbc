"""The web page's cluster view does not show an unknown line count as 0.

Trigger: the view is opened while the indexer is paused with SIGSTOP.

With --control the indexer is not paused.
"""

from web_page_support import WebPage, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    web.write_lines({"message": str(number)} for number in range(50))
    if not is_control:
        web.pause_nodes("indexer")
    web.open_url("view=cluster")
    tile = web.page.locator("#tiles .card", has=web.page.get_by_role("heading", name="Lines", exact=True))
    web.wait_until(tile.count, 25)
    values = tile.locator("b").all_text_contents()
    return "50 or unknown", next(
        (value for value in values if value.isdigit() and value != "50"), "50 or unknown"
    )


run_page_script(check_behaviour)
