"""After an acknowledged `_delete_by_query`, a get does not return an older version of the document (P2, W21).

Trigger: 0.1.0 stored an overwrite outside the id window as a second row. After the upgrade, a query that matches only the
current version deletes it.
Control: the documents are deleted by id.
Cause: `delete_duplicate_row` (dunlin-indexer/src/state/resolve.rs) removes only the named row for `SearchHit`.
"""

# Expected failure: always

import zipfile
from pathlib import Path
from typing import Any

import operator_support
from known_support import require_success, send_until_answered
from script_support import run_script

FIXTURE_PATH = Path(operator_support.__file__).parents[1] / "operations/fixtures/cases/overwritten-ids-v1.zip"
PATHS = [f"/logs/_doc/{document_id}" for document_id in ("logged", "committed", "versioned")]


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with operator_support.ManualCluster() as cluster, zipfile.ZipFile(FIXTURE_PATH) as archive:
        bucket = operator_support.Bucket(cluster.store.port)
        for key in archive.namelist():
            if "/" in key:
                bucket.put_object(key, archive.read(key))
        port = cluster.start_cluster(bucket.url)[1].port
        for path in PATHS:
            assert require_success(port, "GET", path)["_source"] == {"n": 1}
            if is_control:
                require_success(port, "DELETE", path)
        if not is_control:
            body = {"query": {"term": {"n": 1}}}
            assert require_success(port, "POST", "/logs/_delete_by_query", body)["deleted"] == len(PATHS)
        return [None] * len(PATHS), [
            send_until_answered(port, "GET", path).body.get("_source") for path in PATHS
        ]


if __name__ == "__main__":
    run_script(check_behaviour)
