"""The web page does not report that a field is missing while it lists matches on that field.

Trigger: the field is first written within 30 s after the page fetched the list of fields.

With --control the field is written before the page loads.
"""

from web_page_support import WebPage, run_page_script


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    web.write_lines([{"message": "first"} | ({"region": "south"} if is_control else {})])
    web.open_search(1)
    web.write_lines([{"message": "second", "region": "north"}], id_prefix="new")
    web.submit_query("region:north OR region:east")
    return (["second"], ""), (web.list_messages(), web.get_notices())


run_page_script(check_behaviour)
