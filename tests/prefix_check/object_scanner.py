"""Finds values in the blob service's objects, also inside their zstd frames."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import zstandard

ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"
# A value is found by any of its parts, since a dictionary or a back reference may split it.
PART_LENGTH = 12


def expand_frames(content: bytes) -> Iterator[bytes]:
    """Yields `content`, and then the content of each zstd frame in it, recursively."""
    yield content
    decompressor, view, offset = zstandard.ZstdDecompressor(), memoryview(content), -1
    while (offset := content.find(ZSTD_MAGIC, offset + 1)) >= 0:
        with suppress(zstandard.ZstdError):
            decoder, parts = decompressor.decompressobj(), []
            for start in range(offset, len(content), 1 << 16):
                parts.append(decoder.decompress(view[start : start + (1 << 16)]))
                if decoder.eof:
                    break
            yield from expand_frames(b"".join(parts))


def find_values(content: bytes, values: list[str]) -> list[str]:
    parts = [
        (value, value[start : start + PART_LENGTH].encode())
        for value in values
        for start in range(0, len(value), PART_LENGTH)
    ]
    return sorted({value for frame in expand_frames(content) for value, part in parts if part in frame})


class ObjectScanner:
    """`data_directory` is the `--data-dir` of `dunlin-bench faults`."""

    def __init__(self, data_directory: Path, values: list[str]) -> None:
        self.data_directory, self.values = data_directory, values
        self.scanned_paths: set[Path] = set()

    def scan_new_objects(self) -> dict[str, list[str]]:
        """Returns the values in each object that no earlier call has read. Log objects exist for about 10 s."""
        paths = set(self.data_directory.glob("*/blob/objects/*.blob"))
        results = {}
        for path in sorted(paths - self.scanned_paths, key=lambda path: ".log-" not in path.name):
            with suppress(FileNotFoundError):
                results[path.name] = find_values(path.read_bytes(), self.values)
        self.scanned_paths = paths
        return results
