"""A seeded ES|QL stage gives the same rows on the searchers' indexes and columns as after a `LIMIT`, on the sources.

The documents have arrays, nulls, values that do not fit their field, and fields whose type differs between indexes.
"""

import json
import os
import random
from typing import Any

from conftest import DevCluster
from elasticsearch import BadRequestError, Elasticsearch, helpers

QUERY_COUNT = int(os.environ.get("ESQL_QUERY_COUNT", "1500"))
BATCH_ROW_COUNT = 60
NUMBERS = [1, 0, 2, -1, 0.1, 1.5, 7.0, 200, 2**24 + 1, 2**53, 2**53 + 1, 2**63 - 1, 1e20, -0.0, 65_504.5]
STRINGS = ["Abc def", "a", "A", "abc", "", "-", "200", "é", "a*b", "true", "2026-01-02"]
DATES = ["2026-01-02T03:04:05Z", "2026-01-02T03:04:05.123456789Z", "1969-12-31T23:59:59.999Z"]
ADDRESSES = ["10.0.0.1", "10.0.0.2", "9.0.0.1", "::1", "::ffff:10.0.0.1", "2001:db8::1"]
OTHER_VALUES = ["200", "1.5", "-", "", None, True, "abc", 5, 1.5, "2026-01-02", {"key": 1}]
# For each field, its values and its type in each of two indexes. `None` leaves it undeclared.
FIELDS: dict[str, tuple[list[Any], list[str | None]]] = {
    "long": (NUMBERS, ["long", "integer"]),
    "long_or_float": (NUMBERS, ["long", "float"]),
    "double_or_half": (NUMBERS, ["double", "half_float"]),
    "number": (NUMBERS, [None, None]),
    "keyword": (STRINGS, ["keyword", "keyword"]),
    "text": (STRINGS, ["text", None]),
    "date": (DATES, ["date", None]),
    "nanos": (DATES, ["date_nanos", "date_nanos"]),
    "address": (ADDRESSES, ["ip", "ip"]),
    "flag": ([True, False], ["boolean", None]),
}


def generate_value(generator: random.Random, values: list[Any], row_number: int) -> Any:
    """The first row sets the types of undeclared fields, and the first batch has only single values."""
    if row_number < BATCH_ROW_COUNT:
        return generator.choice(values) if row_number else values[0]
    array = generator.choices(values, k=generator.randrange(3))
    return generator.choice([*generator.choices(values, k=7), None, array, generator.choice(OTHER_VALUES)])


def generate_stage(generator: random.Random) -> str:
    name, (values, _) = generator.choice(list(FIELDS.items()))
    first, second = (json.dumps(value, ensure_ascii=False) for value in generator.choices(values, k=2))
    conditions = [f"{name} {operator} {first}" for operator in ["==", "!=", "<", ">="]]
    conditions += [f"{name} IN ({first}, {second})", f"{name} IS NULL"]
    if values is STRINGS:
        conditions += [f'{name} LIKE "a*"', f'{name} RLIKE "[aA2].*"']
    condition = generator.choice(["({})", "NOT ({})"]).format(generator.choice(conditions))
    functions = ["COUNT", "COUNT_DISTINCT", "MIN", "MAX", *(["AVG"] if values is NUMBERS else [])]
    aggregate = f"{generator.choice(functions)}({name})"
    order = generator.choice(["ASC", "DESC", "ASC NULLS FIRST", "DESC NULLS LAST"])
    return generator.choice(
        [
            *[f"WHERE {condition} | STATS COUNT(*), SUM(id)"] * 2,
            f"STATS COUNT(*) WHERE {condition}",
            f"STATS COUNT(*), SUM(id) BY {name} | SORT {name}",
            f"STATS {aggregate}",
            f"STATS {aggregate} BY keyword | SORT keyword",
            f"SORT {name} {order}, id | LIMIT 100 | KEEP id",
        ]
    )


def fetch_rows(client: Elasticsearch, query: str) -> list[list[Any]] | None:
    """Returns `None` for a 400. Doubles keep 9 digits, since a sum depends on the order of its terms."""
    try:
        response = client.esql.query(query=f"{query} | LIMIT 1000")
    except BadRequestError:
        return None

    def round_double(value: Any, column: dict[str, str]) -> Any:
        is_double = isinstance(value, float) or isinstance(value, int) and column["type"] == "double"
        return float(f"{value:.9g}") if is_double else value

    return [list(map(round_double, row, response["columns"])) for row in response["values"]]


def test_stages_agree_before_and_after_a_limit(cluster: DevCluster) -> None:
    client, generator = Elasticsearch(cluster.url, request_timeout=60), random.Random(1)
    for index_number in range(2):
        index = f"pushdown-{index_number}"
        types = {name: field_types[index_number] for name, (_, field_types) in FIELDS.items()}
        properties = {name: {"type": field_type} for name, field_type in types.items() if field_type}
        client.indices.create(index=index, mappings={"properties": properties})
        actions = (
            {
                "_index": index,
                "_source": {"id": 2 * row_number + index_number}
                | {
                    name: generate_value(generator, values, row_number)
                    for name, (values, _) in FIELDS.items()
                },
            }
            for row_number in range(3 * BATCH_ROW_COUNT)
        )
        helpers.bulk(client, actions, chunk_size=BATCH_ROW_COUNT, refresh=True)
    refusal_count = 0
    for _ in range(QUERY_COUNT):
        source, stage = f"FROM pushdown-{generator.choice('01*')}", generate_stage(generator)
        expected_rows = fetch_rows(client, f"{source} | LIMIT 1000 | {stage}")
        assert fetch_rows(client, f"{source} | {stage}") == expected_rows, f"{source} | {stage}"
        refusal_count += expected_rows is None
    assert refusal_count < QUERY_COUNT / 10
