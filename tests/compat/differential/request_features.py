"""The features that `time_features.py` times and that are not one search of the corpus.

Each function sends the requests of one use, and returns a summary that must be equal on both servers.
"""

import gzip
import itertools
import json
import time
import zlib
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from functools import partial

import zstandard
from documents import Json
from google.protobuf.json_format import ParseDict
from opentelemetry.proto.logs.v1.logs_pb2 import LogsData
from queries import convert_to_milliseconds
from search_features import NEWEST_HITS, create_hour_filter
from server import Server, encode_lines

PAGE_SIZE = 1000
PAGE_COUNT = 5
# Every write gets ids and values that no earlier one had, in this run or another.
WRITE_NUMBERS = itertools.count(time.time_ns())
COMPRESSORS: dict[str, Callable[[bytes], bytes]] = {
    "identity": bytes,
    "gzip": partial(gzip.compress, compresslevel=1),
    "deflate": zlib.compress,
    "zstd": zstandard.compress,
}


@dataclass
class Workload:
    server: Server
    # The corpus. The index with the suffix `-ids` has its first lines with their ordinals as ids.
    index: str
    id_count: int
    lines: list[Json]
    # OpenSearch gets its nearest equivalent of a feature that it lacks.
    is_dunlin: bool

    def fetch_json(self, method: str, path: str, *lines: Json) -> Json:
        return self.server.require_success(method, path, list(lines))

    def choose_ids(self, line: Json, count: int) -> list[str]:
        return [str((line["ordinal"] + 7919 * number) % self.id_count) for number in range(count)]


def search_ids(workload: Workload, line: Json) -> object:
    body = {"query": {"ids": {"values": workload.choose_ids(line, 10)}}}
    hits = workload.fetch_json("POST", f"/{workload.index}-ids/_search", body)["hits"]["hits"]
    return {hit["_id"]: hit["_source"] for hit in hits}


def get_documents(workload: Workload, line: Json) -> object:
    response = workload.fetch_json(
        "POST", f"/{workload.index}-ids/_mget", {"ids": workload.choose_ids(line, 100)}
    )
    return [document["_source"] for document in response["docs"]]


def read_scroll(workload: Workload, line: Json) -> object:
    body = {"query": {"term": {"service": line["service"]}}, "sort": ["_doc"], "size": PAGE_SIZE}
    pages = [workload.fetch_json("POST", f"/{workload.index}/_search?scroll=1m", body)]
    while len(pages) < PAGE_COUNT and pages[-1]["hits"]["hits"]:
        body = {"scroll_id": pages[-1]["_scroll_id"], "scroll": "1m"}
        pages.append(workload.fetch_json("POST", "/_search/scroll", body))
    workload.fetch_json("DELETE", "/_search/scroll", {"scroll_id": pages[-1]["_scroll_id"]})
    return pages[0]["hits"]["total"], len({hit["_id"] for page in pages for hit in page["hits"]["hits"]})


def read_point_in_time(workload: Workload, line: Json) -> object:
    pit_id = workload.fetch_json("POST", f"/{workload.index}/_search/point_in_time?keep_alive=1m")["pit_id"]
    body = {"pit": {"id": pit_id}, "query": {"term": {"service": line["service"]}}, "size": PAGE_SIZE}
    body |= {"sort": [{"@timestamp": "desc"}, {"ordinal": "desc"}], "track_total_hits": False}
    ordinals = []
    for _ in range(PAGE_COUNT):
        hits = workload.fetch_json("POST", "/_search", body)["hits"]["hits"]
        if not hits:
            break
        ordinals += [hit["_source"]["ordinal"] for hit in hits]
        body["search_after"] = hits[-1]["sort"]
    workload.fetch_json("DELETE", "/_search/point_in_time", {"pit_id": [pit_id]})
    return ordinals


def search_fragment(choose_text: Callable[[Json], str], field: str, workload: Workload, line: Json) -> object:
    """The newest 100 lines and their total. OpenSearch gets the same text as whole tokens, which finds the same lines here."""
    query: Json = {"query": f'"{choose_text(line)}"', "default_field": field}
    query |= {"match_fragments": True} if workload.is_dunlin else {}
    body = {"query": {"bool": {"filter": {"query_string": query}}}, "track_total_hits": True}
    body |= NEWEST_HITS if field == "*" else {"size": 0}
    return workload.fetch_json("POST", f"/{workload.index}/_search", body)["hits"]["total"]


def choose_word(line: Json) -> str:
    return ["timeout", "declined", "authenticated", "completed"][int(line["ordinal"]) % 4]


def read_context(workload: Workload, line: Json) -> object:
    """The two searches that `dunlin search --context 10` sends for a hit."""
    ordinals = []
    for order in ("desc", "asc"):
        body = {
            "query": {"bool": {"filter": [{"match_phrase": {name: line[name]}} for name in ("host", "pod")]}},
            "sort": [{"@timestamp": order}],
            "search_after": [convert_to_milliseconds(datetime.fromisoformat(line["@timestamp"]))],
            "track_total_hits": False,
        }
        hits = workload.fetch_json("POST", f"/{workload.index}/_search", body)["hits"]["hits"]
        ordinals.append({hit["_source"]["ordinal"] for hit in hits})
    return ordinals


def analyze_text(line_count: int, workload: Workload, _: Json) -> object:
    text = " ".join(line["message"] for line in workload.lines[:line_count])
    return workload.fetch_json("POST", "/_analyze", {"analyzer": "standard", "text": text})


def fetch_summary(path: str, summarize: Callable[[Json], object], workload: Workload, _: Json) -> object:
    return summarize(workload.fetch_json("GET", path.format(workload.index)))


def send_bulk(
    encoding: str, create_action: Callable[[int, int], Json], workload: Workload, _: Json
) -> object:
    """The refresh makes both servers index the lines within the request. Later merges are not counted."""
    write_number = next(WRITE_NUMBERS)
    lines = [
        part
        for number, line in enumerate(workload.lines)
        for part in (create_action(write_number, number), line)
    ]
    # OpenSearch refuses zstd.
    encoding = "gzip" if encoding == "zstd" and not workload.is_dunlin else encoding
    path = f"/{workload.index}-writes/_bulk?refresh=true&filter_path=items.*.status"
    return json.loads(
        workload.server.send_bytes("POST", path, COMPRESSORS[encoding](encode_lines(lines)), encoding)[1]
    )


def export_records(is_protobuf: bool, workload: Workload, _: Json) -> object:
    """OpenSearch gets a bulk of the documents that Dunlin derives from the records."""
    service = f"{workload.index}-otlp"
    records, lines = [], []
    for line in workload.lines:
        attributes = {name: line[name] for name in ("host", "pod", "method", "path")}
        records.append(
            {
                "timeUnixNano": str(
                    convert_to_milliseconds(datetime.fromisoformat(line["@timestamp"])) * 10**6
                ),
                "severityText": line["level"],
                "body": {"stringValue": line["message"]},
                "attributes": list_attributes(attributes),
            }
        )
        document = {
            "@timestamp": line["@timestamp"],
            "severity_text": line["level"],
            "attributes": attributes,
        }
        document |= {"body": {"text": line["message"]}, "resource": {"attributes": {"service.name": service}}}
        lines += [{"create": {}}, document]
    if workload.is_dunlin:
        resource = {"attributes": list_attributes({"service.name": service})}
        export = {"resourceLogs": [{"resource": resource, "scopeLogs": [{"logRecords": records}]}]}
        body = ParseDict(export, LogsData()).SerializeToString() if is_protobuf else encode_lines([export])
        content_type = "application/x-protobuf" if is_protobuf else "application/json"
        status, response = workload.server.send_bytes("POST", "/v1/logs", body, content_type=content_type)
        if (status, response) != (200, b"" if is_protobuf else b"{}"):
            raise RuntimeError(f"/v1/logs failed with status {status}: {response!r:.300}")
    else:
        workload.fetch_json("POST", f"/logs-{service}/_bulk", *lines)
    workload.fetch_json("POST", f"/logs-{service}/_refresh")
    # The count makes Dunlin build its segment.
    return workload.fetch_json("POST", f"/logs-{service}/_count")["count"] > 0


def list_attributes(attributes: dict[str, str]) -> list[Json]:
    return [{"key": key, "value": {"stringValue": value}} for key, value in attributes.items()]


def aggregate_hour(workload: Workload, line: Json, aggregation: Json, child: Json) -> list[Json]:
    body = {
        "query": create_hour_filter(line),
        "size": 0,
        "aggs": {"result": {**aggregation, "aggs": {"child": child}}},
    }
    response = workload.fetch_json("POST", f"/{workload.index}/_search", body)
    return [bucket["child"] for bucket in response["aggregations"]["result"]["buckets"]]


def find_top_metrics(workload: Workload, line: Json) -> object:
    """Each service's highest duration. OpenSearch gets `top_hits` without the source."""
    services, sort = {"terms": {"field": "service", "size": 20}}, {"duration_ms": "desc"}
    if workload.is_dunlin:
        child: Json = {"top_metrics": {"metrics": {"field": "duration_ms"}, "sort": sort}}
        values = [
            top["top"][0]["metrics"]["duration_ms"] for top in aggregate_hour(workload, line, services, child)
        ]
    else:
        child = {
            "top_hits": {
                "size": 1,
                "sort": sort,
                "stored_fields": "_none_",
                "docvalue_fields": ["duration_ms"],
            }
        }
        hits = [top["hits"]["hits"][0] for top in aggregate_hour(workload, line, services, child)]
        values = [hit["fields"]["duration_ms"][0] for hit in hits]
    return [round(value, 2) for value in values]


def compute_rates(workload: Workload, line: Json) -> object:
    """OpenSearch gets a `sum`, which the client divides."""
    minutes = {"date_histogram": {"field": "@timestamp", "fixed_interval": "1m"}}
    child = (
        {"rate": {"field": "status", "unit": "second"}}
        if workload.is_dunlin
        else {"sum": {"field": "status"}}
    )
    results = aggregate_hour(workload, line, minutes, child)
    return [round(result["value"] * (60 if workload.is_dunlin else 1)) for result in results]


def update_documents(workload: Workload, line: Json) -> object:
    change = {"doc": {"method": str(next(WRITE_NUMBERS))}}
    actions = [{"update": {"_id": name, "retry_on_conflict": 9}} for name in workload.choose_ids(line, 100)]
    lines = [part for action in actions for part in (action, change)]
    items = workload.fetch_json("POST", f"/{workload.index}-ids/_bulk?refresh=true", *lines)["items"]
    return [item["update"]["result"] for item in items]


def write_conditionally(workload: Workload, line: Json) -> object:
    path = f"/{workload.index}-writes/_doc/single-{next(WRITE_NUMBERS)}"
    receipt = workload.fetch_json("PUT", f"{path}?version=5&version_type=external", line)
    condition = f"if_seq_no={receipt['_seq_no']}&if_primary_term={receipt['_primary_term']}"
    return workload.fetch_json("PUT", f"{path}?{condition}", line)["_version"]


def delete_by_query(workload: Workload, _: Json) -> object:
    host = f"deleted-{next(WRITE_NUMBERS)}"
    action: Json = {"create": {}}
    lines = [part for line in workload.lines for part in (action, line | {"host": host})]
    workload.fetch_json("POST", f"/{workload.index}-writes/_bulk?refresh=true", *lines)
    path = f"/{workload.index}-writes/_delete_by_query?refresh=true"
    return workload.fetch_json("POST", path, {"query": {"term": {"host": host}}})["deleted"]


REQUEST_FEATURES: dict[str, Callable[[Workload, Json], object]] = {
    "fragment, word in any field, all time": partial(search_fragment, choose_word, "*"),
    "fragment, id in any field, all time": partial(search_fragment, lambda line: line["trace_id"], "*"),
    "fragment, count in one field, all time": partial(search_fragment, choose_word, "message"),
    "context, 10 lines on each side": read_context,
    "_analyze, one message": partial(analyze_text, 1),
    "_analyze, 500 messages": partial(analyze_text, 500),
    "top_metrics": find_top_metrics,
    "rate": compute_rates,
    "ids": search_ids,
    "_mget of 100": get_documents,
    "scroll, 5 pages of 1,000": read_scroll,
    "point in time, 5 pages of 1,000": read_point_in_time,
    "_field_caps": partial(
        fetch_summary,
        "/{}/_field_caps?fields=*",
        lambda body: {name: list(types) for name, types in body["fields"].items() if name[0] != "_"},
    ),
    "_mapping": partial(fetch_summary, "/{}/_mapping", lambda body: body),
    "_cat/indices": partial(
        fetch_summary, "/_cat/indices/{}?format=json&h=index,docs.count", lambda body: body
    ),
    "_cluster/health": partial(fetch_summary, "/_cluster/health", lambda body: body["timed_out"]),
    "_stats": partial(
        fetch_summary, "/{}/_stats/docs", lambda body: body["_all"]["primaries"]["docs"]["count"]
    ),
    "_resolve/index": partial(
        fetch_summary, "/_resolve/index/{}-*", lambda body: [index["name"] for index in body["indices"]]
    ),
    "_bulk of 1,000, gzip": partial(send_bulk, "gzip", lambda *_: {"create": {}}),
    "_bulk of 1,000, deflate": partial(send_bulk, "deflate", lambda *_: {"create": {}}),
    "_bulk of 1,000, zstd": partial(send_bulk, "zstd", lambda *_: {"create": {}}),
    "OTLP export of 1,000, protobuf": partial(export_records, True),
    "OTLP export of 1,000, JSON": partial(export_records, False),
    "_bulk of 1,000 with ids": partial(
        send_bulk, "identity", lambda write_number, number: {"create": {"_id": f"{write_number}-{number}"}}
    ),
    "_bulk of 100 updates": update_documents,
    "external version, then if_seq_no": write_conditionally,
    "_bulk and _delete_by_query of 1,000": delete_by_query,
}
