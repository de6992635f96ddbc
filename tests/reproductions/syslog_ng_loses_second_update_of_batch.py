"""Each update that syslog-ng sends is applied, although two updates of one batch have the same id.

Trigger: the final pipeline's `gsub` has a condition that reads `service`, which `doc` lacks. The control's has no condition.
"""

# Expected failure: depends on timing

import time
from pathlib import Path
from typing import Any

from known_support import KnownCluster, count_documents, index_documents, require_success
from script_support import run_script
from syslog_ng_support import run_syslog_ng

CONFIG = r"""@version: 3.38
source s_app { file("DIRECTORY/app.log" flags(no-parse) log-iw-size(20000) log-fetch-limit(1000)); };
destination d_dunlin {
  http(url("http://127.0.0.1:PORT/_syslog-ng/_bulk") headers("Content-Type: application/x-ndjson") body_suffix("\n")
    body("$(format-json --scope none update._index=jobs update._id=$(substr ${MESSAGE} 0 3))\n$(format-json --scope none doc.message=${MESSAGE})")
    workers(1) batch_lines(100) batch_timeout(200));
};
log { source(s_app); destination(d_dunlin); flags(flow-control); };
"""


def count_finished_jobs(is_control: bool) -> tuple[Any, Any]:
    redaction = {"field": "message", "pattern": r"token=\S+", "replacement": "token=*"}
    redaction |= {} if is_control else {"if": "ctx.service == 'auth'"}
    with KnownCluster() as cluster:
        port, directory = cluster.get_node("indexer").port, Path(cluster.directory)
        require_success(port, "PUT", "/_ingest/pipeline/redact", {"processors": [{"gsub": redaction}]})
        require_success(port, "PUT", "/jobs", {"settings": {"final_pipeline": "redact"}})
        ids = [f"{number:03}" for number in range(500)]
        index_documents(port, "jobs", {id: {"service": "auth", "message": "queued"} for id in ids})
        (directory / "app.log").write_text(
            "".join(f"{id} started token=a\n{id} finished token=b\n" for id in ids)
        )
        with run_syslog_ng(directory, CONFIG.replace("DIRECTORY", str(directory)).replace("PORT", str(port))):
            time.sleep(10)
        print((directory / "syslog-ng.log").read_text()[-300:])
        require_success(port, "POST", "/jobs/_refresh")
        return [0, 500], [
            count_documents(port, "jobs", {"match": {"message": word}}) for word in ("started", "finished")
        ]


run_script(count_finished_jobs)
