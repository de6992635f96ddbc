"""The web page lists no lines for an index name that matches no index.

Trigger: the index is `.` or `..`.

With --control the index is `missing`.
"""

from web_page_support import WebPage, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    web.write_lines([{"message": "from another index"}])
    expected: dict[str, list[str]] = {}
    actual = {}
    for index in ["missing"] if is_control else [".", ".."]:
        web.open_url(f"index={index}")
        web.require_condition(lambda: web.list_messages() or web.get_notices(), "lines or a notice")
        expected[index], actual[index] = [], web.list_messages()
    return expected, actual


run_page_script(check_behaviour)
