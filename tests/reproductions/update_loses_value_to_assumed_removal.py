"""An acknowledged update stores its value if the pipeline's condition is false for the document.

Trigger: `doc` lacks `level`, which the condition reads. The control repeats the stored `level`. A refused update passes.
"""

# Expected failure: always

from known_support import KnownCluster, require_success, send_until_answered
from script_support import run_script

CONDITION = "ctx.level == 'debug'"
CASES = {
    "remove": {"remove": {"if": CONDITION, "field": "note", "ignore_missing": True}},
    "rename": {"rename": {"if": CONDITION, "field": "note", "target_field": "debug_note"}},
}


def list_lost_updates(is_control: bool) -> tuple[list[str], list[str]]:
    names = []
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        for name, processor in CASES.items():
            require_success(port, "PUT", f"/_ingest/pipeline/{name}", {"processors": [processor]})
            require_success(port, "PUT", f"/{name}", {"settings": {"final_pipeline": name}})
            require_success(port, "PUT", f"/{name}/_doc/1", {"level": "info", "note": "old"})
            document = {"note": "new"} | ({"level": "info"} if is_control else {})
            response = send_until_answered(port, "POST", f"/{name}/_update/1", {"doc": document})
            source = require_success(port, "GET", f"/{name}/_doc/1")["_source"]
            print(name, response.status, response.body.get("result"), source)
            if response.status == 200 and source["note"] != "new":
                names.append(name)
    return [], names


run_script(list_lost_updates)
