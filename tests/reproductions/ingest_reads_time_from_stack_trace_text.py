"""A date inside a stack trace or an indented line neither splits nor dates the record.

Trigger: `Caused by: ...: [01/Jan/2019:00:00:00 +0000]`, or an indented SQL value `("2019-03-01 10:00:00",
2)`.

`--control` replaces the dates with words.
"""

from typing import Any

from clients_support import get_api_port, ingest_content, search_documents
from local_cluster import LocalCluster
from script_support import run_script

TIME = "2026-01-05T08:00:00Z"


def compute_results(is_control: bool) -> tuple[Any, Any]:
    access_time, sql_time = (
        ("none", "none") if is_control else ("01/Jan/2019:00:00:00 +0000", "2019-03-01 10:00:00")
    )
    contents = {
        "java": f"{TIME} ERROR import failed\n\tat a.B.run(B.java:1)\n"
        f"Caused by: java.text.ParseException: [{access_time}]\n\tat a.C.parse(C.java:2)\n",
        "sql": f'{TIME} ERROR query failed:\n  INSERT INTO orders VALUES\n  ("{sql_time}", 2)\n  RETURNING id\n',
    }
    times = {}
    with LocalCluster() as cluster:
        for index, content in contents.items():
            ingest_content(cluster, index, content).check_returncode()
            times[index] = [
                document["@timestamp"] for document in search_documents(get_api_port(cluster), index)
            ]
    return {key: [TIME] for key in contents}, times


run_script(compute_results)
