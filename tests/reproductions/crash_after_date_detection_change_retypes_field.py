"""A `text` field becomes `date` if its indexer is killed after a change of date templates whose commit took over 2 s.

Trigger: the data prefixes take 5 s. `--control` leaves them fast.
"""

# Expected failure: depends on timing

from typing import Any

from local_cluster import LocalCluster
from queries_support import SearchClient
from script_support import run_script


def fetch_types(client: SearchClient) -> list[str]:
    return list(client.require_success("GET", "/logs/_field_caps?fields=created")["fields"]["created"])


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        client = SearchClient(cluster.list_running_nodes("searcher")[0].port)
        client.create_index("logs", [{"message": "first"}])
        if not is_control:
            cluster.set_store_faults({"slow_prefixes": {f"data-{number}": 5_000 for number in range(64)}})
        client.write_documents("logs", [{"created": "02.01.2026"}], first_id=1)
        template = {"match_mapping_type": "date", "mapping": {"type": "date", "format": "dd.MM.yyyy"}}
        client.require_success("PUT", "/logs/_mapping", {"dynamic_templates": [{"dates": template}]})
        expected = fetch_types(client)
        indexer = cluster.list_running_nodes("indexer")[0]
        indexer.stop_process()
        cluster.set_store_faults({})
        indexer.start_process()
        cluster.wait_until_ready()
        client.write_documents("logs", [{"message": "last"}], first_id=2)
        return expected, fetch_types(client)


run_script(check_behaviour)
