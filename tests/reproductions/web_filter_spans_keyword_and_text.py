"""The web page's `+` selects a value in every index, also if only some have the field's `.keyword`.

Trigger: one index declares `host` as `keyword`, and it is undeclared in another.

With --control it is undeclared in both.
"""

from local_cluster import send_with_retries
from web_page_support import WebPage, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    properties = {} if is_control else {"host": {"type": "keyword"}}
    response = send_with_retries(web.port, "PUT", "/audit", {"mappings": {"properties": properties}})
    assert response.status == 200, response.body
    document = {"message": "third", "host": "web-1"}
    response = send_with_retries(web.port, "POST", "/audit/_doc?refresh=true", document)
    assert response.status == 201, response.body
    web.write_lines([{"message": "first", "host": "web-1"}, {"message": "second", "host": "web-1-canary"}])
    web.open_search(3, index="*")
    web.expand_line("first").get_by_label("Only host").click(timeout=15_000)
    web.page.locator(".chip, [role=alert]:visible").first.wait_for()
    web.wait_for_results()
    return (["first", "third"], ""), (sorted(web.list_messages()), web.get_notices())


run_page_script(check_behaviour)
