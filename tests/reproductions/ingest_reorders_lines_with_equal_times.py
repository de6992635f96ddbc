"""`dunlin ingest` keeps the order of lines with equal times on 4 shards.

Trigger: text in which one late line separates lines of the same second; JSON with equal `@timestamp`
values; JSON with no time.

`--control` omits the late line, and gives the JSON lines the member `time`.
"""

from typing import Any

from clients_support import encode_lines, get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

TIME = "2026-01-05T08:00:05Z"
NUMBERS = list(range(8))


def compute_results(is_control: bool) -> tuple[Any, Any]:
    text_lines = [f"{TIME} step {number}\n" for number in NUMBERS]
    if not is_control:
        text_lines.insert(4, "2026-01-05T08:00:04Z late line\n")
    encode_steps = lambda members: encode_lines(members | {"message": f"step {number}"} for number in NUMBERS)
    contents = {
        "interleaved": "".join(text_lines),
        "timestamp-member": encode_steps({"time" if is_control else "@timestamp": TIME}),
        "undated-json": encode_steps({"time": TIME} if is_control else {}),
    }
    orders = {}
    with LocalCluster(indexer_count=2) as cluster:
        port = get_api_port(cluster)
        for index, content in contents.items():
            send_with_retries(port, "PUT", f"/{index}", {"settings": {"number_of_shards": 4}})
            ingest_content(cluster, index, content).check_returncode()
            orders[index] = [
                int(line["message"].split()[-1]) for line in search_documents(port, index, "step")
            ]
    return dict.fromkeys(contents, NUMBERS), orders


run_script(compute_results)
