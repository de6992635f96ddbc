"""A logfmt line with a valid `ts` gets the previous line's time if it also has a pair such as `time=12ms`.

The manual says "the first valid one of" the time keys, for JSON and logfmt. The command prints no note.

Cause: `find_logfmt_value` (crates/dunlin/src/ingest/line_time.rs) returns only the best-ranked key, and
`find_text_time` tries no other after that value fails to parse.

`--control` names the duration `took`.
"""

# Expected failure: always

from typing import Any

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

TIMES = ["2026-01-05T08:00:00Z", "2026-01-05T15:30:00Z"]


def compute_results(is_control: bool) -> tuple[Any, Any]:
    key = "took" if is_control else "time"
    content = (
        f'ts={TIMES[0]} level=info msg=started\nts={TIMES[1]} level=warn msg="slow query" {key}=1200ms\n'
    )
    with LocalCluster() as cluster:
        ingest_content(cluster, "app", content).check_returncode()
        return TIMES, [document["@timestamp"] for document in search_documents(get_api_port(cluster), "app")]


run_script(compute_results)
