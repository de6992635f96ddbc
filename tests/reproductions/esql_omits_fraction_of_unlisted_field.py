"""An ES|QL sum includes every number of its field.

Trigger: the only fraction is in an index whose type table was already full. In the control that table has room.
"""

# Expected failure: always

from collections.abc import Iterator

from esql_support import Check, run_checks_with_control
from queries_support import SearchClient


def list_checks(client: SearchClient, is_control: bool) -> Iterator[Check]:
    client.create_index("narrow", [{"duration": 700}])
    starts = range(0, 500 if is_control else 5000, 500)
    client.create_index("wide", [{f"sku{start + offset}": 1 for offset in range(500)} for start in starts])
    client.write_documents("wide", [{"duration": 0.5}], first_id=10)
    response = client.require_success("POST", "/_query", {"query": "FROM narrow, wide | STATS SUM(duration)"})
    yield "the sum", [[700.5]], response["values"]


run_checks_with_control(list_checks)
