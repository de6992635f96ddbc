"""`dunlin ingest` joins a stack trace, and a date inside it is not a time (L8; docs/command-line.md).

Trigger: `--time-format` with `%z` or `%s`. An indented line of a trace has an old date or, for `%s`, any number.
The trace is split, and its parts are dated 2019 or 1970, with exit status 0.

With --control the format has no offset.
"""

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script


def list_document_times(is_control: bool) -> tuple[dict[str, list[str]], dict[str, list[str]]]:
    trace = "02.01.2026 03:04:05 +0000 handshake failed\n    expired 01.05.2019 00:00:00 +0000\n\tat a.B(B.java:42)\n"
    contents = {"%d.%m.%Y %H:%M:%S" if is_control else "%d.%m.%Y %H:%M:%S %z": trace}
    if not is_control:
        contents["%s"] = "1767323045 request failed\n\tat a.B.run(B.java:42)\n\tat a.C.run(C.java:7)\n"
    actual = {}
    with LocalCluster() as cluster:
        for number, (time_format, content) in enumerate(contents.items()):
            result = ingest_content(cluster, f"case-{number}", content, f"--time-format={time_format}")
            assert result.returncode == 0, result.stderr
            documents = search_documents(get_api_port(cluster), f"case-{number}")
            actual[time_format] = [document["@timestamp"] for document in documents]
    return {time_format: ["2026-01-02T03:04:05Z"] for time_format in contents}, actual


run_script(list_document_times)
