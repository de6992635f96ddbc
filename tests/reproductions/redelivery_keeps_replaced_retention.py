"""An acknowledged change of a policy decides the retention of every shard (D2; guarantees.md).

An index has two shards. For about 5 s, the catalog's owner cannot reach the owner of the second. Meanwhile the index's
policy goes from 400 days to 30 s, the first shard's owner is killed, and the policy goes to 400 days and then to 20 s.
Trigger: the first shard exceeds the growth threshold between the last two changes. Control: it gets small bulks.
"""

# Duration: 150 s

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from local_cluster import encode_bulk, send_with_retries
from membership_support import DynamicCluster
from operator_support import Bucket, run_verify, write_documents
from script_support import run_script, wait_until

POLICY_PATH = "/_ilm/policy/audit"


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with DynamicCluster(has_link_faults=True) as cluster, ThreadPoolExecutor(10) as pool:
        arguments = ["--shards-per-indexer=1"]
        cluster.start_node("coordinator", arguments=arguments)
        indexers, port = cluster.start_nodes("indexer", 4, arguments), cluster.start_node("searcher").port
        cluster.wait_until_ready()

        def start_change(min_age: str) -> Any:
            """Returns the request's future once the catalog has stored `min_age`."""
            policy = {"policy": {"phases": {"delete": {"min_age": min_age, "actions": {"delete": {}}}}}}
            change = pool.submit(send_with_retries, port, "PUT", POLICY_PATH, policy)
            assert wait_until(
                lambda: f"'{min_age}'" in str(send_with_retries(port, "GET", POLICY_PATH).body), 5, 0.01
            )
            return change

        def count_lines() -> int:
            path = "/audit/_search?q=message:line&size=0&wait_for_writes=true"
            return send_with_retries(port, "GET", path).body["hits"]["total"]["value"]

        def find_owner(row: Any) -> Any:
            return next(node for node in indexers if row["node"].endswith(f":{node.port}"))

        time.sleep(8)
        assert start_change("400d").result().status == 200
        settings = {"settings": {"number_of_shards": 2, "lifecycle.name": "audit"}}
        assert send_with_retries(port, "PUT", "/audit", settings).status == 200
        assert write_documents(port, [("audit", str(number)) for number in range(100)])
        time.sleep(5)
        rows = send_with_retries(port, "GET", "/_cat/owners?format=json").body
        first_owner, second_owner = (find_owner(row) for row in rows if int(row["docs"] or 0))
        catalog_owner = find_owner(rows[0])
        assert len({first_owner.port, second_owner.port, catalog_owner.port}) == 3, rows
        body = encode_bulk([{"create": {}}, {"message": " " * (1 if is_control else 20_000)}] * 200)

        cluster.block_links([catalog_owner], [second_owner.port + 1])
        start_time, changes = time.monotonic(), [start_change("30s")]
        time.sleep(0.3)
        first_owner.stop_process()
        changes.append(start_change("400d"))
        assert write_documents(port, [("audit", str(number)) for number in range(100)])
        list(
            pool.map(lambda _: send_with_retries(second_owner.port, "POST", "/audit/_bulk", body), range(100))
        )
        time.sleep(0.2)
        changes.append(start_change("20s"))
        cluster.restore_links()
        print(f"the link was blocked for {time.monotonic() - start_time:.1f} s")

        assert [change.result().status for change in changes] == [200] * 3
        print(f"all changes were acknowledged after {time.monotonic() - start_time:.1f} s")
        print(send_with_retries(port, "GET", "/audit/_settings").body)
        wait_until(lambda: count_lines() == 0, 120, 2)
        exit_status, output = run_verify(Bucket(cluster.store.port).url)
        print(output)
        return {"line_count": 0, "verify": 0}, {"line_count": count_lines(), "verify": exit_status}


run_script(check_behaviour)
