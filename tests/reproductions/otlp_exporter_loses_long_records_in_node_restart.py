"""With the documented settings, the OpenTelemetry Python exporter loses no record while its node restarts (L16).

Trigger: records of 45 KB, at 100 a second, queue up while the indexer is down for 8 s. A full batch of 512 then exceeds
the 20 MiB limit of an OTLP body, and the exporter discards it after the 413. With --control the indexer keeps running.
"""

# Duration: 25 s

import os
import time
from pathlib import Path
from typing import Any

from opentelemetry.exporter.otlp.proto.http.log_exporter import OTLPLogExporter
from opentelemetry.sdk.logs import LoggerProvider
from opentelemetry.sdk.logs.export import BatchLogRecordProcessor
from opentelemetry.sdk.resources import Resource

from clients_support import count_documents
from local_cluster import LocalCluster
from script_support import run_script

RECORD_COUNT = 800
RECORD_BYTES = 45_000
RECORD_INTERVAL_SECONDS = 0.01


def check_behaviour(is_control: bool) -> tuple[int, int]:
    manual = Path(os.environ["DUNLIN_CLIENTS_MANUAL"]).read_text()
    source = manual.split("## OpenTelemetry\n")[1].split("```python\n")[1].split("```")[0]
    classes = [OTLPLogExporter, LoggerProvider, BatchLogRecordProcessor, Resource]
    namespace: dict[str, Any] = {item.__name__: item for item in classes}
    with LocalCluster() as cluster:
        node = cluster.list_running_nodes("indexer")[0]
        exec(source.replace(":9200", f":{node.port}"), namespace)  # noqa: S102
        provider = namespace["provider"]
        logger = provider.get_logger("test")
        if not is_control:
            node.stop_process()
        for number in range(RECORD_COUNT):
            logger.emit(body=f"{number} {'payload ' * (RECORD_BYTES // 8)}")
            time.sleep(RECORD_INTERVAL_SECONDS)
        if not is_control:
            node.start_process()
        provider.force_flush(120_000)
        provider.shutdown()
        return RECORD_COUNT, min(count_documents(node.port, "logs-checkout"), RECORD_COUNT)


run_script(check_behaviour)
