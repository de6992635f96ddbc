"""One HTTP connection to Dunlin or OpenSearch."""

import copy
import json
from http.client import HTTPConnection
from urllib.parse import urlsplit

from documents import IndexProfile, Json


def encode_lines(lines: list[Json]) -> bytes:
    return "".join(json.dumps(line) + "\n" for line in lines).encode()


class Server:
    def __init__(self, url: str) -> None:
        self.connection = HTTPConnection(urlsplit(url).netloc, timeout=60)

    def send_request(self, method: str, path: str, lines: list[Json]) -> tuple[int, Json]:
        status, body = self.send_bytes(method, path, encode_lines(lines))
        return status, json.loads(body)

    def send_bytes(
        self,
        method: str,
        path: str,
        body: bytes,
        encoding: str = "identity",
        content_type: str = "application/json",
    ) -> tuple[int, bytes]:
        headers = {"Content-Type": content_type, "Content-Encoding": encoding}
        self.connection.request(method, path, body, headers)
        response = self.connection.getresponse()
        return response.status, response.read()

    def run_search(self, index: IndexProfile, body: Json) -> tuple[int, Json]:
        """Also fetches the next page of a sort or a composite aggregation, with this server's own keys."""
        # A unique last sort key makes the order of hits well defined.
        request = {**body, "sort": [*body.get("sort", []), {"ordinal": "asc"}]}
        path = f"/{index.name}/_search"
        status, response = self.send_request("POST", path, [request])
        if status != 200:
            return status, response
        next_request = copy.deepcopy(request)
        if "sort" in body and "collapse" not in body and response["hits"]["hits"]:
            next_request |= {"from": 0, "search_after": response["hits"]["hits"][-1]["sort"]}
        for name, result in response.get("aggregations", {}).items():
            if "after_key" in result:
                next_request["aggs"][name]["composite"]["after"] = result["after_key"]
        if next_request != request:
            status, next_page = self.send_request("POST", path, [next_request])
            return status, response | {"next_page": next_page} if status == 200 else next_page
        return status, response

    def require_success(self, method: str, path: str, lines: list[Json]) -> Json:
        status, response = self.send_request(method, path, lines)
        if status >= 300 or (isinstance(response, dict) and response.get("errors")):
            raise RuntimeError(f"{method} {path} failed with status {status}: {response!r:.500}")
        return response
