"""`dunlin ingest` reads `PM`, `AM`, a year or a zone after a time.

Trigger: a 12-hour clock, as `date` prints it in the en_US locale; PHP's error log, which names its zone;
`GMT+8`; a syslog time that its year follows.

`--control` writes the same instants in 24-hour ISO 8601.
"""

from typing import Any

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

EXPECTED_TIMES = {
    "Mon Jan  5 03:04:05 PM UTC 2026": "2026-01-05T15:04:05Z",
    "2026-01-06 03:04:05 PM": "2026-01-06T15:04:05Z",
    "2026-01-07 12:30:00 AM": "2026-01-07T00:30:00Z",
    "[08-Jan-2026 09:04:05 Asia/Tokyo]": "2026-01-08T00:04:05Z",
    "2026-01-09 09:04:05 GMT+8": "2026-01-09T01:04:05Z",
    "Jan 10 03:04:05 2021": "2021-01-10T03:04:05Z",
}


def compute_results(is_control: bool) -> tuple[Any, Any]:
    wrong_times = {}
    with LocalCluster() as cluster:
        for number, (text, expected_time) in enumerate(EXPECTED_TIMES.items()):
            index = f"case-{number}"
            result = ingest_content(
                cluster, index, f"{expected_time if is_control else text} backup started\n"
            )
            # A refusal, or the note that the time was not recognized, is also correct.
            if result.returncode == 0 and not result.stderr:
                [document] = search_documents(get_api_port(cluster), index)
                if document["@timestamp"] != expected_time:
                    wrong_times[text] = f"{document['@timestamp']} instead of {expected_time}"
    return {}, wrong_times


run_script(compute_results)
