"""The web page's surrounding lines are from the line's own host, pod and container (L11).

Trigger: the writers share a flattened field or a `uid`, and differ in a field of a higher rank.
With --control the lines lack the shared field.
"""

from web_page_support import WebPage, format_timestamp, run_page_script

WRITER_FIELDS_BY_SHARED_FIELD = {
    "kubernetes_container_name": "container_id",
    "syslog_host": "meta.host",
    "log_host": "host_id",
    "container.uid": "meta.host",
}


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    actual = {}
    for shared_field, writer_field in WRITER_FIELDS_BY_SHARED_FIELD.items():
        lines = [
            {
                "@timestamp": format_timestamp(9 - number),
                "message": f"step {number}",
                writer_field: "ab"[number % 2],
                "remote_host": f"client{number}",
                "upstream_host": f"server{number}",
                **({} if is_control else {shared_field: "shared"}),
            }
            for number in range(5)
        ]
        web.write_lines(lines, shared_field)
        web.open_search(1, "q=message:2", shared_field)
        web.expand_line("step 2").get_by_role("button", name="Show surrounding lines").click()
        web.page.locator(".context .message").first.wait_for()
        actual[shared_field] = web.page.locator(".context .message").all_text_contents()
    return {field: ["step 0", "step 2", "step 4"] for field in actual}, actual


run_page_script(check_behaviour)
