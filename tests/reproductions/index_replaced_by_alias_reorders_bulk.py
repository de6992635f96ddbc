"""A bulk's writes of one document apply in order after an index is replaced by an alias of its name.

Trigger: through node A, `orders` is deleted and made an alias of `orders-v2`, the usual end of a reindex.
Node B has both old entries cached. Later B gets one valid bulk: revision 1 of X to `orders`, then revision
2 of X to `orders-v2`. `--control` lets B write to `orders` only once it is an alias.
"""

from typing import Any

from local_cluster import encode_bulk
from semantics_support import IS_CONTROL, require_success, run_check


def check_order(ports: list[int]) -> tuple[Any, Any]:
    administration_port, writer_port = ports
    require_success(administration_port if IS_CONTROL else writer_port, "PUT", "/orders/_doc/other", {})
    require_success(writer_port, "PUT", "/orders-v2/_doc/other", {})
    require_success(administration_port, "DELETE", "/orders")
    require_success(administration_port, "PUT", "/orders-v2/_alias/orders")
    lines = []
    for revision, name in ((1, "orders"), (2, "orders-v2")):
        lines += [{"index": {"_index": name, "_id": "x"}}, {"revision": revision}]
    print(require_success(writer_port, "POST", "/_bulk", encode_bulk(lines))["items"])
    return {"revision": 2}, require_success(writer_port, "GET", "/orders-v2/_source/x")


run_check(check_order)
