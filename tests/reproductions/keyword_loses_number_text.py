"""A keyword field holds a JSON number's text as it was sent, as in Elasticsearch.

Trigger: a document has an unquoted number such as `1.10`, `20.50`, `0.00001` or a 23-digit id in a
declared `keyword` field or behind `.keyword`.

The control quotes the same values.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

VALUES = ["1.1", "1.10", "20.50", "0.00001", "12345678901234567890123", "12345678901234567890124"]


def read_bucket_counts(body: Any) -> dict[str, Any]:
    return {bucket["key"]: bucket["doc_count"] for bucket in body["aggregations"]["values"]["buckets"]}


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    literals = [f'"{value}"' if is_control else value for value in VALUES]
    documents = [f'{{"declared":{literal},"undeclared":{literal}}}' for literal in literals]
    client.create_index("logs", documents, {"declared": {"type": "keyword"}})
    for field in ("declared", "undeclared.keyword"):
        for document_id, value in list(enumerate(VALUES))[:5]:
            yield (
                f"term {field}={value}",
                [document_id],
                client.list_ids("logs", {"query": {"term": {field: value}}}),
            )
        body = {"size": 0, "aggs": {"values": {"terms": {"field": field}}}}
        yield (
            f"terms on {field}",
            dict.fromkeys(VALUES, 1),
            client.run_search("logs", body, read_bucket_counts),
        )


run_checks(list_checks)
