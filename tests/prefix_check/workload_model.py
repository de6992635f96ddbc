"""The documents, queries and record types of the prefix check.

A writer sends one batch at a time and repeats it until it is acknowledged. A batch applies the same operations to each
of the writer's lanes, and a lane lies in one index with one shard. A correct search therefore shows each lane exactly
as it was after some prefix of the batches, which the count and the sum of `weight` identify.
"""

from collections.abc import Callable
from dataclasses import dataclass
from hashlib import shake_128
from typing import Any, NamedTuple

Json = dict[str, Any]
HISTOGRAM_INTERVAL_MS = 10_000
WORDS = [
    "timeout",
    "refused",
    "accepted",
    "closed",
    "retry",
    "cache",
    "lookup",
    "payment",
    "socket",
    "queue",
    "flush",
    "token",
]


@dataclass(frozen=True)
class Writer:
    """Each batch adds `new_group_count` groups of `group_size` documents, and with `change_probability` it
    also overwrites two groups and deletes one."""

    name: str
    lane_indexes: tuple[str, ...]
    group_size: int
    new_group_count: int
    interval_seconds: float
    age_ms: int = 0
    payload_bytes: int = 0
    change_probability: float = 1
    has_histograms: bool = False

    def get_lane_name(self, lane: int) -> str:
        return f"{self.name}x{lane}"


WRITERS = [
    *(Writer(f"busy{number}", ("prefix-busy",), 100, 6, 0.35) for number in range(4)),
    # Old and incompressible rows, so that merges pass 32 MiB.
    Writer("archive", ("prefix-archive",), 100, 5, 0.4, age_ms=10_800_000, payload_bytes=500),
    # Many small buffers per shard, so that commits write checkpoints. A buffer with a delete is never in one.
    Writer(
        "small", tuple(f"prefix-small-{number}" for number in range(1_500)), 1, 1, 3.0, change_probability=0.1
    ),
]


class Document(NamedTuple):
    timestamp_ms: int
    weight: int
    level: str
    status: int
    host: int
    code: int
    words: tuple[str, str, str]
    trace_id: str
    payload: str


def create_document(writer: Writer, lane: int, group: int, line: int, batch: int, batch_ms: int) -> Document:
    digest = shake_128(f"{writer.name} {lane} {group} {line} {batch}".encode()).digest(
        32 + writer.payload_bytes
    )
    delay_ms = digest[0] * 1_000 if digest[1] < 5 else digest[0]
    return Document(
        timestamp_ms=batch_ms - writer.age_ms - delay_ms,
        weight=digest[2] << 16 | digest[3] << 8 | digest[4],
        level="error" if digest[5] < 4 else "warn" if digest[5] < 30 else "info",
        status=500 + digest[7] % 4 if digest[6] < 3 else 404 if digest[6] < 20 else 200,
        host=digest[8] % 200,
        code=(digest[9] << 8 | digest[10]) % 3_000,
        words=(WORDS[digest[11] % 12], WORDS[digest[12] % 12], WORDS[digest[13] % 12]),
        trace_id=digest[16:32].hex(),
        payload=digest[32:].hex(),
    )


def compute_bucket_weight(timestamp_ms: int) -> int:
    """A hash of the date histogram's bucket. Its sum over all rows is a checksum of the buckets' counts."""
    return (timestamp_ms // HISTOGRAM_INTERVAL_MS) ** 3 % 1_000_003


def render_source(document: Document, lane_name: str, batch: int) -> str:
    return (
        f'{{"@timestamp":{document.timestamp_ms},"lane":"{lane_name}","batch":{batch},"weight":{document.weight},'
        f'"level":"{document.level}","status":{document.status},"host":"host{document.host}","code":{document.code},'
        f'"message":"{" ".join(document.words)} request","trace_id":"{document.trace_id}",'
        f'"payload":"{document.payload}"}}'
    )


def list_queries(start_ms: int) -> list[tuple[Json, Callable[[Document], bool]]]:
    """Returns each query with an equivalent predicate."""

    def parse_text(text: str) -> Json:
        return {"query_string": {"query": text}}

    first_ms, last_ms = start_ms + 20_123, start_ms + 200_456
    return [
        ({"match_all": {}}, lambda row: True),
        (parse_text("level:error"), lambda row: row.level == "error"),
        (
            parse_text("status:>=501 AND NOT level:warn"),
            lambda row: row.status >= 501 and row.level != "warn",
        ),
        ({"terms": {"host.keyword": ["host7", "host150"]}}, lambda row: row.host in (7, 150)),
        (
            parse_text("code:17 OR code:[2990 TO 2995]"),
            lambda row: row.code == 17 or 2990 <= row.code <= 2995,
        ),
        (
            parse_text('message:"cache lookup" AND status:404'),
            lambda row: row.status == 404 and ("cache", "lookup") in (row.words[:2], row.words[1:]),
        ),
        (
            parse_text("host:host19* AND message:*ock*"),
            lambda row: (row.host == 19 or row.host >= 190) and "socket" in row.words,
        ),
        (
            {
                "bool": {
                    "filter": [
                        {"range": {"@timestamp": {"gte": first_ms, "lt": last_ms}}},
                        parse_text("level:warn"),
                    ]
                }
            },
            lambda row: first_ms <= row.timestamp_ms < last_ms and row.level == "warn",
        ),
    ]
