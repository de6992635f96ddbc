"""The web page's `+` adds a filter whatever the mappings of the other searched indexes are.

Trigger: another index of the expression has `dynamic: false`, so it refuses an aggregation on the field, although a
`term` on `_index` excludes it.

With --control the other index has the default mapping.
"""

from local_cluster import send_with_retries
from web_page_support import WebPage, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    response = send_with_retries(web.port, "PUT", "/audit", {"mappings": {"dynamic": is_control}})
    assert response.status == 200, response.body
    web.write_lines([{"message": "first", "host": "web-1"}, {"message": "second", "host": "web-2"}])
    web.open_search(2, index="*")
    web.expand_line("first").get_by_label("Only host").click(timeout=15_000)
    web.page.locator(".chip, [role=alert]:visible").first.wait_for()
    web.wait_for_results()
    return (["first"], ""), (web.list_messages(), web.get_notices())


run_page_script(check_behaviour)
