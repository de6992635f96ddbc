"""Loading the output of `dunlin search --json` stores the same lines (L8, L9).

Trigger: a container runtime split one line. If the joined record keeps `"_p":"P"` from its first part,
the next load appends the following line, 30 s later, without a separator.

With --control no line is split.
"""

from datetime import UTC, datetime, timedelta

from clients_support import encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script


def compare_copies(is_control: bool) -> tuple[object, object]:
    parts = [(60, "F", "card declined")] if is_control else [(60, "P", "card dec"), (60, "F", "lined")]
    now = datetime.now(UTC)
    content = encode_lines(
        {"time": (now - timedelta(seconds=age)).isoformat(), "stream": "stdout", "_p": tag, "log": log}
        for age, tag, log in [*parts, (30, "F", "user signed in")]
    )
    with LocalCluster() as cluster:
        ingest_content(cluster, "logs", content).check_returncode()
        lines = search_documents(get_api_port(cluster), "logs")
        ingest_content(cluster, "copy", encode_lines(lines), "--no-multiline").check_returncode()
        copied_lines = search_documents(get_api_port(cluster), "copy")
    return [line["log"] for line in lines], [line["log"] for line in copied_lines]


run_script(compare_copies)
