"""After an acknowledged delete, a get does not return an older version of the document (P2, W10).

Trigger: 0.1.0 stored an overwrite outside the id window as a second row. After the upgrade a client gets the document,
and deletes it with the `if_seq_no` and `if_primary_term` of that get.
Cause: `delete_duplicate_row` (dunlin-indexer/src/state/resolve.rs) takes the two rows for duplicate `create` operations
also up to `pre_upgrade_epoch`, and removes only the newer one.
Control: the delete has no condition.
"""

import zipfile
from pathlib import Path
from typing import Any

from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster
from script_support import run_script

FIXTURE_PATH = Path(__file__).parents[1] / "operations/fixtures/cases/overwritten-ids-v1.zip"


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster, zipfile.ZipFile(FIXTURE_PATH) as archive:
        bucket = Bucket(cluster.store.port)
        for key in archive.namelist():
            if "/" in key:
                bucket.put_object(key, archive.read(key))
        port, sources = cluster.start_cluster(bucket.url)[1].port, {}
        for document_id in ["logged", "committed", "versioned"]:
            path = f"/logs/_doc/{document_id}"
            document = send_with_retries(port, "GET", path).body
            assert document["_source"] == {"n": 1}, document
            condition = f"?if_seq_no={document['_seq_no']}&if_primary_term={document['_primary_term']}"
            response = send_with_retries(port, "DELETE", path + ("" if is_control else condition))
            assert response.body["result"] == "deleted", response
            sources[document_id] = send_with_retries(port, "GET", path).body.get("_source")
        return dict.fromkeys(sources), sources


run_script(check_behaviour)
