"""An expanded line of the web page shows each number as it is stored.

Trigger: a number has a trailing zero or exceeds the precision or range of a double.

With --control a double represents each number exactly.
"""

from web_page_support import WebPage, run_page_script

NUMBERS = {"ratio": "1.10", "seconds": "1799401808.123456789", "huge": "1e400", "ids": "[9007199254740993,1]"}
CONTROL_NUMBERS = {"ratio": "1.5", "ids": "[2,1]"}


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    expected = CONTROL_NUMBERS if is_control else NUMBERS
    members = ",".join(f'"{name}":{text}' for name, text in expected.items())
    web.write_lines([f'{{"message":"numbers",{members}}}'])
    web.open_search(1)
    rows = web.expand_line("numbers").locator("tr")
    actual = {
        name: "".join(
            rows.filter(has=web.page.get_by_text(name, exact=True)).locator("td").last.inner_text().split()
        )
        for name in expected
    }
    return expected, actual


run_page_script(check_behaviour)
