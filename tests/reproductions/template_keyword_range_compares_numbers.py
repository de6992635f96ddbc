"""A `range` on strings that a dynamic template maps to `keyword` must compare text, as the sort on them does.

The template is that of ECS. The bound spells a number, and the values do not.
`--control` declares the field as a keyword.
"""

from collections.abc import Iterator

from queries_support import SearchClient, run_checks

TEMPLATES = [{"strings": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}}]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, object, object]]:
    properties = {"version": {"type": "keyword"}} if is_control else {}
    mappings = {"dynamic_templates": TEMPLATES, "properties": properties}
    client.create_index(
        "logs", [{"version": text} for text in ["1.9.0", "2.0.1", "2.4.0"]], mappings=mappings
    )
    yield "version >= 2.0", [1, 2], client.list_ids("logs", {"query": {"range": {"version": {"gte": "2.0"}}}})
    yield "version < 2", [0], client.list_ids("logs", {"query": {"query_string": {"query": "version:<2"}}})


run_checks(list_checks)
