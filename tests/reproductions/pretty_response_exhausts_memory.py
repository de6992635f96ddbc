"""A search with `pretty` of two deeply nested documents leaves the searcher within its memory limit.

Indentation makes a value at depth 120 over 100 times as long. With --control the search has no `pretty`.
"""

from guards_support import ADMINISTRATOR, IS_CONTROL, check_isolation, require_success, run_check


def search_nested_documents(port: int) -> tuple[str, str]:
    document = b'{"a":' + b"[" * 120 + b",".join([b"0"] * 5_000_000) + b"]" * 120 + b"}"
    for document_id in range(2):
        require_success(port, ADMINISTRATOR, "PUT", f"/acme-logs/_doc/{document_id}?refresh=true", document)
    return "GET", "/acme-logs/_search" + ("" if IS_CONTROL else "?pretty")


run_check(lambda: check_isolation([search_nested_documents], ["read"], timeout=90))
