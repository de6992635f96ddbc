"""The histogram of the web page counts each error line once.

Trigger: 20 other levels are more frequent, or an empty `level` precedes `severity`, or a line has two error levels.
Control: 19 other levels, no empty `level`, and one error level.
"""

import re
from typing import Any

from web_page_support import WebPage, format_timestamp, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[Any, Any]:
    other_lines = [{"level": f"level {number}"} for number in range(19 if is_control else 20)]
    lines_by_index: dict[str, list[dict[str, Any]]] = {
        "rare": [*other_lines, *other_lines, {"level": "error"}],
        "empty": [{"level": None if is_control else "", "severity": "error"}],
        "array": [{"level": ["error"] if is_control else ["error", "fatal"]}],
    }
    timestamp, error_counts = format_timestamp(60), {}
    for index, lines in lines_by_index.items():
        web.write_lines([{**line, "@timestamp": timestamp} for line in lines], index)
        web.open_search(len(lines), index=index)
        tooltips = " ".join(web.page.locator("#histogram .bar title").all_text_contents())
        error_counts[index] = sum(map(int, re.findall(r"(\d+) errors", tooltips)))
    return dict.fromkeys(lines_by_index, 1), error_counts


run_page_script(check_behaviour)
