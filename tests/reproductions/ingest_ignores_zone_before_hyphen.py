"""`dunlin ingest` reads the zone after a time, and keeps indented lines with their first line (L8, L9).

Triggers: PostgreSQL's `log_line_prefix = '%t-%u-'` puts a hyphen and a user name after `CET`; a line of a stack trace
starts with one space and `ERROR:`.
Causes: `is_whole_word` (dunlin/src/ingest/time_suffix.rs) and `has_padded_level` (line_time.rs).
The control has a space after the zone, and a tab before `ERROR:`.
"""

from typing import Any

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script


def compute_results(is_control: bool) -> tuple[Any, Any]:
    separator, indentation = (" ", "\t") if is_control else ("-", " ")
    trace = f"2026-01-05 08:00:00 insert failed\n{indentation}ERROR: duplicate key\n\tat a.B.run(B.java:1)\n"
    with LocalCluster() as cluster:
        ingest_content(
            cluster, "zone", f"2026-01-05 08:00:00 CET{separator}postgres-LOG: ready\n"
        ).check_returncode()
        ingest_content(cluster, "trace", trace).check_returncode()
        port = get_api_port(cluster)
        actual = (search_documents(port, "zone")[0]["@timestamp"], len(search_documents(port, "trace")))
    return ("2026-01-05T07:00:00Z", 1), actual


run_script(compute_results)
