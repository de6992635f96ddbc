"""A search through an alias with a different filter on each index stays within the searcher's memory limit.

Trigger: one alias covers 300 indexes with one filter each, and a search has a `terms` query of 30,000 values (400 KB).
Control: every index has the same filter.
"""

from local_cluster import LocalCluster, encode_bulk
from queries_support import NODE_ARGUMENTS, SearchClient
from script_support import run_reproduction

INDEX_COUNT, TERM_COUNT, MEMORY_LIMIT_MB = 300, 30_000, 512


def read_peak_memory_mb(process_id: int) -> int:
    with open(f"/proc/{process_id}/status") as status_file:
        return next(int(line.split()[1]) >> 10 for line in status_file if line.startswith("VmHWM"))


def check_behaviour(is_control: bool) -> tuple[bool, str]:
    searcher_arguments = [*NODE_ARGUMENTS, f"--memory-limit-mb={MEMORY_LIMIT_MB}"]
    with LocalCluster(role_arguments={"indexer": NODE_ARGUMENTS, "searcher": searcher_arguments}) as cluster:
        searcher = cluster.list_running_nodes("searcher")[0]
        client, lines, actions = SearchClient(searcher.port), [], []
        for number in range(INDEX_COUNT):
            name, team = f"logs-{number}", "team" if is_control else f"team{number}"
            lines += [{"index": {"_index": name}}, {"team": team, "trace": "trace5"}]
            actions.append({"add": {"index": name, "alias": "teams", "filter": {"term": {"team": team}}}})
        client.require_success("POST", "/_bulk?refresh=true", encode_bulk(lines))
        client.require_success("POST", "/_aliases", {"actions": actions})
        query = {"terms": {"trace.keyword": [f"trace{number}" for number in range(TERM_COUNT)]}}
        response = client.send_once("POST", "/teams/_search", {"size": 1, "query": query})
        peak_mb = read_peak_memory_mb(searcher.process.pid)
    hit_count = response.body["hits"]["total"]["value"] if response.status == 200 else response.body
    return hit_count == INDEX_COUNT and peak_mb <= MEMORY_LIMIT_MB, (
        f"expected {INDEX_COUNT} hits within {MEMORY_LIMIT_MB} MiB; actual: status {response.status}, hits {hit_count}, "
        f"{peak_mb} MiB, {response.end_time - response.start_time:.1f} s"
    )


run_reproduction(check_behaviour)
