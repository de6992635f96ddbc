"""The web page exports every match of its search (docs/operations.md).

Trigger: the query text has a range relative to `now`, which other lines enter between the search and the
pages of its export.

With --control the range is absolute.
"""

from urllib.parse import quote

from web_page_support import WebPage, format_timestamp, run_page_script


def compare_line_counts(web: WebPage, is_control: bool) -> tuple[object, object]:
    # More than a page of matches, and then a line every second for 10 minutes.
    ages = [60] * 2_100 + list(range(-600, 0))
    web.write_lines({"@timestamp": format_timestamp(age), "message": "line"} for age in ages)
    query = f'@timestamp:[* TO "{format_timestamp() if is_control else "now"}"]'
    web.open_search(100, f"q={quote(query)}&to={quote(format_timestamp(-3_600))}")
    match_count = int(web.page.locator("#summary").inner_text().split()[0].replace(",", ""))
    web.page.wait_for_timeout(2_000)
    return match_count, len((web.export_lines("ndjson") or "").splitlines())


run_page_script(compare_line_counts)
