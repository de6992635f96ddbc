"""The web page gives the right syntax for a comparison that it searches as text.

Trigger: the query has a match anyway, its value is quoted, or it is in the ES|QL view. The control has none of these.
"""

# Expected failure: always

from typing import Any
from urllib.parse import urlencode

from web_page_support import WebPage, format_timestamp, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[Any, Any]:
    web.write_lines(
        [{"@timestamp": format_timestamp(60), "message": "level=warn", "level": "error", "status": 503}]
    )
    cases = [
        ("logs", "level=error OR status:503", "level:error"),
        ("logs", "level=warn", "level:warn"),
        ("logs", 'level="error"', 'level:"error"'),
        ("esql", "level=error", "level:error"),
    ]
    actual = {}
    for view, query, advice in [("logs", "level=info", "level:info")] if is_control else cases:
        web.open_url(urlencode({"view": view, "index": "logs", "q": query}))
        web.page.locator("#summary strong").wait_for()
        actual[f"{view}: {query}"] = advice in web.get_notices()
    return dict.fromkeys(actual, True), actual


run_page_script(check_behaviour)
