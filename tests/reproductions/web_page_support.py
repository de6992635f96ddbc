"""Opens the web page of a local cluster in Chromium, which must be on PATH."""

import json
import shutil
import signal
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Any

from playwright.sync_api import Download, Locator, Page, expect, sync_playwright

from local_cluster import LocalCluster, send_request, send_with_retries
from script_support import run_script

# The timeout of a step that must succeed with and without the bug. Exceeding it is a harness failure.
HARNESS_TIMEOUT_SECONDS = 120
# The timeout of a condition that stays false while the bug is open.
ASSERTION_TIMEOUT_SECONDS = 15
POLL_INTERVAL_MS = 100


def format_timestamp(seconds_ago: float = 0) -> str:
    return (datetime.now(UTC) - timedelta(seconds=seconds_ago)).isoformat(timespec="milliseconds")


@dataclass
class WebPage:
    cluster: LocalCluster
    page: Page
    # The port of the searcher, which serves the page.
    port: int

    def create_index(self, index: str, properties: dict[str, Any]) -> None:
        response = send_with_retries(self.port, "PUT", f"/{index}", {"mappings": {"properties": properties}})
        # A retry after a lost response finds the index.
        assert response.status == 200 or "already_exists" in str(response.body), response.body

    def write_lines(self, lines: Iterable[object], index: str = "logs", id_prefix: str = "") -> None:
        """A `str` is sent as JSON text. Line N has the id `id_prefix` + N, so a retry adds no duplicate."""
        body = "".join(
            f'{{"index":{{"_id":"{id_prefix}{number}"}}}}\n{line if isinstance(line, str) else json.dumps(line)}\n'
            for number, line in enumerate(lines)
        ).encode()
        deadline = time.monotonic() + HARNESS_TIMEOUT_SECONDS
        while True:
            response = send_request(self.port, "POST", f"/{index}/_bulk?refresh=true", body, timeout=60)
            if response.status == 200 and not response.body["errors"]:
                return
            assert time.monotonic() < deadline, f"_bulk returned {response.status}: {response.body}"
            time.sleep(0.2)

    def pause_nodes(self, role: str) -> None:
        for node in self.cluster.list_running_nodes(role):
            node.process.send_signal(signal.SIGSTOP)

    def wait_until(self, predicate: Callable[[], object], timeout: float = ASSERTION_TIMEOUT_SECONDS) -> bool:
        """Returns whether `predicate` became true. Unlike `time.sleep`, it lets Playwright's handlers run."""
        deadline = time.monotonic() + timeout
        while not predicate():
            if time.monotonic() > deadline:
                return False
            self.page.wait_for_timeout(POLL_INTERVAL_MS)
        return True

    def require_condition(self, predicate: Callable[[], object], description: str) -> None:
        if not self.wait_until(predicate, HARNESS_TIMEOUT_SECONDS):
            raise TimeoutError(f"Timed out waiting for {description}. Notices: {self.get_notices()!r}")

    def open_url(self, fragment: str) -> None:
        """Loads a new document, even if only the fragment differs from the current URL."""
        self.page.goto("about:blank")
        self.page.goto(f"http://127.0.0.1:{self.port}/_ui#{fragment}")

    def wait_for_results(self) -> None:
        expect(self.page.locator("#results")).to_have_attribute("aria-busy", "false")

    def open_search(self, line_count: int, parameters: str = "", index: str = "logs") -> None:
        """Reloads the page until it lists `line_count` lines, since a search can fail under load."""

        def load_results() -> bool:
            self.open_url(f"index={index}&{parameters}")
            self.wait_for_results()
            return len(self.list_messages()) == line_count

        self.require_condition(load_results, f"{line_count} lines of {index}")

    def submit_query(self, query: str) -> None:
        self.page.locator("#query").fill(query)
        self.page.locator("#query").press("Enter")
        self.wait_for_results()

    def list_messages(self) -> list[str]:
        return self.page.locator("#lines .message:visible").all_text_contents()

    def get_notices(self) -> str:
        """Returns the visible text of the banner, the hints and the gap marks."""
        notices = self.page.locator("[role=alert]:visible, #hints:visible, #lines > .gap:visible")
        return " ".join(notices.all_text_contents()).strip()

    def expand_line(self, message: str) -> Locator:
        line = self.page.locator("#lines > .line", has=self.page.get_by_text(message, exact=True))
        line.locator("summary").click()
        line.locator("table").wait_for()
        return line

    def export_lines(self, file_format: str) -> str | None:
        """Returns the saved text, or None if the page reports an error. `file_format` is ndjson or csv."""
        downloads: list[Download] = []
        self.page.once("download", lambda download: downloads.append(download))
        self.page.locator(f"#export-{file_format}").click()
        error = self.page.locator("[role=alert].error:visible")
        self.require_condition(lambda: downloads or error.count(), "a download or an error")
        return downloads[0].path().read_text(encoding="utf-8-sig") if downloads else None

    def start_tail(self) -> list[dict[str, str]]:
        """Returns 150 lines, oldest first, once the live tail lists them. One poll returns at most 100."""
        self.write_lines([{"@timestamp": format_timestamp(6), "message": "first"}])
        self.open_search(1, "live=true")
        # 30 lines a second, over the last 5 s.
        lines = [
            {"@timestamp": format_timestamp(5 - number / 30), "message": f"line {number}"}
            for number in range(150)
        ]
        for start_index in (0, 75):
            batch = lines[start_index : start_index + 75]
            self.write_lines(batch, id_prefix=f"{start_index}-")
            self.wait_for_messages({line["message"] for line in batch})
        return lines

    def wait_for_messages(self, messages: set[str]) -> None:
        self.require_condition(lambda: messages <= set(self.list_messages()), f"the lines {sorted(messages)}")

    def wait_for_poll(self) -> None:
        """Returns after the live tail has rendered a poll that started after this call."""
        self.write_lines([{"@timestamp": format_timestamp(), "message": "marker"}], id_prefix="marker")
        self.wait_for_messages({"marker"})


def run_page_script(check_behaviour: Callable[[WebPage, bool], tuple[Any, Any]]) -> None:
    """`check_behaviour(web, is_control)` returns (expected, actual), which must be equal."""

    def check_in_browser(is_control: bool) -> tuple[Any, Any]:
        executable = shutil.which("chromium")
        assert executable, "chromium is not on PATH"
        expect.set_options(timeout=HARNESS_TIMEOUT_SECONDS * 1000)
        with (
            LocalCluster() as cluster,
            sync_playwright() as playwright,
            playwright.chromium.launch(executable_path=executable) as browser,
        ):
            page = browser.new_page()
            page.set_default_timeout(HARNESS_TIMEOUT_SECONDS * 1000)
            web = WebPage(cluster, page, cluster.list_running_nodes("searcher")[0].port)
            result = check_behaviour(web, is_control)
            # A route handler that runs while the browser closes would raise an exception.
            page.unroute_all(behavior="ignoreErrors")
            return result

    run_script(check_in_browser)
