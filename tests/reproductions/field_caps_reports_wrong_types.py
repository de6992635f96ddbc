"""`_field_caps` must report the type that searches use, since Grafana offers fields by type.

A numeric field with a "-" stays numeric, since sorts and metrics read its numbers. The script also
checks a dynamic template for numbers, and an alias of a multi-field. `--control` leaves out the "-", declares the float
and points the alias at a plain keyword.
"""

from collections.abc import Iterator

from queries_support import SearchClient, run_checks


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, object, object]]:
    properties = {
        "host": {"type": "keyword"},
        "message": {"type": "text", "fields": {"raw": {"type": "keyword"}}},
        "line": {"type": "alias", "path": "host" if is_control else "message.raw"},
        **({"load_ratio": {"type": "float"}} if is_control else {}),
    }
    template = {"match": "*_ratio", "match_mapping_type": "long", "mapping": {"type": "float"}}
    mappings = {"properties": properties, "dynamic_templates": [{"ratios": template}]}
    documents = [{"bytes": 512, "load_ratio": 1}, {"bytes": 0 if is_control else "-"}]
    client.create_index("logs", documents, mappings=mappings)
    fields = client.require_success("GET", "/logs/_field_caps?fields=*")["fields"]
    for name, type_name in {"bytes": "long", "load_ratio": "float", "line": "keyword"}.items():
        yield name, [type_name], list(fields[name])


run_checks(list_checks)
