"""`hard_bounds` and `extended_bounds` must be read in the `format` that the field's mapping declares.

Trigger: a `date_histogram` without its own `format`, on a field declared with `epoch_second`, `yyyyMMdd`
or `dd/MM/yyyy`, whose bounds are strings in that format.

The control repeats the declared format in the aggregation.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

DAY_SECONDS = 86_400
FIRST_DAY_SECONDS = 1_767_225_600
FORMATS = {"seconds": "epoch_second", "compact": "yyyyMMdd", "european": "dd/MM/yyyy"}


def format_day(field: str, day: int) -> str:
    texts = {
        "seconds": str(FIRST_DAY_SECONDS + (day - 1) * DAY_SECONDS),
        "compact": f"202601{day:02}",
        "european": f"{day:02}/01/2026",
    }
    return texts[field]


def count_buckets(body: Any) -> int:
    return len(body["aggregations"]["days"]["buckets"])


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    documents = [{field: format_day(field, day) for field in FORMATS} for day in range(3, 9)]
    properties = {field: {"type": "date", "format": date_format} for field, date_format in FORMATS.items()}
    client.create_index("logs", documents, properties)
    for field, date_format in FORMATS.items():
        for option, first_day, last_day, expected in [
            ("hard_bounds", 4, 7, 3),
            ("extended_bounds", 1, 10, 10),
        ]:
            bounds = {"min": format_day(field, first_day), "max": format_day(field, last_day)}
            histogram = {"field": field, "calendar_interval": "1d", option: bounds}
            histogram |= {"format": date_format} if is_control else {}
            body = {"size": 0, "aggs": {"days": {"date_histogram": histogram}}}
            yield (
                f"bucket count, {option}, {date_format}",
                expected,
                client.run_search("logs", body, count_buckets),
            )


run_checks(list_checks)
