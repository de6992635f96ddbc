"""Checks bulks that take several log records, and streamed responses, on a cluster whose nodes another program fails.

It is run like `check_api_promises.py`. With a cluster secret, its requests use an API key, and so are another tenant's.
"""

import random
from contextlib import suppress
from itertools import count

from check_api_promises import Probe, Prober, UnavailableError, render_actions, run_probes
from check_history import VISIBILITY_DELAY_SECONDS
from recording_client import COMMON_HEADERS

# A log record has at most 8,192 operations, so each phase of a bulk crosses into another record.
PHASE_LINE_COUNT = 9_000
DELETE_COUNT = 6_000
# Together they exceed the 32 MiB above which a response is streamed.
LARGE_DOCUMENT_COUNT = 36
# Together they exceed the 8 MiB of documents that one log record rewrites.
UPDATED_DOCUMENT_COUNT = 12
ROUND_INTERVAL_SECONDS = 1.5


def render_large_bulk(index: str, number: int) -> tuple[str, list[tuple[int, int]]]:
    """Returns a bulk that is not idempotent, and the expected status and version of each item."""
    lines = range(PHASE_LINE_COUNT)
    body = "".join(f'{{"index":{{"_index":"{index}"}}}}\n{{"bulk":{number},"line":{n}}}\n' for n in lines)
    body += render_actions(index, "create", ((f"{number}-{n}", {"bulk": number}) for n in lines))
    body += render_actions(index, "update", ((f"{number}-{n}", {"doc": {"line": -1 - n}}) for n in lines))
    body += render_actions(index, "delete", ((f"{number}-{n}", None) for n in range(DELETE_COUNT)))
    return body, [(201, 1)] * 2 * PHASE_LINE_COUNT + [(200, 2)] * PHASE_LINE_COUNT + [(200, 3)] * DELETE_COUNT


def create_payload(document_id: str) -> str:
    return f"{document_id:-<1000}" * 1_000


class LargeRequestProber(Prober):
    def probe_large_bulks(self, shard_count: int) -> Probe:
        index = f"large-bulks-{shard_count}"
        self.send_until_answered("PUT", f"/{index}", {"settings": {"number_of_shards": shard_count}})
        live_lines = [*range(PHASE_LINE_COUNT), *range(-PHASE_LINE_COUNT, -DELETE_COUNT)]
        outcomes: list[tuple[int, float]] = []
        for number in count():
            yield
            body, expected_items = render_large_bulk(index, number)
            record = self.send_request("POST", "/_bulk?filter_path=items.*.status,items.*._version", body)
            self.append_record(record | {"bulk": number, "response": str(record["response"])[:400]})
            outcomes.append((429 if record.get("was_refused") else record["status"], record["received"]))
            if record["status"] not in (0, 429, 503):
                results = [result for item in record["response"]["items"] for result in item.values()]
                actual_items = [(result["status"], result.get("_version")) for result in results]
                self.check_rule(
                    "ItemIsAppliedOnce", actual_items == expected_items, (number, set(actual_items))
                )
            self.stop_event.wait(ROUND_INTERVAL_SECONDS * shard_count)

            totals = {"terms": {"field": "bulk", "size": 10_000}, "aggs": {"sum": {"sum": {"field": "line"}}}}
            search = self.send_until_answered("POST", f"/{index}/_search", {"aggs": {"bulks": totals}})
            buckets = search["response"]["aggregations"]["bulks"]["buckets"]
            shown = {bucket["key"]: (bucket["doc_count"], bucket["sum"]["value"]) for bucket in buckets}
            for bulk, (status, received_time) in enumerate(outcomes):
                evidence = (index, bulk, status, shown.get(bulk))
                if status == 429:
                    self.check_rule("RefusedBulkWritesNothing", bulk not in shown, evidence)
                elif status == 200 and received_time < search["sent"] - VISIBILITY_DELAY_SECONDS:
                    is_exact = shown.get(bulk) == (len(live_lines), sum(live_lines))
                    self.check_rule("LargeBulkIsExact", is_exact, evidence)
                elif status != 200 and self.stop_event.is_set():
                    self.check_undecided_bulk(index, bulk)

    def check_undecided_bulk(self, index: str, bulk: int) -> None:
        repeats = {"terms": {"field": "line", "min_doc_count": 2}}
        search = {"query": {"term": {"bulk": bulk}}, "size": 0, "aggs": {"repeats": repeats}}
        response = self.send_until_answered("POST", f"/{index}/_search", search)["response"]
        buckets = response["aggregations"]["repeats"]["buckets"]
        self.check_rule("UndecidedBulkHasNoDuplicate", not buckets, (index, bulk, buckets))

    def probe_large_documents(self) -> Probe:
        """Each update adds one field, so a document's version is its count of fields."""
        ids = [str(number) for number in range(LARGE_DOCUMENT_COUNT)]
        for document_id in ids:
            source = {"payload": create_payload(document_id)}
            self.send_until_answered("PUT", f"/large-documents/_create/{document_id}", source)
        acknowledged_fields: dict[str, set[str]] = {document_id: set() for document_id in ids}
        for number in count():
            yield
            updated_ids = random.sample(ids, UPDATED_DOCUMENT_COUNT)
            updates = [(document_id, f"f{number}x{n}") for document_id in updated_ids for n in range(3)]
            actions = ((key, {"doc": {field: 1}, "detect_noop": False}) for key, field in updates)
            with suppress(UnavailableError):
                self.write_bulk(render_actions("large-documents", "update", actions))
                for document_id, field in updates:
                    acknowledged_fields[document_id].add(field)
            if number % 2:
                path = "/large-documents/_search?size=100&version=true&wait_for_writes=true"
                documents = self.send_until_answered("GET", path)["response"]["hits"]["hits"]
            else:
                record = self.send_until_answered("POST", "/large-documents/_mget", {"ids": ids})
                documents = record["response"]["docs"]
            payloads = sorted((document["_id"], document["_source"]["payload"]) for document in documents)
            is_complete = payloads == sorted(zip(ids, map(create_payload, ids), strict=True))
            self.check_rule("StreamedResponseIsComplete", is_complete, (number, len(documents)))
            for document in documents:
                fields, version = set(document["_source"]), document["_version"]
                is_kept = fields >= acknowledged_fields[document["_id"]] and version == len(fields)
                self.check_rule("LargeUpdateIsAppliedOnce", is_kept, (document["_id"], version, fields))
            self.stop_event.wait(2 * ROUND_INTERVAL_SECONDS)


def main() -> None:
    prober = LargeRequestProber()
    if "Authorization" in COMMON_HEADERS:
        role = {"indices": [{"names": ["large-*"], "privileges": ["all"]}]}
        key = {"name": "large", "role_descriptors": {"large": role}}
        response = prober.send_until_answered("POST", "/_security/api_key", key)["response"]
        COMMON_HEADERS["Authorization"] = f"ApiKey {response['encoded']}"
    run_probes(
        prober,
        [
            lambda: prober.probe_large_bulks(1),
            lambda: prober.probe_large_bulks(2),
            prober.probe_large_documents,
        ],
        ["ItemIsAppliedOnce", "LargeBulkIsExact", "LargeUpdateIsAppliedOnce", "StreamedResponseIsComplete"],
    )


if __name__ == "__main__":
    main()
