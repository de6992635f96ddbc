"""`NOT user:"-"` matches nothing in an index where `user` holds text, and a search reads one state.

Trigger 1: searches run while each of 50 indexes gets its first document with `user`. No state of an index
has that document in the result: before it the result is the older documents, and after it the result is
empty.
Trigger 2: the only document with `user` is deleted. The same `_delete_by_query` deletes as much before the
merge that removes its row as after it. The control declares `user` as text.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from known_support import KnownCluster, index_documents, require_success, search_ids, select_differences
from script_support import run_script

QUERY = {"query_string": {"query": 'NOT user:"-"'}}
INDEX_COUNT = 50


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster, ThreadPoolExecutor() as executor:
        port, expected, actual = cluster.get_node("searcher").port, {}, {}
        raced_indexes = [f"raced{number}" for number in range(INDEX_COUNT)]
        for index in ["merged", *raced_indexes]:
            properties = {"user": {"type": "text"}} if is_control else {}
            require_success(port, "PUT", f"/{index}", {"mappings": {"properties": properties}})
            documents = {number: {"message": "a"} for number in range(1000)}
            index_documents(
                port, index, {**documents, "new": {"user": "alice"}} if index == "merged" else documents
            )

        def write_first_users() -> None:
            for index in raced_indexes:
                index_documents(port, index, {index: {"user": "alice"}})
                time.sleep(0.2)

        def collect_hits_with_user() -> set[str]:
            body, ids = {"query": {"bool": {"filter": [QUERY, {"exists": {"field": "user"}}]}}}, set()
            while not writer.done():
                ids.update(search_ids(port, "raced*", body))
            return ids

        writer = executor.submit(write_first_users)
        readers = [executor.submit(collect_hits_with_user) for _ in range(3)]
        writer.result()
        name = "documents with user that a concurrent search returned"
        expected[name], actual[name] = 0, len(set().union(*(reader.result() for reader in readers)))

        time.sleep(
            3
        )  # With the 10 s above, this is a commit. A delete rebuilds a segment that is not committed yet.
        require_success(port, "DELETE", "/merged/_doc/new?refresh=true")
        name = "deleted by the query after a merge, against before it"
        expected[name] = require_success(port, "POST", "/merged/_delete_by_query", {"query": QUERY})[
            "deleted"
        ]
        require_success(port, "POST", "/merged/_forcemerge?only_expunge_deletes=true")
        time.sleep(2)
        # Without a search, the next point in time reuses the searcher's view from before the merge.
        print(
            "_count after the merge:",
            require_success(port, "POST", "/merged/_count", {"query": QUERY})["count"],
        )
        actual[name] = require_success(port, "POST", "/merged/_delete_by_query", {"query": QUERY})["deleted"]
        return select_differences(expected, actual)


if __name__ == "__main__":
    run_script(check_behaviour)
