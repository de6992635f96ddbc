"""The web page's export has every value of a line.

Trigger: a line has both `"a.b"` and `"a":{"b":…}`, or repeats a key.

With --control the keys are distinct.
"""

from web_page_support import WebPage, run_page_script

LINES = ['{"a.b":"dotted","a":{"b":"nested"}}', '{"tag":"earlier","tag":"later"}']
CONTROL_LINES = ['{"a.c":"dotted","a":{"b":"nested"}}', '{"tag":"earlier","label":"later"}']
VALUES = ["dotted", "nested", "earlier", "later"]


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    web.write_lines(CONTROL_LINES if is_control else LINES)
    web.open_search(len(LINES))
    texts = {name: web.export_lines(name) or "" for name in ("ndjson", "csv")}
    actual = {name: [value for value in VALUES if value in text] for name, text in texts.items()}
    return dict.fromkeys(texts, VALUES), actual


run_page_script(check_behaviour)
