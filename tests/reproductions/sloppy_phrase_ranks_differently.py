"""A phrase with slop is scored as in Elasticsearch (Q1); docs/search.md lists no such difference.

Trigger: a document repeats a word of the phrase. `EXPECTED_IDS` is the order that OpenSearch 3 returns.

With --control the words occur once, at different distances.
"""

from clients_support import get_api_port
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

MESSAGES = ["card declined card y", "card card declined y"]
CONTROL_MESSAGES = ["card declined x y", "card x declined y"]
EXPECTED_IDS = ["0", "1"]


def list_ranked_ids(is_control: bool) -> tuple[list[str], list[str]]:
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        for number, message in enumerate(CONTROL_MESSAGES if is_control else MESSAGES):
            send_with_retries(port, "PUT", f"/logs/_doc/{number}?refresh=true", {"message": message})
        query = {"match_phrase": {"message": {"query": "card declined", "slop": 2}}}
        hits = send_with_retries(port, "POST", "/logs/_search", {"query": query}).body["hits"]["hits"]
    return EXPECTED_IDS, [hit["_id"] for hit in hits]


run_script(list_ranked_ids)
