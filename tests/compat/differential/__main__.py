"""Sends the same seeded random documents and searches to Dunlin and to OpenSearch, and compares the responses.

It replaces the indexes named `differential-*` on both servers. Each difference is printed with the smallest
request that still shows it. The exit status is 1 if there is any.
"""

import argparse
import json
import sys
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from random import Random
from typing import Any

from comparison import Comparison
from documents import DECLARED_MAPPING, INDEXES, OPENSEARCH_SETTINGS, IndexProfile, Json, generate_bulks
from log_lines import (
    LINE_INDEXES,
    LINE_MAPPING,
    UNQUOTED_LINE_INDEX,
    LineSearchGenerator,
    generate_line_bulks,
)
from oracles import compute_oracle_response
from searches import SearchGenerator
from server import Server
from typed_values import TYPED_INDEX, TYPED_MAPPING, TypedSearchGenerator, generate_typed_bulks

MAX_SHRINK_ATTEMPTS = 400


@dataclass
class Outcome:
    # OpenSearch's, then Dunlin's.
    statuses: tuple[int, int]
    difference: str | None
    has_matches: bool = False
    # Dunlin's response differs from OpenSearch's, and equals the oracle's.
    needs_oracle: bool = False


@dataclass
class ServerPair:
    opensearch: Server
    dunlin: Server

    def load_documents(self, seed: int, document_count: int) -> None:
        for index in INDEXES:
            bulks = generate_bulks(Random(f"{seed}/{index.name}"), index, document_count)
            self.replace_index(index, DECLARED_MAPPING, bulks)
        for index in LINE_INDEXES:
            bulks = generate_line_bulks(
                Random(f"{seed}/{index.name}"), document_count, index != UNQUOTED_LINE_INDEX
            )
            self.replace_index(index, LINE_MAPPING, bulks)
        bulks = generate_typed_bulks(Random(f"{seed}/{TYPED_INDEX.name}"), document_count)
        self.replace_index(TYPED_INDEX, TYPED_MAPPING, bulks)

    def replace_index(self, index: IndexProfile, mapping: Json, bulks: list[list[Json]]) -> None:
        definition = {"mappings": mapping if index.is_declared else {}}
        for server, settings in ((self.opensearch, OPENSEARCH_SETTINGS), (self.dunlin, {})):
            server.send_request("DELETE", f"/{index.name}", [])
            server.require_success("PUT", f"/{index.name}", [definition | {"settings": settings}])
            for lines in bulks:
                server.require_success("POST", f"/{index.name}/_bulk?refresh=true", lines)

    def compare_search(self, index: IndexProfile, body: Json) -> Outcome:
        expected_status, expected = self.opensearch.run_search(index, body)
        actual_status, actual = self.dunlin.run_search(index, body)
        statuses = (expected_status, actual_status)
        if statuses == (200, 200):
            comparison = Comparison(index, body)
            difference = comparison.find_difference(expected, actual)
            if difference and (oracle_response := compute_oracle_response(self.opensearch, index, body)):
                difference = comparison.find_difference(oracle_response, actual)
                return Outcome(statuses, difference, needs_oracle=not difference)
            return Outcome(statuses, difference, expected["hits"]["total"]["value"] > 0)
        # A search on which OpenSearch fails internally has no expected result.
        if actual_status < 500 and (expected_status >= 500 or expected_status == actual_status):
            return Outcome(statuses, None)
        return Outcome(
            statuses, f"the statuses are {statuses}: {actual.get('error') or expected['error']!r}"[:500]
        )

    def shrink_search(self, index: IndexProfile, body: Json, outcome: Outcome) -> tuple[Json, Outcome]:
        candidates = generate_reductions(body)
        for _ in range(MAX_SHRINK_ATTEMPTS):
            candidate = next(candidates, None)
            if candidate is None:
                break
            result = self.compare_search(index, candidate)
            # Removing parameters makes a request invalid in new ways, so an error must stay the same.
            is_same_failure = (
                result.statuses == (200, 200) or str(result.difference)[:130] == str(outcome.difference)[:130]
            )
            if result.difference and result.statuses == outcome.statuses and is_same_failure:
                body, outcome, candidates = candidate, result, generate_reductions(candidate)
        return body, outcome


def generate_reductions(value: Any, key: str = "") -> Iterator[Any]:
    """Yields `value` with one part removed, or with a compound query replaced by one of its clauses."""
    if isinstance(value, dict):
        for kind in value.keys() & {"bool", "dis_max", "constant_score"}:
            for clauses in value[kind].values():
                yield from (
                    clause
                    for clause in (clauses if isinstance(clauses, list) else [clauses])
                    if isinstance(clause, dict)
                )
        names = [name for name in value if not name.endswith("_values") and f"{name}_values" not in value]
        for name in [name for name in value if f"{name}_values" in value]:
            yield {other: member for other, member in value.items() if not other.startswith(name)}
        for name in names:
            if len(value) > 1 and not (
                name in ("number_of_fragments", "shard_size") or (name, key) == ("size", "")
            ):
                yield {other: member for other, member in value.items() if other != name}
        for name in names:
            if (name, key) != ("sort", "top_hits"):
                yield from ({**value, name: reduced} for reduced in generate_reductions(value[name], name))
    elif isinstance(value, list):
        for index, element in enumerate(value):
            if len(value) > 1:
                yield value[:index] + value[index + 1 :]
            yield from (
                [*value[:index], reduced, *value[index + 1 :]] for reduced in generate_reductions(element)
            )
    elif isinstance(value, str) and key == "query" and " " in value.strip():
        words = value.split()
        for length in (2, 1):
            yield from filter(
                None, (" ".join(words[:start] + words[start + length :]) for start in range(len(words)))
            )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dunlin", required=True, help="the URL of a Dunlin node")
    parser.add_argument("--opensearch", required=True, help="the URL of an OpenSearch node")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--search-count", type=int, default=10_000)
    parser.add_argument("--document-count", type=int, default=400, help="in each index")
    parser.add_argument(
        "--report-count", type=int, default=20, help="the number of differences to shrink and print"
    )
    arguments = parser.parse_args()

    servers = ServerPair(Server(arguments.opensearch), Server(arguments.dunlin))
    servers.load_documents(arguments.seed, arguments.document_count)
    counts: Counter[str] = Counter()
    for number in range(arguments.search_count):
        random = Random(f"{arguments.seed}/{number}")
        index = random.choice([*INDEXES, *LINE_INDEXES, TYPED_INDEX])
        if index == TYPED_INDEX:
            body = TypedSearchGenerator(random, index).generate_search()
        elif index in LINE_INDEXES:
            body = LineSearchGenerator(random, index).generate_search()
        else:
            body = SearchGenerator(random, index).generate_search()
        outcome = servers.compare_search(index, body)
        if outcome.difference:
            counts["different"] += 1
            if counts["different"] <= arguments.report_count:
                body, outcome = servers.shrink_search(index, body, outcome)
                print(
                    f"search {number} on {index.name}: {json.dumps(body, ensure_ascii=False)}\n  {outcome.difference}",
                    flush=True,
                )
        elif outcome.needs_oracle:
            counts["equal to the oracle only"] += 1
        elif outcome.statuses == (200, 200):
            counts["equal, with matches" if outcome.has_matches else "equal, without matches"] += 1
        else:
            counts["refused by both" if outcome.statuses[0] < 500 else "failed in OpenSearch"] += 1
    print(json.dumps({"seed": arguments.seed, "different": 0, **counts}))
    return 1 if counts["different"] else 0


if __name__ == "__main__":
    sys.exit(main())
