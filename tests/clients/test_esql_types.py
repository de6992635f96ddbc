"""ES|QL on fields whose types and options differ between indexes, or whose values do not fit their type."""

import json
import subprocess
import sys
import urllib.parse
import urllib.request
from typing import Any

import pytest
from conftest import DUNLIN_BINARY, DevCluster
from elasticsearch import BadRequestError, Elasticsearch, helpers

DATE = "2026-01-02T03:04:05.000Z"
DATE_MILLISECONDS = 1767323045000
TEMPLATE_KEYWORD = {"match_mapping_type": "string", "mapping": {"type": "keyword", "ignore_above": 1024}}
# The mappings and the documents of each index. A document's `id` is its position.
INDEXES: dict[str, tuple[dict[str, Any], list[dict[str, Any]]]] = {
    "api": ({}, [{"level": "ERROR", "status": 500, "search": "shoes"}, {"level": "INFO", "status": 200}]),
    "static": ({"dynamic": False, "properties": {"id": {"type": "long"}}}, [{"status": 500}]),
    "nested": ({"properties": {"status": {"type": "nested"}}}, [{"status": {"code": 1}}]),
    "strings": (
        {"dynamic_templates": [{"all": {"match": "status", "mapping": {"type": "keyword"}}}]},
        [{"level": "INFO"}],
    ),
    "full": (
        {},
        [{f"sku{number}": 1 for number in range(start, start + 500)} for start in range(0, 5000, 500)],
    ),
    "object": ({}, [{"search": {"keyword": "shoes"}}]),
    "options": (
        {
            "properties": {
                "level": {"type": "keyword", "normalizer": "lowercase"},
                "message": {"type": "text", "analyzer": "english"},
            }
        },
        [{"level": "WARN", "message": "started"}],
    ),
    "template": (
        {"dynamic_templates": [{"strings": TEMPLATE_KEYWORD}]},
        [{"code": code} for code in ["E42", "404", 404, "2026-03-01", "beta"]],
    ),
    "dates": (
        {"properties": {"created": {"type": "date"}, "code": {"type": "keyword"}}},
        [{"created": created, "code": "beta"} for created in [DATE, 1000 * DATE_MILLISECONDS, "2025-01-01"]],
    ),
    "flags": ({}, [{"failed": True, "created": DATE, "message": "disk 1 is full"}]),
    "numbers": (
        {},
        [{"failed": 1, "created": DATE_MILLISECONDS, "message": 80}, {"message": "disk 2 is full"}],
    ),
    "misfits": (
        {},
        [{"größe": value, "seen": DATE} for value in [1, "big", "2", True]] + [{"seen": "never"}],
    ),
    "epochs": ({}, [{"seen": DATE}, {"seen": DATE_MILLISECONDS}]),
    "versions": ({}, [{"seen": "v1"}, {"seen": "v3"}]),
    "arrays": ({}, [{"load": [7.5, 1, 0.5], "tags": ["b", 2, "a", True]}]),
    "alias": (
        {"properties": {"time": {"type": "date"}, "@timestamp": {"type": "alias", "path": "time"}}},
        [{"time": "2026-01-02"}, {}, {"time": ["2026-01-01", "2026-01-05"]}],
    ),
    "large": (
        {},
        [
            {"trace": 12345678901234567891 + number, "offset": 10**12 + number, "tie": 1}
            for number in range(3)
        ],
    ),
    "rounded": ({}, [{"key": key} for key in [0.5, 2**53 + 1, 2**53]]),
    "doubles": ({"properties": {"key": {"type": "double"}}}, [{"key": 2**53 + 1}]),
    "times": (
        {"properties": {"@timestamp": {"type": "date", "format": "strict_date_optional_time||epoch_second"}}},
        [{"@timestamp": f"2026-01-02T03:04:05.{fraction}Z"} for fraction in ["000", "0004", "0009", "001"]],
    ),
    "nanos": (
        {"properties": {"@timestamp": {"type": "date_nanos"}}},
        [{"@timestamp": f"2026-01-02T03:04:05.{fraction}Z"} for fraction in ["0005", "0010001"]],
    ),
}


@pytest.fixture(scope="module")
def url(cluster: DevCluster) -> str:
    client = Elasticsearch(cluster.url, request_timeout=60)
    for name, (mappings, documents) in INDEXES.items():
        client.indices.create(index=f"typed-{name}", mappings=mappings)
        sources = [{"id": number} | document for number, document in enumerate(documents)]
        helpers.bulk(
            client, [{"_index": f"typed-{name}", "_source": source} for source in sources], refresh=True
        )
    # Only now is the table of `full` certain to have no room for these fields.
    client.index(index="typed-full", document={"id": 10, "unlisted": 7, "status": 0.5}, refresh=True)
    for size in ["7.5", "1e400"]:
        path, headers = "/typed-overflow/_doc?refresh=true", {"Content-Type": "application/json"}
        client.perform_request("POST", path, headers=headers, body=f'{{"size": {size}}}')
    return cluster.url


def create_query(indexes: str, commands: str) -> str:
    return f"FROM {', '.join(f'typed-{name}' for name in indexes.split())} | {commands}"


def run_query(url: str, query: str) -> tuple[list[list[Any]], list[str]]:
    """Returns the rows and the texts of the warnings."""
    body = json.dumps({"query": query}).encode()
    request = urllib.request.Request(f"{url}/_query", body, {"Content-Type": "application/json"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
        warnings = [
            urllib.parse.unquote(text.split('"')[1]) for text in response.headers.get_all("Warning", [])
        ]
        return json.load(response)["values"], warnings


@pytest.mark.parametrize("prefix", ["", "LIMIT 100 | "])
@pytest.mark.parametrize(
    ("indexes", "commands", "expected"),
    [
        *[
            (f"api {other}", commands, expected)
            for other in ["static", "nested", "strings", "full", "options"]
            for commands, expected in [
                ("WHERE status >= 500 | KEEP level, status", [["ERROR", 500]]),
                ("SORT status DESC NULLS LAST | LIMIT 1 | RENAME status AS code | KEEP code", [[500]]),
                ('DROP id | WHERE level == "ERROR" | STATS MAX(status) BY level', [[500, "ERROR"]]),
            ]
        ],
        ("api full", "STATS SUM(status::double)", [[700.5]]),
        ("full", "WHERE unlisted::long == 7 | STATS MAX(unlisted::long)", [[7]]),
        ("options", "KEEP level, message", [["WARN", "started"]]),
        ("api object", 'WHERE search == "shoes" | STATS COUNT(*)', [[1]]),
        ("api object", 'WHERE search LIKE "s*" OR search > "a" | STATS COUNT(*)', [[1]]),
        ("template", 'WHERE code < "F" | SORT id | KEEP id', [[0], [1], [2], [3]]),
        ("template", 'WHERE code >= "2026-02-01" | STATS COUNT(*)', [[5]]),
        ("api dates", 'WHERE code >= "2026-01-02" AND code < "now" | STATS COUNT(*)', [[3]]),
        ("dates", "SORT created DESC | LIMIT 2 | KEEP id", [[1], [0]]),
        ("dates", "SORT created NULLS FIRST | LIMIT 1 | KEEP id", [[1]]),
        ("dates", "WHERE id != 1 | SORT created | LIMIT 1 | KEEP id", [[2]]),
        ("dates", "SORT created DESC NULLS LAST | LIMIT 2 | KEEP id", [[0], [2]]),
        (
            "flags numbers",
            "WHERE id == 0 | STATS COUNT(*) BY failed::boolean, failed::long, created::datetime, created::long",
            [[2, True, 1, DATE, DATE_MILLISECONDS]],
        ),
        ("misfits", "STATS VALUES(`größe`::keyword)", [[["1", "2", "big", "true"]]]),
        ("arrays", 'STATS MAX(MV_FIRST(load)), MAX(MV_CONCAT(tags, ""))', [[7.5, "b2atrue"]]),
        ("arrays", "WHERE MV_SLICE(load, 1) == 1 | STATS FIRST(load, id)", [[[7.5, 1, 0.5]]]),
        ("alias", "STATS n = COUNT(*) BY day = BUCKET(@timestamp, 1 day) | SORT day | KEEP n", [[1], [2]]),
        ("alias", "SORT @timestamp NULLS FIRST | LIMIT 1 | KEEP id", [[1]]),
        ("alias", 'WHERE @timestamp > "2026-01-03" OR NOT @timestamp > "2026-01-03" | KEEP id', [[0]]),
        ("large", "WHERE trace == 12345678901234567892 | KEEP id", [[1]]),
        ("large", "WHERE trace IN (12345678901234567891, 1) | KEEP id", [[0]]),
        ("large", "STATS deviation = ROUND(STD_DEV(offset), 6)", [[0.816497]]),
        ("large", "SORT tie DESC | LIMIT 2 | KEEP id", [[2], [1]]),
        ("rounded", "WHERE key == 9007199254740993 | KEEP id, key", [[1, 2**53 + 1]]),
        ("rounded", "WHERE key IN (0.5, 9007199254740992) | SORT id | KEEP id", [[0], [2]]),
        ("rounded", "WHERE key > 9007199254740992 | KEEP id", [[1]]),
        ("rounded", "SORT key DESC | LIMIT 1 | KEEP id", [[1]]),
        ("rounded", "STATS n = COUNT(*) BY key | SORT key | KEEP n", [[1], [1], [1]]),
        ("rounded", "STATS MAX(key), MAX(key::long), COUNT_DISTINCT(key)", [[2**53 + 1, 2**53 + 1, 3]]),
        ("rounded doubles", "WHERE key == 9007199254740993 | STATS COUNT(*)", [[2]]),
        ("rounded doubles", "WHERE key IN (1, 9007199254740993) | STATS COUNT(*)", [[2]]),
        ("api full", "STATS SUM(status), MIN(status), SUM(status * 2)", [[700.5, 0.5, 1401]]),
        ("api full", "WHERE status < 1 | KEEP status", [[0.5]]),
        ("overflow", "WHERE size > 5 | SORT size DESC | KEEP size", [[sys.float_info.max], [7.5]]),
        ("times nanos", 'WHERE @timestamp == "2026-01-02T03:04:05Z" | STATS COUNT(*)', [[3]]),
        (
            "times nanos",
            "SORT @timestamp DESC | LIMIT 3 | KEEP @timestamp",
            [[f"2026-01-02T03:04:05.{fraction}Z"] for fraction in ["0010001", "001", "0005"]],
        ),
        ("times nanos", "SORT @timestamp | LIMIT 3 | KEEP id", [[2], [1], [0]]),
        (
            "large",
            "WHERE id == 0 | EVAL next = ABS(trace + 1), same = trace::long | KEEP next, same",
            [[12345678901234567892, 12345678901234567891]],
        ),
    ],
)
def test_rows(url: str, indexes: str, commands: str, expected: list[list[Any]], prefix: str) -> None:
    assert run_query(url, create_query(indexes, prefix + commands))[0] == expected


@pytest.mark.parametrize("indexes", ["times", "nanos", "times nanos"])
def test_time_comparisons_equal_an_evaluation_of_each_row(url: str, indexes: str) -> None:
    for fraction in ["000", "0004", "0005", "001", "0010001"]:
        time = f'"2026-01-02T03:04:05.{fraction}Z"'
        for operator in ["<", "<=", "==", ">=", ">"]:
            for condition in [
                f"@timestamp {operator} {time}",
                f"NOT {time}::date_nanos {operator} @timestamp",
                f"@timestamp {operator} {time}::date_nanos OR id == 7",
                f'@timestamp IN ({time}::date_nanos, "2026-01-02T03:04:05.001Z")',
            ]:
                commands = f"WHERE {condition} | SORT @timestamp | KEEP @timestamp, id"
                expected = run_query(url, create_query(indexes, f"LIMIT 100 | {commands}"))
                assert run_query(url, create_query(indexes, commands)) == expected, condition


@pytest.mark.parametrize(
    ("indexes", "commands", "expected"),
    [
        ("misfits", "KEEP `größe`", ["field [größe] has 2 values read as null, because its type is [long]"]),
        ("misfits api", "WHERE `größe` > 1 | STATS COUNT(*)", ["field [größe] has 2 values"]),
        ("misfits", "WHERE id < 2 | STATS SUM(`größe`)", ["field [größe] has 1 value "]),
        ("misfits", "SORT seen | LIMIT 1 | KEEP id", ["field [seen] has 1 value "]),
        ("misfits", 'WHERE seen > "2026-01-01" | STATS COUNT(*)', ["field [seen] has 1 value "]),
        ("epochs", "STATS MAX(seen)", ["field [seen] has 1 value "]),
        ("misfits", "WHERE id == 2 | STATS MAX(`größe`), MAX(seen)", []),
        ("misfits", "EVAL text = `größe`::keyword | KEEP text", []),
        (
            "flags numbers",
            "KEEP failed",
            ["field [failed] has 2 values read as null, because it has no single type"],
        ),
        ("options", "KEEP level, message", ["field [level] is declared with [normalizer: lowercase]"]),
        ("api full", "STATS SUM(status)", []),
        ("full", "KEEP unlisted", ["field [unlisted] has 1 value "]),
        ("api full", "LIMIT 1", ["an index has fields that are not listed"]),
        ("api full", "DROP id | KEEP level", []),
    ],
)
def test_warnings(url: str, indexes: str, commands: str, expected: list[str]) -> None:
    warnings = run_query(url, create_query(indexes, commands))[1]
    assert len(warnings) == len(expected), warnings
    assert all(map(str.startswith, warnings, expected)), warnings


def test_conflict_names_its_indexes(url: str) -> None:
    with pytest.raises(BadRequestError, match=r"boolean. in .typed-flags., .long. in .typed-numbers"):
        Elasticsearch(url).esql.query(query=create_query("api flags numbers", "WHERE failed"))
    with pytest.raises(BadRequestError, match="too many fields.*unlisted::keyword"):
        Elasticsearch(url).esql.query(query=create_query("full", "STATS MAX(unlisted)"))


def test_query_string_refuses_only_a_bound_that_no_index_reads(url: str) -> None:
    client = Elasticsearch(url)
    assert client.count(index="typed-epochs,typed-versions", q="seen:>v2")["count"] == 1
    for indexes, text in [
        ("typed-epochs,typed-api", "seen:>v2"),
        ("typed-flags,typed-numbers", "created:<2026-1-5"),
    ]:
        with pytest.raises(BadRequestError, match="not a date"):
            client.count(index=indexes, q=text)


def run_command(url: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [str(DUNLIN_BINARY), *arguments, f"--url={url}"]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, check=True)


def test_command_line_prints_warnings(url: str) -> None:
    assert "warning: field [größe] has 2 values" in run_command(url, "query", "FROM typed-misfits").stderr
    query = f'ROW limits = SPLIT("{"a," * 1500}", ",") | MV_EXPAND limits'
    assert "1000 rows, the default limit" in run_command(url, "query", query).stderr


def test_patterns_read_messages_of_any_type(url: str) -> None:
    output = run_command(url, "patterns", "--index=typed-flags,typed-numbers", "--json", "--limit=1").stdout
    assert json.loads(output)["count"] == 2


@pytest.mark.xfail(strict=True, reason="see the options in journal/esql-per-index-binding.md")
@pytest.mark.parametrize(
    ("index", "other_index", "commands"),
    [
        ("numbers", "flags", "WHERE failed == 1 | STATS COUNT(*)"),
    ],
)
def test_type_in_another_index_changes_no_match(
    url: str, index: str, other_index: str, commands: str
) -> None:
    expected = run_query(url, create_query(index, commands))[0]
    assert run_query(url, create_query(f"{index} {other_index}", commands))[0] == expected
