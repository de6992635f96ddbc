"""Compares generated patterns between Dunlin and OpenSearch. Dunlin must refuse a pattern or give the same results.

PATTERN_SEED selects other patterns, and PATTERN_COUNT how many of each processor.
"""

# ruff: noqa: SIM905

import json
import os
import random
import re
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

import pytest
from servers import Server, start_dunlin, start_opensearch

SEED = int(os.environ.get("PATTERN_SEED", "1"))
PATTERN_COUNT = int(os.environ.get("PATTERN_COUNT", "1500"))
TEXT_COUNT = 12
CHARACTERS = [*"aaabbABkKsiI__019 \t\n\n\r\r\x0b\x0c-]^&#.$<é", "\r\n", *"É\x85\xa0\u2028\u0301жЖ٣İıſ\u212a€"]
LITERALS = [*"aaabbABkKsiI_01 -]}&#<éÉжİıſ\n", r"\.", r"\-", r"\<", r"\ ", r"\#", r"\é", r"\$", r"\^"]
ESCAPES = [
    *(f"\\{letter}" for letter in "dDsSwWhHvVtnrfae"),
    *r"\x41 \x{e9} \u00c9 \u0061 \012 \0141 \0 \cJ \xe9 \x9 \Qa-]\E \Q \E \R \X \K \G \y \N".split(),
    *(
        f"\\{letter}{{{name}}}"
        for letter in "pP"
        for name in """L Lu Ll N Nd P S Zs Cc Mn Alpha Alnum Lower Upper Punct Space Blank Cntrl Digit XDigit Graph Print
        ASCII IsAlphabetic IsLowercase IsUpper IsPunct IsDigit IsAlpha IsLatin IsCyrillic IsL IsLu IsWhite_Space IsLetter
        sc=Latin gc=Ll InGreek javaLowerCase""".split()
    ),
]
POSIX_NAMES = (
    "alpha alnum lower upper punct space blank cntrl digit xdigit graph print word ascii ^alpha ^space"
)
RANGES = r"a-b a-z A-Z 0-9 à-ÿ А-Я \x00-\x20 \t-\r --0 h-j \w-a a-".split()
ASSERTIONS = r"^ ^ $ $ \b \b \B \A \z \Z".split()
QUANTIFIERS = "* * + + ? ? {2} {0} {1} {1,2} {0,2} {2,} {,2}".split()


@dataclass
class PatternGenerator:
    choices: random.Random
    flag_letters: str
    group_count: int = 0

    def generate_flags(self) -> str:
        flags = "".join(self.choices.sample(self.flag_letters, self.choices.randint(1, 2)))
        return flags + self.choices.choice(["", "", "", "-" + self.choices.choice(self.flag_letters)])

    def generate_escape(self) -> str:
        return self.choices.choice(ESCAPES[: self.choices.choice([10, 34, len(ESCAPES)])])

    def generate_brackets(self, depth: int) -> str:
        generators: list[Callable[[], str]] = [
            lambda: self.choices.choice([*LITERALS, "^", r"\b"]),
            lambda: self.choices.choice(RANGES),
            self.generate_escape,
            lambda: f"[:{self.choices.choice(POSIX_NAMES.split())}:]",
            lambda: self.generate_brackets(depth - 1),
            lambda: "&&",
        ]
        weights = [8, 6, 5, 1, 2 * (depth > 0), 1]
        members = self.choices.choices(generators, weights, k=self.choices.randint(1, 4))
        return f"[{self.choices.choice(['', '', '^'])}{''.join(generate() for generate in members)}]"

    def generate_term(self, depth: int, may_capture: bool) -> str:
        """No group is captured in a lookaround or a repetition, where Java keeps the groups of failed attempts."""
        quantifier = ""
        if self.choices.random() < 0.35:
            quantifier = self.choices.choice(QUANTIFIERS) + self.choices.choice(
                [*[""] * 8, "?", "?", "+", "{2}"]
            )
        kinds = [
            "literal",
            "escape",
            "brackets",
            "period",
            "assertion",
            "flags",
            "reference",
            "lookbehind",
            "group",
        ]
        weights = [8, 5, 4, 2, 3, 1, self.group_count, 1, 5 * (depth > 0)]
        match self.choices.choices(kinds, weights)[0]:
            case "literal":
                return self.choices.choice(LITERALS) + quantifier
            case "escape":
                return self.generate_escape() + quantifier
            case "brackets":
                return self.generate_brackets(1) + quantifier
            case "period":
                return "." + quantifier
            case "assertion":
                return self.choices.choice(ASSERTIONS)
            case "flags":
                return f"(?{self.generate_flags()})"
            case "reference":
                return rf"\k<g{self.choices.randint(1, self.group_count)}>{quantifier}"
            case "lookbehind":
                inner = self.choices.choice(["a", r"\s", r"\w\W", "a|b ", "^", "[^a]", r"\b."])
                return f"(?<{self.choices.choice('=!')}{inner})"
        opening = self.choices.choice(
            ["?:", "?:", "?>", "?=", "?!", f"?{self.generate_flags()}:", "", "", ""]
        )
        inner = self.generate_alternatives(
            depth - 1, may_capture and not quantifier and opening in ("", "?:")
        )
        if not opening and may_capture and not quantifier.endswith("+"):
            self.group_count += 1
            opening = f"?<g{self.group_count}>"
        return f"({opening or '?:'}{inner}){quantifier}"

    def generate_alternatives(self, depth: int, may_capture: bool) -> str:
        return "|".join(
            "".join(self.generate_term(depth, may_capture) for _ in range(self.choices.randint(1, 3)))
            for _ in range(self.choices.choice([1, 1, 1, 2]))
        )

    def generate_pattern(self) -> str:
        self.group_count = 0
        flags = f"(?{self.generate_flags()})" if self.choices.random() < 0.5 else ""
        return flags + self.generate_alternatives(2, True)


@pytest.fixture(scope="module")
def servers(tmp_path_factory: pytest.TempPathFactory) -> Iterator[list[Server]]:
    with (
        start_dunlin(tmp_path_factory.mktemp("dunlin")) as dunlin,
        start_opensearch() as opensearch,
    ):
        yield [dunlin, opensearch]


def create_processor(name: str, pattern: str, group_count: int) -> dict[str, Any]:
    if name == "grok":
        return {"grok": {"field": "text", "patterns": [f"(?<all>{pattern})"], "ignore_failure": True}}
    groups = "".join(f"|${{g{number + 1}}}" for number in range(group_count))
    return {"gsub": {"field": "text", "pattern": pattern, "replacement": f"«$0{groups}»"}}


def simulate_processor(server: Server, processor: dict[str, Any], texts: list[str]) -> list[Any] | None:
    """Returns None if the pipeline is refused."""
    body = {"pipeline": {"processors": [processor]}, "docs": [{"_source": {"text": text}} for text in texts]}
    status, response = server.send_request("POST", "/_ingest/pipeline/_simulate", body)
    return None if status >= 400 else [result.get("doc", {}).get("_source") for result in response["docs"]]


@pytest.mark.parametrize(("name", "flag_letters"), [("gsub", "iiimmsuUdx"), ("grok", "imx")])
def test_pattern_behaves_as_in_opensearch_or_is_refused(
    servers: list[Server], name: str, flag_letters: str
) -> None:
    choices, counts, differences = random.Random(SEED), Counter[str](), []
    generator = PatternGenerator(choices, flag_letters)
    for _ in range(PATTERN_COUNT):
        pattern = generator.generate_pattern()
        processor = create_processor(name, pattern, generator.group_count)
        # Joni, which runs grok, misses an empty match at the end of a text that ends with a multibyte character.
        # It also drops the other characters from a nested class such as [[^\D]].
        is_ascii = name == "grok" and re.search(r"(?i:\\z)|\[(?:[^\]]|\\\]|:\])*\[\^", pattern)
        characters = [character for character in CHARACTERS if character.isascii() or not is_ascii]
        texts = ["".join(choices.choices(characters, k=choices.randint(0, 10))) for _ in range(TEXT_COUNT)]
        actual, expected = (simulate_processor(server, processor, texts) for server in servers)
        if actual is None:
            counts["refused by both" if expected is None else "refused"] += 1
        elif expected is None:
            differences.append(f"{json.dumps(pattern)}: only OpenSearch refuses it")
        else:
            counts["compared"] += 1
            counts["matched"] += any(
                source != {"text": text} for source, text in zip(expected, texts, strict=True)
            )
            differences += [
                f"{json.dumps(pattern)} on {json.dumps(text)}: {json.dumps(left)} instead of {json.dumps(right)}"
                for text, left, right in zip(texts, actual, expected, strict=True)
                if left != right
            ][:1]
    print(counts)
    if differences:
        pytest.fail(
            "\n".join([f"{len(differences)} patterns differ", *sorted(differences, key=len)[:40]]),
            pytrace=False,
        )
    assert counts["matched"] > PATTERN_COUNT / 3 and counts["refused"] < PATTERN_COUNT / 5, counts
