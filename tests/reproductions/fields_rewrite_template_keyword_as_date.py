"""`fields` and `docvalue_fields` must return a keyword's text if a dynamic template gives the field its type.

The template has the options of ECS. Two strings look like dates, and one is past `ignore_above`.
`--control` declares the field.
"""

from collections.abc import Iterator

from queries_support import SearchClient, run_checks

KEYWORD = {"type": "keyword", "ignore_above": 30}
TEMPLATES = [{"strings": {"match_mapping_type": "string", "mapping": KEYWORD}}]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, object, object]]:
    properties = {"release": KEYWORD} if is_control else {}
    mappings = {"date_detection": False, "dynamic_templates": TEMPLATES, "properties": properties}
    texts = ["2026-01-02", "2026-01-02T01:00:00+01:00", "x" * 31]
    client.create_index("logs", [{"release": text} for text in texts], mappings=mappings)
    for option in ["fields", "docvalue_fields"]:
        hits = client.require_success("POST", "/logs/_search", {option: ["release"]})["hits"]["hits"]
        yield option, [texts[:1], texts[1:2], None], [hit.get("fields", {}).get("release") for hit in hits]


run_checks(list_checks)
