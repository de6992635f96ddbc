"""Uses the web page in Chromium, on a cluster that requires credentials."""

import csv
import json
import re
import shutil
import subprocess
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Any
from urllib.parse import quote, urlencode

import pytest
from conftest import DUNLIN_BINARY, start_cluster
from playwright.sync_api import APIRequestContext, Browser, Page, Playwright, Route, expect, sync_playwright

SECRET = "a cluster secret for the web page"
TIMEOUT_MS = 60_000
# The browser resolves it to 127.0.0.1, but does not treat it as a secure origin.
INSECURE_HOST = "dunlin.test"
MARKUP = '<img src=x onerror="alert(1)"><script>alert(2)</script> &amp;'
# Line N is N minutes after START_TIME. Every tenth line is an error.
LINE_COUNT = 120
START_TIME = (datetime.now(UTC) - timedelta(hours=4)).replace(minute=0, second=0, microsecond=0)
TIME_RANGE = f"from={START_TIME:%FT%TZ}&to={START_TIME + timedelta(minutes=LINE_COUNT):%FT%TZ}"


@dataclass
class SecuredCluster:
    url: str
    store_url: str
    administrator: APIRequestContext

    def post_json(self, path: str, body: object) -> Any:
        response = self.administrator.post(self.url + path, data=body)
        assert response.ok, response.text()
        return response.json()

    def write_lines(self, index: str, lines: Iterable[object]) -> None:
        body = "".join(f'{{"create":{{}}}}\n{json.dumps(line)}\n' for line in lines)
        assert not self.post_json(f"/{index}/_bulk?refresh=true", body)["errors"]

    def create_index(self, index: str, properties: dict[str, object]) -> None:
        assert self.administrator.put(f"{self.url}/{index}", data={"mappings": {"properties": properties}}).ok

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [str(DUNLIN_BINARY), *arguments, "--url", self.url]
        environment = {"DUNLIN_CLUSTER_SECRET": SECRET}
        return subprocess.run(command, env=environment, capture_output=True, text=True, check=True)

    def set_store_outage(self, outage: bool) -> None:
        url = self.store_url.removesuffix("/dunlin") + "/_admin/faults"
        assert self.administrator.put(url, data={"outage": outage}).ok


def create_line(number: int) -> dict[str, object]:
    timestamp = (START_TIME + timedelta(minutes=number)).isoformat()
    return {"@timestamp": timestamp, "level": "INFO" if number % 10 else "ERROR", "message": f"line {number}"}


@pytest.fixture(scope="module")
def playwright() -> Iterator[Playwright]:
    expect.set_options(timeout=TIMEOUT_MS)
    with sync_playwright() as instance:
        yield instance


@pytest.fixture(scope="module")
def secured(playwright: Playwright, tmp_path_factory: pytest.TempPathFactory) -> Iterator[SecuredCluster]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("DUNLIN_CLUSTER_SECRET", SECRET)
        patch.setenv("DUNLIN_PROFILE", "none")
        patch.setenv("DUNLIN_STALE_KEY_GRACE_SECONDS", "600")
        with start_cluster(tmp_path_factory.mktemp("web")) as started_cluster:
            administrator = playwright.request.new_context(
                extra_http_headers={"Authorization": f"Bearer {SECRET}"}, timeout=TIMEOUT_MS
            )
            cluster = SecuredCluster(started_cluster.url, started_cluster.store_url, administrator)
            cluster.write_lines("shop-web", map(create_line, range(LINE_COUNT)))
            yield cluster


@pytest.fixture(scope="module")
def browser(playwright: Playwright) -> Iterator[Browser]:
    executable = shutil.which("chromium")
    assert executable, "chromium is not on PATH"
    arguments = ["--no-proxy-server", f"--host-resolver-rules=MAP {INSECURE_HOST} 127.0.0.1"]
    with playwright.chromium.launch(executable_path=executable, args=arguments) as instance:
        yield instance


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """Fails the test after an exception, a dialog or a violation of the Content-Security-Policy."""
    with browser.new_context(timezone_id="Asia/Kolkata") as context:
        page = context.new_page()
        page.set_default_timeout(TIMEOUT_MS)
        errors: list[str] = []
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("dialog", lambda dialog: errors.append(dialog.message))
        page.on("console", lambda log: errors.extend(re.findall(".*Content.Security.Policy.*", log.text)))
        yield page
        assert errors == []


def sign_in(page: Page, url: str, user: str = "admin", secret: str = SECRET) -> None:
    page.goto(url)
    page.locator("#secret").fill(secret)
    page.locator("#user").fill(user)
    with page.expect_event("load"):
        page.get_by_role("button", name="Sign in").click()


def submit_query(page: Page, query: str) -> None:
    page.get_by_label("Query").fill(query)
    page.get_by_label("Query").press("Enter")


def expect_line_count(page: Page, line_count: int) -> None:
    expect(page.locator("#summary strong")).to_have_text(re.compile(f"^{line_count:,} lines?$"))


def test_searches_filters_zooms_and_shares(secured: SecuredCluster, page: Page) -> None:
    sign_in(page, f"{secured.url}/_ui#index=shop-web&{TIME_RANGE}")
    expect_line_count(page, LINE_COUNT)
    expect(page.locator(".line").first).to_contain_text("line 119")
    expect(page.locator(".term")).to_have_text([re.compile("INFO.*108"), re.compile("ERROR.*12")])
    page.get_by_role("button", name="Show more lines").click()
    expect(page.locator(".line")).to_have_count(LINE_COUNT)

    page.locator(".bar").nth(10).hover()
    page.mouse.down()
    page.locator(".bar").nth(39).hover(force=True)  # The selection covers the bar.
    page.mouse.up()
    expect_line_count(page, 30)
    page.get_by_label("Exclude level.keyword: INFO").click()
    expect(page.locator(".message")).to_have_text(["line 30", "line 20", "line 10"])
    submit_query(page, "line NOT 20")
    expect_line_count(page, 2)
    page.reload()
    expect(page.locator(".message")).to_have_text(["line 30", "line 10"])
    page.go_back()
    expect_line_count(page, 3)

    submit_query(page, "level:(")
    expect(page.get_by_role("alert")).to_contain_text("HTTP 400")
    expect(page.locator(".line")).to_have_count(0)


def test_tails_lines_and_keeps_markup_as_text(secured: SecuredCluster, page: Page) -> None:
    secured.post_json("/shop-tail/_doc?refresh=true", {"level": "INFO", "message": "first"})
    sign_in(page, f"{secured.url}/_ui#index=shop-tail")
    expect_line_count(page, 1)
    page.get_by_role("button", name="Live tail").click()
    expect(page.locator("#results")).to_have_attribute("aria-busy", "false")
    line = {"message": MARKUP, "level": MARKUP, "<b>key</b>": 2**63 - 1}
    secured.post_json("/shop-tail/_doc", json.dumps(line))
    expect(page.locator(".message")).to_have_text([MARKUP, "first"])
    page.locator(".line summary").first.click()
    expect(page.locator(".line tr", has_text="<b>key</b>")).to_contain_text(str(2**63 - 1))
    page.locator("#lines").get_by_label(f"Only level.keyword: {MARKUP}").click()
    expect_line_count(page, 1)
    expect(page.locator(".chip")).to_contain_text(MARKUP)
    expect(page.locator("main :is(img, script, b)")).to_have_count(0)
    assert "default-src 'none'" in page.request.get(page.url).headers["content-security-policy"]


def test_shows_only_what_an_api_key_may_read(secured: SecuredCluster, page: Page) -> None:
    secured.post_json("/rival/_doc?refresh=true", create_line(0))
    roles = {"shop": {"indices": [{"names": ["shop-web"], "privileges": ["read"]}]}}
    key = secured.post_json("/_security/api_key", {"name": "shop", "role_descriptors": roles})
    sign_in(page, f"{secured.url}/_ui#{TIME_RANGE}", secret="wrong")
    expect(page.get_by_role("alert")).to_contain_text("The credentials were refused")
    sign_in(page, page.url, user="", secret=key["encoded"])
    expect_line_count(page, LINE_COUNT)
    with page.expect_download() as download:
        page.get_by_role("button", name="Export NDJSON").click()
    assert len(download.value.path().read_text().splitlines()) == LINE_COUNT
    page.get_by_label("Index", exact=True).focus()
    expect(page.locator("#index-names option")).to_have_text(["*", "shop-*", "shop-web"])
    page.get_by_role("link", name="Cluster").click()
    expect(page.get_by_role("alert")).to_contain_text("HTTP 403")
    page.get_by_role("button", name="Sign out").click()
    expect(page.locator("#secret")).to_be_visible()


def test_pages_a_growing_index_without_a_limit(secured: SecuredCluster, page: Page) -> None:
    secured.write_lines("paged", ({"message": str(number)} for number in range(3400)))
    sign_in(page, f"{secured.url}/_ui#index=paged")
    expect_line_count(page, 3400)
    secured.write_lines("paged", [{"message": "newer"}] * 200)
    for line_count in [600, 1100, 1600, 2100, 2600, 3100, 3400]:
        page.locator("#more").click()
        expect(page.locator(".line")).to_have_count(line_count)
    assert page.locator(".message").all_text_contents() == [str(number) for number in range(3399, -1, -1)]
    expect(page.locator("#more")).to_be_hidden()
    page.locator("#order").select_option("asc")
    expect(page.locator(".message")).to_have_text([str(number) for number in range(100)])


def test_shows_nanoseconds_other_level_fields_and_long_values(secured: SecuredCluster, page: Page) -> None:
    keyword = {"keyword": {"type": "keyword", "ignore_above": 20}}
    properties = {"@timestamp": {"type": "date_nanos"}, "message": {"type": "text", "fields": keyword}}
    index = "mixed-payment-gateway-service"
    assert secured.administrator.put(
        f"{secured.url}/{index}", data={"mappings": {"properties": properties}}
    ).ok
    timestamp = f"{datetime.now(UTC) - timedelta(minutes=5):%FT%T}.123456789Z"
    line = {"@timestamp": timestamp, "severity_text": "CRITICAL", "message": "long value " * 300}
    secured.write_lines(index, [line])
    secured.write_lines("mixed-other", [{"@timestamp": timestamp, "level": "ERROR", "severity": "error"}])
    sign_in(page, f"{secured.url}/_ui#index=mixed-*")
    expect(page.locator(".bar", has_text="2 lines, 2 errors")).to_have_count(1)
    long_line = page.locator(".line", has_text="CRITICAL")
    long_line.locator("summary").click()
    for cell in long_line.locator("summary > span:not(.message)").all():
        assert cell.evaluate("cell => cell.scrollWidth <= cell.clientWidth")
    assert long_line.locator("th span", has_text="severity_text").evaluate("cell => cell.clientHeight") < 25
    page.get_by_label("Query").fill("value")
    long_line.get_by_label("Only message.keyword").click()
    expect(page.locator(".chip")).to_be_visible()
    expect_line_count(page, 1)
    expect(page.get_by_label("Query")).to_have_value("value")


def test_explains_likely_mistakes(secured: SecuredCluster, page: Page) -> None:
    sign_in(page, f"{secured.url}/_ui#index=shop-web&{TIME_RANGE}")
    for query, hint in [
        ("levl:ERROR", '"shop-web" has no field "levl".'),
        ("NOT lvl:ERROR", '"shop-web" has no field "lvl".'),
        ("_exists_:leve", '"shop-web" has no field "leve".'),
        ("line and 10", '"and" is searched as a word. The operator is AND.'),
        ('level:"a: and b"', ""),
    ]:
        submit_query(page, query)
        expect(page.locator("#hints")).to_have_text(hint)
    page.goto(f"{secured.url}/_ui#index=shpo-*")
    expect(page.locator("#hints")).to_have_text('No index matches "shpo-*".')
    page.goto(f"{secured.url}/_ui#index=shop-web")
    page.get_by_role("link", name="The newest line is from").click()
    expect(page.locator(".line").first).to_contain_text("line 119")


def test_tail_marks_skipped_lines_and_pauses(secured: SecuredCluster, page: Page) -> None:
    secured.write_lines("fast", [{"message": "first", "pod": "a"}])
    sign_in(page, f"{secured.url}/_ui#index=fast&live=true")
    expect_line_count(page, 1)
    secured.write_lines("fast", [{"message": "burst"}] * 150)
    expect(page.locator(".gap + .line")).to_contain_text("first")
    page.locator(".gap + .line summary").click()
    expect(page.locator("#pause")).to_have_text("Resume")
    page.get_by_role("button", name="pod", exact=True).click()
    expect(page.locator(".term")).to_have_text(re.compile("a.*1"))
    expect(page.locator(".line[open]")).to_contain_text("first")
    page.locator("#pause").click()
    secured.write_lines("fast", [{"message": "last"}])
    expect_line_count(page, 152)
    expect(page.locator(".gap + .line .message")).to_have_text(["first"])


def test_shows_surrounding_lines_of_the_same_pod(secured: SecuredCluster, page: Page) -> None:
    lines = ({"message": f"step {number}", "pod": f"web-{number % 2}"} for number in range(100))
    secured.write_lines("context", lines)
    sign_in(page, f"{secured.url}/_ui#index=context&q=message:50")
    page.locator(".line summary").click()
    page.get_by_role("button", name="Show surrounding lines").click()
    expect(page.locator(".context .message")).to_have_text([f"step {n}" for n in range(30, 71, 2)])


def test_shows_and_changes_the_fields_of_surrounding_lines(secured: SecuredCluster, page: Page) -> None:
    lines = [{"message": f"step {number}", "hostname": "vm", "thread": number % 2} for number in range(100)]
    lines[50]["host"] = "db.internal"
    secured.write_lines("writer", lines)
    sign_in(page, f"{secured.url}/_ui#index=writer&q=message:50")
    page.locator(".line summary").click()
    page.get_by_role("button", name="Show surrounding lines").click()
    messages, chips = page.locator(".context .message"), page.locator(".context .chip .value")
    expect(messages).to_have_text([f"step {number}" for number in range(40, 61)])
    expect(chips).to_have_text(["hostname = vm"])
    page.get_by_label("Add a field").select_option("thread")
    expect(messages).to_have_text([f"step {number}" for number in range(30, 71, 2)])
    expect(chips).to_have_text(["hostname = vm", "thread = 0"])
    page.get_by_label("Show any thread").click()
    expect(messages).to_have_text([f"step {number}" for number in range(40, 61)])


@pytest.mark.parametrize("field_type", ["undeclared", "long", "keyword", "alias"])
def test_counts_numeric_levels(secured: SecuredCluster, page: Page, field_type: str) -> None:
    index = f"levels-{field_type}"
    properties = {
        "undeclared": {},
        "alias": {"code": {"type": "long"}, "level": {"type": "alias", "path": "code"}},
    }.get(field_type, {"level": {"type": field_type}})
    assert secured.administrator.put(
        f"{secured.url}/{index}", data={"mappings": {"properties": properties}}
    ).ok
    name, timestamp = "code" if field_type == "alias" else "level", datetime.now(UTC).isoformat()
    secured.write_lines(
        index, ({"@timestamp": timestamp, name: level} for level in [30, 30, 40, 50, "50", 60, 3, 6])
    )
    sign_in(page, f"{secured.url}/_ui#index={index}")
    expect(page.locator(".bar", has_text="8 lines, 4 errors").locator("rect")).to_have_count(3)
    if name == "level":
        expect(page.locator(".level.error")).to_have_count(4)


def test_filters_select_the_counted_lines_for_every_type(secured: SecuredCluster, page: Page) -> None:
    values: dict[str, list[object]] = {
        "keyword": [1.5, "-", 2],
        "float": [0.1, 1.5, "1.50"],
        "long": [1.5, "7", 7],
        "date": ["2026-01-02", "2026-01-02T00:00:00.0005Z", "2026-01-02T03:04:05Z"],
        "ip": ["::1", "0::1", "10.0.0.1"],
        "boolean": [True, "true", False],
    }
    mappings = {"properties": {name: {"type": name} for name in values}}
    assert secured.administrator.put(f"{secured.url}/typed-declared", data={"mappings": mappings}).ok
    for index in ["typed-declared", "typed-undeclared"]:
        secured.write_lines(index, ({name: values[name][row] for name in values} for row in range(3)))
    sign_in(page, f"{secured.url}/_ui#index=typed-*")
    for name, field_values in values.items():
        texts = [json.dumps(value).strip('"') for value in field_values]
        page.get_by_role("button", name=name, exact=True).click()
        for text in set(texts):
            expect(page.locator(".term")).to_have_count(len(set(texts)))
            row = page.locator(".term", has=page.get_by_title(text, exact=True))
            expect(row.locator(".muted")).to_have_text(str(2 * texts.count(text)))
            row.get_by_label("Only").click()
            expect_line_count(page, 2 * texts.count(text))
            page.get_by_label("Remove the filter").click()
        expect_line_count(page, 6)
        page.get_by_role("button", name=name, exact=True).click()
        expect(page.locator(".term")).to_have_count(0)


def test_tail_lists_or_marks_its_first_and_late_lines(secured: SecuredCluster, page: Page) -> None:
    secured.write_lines("first", [{"message": "other"}])
    sign_in(page, f"{secured.url}/_ui#index=first&q=burst&live=true")
    expect_line_count(page, 0)
    secured.write_lines("first", [{"message": "burst"}] * 300)
    expect(page.locator(".line")).to_have_count(300)
    secured.write_lines("first", [{"message": "burst"}] * 150)
    expect(page.locator(".gap")).to_contain_text("skipped")
    timestamp = (datetime.now(UTC) - timedelta(seconds=60)).isoformat()
    secured.write_lines("first", [{"@timestamp": timestamp, "message": "late burst"}])
    expect(page.locator(".message").last).to_have_text("late burst")
    page.reload()
    expect(page.locator(".gap")).to_have_text("351 earlier lines are not listed.")
    secured.write_lines("first", [{"@timestamp": timestamp, "message": "late burst"}])
    expect(page.locator(".gap")).to_have_text("352 earlier lines are not listed.")


def test_exports_every_match(secured: SecuredCluster, page: Page) -> None:
    lines = [{"message": f'=1+{number},"é"\n', "trace": {"id": 2**62 + number}} for number in range(4500)]
    secured.write_lines("exported", lines)
    sign_in(page, f"{secured.url}/_ui#index=exported&oldest=true")
    expect_line_count(page, len(lines))
    with page.expect_download() as download:
        page.get_by_role("button", name="Export NDJSON").click()
    exported_lines = list(map(json.loads, download.value.path().read_text().splitlines()))
    timestamps = [line.pop("@timestamp") for line in exported_lines]
    assert exported_lines == lines
    assert timestamps[0] == page.locator("#lines time").first.inner_text().replace(" ", "T") + "Z"
    with page.expect_download() as download:
        page.get_by_role("button", name="Export CSV").click()
    with download.value.path().open(encoding="utf-8-sig", newline="") as file:
        rows = list(csv.DictReader(file))
    assert len(rows) == len(lines)
    assert [row.pop("@timestamp") for row in rows] == timestamps
    assert rows[1] == {"_index": "exported", "message": f"'{lines[1]['message']}", "trace.id": str(2**62 + 1)}


def test_pages_and_exports_overwritten_lines_without_an_error(secured: SecuredCluster, page: Page) -> None:
    messages = [str(number) for number in range(2500)]
    body = "".join(
        f'{{"index":{{"_id":"{message}"}}}}\n{json.dumps(create_line(0) | {"message": message})}\n'
        for message in messages
    )

    def overwrite_lines() -> None:
        assert not secured.post_json("/overwritten/_bulk?refresh=true", body)["errors"]

    def overwrite_before_request(route: Route) -> None:
        overwrite_lines()
        route.continue_()

    overwrite_lines()
    sign_in(page, f"{secured.url}/_ui#index=overwritten&oldest=true&{TIME_RANGE}")
    expect_line_count(page, len(messages))
    page.route("**/_search", overwrite_before_request)
    for line_count in [600, 1100, 1600, 2100, 2500]:
        page.locator("#more").click()
        expect(page.locator(".line")).to_have_count(line_count)
    assert sorted(page.locator(".message").all_text_contents(), key=int) == messages
    with page.expect_download() as download:
        page.get_by_role("button", name="Export NDJSON").click()
    exported_lines = map(json.loads, download.value.path().read_text().splitlines())
    assert sorted((line["message"] for line in exported_lines), key=int) == messages
    expect(page.get_by_role("alert")).to_have_count(0)


def test_tail_follows_late_overwritten_and_deleted_lines(secured: SecuredCluster, page: Page) -> None:
    secured.write_lines("late", map(create_line, range(10, LINE_COUNT)))
    sign_in(page, f"{secured.url}/_ui#index=late&live=true&{TIME_RANGE}")
    expect(page.locator(".line")).to_have_count(100)
    secured.write_lines("late", [create_line(119)] * 20)
    expect(page.locator(".line")).to_have_count(120)
    # Line 25 is listed, but is not among the 100 newest.
    secured.post_json("/late/_doc/late", create_line(25) | {"message": "late 1"})
    expect(page.locator(".message", has_text="late")).to_have_text(["late 1"])
    secured.post_json("/late/_doc/late", create_line(119) | {"message": "late 2"})
    expect(page.locator(".message", has_text="late")).to_have_text(["late 2"])
    secured.post_json("/late/_delete_by_query", {"query": {"ids": {"values": ["late"]}}})
    expect(page.locator(".message", has_text="late")).to_have_count(0)


def test_cluster_view_reports_an_outage_and_a_hang(secured: SecuredCluster, page: Page) -> None:
    sign_in(page, f"{secured.url}/_ui#view=cluster")
    secured.set_store_outage(True)
    try:
        expect(page.get_by_role("alert")).to_contain_text("Health is red.")
    finally:
        secured.set_store_outage(False)
    expect(page.get_by_role("alert")).to_be_hidden()
    page.route("**/_cat/nodes*", lambda route: None)
    expect(page.locator("#cluster-view")).to_have_class("stale")
    expect(page.get_by_role("alert")).to_contain_text("stale")


def test_shows_the_cluster(secured: SecuredCluster, page: Page) -> None:
    sign_in(page, f"{secured.url}/_ui#view=cluster")
    expect(page.locator("#nodes tr", has_text="searcher").first).to_contain_text("ready")
    expect(page.locator("#tiles")).to_contain_text(re.compile(r"Shards([1-9]\d*) of \1started"))
    store_chart = page.locator("#charts .card", has_text="Store requests")
    expect(store_chart.locator("b")).to_have_text([re.compile(r"\d")] * 2)


def test_reports_partial_results_and_refused_writes(secured: SecuredCluster, page: Page) -> None:
    sign_in(page, f"{secured.url}/_ui#index=shop-web&live=true&{TIME_RANGE}")
    expect_line_count(page, LINE_COUNT)
    secured.set_store_outage(True)
    try:
        expect(page.get_by_role("alert")).to_contain_text("Partial result.")
        expect(page.locator("#summary")).to_contain_text("At least")
        assert secured.administrator.post(f"{secured.url}/shop-web/_doc", data={"a": 1}).status in (429, 503)
    finally:
        secured.set_store_outage(False)
    expect_line_count(page, LINE_COUNT)
    expect(page.get_by_role("alert")).to_be_hidden()
    nodes = secured.administrator.get(f"{secured.url}/_cat/nodes?format=json").json()
    assert sum(int(node["refused.writes"] or 0) for node in nodes) == 1


def test_shows_columns_splits_the_histogram_and_pins_the_link(secured: SecuredCluster, page: Page) -> None:
    lines = [
        {"message": "paid", "pod": MARKUP if number < 3 else f"pod-{number % 8}"} for number in range(19)
    ]
    secured.write_lines("columns", lines)
    sign_in(page, f"{secured.url}/_ui#index=columns")
    expect_line_count(page, 19)
    page.get_by_label("Show the column pod").click()
    expect(page.locator(".column", has_text=MARKUP)).to_have_count(3)
    page.get_by_label("Split the histogram by pod").click()
    expect(page.locator("#legend span")).to_have_count(7)
    expect(page.locator("#legend span").first).to_contain_text(MARKUP)
    expect(page.locator(".bar", has=page.locator("rect.series-0"))).to_contain_text(f"{MARKUP}: 3")
    expect(page.locator(".bar rect.other")).to_have_count(1)

    page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    page.get_by_role("button", name="Copy link").click()
    expect(page.get_by_label("To", exact=True)).not_to_have_value("now")
    link = page.evaluate("navigator.clipboard.readText()")
    assert link == page.url and "now" not in link
    secured.write_lines("columns", lines)
    page.reload()
    expect_line_count(page, 19)
    expect(page.locator(".column")).to_have_count(19)
    page.get_by_label("Remove the column pod").click()
    expect(page.locator(".column")).to_have_count(0)


def test_runs_esql_on_the_selected_lines(secured: SecuredCluster, page: Page) -> None:
    sign_in(page, f"{secured.url}/_ui#view=esql&index=shop-web&q=level:ERROR&{TIME_RANGE}")
    expect(page.locator("#summary strong")).to_have_text("12 rows")
    expect(page.locator("#analysis svg path")).to_have_count(1)
    editor = page.get_by_label("ES|QL")
    editor.fill("FROM shop-web | STATS lines = COUNT(*) BY")
    editor.press("Control+Enter")
    expect(page.locator("#banner")).to_contain_text("line 1")
    editor.fill("FROM shop-web | STATS lines = COUNT(*) BY level | SORT lines DESC")
    submit_query(page, "")
    expect(page.locator("#analysis td")).to_have_text(["108", "INFO", "12", "ERROR"])
    expect(page.locator("#analysis .term")).to_have_text(["INFO108", "ERROR12"])
    expect(page.locator("#banner")).to_be_hidden()
    editor.fill(f"ROW text = {json.dumps(MARKUP)}")
    editor.press("Control+Enter")
    page.reload()
    expect(page.locator("#analysis td")).to_have_text([MARKUP])


def test_shows_the_warnings_of_esql(secured: SecuredCluster, page: Page) -> None:
    secured.write_lines(
        "misfits", ({"@timestamp": START_TIME.isoformat(), "<b>é": size} for size in [1, "big"])
    )
    sign_in(page, f"{secured.url}/_ui#view=esql&index=misfits&{TIME_RANGE}")
    expect(page.locator("#summary strong")).to_have_text("1 row")
    page.get_by_label("ES|QL").fill("FROM misfits")
    page.get_by_label("ES|QL").press("Control+Enter")
    expect(page.locator("#hints")).to_contain_text("field [<b>é] has 1 value read as null")


def test_lists_new_and_rising_patterns_first(secured: SecuredCluster, page: Page) -> None:
    counts = {"served order": (30, 40), "retried call": (2, 9), "lost connection": (0, 3), "old job": (5, 0)}
    secured.write_lines(
        "patterns",
        (
            {
                "@timestamp": (START_TIME + timedelta(minutes=minute)).isoformat(),
                "message": f"{text} {number}",
            }
            for text, window_counts in counts.items()
            for minute, count in zip([-5, 5], window_counts, strict=True)
            for number in range(count)
        ),
    )
    sign_in(page, f"{secured.url}/_ui#view=patterns&index=patterns&{TIME_RANGE}")
    expected_rows = ["new30.*lost connection", "rising92.*retried call", "^4030.*served order"]
    expect(page.locator("#analysis tbody tr")).to_have_text([re.compile(row) for row in expected_rows])
    page.get_by_role("link", name="retried call").click()
    expect_line_count(page, 9)


def test_cancels_a_search(secured: SecuredCluster, page: Page) -> None:
    sign_in(page, f"{secured.url}/_ui#index=shop-web&{TIME_RANGE}")
    expect_line_count(page, LINE_COUNT)
    page.route("**/_search*", lambda _: None)
    submit_query(page, "line")
    expect(page.locator("#summary")).to_have_text(re.compile(r"Searching… \d+ s"))
    with page.expect_event("requestfailed"):
        page.get_by_role("button", name="Cancel").click()
    expect(page.locator("#summary")).to_have_text("The search was cancelled.")
    expect(page.locator("#banner")).to_be_hidden()


def test_live_tail_keeps_a_slow_click(secured: SecuredCluster, page: Page) -> None:
    secured.write_lines("clicks", [{"message": "first", "level": "INFO"}])
    sign_in(page, f"{secured.url}/_ui#index=clicks&live=true")
    page.get_by_label("Only level.keyword: INFO").hover()
    page.mouse.down()
    for _ in range(2):
        with page.expect_response("**/_search*"):
            secured.write_lines("clicks", [{"message": "later", "level": "WARN"}])
    page.mouse.up()
    expect(page.locator(".chip")).to_contain_text("level = INFO")


@pytest.mark.parametrize(
    ("query", "hint"),
    [
        ("status >= 500", "write status:>=500"),
        ("level=error", "write level:error"),
        ("level!=info", "write NOT level:info"),
        ("level:ERROR and line", "The operator is AND"),
        ("level:ERROR | head 5", "has no pipes"),
        ("lvl:ERROR", 'has no field "lvl"'),
        ("_exists_:lvl", 'has no field "lvl"'),
        ('level:NONE "a | b and c=d"', None),
    ],
)
def test_page_and_terminal_explain_an_empty_result(
    secured: SecuredCluster, page: Page, query: str, hint: str | None
) -> None:
    sign_in(page, f"{secured.url}/_ui#index=shop-web&{TIME_RANGE}&q={quote(query)}")
    expect_line_count(page, 0)
    result = secured.run_command("search", "--index", "shop-web", query)
    for text in [page.locator("#hints").inner_text(), result.stderr.removesuffix("0 of 0 matching lines\n")]:
        assert hint in text if hint else text == ""


def test_page_and_terminal_offer_stale_results(secured: SecuredCluster, page: Page) -> None:
    def run_search(*flags: str) -> subprocess.CompletedProcess[str]:
        command = [str(DUNLIN_BINARY), "search", "--url", secured.url, "--index", "shop-web", *flags]
        environment = {"DUNLIN_CLUSTER_SECRET": SECRET, "DUNLIN_RETRY_SECONDS": "0"}
        return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)

    roles = {"shop": {"indices": [{"names": ["shop-web"], "privileges": ["read"]}]}}
    key = {"name": "stale", "role_descriptors": roles, "allow_stale_results": True}
    key_flag = f"--api-key={secured.post_json('/_security/api_key', key)['encoded']}"
    sign_in(page, f"{secured.url}/_ui#index=shop-web&live=true&{TIME_RANGE}")
    expect_line_count(page, LINE_COUNT)
    secured.set_store_outage(True)
    try:
        page.get_by_role("button", name="Show stale results").click()
        expect(page.get_by_role("alert")).to_contain_text(re.compile(r"Stale result.* up to \d+ s ago\.$"))
        expect(page.locator("#summary strong")).to_have_text(f"At least {LINE_COUNT} lines")
        assert "hint: --allow-stale" in run_search().stderr
        result = run_search("--allow-stale")
        assert len(result.stdout.splitlines()) == 100 and "the result is stale" in result.stderr
        assert "warning: the result is" in run_search(key_flag).stderr
        result = run_search(key_flag, "--all")
        assert (result.returncode, result.stdout) == (1, "") and "--allow-stale" not in result.stderr
        page.locator(".line summary").nth(9).click()
        page.get_by_role("button", name="Show surrounding lines").click()
        expect(page.get_by_role("alert")).to_contain_text(re.compile("HTTP 503.*Stale result"))
        page.locator("#lines").get_by_label("Only level.keyword: ERROR").click()
        expect(page.locator("#summary strong")).to_have_text("At least 12 lines")
        page.get_by_label("Remove the filter").click()
    finally:
        secured.set_store_outage(False)
    expect_line_count(page, LINE_COUNT)
    expect(page.get_by_role("alert")).to_be_hidden()


def format_past_time(seconds: float) -> str:
    return (datetime.now(UTC) - timedelta(seconds=seconds)).isoformat()


def open_view(secured: SecuredCluster, page: Page, **parameters: str) -> None:
    """Returns once a new document shows the result."""
    url = f"{secured.url}/_ui#{urlencode(parameters)}"
    if page.url == "about:blank":
        sign_in(page, url)
    else:
        page.goto("about:blank")
        page.goto(url)
    page.locator("#summary strong").wait_for()


def list_table_cells(page: Page) -> list[str]:
    page.locator("#analysis table").wait_for()
    return page.locator("#analysis td").all_text_contents()


@pytest.mark.parametrize("index", ["category-ecs", "category-bare", "category-*"])
def test_each_pattern_opens_exactly_its_lines(secured: SecuredCluster, page: Page, index: str) -> None:
    messages: list[object] = ["upstream connection failed", "upstream connection failed, retrying attempt 2"]
    messages += ["failed connection upstream", "Upstream connection failed", "500 502 503", 404, "", None]
    messages += [["two", "values"], MARKUP, 'a "quoted" \\ `name` & a.b@c #d', "word " * 300]
    lines = [{"message": message, "log": {"level": "info"}} for message in messages * 2]
    lines += [{"message": "", "msg": "upstream connection failed"}, {"error": "upstream connection failed"}]
    lines_by_index: dict[str, list[Any]] = {"category-ecs": lines, "category-bare": [{"status": 200}]}
    lines_by_index["category-docker"] = [{"log": "upstream connection failed"}, {"message": 5}]
    for name, index_lines in lines_by_index.items():
        if not secured.administrator.head(f"{secured.url}/{name}").ok:
            secured.write_lines(name, ({"@timestamp": format_past_time(60), **line} for line in index_lines))
    open_view(secured, page, view="patterns", index=index)
    counts = [int(text) for text in page.locator("#analysis td:nth-child(2)").all_text_contents()]
    assert sum(counts) == secured.post_json(f"/{index}/_count", {})["count"]
    urls = page.locator("#analysis a").evaluate_all("links => links.map((link) => link.href)")
    for url, count in zip(urls, counts, strict=True):
        page.goto(url)
        page.reload()
        expect_line_count(page, count)
        expect(page.locator(".line")).to_have_count(count)
    expect(page.locator("main :is(img, script, b)")).to_have_count(0)


def test_pattern_link_keeps_the_query_and_the_counted_range(secured: SecuredCluster, page: Page) -> None:
    lines = [{"message": f"paid order {number}", "pod": "abc"[number % 3]} for number in range(3000)]
    secured.write_lines("counted", lines)
    open_view(secured, page, view="patterns", index="counted", q="pod:a OR pod:b")
    secured.write_lines("counted", lines[:3])
    page.get_by_role("link", name="paid order").click()
    expect_line_count(page, 2000)
    with page.expect_download() as download:
        page.get_by_role("button", name="Export NDJSON").click()
    assert len(download.value.path().read_text().splitlines()) == 2000


@pytest.mark.parametrize(
    "parameters",
    [
        {"view": "esql", "esql": "FROM pinned | STATS lines = COUNT(*) | EVAL time = NOW()"},
        {"view": "esql", "esql": 'FROM pinned | WHERE QSTR("sent:<=now") | STATS lines = COUNT(*)'},
        {"view": "esql"},
        {"view": "patterns", "q": "sent:<=now"},
        {"view": "logs", "q": "sent:<=now"},
        {"view": "logs", "q": "later"},
    ],
)
def test_copied_link_reproduces_the_shown_result(
    secured: SecuredCluster, page: Page, parameters: dict[str, str]
) -> None:
    def get_result() -> list[str]:
        return [page.locator("#summary strong").inner_text(), *page.locator("td").all_text_contents()]

    secured.administrator.delete(f"{secured.url}/pinned")
    secured.create_index("pinned", {"sent": {"type": "date"}})
    secured.write_lines("pinned", [{"message": "first", "sent": format_past_time(60)}])
    page.clock.set_system_time(datetime.now(UTC) - timedelta(days=1))
    open_view(secured, page, index="pinned", **parameters)
    expected_result = get_result()
    lines = [{"message": "later", "sent": format_past_time(60)}]
    if "sent" in str(parameters):
        lines.append({"@timestamp": format_past_time(60), "message": "first", "sent": format_past_time(0)})
    secured.write_lines("pinned", lines)
    page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    page.get_by_role("button", name="Copy link").click()
    link = page.evaluate("navigator.clipboard.readText()")
    page.goto("about:blank")
    page.goto(link)
    assert get_result() == expected_result
    page.get_by_label("Time range").select_option("now-15m")
    assert "now=" not in page.url


def test_copies_the_link_over_plain_http(secured: SecuredCluster, page: Page) -> None:
    sign_in(page, f"{secured.url.replace('127.0.0.1', INSECURE_HOST)}/_ui#index=shop-web&{TIME_RANGE}")
    expect_line_count(page, LINE_COUNT)
    assert not page.evaluate("isSecureContext")
    page.get_by_role("button", name="Copy link").click()
    page.get_by_label("Query").press("Control+V")
    expect(page.get_by_label("Query")).to_have_value(page.url)


def test_default_esql_query_covers_the_range(secured: SecuredCluster, page: Page) -> None:
    secured.write_lines("week", ({"@timestamp": format_past_time(30 + 60 * age)} for age in range(10_000)))
    for start, line_count in [("now-24h", 1440), ("now-7d", 10_000), ("now-900d", 10_000)]:
        open_view(secured, page, view="esql", index="week", **{"from": start})
        expected_count = secured.post_json(
            "/week/_count",
            {"query": {"range": {"@timestamp": {"gte": start}}}},
        )["count"]
        assert expected_count <= sum(map(int, list_table_cells(page)[::2])) <= line_count
        expect(page.locator("#hints")).to_have_text("")
        expect(page.locator("#analysis svg")).to_contain_text(re.compile(r"\d\d-\d\d"))
    editor = page.get_by_label("ES|QL")
    editor.fill(editor.input_value().replace("12 hours", "1 minute"))
    editor.press("Control+Enter")
    expect(page.locator("#hints")).to_contain_text("has reached LIMIT 2000")


def test_esql_chart_shows_measures_and_gaps(secured: SecuredCluster, page: Page) -> None:
    secured.write_lines(
        "bursts",
        (
            {
                "@timestamp": (START_TIME + timedelta(minutes=minute)).isoformat(),
                "http": {"status": 200},
                "service": "ab"[minute % 2],
            }
            for minute in [0, 1, 40, 41]
        ),
    )

    def run_query(commands: str) -> None:
        query = commands and f"FROM bursts | {commands}"
        open_view(secured, page, view="esql", index="bursts", esql=query, **{"from": "now-6h"})

    for commands, legend, stroke_count in [
        ("", "lines 1", 2),
        ("STATS COUNT(*) BY http.status, BUCKET(@timestamp, 1 minute)", "200 1", 2),
        (
            'WHERE service == "a" | STATS n = COUNT(*) BY BUCKET(@timestamp, 400, NOW() - 6 hours, NOW())',
            "n 1",
            2,
        ),
        ("STATS n = COUNT(*) BY BUCKET(@timestamp, 15, NOW() - 6 hours, NOW())", "n 2", 1),
        (
            'WHERE service == "a" | EVAL t = DATE_TRUNC(1 minute, @timestamp) | stats n = count(*) by t',
            "n 1",
            2,
        ),
        ("STATS n = COUNT(*) BY t = BUCKET(@timestamp, 30 minutes) | KEEP t, n | EVAL n = -n", "n -2", 1),
    ]:
        run_query(commands)
        expect(page.locator("#analysis .legend")).to_have_text([legend])
        path = page.locator("#analysis path").get_attribute("d") or ""
        assert path.count("M") == stroke_count, commands
        assert all(0 <= float(y) <= 130 for y in re.findall(r",([^h]+)", path)), path
    for commands, bars in [
        ("STATS n = COUNT(*) BY http.status, service | SORT service", ["200, a2", "200, b2"]),
        ("STATS n = COUNT(*), MAX(@timestamp) BY service | KEEP service, * | SORT service", ["a2", "b2"]),
        ("STATS `a|b` = COUNT(*) /* BY */ BY s = service | RENAME `a|b` AS n, t = s | SORT t", ["a2", "b2"]),
        ("STATS n = COUNT(*) BY service | EVAL half = n / 2 | DROP n | SORT service", ["a1", "b1"]),
        ("STATS COUNT(*) WHERE http.status == 200 BY service | SORT service", ["a2", "b2"]),
        ("KEEP http.status, @timestamp", []),
    ]:
        run_query(commands)
        assert page.locator("#analysis .term").all_text_contents() == bars, commands
        expect(page.locator("#analysis svg")).to_have_count(0)
    run_query("STATS ratio = COUNT(*) / 250.0 BY BUCKET(@timestamp, 1 minute)")
    assert page.locator("#analysis svg text").all_text_contents()[:3] == ["0", "0.002", "0.004"]
    run_query('STATS change = SUM(CASE(service == "a", -1, 3)) BY service | SORT service')
    bar_styles = [bar.get_attribute("style") for bar in page.locator("#analysis .term").all()]
    assert bar_styles == ["--start: 0%; --share: 25%;", "--start: 25%; --share: 100%;"]
    run_query("EVAL exact = 4264.459999999992 | STATS largest = MAX(exact) BY exact")
    assert list_table_cells(page) == ["4264.46", "4264.459999999992"]


def test_keeps_an_edited_esql_query(secured: SecuredCluster, page: Page) -> None:
    query, editor = "FROM shop-web | LIMIT 7", page.get_by_label("ES|QL")
    for selectors in [["#copy-link"], ["#zoom-out"], ["#logs-link", "#cluster-link", "#esql-link"]]:
        open_view(secured, page, view="esql", index="shop-web")
        editor.fill(query)
        for selector in selectors:
            page.locator(selector).click()
        expect(editor).to_have_value(query)


def test_explains_that_the_form_narrows_esql(secured: SecuredCluster, page: Page) -> None:
    query = "FROM shop-web | WHERE @timestamp > NOW() - 7 days | STATS lines = COUNT(*)"
    open_view(secured, page, view="esql", esql=query)
    expect(page.locator("#hints")).to_contain_text("only the lines of the form's time range")


def test_page_and_terminal_explain_a_misleading_count(secured: SecuredCluster, page: Page) -> None:
    secured.write_lines("mistyped", [{"message": "level=warn user=bob", "level": "ERROR", "status": 503}] * 2)
    for query, hint in [
        ("level=error OR status:503", "write level:error."),
        ("level=warn", "write level:warn."),
        ('é level="ERROR é"', 'write level:"ERROR é".'),
        ("level==ERROR", "write level:ERROR."),
        ("level='ERROR'", 'write level:"ERROR".'),
        ("status:>= 500", "write status:>=500."),
        ("status=>500", "write status:>=500."),
        ('level!="INFO"', 'write NOT level:"INFO".'),
        ("user=bob", None),
        ("status:>=500", None),
    ]:
        texts = [secured.run_command("search", "--index", "mistyped", query).stderr.partition("hint: ")[2]]
        for view in ["logs", "patterns", "esql"]:
            open_view(secured, page, view=view, index="mistyped", q=query, esql="FROM mistyped")
            texts.append(page.locator("#hints").inner_text())
        assert all(hint in text if hint else text == "" for text in texts), (query, texts)


def test_stale_lines_keep_their_label_and_age(secured: SecuredCluster, page: Page) -> None:
    def label_response(route: Route) -> None:
        response = route.fetch()
        body = response.json()
        body["_shards"] |= {"failed": 1, "failures": [{"reason": {"reason": "stale", "age_ms": 5000}}]}
        route.fulfill(response=response, json=body)

    page.clock.install()
    page.route("**/_search?*", label_response, times=1)
    page.route("**/_pit?*", lambda route: route.fulfill(status=503, json={"error": {"reason": "outage"}}))
    sign_in(page, f"{secured.url}/_ui#index=shop-web&{TIME_RANGE}&stale=true")
    expect(page.get_by_role("alert")).to_contain_text("Stale result")
    page.locator("#more").click()
    expect(page.get_by_role("alert")).to_contain_text(re.compile("HTTP 503.*Stale result"))
    page.get_by_role("button", name="message", exact=True).click()
    expect(page.get_by_role("alert")).to_have_text(re.compile("^Stale result"))
    page.clock.fast_forward(1_000_000)
    expect(page.get_by_role("alert")).to_contain_text(re.compile(r"up to 1\d{3} s ago"))
    submit_query(page, "")
    expect_line_count(page, LINE_COUNT)
    expect(page.get_by_role("alert")).to_be_hidden()


def test_cancelling_turns_the_live_tail_off(secured: SecuredCluster, page: Page) -> None:
    open_view(secured, page, index="shop-web")
    page.route("**/_search*", lambda _: None, times=1)
    with page.expect_request("**/_search*"):
        page.locator("#live").click()
    assert page.locator("#lines").evaluate("lines => getComputedStyle(lines, '::before').content") == "none"
    page.locator("#cancel").click()
    expect(page.locator("#live")).to_have_attribute("aria-pressed", "false")
    expect(page.locator("#pause")).to_be_hidden()
    page.locator("#live").click()
    expect(page.locator("#live")).to_have_attribute("aria-pressed", "true")
    expect_line_count(page, 0)


def test_shows_values_inside_arrays_and_future_lines(secured: SecuredCluster, page: Page) -> None:
    items = [{"name": "bolt", "parts": [{"id": 1}, [{"id": 2}]]}, "loose", {"name": "nut"}]
    secured.write_lines("ahead", [{"message": "first", "items": items}])
    sign_in(page, f"{secured.url}/_ui#index=ahead&column=items.name&column=items.parts.id&live=true")
    expect(page.locator(".column")).to_have_text(["bolt, nut", "1, 2"])
    secured.write_lines("ahead", [{"@timestamp": format_past_time(-3600), "message": "ahead"}])
    expect(page.locator(".message")).to_have_text(["ahead", "first"])
    secured.write_lines(
        "ahead", [{"@timestamp": "2200-01-01", "message": "far"}] * 200 + [{"message": "last"}]
    )
    expect(page.locator(".message")).to_have_text(["far"] * 20 + ["last", "first"])
    expect(page.locator(".gap")).to_contain_text("201 more lines have a time in the future")
    expect_line_count(page, 2)


def test_counts_the_levels_of_python(secured: SecuredCluster, page: Page) -> None:
    levels = [(20, "INFO"), (30, "WARNING"), (40, "ERROR"), (50, "CRITICAL")]
    timestamp = format_past_time(60)
    secured.write_lines(
        "python", ({"@timestamp": timestamp, "level": number, "levelname": name} for number, name in levels)
    )
    open_view(secured, page, index="python")
    expect(page.locator(".bar", has_text="4 lines, 2 errors").locator("rect")).to_have_count(3)
    expect(page.locator(".level.error")).to_have_text(["CRITICAL", "ERROR"])


def test_tail_polls_with_one_search_and_reports_no_current_line_as_future(
    secured: SecuredCluster, page: Page
) -> None:
    search_count = 0

    def write_before_search(route: Route) -> None:
        nonlocal search_count
        search_count += 1
        secured.write_lines("current", [{"message": "current"}])
        route.continue_()

    secured.write_lines("current", [{"@timestamp": format_past_time(-3600), "message": "ahead"}])
    page.clock.install()
    open_view(secured, page, index="current")
    # The second poll never starts.
    page.clock.pause_at(datetime.now(UTC) + timedelta(seconds=10))
    page.route("**/_search?*", write_before_search)
    page.locator("#live").click()
    expect(page.locator(".gap")).to_contain_text("in the future")
    assert page.locator(".message").all_text_contents() == ["ahead", "current"]
    assert search_count == 1


def test_histogram_bar_keeps_now_of_the_query(secured: SecuredCluster, page: Page) -> None:
    secured.create_index("bar", {"sent": {"type": "date"}})
    timestamp = format_past_time(1800)
    secured.write_lines("bar", [{"@timestamp": timestamp, "sent": format_past_time(60)}])
    open_view(secured, page, index="bar", q="sent:<=now")
    secured.write_lines("bar", [{"@timestamp": timestamp, "sent": format_past_time(-0.001)}])
    with page.expect_response("**/_search?*") as response:
        page.locator(".bar", has_text="1 lines").click(force=True)
    assert response.value.json()["hits"]["total"]["value"] == 1


@pytest.mark.parametrize(
    ("log_type", "ages"),
    [
        ("binary", [60]),
        ("geo_point", [60]),
        ("flattened", [60]),
        ("keyword", [60, 70]),
        ("keyword", [60, 5000]),
        ("keyword", [-600, 5000]),
        ("keyword", [-600, 60]),
        ("keyword", [-600, 60, 5000]),
        ("keyword", [-600, 5000, 5001]),
    ],
)
def test_pattern_counts_lines_under_rare_mappings(
    secured: SecuredCluster, page: Page, log_type: str, ages: list[int]
) -> None:
    secured.administrator.delete(f"{secured.url}/rare")
    alias = {"type": "alias", "path": "time"}
    secured.create_index("rare", {"time": {"type": "date"}, "@timestamp": alias, "log": {"type": log_type}})
    times = [format_past_time(60), [format_past_time(age) for age in ages]]
    secured.write_lines("rare", ({"time": time, "message": "job"} for time in times))
    open_view(secured, page, view="patterns", index="rare")
    count = int(list_table_cells(page)[1])
    with page.expect_response("**/_search?*") as response:
        page.get_by_role("link", name="job").click()
    assert response.value.json()["hits"]["total"]["value"] == count
