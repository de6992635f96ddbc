"""40,000 indexes of one 5,000-field template work, beside another tenant with no failed request.

Trigger: bulks create the indexes, each with one line that has a field of its own. They are searched, scrolled and
asked for their fields. Their policy is changed, each indexer is killed, and all is read again. The other tenant
writes and searches throughout, except during the takeovers. No node may exceed its memory limit. At the end half of the
indexes get another mapping, all are searched in every field, and their settings and dynamic templates are changed.

With --control the template has 50 fields.
"""

import contextlib
import threading
import time
from collections import Counter
from collections.abc import Iterator
from typing import Any
from urllib.parse import quote

from guards_support import (
    ADMINISTRATOR,
    IS_CONTROL,
    SecuredCluster,
    describe_response,
    require_success,
    run_check,
    send_request,
)
from local_cluster import encode_bulk, send_with_retries

INDEX_COUNT = 40_000
INDEXES_PER_BULK = 2_000
PAGE_SIZE = 10_000
FIELD_COUNT = 50 if IS_CONTROL else 5_000
FIELD_NAMES = [f"service.module{number // 100}.attribute_name_{number}" for number in range(FIELD_COUNT)]


def send_once(port: int, method: str, path: str, body: Any = None) -> dict[str, Any]:
    """Returns the body of a 200 response. Raises AssertionError for any other, since no fault is active."""
    response = send_request(port, ADMINISTRATOR, method, path, body)
    print(f"{method} {path}: {response.status} after {response.end_time - response.start_time:.1f} s")
    assert response.status == 200, f"{method} {path}: {describe_response(response)}"
    return response.body


def put_policy(port: int, min_age: str) -> None:
    policy = {"phases": {"delete": {"min_age": min_age, "actions": {"delete": {}}}}}
    send_once(port, "PUT", "/_ilm/policy/logs", {"policy": policy})


def create_indexes(port: int) -> None:
    mappings = {"properties": {name: {"type": "keyword", "ignore_above": 1024} for name in FIELD_NAMES}}
    template = {"settings": {"lifecycle.name": "logs"}, "mappings": mappings}
    send_once(port, "PUT", "/_index_template/logs", {"index_patterns": ["logs-*"], "template": template})
    for start in range(0, INDEX_COUNT, INDEXES_PER_BULK):
        lines = []
        for number in range(start, start + INDEXES_PER_BULK):
            source = {FIELD_NAMES[0]: "Two Words", "number": number, f"own_{number}": True}
            lines += [{"create": {"_index": f"logs-{number}"}}, source]
        assert not send_once(port, "POST", "/_bulk?refresh=wait_for", encode_bulk(lines))["errors"]


def check_reads(port: int) -> None:
    # Only the declared keyword matches this term.
    search = {"query": {"term": {FIELD_NAMES[0]: "Two Words"}}, "track_total_hits": True}
    total = send_once(port, "POST", "/logs-*/_search", search)["hits"]["total"]["value"]
    assert total == INDEX_COUNT, f"the search has {total} hits"
    page, numbers = send_once(port, "POST", "/logs-*/_search?scroll=1m", {**search, "size": PAGE_SIZE}), []
    while page["hits"]["hits"]:
        numbers += [hit["_source"]["number"] for hit in page["hits"]["hits"]]
        page = send_once(port, "POST", "/_search/scroll", {"scroll": "1m", "scroll_id": page["_scroll_id"]})
    assert sorted(numbers) == list(range(INDEX_COUNT)), f"the scroll has {len(numbers)} hits"

    index_filter = {"range": {"number": {"gte": 1_000}}}
    for body, numbers in (
        ({}, range(INDEX_COUNT)),
        ({"index_filter": index_filter}, range(1_000, INDEX_COUNT)),
    ):
        response = send_once(port, "POST", "/logs-*/_field_caps?fields=*", body)
        assert response["indices"] == sorted(f"logs-{number}" for number in numbers), (
            "other indexes are listed"
        )
        for type_name, names in (
            ("keyword", FIELD_NAMES),
            ("boolean", [f"own_{number}" for number in numbers]),
        ):
            listed_names = {name for name, types in response["fields"].items() if type_name in types}
            assert listed_names == set(names), f"{len(listed_names)} fields of type {type_name} are listed"


@contextlib.contextmanager
def run_other_tenant(port: int, authorization: str, statuses: Counter[int]) -> Iterator[None]:
    stop_event = threading.Event()

    def send_requests() -> None:
        while not stop_event.wait(0.1):
            for path in ("/globex-logs/_doc", "/globex-*/_search"):
                response = send_request(port, authorization, "POST", path, {})
                statuses[response.status] += 1
                if response.status not in (200, 201):
                    print(f"other tenant, {path}: {describe_response(response)}")

    thread = threading.Thread(target=send_requests)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def check_behaviour() -> tuple[bool, str, Any]:
    expected = "every request succeeds with all indexes, and no node exceeds its memory"
    with SecuredCluster(indexer_count=2) as cluster:
        port, statuses = cluster.get_port("searcher"), Counter[int]()
        _, globex = cluster.create_key("globex", "globex-*", ["admin"])
        require_success(port, globex, "POST", "/globex-logs/_doc", {})
        try:
            with run_other_tenant(port, globex, statuses):
                put_policy(port, "30d")
                create_indexes(port)
                check_reads(port)
                put_policy(port, "60d")
            # One of the two owns the catalog. The first takeover reads the policy change from the log.
            for indexer in cluster.list_running_nodes("indexer"):
                indexer.stop_process()
                indexer.erase_disk()
                indexer.start_process()
                start_time = time.monotonic()
                cluster.wait_until_ready()
                require_success(port, ADMINISTRATOR, "GET", "/logs-*,globex-*/_count?wait_for_writes=true")
                print(f"takeover: {time.monotonic() - start_time:.1f} s")
            with run_other_tenant(port, globex, statuses):
                check_reads(port)
                # Every second index by name gets another mapping.
                expression = ",".join(f"logs-*{digit}" for digit in "02468")
                send_once(port, "PUT", f"/{expression}/_mapping", {"properties": {"added": {"type": "long"}}})
                for query, expected_count in (('"Two Words"', INDEX_COUNT), ('absent:"-"', 0)):
                    count = send_once(port, "GET", f"/logs-*/_count?q={quote(query)}")["count"]
                    assert count == expected_count, f"{query} has {count} hits"
                search = {"size": PAGE_SIZE, "fields": ["*"], "highlight": {"fields": {"*": {}}}}
                hits = send_once(port, "POST", "/logs-*/_search?q=%22Two+Words%22", search)["hits"]["hits"]
                highlight_count = sum(FIELD_NAMES[0] in hit.get("highlight", {}) for hit in hits)
                assert highlight_count == PAGE_SIZE, f"{highlight_count} hits have a highlight"
                put_policy(port, "90d")
                send_once(port, "PUT", "/logs-*/_settings", {"index.query.default_field": FIELD_NAMES[0]})
                rule = {"ids": {"match": "*_id", "mapping": {"type": "keyword"}}}
                send_once(port, "PUT", "/logs-*/_mapping", {"dynamic_templates": [rule]})
        except AssertionError as error:
            return False, expected, f"{error}; {cluster.describe_memory()}"
        written_bytes = send_with_retries(cluster.store.port, "GET", "/_admin/stats").body["bytes_written"]
        actual = (
            f"{cluster.describe_memory()}; {written_bytes >> 20} MiB written to the store; "
            f"the other tenant got {dict(statuses)}"
        )
        return not cluster.killed_nodes and set(statuses) == {200, 201}, expected, actual


run_check(check_behaviour)
