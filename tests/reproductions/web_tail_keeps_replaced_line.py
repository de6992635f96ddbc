"""The web page's live tail shows the current text of each listed line.

Trigger: a line below the 100 newest is overwritten with the same timestamp, so no count changes.

With --control the line is among the newest.
"""

from web_page_support import WebPage, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    lines = web.start_tail()
    index = 75 if is_control else 0
    web.write_lines([lines[index] | {"message": "corrected"}], id_prefix=f"{index}-")
    web.wait_for_poll()
    web.wait_until(lambda: "corrected" in web.list_messages())
    return {"corrected"}, {"corrected", lines[index]["message"]} & set(web.list_messages())


run_page_script(check_behaviour)
