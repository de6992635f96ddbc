"""The text output of `dunlin search` prints numbers as they are stored.

Trigger: an integer of over 64 bits, such as a decimal trace id, or a double with 17 digits, such as an
epoch time with a fraction.

`--control` passes `--json`.
"""

from typing import Any

from clients_support import get_api_port, ingest_content, run_command
from local_cluster import LocalCluster
from script_support import run_script

NUMBERS = ["170141183460469231731687303715884105727", "108.41179200000001"]


def compute_results(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        ingest_content(
            cluster, "app", '{{"trace_id":{},"took":{}}}\n'.format(*tuple(NUMBERS))
        ).check_returncode()
        output = run_command(get_api_port(cluster), "search", *(["--json"] if is_control else [])).stdout
    print(output)
    return NUMBERS, [number for number in NUMBERS if number in output]


run_script(compute_results)
