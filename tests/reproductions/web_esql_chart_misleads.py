"""The chart of the ES|QL view shows the table's measures, and no line across minutes without lines.

Trigger: two bursts 39 minutes apart, a numeric key before the bucket, a numeric key before a string, and `KEEP` after `STATS`.
The control has one burst and string keys, and keeps the order of the columns.
"""

# Expected failure: always

from datetime import UTC, datetime, timedelta
from typing import Any
from urllib.parse import urlencode

from web_page_support import WebPage, run_page_script


def open_esql(web: WebPage, parameters: dict[str, str]) -> None:
    web.open_url(urlencode({"view": "esql", "index": "logs", **parameters}))
    web.page.locator("#analysis table").wait_for()


def check_behaviour(web: WebPage, is_control: bool) -> tuple[Any, Any]:
    line = {"status": "ok" if is_control else 200}
    minutes = [12, 11, 10, 9] if is_control else [50, 49, 10, 9]
    now = datetime.now(UTC).replace(second=0, microsecond=0)
    web.write_lines(
        {**line, "@timestamp": (now - timedelta(minutes=age)).isoformat(), "service": "ab"[age % 2]}
        for age in minutes
    )
    open_esql(web, {})
    commands = web.page.locator("#analysis path").get_attribute("d") or ""
    # An interrupted line has two moves, and one that drops to zero has more points.
    actual = {"gap is shown": is_control or commands.count("M") > 1 or commands.count("L") > 3}
    open_esql(
        web, {"esql": "FROM logs | STATS lines = COUNT(*) BY status, time = BUCKET(@timestamp, 1 minute)"}
    )
    actual["one series"] = web.page.locator("#analysis path").count() == 1
    open_esql(web, {"esql": "FROM logs | STATS lines = COUNT(*) BY status, service"})
    labels = web.page.locator("#analysis .term .value").all_text_contents()
    actual["labels have both keys"] = sorted(labels) == [f"{line['status']}, {name}" for name in "ab"]
    columns = "lines, service" if is_control else "service, lines"
    open_esql(web, {"esql": f"FROM logs | STATS lines = COUNT(*) BY service | KEEP {columns}"})
    actual["chart after KEEP"] = web.page.locator("#analysis .chart").count() == 1
    return dict.fromkeys(actual, True), actual


run_page_script(check_behaviour)
