"""A mapping of 4 to 5 MB blocks an I/O thread for minutes, so a one-core searcher answers nobody.

`serve_creation` and `serve_mapping_update` (dunlin-api/src/admin/indexes.rs) parse on the I/O thread, and
`take_unsupported_option` (dunlin-dsl/src/mapping/options.rs) is quadratic in two ways:
- declare_object_options: `read_text().unwrap_or(..)` builds an error for each option whose value is an
  object, and `Node::create_error` searches the whole tree for its path.
- declare_null_options: `take_node` removes each member from the front of a vector.

With --control each mapping has 100 members.
"""

# Expected failure: depends on timing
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
