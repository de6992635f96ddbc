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
        suffixes = [f"CET{separator}postgres-{text}" for text in ["LOG: ready", "QUERY:  a", "LOCATION:  b"]]
        suffixes.append("EST-web01:ERROR: c")
        content = "".join(f"2026-01-05 08:00:0{number} {text}\n" for number, text in enumerate(suffixes))
        ingest_content(cluster, "zone", content).check_returncode()
        ingest_content(cluster, "trace", trace).check_returncode()
        port = get_api_port(cluster)
        times = sorted(document["@timestamp"] for document in search_documents(port, "zone"))
        actual = (times, len(search_documents(port, "trace")))
    return ([f"2026-01-05T{time}Z" for time in ["07:00:00", "07:00:01", "07:00:02", "08:00:03"]], 1), actual


run_script(compute_results)
