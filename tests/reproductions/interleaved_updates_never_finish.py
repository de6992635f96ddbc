"""Any number of small updates of large documents in a bulk apply.

Trigger: a bulk of 0.9 MB has 20,000 updates that cycle through 10 documents of 1 MB.
Control: the same updates are sorted by id, or have no condition.
"""

from typing import Any

from local_cluster import LocalCluster, encode_bulk, send_request, send_with_retries
from queries_support import NODE_ARGUMENTS
from script_support import run_script


def check_behaviour(is_control: bool, has_condition: bool = False, scale: int = 1) -> tuple[Any, Any]:
    document_count, byte_count, update_count = (
        (1, 15_000_000, 8_000) if has_condition else (10 * scale, 10**6, 20_000 * scale)
    )
    role_arguments = {"indexer": NODE_ARGUMENTS, "searcher": NODE_ARGUMENTS}
    with LocalCluster(profile="cloud", role_arguments=role_arguments) as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        for number in range(document_count):
            receipt = send_with_retries(
                port, "PUT", f"/logs/_doc/{number}", {"padding": " " * byte_count}
            ).body
            assert receipt["result"] == "created", receipt
        ids = [str(number % document_count) for number in range(update_count)]
        lines: list[Any] = []
        for number, document_id in enumerate(sorted(ids) if is_control else ids):
            lines += [{"update": {"_id": document_id}}, {"doc": {"count": number}}]
        if has_condition and not is_control:
            lines[0]["update"].update(if_seq_no=receipt["_seq_no"], if_primary_term=receipt["_primary_term"])
        path = "/logs/_bulk?filter_path=errors,error.reason"
        response = send_request(port, "POST", path, encode_bulk(lines), timeout=400)
        print(f"the bulk took {response.end_time - response.start_time:.1f} s")
        return (200, {"errors": False}), (response.status, response.body)


if __name__ == "__main__":
    run_script(check_behaviour)
