"""A write that is acknowledged after the response to its index's deletion is not lost.

Trigger: the catalog's owner cannot connect to the owner of the index's shard. `DELETE /logs` times out
with 503, and is retried. A write then goes through a node that has the old entry cached. The control has
no network fault. Needs root and nft, in a network namespace that has only loopback.
"""

# Duration: 85 s

import sys
import time

from history_support import FaultCluster, GroupNode, send_http, send_until_answered


def list_shard_owners(cluster: FaultCluster, port: int) -> list[GroupNode]:
    rows = send_until_answered(port, "GET", "/_cat/owners?format=json").body
    return [next(node for node in cluster.nodes if row["node"].endswith(f":{node.port}")) for row in rows]


def run_test(has_fault: bool) -> tuple[bool, int]:
    with FaultCluster(
        indexer_count=2, searcher_count=2, role_arguments={"coordinator": ["--shards-per-indexer=1"]}
    ) as cluster:
        admin_port, writer_port = (node.port for node in cluster.list_running_nodes("searcher"))
        assert send_until_answered(writer_port, "PUT", "/logs/_doc/old", {"message": "old"}).status == 201
        time.sleep(5)
        first, second = list_shard_owners(cluster, admin_port)
        assert first is not second, "the catalog and the index have the same owner"
        # A running leader would move the catalog within 5 s, which ends the fault.
        cluster.list_running_nodes("coordinator")[0].pause_process()
        table = cluster.cut_links([(first, second)], "reject with tcp reset") if has_fault else None
        statuses = [send_http(admin_port, "DELETE", "/logs", timeout=60).status for _ in range(2)]
        statuses.append(send_http(writer_port, "HEAD", "/logs").status)
        write = send_http(writer_port, "PUT", "/logs/_doc/new", {"message": "new"})
        print(f"DELETE, its retry and HEAD returned {statuses}; the later write returned {write.status}")
        if table:
            cluster.restore_links(table)
        cluster.list_running_nodes("coordinator")[0].resume_process()
        time.sleep(15)
        is_promised = write.status == 201
        return is_promised, send_until_answered(writer_port, "GET", "/logs/_doc/new").status


if __name__ == "__main__":
    try:
        is_promised, status = run_test("--control" not in sys.argv)
    except Exception as error:
        print(f"the harness failed: {error!r}")
        sys.exit(2)
    print(
        f"get of the acknowledged document: expected {200 if is_promised else 'any status'}, actual {status}"
    )
    sys.exit(1 if is_promised and status != 200 else 0)
