"""No long list in a request takes a node past its memory limit, or stops another tenant's searches.

Name cases as arguments to run only those. With --control each list has a thousandth of its length.
"""

# Duration: 80 s

from concurrent.futures import ThreadPoolExecutor
from typing import Any

from guards_support import (
    ADMINISTRATOR,
    IS_CONTROL,
    check_isolation,
    create_indexes,
    require_success,
    run_check,
)

DIVISOR = 1_000 if IS_CONTROL else 1
ROLE = {"cluster": ["all"], "indices": [{"names": ["acme-*"], "privileges": ["all"]}]}
METADATA = {"_meta": {"a": [{"a": 1}] * (60_000 // DIVISOR)}}
PATTERNS = ",".join(["*ab*"] * (3_000 // DIVISOR))


def send_empty_otlp_records(_: int) -> tuple[Any, ...]:
    records = [{}] * (6_500_000 // DIVISOR)
    return "POST", "/v1/logs", {"resourceLogs": [{"scopeLogs": [{"logRecords": [{"attributes": records}]}]}]}


def list_templates(port: int) -> tuple[Any, ...]:
    for number in range(100):
        require_success(
            port, ADMINISTRATOR, "PUT", f"/_component_template/{number}", {"template": {}, **METADATA}
        )
    return "GET", "/_component_template"


def list_policies(port: int) -> tuple[Any, ...]:
    for number in range(100):
        require_success(
            port, ADMINISTRATOR, "PUT", f"/_ilm/policy/{number}", {"policy": {"phases": {}, **METADATA}}
        )
    return "GET", "/_ilm/policy"


def create_aliases(port: int) -> None:
    for number in range(20):
        aliases = {f"acme-{'a' * 200}{number}-{index}": {} for index in range(1_000)}
        require_success(port, ADMINISTRATOR, "PUT", f"/acme-{number}", {"aliases": aliases})


def list_aliases(port: int) -> tuple[Any, ...]:
    create_aliases(port)
    return "GET", f"/_cat/aliases/{PATTERNS}"


def resolve_aliases(port: int) -> tuple[Any, ...]:
    create_aliases(port)
    return "GET", f"/_resolve/index/{PATTERNS[:4_999]},acme-*"


def delete_templates(port: int) -> tuple[Any, ...]:
    def put_template(number: int) -> None:
        require_success(
            port, ADMINISTRATOR, "PUT", f"/_component_template/{'a' * 200}{number}", {"template": {}}
        )

    with ThreadPoolExecutor(64) as pool:
        list(pool.map(put_template, range(3_000)))
    return "DELETE", f"/_component_template/{PATTERNS}"


def delete_by_unmatched_parentheses(port: int) -> tuple[Any, ...]:
    create_indexes(port, 1)
    query = {
        "simple_query_string": {"query": "(" * (4_000 // DIVISOR) + "a" * 8_000_000, "fields": ["message"]}
    }
    return "POST", "/acme-0/_delete_by_query", {"query": query}


CASES = [
    send_empty_otlp_records,
    list_templates,
    list_policies,
    list_aliases,
    resolve_aliases,
    delete_templates,
    delete_by_unmatched_parentheses,
]
run_check(lambda: check_isolation(CASES, [], role_descriptors={"acme": ROLE}))
