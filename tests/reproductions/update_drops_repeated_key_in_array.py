"""An update that adds a value under a repeated key inside an array stores that value.

Trigger: the last value of the repeated key equals the stored one. In the control it differs.
"""

from typing import Any

from known_support import KnownCluster, count_documents, index_documents, require_success
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    body = b'{"doc":{"tags":[{"name":"added","name":"%b"}]}}' % (b"other" if is_control else b"old")
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        index_documents(port, "logs", {1: {"tags": [{"name": "old"}]}})
        result = require_success(port, "POST", "/logs/_update/1", body)["result"]
        return ("updated", 1), (result, count_documents(port, "logs", {"match": {"tags.name": "added"}}))


if __name__ == "__main__":
    run_script(check_behaviour)
