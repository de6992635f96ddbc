"""Numbers are formatted, and a 32-bit overflow is omitted, as in OpenSearch 3.5.

Triggers: a `format` without a digit on a bucket key and a returned field, two values that the JDK rounds differently,
and 1e39 under a dynamic template that selects only numbers. The control avoids each.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

# A number, its format and its text.
TRIGGER_CASES = [
    (1234, "epoch_millis", "epoch_millis1234"),
    (1e23, "0.################E0", "9.999999999999999E22"),
    (2.5, "0E0%", "3E2%"),
]
CONTROL_CASES = [(1234, "0", "1234"), (1e22, "0.################E0", "1E22"), (2.6, "0E0%", "3E2%")]


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    client.require_success("PUT", "/formats", {"mappings": {"properties": {"size": {"type": "double"}}}})
    for number, pattern, expected in CONTROL_CASES if is_control else TRIGGER_CASES:
        client.write_documents("formats", [{"size": number}])
        field = {"field": "size", "format": pattern}
        body = {"aggs": {"sizes": {"terms": field}}, "docvalue_fields": [field]}
        result = client.require_success("POST", "/formats/_search", body)
        (bucket,), (hit,) = result["aggregations"]["sizes"]["buckets"], result["hits"]["hits"]
        yield f"the key of {number} under {pattern}", expected, bucket.get("key_as_string")
        yield f"the field of {number} under {pattern}", [expected], hit["fields"]["size"]
    template = {"match_mapping_type": "double", "mapping": {"type": "float", "ignore_malformed": True}}
    documents = [{"load": 0.5}, {"load": None if is_control else 1e39}]
    client.create_index("loads", documents, mappings={"dynamic_templates": [{"floats": template}]})
    query = {"range": {"load": {"gt": 0, "lt": 4e38}}}
    yield "an overflow, which is not clamped", [0], client.list_ids("loads", {"query": query})


run_checks(list_checks)
