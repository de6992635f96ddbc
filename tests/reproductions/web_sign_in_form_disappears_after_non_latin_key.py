"""After an invalid API key, the web page shows an error and the sign-in form.

Trigger: the key has letters outside Latin-1. The script answers each API request with 401.

With --control the key is ASCII.
"""

import re

from web_page_support import WebPage, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    web.page.route(
        re.compile(r"/_(search|field_caps|security|resolve)"),
        lambda route: route.fulfill(status=401, json={"error": {"reason": "invalid credentials"}}),
    )
    web.open_url("index=logs")
    secret_input = web.page.locator("#secret")
    secret_input.fill("invalid" if is_control else "ключ")
    secret_input.press("Enter")
    web.page.get_by_role("alert").wait_for()
    return "form visible", "form visible" if web.wait_until(secret_input.is_visible, 5) else "form hidden"


run_page_script(check_behaviour)
