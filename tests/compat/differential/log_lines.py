"""Documents as shippers send them, and searches that are substrings of their values, punctuation included."""

import json
from dataclasses import dataclass
from random import Random

from documents import KEYWORD_MAPPING, IndexProfile, Json, format_time, generate_time
from queries import MINIMUM_SHOULD_MATCH_VALUES, QueryGenerator, escape_lucene

MIXED_LINE_INDEX = IndexProfile("differential-lines-dynamic", is_declared=False, has_deletes=False)
# The documents of `MIXED_LINE_INDEX`, without the quotes around numbers and booleans.
UNQUOTED_LINE_INDEX = IndexProfile("differential-lines-unquoted", is_declared=False, has_deletes=False)
LINE_INDEXES = [
    IndexProfile("differential-lines-declared", is_declared=True, has_deletes=False),
    MIXED_LINE_INDEX,
    UNQUOTED_LINE_INDEX,
]
LINE_MAPPING: Json = {
    "properties": {
        "message": {"type": "text"},
        "user": {"type": "text"},
        "http": {"properties": {"path": KEYWORD_MAPPING, "referrer": KEYWORD_MAPPING}},
        "status": {"type": "long"},
        "cached": {"type": "boolean"},
    }
}
# Each `<N>` is replaced by a random integer.
FIELD_TEMPLATES = {
    "message": [
        '10.0.<N>.7 - - [26/Mar/2026:03:04:05 +0000] "GET /cart?id=<N>&q=a%20b HTTP/1.1" 404 <N> "-" "curl/8.5.0"',
        "Mozilla/5.0 (X11; Linux x86_64; rv:<N>.0) Gecko/20100101 Firefox/<N>.0",
        "ERROR <N> --- [nio-8080-exec-<N>] o.a.c.c.C.[.[.[/] : Servlet.service() threw exception",
        "java.lang.NullPointerException: null\n\tat com.shop.Cart$Item.<init>(Cart.java:<N>)\r\n\t... <N> more",
        "sshd[<N>]: Failed password for invalid user o'brien from fe80::1%eth0 port <N> ssh2",
        'level=warn msg="can\'t reach db-<N>.internal:5432" err="i/o timeout" took=<N>.5ms',
        '{"order":<N>,"items":["a-1","b_2"],"total":"$1,0<N>.50","ok":false}',
        "SELECT * FROM orders WHERE total >= <N> AND state != 'paid' || note IS NOT NULL; -- slow",
        "C:\\Program Files\\Shop\\app.exe exited (0xC000000<N>) => restart #<N> ...",
        "=== RUN   TestCart/empty_<N> *** FAILED *** ~<N>s ^C",
        "✅ deploy → prod 🚀 🚀 (<N>%) — Größe überschritten, 接続失敗。ошибка №<N>",
        "<html><body>502 Bad Gateway</body></html>",
        "-----",
        "",
    ],
    "user": ["-", "-", "", "ann", "ann@example.com", "SHOP\\bob", "(anonymous)", "???", "svc_<N>"],
    "http.path": ["/", "/", "*", "/cart/<N>", "/api/v1/", "/a b", "/?q=<N>"],
    "http.referrer": ["-", "-", "", "https://example.com/", "android-app://com.shop"],
}
FIELD_LISTS = [["message"], ["message", "user^2"], ["user", "http.path"], ["http.*"], ["us*"], ["*r"], ["*"]]


def generate_line_value(random: Random, field: str) -> str:
    return random.choice(FIELD_TEMPLATES[field]).replace("<N>", str(random.randrange(10, 16)))


def generate_line_bulks(random: Random, document_count: int, quotes_scalars: bool) -> list[list[Json]]:
    bulks: list[list[Json]] = [[] for _ in range(3)]
    for ordinal in range(document_count):
        scalars: Json = {"status": random.choice([200, 404, 502]), "cached": random.random() < 0.5}
        # The first document decides the dynamic types in OpenSearch.
        if ordinal > 0 and random.random() < 0.3 and quotes_scalars:
            scalars = {field: json.dumps(value) for field, value in scalars.items()}
        strings = {
            field: generate_line_value(random, field) for field in FIELD_TEMPLATES if random.random() < 0.9
        }
        document = {
            "@timestamp": format_time(generate_time(random)),
            "ordinal": ordinal,
            **scalars,
            **strings,
        }
        bulks[ordinal * len(bulks) // document_count] += [{"index": {"_id": f"d{ordinal}"}}, document]
    return bulks


def quote_phrase(text: str) -> str:
    return '"' + text.replace("\\", "\\\\").replace('"', '\\"') + '"'


@dataclass
class LineSearchGenerator(QueryGenerator):
    def choose_line_field(self) -> str:
        return self.random.choice(["message", "message", *FIELD_TEMPLATES])

    def generate_substring(self, field: str) -> str:
        value = generate_line_value(self.random, field) or "-"
        if self.random.random() < 0.3:
            start = self.random.randrange(len(value))
            return value[start : start + self.random.randint(1, 15)]
        words = value.split()
        start = self.random.randrange(len(words))
        return " ".join(words[start : start + self.random.choice([1, 1, 2, 4])])

    def generate_line_clause(self, depth: int) -> str:
        field = self.choose_line_field()
        text = self.generate_substring(field)
        prefix = self.random.choice(["", f"{field}:", f"{self.index.get_keyword_field(field)}:"])
        if depth < 2 and self.random.random() < 0.15:
            return f"{prefix}({self.generate_line_expression(depth + 1)}){self.random.choice(['', '^2'])}"
        return self.random.choice(
            [
                prefix + quote_phrase(text),
                prefix + quote_phrase(text),
                prefix + escape_lucene(text.lstrip("<>") or "-"),
                f"{prefix}{escape_lucene(text)}*" if prefix else "\\-",
                self.random.choice(
                    ["status:404", "status:>=404", "cached:true", 'user:"-"', "user:[A TO C]"]
                ),
            ]
        )

    def generate_line_expression(self, depth: int) -> str:
        text = ""
        for _ in range(self.random.randint(1, 3)):
            text += self.random.choice([" ", " AND ", " OR "]) if text else ""
            text += self.random.choice(["", "", "", "+", "NOT "]) + self.generate_line_clause(depth)
        return text

    def generate_simple_expression(self) -> str:
        text = ""
        for _ in range(self.random.randint(1, 3)):
            operand = self.generate_substring(self.choose_line_field())
            text += self.random.choice([" ", " + ", " | ", " -"])
            text += self.random.choice([operand, operand, quote_phrase(operand), f"{operand}*"])
        return text

    def generate_line_query(self) -> Json:
        field = self.choose_line_field()
        match = {"query": self.generate_substring(field), **self.choose_options(zero_terms_query=["all"])}
        operator = self.choose_options(operator=["and"])
        fields = {"fields": self.random.choice(FIELD_LISTS)}
        options = self.choose_options(default_operator=["AND"], analyze_wildcard=[True])
        minimum = {
            "fields": ["message"],
            "minimum_should_match": self.random.choice(MINIMUM_SHOULD_MATCH_VALUES),
        }
        field_options: list[Json] = [{}, fields, fields, minimum]
        options |= self.random.choice(field_options)
        comparison = self.random.choice([">404", "<=404", ">200 AND <502", "NOT >=404", "[200 TO 404}"])
        choices: list[Json] = [
            {"match": {field: match | operator}},
            {"match_phrase": {field: match}},
            {"match_phrase_prefix": {"message": match | {"max_expansions": 1_000}}},
            {"match_bool_prefix": {field: {"query": match["query"], **operator}}},
            {
                "multi_match": match
                | fields
                | operator
                | self.choose_options(type=["phrase", "most_fields", "cross_fields"])
            },
            {"query_string": {"query": comparison, "default_field": "status"}},
            {"query_string": {"query": match["query"], "default_field": field}},
            *[{"query_string": {"query": self.generate_line_expression(0), **options}}] * 5,
            *[{"simple_query_string": {"query": self.generate_simple_expression(), **options}}] * 3,
        ]
        return self.random.choice(choices)

    def generate_search(self) -> Json:
        if self.random.random() < 0.8:
            return {"query": self.generate_line_query()}
        keys = self.random.sample(["must", "filter", "should", "must_not"], 2)
        return {"query": {"bool": {key: [self.generate_line_query()] for key in keys}}}
