"""A bare `inf`, `nan` or `+Inf` is quoted also if whitespace follows it. The control has no whitespace."""

from typing import Any

from local_cluster import LocalCluster, send_with_retries
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster(searcher_count=0) as cluster:
        port, suffix = cluster.list_running_nodes("indexer")[0].port, "" if is_control else " "
        sources = [f'{{"ratio": {word}{suffix}}}'.encode() for word in ("NaN", "nan", "-inf", "+Inf")]
        return [201] * 4, [
            send_with_retries(port, "POST", "/events/_doc", source).status for source in sources
        ]


run_script(check_behaviour)
