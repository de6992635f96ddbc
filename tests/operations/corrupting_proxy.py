"""An HTTP proxy that inverts one bit in some uploads, and changes no header, so that signatures stay valid."""

import re
import threading
from collections import Counter

from store_proxy import ProxyResponse, StoreProxy

# Of the uploads of each kind, the first and then one in this many is corrupted.
CORRUPTION_INTERVAL = 3
KIND_PATTERN = re.compile(r"/(log-|data-|meta/shards/|meta/coordinator|usage/)|(partNumber)=")


class CorruptingProxy(StoreProxy):
    def __init__(self, target_address: str) -> None:
        super().__init__(target_address)
        self.lock = threading.Lock()
        self.upload_counts: Counter[str] = Counter()
        # The kind of each corrupted upload, and the status with which the store answered it.
        self.outcomes: set[tuple[str, int]] = set()

    def handle_request(self, method: str, path: str, headers: dict[str, str], body: bytes) -> ProxyResponse:
        content = bytearray(body)
        kind = self.select_upload(path) if method == "PUT" and body else None
        if kind:
            content[len(content) // 3] ^= 1
        response = super().handle_request(method, path, headers, bytes(content))
        if kind:
            self.outcomes.add((kind, response[0]))
        return response

    def select_upload(self, path: str) -> str | None:
        """Returns the kind of the upload if it is to be corrupted."""
        if not (match := KIND_PATTERN.search(path)):
            return None
        kind = match[1] or match[2]
        with self.lock:
            self.upload_counts[kind] += 1
            return kind if self.upload_counts[kind] % CORRUPTION_INTERVAL == 1 else None
