"""The web page lists its matches beside any line that the server accepts (W18, L14).

Trigger: one match has a string of 5 million JSON escapes, which is 10 MB. The page then lists no line, and reports
"Maximum call stack size exceeded".

With --control the string has the same size and no escape.
"""

from web_page_support import WebPage, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    payload = ("a " if is_control else '"') * 5_000_000
    web.write_lines([{"message": "small"}, {"message": "large", "payload": payload}])
    web.open_url("index=logs")
    web.wait_for_results()
    return 2, len(web.list_messages()) or web.get_notices()


run_page_script(check_behaviour)
