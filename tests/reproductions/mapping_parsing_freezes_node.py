"""A one-core searcher keeps answering while it parses a mapping of 4 to 5 MB.

- declare_object_options: 60,000 fields have an option whose value is an object.
- declare_null_options: one field has 300,000 null options.

With --control each mapping has 100 members.
"""

# Duration: 60 s

from typing import Any

from guards_support import IS_CONTROL, check_isolation, run_check


def declare_object_options(_: object) -> tuple[str, str, dict[str, Any]]:
    field = {"type": "text", "fielddata_frequency_filter": {"min": 1}}
    properties = {f"a{number}": field for number in range(100 if IS_CONTROL else 60_000)}
    return "PUT", "/acme-logs", {"mappings": {"properties": properties}}


def declare_null_options(_: object) -> tuple[str, str, dict[str, Any]]:
    options = {f"n{number}": None for number in range(100 if IS_CONTROL else 300_000)}
    return "PUT", "/acme-logs", {"mappings": {"properties": {"a": {"type": "text", **options}}}}


run_check(lambda: check_isolation([declare_object_options, declare_null_options], ["admin"], timeout=20))
