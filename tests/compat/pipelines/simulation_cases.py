"""Pipelines and documents for every processor and option that OpenSearch has. dunlin-pipeline tests the others."""

from collections.abc import Iterator
from itertools import product
from typing import Any

Json = dict[str, Any]
# A pipeline and the sources that it runs on.
Case = tuple[Json, list[Json]]

STORED_PIPELINES: dict[str, Json] = {
    "inner": {
        "processors": [{"append": {"field": "trail", "value": "inner"}}, {"uppercase": {"field": "f"}}]
    },
    "dropping": {"processors": [{"drop": {"if": "ctx.f == 'a'"}}]},
    "cyclic": {"processors": [{"pipeline": {"name": "cyclic"}}]},
}
OTHER_VALUES: list[Any] = [None, 7, 1.5, True, "", ["a B", " c"], [], [1, "a"], {"g": "h"}]
MISSING = [{}, {"ignore_missing": True}]
TARGETS = [*MISSING, {"target_field": "t.u"}]
MARK = {"set": {"field": "mark", "value": True}}

STRUCTURES: list[Json] = [
    *({"f": value} for value in ["a", 'q"\\\n', *OTHER_VALUES]),
    {},
    {"f": "a", "t": "old"},
    {"f": "a", "t": None},
    {"f": ["a", "b"], "t": ["b", "c"]},
    {"f": {"g": 1, "h": 2}, "t": {"u": 1}},
    {"f": [{"g": 1}, {"g": 2}]},
    {"f.g": 1},
]
GROK_LINES = {
    "%{COMBINEDAPACHELOG}": [
        '10.1.2.3 - ann [10/Oct/2026:13:55:36 -0700] "GET /a?b=c HTTP/1.1" 200 2326 "-" "curl/8.0"',
        '2001:db8::1 - - [01/Jan/2026:00:00:00 +0000] "\\x16\\x03" 400 - "http://a/" "b \\"c\\""',
    ],
    "%{SYSLOGBASE} %{GREEDYDATA:text}": ["Jan  8 12:00:01 db-1.example.com sshd[42]: Accepted key\nsecond"],
    "%{SYSLOG5424LINE}": ['<34>1 2026-10-11T22:14:15.003Z host su 12 ID47 [a@1 b="c"] failed'],
    "%{HTTPD_ERRORLOG}": ["[Wed Oct 11 14:32:52 2026] [error] [client 10.0.0.1] denied"],
    "%{TIMESTAMP_ISO8601:time} %{LOGLEVEL:log.level} %{JAVACLASS:class}": [
        "2026-01-02 03:04:05,678 WARN a.b.Class"
    ],
    "%{INT:a:int} %{INT:b:long} %{NUMBER:c:float} %{NUMBER:d:double} %{WORD:e:boolean}": [
        "-1 9000000000 1.5 .25 true",
        "007 +1 1 2 no",
        "9000000000 1 1 1 true",
    ],
    "%{URI:uri} %{UUID:id} %{MAC:mac} %{EMAILADDRESS:mail} %{PATH:path}": [
        "https://a:b@c.d:80/e?f=g 123e4567-e89b-12d3-a456-426614174000 00:1a:2b:3c:4d:5e a.b@c.de /var/log/a.log"
    ],
    "^%{IP:ip}$": ["1.2.3.4", "256.1.1.1", "::ffff:1.2.3.4", "fe80::1", "x\n1.2.3.4\ny"],
    "%{WORD:word}": ["héllo wörld", "日本 a", "--"],
    r"(?<a.b>\d+)(?=x)(?<!0)%{DATA:empty}(?:y%{INT:absent})?": ["10x 12x", "٣x"],
    r"(?i)error (?<rest>[[:alpha:]]+\s\S+)": ["ERROR in é"],
    "(?m)a%{GREEDYDATA:rest}": ["a1\n2"],
    r"%{QS:quoted}\<%{BASE16NUM:hex}\>": ['"a\\"b"<0x1F>'],
    "(%{INT:value}|%{WORD:value}) %{WORD:value}": ["a b", "1 c"],
}
DISSECT_LINES = {
    "%{a} %{b.c} %{d}": ["1 2 3 4", "1 2", "1  3", "1 2 ", "é 日 本"],
    "[%{a}] %{b}!": ["[x] y!", "[x] y! z", "x] y!", "[x] y"],
    "%{a->} %{b->},%{c}": ["1    2,,,3", "1 2,3"],
    "%{+a/2} %{+a/1} %{b} %{+b}": ["1 2 3 4"],
    "%{} %{?skipped} %{a}": ["1 2 3"],
    "%{*a}=%{&a} %{&b}:%{*b}": ["k=v 1:x.y"],
    "%{a},%{b},%{c},%{d}": ["1,,,4", ",2,3,"],
}
DATES = {
    "ISO8601": [
        "2026-01-02T03:04:05Z",
        "2026-07-02T03:04:05.123456+02:00",
        "2026-07-02T03:04:05",
        "2026-01-02",
        "2026-01-02T03:04:05,5Z",
        "2026-02-30T00:00:00Z",
    ],
    "UNIX": ["1767323045", "1767323045.5", 1767323045],
    "UNIX_MS": ["1767323045123", 1767323045123],
    "TAI64N": ["@400000006acaa6521dcd6500", "400000006acaa6521dcd6500"],
    "dd/MMM/yyyy:HH:mm:ss Z": ["10/Oct/2026:13:55:36 -0700"],
    "MMM  d HH:mm:ss": ["Jan  8 12:00:01"],
    "yyyy-MM-dd HH:mm:ss,SSS": ["2026-03-29 02:30:00,001"],
    "EEE MMM dd hh:mm:ss a yyyy": ["Fri Jan 02 03:04:05 PM 2026"],
    "yyyy-MM-dd HH:mm:ss zzz": ["2026-01-02 03:04:05 UTC"],
    "strict_date_optional_time_nanos": ["2026-01-02T03:04:05.123456789Z"],
}
USER_AGENTS = [
    "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/120.0.6099.71 Safari/537.36",
    "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/120.0.0.0 Safari/537.36 Edg/120.0.2210.61",
    "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/119.0.0.0 Safari/537.36",
    "Mozilla/5.0 (X11; CrOS x86_64 14541.0.0) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/119.0.0.0 Safari/537.36",
    "Mozilla/5.0 (X11; Ubuntu; Linux x86_64; rv:121.0) Gecko/20100101 Firefox/121.0",
    "Mozilla/5.0 (Macintosh; Intel Mac OS X 10_15_7) AppleWebKit/605.1.15 (KHTML, like Gecko) Version/17.1.2 Safari/605.1.15",
    "Mozilla/5.0 (iPhone; CPU iPhone OS 17_1 like Mac OS X) AppleWebKit/605.1.15 (KHTML, like Gecko) Version/17.1 Mobile/15E148 Safari/604.1",
    "Mozilla/5.0 (iPad; CPU OS 16_6 like Mac OS X) AppleWebKit/605.1.15 (KHTML, like Gecko) CriOS/120.0.6099.50 Mobile/15E148 Safari/604.1",
    "Mozilla/5.0 (Linux; Android 14; Pixel 8) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/120.0.6099.43 Mobile Safari/537.36",
    "Mozilla/5.0 (Linux; Android 13; SAMSUNG SM-S918B) AppleWebKit/537.36 (KHTML, like Gecko) SamsungBrowser/23.0 Chrome/115.0.0.0 Mobile Safari/537.36",
    "Mozilla/5.0 (Android 13; Mobile; rv:120.0) Gecko/120.0 Firefox/120.0",
    "Mozilla/5.0 (Windows NT 6.1; Trident/7.0; rv:11.0) like Gecko",
    "Mozilla/4.0 (compatible; MSIE 8.0; Windows NT 5.1)",
    "Mozilla/5.0 (compatible; Googlebot/2.1; +http://www.google.com/bot.html)",
    "Mozilla/5.0 (compatible; bingbot/2.0; +http://www.bing.com/bingbot.htm)",
    "curl/8.4.0",
    "Wget/1.21.3",
    "python-requests/2.31",
    "Go-http-client/1.1",
    "okhttp/4.12.0",
    "-",
]
CONDITIONS = """
ctx.f == 'a' ## ctx.f != null ## ctx.f == 7 ## ctx.f == 7.0 ## ctx.f == true ## ctx.f ## ctx.f > 2 ## ctx.f <= 1.5 ## ctx.f >= -1
ctx.f < 7 ## ctx.f?.g == 1 ## ctx.f.g == "h" ## ctx['f.g'] == 1 ## ctx.f[0] == 'a' ## ctx.f[-1] == 'b' ## ctx.f == ctx.t
ctx.f instanceof String && ctx.f.startsWith('a') ## ctx.f instanceof List || ctx.f instanceof Map ## !(ctx.f instanceof Number)
ctx.f instanceof Integer ## ctx.f instanceof Double ## ctx.f instanceof Long ## ctx.f instanceof Boolean ## ctx.f.contains('a')
ctx.containsKey('t') ## ctx.f.endsWith('a') ## ctx.f.isEmpty() ## ctx.f.size() == 2 ## ctx.f.length() > 0 ## ctx.f.length == 2
ctx.f.toUpperCase() == 'A' ## ctx.f?.trim()?.toLowerCase() == 'a' ## 'A'.equalsIgnoreCase(ctx.t) ## ctx.f.equals('a')
['a', 7].contains(ctx.f) ## (ctx.t ?: 'none') == 'none' ## ctx.t == null ? false : true ## ctx.f.toString() == '7'
ctx.f.indexOf('a') == 0 ## ctx.get('f') == 'a' ## ctx.f =~ /A/i ## ctx.f ==~ /q./ ## ctx._index == 'logs' ## return ctx._id == '1';
ctx.f == 'q"\\\\' ## ctx.f != null && !ctx.f.empty ## ctx.f == 1 || ctx.f == 'a' && ctx.t == 'old'
"""
INVALID_PROCESSORS: list[Json] = [
    {"unknown": {}},
    {"set": {"field": "f"}},
    {"set": {"field": "f", "value": 1, "unknown": 1}},
    {"set": {"field": "f", "value": 1, "if": "ctx.f =="}},
    {"set": {"field": "f", "value": 1, "on_failure": []}},
    {"convert": {"field": "f", "type": "date"}},
    {"grok": {"field": "f", "patterns": ["%{UNDEFINED:a}"]}},
    {"grok": {"field": "f", "patterns": ["("]}},
    {"grok": {"field": "f", "patterns": []}},
    {"grok": {"field": "f", "patterns": ["%{A}"], "pattern_definitions": {"A": "%{A}"}}},
    {"dissect": {"field": "f", "pattern": "text"}},
    {"dissect": {"field": "f", "pattern": "%{*a} %{b}"}},
    {"gsub": {"field": "f", "pattern": "[", "replacement": ""}},
    {"dot_expander": {"field": "f"}},
    {"json": {"field": "f", "target_field": "t", "add_to_root": True}},
    {"csv": {"field": "f", "target_fields": ["a"], "separator": "ab"}},
    {"csv": {"field": "f", "target_fields": []}},
    {"user_agent": {"field": "f", "properties": ["unknown"]}},
]


def combine_options(name: str, sources: list[Json], *option_lists: list[Any]) -> Iterator[Case]:
    """One case for each choice of one set of options from each list."""
    for choices in product(*option_lists):
        options = {"field": "f"} | {key: value for choice in choices for key, value in choice.items()}
        yield {"processors": [{name: options}]}, sources


def create_sources(values: Any, other_values: list[Any] = OTHER_VALUES) -> list[Json]:
    return [{}, *({"f": value} for value in [*values, *other_values])]


def list_choices(key: str, *values: Any) -> list[Json]:
    return [{key: value} for value in values]


def generate_field_cases() -> Iterator[Case]:
    fields = list_choices("field", "f", "t", "t.u", "f.g", "f.0", "f.1.g", "_source.t")
    values = list_choices(
        "value", "b", 2, ["b", "d", "d"], {"k": "{{_index}}"}, "<{{f}}|{{{f}}}|{{f.g}}>", "{{absent}}"
    )
    yield from combine_options("set", STRUCTURES, fields, values[:1], [{}, {"override": False}])
    yield from combine_options("set", STRUCTURES, fields[1:2], values, [{}, {"ignore_empty_value": True}])
    yield from combine_options(
        "set", STRUCTURES[:1], list_choices("field", "_index", "_id", "x.{{f}}"), [{"value": "{{f}}"}]
    )
    yield from combine_options(
        "append", STRUCTURES, fields[:3], values[:4], [{}, {"allow_duplicates": False}]
    )
    yield from combine_options("remove", STRUCTURES, [*fields, {"field": ["f", "t"]}], MISSING)
    targets = list_choices("target_field", "t", "t.u", "f.x")
    yield from combine_options(
        "rename",
        STRUCTURES,
        list_choices("field", "f", "f.g"),
        targets,
        [*MISSING, {"override_target": True}],
    )
    dotted: list[Json] = [
        {"a.b": 1},
        {"a.b": 1, "a": {"b": 2}},
        {"a.b": [1], "a": {"c": 2}},
        {"a.b": 1, "a": 2},
        {"a": {"b": 1}},
    ]
    yield from combine_options(
        "dot_expander",
        [*dotted, *({"p": source} for source in dotted)],
        [{"field": "a.b"}],
        [{}, {"path": "p"}],
    )


def generate_text_cases() -> Iterator[Case]:
    texts = create_sources([" Straße É\t\n", "a,b,,c,,", ",a", ",", "password=hunter2 pin=12é"])
    for name in ["lowercase", "uppercase", "trim"]:
        yield from combine_options(name, texts, TARGETS)
    yield from combine_options(
        "split",
        texts,
        list_choices("separator", ",", r"\s+", "", "(?<=,)"),
        [*TARGETS, {"preserve_trailing": True}],
    )
    replacements = {
        r"(?<=password=)\S+": "***",
        r"(\w+)=(?<value>\w+)": r"${value}\$$1$10",
        ",*": "-",
        r"(?i)^\s*STR": "",
        r"\Q,,\E$": "$0$0",
        r"\p{Alpha}\p{L}": "_",
        r"[\w&&[^a-c]]": "_",
        r"(.)\1": "$1",
        r"\bp": "P",
    }
    patterns = [{"pattern": pattern, "replacement": text} for pattern, text in replacements.items()]
    yield from combine_options("gsub", texts, patterns, TARGETS)
    numbers = [
        "12",
        "-007",
        "+5",
        "0x1F",
        "-0x1f",
        "1.50",
        "1e3",
        " 1",
        "9000000000",
        "99999999999999999999",
        "TRUE",
        "no",
        "1.2.3.4",
        "::1",
        ["1", "2"],
    ]
    types = list_choices("type", "integer", "long", "float", "double", "boolean", "string", "auto", "ip")
    yield from combine_options("convert", create_sources(numbers), types, TARGETS)


def generate_parser_cases() -> Iterator[Case]:
    for pattern, lines in GROK_LINES.items():
        yield from combine_options("grok", create_sources(lines), [{"patterns": [pattern]}], MISSING)
    alternatives = {
        "patterns": ["%{PET:pet}!", "%{INT:number}"],
        "pattern_definitions": {"PET": "cat|%{DOG}", "DOG": "dog"},
    }
    yield from combine_options(
        "grok",
        create_sources(["dog!", "1 cat!", "cat! 1", "cat"]),
        [alternatives],
        [{}, {"trace_match": True}],
    )
    for pattern, lines in DISSECT_LINES.items():
        yield from combine_options(
            "dissect", create_sources(lines), [{"pattern": pattern}], [*MISSING, {"append_separator": "-"}]
        )
    date_options = [
        {},
        {"timezone": "Europe/Paris"},
        {"timezone": "{{zone}}", "target_field": "t", "locale": "en"},
        {"output_format": "yyyy/MM/dd HH:mm"},
    ]
    for name, dates in DATES.items():
        sources = [source | {"zone": "-05:30"} for source in create_sources(dates, [None, "never", True, []])]
        # With `timezone`, OpenSearch discards the offset that a Java pattern has read, and writes another zone's time.
        options = date_options[::3] if name.endswith(("Z", "zzz", "nanos")) else date_options
        yield from combine_options("date", sources, [{"formats": ["HH'h'", name]}], options)
    documents = ['{"a": {"b": [1, 2.5, null]}, "f": "\\u00e9"}', "[1]", '"text"', "12", "null", "{", "text"]
    yield from combine_options(
        "json",
        create_sources(documents, [None, 7, True]),
        [{}, {"target_field": "t.u"}, {"add_to_root": True}],
    )
    pairs = create_sources(
        ["a=1 b=2 a=3", "a=b=c d.e=", "a=1  b=2", "a=1 ", '_a_="1" b=[x] c=--y-- d=-', "a"]
    )
    pair_options = [
        {"include_keys": ["a"]},
        {"exclude_keys": ["a"]},
        {"prefix": "p_"},
        {"trim_key": "_"},
        {"trim_value": '\\-"'},
        {"strip_brackets": True},
        {"field_split": " +"},
    ]
    yield from combine_options(
        "kv", pairs, [{"field_split": " ", "value_split": "="}], [*TARGETS, *pair_options]
    )
    rows = create_sources(
        ["1,2,3,4", "1", '"a,""b""",,c', " a , b , c", "a;'b;c'", 'a"b,c', '"a', "a,b,", '"",é']
    )
    row_options = [{"trim": True}, {"empty_value": "-"}, {"separator": ";", "quote": "'"}]
    yield from combine_options("csv", rows, [{"target_fields": ["a", "b.c", "d"]}], [*MISSING, *row_options])
    yield from combine_options(
        "user_agent", create_sources(USER_AGENTS), [*TARGETS, {"properties": ["name", "os"]}]
    )


def generate_control_cases() -> Iterator[Case]:
    for condition in CONDITIONS.strip().replace("\n", " ## ").split(" ## "):
        yield {"processors": [{"set": {"field": "mark", "value": True, "if": condition}}]}, STRUCTURES
    processors = [
        {"uppercase": {"field": "_ingest._value"}},
        {"remove": {"field": "_ingest._value.g"}},
        {"append": {"field": "all", "value": "{{_ingest._value}}"}},
    ]
    # OpenSearch cannot iterate over an object, as Elasticsearch can.
    arrays = [source for source in STRUCTURES if not isinstance(source.get("f"), dict)]
    yield from combine_options("foreach", arrays, list_choices("processor", *processors), MISSING)
    for options in [
        *list_choices("name", *STORED_PIPELINES, "absent", "inn{{absent}}er"),
    ]:
        yield {"processors": [{"pipeline": options}, MARK]}, STRUCTURES
    yield (
        {
            "processors": [
                {"drop": {"if": "ctx.f == 7"}},
                {"fail": {"message": "no", "if": "ctx.f == 'a'"}},
                MARK,
            ]
        },
        STRUCTURES,
    )
    failing = {"field": "f", "tag": "case", "description": "text"}
    record = {
        "set": {
            "field": "failed",
            "value": "{{_ingest.on_failure_processor_type}} {{_ingest.on_failure_processor_tag}}",
        }
    }
    handlers: list[Json] = [
        {},
        {"ignore_failure": True},
        {"on_failure": [record]},
        {"on_failure": [{"trim": {"field": "f"}}]},
        {"on_failure": [{"drop": {}}]},
        {"ignore_failure": True, "on_failure": [record]},
    ]
    for handler, outer_handler in product(handlers, [handlers[0], handlers[2]]):
        yield {"processors": [{"uppercase": failing | handler}, MARK]} | outer_handler, STRUCTURES


def list_cases() -> list[Case]:
    return [
        *generate_field_cases(),
        *generate_text_cases(),
        *generate_parser_cases(),
        *generate_control_cases(),
    ]
