"""Kills a loaded cluster of an older version, and starts the present one on its bucket and its disks.

Usage: DUNLIN_BINARY=NEW_BINARY python3 tests/operations/check_upgrade.py OLD_BINARY

Every acknowledged write must survive. Random searches must have equal answers from the old version, from the new one on
the old segments, and from the new one on its own segments. The exit status is 1 otherwise.
"""

import argparse
import json
import random
import re
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from itertools import count
from pathlib import Path
from typing import Any

import secured_cluster
from secured_cluster import Client, Cluster, format_bulk

Json = dict[str, Any]
ROLES = ("coordinator", "indexer", "indexer", "searcher", "searcher")
DOCUMENT_COUNT, SEARCH_COUNT, WRITER_COUNT, BULK_LINE_COUNT = 150_000, 1_500, 3, 200
LOAD_BULK_SIZE = 5_000
WORDS = ["blk", "Block", "java", "io", "IOException", "größe", "İz", "api", "example", "com", "v2", "日志"]
COLOUR_CODE = "\x1b[31m"
SEPARATORS = [*"  __..::,;'-/=", COLOUR_CODE, "·", "__"]
MIXED_VALUES = [7, 7.0, "7", 8.5, 9]
COLLAPSE_FIELDS = ["level.keyword", "host.keyword", "path.keyword", "status", "duration"]
DECLARED_TYPES = {"address": "ip", "day": "date", "ratio": "float", "tags": "keyword"}
BUCKET_FIELDS = [*COLLAPSE_FIELDS, *DECLARED_TYPES, "is_cached", "code", "@timestamp", "trace.keyword"]


def create_token() -> str:
    parts = [
        random.choice(
            [random.choice(WORDS), str(random.randrange(10**length)), random.randbytes(length).hex()]
        )
        for length in random.choices([1, 3, 6, 8, 19, 30], k=random.choice([1, 1, 2, 4]))
    ]
    return "".join(part + random.choice(SEPARATORS) for part in parts[1:]) + parts[0]


def create_document(number: int, start_ms: int) -> Json:
    # Compound tokens are rare in `trace`, so that only some of its row groups have one.
    trace = create_token() if random.random() < 0.0005 else random.randbytes(4).hex()
    optional_fields = {
        "level": random.choice(["info"] * 20 + ["warn", "error"]),
        "host": f"host-{int(random.paretovariate(0.7)) % 300}",
        "path": f"/api/v{random.randrange(3)}/{int(random.paretovariate(0.15)) % 20_000}",
        "status": random.choice([200] * 10 + [404, 500]),
        "duration": random.randrange(5_000) / 4,
        "address": random.choice([f"10.0.0.{random.randrange(20)}", "2001:DB8::1", "2001:db8:0::1"]),
        "day": f"2026-01-{random.randint(10, 28)}",
        "ratio": random.randrange(30) / 10,
        "tags": random.sample(WORDS, random.randrange(4)),
        "is_cached": random.random() < 0.3,
        # The first value gives a new index's field its type.
        "code": random.choice(MIXED_VALUES) if number >= LOAD_BULK_SIZE else 7,
    }
    document = {"@timestamp": start_ms + number // 3, "number": number, "trace": trace}
    document["message"] = f"{random.choice(WORDS)} request {create_token()} ended at {create_token()}"
    return document | {name: value for name, value in optional_fields.items() if random.random() < 0.97}


def create_aggregations(depth: int) -> Json:
    metrics = {"maximum": {"max": {"field": "number"}}}
    if depth == 0:
        return metrics
    field = {"field": random.choice(BUCKET_FIELDS)}
    order = random.choice([{"_count": "desc"}, {"_count": "asc"}, {"_key": "desc"}, {"maximum": "asc"}])
    options: list[Json] = [
        {},
        {},
        {"min_doc_count": 0},
        {"min_doc_count": 3},
        {"field": "tags", "missing": "-"},
    ]
    selection = {"size": random.randint(1, 4), "order": order}
    terms = {"terms": field | selection | random.choice(options)}
    others: list[Json] = [
        {"histogram": {"field": "number", "interval": 60_000}},
        {"filter": {"term": {"status": 200}}},
        {"multi_terms": {"terms": [field, {"field": "status"}]} | selection},
    ]
    kind = terms if random.random() < 0.75 else random.choice(others)
    return metrics | {"buckets": kind | {"aggs": create_aggregations(depth - 1)}}


def create_search(documents: list[Json], compound_traces: list[str]) -> Json:
    search: Json = {"size": 5, "track_total_hits": True, "sort": ["number"]}
    document = random.choice(documents)
    match random.choice(["fragment"] * 6 + ["phrase", "phrase", "collapse", "aggregation", "aggregation"]):
        case "collapse":
            first_key = {random.choice(["@timestamp", "duration", "status"]): random.choice(["asc", "desc"])}
            search |= {"sort": [first_key, "number"], "size": random.choice([2, 20, 400])}
            return search | {"collapse": {"field": random.choice(COLLAPSE_FIELDS)}, "_source": ["number"]}
        case "aggregation":
            return search | {"aggs": create_aggregations(random.randint(1, 3))}
        case kind:
            text = random.choice(
                [document["message"]] * 3 + [document["trace"], random.choice(compound_traces)]
            )
            parts = list(re.finditer(r"[^\W_]+", text.replace(COLOUR_CODE, " " * len(COLOUR_CODE))))
            selected_parts = parts[random.randrange(len(parts)) :][: random.choice([1, 1, 2, 3])]
            query: Json = {"query": f'"{text[selected_parts[0].start() : selected_parts[-1].end()]}"'}
            query |= {"match_fragments": True} if kind == "fragment" else {}
            query |= random.choice([{}, {"fields": ["message", "trace"]}, {"fields": ["mes*", "tr*"]}])
            return search | {"query": {"query_string": query}}


def load_documents(client: Client, index: str, documents: list[Json]) -> None:
    mappings = {"properties": {name: {"type": field_type} for name, field_type in DECLARED_TYPES.items()}}
    client.fetch_json(f"PUT /{index}", {"settings": {"number_of_shards": 4}, "mappings": mappings})
    for start in range(0, len(documents), LOAD_BULK_SIZE):
        body = "".join(
            format_bulk({"index": {}}, document) for document in documents[start : start + LOAD_BULK_SIZE]
        )
        assert not client.fetch_json(f"POST /{index}/_bulk?refresh=true", body)["errors"]


def fetch_answers(client: Client, index: str, searches: list[Json]) -> list[object]:
    """The answer to a search that is refused is its status. The last answer is that of `_field_caps`."""
    request_line = (
        f"POST /{index}/_search?filter_path=aggregations,hits.total,hits.hits._source,hits.hits.sort"
    )
    responses = [client.send_request(request_line, search) for search in searches]
    responses.append(client.send_request(f"GET /{index}/_field_caps?fields=*&filter_path=fields"))
    return [response.parse_json() if response.status == 200 else response.status for response in responses]


def apply_mixed_field_change(field_capabilities: Any) -> None:
    """Earlier releases listed `code`, which has quoted and plain numbers, as `text` with a `.keyword`. It is now `double`."""
    fields = field_capabilities["fields"]
    if "7" in MIXED_VALUES and list(fields["code"]) == ["text"]:
        fields["code"] = {"double": fields["code"]["text"] | {"type": "double", "aggregatable": True}}
        del fields["code.keyword"]


def write_until_killed(client: Client, index: str) -> int:
    """Bulk N creates group N, overwrites group N - 1, and deletes half of group N - 2. Returns the acknowledged count."""
    for number in count():
        lines: list[Json] = []
        for line in range(BULK_LINE_COUNT):
            for group in (number, number - 1):
                lines += [{"index": {"_id": f"{group}/{line}"}}, {"bulk": number}]
            lines += [{"delete": {"_id": f"{number - 2}/{line}"}}] * (line % 2)
        try:
            assert not client.fetch_json(f"POST /{index}/_bulk", format_bulk(*lines))["errors"]
        except (OSError, HTTPException):
            break
    return number


def has_acknowledged_writes(client: Client, index: str, bulk_count: int) -> bool:
    search = {"aggs": {"bulks": {"terms": {"field": "bulk", "size": 10_000, "order": {"_key": "asc"}}}}}
    buckets = client.fetch_json(f"POST /{index}/_search", search)["aggregations"]["bulks"]["buckets"]
    print(f"{index}: {bulk_count} bulks were acknowledged, and {len(buckets)} are stored")
    expected_counts = [BULK_LINE_COUNT // 2] * (len(buckets) - 1) + [2 * BULK_LINE_COUNT]
    return (
        len(buckets) - bulk_count in (0, 1) and [bucket["doc_count"] for bucket in buckets] == expected_counts
    )


def check_upgrade(cluster: Cluster, old_binary: Path, new_binary: Path) -> bool:
    start_ms = int(time.time() * 1e3) - DOCUMENT_COUNT
    documents = [create_document(number, start_ms) for number in range(DOCUMENT_COUNT)]
    compound_traces = [document["trace"] for document in documents if len(document["trace"]) != 8]
    searches = [create_search(documents, compound_traces) for _ in range(SEARCH_COUNT)]
    live_indexes = [f"logs-live-{number}" for number in range(WRITER_COUNT)]

    secured_cluster.DUNLIN_BINARY = old_binary
    cluster.start_blob_service("cloud")
    old_nodes = cluster.start_nodes(*ROLES)
    key = cluster.create_key(old_nodes[-1], "logs-*")
    client = cluster.create_client(old_nodes[-1], key)
    load_documents(client, "logs-old", documents)
    old_answers = fetch_answers(client, "logs-old", searches)
    apply_mixed_field_change(old_answers[-1])
    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        clients = [cluster.create_client(old_nodes[-1], key) for _ in live_indexes]
        bulk_counts = pool.map(write_until_killed, clients, live_indexes)
        time.sleep(25)
        cluster.stop_nodes(old_nodes, signal.SIGKILL)

    secured_cluster.DUNLIN_BINARY = new_binary
    for number, node in enumerate(old_nodes, len(cluster.nodes)):
        if (data_directory := node.log_path.with_suffix("")).exists():
            data_directory.rename(cluster.directory / f"{node.role}-{number}")
    new_nodes = cluster.start_nodes(*ROLES)
    client = cluster.create_client(new_nodes[-1], key)
    client.wait_for_success("GET /logs-*/_count")
    logs = "".join(node.log_path.read_text() for node in new_nodes)
    replayed_bytes = sum(map(int, re.findall(r"replayed_bytes=(\d+)", logs)))
    print(f"{replayed_bytes} bytes of the log were replayed")
    results = [has_acknowledged_writes(client, *pair) for pair in zip(live_indexes, bulk_counts, strict=True)]
    upgraded_answers = fetch_answers(client, "logs-old", searches)
    load_documents(client, "logs-new", documents)
    new_answers = fetch_answers(client, "logs-new", searches)
    differences = [
        (search, old, upgraded, new)
        for search, old, upgraded, new in zip(
            [*searches, {}], old_answers, upgraded_answers, new_answers, strict=True
        )
        if upgraded != new or old not in (400, new)
    ]
    for difference in differences[:5]:
        print(*(json.dumps(part)[:700] for part in difference), sep="\n  ")
    print(f"Of {len(new_answers)} requests, the old version refused {old_answers.count(400)}, ", end="")
    print(f"the new version {new_answers.count(400)}, and {len(differences)} have different answers")
    print(sum(upgraded != new for *_, upgraded, new in differences), "differ between old and new segments")
    verification = cluster.verify_store()
    print(verification.stdout, verification.stderr)
    return all(results) and replayed_bytes > 0 and not differences and verification.returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary", type=Path)
    parser.add_argument("--seed", default="0")
    parser.add_argument(
        "--plain-values",
        action="store_true",
        help="Omits colour codes and quoted numbers, which 0.1.0 searched differently",
    )
    arguments = parser.parse_args()
    if arguments.plain_values:
        SEPARATORS.remove(COLOUR_CODE)
        MIXED_VALUES.remove("7")
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory)) as cluster:
        # The cluster has drawn its address by now, so concurrent runs get different ones.
        random.seed(arguments.seed)
        is_correct = check_upgrade(cluster, arguments.old_binary.resolve(), secured_cluster.DUNLIN_BINARY)
    print("The upgrade is correct." if is_correct else "The upgrade is NOT correct.")
    sys.exit(not is_correct)


if __name__ == "__main__":
    main()
