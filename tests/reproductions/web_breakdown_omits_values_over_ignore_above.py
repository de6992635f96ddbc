"""The counts of a field's values in the web page include every line that has the field.

Trigger: 3 of 5 lines have a value that is longer than the field's `ignore_above`.

With --control every value is within `ignore_above`.
"""

import re

from web_page_support import WebPage, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    web.create_index("logs", {"service": {"type": "keyword", "ignore_above": 100 if is_control else 10}})
    web.write_lines({"service": name} for name in ["cart"] * 2 + ["payment-gateway-service"] * 3)
    web.open_search(5)
    text = web.page.locator("#fields .breakdown").first.inner_text()
    return 5, sum(map(int, re.findall(r"(?<!\S)\d\b", text)))


run_page_script(check_behaviour)
