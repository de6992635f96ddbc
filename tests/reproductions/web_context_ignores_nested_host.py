"""The web page's surrounding lines are from the line's own host or pod (L11).

Trigger: the writer is in `attributes.host.name` (an OTLP record attribute), `meta.hostname` or
`resource.labels.pod_name`.
The control uses `host.name`. Beside a pod, a nested host must select nothing.
"""

from web_page_support import WebPage, format_timestamp, run_page_script

ORIGIN_FIELDS = ["attributes.host.name", "meta.hostname", "resource.labels.pod_name"]


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    other_writer_counts = {}
    for field in ["host.name"] if is_control else ORIGIN_FIELDS:
        lines = [
            {
                "@timestamp": format_timestamp(200 - number),
                "message": f"step {number}",
                field: f"web-{number % 2}",
            }
            for number in range(100)
        ]
        web.write_lines(lines, field)
        web.open_search(1, "q=message:50", field)
        web.expand_line("step 50").get_by_role("button", name="Show surrounding lines").click()
        web.page.locator(".context .message").first.wait_for()
        messages = web.page.locator(".context .message").all_text_contents()
        other_writer_counts[field] = sum(int(message.removeprefix("step ")) % 2 for message in messages)
    lines = [
        {
            "@timestamp": format_timestamp(9 - number),
            "message": f"step {number}",
            "pod": "a",
            "nginx.host": f"shop-{number}",
        }
        for number in range(3)
    ]
    web.write_lines(lines, "sites")
    web.open_search(1, "q=message:1", "sites")
    web.expand_line("step 1").get_by_role("button", name="Show surrounding lines").click()
    web.page.locator(".context .message").first.wait_for()
    pod_line_count = web.page.locator(".context .message").count()
    return (dict.fromkeys(other_writer_counts, 0), 3), (other_writer_counts, pod_line_count)


run_page_script(check_behaviour)
