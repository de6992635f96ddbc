"""ES|QL through the official Python client: its builder, parameters, formats, semantics and limits."""

from typing import Any

import pytest
from conftest import DevCluster
from elasticsearch import BadRequestError, Elasticsearch, helpers
from elasticsearch.esql import ESQL, E, functions  # type: ignore[attr-defined]

DOCUMENTS: list[dict[str, Any]] = [
    {"message": "GET /a took 10ms", "status": 200, "tags": ["x", "y"], "client": {"ip": "10.0.0.1"}},
    {"message": "GET /a took 30ms", "status": 500, "tags": "x", "client.ip": "192.168.0.1"},
    {"message": "GET /b took 5ms", "status": "-", "large": 2**53 + 1},
    {"message": '=1+1, "quoted"', "status": [200, 500], "large": 2},
]


@pytest.fixture(scope="module")
def client(cluster: DevCluster) -> Elasticsearch:
    client = Elasticsearch(cluster.url, request_timeout=60)
    actions = (
        {
            "_index": "piped",
            "_id": str(number),
            "_source": {"@timestamp": f"2026-01-02T03:0{number}:00Z"} | source,
        }
        for number, source in enumerate(DOCUMENTS)
    )
    helpers.bulk(client, actions, refresh="wait_for")
    return client


def test_builder_extracts_and_aggregates(client: Elasticsearch) -> None:
    query = (
        ESQL.from_("piped")
        .grok("message", "%{WORD:verb} %{URIPATH:path} took %{INT:took:int}ms")
        .where(E("took") > E("?"))
        .stats(median=functions.percentile(E("took"), 50), total=functions.sum(E("took")))
        .by("path")
        .sort("total DESC")
        .limit(5)
    )
    response = client.esql.query(query=str(query), params=[1])
    assert [tuple(column.values()) for column in response["columns"]] == [
        ("median", "double"),
        ("total", "long"),
        ("path", "keyword"),
    ]
    assert response["values"] == [[20.0, 40, "/a"], [5.0, 5, "/b"]]
    filtered = client.esql.query(
        query=str(query), params=[1], filter={"term": {"status": 500}}, columnar=True
    )
    assert filtered["values"] == [[30.0], [30], ["/a"]]


@pytest.mark.parametrize(
    ("commands", "expected"),
    [
        ('WHERE tags == "x" | KEEP _id', [["1"]]),
        ("WHERE status >= 200 | STATS COUNT(*)", [[2]]),
        ("WHERE NOT status == 200 | KEEP _id", [["1"]]),
        ("WHERE status IS NULL | KEEP _id, status", [["2", None]]),
        (
            'WHERE _id == "0" | KEEP tags, client.*, @timestamp',
            [[["x", "y"], "10.0.0.1", "2026-01-02T03:00:00.000Z"]],
        ),
        ('WHERE CIDR_MATCH(client.ip::ip, "192.168.0.0/16") | KEEP _id', [["1"]]),
        ('WHERE QSTR("message:quoted") OR status == 200 | KEEP _id', [["3"], ["0"]]),
        ('GROK message "%{WORD:word} /%{WORD:word} " | STATS COUNT(word)', [[6]]),
        ("STATS COUNT(*) BY status | SORT status", [[2, 200], [2, 500], [1, None]]),
        ("STATS COUNT(*) BY tags | SORT tags", [[2, "x"], [1, "y"], [2, None]]),
        ("STATS SUM(large), MAX(large)", [[2**53 + 3, 2**53 + 1]]),
        ('STATS VALUES(tags), TOP(status, 2, "desc"), COUNT(tags) + 1', [[["x", "y"], [500, 500], 4]]),
        ("WHERE false | STATS COUNT(*), SUM(status)", [[0, None]]),
        ("STATS n = COUNT(*) BY CATEGORIZE(message) | SORT n DESC | LIMIT 1", [[2, ".*?GET.+?a.+?took.*?"]]),
        ('STATS n = COUNT(*) BY tags | INLINE STATS total = SUM(n) | WHERE tags == "y"', [[1, "y", 5]]),
        ("INLINE STATS top = MAX(large) | WHERE large == top | KEEP _id", [["2"]]),
        ('MV_EXPAND tags | WHERE tags == "y" | KEEP _id, tags', [["0", "y"]]),
        ("MV_EXPAND tags | SORT tags DESC NULLS LAST | LIMIT 2 | KEEP _id, tags", [["0", "y"], ["1", "x"]]),
        ("SORT status DESC NULLS LAST, @timestamp | LIMIT 2 | KEEP _id", [["1"], ["3"]]),
        ("SORT @timestamp | LIMIT 2 | WHERE status == 500 | STATS COUNT(*)", [[1]]),
        (
            "DROP @*, client*, large, tags, _id | RENAME status AS code | SORT code, message DESC | LIMIT 1",
            [["GET /a took 10ms", 200]],
        ),
        (
            "STATS FIRST(message, @timestamp), LAST(status, @timestamp), FIRST(tags, large) WHERE status > 0",
            [["GET /a took 10ms", [200, 500], "x"]],
        ),
        ("LIMIT 0", []),
    ],
)
def test_semantics(client: Elasticsearch, commands: str, expected: list[list[Any]]) -> None:
    assert client.esql.query(query=f"FROM piped METADATA _id | {commands}")["values"] == expected


@pytest.mark.parametrize(
    ("text", "expected_ids"),
    [
        ("", "0123"),
        ("quoted", "3"),
        ("status >= 500", "13"),
        ("status:200 or status:500 AND not tags:x", "03"),
        ("(status:200 or status:500) and not tags:y", "13"),
        ("status:(200 and not 500)", "0"),
        ("message:30ms 5ms", "12"),
        ('message:"took 5ms" or message:"10ms took"', "2"),
        ("message.keyword:GET /b took 5ms", "2"),
        ("message.keyword:GET /a*", "01"),
        (r"message.keyword:GET /a\*", ""),
        (r"message.keyword:=1+1, \"q*", "3"),
        (r"message:\and or message:\u0071uoted", "3"),
        ("large:* and not mess*:quoted", "2"),
        ("client.*:192.168.0.1", "1"),
        ("quo*", "3"),
        ("message:*uoted 5m*", "23"),
        ("message.keyword:*uoted 5m*", ""),
        ("*uoted 5m*", "23"),
        ('@timestamp > "2026-01-02T03:01:00Z" and @timestamp < now-1d', "23"),
    ],
)
def test_kql(client: Elasticsearch, text: str, expected_ids: str) -> None:
    query = "FROM piped METADATA _id | WHERE KQL(?) | SORT @timestamp | KEEP _id"
    assert "".join(row[0] for row in client.esql.query(query=query, params=[text])["values"]) == expected_ids


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("-7 / 2", -3),
        ("1 / 0", None),
        ("2147483647 + 1", None),
        ("ROUND(1250, -2) + ROUND(-0.125, 2)", 1299.87),
        ("1 IN (2, null)", None),
        ('"2024-01-31"::datetime + 1 month', "2024-02-29T00:00:00.000Z"),
        ('DATE_TRUNC(1 week, "2026-01-02"::datetime)', "2025-12-29T00:00:00.000Z"),
        ('DATE_TRUNC(1 quarter, "2026-06-02"::datetime)', "2026-04-01T00:00:00.000Z"),
        ('BUCKET("2026-06-20"::datetime, 20, "2026-01-01", "2027-01-01")', "2026-06-01T00:00:00.000Z"),
        ('DATE_DIFF("month", "2026-01-31", "2026-03-30")', 1),
        ('DATE_FORMAT("yyyy/MM", DATE_PARSE("dd.MM.yyyy", "03.02.2026"))', "2026/02"),
        ('DATE_DIFF("y", "2026-01-01", "2026-03-01")', 59),
        ('DATE_DIFF("yy", "2024-01-01", "2026-03-01") + DATE_DIFF("n", "2026-01-01", "2026-01-02")', 1442),
        ('TO_UPPER(["a", "b"])', ["A", "B"]),
        ('REPLACE("abcdefghij", "(a)(b)(c)(d)(e)(f)(g)(h)(i)(j)", "$10$11")', "ja1"),
        ('REPLACE("ab", "(a)(b)", "$2$1")', "ba"),
        ('MV_CONCAT(MV_SLICE(MV_DEDUPE(SPLIT("a,b,a,c", ",")), -2, -1), "+")', "b+c"),
        ('LOCATE(URL_DECODE("%C3%A9+b"), "b")', 3),
        ('URL_DECODE(["a%20b", "100%", "%zz", "c"])', ["a b", "c"]),
        ("TO_DATE_NANOS(1500000.0)", "1970-01-01T00:00:00.0015Z"),
        ("MV_SUM([9223372036854775807, 1, -2])", 9223372036854775806),
        ("ROUND(4503599627370497.0, 3)", 4503599627370497.0),
        ("2 IN ([1, 2], 3)", True),
        ('CIDR_MATCH("2.0.0.1", ["1.0.0.0/8", "2.0.0.0/8"])', True),
        ('DATE_EXTRACT("day_of_month", "9999-12-31T23:59:59"::date - 1 month)', 30),
        ('DATE_DIFF("year", "2026-01-01", "9999-12-31T23:59:59")', 7973),
        ('"2262-04-11T00:00:00Z"::date_nanos::long', 9223286400000000000),
        ('LOCATE("hello", "l", -2)', 4),
    ],
)
def test_functions(client: Elasticsearch, expression: str, expected: object) -> None:
    assert client.esql.query(query=f"ROW result = {expression}")["values"] == [[expected]]


def test_unquoted_index_of_an_escaped_tenant(client: Elasticsearch) -> None:
    client.index(index="escaped-=41cme-api", document={"message": "started"}, refresh="wait_for")
    assert client.esql.query(query="FROM escaped-=41cme-* | STATS COUNT(*)")["values"] == [[1]]


def test_text_formats(client: Elasticsearch) -> None:
    query = "FROM piped | KEEP message, large | LIMIT 1"
    assert (
        str(client.esql.query(query=query, format="csv").body)
        == 'message,large\r\n"\'=1+1, ""quoted""",2\r\n'
    )
    lines = str(client.esql.query(query=query, format="txt").body).splitlines()
    assert lines == ["message       |large", "--------------|-----", '=1+1, "quoted"|2    ']
    assert (
        str(client.esql.query(query=r'ROW path = "C:\\temp\t"', format="tsv").body) == "path\nC:\\\\temp\\t\n"
    )


def test_plan_follows_new_fields_and_types(client: Elasticsearch) -> None:
    steps: list[tuple[dict[str, float], float, int]] = [({"a": 1}, 1, 2), ({"a": 0.5, "b": 1}, 1.5, 3)]
    for document, expected_sum, column_count in steps:
        client.index(index="piped-changing", document=document, refresh="wait_for")
        assert client.esql.query(query="FROM piped-changing | STATS SUM(a + 0)")["values"] == [[expected_sum]]
        assert len(client.esql.query(query="FROM piped-changing | LIMIT 1")["columns"]) == column_count


@pytest.mark.parametrize(
    ("commands", "message"),
    [
        ('WHERE CIDR_MATCH(client.ip::ip, "10.0.0.0/33")', "10.0.0.0/33. is not a CIDR block"),
        ("EVAL address = LENGTH(message)::ip", "cannot convert type .integer. to type .ip."),
        ("ENRICH hosts", "line 2:3: expected a supported command"),
        ("WHERE absent > 1", "line 2:9: Unknown column"),
        ("WHERE status = 1", "line 2:16: expected .==."),
        ("WHERE message > 1", "line 2:19: expected a value of type"),
        ('WHERE SCORE("a")', "line 2:9: the function .SCORE."),
        ('WHERE KQL("a:1 b:2")', "line 2:9: expected .and., .or. or the end.* at offset 5"),
        ('WHERE KQL("a:(1 or")', "expected a field or a value at offset 7"),
        ('WHERE KQL("a:{b:1}")', "nested queries are not supported"),
        pytest.param('WHERE KQL("' + "(" * 10_000 + '")', "limit of 64 levels", id="kql"),
        ('LIMIT 1 | WHERE message:"a"', "line 2:19: a full-text function"),
        ("STATS COUNT(*) + status", "line 2:20: column .status. must appear in BY"),
        pytest.param("WHERE " + "(" * 100_000, "nested more than", id="parentheses"),
        pytest.param("EVAL a = status" + " + 1" * 10_000, "nested more than", id="sum"),
        pytest.param(
            "EVAL a = message" + ", a = CONCAT(a, a)" * 40 + " | STATS MAX(a)", "string exceeds", id="string"
        ),
        pytest.param(
            "EVAL a = status" + ", a = MV_APPEND(a, a)" * 40 + " | STATS MAX(a)", "values", id="list"
        ),
    ],
)
def test_refusals(client: Elasticsearch, commands: str, message: str) -> None:
    with pytest.raises(BadRequestError, match=message):
        client.esql.query(query=f"FROM piped\n| {commands}")
