"""One search for each feature that `time_features.py` times, with parameters from a random line of the corpus."""

from collections.abc import Iterator
from datetime import datetime
from typing import Any

from documents import Json
from queries import convert_to_milliseconds

HOUR_MILLISECONDS = 3_600_000
NEWEST_HITS: Json = {"sort": [{"@timestamp": "desc"}], "size": 100}
# The corpus has 200 hosts. With every term in its shard result, OpenSearch is exact, as Dunlin always is.
HOST_TERMS: Json = {"field": "host", "size": 10, "shard_size": 200}
DURATION: Json = {"field": "duration_ms"}


def create_hour_filter(line: Json) -> Json:
    start = convert_to_milliseconds(datetime.fromisoformat(line["@timestamp"])) - HOUR_MILLISECONDS // 2
    return {"range": {"@timestamp": {"gte": start, "lt": start + HOUR_MILLISECONDS}}}


def create_searches(line: Json) -> dict[str, Json]:
    """Every search but those named `all time` covers the hour around `line`."""
    hour = create_hour_filter(line)
    words = [word for word in line["message"].split() if word.isalpha() and word.islower() and len(word) > 3]
    searches: dict[str, Json] = {}
    for name, query in create_queries(line, words):
        searches[name] = {"query": {"bool": {"filter": [hour, query]}}, **NEWEST_HITS}
    for name, options in create_hit_options():
        searches[name] = {"query": {"bool": {"filter": hour}}, **NEWEST_HITS, **options}
    for name, aggregation in create_aggregations(line):
        searches[name] = {"query": {"bool": {"filter": hour}}, "size": 0, "aggs": {"result": aggregation}}
    match = {"match": {"message": " ".join(words[:3])}}
    highlight = {"fields": {"*": {}}, "fragment_size": 2**31 - 1, "pre_tags": ["["], "post_tags": ["]"]}
    return searches | {
        "highlight": {"query": {"bool": {"filter": [hour, match]}}, **NEWEST_HITS, "highlight": highlight},
        "BM25, one word, all time": {"query": {"match": {"message": words[0]}}},
        "BM25, any field, all time": {"query": {"query_string": {"query": words[0]}}},
        "BM25, three words, all time": {"query": match},
        "BM25, three words": {"query": {"bool": {"must": match, "filter": hour}}},
        "BM25, phrase, all time": {"query": {"match_phrase": {"message": " ".join(words[:2])}}},
        "sort by number, all time": {"sort": [{"duration_ms": "desc"}], "size": 100},
        "prefix of an id, all time": {"query": {"prefix": {"trace_id": line["trace_id"][:6]}}, **NEWEST_HITS},
        "another date field: range, sort and histogram": {
            "query": {"range": {"timestamp": hour["range"]["@timestamp"]}},
            "sort": [{"timestamp": "desc"}],
            "size": 100,
            "aggs": {"result": {"date_histogram": {"field": "timestamp", "fixed_interval": "1m"}}},
        },
        "date math and time zone": {
            "query": {
                "range": {
                    "@timestamp": {
                        "gte": f"{line['@timestamp'][:13]}||-1h/h",
                        "lte": f"{line['@timestamp'][:13]}||/h",
                        "time_zone": "Europe/London",
                    }
                }
            },
            **NEWEST_HITS,
        },
    }


def create_queries(line: Json, words: list[str]) -> Iterator[tuple[str, Json]]:
    first, second = words[:2]
    text = f"level:(WARN OR ERROR) AND service:{line['service']} AND status:[200 TO 503] AND NOT method:PUT"
    yield "query_string, fields", {"query_string": {"query": text}}
    yield "query_string, word in any field", {"query_string": {"query": first}}
    yield "query_string, id in any field", {"query_string": {"query": line["trace_id"]}}
    simple_query = {"query": f"{first} + {second[:3]}* + -refunds", "fields": ["message"]}
    yield "simple_query_string", {"simple_query_string": simple_query}
    yield "prefix on text", {"prefix": {"message": first[:3]}}
    yield "wildcard on text", {"wildcard": {"message": f"*{first[1:-1]}?"}}
    yield "wildcard on keyword", {"wildcard": {"path": f"*{line['path'][8:]}*"}}
    yield "regexp on text", {"regexp": {"message": f"({first[:3]}|{second[:3]})[a-z]+"}}
    yield "regexp on keyword", {"regexp": {"host": f"{line['host'][:-1]}[0-4]"}}
    yield "fuzzy", {"fuzzy": {"message": {"value": first[:2] + "x" + first[3:], "fuzziness": 1}}}
    yield "terms query", {"terms": {"host": [f"{line['host'][:-1]}{digit}" for digit in range(10)]}}
    yield "range on a number", {"range": {"duration_ms": {"gte": 500}}}
    yield "exists", {"exists": {"field": "trace_id"}}
    yield "multi_match", {"multi_match": {"query": first, "fields": ["message", "service", "path"]}}
    yield "match_phrase with slop", {"match_phrase": {"message": {"query": f"{first} {second}", "slop": 2}}}
    yield "match_phrase_prefix", {"match_phrase_prefix": {"message": f"{first} {second[:4]}"}}
    text = f"{first} {second} {line['service']}"
    yield "minimum_should_match", {"match": {"message": {"query": text, "minimum_should_match": 2}}}


def create_hit_options() -> Iterator[tuple[str, Json]]:
    yield "sort by number", {"sort": [{"duration_ms": "desc"}]}
    yield "sort by keyword", {"sort": [{"host": "asc"}, {"@timestamp": "desc"}]}
    yield "sort by id", {"sort": [{"trace_id": "asc"}]}
    yield "oldest first", {"sort": [{"@timestamp": "asc"}]}
    yield "collapse, 100 of 200 hosts", {"collapse": {"field": "host"}}
    yield "collapse, all 10 services", {"collapse": {"field": "service"}}
    yield "collapse by id", {"collapse": {"field": "trace_id"}}
    yield "collapse, sorted by number", {"collapse": {"field": "service"}, "sort": [{"duration_ms": "desc"}]}
    yield "from 1,000", {"from": 1000}
    yield "source filtering", {"_source": ["message", "level", "@timestamp"]}
    yield "fields", {"_source": False, "fields": ["*"]}
    yield "docvalue_fields", {"_source": False, "docvalue_fields": ["host", "status", "@timestamp"]}


def create_aggregations(line: Json) -> Iterator[tuple[str, Json]]:
    def nest_aggregations(aggregation: Json, **children: Any) -> Json:
        return {**aggregation, "aggs": children}

    minutes = {"date_histogram": {"field": "@timestamp", "fixed_interval": "1m"}}
    services = {"terms": {"field": "service", "size": 20}}
    average = {"avg": DURATION}
    yield "terms by key, with missing", {"terms": {**HOST_TERMS, "order": {"_key": "desc"}, "missing": "-"}}
    yield "terms by a metric", nest_aggregations({"terms": {**HOST_TERMS, "order": {"m": "desc"}}}, m=average)
    yield "terms of paths", {"terms": {"field": "path", "shard_size": 1000}}
    yield "terms of ids", {"terms": {"field": "trace_id", "shard_size": 1000}}
    yield "terms of numbers", {"terms": {"field": "status"}}

    def nest_terms(*levels: tuple[str, int]) -> Json:
        (field, size), *inner_levels = levels
        terms = {"terms": {"field": field, "size": size, "shard_size": size}}
        return nest_aggregations(terms, inner=nest_terms(*inner_levels)) if inner_levels else terms

    yield "nested terms, 2 levels", nest_terms(("service", 10), ("host", 10))
    yield "nested terms, 3 levels", nest_terms(("host", 10), ("path", 5), ("trace_id", 5))
    yield "nested terms, 4 levels", nest_terms(("service", 10), ("host", 10), ("path", 5), ("trace_id", 5))
    pairs = [{"field": "service"}, {"field": "host"}]
    yield "multi_terms", {"multi_terms": {"terms": pairs, "shard_size": 2000}}
    yield "rare_terms", {"rare_terms": {"field": "pod", "max_doc_count": 40}}
    yield "terms over date_histogram", nest_aggregations({"terms": {"field": "level"}}, minutes=minutes)
    yield "date_histogram over terms", nest_aggregations(minutes, services=services)
    calendar = {"field": "@timestamp", "calendar_interval": "minute", "time_zone": "Europe/Berlin"}
    yield "calendar date_histogram", {"date_histogram": calendar}
    yield "histogram", {"histogram": {**DURATION, "interval": 50}}
    yield "range", {"range": {**DURATION, "ranges": [{"to": 10}, {"from": 10, "to": 100}, {"from": 100}]}}
    ranges = [{"to": line["@timestamp"]}, {"from": line["@timestamp"]}]
    yield "date_range", {"date_range": {"field": "@timestamp", "ranges": ranges}}
    yield "filter", nest_aggregations({"filter": {"term": {"service": line["service"]}}}, m=average)
    filters = {level: {"query_string": {"query": f"level:{level}"}} for level in ("INFO", "WARN", "ERROR")}
    yield "filters", {"filters": {"filters": filters}}
    sources = [{name: {"terms": {"field": name}}} for name in ("service", "host")]
    yield "composite", {"composite": {"sources": sources, "size": 100}}
    yield "composite by time", {"composite": {"sources": [{"minute": minutes}, sources[0]], "size": 100}}
    for kind in ("max", "avg", "value_count", "extended_stats"):
        yield kind, {kind: DURATION}
    yield "cardinality of hosts", {"cardinality": {"field": "host"}}
    yield "cardinality of ids", {"cardinality": {"field": "trace_id"}}
    yield "cardinality per minute", nest_aggregations(minutes, m={"cardinality": {"field": "host"}})
    top_hits = {"top_hits": {"size": 1, "sort": [{"duration_ms": "desc"}, {"ordinal": "asc"}]}}
    yield "top_hits", nest_aggregations(services, top=top_hits)
    moving_average = {"buckets_path": "m", "window": 5, "script": "MovingFunctions.unweightedAvg(values)"}
    pipelines = {
        "derivative": {"derivative": {"buckets_path": "m"}},
        "total": {"cumulative_sum": {"buckets_path": "m"}},
        "smooth": {"moving_fn": moving_average},
    }
    yield "pipelines", nest_aggregations(minutes, m=average, **pipelines)
