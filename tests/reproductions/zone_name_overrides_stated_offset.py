"""A date that states its offset is stored at that offset, whichever zone name follows it.

Trigger: a zone name follows the offset, as in Java's `ZonedDateTime.toString` and Go's `Time.String`. In the control, the
format reads the name as a literal.
"""

from known_support import KnownCluster, index_documents, require_success, select_differences
from script_support import run_script

# The local time with its offset, the zone name, and the instant.
CASES = [
    ("2026-10-25 02:30 +02:00", "CET", "2026-10-25T00:30:00.000Z"),
    ("2026-10-25 02:30 +01:00", "Europe/Berlin", "2026-10-25T01:30:00.000Z"),
    ("2026-07-01 12:00 -04:00", "CDT", "2026-07-01T16:00:00.000Z"),
    ("2026-07-01 12:00 +08:00", "PST", "2026-07-01T04:00:00.000Z"),
]


def read_stored_time(port: int, index: str, date_format: str, text: str) -> str:
    properties = {"@timestamp": {"type": "date", "format": date_format}}
    require_success(port, "PUT", f"/{index}", {"mappings": {"properties": properties}})
    try:
        index_documents(port, index, {1: {"@timestamp": text}})
    except RuntimeError:
        return "refused"
    body = {"docvalue_fields": [{"field": "@timestamp", "format": "strict_date_optional_time"}]}
    return require_success(port, "POST", f"/{index}/_search", body)["hits"]["hits"][0]["fields"][
        "@timestamp"
    ][0]


def list_stored_times(is_control: bool) -> tuple[dict[str, str], dict[str, str]]:
    expected, actual = {}, {}
    with KnownCluster() as cluster:
        port = cluster.get_node("searcher").port
        for number, (time_text, zone_name, instant) in enumerate(CASES):
            text = f"{time_text} {zone_name}"
            date_format = "yyyy-MM-dd HH:mm XXX " + (f"'{zone_name}'" if is_control else "z")
            expected[text], actual[text] = (
                instant,
                read_stored_time(port, f"logs-{number}", date_format, text),
            )
    return select_differences(expected, actual)


if __name__ == "__main__":
    run_script(list_stored_times)
