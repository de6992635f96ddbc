"""On a node with a certificate, plain HTTP reaches only the readiness probe and the Prometheus metrics.

Trigger: an index is named `metrics`, so its path equals that of the Prometheus endpoint. A `DELETE` with credentials
over plain HTTP is then accepted. Needs `openssl`.
Control: the index is named `logs`.
"""

import signal
import subprocess

from known_support import KnownCluster, index_documents, send_http, send_until_answered
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[dict[str, object], dict[str, object]]:
    index = "logs" if is_control else "metrics"
    with KnownCluster(has_secret=True) as cluster:
        indexer, searcher = cluster.get_node("indexer"), cluster.get_node("searcher")
        command = (
            "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=node -keyout key.pem -out certificate.pem"
        )
        subprocess.run(command.split(), cwd=cluster.directory, check=True, capture_output=True)
        searcher.stop_process(signal.SIGTERM)
        searcher.arguments += [
            f"--tls-cert={cluster.directory}/certificate.pem",
            f"--tls-key={cluster.directory}/key.pem",
        ]
        searcher.start_process()
        send_until_answered(searcher.port, "GET", "/_ready")
        index_documents(indexer.port, index, {1: {"message": "line"}})
        is_refused = send_http(searcher.port, "DELETE", f"/{index}").status // 100 == 4
        get_status = send_until_answered(indexer.port, "GET", f"/{index}/_doc/1").status
        return {"is_refused": True, "get_status": 200}, {"is_refused": is_refused, "get_status": get_status}


if __name__ == "__main__":
    run_script(check_behaviour)
