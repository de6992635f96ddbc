"""The histogram of the web page counts a line of Python's `logging.ERROR` as an error.

Trigger: `level` is the number 40, beside `levelname`. In the control it is `ERROR`.
"""

# Expected failure: always

import re
from typing import Any

from web_page_support import WebPage, format_timestamp, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[Any, Any]:
    line = {"@timestamp": format_timestamp(60), "level": "ERROR" if is_control else 40, "levelname": "ERROR"}
    web.write_lines([line])
    web.open_search(1)
    tooltips = " ".join(web.page.locator("#histogram .bar title").all_text_contents())
    return 1, sum(map(int, re.findall(r"(\d+) errors", tooltips)))


run_page_script(check_behaviour)
