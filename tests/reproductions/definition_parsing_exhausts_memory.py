"""An administrative request of 0.5 to 3 MB does not exhaust the memory of the node that receives it.

In each case thousands of members refer to one long string:
- repeat_setting_prefix: nested settings to their prefix.
- repeat_constant_value: field aliases to the value of a `constant_keyword`.
- repeat_alias_filter: the aliases of one action to its filter.

With --control each string is repeated 3 times.
"""

from typing import Any

from guards_support import IS_CONTROL, check_isolation, create_indexes, run_check


def list_repetitions(count: int) -> range:
    return range(3 if IS_CONTROL else count)


def repeat_setting_prefix(_: object) -> tuple[str, str, dict[str, Any]]:
    members = {f"a{number}": 1 for number in list_repetitions(30_000)}
    return "PUT", "/acme-logs", {"settings": {"analysis." + "k" * 100_000: members}}


def repeat_constant_value(_: object) -> tuple[str, str, dict[str, Any]]:
    properties = {f"a{number}": {"type": "alias", "path": "c"} for number in list_repetitions(8000)}
    properties["c"] = {"type": "constant_keyword", "value": "v" * 500_000}
    return "PUT", "/acme-logs", {"mappings": {"properties": properties}}


def repeat_alias_filter(port: int) -> tuple[str, str, dict[str, Any]]:
    create_indexes(port, 1)
    aliases = [f"acme-alias-{number}" for number in list_repetitions(1000)]
    action = {"index": "acme-0", "aliases": aliases, "filter": {"terms": {"a": ["x" * 1000] * 2500}}}
    return "POST", "/_aliases", {"actions": [{"add": action}]}


CASES = [repeat_setting_prefix, repeat_constant_value, repeat_alias_filter]
run_check(lambda: check_isolation(CASES, ["admin"], timeout=60))
