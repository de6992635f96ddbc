"""`exists` must not match a keyword that is longer than `ignore_above`, also if the field has a multi-field.

ECS templates declare many fields this way, such as `user.name` and `process.executable`. `--control` omits the multi-field.
"""

from collections.abc import Iterator

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, object, object]]:
    multi_fields = {} if is_control else {"fields": {"text": {"type": "text"}}}
    properties = {"name": {"type": "keyword", "ignore_above": 5, **multi_fields}}
    client.create_index("logs", [{"name": "bob"}, {"name": "alexandra"}], properties)
    exists = {"exists": {"field": "name"}}
    yield "exists", [0], client.list_ids("logs", {"query": exists})
    yield "not exists", [1], client.list_ids("logs", {"query": {"bool": {"must_not": exists}}})


run_checks(list_checks)
