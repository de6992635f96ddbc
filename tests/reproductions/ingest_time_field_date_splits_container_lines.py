"""`dunlin ingest` joins a container's split lines and stack traces (L8).

Trigger: `--time-field=date` on Fluent Bit's JSON lines, in which `date` and `time` hold the same time.
The control has `--time-field=time`.
"""

from datetime import UTC, datetime, timedelta

from clients_support import encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

PARTS = [("P", "card dec"), ("F", "lined"), ("F", "\tat a.b(C.java:1)")]


def list_stored_logs(is_control: bool) -> tuple[object, object]:
    times = [datetime.now(UTC) + timedelta(milliseconds=number) for number in range(len(PARTS))]
    content = encode_lines(
        {"date": time.timestamp(), "time": time.isoformat(), "stream": "stderr", "_p": tag, "log": log}
        for time, (tag, log) in zip(times, PARTS, strict=True)
    )
    with LocalCluster() as cluster:
        flag = "--time-field=time" if is_control else "--time-field=date"
        ingest_content(cluster, "logs", content, flag).check_returncode()
        lines = search_documents(get_api_port(cluster), "logs")
    return ["card declined\n\tat a.b(C.java:1)"], [line["log"] for line in lines]


run_script(list_stored_logs)
