"""Seeded ES|QL queries return what equivalent SQL returns in ClickHouse, with nulls and several shards."""

import json
import os
import random
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import chdb
import pytest
from conftest import DevCluster
from elasticsearch import Elasticsearch, helpers

QUERY_COUNT = int(os.environ.get("ESQL_QUERY_COUNT", "400"))
ROW_COUNT = 6_000
START_MILLISECONDS = 1_767_225_600_000
STRUCTURE = (
    "id Int64, time Int64, service Nullable(String), message Nullable(String), status Nullable(Int64), "
    "bytes Nullable(Int64), seconds Nullable(Float64), cached Nullable(Bool)"
)
# For each type, its forms in ES|QL and, if they differ, in SQL, with the types of their operands.
Form = tuple[str, str | None, list[str]]
FORMS: dict[str, list[Form]] = {
    "integer": [
        ("status", None, []),
        ("bytes", None, []),
        ("took", "toInt64OrNull(extract(message, 'took ([0-9]+)ms'))", []),
        ("({} + {})", None, ["integer", "integer"]),
        ("({} * 3 - 7)", None, ["integer"]),
        ("({} % 7)", None, ["integer"]),
        ("({} / 100)", "intDiv({}, 100)", ["integer"]),
        ("LENGTH({})", "toInt64(lengthUTF8({}))", ["string"]),
        ("COALESCE({}, -1)", None, ["integer"]),
        ("CASE({}, {}, {})", "if({}, {}, {})", ["boolean", "integer", "integer"]),
    ],
    "float": [
        ("seconds", None, []),
        ("({} * 0.5 + {})", None, ["float", "integer"]),
        ("FLOOR({})", None, ["float"]),
    ],
    "string": [
        ("service", None, []),
        ("message", None, []),
        ("verb", "nullIf(extract(message, '^(.*?) /'), '')", []),
        ("TO_UPPER({})", "upperUTF8({})", ["string"]),
        ("SUBSTRING({}, 2, 3)", "substringUTF8({}, 2, 3)", ["string"]),
        ('CONCAT({}, "-", {})', None, ["string", "string"]),
        ('REPLACE({}, "[0-9]+", "N")', "replaceRegexpAll({}, '[0-9]+', 'N')", ["string"]),
        ('COALESCE({}, "none")', None, ["string"]),
    ],
    "boolean": [
        ("cached", None, []),
        ("cached == false", None, []),
        ("status >= 404", None, []),
        ("500 > status", None, []),
        ("status != 200", None, []),
        ("status IN (200, 503)", None, []),
        ("bytes < 1000.5", None, []),
        ("seconds <= 2.25", None, []),
        ("seconds > 3", None, []),
        ('service == "Cart API"', None, []),
        ('service == "cart"', None, []),
        ('service > "cart"', None, []),
        ('service NOT IN ("auth", "")', None, []),
        ('message LIKE "GET*took 1?ms"', "message LIKE 'GET%took 1_ms'", []),
        ('message RLIKE "P.*/[0-4] .*"', "match(message, '^P.*/[0-4] .*$')", []),
        ('STARTS_WITH(service, "ca")', "startsWith(service, 'ca')", []),
        ('MATCH(message, "refused")', "ifNull(message LIKE '%refused%', 0)", []),
        ('@timestamp > "2026-01-01T01:00:00Z"', f"time > {START_MILLISECONDS + 3_600_000}", []),
        (
            '@timestamp <= TO_DATETIME("2026-01-01") + 90 minutes',
            f"time <= {START_MILLISECONDS + 5_400_000}",
            [],
        ),
        ("({} IS NULL)", None, ["string"]),
        ("({} IS NOT NULL)", None, ["integer"]),
        ("({} < {})", None, ["integer", "float"]),
        ("(NOT ({}))", None, ["boolean"]),
        ("({} AND {})", None, ["boolean", "boolean"]),
        ("({} OR {})", None, ["boolean", "boolean"]),
    ],
    "date": [
        (
            "BUCKET(@timestamp, 20 minutes)",
            "formatDateTime(toDateTime(intDiv(time, 1200000) * 1200, 'UTC'), '%FT%T.000Z')",
            [],
        )
    ],
    "aggregate": [
        ("COUNT(*)", None, []),
        ("COUNT({})", None, ["string"]),
        ("COUNT({})", None, ["integer"]),
        ("COUNT(*) WHERE {}", "countIf(ifNull({}, 0))", ["boolean"]),
        ("COUNT_DISTINCT(service)", "uniqExact(service)", []),
        ("SUM({})", None, ["integer"]),
        ("SUM({})", None, ["float"]),
        ("AVG({})", None, ["integer"]),
        ("MIN({})", None, ["float"]),
        ("MAX({})", None, ["integer"]),
        ("MAX({})", None, ["string"]),
    ],
}


def generate_expression(generator: random.Random, data_type: str, depth: int) -> tuple[str, str]:
    esql, sql, operand_types = generator.choice([form for form in FORMS[data_type] if depth or not form[2]])
    operands = [generate_expression(generator, operand_type, depth - 1) for operand_type in operand_types]
    sql = sql or esql.replace('"', "'")
    return esql.format(*(pair[0] for pair in operands)), sql.format(*(pair[1] for pair in operands))


def generate_query(generator: random.Random) -> tuple[str, str]:
    def generate_columns(prefix: str, types: list[str], count: int, depth: int) -> dict[str, tuple[str, str]]:
        columns: dict[str, tuple[str, str]] = {}
        while len(columns) < count:
            pair = generate_expression(generator, generator.choice(types), depth)
            if "MATCH" not in pair[0]:
                columns[f"{prefix}{len(columns)}"] = pair
        return columns

    def format_assignments(columns: dict[str, tuple[str, str]]) -> str:
        return ", ".join(f"{name} = {pair[0]}" for name, pair in columns.items())

    esql = 'FROM differential-* | GROK message "took %{INT:took:long}ms" | DISSECT message "%{verb} /%{}"'
    conditions, depth = ["true"], generator.choice([0, 0, 1, 3])
    for _ in range(generator.randrange(3)):
        condition, sql_condition = generate_expression(generator, "boolean", 3)
        # A full-text function cannot be combined with an extracted column.
        if "MATCH" not in condition or "extract(" not in sql_condition and "CASE" not in condition:
            esql += f" | WHERE {condition}"
            conditions.append(sql_condition)
    if generator.random() < 0.6:
        keys = generate_columns("k", ["string", "integer", "boolean", "date"], generator.randrange(3), depth)
        aggregates = generate_columns("a", ["aggregate"], generator.randint(1, 3), depth + 1)
        esql += f" | STATS {format_assignments(aggregates)}" + (
            f" BY {format_assignments(keys)}" if keys else ""
        )
        columns, unique_names, grouping = (
            aggregates | keys,
            list(keys),
            f"GROUP BY {', '.join(keys)}" if keys else "",
        )
    else:
        columns = generate_columns("c", ["string", "integer", "float", "boolean", "date"], 3, depth)
        esql += f" | EVAL {format_assignments(columns)} | KEEP c0, c1, c2, id"
        columns, unique_names, grouping = columns | {"id": ("id", "id")}, ["id"], ""
    order = ", ".join(
        f"{name} {generator.choice(['ASC', 'DESC'])} NULLS {generator.choice(['FIRST', 'LAST'])}"
        for name in dict.fromkeys([generator.choice(list(columns)), *unique_names])
    )
    limit = generator.choice([1, 7, 300])
    selection = ", ".join(f"{pair[1]} AS {name}" for name, pair in columns.items())
    sql = f"SELECT {selection} FROM lines WHERE {' AND '.join(conditions)} {grouping} ORDER BY {order} LIMIT {limit}"
    return f"{esql} | SORT {order} | LIMIT {limit}", sql


def generate_document(generator: random.Random, number: int) -> dict[str, Any]:
    time = START_MILLISECONDS + generator.randrange(360) * 30_000
    request = f"{generator.choice(['GET', 'POST'])} /items/{generator.randrange(30)} took {generator.randrange(200)}ms"
    fields = {
        "service": generator.choice(["auth", "auth", "cart", "Cart API", "café", ""]),
        "message": generator.choice([request, request, "connection refused"]),
        "status": generator.choice([200, 200, 200, 404, 500, 503]),
        "bytes": generator.randrange(-100, 50_000),
        "seconds": generator.randrange(40) / 4,
        "cached": generator.random() < 0.3,
    }
    present = {name: value for name, value in fields.items() if generator.random() < 0.85}
    return {
        "@timestamp": datetime.fromtimestamp(time / 1000, UTC).isoformat(),
        "id": number,
        "time": time,
    } | present


def test_queries_agree_with_clickhouse(cluster: DevCluster, tmp_path: Path) -> None:
    client, generator = Elasticsearch(cluster.url, request_timeout=60), random.Random(1)
    types = {
        "service": "keyword",
        "message": "text",
        "status": "long",
        "seconds": "double",
        "cached": "boolean",
    }
    properties = {name: {"type": field_type} for name, field_type in types.items()}
    documents = [generate_document(generator, number) for number in range(ROW_COUNT)]
    for index, mappings in [
        ("differential-declared", {"properties": properties}),
        ("differential-inferred", {}),
    ]:
        client.indices.create(index=index, mappings=mappings, settings={"number_of_shards": 3})
        helpers.bulk(
            client,
            ({"_index": index, "_source": source} for source in documents),
            chunk_size=2500,
            refresh="wait_for",
        )
        assert client.count(index=index)["_shards"]["total"] > 1
    path = tmp_path / "lines.ndjson"
    path.write_text("\n".join(map(json.dumps, documents)))
    connection = chdb.connect(":memory:")  # type: ignore[no-untyped-call]
    connection.query(
        f"CREATE TABLE lines ENGINE = Memory AS SELECT * FROM file('{path}', JSONEachRow, '{STRUCTURE}')"
    )
    connection.query(
        "CREATE TABLE doubled ENGINE = Memory AS SELECT * FROM lines UNION ALL SELECT * FROM lines"
    )
    connection.query("SET output_format_json_quote_64bit_integers = 0, max_threads = 1")
    for seed in range(QUERY_COUNT):
        esql, sql = generate_query(random.Random(seed))
        suffix, table = [("declared", "lines"), ("inferred", "lines"), ("*", "doubled")][seed % 3]
        esql, sql = esql.replace("*", suffix, 1), sql.replace("FROM lines", f"FROM {table}")
        expected_rows = json.loads(connection.query(sql, "JSONCompact").bytes())["data"]
        rows = client.esql.query(query=esql)["values"]
        assert len(rows) == len(expected_rows), f"seed {seed}: {esql}\n{sql}"
        for row, expected_row in zip(rows, expected_rows, strict=True):
            # ClickHouse returns a condition as 0 or 1, which equals a boolean only without a tolerance.
            expected = [
                pytest.approx(value, rel=1e-12) if isinstance(value, float) else value
                for value in expected_row
            ]
            assert row == expected, f"seed {seed}: {esql}\n{sql}"
    connection.close()
