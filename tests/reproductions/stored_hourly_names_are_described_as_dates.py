"""`_field_caps` lists the type that searches use, also for the segments of an earlier release.

Trigger: the fixture is a bucket with `DOCUMENT` in a segment of format version 3, whose footer counts `2026-01-02-09`
as a date. The control writes it with this version.
"""

import zipfile
from pathlib import Path
from typing import Any

from known_support import KnownCluster
from operator_support import Bucket
from queries_support import SearchClient
from script_support import run_script

FIXTURE_PATH = Path(__file__).with_name("fixtures") / "hourly-names-v3.zip"
DOCUMENT = {"hour": "2026-01-02-09", "day": "2026-01-02"}


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster(indexer_count=0, searcher_count=0, coordinator_count=0) as cluster:
        if not is_control:
            with zipfile.ZipFile(FIXTURE_PATH) as archive:
                for key in archive.namelist():
                    Bucket(cluster.store.port).put_object(key, archive.read(key))
        for role in ("coordinator", "indexer", "searcher"):
            cluster.create_node(role).start_process()
        cluster.wait_until_ready()
        client = SearchClient(cluster.get_node("searcher").port)
        if is_control:
            client.create_index("hours", [DOCUMENT])
        fields = client.require_success("GET", "/hours/_field_caps?fields=hour,day")["fields"]
        return {"hour": ["text"], "day": ["date"]}, {name: list(types) for name, types in fields.items()}


if __name__ == "__main__":
    run_script(check_behaviour)
