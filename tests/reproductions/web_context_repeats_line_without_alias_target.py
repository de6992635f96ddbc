"""The web page's surrounding lines list each line once, and with no invented time (L11).

Trigger: `@timestamp` is a field alias, and a line lacks its target, so its sort value is null.

With --control the line has the target.
"""

from web_page_support import WebPage, format_timestamp, run_page_script


def compare_contexts(web: WebPage, is_control: bool) -> tuple[object, object]:
    properties = {"time": {"type": "date"}, "@timestamp": {"type": "alias", "path": "time"}}
    web.create_index("logs", properties)
    other_line = {"message": "other"} | ({"time": format_timestamp(9)} if is_control else {})
    web.write_lines([other_line, {"message": "match", "time": format_timestamp(5)}])
    web.open_search(1, "q=match")
    web.expand_line("match").get_by_role("button", name="Show surrounding lines").click()
    messages = web.page.locator(".context .message")
    messages.first.wait_for()
    epoch_count = web.page.locator(".context time", has_text="1970-").count()
    context_messages = messages.all_text_contents()
    # The hint about the newest line must not date it either.
    web.create_index("undated", properties)
    web.write_lines([other_line], "undated")
    web.open_search(0, "q=absent", "undated")
    hint_script = """async () => (await (await import("/_ui/hints.js")).createTimeRangeHint(
        {index: "undated", from: "now-1h", to: "now"}, new AbortController().signal)).textContent"""
    return (["other", "match"], 0, None), (context_messages, epoch_count, web.page.evaluate(hint_script))


run_page_script(compare_contexts)
