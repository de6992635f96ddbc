"""The writers of the feature check. Each is shaped so that searches of its indexes take one kind of shortcut."""

from workload_model import Writer

# 16 refreshes make a segment of over 4 MiB, and such segments form runs. Overwrites and deletes keep outdating their cells.
RUN_WRITER = Writer(
    "runs", ("feature-runs",), 100, 2, 0.5, payload_bytes=1_500, change_probability=0.2, has_histograms=True
)
# At least 64 indexes, which a search checks as a set.
WIDE_WRITER = Writer(
    "wide", tuple(f"feature-wide-{number}" for number in range(72)), 2, 1, 0.6, change_probability=0.3
)
# Many segments of rows that are three hours old, which enter id directories.
OLD_WRITER = Writer(
    "old", tuple(f"feature-old-{number}" for number in range(400)), 3, 3, 40.0, age_ms=10_800_000
)
FEATURE_WRITERS = [RUN_WRITER, WIDE_WRITER, OLD_WRITER]

# Each must have risen on some node, or the record says nothing about its mechanism.
REQUIRED_COUNTERS = [
    "dunlin_search_runs_total",
    "dunlin_search_cell_hits_total",
    "dunlin_search_excluded_segments_total",
    "dunlin_search_index_sets_total",
    "dunlin_search_combined_segments_total",
]
REPORTED_COUNTERS = [*REQUIRED_COUNTERS, "dunlin_search_offloaded_segments_total"]

# The pipelines redact the first and keep the second, which shows that the scan of the objects can find such a value.
SECRET_VALUE = "Zq7Kx2Wm9Rb4Tn6Vc1Hy8Lp3Jd5Fs0GuEoAi"
CONTROL_VALUE = "Mw3Qe8Yt1Ub6Nk4Xr9Cz2Ph7Dv5Sg0LaJfOi"


def get_target(writer: Writer) -> str:
    """Returns the name or pattern that matches all indexes of `writer`."""
    return writer.lane_indexes[0] if len(writer.lane_indexes) == 1 else f"feature-{writer.name}-*"
