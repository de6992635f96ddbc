"""A phrase with slop is scored as in Lucene, also in an array or with a repeated word (Q1).

Triggers: the phrase repeats a word, or its slop spans the gap of 100 positions between two values. The control has neither.
The expected scores are those of OpenSearch 3.5, relative to the best.
"""

from collections.abc import Iterator
from typing import Any

from queries_support import SearchClient, run_checks

CASES = [
    ("a b", 2, {3: 1.0, 1: 0.988, 0: 0.947, 2: 0.947, 5: 0.402}),
    ("a b a", 3, {1: 1.0, 0: 0.959, 3: 0.493, 5: 0.407}),
    ("a b", 100, {3: 1.0, 1: 0.988, 0: 0.947, 2: 0.947, 5: 0.402, 4: 0.024}),
]


def read_relative_scores(body: Any) -> dict[int, float]:
    hits = body["hits"]
    return {int(hit["_id"]): round(hit["_score"] / hits["max_score"], 3) for hit in hits["hits"]}


def list_checks(client: SearchClient, is_control: bool) -> Iterator[tuple[str, Any, Any]]:
    messages = ["a a b a", "a b a b a a", ["b a", "a b"], ["a b b", "b a a b"], ["a", "b"], "b a x a"]
    client.create_index("logs", [{"message": message} for message in messages])
    for text, slop, expected in CASES[:1] if is_control else CASES:
        for kind in ("match_phrase", "match_phrase_prefix"):
            body = {"query": {kind: {"message": {"query": text, "slop": slop}}}}
            yield f'{kind} "{text}"~{slop}', expected, client.run_search("logs", body, read_relative_scores)


run_checks(list_checks)
