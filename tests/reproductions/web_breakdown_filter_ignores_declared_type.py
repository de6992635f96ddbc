"""The `+` of a value in the web page's field list selects the lines that the list counts (docs/operations.md).

Trigger: the field is a `date_nanos`, an `epoch_second` with fractions, or a `keyword` in only one of two indexes.
Cause: a filter was one `match_phrase` on the bucket's label. The bucket of a declared date is a range of one millisecond,
and on the bare field `"-"` matches only in the index that declares a `keyword`.
With --control the dates have no finer digits than their labels, and the placeholder is `n/a`.
"""

# Duration: 10 s

from web_page_support import WebPage, run_page_script

PROPERTIES = {
    "nanoseconds": {"type": "date_nanos"},
    "seconds": {"type": "date", "format": "epoch_second"},
    "upstream_status": {"type": "keyword"},
}


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    placeholder = "n/a" if is_control else "-"
    labels = {
        "nanoseconds": "2026-01-02T03:04:05.123Z" if is_control else "2026-01-02T03:04:05.123456Z",
        "seconds": "1700000000",
        "upstream_status": placeholder,
    }
    web.create_index("logs-declared", PROPERTIES)
    lines = [labels, {"nanoseconds": "2026-01-02T03:04:05.123457Z", "seconds": "1700000000.251"}]
    web.write_lines([labels, {"seconds": "1700000001"}] if is_control else lines, "logs-declared")
    web.write_lines([{"upstream_status": placeholder}, {"upstream_status": 200}], "logs-undeclared")
    actual = {}
    for field, label in labels.items():
        web.open_search(4, index="logs-*")
        web.page.locator("#fields").get_by_role("button", name=field, exact=True).click()
        web.page.get_by_label(f"Only {field}.keyword: {label}", exact=True).click()
        web.page.locator(".chip").wait_for()
        web.wait_for_results()
        actual[field] = len(web.list_messages())
    return {"nanoseconds": 1, "seconds": 1, "upstream_status": 2}, actual


run_page_script(check_behaviour)
