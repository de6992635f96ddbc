"""A key that may read an alias can use `--context`, "Show surrounding lines" and a line's filter buttons (L11).

Trigger: the key names only the alias, which "gives access to its indexes" (docs/api.md). All three get a 403, and
the command does not print the match either.

With --control the key's pattern also matches the index.
"""

import shutil

from playwright.sync_api import sync_playwright

from clients_support import run_command
from guards_support import ADMINISTRATOR, SecuredCluster, require_success
from script_support import run_script
from web_page_support import WebPage, format_timestamp


def check_behaviour(is_control: bool) -> tuple[object, object]:
    with (
        SecuredCluster() as cluster,
        sync_playwright() as playwright,
        playwright.chromium.launch(executable_path=shutil.which("chromium")) as browser,
    ):
        port = cluster.get_port("searcher")
        require_success(port, ADMINISTRATOR, "PUT", "/logs-000001", {"aliases": {"logs": {}}})
        for number in range(3):
            line = {"@timestamp": format_timestamp(60 - number), "message": f"line{number}", "host": "a"}
            require_success(port, ADMINISTRATOR, "PUT", f"/logs/_doc/{number}?refresh=true", line)
        _, authorization = cluster.create_key("reader", "logs*" if is_control else "logs", ["read"])
        key_argument = f"--api-key={authorization.split()[1]}"
        result = run_command(port, "search", "line1", "--index=logs", "--context=1", "--json", key_argument)
        actual = {"command": len(result.stdout.splitlines()) or result.stderr}
        web = WebPage(cluster, browser.new_page(extra_http_headers={"Authorization": authorization}), port)
        web.open_search(3)
        web.expand_line("line1").get_by_text("Show surrounding lines").click()
        web.page.locator(".context, [role=alert]:visible").first.wait_for()
        actual["page context"] = web.get_notices() or web.page.locator(".context .line").count()
        web.open_search(3)
        web.expand_line("line1").get_by_label("Only message").click()
        web.page.locator(".chip, [role=alert]:visible").first.wait_for()
        web.wait_for_results()
        actual["page filter"] = web.get_notices() or len(web.list_messages())
        return {"command": 3, "page context": 3, "page filter": 1}, actual


run_script(check_behaviour)
