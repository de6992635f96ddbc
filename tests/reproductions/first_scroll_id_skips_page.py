"""Repeating a request with the newest `_scroll_id` repeats the page.

Trigger: the response to the request for page 2 is lost, and the client repeats it. The newest id is then
the first one, so this holds for every client. The control loses the response for page 3.
"""

from typing import Any

from known_support import KnownCluster, index_documents, require_success
from script_support import run_script

DOCUMENT_COUNT = 10


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        index_documents(port, "logs", {number: {"number": number} for number in range(DOCUMENT_COUNT)})
        page, numbers = (
            require_success(port, "POST", "/logs/_search?scroll=1m", {"size": 2, "sort": "number"}),
            [],
        )
        for page_number in range(2, DOCUMENT_COUNT):
            numbers += [hit["_source"]["number"] for hit in page["hits"]["hits"]]
            body = {"scroll": "1m", "scroll_id": page["_scroll_id"]}
            if page_number == (3 if is_control else 2):
                require_success(port, "POST", "/_search/scroll", body)
            page = require_success(port, "POST", "/_search/scroll", body)
        return list(range(DOCUMENT_COUNT)), numbers


if __name__ == "__main__":
    run_script(check_behaviour)
