"""The web page lists a line with its `message` and `level`.

Trigger: an empty `log` and a numeric `severity` precede them in the line.

With --control `message` and `level` come first.
"""

from web_page_support import WebPage, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    primary, secondary = {"message": "disk full", "level": "ERROR"}, {"log": "", "severity": 6}
    web.write_lines([primary | secondary if is_control else secondary | primary])
    web.open_url("index=logs")
    web.wait_for_results()
    return ["ERROR", "disk full"], web.page.locator(".line :is(.level, .message)").all_text_contents()


run_page_script(check_behaviour)
