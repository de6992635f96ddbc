"""`dunlin ingest` joins a container's split lines and stack traces, also in a collector's archive (L8).

Trigger: the records name their time `@timestamp`, as Fluent Bit's and Fluentd's Elasticsearch outputs do.

With --control the member is `time`.
"""

from clients_support import encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

PARTS = [("java.io.IOExc", "P"), ("eption: closed", "F"), ("\tat a.B.run(B.java:42)", "F")]


def list_messages(is_control: bool) -> tuple[list[str], list[str]]:
    time_member = {"time" if is_control else "@timestamp": "2026-01-02T03:04:05Z"}
    content = encode_lines({**time_member, "stream": "stdout", "_p": tag, "log": text} for text, tag in PARTS)
    with LocalCluster() as cluster:
        result = ingest_content(cluster, "logs", content)
        assert result.returncode == 0, result.stderr
        messages = [document["log"] for document in search_documents(get_api_port(cluster), "logs")]
    return ["java.io.IOException: closed\n\tat a.B.run(B.java:42)"], messages


run_script(list_messages)
