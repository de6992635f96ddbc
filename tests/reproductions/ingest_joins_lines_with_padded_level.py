"""Each line of Python's format `%(levelname)8s` is a record of its own, also without a time.

Control: the levels are left-aligned.
"""

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

LEVELS = ["WARNING", "INFO", "INFO", "DEBUG", "ERROR", "CRITICAL", "WARN"]
TRACEBACK = 'Traceback (most recent call last):\n  File "a.py", line 7\n    INFO = env("INFO")\nKeyError: 1\n'


def compute_results(is_control: bool) -> tuple[dict[str, int], dict[str, int]]:
    alignment, record_counts = "<" if is_control else ">", {}
    with LocalCluster() as cluster:
        for index, separator in {"space": " ", "colon": ": ", "bar": " | "}.items():
            content = "".join(f"{level:{alignment}8}{separator}message\n" for level in LEVELS) + TRACEBACK
            ingest_content(cluster, index, content).check_returncode()
            record_counts[index] = len(search_documents(get_api_port(cluster), index))
    return dict.fromkeys(record_counts, len(LEVELS)), record_counts


run_script(compute_results)
