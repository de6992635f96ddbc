"""An indented line of a stack trace stays with its record, also if its first word is the name of a level.

Trigger: a Python traceback shows the source line `    DEBUG = env("DEBUG")`, or a message has `    ERROR: ...` as detail.
Control: the lines start with another word.
"""

from typing import Any

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

TIME = "2026-01-05T08:00:00Z"


def compute_results(is_control: bool) -> tuple[Any, Any]:
    setting, level = ("VERBOSE", "REASON") if is_control else ("DEBUG", "ERROR")
    contents = {
        "python": f"{TIME} ERROR startup failed\nTraceback (most recent call last):\n"
        f'  File "settings.py", line 7, in <module>\n    {setting} = env("{setting}")\nKeyError: \'{setting}\'\n',
        "detail": f"{TIME} ERROR migration failed:\n        {level}: relation does not exist\n        Position: 15\n",
    }
    record_counts = {}
    with LocalCluster() as cluster:
        for index, content in contents.items():
            ingest_content(cluster, index, content).check_returncode()
            record_counts[index] = len(search_documents(get_api_port(cluster), index))
    return {index: 1 for index in contents}, record_counts


run_script(compute_results)
