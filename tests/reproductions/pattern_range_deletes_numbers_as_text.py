"""A range on a field pattern deletes no number by its text in a subfield that OpenSearch would not have.

Triggers: the subfield is a multi-field of a dynamic template, or the default `.keyword`. The control declares the field
as a `float`, and has no template.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

TEXT_MAPPING = {"type": "text", "fields": {"keyword": {"type": "keyword", "ignore_above": 256}}}
KEYWORD_MAPPING = {"type": "keyword", "fields": {"text": {"type": "text"}}}
STRING_MAPPINGS = {
    "dynamic_templates": [{"strings": {"match_mapping_type": "string", "mapping": TEXT_MAPPING}}]
}
LABEL_MAPPINGS = {
    "dynamic_templates": [
        {"floats": {"match_mapping_type": "double", "mapping": {"type": "float"}}},
        {"labels": {"path_match": "labels.*", "mapping": KEYWORD_MAPPING}},
    ]
}
DECLARED_MAPPINGS = {"properties": {"labels.ratio": {"type": "float"}}}
# The mappings, the values, the query and the ids that OpenSearch deletes.
CASES: list[tuple[dict[str, Any], list[Any], str, list[int]]] = [
    (LABEL_MAPPINGS, [0.5, 10.5, "7.5"], r"labels.r\*:<5", [0]),
    (LABEL_MAPPINGS, [0.5, 7.5, "10.5"], r"labels.r\*:<5", [0]),
    ({**LABEL_MAPPINGS, **DECLARED_MAPPINGS}, [0.5, 10.5], r"labels.\*.text:<5", []),
    (STRING_MAPPINGS, [2, 5, 200], r"labels.\*:<4", [0]),
    (STRING_MAPPINGS, [2, 5, 200], r"\*.ratio\*:<4", [0]),
    (STRING_MAPPINGS, [2, 5, 200], r"labels.\*.keyword:>30", []),
]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    def create_index(index: str, mappings: dict[str, Any], values: list[Any]) -> None:
        documents = [{"labels": {"ratio": value}} for value in values]
        client.create_index(index, documents, mappings=DECLARED_MAPPINGS if is_control else mappings)

    def delete_matches(index: str, body: Any) -> tuple[int, list[int]]:
        """Returns the status and the deleted ids."""
        old_ids = set(client.list_ids(index, {}))
        status = client.send_request("POST", f"/{index}/_delete_by_query?refresh=true", body).status
        return status, sorted(old_ids - set(client.list_ids(index, {})))

    for number, (mappings, values, text, expected_ids) in enumerate(CASES):
        index, body = f"logs-{number}", {"query": {"query_string": {"query": text}}}
        create_index(index, mappings, values)
        yield f"ids of {text} in {values}", expected_ids, sorted(client.list_ids(index, body))
        yield f"the deletion of {text} in {values}", (200, expected_ids), delete_matches(index, body)

    body = {"query": {"query_string": {"query": r"labels.\*.keyword:>30"}}}
    create_index("plain", {}, [5, 200])
    yield "a deletion without a template", (200, []), delete_matches("plain", body)
    create_index("mixed", STRING_MAPPINGS, [200, 4, "5"])
    yield "a deletion in a mixed field", (200, []), delete_matches("mixed", body)


run_checks(list_checks)
