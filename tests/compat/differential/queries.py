"""Seeded random queries."""

import re
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from random import Random
from typing import Any

from documents import (
    ADDRESSES,
    CONVERTED_FIELDS,
    DATE_FIELDS,
    KEYWORD_VALUES,
    NUMBER_FIELDS,
    WORDS,
    IndexProfile,
    Json,
    format_time,
    generate_converted_value,
    generate_number,
    generate_text,
    generate_time,
    generate_word,
)

TIME_ZONES = ["UTC", "+05:30", "-08:00", "Europe/Berlin", "America/New_York"]
MINIMUM_SHOULD_MATCH_VALUES: list[int | str] = [1, 2, 3, -1, "50%", "-25%", "2<67%"]
TEXT_FIELDS = ["message", "message", "note"]


def convert_to_milliseconds(time: datetime) -> int:
    return round(time.timestamp() * 1000)


def escape_lucene(text: str) -> str:
    return re.sub(r'([-+=&|><!(){}\[\]^"~*?:\\/ ])', r"\\\1", text)


@dataclass
class QueryGenerator:
    random: Random
    index: IndexProfile

    def choose_options(self, **choices: list[Any]) -> Json:
        """Each option is present with a probability of 0.3."""
        return {
            key: self.random.choice(values) for key, values in choices.items() if self.random.random() < 0.3
        }

    def choose_keyword_field(self) -> str:
        return self.index.get_keyword_field(self.random.choice(list(KEYWORD_VALUES)))

    def choose_exact_field(self) -> str:
        """A field of any type that can be sorted and aggregated."""
        address_field = self.index.get_keyword_field("client")
        others = [*NUMBER_FIELDS, *DATE_FIELDS, "ok", address_field]
        if self.index.is_declared and self.random.random() < 0.25:
            others = [*CONVERTED_FIELDS, "severity", "message.raw"]
        return self.choose_keyword_field() if self.random.random() < 0.4 else self.random.choice(others)

    def choose_sort_field(self) -> str:
        # OpenSearch never answers a search that sorts missing `date_nanos` values.
        return self.choose_exact_field().replace("precise", "seen")

    def choose_string_field(self) -> str:
        return self.random.choice([self.choose_keyword_field(), self.random.choice(TEXT_FIELDS)])

    def choose_search_fields(self) -> list[str]:
        return self.random.sample(
            ["message", "note^2", "service", "level", "user.*", "tags"], self.random.randint(1, 3)
        )

    def generate_value(self, field: str) -> Any:
        path = field.removesuffix(".keyword").replace("severity", "level")
        if path in CONVERTED_FIELDS:
            return 12 if path == "code" else generate_converted_value(self.random, path)
        if path in KEYWORD_VALUES:
            return self.random.choice(KEYWORD_VALUES[path])
        if path in NUMBER_FIELDS:
            return generate_number(self.random, path)
        if path in DATE_FIELDS:
            return format_time(generate_time(self.random))
        if path == "ok":
            return self.random.random() < 0.5
        if path == "client":
            return self.random.choice(ADDRESSES)
        # On an undeclared field, a range whose bounds are numbers compares numbers.
        return generate_word(self.random) if self.index.is_declared else self.random.choice(WORDS)

    def generate_query_value(self, field: str) -> Any:
        """A value in one of the spellings that queries accept."""
        value = self.generate_value(field)
        if field in DATE_FIELDS:
            milliseconds = convert_to_milliseconds(datetime.fromisoformat(value))
            operation = self.random.choice(["/d", "+1h/h", "-1d/d", "/w", "-90m", "/M"])
            return self.random.choice(
                [value, value[:10], value[:13], value[:19], milliseconds, f"{value}||{operation}"]
            )
        if field in NUMBER_FIELDS:
            return self.random.choice([value, value, str(value), value + 0.5])
        return value

    def generate_query(self, depth: int = 0) -> Json:
        leaves: list[Callable[[], Json]] = [
            self.generate_term,
            self.generate_range,
            self.generate_pattern,
            self.generate_match,
            self.generate_multi_match,
            self.generate_query_string,
            self.generate_query_string,
            self.generate_simple_query_string,
        ]
        if depth >= 2 or self.random.random() < 0.7:
            return self.random.choice(leaves)()

        def generate_clauses() -> list[Json]:
            return [self.generate_query(depth + 1) for _ in range(self.random.randint(1, 3))]

        kind = self.random.random()
        if kind < 0.1:
            return {"dis_max": {"queries": generate_clauses(), **self.choose_options(tie_breaker=[0.3])}}
        if kind < 0.2:
            return {
                "constant_score": {
                    "filter": self.generate_query(depth + 1),
                    **self.choose_options(boost=[2.5]),
                }
            }
        keys = self.random.sample(["must", "filter", "should", "must_not"], self.random.randint(1, 2))
        options = (
            self.choose_options(minimum_should_match=MINIMUM_SHOULD_MATCH_VALUES) if "should" in keys else {}
        )
        return {"bool": {**{key: generate_clauses() for key in keys}, **options}}

    def generate_term(self) -> Json:
        field = self.random.choice([self.choose_exact_field(), self.choose_string_field()])
        keyword_field = self.choose_keyword_field()
        choices: list[Json] = [
            {"term": {field: self.generate_query_value(field)}},
            {"term": {field: {"value": self.generate_value(field), "boost": 2}}},
            {
                "term": {
                    keyword_field: {
                        "value": self.generate_value(keyword_field).encode().upper().decode(),
                        "case_insensitive": True,
                    }
                }
            },
            {"terms": {field: [self.generate_value(field) for _ in range(self.random.randint(0, 4))]}},
            {"exists": {"field": self.random.choice([field, "user", "us*", "absent"])}},
            {"terms": {"_id": [f"d{self.random.randrange(500)}" for _ in range(5)]}},
            {"term": {"_index": self.random.choice([self.index.name, "absent"])}},
            {"ids": {"values": [f"d{self.random.randrange(500)}" for _ in range(5)]}},
            {"term": {"client": self.random.choice(["10.0.0.0/8", "10.0.0.0/24", "2001:db8::/32"])}},
        ]
        return self.random.choice(choices)

    def generate_range(self) -> Json:
        field = self.random.choice([self.choose_exact_field(), "@timestamp", "message"])
        keys = self.random.choice(
            [["gte"], ["gt"], ["lt"], ["lte"], ["gte", "lte"], ["gt", "lt"], ["gte", "lt"]]
        )
        bounds = {key: self.generate_query_value(field) for key in keys}
        if field in DATE_FIELDS:
            if self.random.random() < 0.2:
                bounds = {key: generate_time(self.random).strftime("%d/%m/%Y %H") for key in keys}
                bounds["format"] = "dd/MM/yyyy HH"
            # OpenSearch shifts a number of milliseconds by the time zone, which Elasticsearch does not.
            if all(isinstance(bound, str) for bound in bounds.values()):
                bounds |= self.choose_options(time_zone=TIME_ZONES)
        return {"range": {field: bounds}}

    def generate_wildcard(self, word: str) -> str:
        offset = self.random.randrange(len(word))
        before, after = word[:offset], word[offset + 1 :]
        return self.random.choice(
            [f"{before}?{after}", f"{before}*{after}", f"*{after}", f"{word[0]}*{after[1:]}*"]
        )

    def generate_regexp(self) -> str:
        return self.random.choice(
            [
                "ca.*",
                "(err|warn).*",
                "[a-c][a-z]{2,4}",
                ".*o(r|ut)s?",
                "ann?a?",
                "[d-z]+",
                "<10-500>",
                "@e",
                '"pay"-.+',
            ]
        )

    def generate_misspelling(self) -> str:
        word = self.random.choice(WORDS[:18])
        offset = self.random.randrange(len(word) - 1)
        before, first, second, after = word[:offset], word[offset], word[offset + 1], word[offset + 2 :]
        return before + self.random.choice([second + first, first, f"{first}x{second}", "zz"]) + after

    def generate_pattern(self) -> Json:
        field = self.choose_string_field()
        word = self.generate_value(field)
        # Lucene ignores only the case of ASCII letters.
        case_option = self.choose_options(case_insensitive=[word.isascii()])
        fuzzy_options = self.choose_options(
            fuzziness=[0, 1, 2, "AUTO:4,7"], prefix_length=[1, 2], transpositions=[False]
        )
        choices: list[Json] = [
            {"prefix": {field: {"value": word[: self.random.randint(1, 4)], **case_option}}},
            {"wildcard": {field: {"value": self.generate_wildcard(word), **case_option}}},
            {
                "regexp": {
                    field: {
                        "value": self.generate_regexp(),
                        **self.choose_options(flags=["NONE", "INTERVAL"]),
                    }
                }
            },
            {"regexp": {field: {"value": "(ERR|b).*", "case_insensitive": True}}},
            {"fuzzy": {field: {"value": self.generate_misspelling(), **fuzzy_options}}},
        ]
        return self.random.choice(choices)

    def generate_match(self) -> Json:
        field = self.random.choice(TEXT_FIELDS)
        other_field = self.choose_exact_field()
        text = generate_text(self.random, 3)
        options = self.choose_options(operator=["and", "OR"]) or self.choose_options(
            minimum_should_match=MINIMUM_SHOULD_MATCH_VALUES
        )
        choices: list[Json] = [
            {"match": {field: {"query": text, **options}}},
            {"match": {field: {"query": self.generate_misspelling(), "fuzziness": "AUTO"}}},
            {"match": {field: {"query": "--", **self.choose_options(zero_terms_query=["all"])}}},
            {"match": {other_field: self.generate_value(other_field)}},
            {"match_phrase": {field: {"query": text, **self.choose_options(slop=[1, 2, 4])}}},
            {"match_phrase_prefix": {field: text[:-1]}},
            {"match_bool_prefix": {field: {"query": f"{text} {self.random.choice(WORDS)[:3]}", **options}}},
        ]
        return self.random.choice(choices)

    def generate_multi_match(self) -> Json:
        options = self.choose_options(
            type=["most_fields", "phrase", "bool_prefix"], operator=["and"], tie_breaker=[0.5]
        )
        fields = self.choose_search_fields()
        if self.random.random() < 0.15:
            options["type"], fields = "cross_fields", ["message", "note"]
        text = generate_text(self.random, 3)
        if options.get("type") == "bool_prefix":
            text += f" {self.random.choice(WORDS)[:3]}"
        return {"multi_match": {"query": text, "fields": fields, **options}}

    def generate_lucene_clause(self, depth: int) -> str:
        field = self.random.choice([self.choose_exact_field(), self.choose_string_field()])
        lower, upper = (str(self.generate_value(field)) for _ in range(2))
        if field == "ok":
            lower, upper = lower.lower(), upper.lower()
        opening, closing = self.random.choice("[{"), self.random.choice("]}")
        upper_bound = self.random.choice(["*", f'"{upper}"'])
        string_prefix = self.random.choice(["", f"{self.choose_string_field()}:"])
        # Over all fields, a pattern also matches the text of undeclared dates, numbers and booleans.
        pattern_prefix = string_prefix if self.index.is_declared else string_prefix or "message:"
        word = self.random.choice(WORDS)
        if depth < 2 and self.random.random() < 0.15:
            return f"{string_prefix}({self.generate_lucene_text(depth + 1)})"
        return self.random.choice(
            [
                escape_lucene(generate_word(self.random)),
                string_prefix + word,
                f"{string_prefix}{word}^2",
                f"{field}:{escape_lucene(lower)}",
                f'{field}:"{lower}"',
                f'{string_prefix}"{generate_text(self.random, 2)}"{self.random.choice(["", "", "~2"])}',
                f"{string_prefix}{word[:3]}*",
                pattern_prefix + self.generate_wildcard(word),
                f"{pattern_prefix}/{self.generate_regexp()}/",
                f"{string_prefix}{self.generate_misspelling()}~{self.random.choice(['', '1', '2'])}",
                f'{field}:{opening}"{lower}" TO {upper_bound}{closing}',
                f"{field}:{self.random.choice(['>', '>=', '<', '<='])}{escape_lucene(lower)}",
                self.random.choice([f"_exists_:{field}", f"{field}:*"]),
            ]
        )

    def generate_lucene_text(self, depth: int) -> str:
        text = ""
        for _ in range(self.random.randint(1, 3)):
            text += self.random.choice([" ", " ", " AND ", " OR ", " && ", " || "]) if text else ""
            text += self.random.choice(
                ["", "", "", "", "", "+", "-", "NOT ", "!"]
            ) + self.generate_lucene_clause(depth)
        return text

    def choose_string_query_options(self) -> Json:
        options = self.choose_options(default_operator=["AND"], analyze_wildcard=[True])
        if self.random.random() < 0.05:
            return {
                "fields": ["message"],
                "minimum_should_match": self.random.choice(MINIMUM_SHOULD_MATCH_VALUES),
            }
        return options | self.random.choice(
            [{}, {"fields": ["message"]}, {"fields": self.choose_search_fields()}]
        )

    def generate_query_string(self) -> Json:
        return {"query_string": {"query": self.generate_lucene_text(0), **self.choose_string_query_options()}}

    def generate_simple_query_string(self) -> Json:
        text = ""
        for _ in range(self.random.randint(1, 4)):
            word = self.random.choice(WORDS)
            operand = self.random.choice(
                [
                    word,
                    word,
                    generate_word(self.random),
                    f"{word[:3]}*",
                    f"{self.generate_misspelling()}~1",
                    f'"{generate_text(self.random, 2)}"~1',
                ]
            )
            text += self.random.choice([" ", " ", " + ", " | ", " -", " +-", " (", ") "]) + operand
        options = self.choose_string_query_options()
        options |= self.choose_options(flags=["ALL", "OR|AND|PREFIX|WHITESPACE"])
        return {"simple_query_string": {"query": text, **options}}
