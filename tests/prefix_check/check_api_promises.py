"""Checks the promises of docs/api.md on a cluster whose nodes another program fails.

Each probe is one sequential client of its own indexes. A write that gets a 503 or no response may take effect at any
later time, so the probe then stops using what it wrote to. SIGTERM ends the load, and the probes repeat their reads
once `--final-read-file` exists. The exit status is 1 if a rule was broken or never evaluated.
"""

import json
import random
import sys
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import count

from recording_client import COMMON_HEADERS, RecordingClient, run_threads
from workload_model import Json

DAY_MS = 86_400_000
HISTORY_ROW_COUNT = 200_000
RETENTION_SECONDS = 40
KEY_INVALIDATION_SECONDS = 5
# Longer than the deletion delay of 5.5 minutes.
LONG_SNAPSHOT_SECONDS = 480
# Yields once per round. After the last restart it runs one more round.
Probe = Iterator[None]


class UnavailableError(Exception):
    """A request got a 429, a 503 or no response."""


def render_actions(index: str, action: str, documents: Iterable[tuple[str, Json | None]]) -> str:
    return "".join(
        json.dumps({action: {"_index": index, "_id": document_id}})
        + ("\n" if source is None else f"\n{json.dumps(source)}\n")
        for document_id, source in documents
    )


def list_hit_ids(record: Json) -> list[str]:
    return sorted(hit["_id"] for hit in record["response"].get("hits", {}).get("hits", []))


class Prober(RecordingClient):
    def __init__(self) -> None:
        super().__init__(__doc__)
        self.evaluation_counts: Counter[str] = Counter()
        self.violation_counts: Counter[str] = Counter()

    def check_rule(self, rule: str, is_kept: bool, evidence: object) -> None:
        with self.lock:
            self.evaluation_counts[rule] += 1
            self.violation_counts[rule] += not is_kept
            if not is_kept and self.violation_counts[rule] <= 3:
                print(f"VIOLATION of {rule} at {time.time():.3f}: {str(evidence)[:1_500]}", flush=True)

    def send_once(
        self, method: str, path: str, body: Json | str | None = None, api_key: str | None = None
    ) -> Json:
        """Repeats only attempts that cannot have had an effect."""
        text = json.dumps(body) if isinstance(body, dict) else body
        for _ in range(20):
            record = self.send_request(method, path, text, api_key=api_key)
            self.append_record(
                record | {"method": method, "response": str(record["response"])[:400], "token": None}
            )
            if not record.get("was_refused"):
                break
        if record["status"] in (0, 429, 503):
            raise UnavailableError
        return record

    def send_until_answered(self, method: str, path: str, body: Json | str | None = None) -> Json:
        while True:
            with suppress(UnavailableError):
                return self.send_once(method, path, body)
            time.sleep(0.3)

    def write_bulk(self, body: str, parameters: str = "") -> None:
        record = self.send_once("POST", f"/_bulk{parameters}", body)
        is_success = record["status"] == 200 and not record["response"]["errors"]
        self.check_rule("ValidBulkSucceeds", is_success, record)

    def search_ids(self, target: str, parameters: str = "") -> list[str]:
        record = self.send_until_answered("GET", f"/{target}/_search?size=10000&_source=false{parameters}")
        return list_hit_ids(record) if record["status"] == 200 else [f"status {record['status']}"]

    def race_requests(self, requests: list[tuple[str, str, Json]]) -> list[int]:
        """Returns each status, or 0 if the outcome is unknown."""

        def get_status(request: tuple[str, str, Json]) -> int:
            with suppress(UnavailableError):
                return int(self.send_once(*request)["status"])
            return 0

        with ThreadPoolExecutor(len(requests)) as pool:
            return list(pool.map(get_status, requests))

    def probe_conditional_writes(self) -> Probe:
        self.send_until_answered("PUT", "/api-races", {"settings": {"number_of_shards": 8}})
        for number in count():
            yield
            path, contenders = f"/api-races/_doc/{number}", range(3)
            for rule, success_status in [("CreateHasOneWinner", 201), ("CompareAndSwapHasOneWinner", 200)]:
                base = self.send_until_answered("GET", path)["response"]
                condition = "op_type=create"
                if success_status == 200:
                    if not base["found"]:
                        break
                    condition = f"if_seq_no={base['_seq_no']}&if_primary_term={base['_primary_term']}"
                statuses = self.race_requests([("PUT", f"{path}?{condition}", {rule: n}) for n in contenders])
                stored = self.send_until_answered("GET", path)["response"].get("_source", {}).get(rule)
                winners = [n for n in contenders if statuses[n] == success_status]
                is_kept = winners == [stored] or (not winners and 0 in statuses)
                self.check_rule(
                    rule, is_kept and set(statuses) <= {0, 409, success_status}, (path, statuses, stored)
                )
            path = f"/api-races/_update/u{number}"
            statuses = self.race_requests(
                [("POST", path, {"doc": {f"field{n}": n}, "doc_as_upsert": True}) for n in contenders]
            )
            source = self.send_until_answered("GET", f"/api-races/_doc/u{number}")["response"].get(
                "_source", {}
            )
            is_kept = all(statuses[n] == 0 or source.get(f"field{n}") == n for n in contenders)
            self.check_rule("UpdateIsAtomic", is_kept, (path, statuses, source))

    def probe_generated_ids(self) -> Probe:
        sources: dict[str, Json | None] = {}
        for number in count():
            yield
            with suppress(UnavailableError):
                newest_id = self.send_once("POST", "/api-generated/_doc", {"n": number})["response"]["_id"]
                self.check_rule("GeneratedIdIsUnique", newest_id not in sources, newest_id)
                sources[newest_id] = {"n": number}
                changed_id = random.choice(list(sources))
                if number % 3 == 0 and sources.pop(changed_id):
                    record = self.send_once("DELETE", f"/api-generated/_doc/{changed_id}")
                    self.check_rule("GeneratedIdIsFound", record["status"] == 200, record)
                    sources[changed_id] = None
            if ids := list(sources)[-3:] + random.sample(list(sources), min(len(sources), 20)):
                documents = self.send_until_answered("POST", "/api-generated/_mget", {"ids": ids})[
                    "response"
                ]["docs"]
                for document in (document for document in documents if "error" not in document):
                    self.check_rule(
                        "GeneratedIdIsFound", document.get("_source") == sources[document["_id"]], document
                    )

    def probe_catalog(self) -> Probe:
        """Deletes and recreates one name, which a stale catalog cache would confuse with its predecessor."""
        name_number, deleted_names = 0, ["api-catalog-none"]
        for generation in count():
            yield
            name = f"api-catalog-{name_number}-index"
            pattern, alias = f"api-catalog-{name_number}-i*", f"api-alias-{name_number}"
            ids = sorted(f"{generation}-{line}" for line in range(20))
            try:
                settings = {"settings": {"number_of_shards": random.choice([1, 4])}}
                if generation % 2:
                    record = self.send_once("PUT", f"/{name}", settings)
                    self.check_rule("DeletedNameIsFree", record["status"] == 200, record)
                self.write_bulk(
                    render_actions(name, "create", ((key, {"n": 1}) for key in ids)), "?refresh=wait_for"
                )
                self.send_once("PUT", f"/{name}/_alias/{alias}")
                for target in (name, pattern, alias):
                    actual = self.search_ids(target)
                    self.check_rule("NewIndexIsVisible", actual == ids, (target, generation, actual))
                if generation % 3 == 0:
                    record = self.send_once("POST", f"/{name}/_delete_by_query?q=n:1&refresh=true")
                    is_kept = record["response"].get("deleted") == len(ids) and not self.search_ids(name)
                    self.check_rule("DeleteByQueryIsComplete", is_kept, record)
                record = self.send_once("DELETE", f"/{name}")
                self.check_rule("NewIndexIsVisible", record["status"] == 200, record)
            except UnavailableError:
                name_number += 1
                continue
            for target in (name, pattern, alias, random.choice(deleted_names)):
                actual = self.search_ids(target)
                self.check_rule(
                    "DeletedIndexIsGone", actual in ([], ["status 404"]), (target, generation, actual)
                )
            for endpoint in (
                f"_doc/{ids[0]}",
                "_settings",
                "_mapping",
                "_count",
                "_field_caps?fields=*",
                "_stats",
            ):
                record = self.send_until_answered("GET", f"/{name}/{endpoint}")
                self.check_rule("DeletedIndexIsGone", record["status"] == 404, record)
            if generation % 10 == 9:
                deleted_names.append(name)
                name_number += 1

    def probe_snapshots(self, label: str, lifetime_seconds: float) -> Probe:
        """Reads a point in time and a scroll while their documents are deleted and their segments merged."""
        for number in count():
            yield
            name, ids = f"api-snapshot-{label}-{number}", sorted(str(line) for line in range(600))
            with suppress(UnavailableError):
                self.send_once("PUT", f"/{name}", {"settings": {"number_of_shards": 3}})
                self.write_bulk(render_actions(name, "create", ((key, {"n": 1}) for key in ids)))
                point = {"id": self.send_once("POST", f"/{name}/_pit?keep_alive=10m")["response"]["id"]}
                page = self.send_once("POST", f"/{name}/_search?scroll=10m&size=30&_source=false")
                scrolled_ids = list_hit_ids(page)
                for step in range(20):
                    with suppress(UnavailableError):
                        self.write_bulk(
                            render_actions(name, "delete", ((key, None) for key in ids[step::20]))
                        )
                        self.write_bulk(
                            render_actions(name, "create", [(f"new{step}", {"n": 2})]), "?refresh=true"
                        )
                    self.stop_event.wait(lifetime_seconds / 20)
                    record = self.send_until_answered("POST", "/_search", {"pit": point, "size": 1_000})
                    if record["status"] != 404:
                        self.check_rule(
                            "PointInTimeIsStable", list_hit_ids(record) == ids, (name, step, record)
                        )
                    if page["status"] == 200:
                        body = {"scroll": "10m", "scroll_id": page["response"]["_scroll_id"]}
                        page = self.send_until_answered("POST", "/_search/scroll", body)
                        scrolled_ids += list_hit_ids(page)
                if page["status"] != 404:
                    self.check_rule(
                        "ScrollIsComplete", sorted(scrolled_ids) == ids, (name, len(scrolled_ids), page)
                    )
                    self.send_once(
                        "DELETE", "/_search/scroll", {"scroll_id": page["response"].get("_scroll_id")}
                    )
                self.send_once("DELETE", "/_pit", point)

    def probe_api_keys(self) -> Probe:
        role = {"reader": {"indices": [{"names": ["api-history"], "privileges": ["read"]}]}}
        invalidated_keys: list[tuple[float, str]] = []
        for number in count():
            yield
            with suppress(UnavailableError):
                body = {"name": f"probe-{number}", "role_descriptors": role}
                key = self.send_once("POST", "/_security/api_key", body)["response"]
                for _ in range(8):
                    record = self.send_once("GET", "/api-races/_count", api_key=key["encoded"])
                    self.check_rule("KeyIsValidAndScoped", record["status"] == 403, record)
                record = self.send_once("DELETE", "/_security/api_key", {"ids": [key["id"]]})
                invalidated_keys.append((record["received"], key["encoded"]))
            deadline = time.monotonic() - KEY_INVALIDATION_SECONDS
            for encoded in [encoded for received, encoded in invalidated_keys if received < deadline][-4:]:
                with suppress(UnavailableError):
                    record = self.send_once("GET", "/_security/_authenticate", api_key=encoded)
                    self.check_rule("InvalidatedKeyIsRefused", record["status"] == 401, record)

    def probe_retention(self) -> Probe:
        self.send_until_answered(
            "PUT", "/api-retention", {"settings": {"retention": f"{RETENTION_SECONDS}s"}}
        )
        sent_times: dict[str, float] = {}
        expired_ids: set[str] = set()
        for number in count():
            yield
            with suppress(UnavailableError):
                sent_times[str(number)] = self.send_once("PUT", f"/api-retention/_doc/{number}", {"n": 1})[
                    "sent"
                ]
            actual = set(self.search_ids("api-retention", "&wait_for_writes=true"))
            self.check_rule("ExpiredRowNeverReturns", not actual & expired_ids, actual & expired_ids)
            newly_expired = sent_times.keys() - actual - expired_ids
            ages = [time.monotonic() - sent_times[key] for key in newly_expired]
            if ages:
                self.check_rule(
                    "RowIsKeptForRetention", min(ages) >= RETENTION_SECONDS, (newly_expired, ages)
                )
            expired_ids |= newly_expired

    def probe_history(self) -> Probe:
        """Reads and rewrites rows of 25 days that a new owner or searcher has not loaded."""
        step_ms, start_ms = 25 * DAY_MS // HISTORY_ROW_COUNT, int(time.time() * 1e3) - 26 * DAY_MS

        def create_row(row: int) -> tuple[str, Json]:
            return str(row), {"@timestamp": start_ms + row * step_ms, "row": row}

        self.send_until_answered("PUT", "/api-history", {"settings": {"number_of_shards": 4}})
        for first_row in range(0, HISTORY_ROW_COUNT, 2_000):
            rows = map(create_row, range(first_row, first_row + 2_000))
            self.send_until_answered(
                "POST", "/_bulk?refresh=true", render_actions("api-history", "create", rows)
            )
        while True:
            yield
            row_ids = random.sample(range(HISTORY_ROW_COUNT), 4)
            for action, expected_status in [("create", 409), ("index", 200)]:
                body = render_actions("api-history", action, map(create_row, row_ids))
                items = self.send_until_answered("POST", "/_bulk", body)["response"]["items"]
                self.check_rule(
                    "OldIdIsKnown", all(item[action]["status"] == expected_status for item in items), items
                )
            low, high = sorted(row_ids[:2])
            query = {
                "range": {"@timestamp": {"gte": start_ms + low * step_ms, "lt": start_ms + high * step_ms}}
            }
            search = {"query": query, "size": 1, "sort": {"@timestamp": "desc"}, "track_total_hits": True}
            search["aggs"] = {"rows": {"sum": {"field": "row"}}}
            record = self.send_until_answered("POST", "/api-history/_search", search)
            response = record["response"]
            actual = (
                response["hits"]["total"]["value"],
                response["aggregations"]["rows"]["value"],
                list_hit_ids(record),
            )
            expected = (high - low, sum(range(low, high)), [str(high - 1)])
            self.check_rule("OldRangeIsExact", actual == expected, (actual, expected))

    def run_probe(self, create_probe: Callable[[], Probe]) -> None:
        try:
            probe = create_probe()
            for _ in probe:
                if self.stop_event.wait(0.3):
                    break
            self.wait_for_final_read_file()
            next(probe)
        except (KeyError, TypeError, json.JSONDecodeError):
            self.check_rule("ResponseIsWellFormed", False, traceback.format_exc(limit=-1))


RULES = """CompareAndSwapHasOneWinner CreateHasOneWinner DeleteByQueryIsComplete DeletedIndexIsGone DeletedNameIsFree
ExpiredRowNeverReturns GeneratedIdIsFound GeneratedIdIsUnique NewIndexIsVisible
OldIdIsKnown OldRangeIsExact PointInTimeIsStable RowIsKeptForRetention ScrollIsComplete UpdateIsAtomic ValidBulkSucceeds"""


def run_probes(prober: Prober, probes: list[Callable[[], Probe]], rules: list[str]) -> None:
    """Exits with status 1 if any rule was broken, or if one of `rules` was never evaluated."""
    run_threads([threading.Thread(target=prober.run_probe, args=(probe,)) for probe in probes])
    for rule in sorted({*rules, *prober.evaluation_counts}):
        print(
            f"{rule}: {prober.evaluation_counts[rule]} evaluations, {prober.violation_counts[rule]} violations"
        )
    sys.exit(prober.violation_counts.total() > 0 or not all(prober.evaluation_counts[rule] for rule in rules))


def main() -> None:
    prober = Prober()
    probes: list[Callable[[], Probe]] = [
        prober.probe_conditional_writes,
        prober.probe_generated_ids,
        prober.probe_catalog,
        partial(prober.probe_snapshots, "short", 10),
        partial(prober.probe_snapshots, "long", LONG_SNAPSHOT_SECONDS),
        prober.probe_retention,
        prober.probe_history,
    ]
    rules = RULES.split()
    if "Authorization" in COMMON_HEADERS:
        probes.append(prober.probe_api_keys)
        rules += ["InvalidatedKeyIsRefused", "KeyIsValidAndScoped"]
    run_probes(prober, probes, rules)


if __name__ == "__main__":
    main()
