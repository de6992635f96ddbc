"""Shared code of the scripts that check search results on a cluster with one node of each role."""

import json
from collections.abc import Callable, Iterator
from typing import Any

from local_cluster import LocalCluster, Response, send_request, send_with_retries
from script_support import run_reproduction

NODE_ARGUMENTS = ["--disk-cache-mb=128"]


class SearchClient:
    """Sends requests to one searcher. Methods named `require_*` raise on a status other than 200."""

    def __init__(self, port: int, process_id: int | None = None) -> None:
        self.port = port
        self.process_id = process_id

    def send_request(self, method: str, path: str, body: Any = None) -> Response:
        return send_with_retries(self.port, method, path, body)

    def send_once(self, method: str, path: str, body: Any = None) -> Response:
        return send_request(self.port, method, path, body, timeout=60.0)

    def require_success(self, method: str, path: str, body: Any = None) -> dict[str, Any]:
        response = self.send_request(method, path, body)
        if response.status != 200:
            raise RuntimeError(f"{method} {path} returned {response.status}: {response.body}")
        return response.body

    def create_index(
        self,
        index_name: str,
        documents: list[Any],
        properties: dict[str, Any] | None = None,
        mappings: dict[str, Any] | None = None,
    ) -> None:
        """Each document's `_id` is its position in `documents`. A document of type `str` is sent verbatim."""
        mappings = mappings or {"properties": properties or {}}
        self.require_success("PUT", f"/{index_name}", {"mappings": mappings})
        self.write_documents(index_name, documents)

    def write_documents(self, index_name: str, documents: list[Any], first_id: int = 0) -> None:
        lines = []
        for document_id, document in enumerate(documents, first_id):
            lines.append(json.dumps({"index": {"_id": str(document_id)}}))
            lines.append(document if isinstance(document, str) else json.dumps(document))
        result = self.require_success("POST", f"/{index_name}/_bulk?refresh=true", "\n".join(lines).encode())
        if result["errors"]:
            raise RuntimeError(f"the bulk to {index_name} has item errors: {str(result)[:500]}")

    def run_search(self, target: str, body: Any, read_result: Callable[..., Any]) -> Any:
        """Returns `read_result(response body)`, or the status and reason as a string if the status is not 200."""
        response = self.send_request("POST", f"/{target}/_search", body)
        if response.status != 200:
            return f"{response.status} {response.body['error']['reason']}"
        return read_result(response.body)

    def list_ids(self, target: str, body: Any) -> Any:
        return self.run_search(target, {"size": 1000, **body}, read_hit_ids)

    def list_paged_ids(
        self, target: str, sort: list[Any], page_size: int, max_page_count: int = 30
    ) -> list[str]:
        """Pages with `search_after`. Returns `index/id` for each hit of at most `max_page_count` pages."""
        ids, body = [], {"size": page_size, "sort": sort}
        for _ in range(max_page_count):
            hits = self.require_success("POST", f"/{target}/_search", body)["hits"]["hits"]
            if not hits:
                break
            ids += [f"{hit['_index']}/{hit['_id']}" for hit in hits]
            body["search_after"] = hits[-1]["sort"]
        return ids


def read_hit_ids(body: Any) -> list[Any]:
    return [int(hit["_id"]) for hit in body["hits"]["hits"]]


def summarize_ids(ids: list[str]) -> str:
    return f"{len(ids)} hits, {len(set(ids))} distinct"


def run_checks(list_checks: Callable[[SearchClient, bool], Iterator[tuple[str, Any, Any]]]) -> None:
    """`list_checks(client, is_control)` yields `(description, expected, actual)`."""

    def check_cluster(is_control: bool) -> tuple[bool, str]:
        with LocalCluster(role_arguments={"indexer": NODE_ARGUMENTS, "searcher": NODE_ARGUMENTS}) as cluster:
            searcher = cluster.list_running_nodes("searcher")[0]
            checks = list(list_checks(SearchClient(searcher.port, searcher.process.pid), is_control))
        failures = [check for check in checks if check[1] != check[2]]
        for description, expected, actual in checks:
            print(
                f"{'ok  ' if expected == actual else 'FAIL'} {description}: expected {expected}, actual {actual}"
            )
        description, expected, actual = (failures or checks)[0]
        return (
            not failures,
            f"{len(failures)} of {len(checks)} checks failed; {description}: expected {expected}, actual {actual}",
        )

    run_reproduction(check_cluster)
