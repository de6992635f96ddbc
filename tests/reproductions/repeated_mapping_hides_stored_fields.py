"""C8: a mapping update is refused if its object options would change an undeclared field that documents have.

An index is created with `dynamic: false`, changed to `dynamic: true`, gets documents with the field `level`, and is
changed back. `serve_mapping_update` skips `check_stored_fields` if the index has ever had an equal mapping source, but
the catalog applies that source again. So `level` matches no query, and a deletion of `NOT level:error` deletes the errors.

The control creates the index without a mapping, so the last update has no equal source.
"""

# Duration: 5 s

from typing import Any

from local_cluster import LocalCluster, send_with_retries
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port = cluster.list_running_nodes("searcher")[0].port

        def send_checked(method: str, path: str, body: Any = None) -> Any:
            response = send_with_retries(port, method, path, body)
            if response.status not in (200, 201):
                raise RuntimeError(f"{method} {path} returned {response.status}: {response.body}")
            return response.body

        send_checked("PUT", "/app", {} if is_control else {"mappings": {"dynamic": False}})
        send_checked("PUT", "/app/_mapping", {"dynamic": True})
        for level in ("error", "error", "debug"):
            send_checked("POST", "/app/_doc?refresh=true", {"level": level})
        update = send_with_retries(port, "PUT", "/app/_mapping", {"dynamic": False})
        print(f"the update to dynamic: false returned {update.status}")
        match_count = send_checked("GET", "/app/_count?q=level:error")["count"]
        deleted_count = send_checked("POST", "/app/_delete_by_query?q=NOT+level:error")["deleted"]
        actual = {"match_count": match_count, "deleted_count": deleted_count}
        return {"match_count": 2, "deleted_count": 1}, actual


if __name__ == "__main__":
    run_script(check_behaviour)
