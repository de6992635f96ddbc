"""The web page lists the lines of a valid query (docs/operations.md, The web page).

Trigger: one index has a `level` field, and another has `dynamic: false`. The default view, whose index is `*`,
then shows only a 400 for every query. The same occurs for one index whose `level` has a `normalizer` or a
`null_value`, or whose `service` is `flattened`.

With --control the second index has no mapping, and `level` has no normalizer.
"""

from local_cluster import send_with_retries
from web_page_support import WebPage, format_timestamp, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    line = {"@timestamp": format_timestamp(60), "level": "error", "message": "card declined"}
    static_mapping = {"dynamic": False, "properties": {"message": {"type": "text"}}}
    send_with_retries(web.port, "PUT", "/audit", {"mappings": {} if is_control else static_mapping})
    level_options = {} if is_control else {"normalizer": "lowercase"}
    web.create_index("normalized", {"level": {"type": "keyword", **level_options}})
    for index in ("logs", "audit", "normalized"):
        web.write_lines([line], index)
    actual = {}
    for index in ("*", "normalized"):
        web.open_url(f"index={index}")
        web.wait_for_results()
        actual[index] = len(web.list_messages()) or web.get_notices()
    return {"*": 3, "normalized": 1}, actual


run_page_script(check_behaviour)
