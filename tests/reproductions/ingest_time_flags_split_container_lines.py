"""`dunlin ingest` joins a container's split lines and stack traces (L8), whichever flag selects their time.

Trigger: the records have `@timestamp`, as Fluent Bit's do, and the command has `--time-field` or `--no-parse-time`.

The control omits the flags.
"""

from datetime import UTC, datetime

from clients_support import encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

PARTS = [("P", "card dec"), ("F", "lined"), ("F", "\tat a.b(C.java:1)")]
FLAGS = ["--time-field=@timestamp", "--time-field=time", "--no-parse-time"]


def list_stored_logs(is_control: bool) -> tuple[object, object]:
    time, actual = datetime.now(UTC).isoformat(timespec="milliseconds"), {}
    content = encode_lines(
        {"@timestamp": time, "time": time, "stream": "stderr", "_p": tag, "log": log} for tag, log in PARTS
    )
    with LocalCluster() as cluster:
        for number, flag in enumerate(FLAGS):
            ingest_content(
                cluster, f"logs-{number}", content, *([] if is_control else [flag])
            ).check_returncode()
            actual[flag] = [line["log"] for line in search_documents(get_api_port(cluster), f"logs-{number}")]
        # With another time field, `time` is data, which joining would drop.
        content = encode_lines(
            {"ts": time, "time": number, "stream": "stderr", "log": log}
            for number, (_, log) in enumerate(PARTS)
        )
        ingest_content(cluster, "durations", content, "--time-field=ts").check_returncode()
        durations = [line["time"] for line in search_documents(get_api_port(cluster), "durations")]
    return ({flag: ["card declined\n\tat a.b(C.java:1)"] for flag in FLAGS}, [0, 1, 2]), (actual, durations)


run_script(list_stored_logs)
