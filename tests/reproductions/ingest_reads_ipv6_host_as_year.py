"""`dunlin ingest` does not read the host of a syslog line as its year.

Trigger: the host is an IPv6 address that starts with `2001:` or `2003:`, as a relay writes without reverse DNS.

`--control` uses an IPv4 address.
"""

from typing import Any

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script


def compute_results(is_control: bool) -> tuple[Any, Any]:
    host = "192.0.2.1" if is_control else "2001:db8::1"
    content = f"Jan  2 03:04:05 web1 sshd[1]: first\nJan  2 03:04:06 {host} sshd[1]: second\n"
    with LocalCluster() as cluster:
        ingest_content(cluster, "syslog", content, "--year=2026").check_returncode()
        documents = search_documents(get_api_port(cluster), "syslog")
    times = sorted(document["@timestamp"] for document in documents)
    return ["2026-01-02T03:04:05Z", "2026-01-02T03:04:06Z"], times


run_script(compute_results)
