"""The elasticdump commands of docs/clients.md keep each line's values and id, and an import can be repeated (L16, L17).

Trigger: strings that spell a number above 2^53, such as a quoted 64-bit id, or a hexadecimal span id of digits and one `e`.
`--support-big-int` exports them without quotes. The import stores the span id as `null`, and generates an id in place of
such an `_id`. Every command exits with 0. That option also makes the export fail on an object whose only key is `$ref`.

With --control each of those strings starts with a letter, and the key is `ref`.
"""

from clients_support import count_documents, get_api_port
from elasticdump_support import copy_index
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script


def copy_lines(is_control: bool) -> tuple[object, object]:
    prefix = "a" if is_control else "1"
    lines = {
        "1": {
            "@timestamp": "2026-01-02T03:04:05Z",
            "span_id": f"{prefix}815162e34210815",
            "order": f"{prefix}541815603606036481",
            "time_ns": 1767323045123456789,
            "offset": -1541815603606036481,
            "schema": {"ref" if is_control else "$ref": "#/components/schemas/Order"},
        },
        f"{prefix}123456e12345678": {"@timestamp": "2026-01-02T03:04:05Z", "message": "card declined"},
    }
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        for document_id, line in lines.items():
            send_with_retries(port, "PUT", f"/logs-app/_doc/{document_id}?refresh=true", line)
        copy_index(cluster, import_count=2)
        document_count = count_documents(port, "logs-copy")
        hits = send_with_retries(port, "GET", "/logs-copy/_search").body["hits"]["hits"]
        return (len(lines), lines), (document_count, {hit["_id"]: hit["_source"] for hit in hits})


run_script(copy_lines)
