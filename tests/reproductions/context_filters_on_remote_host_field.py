"""`dunlin search --context` omits the surrounding lines if the match has a field such as `err.hostname`.

Trigger: all lines have `hostname: web-1`, and the match also has `err.hostname`, `req.headers.host`,
`db.host` or the like, which names a remote host. Its context is limited to lines with that value too, so
it is empty or shows distant lines as adjacent, with no `--`. With two matches, one line can be printed
twice.

Cause: `is_origin_field` (crates/dunlin/src/search/context.rs) accepts any path whose last component is
`host`, `pod` or `container`, and `create_origin_filters` requires all of them. `last_keys_by_origin`
removes duplicates only within one set of filters.

`--control` names the field `err.address`.
"""

# Expected failure: always

from typing import Any

from clients_support import encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script


def compute_results(is_control: bool) -> tuple[Any, Any]:
    records = [
        {"time": f"2026-01-05T08:00:0{number}Z", "hostname": "web-1", "number": number} for number in range(6)
    ]
    records[2] |= {"msg": "lookup failed", "err": {"address" if is_control else "hostname": "db.internal"}}
    records[4] |= {"msg": "request failed"}
    with LocalCluster() as cluster:
        ingest_content(cluster, "app", encode_lines(records)).check_returncode()
        actual = {
            query: [
                line["number"]
                for line in search_documents(get_api_port(cluster), "app", query, "--context=2")
            ]
            for query in ["lookup", "failed"]
        }
    return {"lookup": [0, 1, 2, 3, 4], "failed": [0, 1, 2, 3, 4, 5]}, actual


run_script(compute_results)
