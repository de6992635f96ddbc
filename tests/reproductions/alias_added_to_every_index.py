"""A tenant's alias is added to no index of another tenant.

Trigger: a key with `admin` on `acme-*` sends `PUT /acme-tmp-*/_alias/acme-all` while the last index that
matches `acme-tmp-*` is being deleted.

With --control the deletion is acknowledged before the alias request is sent.
"""

import threading
import time
from typing import Any

from guards_support import ADMINISTRATOR, IS_CONTROL, SecuredCluster, require_success, run_check, send_request

MAX_ATTEMPT_COUNT = 30


def check_behaviour() -> tuple[bool, str, Any]:
    with SecuredCluster(profile="cloud") as cluster:
        port = cluster.get_port("searcher")
        _, acme = cluster.create_key("acme", "acme-*", ["admin"])
        _, globex = cluster.create_key("globex", "globex-*", ["admin"])
        require_success(port, globex, "PUT", "/globex-logs/_doc/1?refresh=true", {"message": "globex only"})
        for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
            require_success(port, acme, "PUT", "/acme-tmp-1")
            deletion = threading.Thread(target=send_request, args=(port, acme, "DELETE", "/acme-tmp-1"))
            deletion.start()
            if IS_CONTROL:
                deletion.join()
            time.sleep(attempt % 5 * 0.08)
            send_request(port, acme, "PUT", "/acme-tmp-*/_alias/acme-all")
            deletion.join()
            if require_success(port, ADMINISTRATOR, "GET", "/globex-logs/_alias")["globex-logs"]["aliases"]:
                break
        hits = require_success(port, acme, "GET", "/acme-*/_search")["hits"]["hits"]
        foreign_hits = [(hit["_index"], hit["_source"]) for hit in hits]
        require_success(
            port, acme, "POST", "/acme-*/_delete_by_query?refresh=true", {"query": {"match_all": {}}}
        )
        document_count = require_success(port, globex, "GET", "/globex-logs/_count?wait_for_writes=true")[
            "count"
        ]
        return (
            not foreign_hits and document_count == 1,
            "key acme reads [] and globex-logs keeps 1 document",
            (
                f"after {attempt} attempts key acme reads {foreign_hits}, and after its _delete_by_query on acme-* "
                f"globex-logs has {document_count}"
            ),
        )


run_check(check_behaviour)
