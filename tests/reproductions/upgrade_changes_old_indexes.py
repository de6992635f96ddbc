"""After an upgrade, an index of 0.1.0 applies or refuses its mapping options and keeps its dates.

Trigger: the fixture is a bucket in which 0.1.0 stored the indexes of `MAPPINGS`, and rows of 1677-09-21 and
2262-04-10. The control makes the same requests of this version.
"""

import zipfile
from pathlib import Path
from typing import Any

from known_support import (
    KnownCluster,
    index_documents,
    require_success,
    select_differences,
    send_until_answered,
)
from operator_support import Bucket
from script_support import run_script

FIXTURE_PATH = Path(__file__).with_name("fixtures") / "mapping-options-v1.zip"
MAPPINGS = {
    "excluded": {"_source": {"excludes": ["password"]}},
    "static": {"dynamic": False},
    "normalized": {"properties": {"user": {"type": "keyword", "normalizer": "lowercase"}}},
}
TIMES = ["1677-09-21T12:00:00.000Z", "2262-04-10T12:00:00.000Z"]


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(indexer_count=0, searcher_count=0, coordinator_count=0) as cluster:
        if not is_control:
            with zipfile.ZipFile(FIXTURE_PATH) as archive:
                for key in archive.namelist():
                    Bucket(cluster.store.port).put_object(key, archive.read(key))
        for role in ("coordinator", "indexer", "searcher"):
            cluster.create_node(role).start_process()
        cluster.wait_until_ready()
        port, expected, actual = cluster.get_node("searcher").port, {}, {}
        indexes = [
            index
            for index, mappings in MAPPINGS.items()
            if not is_control
            or send_until_answered(port, "PUT", f"/{index}", {"mappings": mappings}).status == 200
        ]
        if is_control:
            index_documents(port, "dates", {text: {"@timestamp": text} for text in TIMES})
        for index in indexes:
            index_documents(port, index, {1: {"user": "Alice", "password": "hunter2"}})
        if "excluded" in indexes:
            print(
                "reported mapping:",
                require_success(port, "GET", "/excluded/_mapping")["excluded"]["mappings"].get("_source"),
            )
            response = send_until_answered(port, "GET", "/excluded/_doc/1")
            expected["returns an excluded field"], actual["returns an excluded field"] = (
                False,
                "hunter2" in str(response.body),
            )
        for index, expected_count in {"static": 0, "normalized": 1}.items():
            response = send_until_answered(port, "GET", f"/{index}/_count?q=user:alice")
            expected[f"count in {index}"] = expected_count
            actual[f"count in {index}"] = expected_count if response.status == 400 else response.body["count"]
        body = {"sort": "@timestamp", "docvalue_fields": ["@timestamp"]}
        hits = require_success(port, "POST", "/dates/_search", body)["hits"]["hits"]
        expected["dates"], actual["dates"] = TIMES, [hit["fields"]["@timestamp"][0] for hit in hits]
        return select_differences(expected, actual)


if __name__ == "__main__":
    run_script(check_behaviour)
