"""Valid request bodies for each handler in `endpoints.rs` that takes one."""

from typing import Any

DOCUMENT = {"@timestamp": "2030-01-01T00:00:00Z", "message": "a b c", "tags": ["a"], "user": {"id": 1}}
MAPPING = {"properties": {"host": {"type": "keyword"}, "message": {"type": "text"}}}
RICH_MAPPING = {
    "properties": {
        "client": {"properties": {"name": {"type": "text", "fields": {"raw": {"type": "keyword"}}}}},
        "time": {"type": "date", "format": "yyyy"},
    },
    "dynamic_templates": [{"ids": {"match": "*_id", "mapping": {"type": "keyword"}}}],
    "_meta": {"owner": "a"},
}
TERM = {"term": {"host": "host-1"}}
SETTINGS = {"index": {"query": {"default_field": ["message"]}}}
DEFINITION = {"settings": SETTINGS, "mappings": MAPPING, "aliases": {"acme-alias": {"filter": TERM}}}
PROCESSORS: list[Any] = [
    {"grok": {"field": "a", "patterns": ["%{A:b}"], "pattern_definitions": {"A": "%{DATA}"}}},
    {"dissect": {"field": "a", "pattern": "%{b} "}},
    {"set": {"field": "a", "value": {"b": "{{c}}"}, "if": "ctx.a == 1", "on_failure": [{"drop": {}}]}},
]
ROLES = {"role": {"indices": [{"names": ["acme-*"], "privileges": ["read"]}]}}
ATTRIBUTES = [{"key": "a", "value": {"arrayValue": {"values": [{"stringValue": "a"}]}}}]
SERVICE = {"attributes": [{"key": "service.name", "value": {"stringValue": "acme"}}]}
QUERIES: list[Any] = [
    {"bool": {"should": [TERM], "minimum_should_match": "1"}},
    {"terms": {"host": ["host-1"]}},
    {"ids": {"values": ["1"]}},
    {"match": {"message": {"query": "a", "fuzziness": 1}}},
    {"match_phrase": {"message": {"query": "a b", "slop": 1}}},
    {"multi_match": {"query": "a", "fields": ["mess*"]}},
    {"query_string": {"query": "(a OR host:h*)", "fields": ["message"]}},
    {"simple_query_string": {"query": "(a"}},
    {"wildcard": {"host": "h*"}},
    {"regexp": {"host": "h.*"}},
    {"range": {"@timestamp": {"gte": "now-1d", "format": "yyyy", "time_zone": "UTC"}}},
]
AGGREGATIONS: list[Any] = [
    {
        "terms": {"field": "host", "size": 2_000},
        "aggs": {"b": {"terms": {"field": "absent", "missing": "a"}}},
    },
    {"terms": {"field": "host", "include": ["host-1"]}, "aggs": {"b": {"top_hits": {"size": 1}}}},
    {"multi_terms": {"terms": [{"field": "host"}, {"field": "status"}]}},
    {"composite": {"size": 10, "sources": [{"b": {"terms": {"field": "host"}}}]}},
    {"date_histogram": {"field": "@timestamp", "fixed_interval": "1h", "format": "yyyy"}},
    {"histogram": {"field": "status", "interval": 1, "extended_bounds": {"min": 0, "max": 1}}},
    {"range": {"field": "status", "ranges": [{"from": 1, "key": "a"}]}},
    {"filters": {"filters": {"b": TERM}}, "meta": {"a": "a"}},
    {"percentiles": {"field": "status", "percents": [50]}},
    {"top_metrics": {"metrics": [{"field": "host"}], "sort": {"status": "desc"}}},
]
HIT_OPTIONS: list[Any] = [
    {"sort": [{"absent": {"missing": "a", "unmapped_type": "keyword"}}]},
    {"sort": ["host"], "search_after": ["a"]},
    {"fields": ["*"], "_source": {"includes": ["m*"]}},
    {"docvalue_fields": [{"field": "@timestamp", "format": "yyyy"}]},
    {
        "query": {"match": {"message": "a"}},
        "highlight": {"fields": {"m*": {}}, "pre_tags": ["<"], "post_tags": [">"]},
    },
]
NDJSON_HANDLERS = {"bulk::serve_bulk", "search::serve_multi_search"}
BODIES: dict[str, list[Any]] = {
    "search::serve_search": [
        *({"query": query} for query in QUERIES),
        *({"aggs": {"a": aggregation}} for aggregation in AGGREGATIONS),
        *({**options, "size": 2_000} for options in HIT_OPTIONS),
    ],
    "bulk::serve_bulk": [
        [{"index": {"_index": "acme-1", "_id": "1"}}, DOCUMENT],
        [{"update": {"_id": "acme-name"}}, {"doc": {"a": 1}, "_source": ["a"]}],
    ],
    "search::serve_multi_search": [[{"index": ["acme-*"]}, {"query": TERM}]],
    "esql::serve_query": [
        {"query": "FROM acme-1 | EVAL a = ?a | LIMIT 1", "filter": TERM, "params": [{"a": ["b"]}]}
    ],
    "async_search::serve_submission": [{"query": TERM, "profile": True}],
    "search::serve_count": [{"query": TERM}],
    "surrounding::serve_surrounding_lines": [
        {"index": "acme-1", "id": "acme-name", "size": 10},
        {"index": "acme-1", "id": "acme-name", "fields": ["host"], "docvalue_fields": ["@timestamp"]},
    ],
    "otlp::serve_logs": [
        {"resourceLogs": [{"resource": SERVICE, "scopeLogs": [{"logRecords": [{"attributes": ATTRIBUTES}]}]}]}
    ],
    # Its body is protobuf.
    "otlp::serve_grpc_export": [],
    "loki::serve_push": [
        {"streams": [{"stream": {"app": "acme"}, "values": [["1", "a", {"b": "c"}]]}]},
        {"streams": [{"labels": '{app="acme"}', "entries": [{"ts": "2030-01-01T00:00:00Z", "line": "a"}]}]},
    ],
    "hec::serve_events": [
        [{"time": 1, "index": "acme-1", "host": "a", "fields": {"a": "a"}, "event": {"b": ["a"]}}]
    ],
    "hec::serve_raw_lines": ["a"],
    "document::serve_index": [DOCUMENT],
    "document::serve_create": [{"a": "a"}],
    "document::serve_typed_index": [{"a": "a"}],
    "document::serve_update": [{"doc": {"a": ["a"]}, "upsert": {"a": "a"}, "_source": ["a"]}],
    "delete_by_query::serve_delete_by_query": [{"query": {"query_string": {"query": "message:z"}}}],
    "get::serve_multi_get": [{"ids": ["acme-name"]}, {"docs": [{"_id": "acme-name", "_source": ["m*"]}]}],
    "scroll::serve_next_page": [{"scroll_id": "a", "scroll": "1m"}],
    "scroll::serve_clearing": [{"scroll_id": ["a"]}],
    "point_in_time::serve_closing": [{"id": "a"}],
    "point_in_time::serve_closing_of_list": [{"pit_id": ["a"]}],
    "indexes::serve_creation": [DEFINITION],
    "indexes::serve_mapping_update": [RICH_MAPPING],
    "fields::serve_field_caps": [{"fields": ["m*"], "index_filter": TERM}],
    "analyze::serve_analysis": [{"text": ["a b"], "analyzer": "standard"}],
    "settings::serve_update": [SETTINGS],
    "aliases::serve_addition": [{"filter": {"terms": {"host": ["a"]}}}],
    "aliases::serve_actions": [{"actions": [{"add": {"indices": ["acme-1"], "aliases": ["acme-alias"]}}]}],
    "data_streams::serve_lifecycle_update": [{"data_retention": "7d"}],
    "templates::serve_creation _index_template": [
        {"index_patterns": ["acme-1*"], "composed_of": ["base"], "template": DEFINITION, "_meta": {"a": [{}]}}
    ],
    "templates::serve_creation _component_template": [{"template": {"mappings": MAPPING}}],
    "templates::serve_creation _template": [{"index_patterns": ["acme-1*"], "settings": SETTINGS}],
    "lifecycle::serve_creation": [
        {"policy": {"phases": {"delete": {"min_age": "7d", "actions": {"delete": {}}}}, "_meta": {"a": [{}]}}}
    ],
    "definitions::serve_creation": [{"processors": [processor]} for processor in PROCESSORS],
    "simulate::serve_simulation": [
        {"pipeline": {"processors": PROCESSORS[:1]}, "docs": [{"_source": {"a": "a", "b": [{}]}}]}
    ],
    "keys::serve_creation": [{"name": "child", "role_descriptors": ROLES, "metadata": {"a": ["a"]}}],
    "keys::serve_update": [{"role_descriptors": ROLES}],
    "keys::serve_invalidation": [{"ids": ["a"]}, {"name": "child"}],
}
