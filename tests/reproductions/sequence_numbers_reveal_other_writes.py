"""A write's `_seq_no` does not depend on the writes to other indexes, which can be another tenant's.

Trigger: between two writes, 64 other indexes get 100 lines each, so that some share the shard. The control omits them.
"""

# Expected failure: always

from collections.abc import Iterator
from typing import Any

from local_cluster import encode_bulk
from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.create_index("own", [{}])
    first_number = client.require_success("PUT", "/own/_doc/0", {"number": 1})["_seq_no"]
    if not is_control:
        lines = [
            line for number in range(6400) for line in ({"index": {"_index": f"other-{number % 64}"}}, {})
        ]
        client.require_success("POST", "/_bulk", encode_bulk(lines))
    second_number = client.require_success("PUT", "/own/_doc/0", {"number": 2})["_seq_no"]
    print(f"_seq_no: {first_number}, then {second_number}")
    yield "_seq_no advances by under 100", True, second_number - first_number < 100


run_checks(list_checks)
