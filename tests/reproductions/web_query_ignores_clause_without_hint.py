"""The web page applies each clause of a query or shows a hint.

Trigger: `OR` follows an implicit `AND`, or a negated phrase has no tokens.

With --control the queries use parentheses and the keyword field.
"""

from web_page_support import WebPage, run_page_script

LINES = [
    {"message": "payments failed", "level": "ERROR", "status": 404, "user": "alice"},
    {"message": "payments accepted", "level": "INFO", "status": 404, "user": "-"},
]
QUERIES = ["payments level:ERROR OR level:WARN", 'status:404 AND NOT user:"-"']
CONTROL_QUERIES = ["payments (level:ERROR OR level:WARN)", 'status:404 AND NOT user.keyword:"-"']


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    web.write_lines(LINES)
    web.open_search(len(LINES))
    misapplied_queries = []
    for query in CONTROL_QUERIES if is_control else QUERIES:
        web.submit_query(query)
        if not web.wait_until(lambda: web.list_messages() == ["payments failed"] or web.get_notices(), 3):
            misapplied_queries.append(query)
    return [], misapplied_queries


run_page_script(check_behaviour)
