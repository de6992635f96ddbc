"""`fields` returns the text of a keyword (Q21, Q22).

Trigger: one document has a plain 0 in a field of hexadecimal ids, which a template for strings makes a keyword. The 0 may
be in another searched index. The control quotes the 0.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

SPAN_IDS = ["00f067aa0ba902b7", "4021337712345e12", "0012345678901234"]
MAPPINGS = {
    "dynamic_templates": [{"strings": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}}]
}


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    documents = [{"span": text, "sampled": True} for text in SPAN_IDS]
    unsampled_document = {"span": "0" if is_control else 0}
    client.create_index("spans", [*documents, unsampled_document], mappings=MAPPINGS)
    client.create_index("service-a", documents, mappings=MAPPINGS)
    client.create_index("service-b", [unsampled_document], mappings=MAPPINGS)
    fields = client.require_success("GET", "/spans/_field_caps?fields=span")["fields"]
    yield "the type", ["keyword"], list(fields["span"])
    for target in ("spans", "service-*"):
        body = {"query": {"term": {"sampled": True}}, "fields": ["span"], "sort": "_doc"}
        hits = client.require_success("POST", f"/{target}/_search", body)["hits"]["hits"]
        yield f"`fields` in {target}", SPAN_IDS, [hit["fields"]["span"][0] for hit in hits]


run_checks(list_checks)
