"""The web page's surrounding lines are the 20 neighbours from the line's own host.

Trigger: a line also has `db.host`, its `host` is a `text` field, or only `host.id` or `container_id` names
its origin.

With --control each line has only a `host` with the default mapping.
"""

from web_page_support import WebPage, format_timestamp, run_page_script

HOSTS = ["web-1", "web-1-canary"]
ORIGIN_FIELDS = {"db-host": "host", "text-host": "host", "host-id": "host.id", "container-id": "container_id"}


def check_behaviour(web: WebPage, is_control: bool) -> tuple[object, object]:
    expected, actual = {}, {}
    for index, field in ({"logs": "host"} if is_control else ORIGIN_FIELDS).items():
        lines = [
            {
                "@timestamp": format_timestamp(200 - number),
                "message": f"step {number}",
                field: HOSTS[number % 2],
            }
            for number in range(100)
        ]
        if index == "db-host":
            lines[50]["db.host"] = "postgres-1"
        if index == "text-host":
            web.create_index(index, {"host": {"type": "text"}})
        web.write_lines(lines, index)
        web.open_search(1, "q=message:50", index)
        web.expand_line("step 50").get_by_role("button", name="Show surrounding lines").click()
        web.page.locator(".context .message, [role=alert]:visible").first.wait_for()
        messages = web.page.locator(".context .message").all_text_contents()
        expected[index] = list(range(30, 71, 2))
        actual[index] = [int(message.removeprefix("step ")) for message in messages]
    return expected, actual


run_page_script(check_behaviour)
