"""`dunlin ingest` keeps a multibyte character that a container runtime split between two CRI parts.

Trigger: a valid UTF-8 line of over 16 KiB, which containerd splits at a byte offset.

`--control` splits at a character boundary.
"""

from typing import Any

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

MESSAGE = "接続失敗" * 2_000


def compute_results(is_control: bool) -> tuple[Any, Any]:
    encoded, split_offset = MESSAGE.encode(), 16_383 if is_control else 16_384
    parts = [(b"P", encoded[:split_offset]), (b"F", encoded[split_offset:])]
    content = b"".join(b"2026-01-05T08:00:00.1Z stdout %b %b\n" % part for part in parts)
    with LocalCluster() as cluster:
        result = ingest_content(cluster, "app", content)
        [document] = search_documents(get_api_port(cluster), "app")
    actual = {"exit_status": result.returncode, "is_message_equal": document["message"] == MESSAGE}
    return {"exit_status": 0, "is_message_equal": True}, actual


run_script(compute_results)
