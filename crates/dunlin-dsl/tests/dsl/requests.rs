//! Search bodies, URL parameters and `_msearch`.

use dunlin_core::{ErrorKind, TimeRange};
use dunlin_dsl::{parse_count, parse_multi_search, parse_query, parse_search};
use dunlin_query::{FieldQuery, Predicate, Query, SortKey, TrackTotalHits};
use serde_json::{Value, json};

use crate::{NOW, build_parameters, parse_body};

#[test]
fn equivalent_spellings_give_equal_requests() {
    let term = json!({"term": {"a": "b"}});
    for (left, parameters, right) in [
        (json!({"size": "5", "from": 2.0, "query": null}), "", json!({"size": 5, "from": 2})),
        (
            json!({"query": {"bool": {"filter": term}}}),
            "",
            json!({"query": {"bool": {"filter": [{"term": {"a": {"value": "b"}}}]}}}),
        ),
        (
            json!({"query": {"range": {"n": {"from": 1, "to": null, "include_lower": false}}}}),
            "",
            json!({"query": {"range": {"n": {"gt": 1}}}}),
        ),
        (
            json!({"sort": {"t": {"order": "DESC", "unmapped_type": "boolean"}, "_doc": "asc"}}),
            "",
            json!({"sort": [{"t": "desc"}, "_doc"]}),
        ),
        (json!({"sort": "_score", "script_fields": {}, "explain": false}), "", json!({})),
        (
            json!({"size": 1}),
            "size=3&sort=a:desc,b&q=x y&df=m",
            json!({"size": 3, "sort": [{"a": "desc"}, "b"], "query": {"query_string": {"query": "x y", "fields": ["m"]}}}),
        ),
        (json!({}), "rest_total_hits_as_int", json!({"track_total_hits": true})),
        (
            json!({"aggregations": {"p": {"percentiles": {"field": "n", "percents": ["99", "95"], "keyed": false}}}}),
            "",
            json!({"aggs": {"p": {"percentiles": {"field": "n", "percents": [95, 99]}}}}),
        ),
    ] {
        assert_eq!(
            parse_body(&left, parameters).unwrap().request,
            parse_body(&right, "").unwrap().request,
            "{left}"
        );
    }
    assert_eq!(parse_search("\u{feff} \r\n".as_bytes(), &[], NOW).unwrap().request, Default::default());
    let count = parse_count(b"", &build_parameters("q=*"), NOW).unwrap().request;
    assert_eq!((count.size, count.track_total_hits), (0, TrackTotalHits::Exact));
}

#[test]
fn evaluates_dates_in_bounds() {
    const SECOND: i64 = 1_000_000_000;
    for (bounds, start, length) in [
        (json!({"gte": "now-5s/m"}), NOW - 5 * SECOND, 60 * SECOND),
        (json!({"gte": 1_767_323_045_000_i64}), NOW, SECOND / 1_000),
        (json!({"gte": 1.767_323_045e9, "format": "epoch_second"}), NOW, 1),
        (json!({"gte": "1767323045000", "format": "epoch_millis"}), NOW, SECOND / 1_000),
        (json!({"gte": "2026-01-02T04:04:05", "time_zone": "Europe/Berlin"}), NOW, SECOND),
        (json!({"gte": "2026-01-02 03:04:05"}), NOW, SECOND),
        (json!({"gte": "2026-01-02T03:04:05.000000Z"}), NOW, 1),
    ] {
        let query = parse_query(json!({"range": {"t": bounds}}).to_string().as_bytes(), NOW).unwrap();
        let Query::Field(FieldQuery { predicate: Predicate::Range { lower: Some(lower), .. }, .. }) = query
        else {
            panic!("{query:?}")
        };
        assert_eq!(lower.value.time_range, Some(TimeRange { start, end: start + length - 1 }), "{bounds}");
    }
}

#[test]
fn errors_name_the_cause_and_path() {
    for (body, cause, path) in [
        (
            json!({"query": {"bool": {"must": [{"match_all": {}}, {"geo_shape": {}}]}}}),
            "the query [geo_shape] is not supported",
            "query.bool.must[1].geo_shape",
        ),
        (
            json!({"query": {"match": {"m": {"query": "a", "analyzer": "english"}}}}),
            "parameter [analyzer]",
            "query.match.m.analyzer",
        ),
        (json!({"query": {"term": {"a": 1, "b": 2}}}), "exactly one field but found [a, b]", "query.term"),
        (json!({"query": {"term": {"a": [1]}}}), "found an array", "query.term.a"),
        (
            json!({"query": {"range": {"t": {"gt": "x", "format": "yyyy"}}}}),
            "failed to parse date field [x]",
            "query.range.t.gt",
        ),
        (
            json!({"collapse": {"field": "a", "inner_hits": {}}}),
            "[inner_hits] in [collapse] is not supported",
            "collapse.inner_hits",
        ),
        (
            json!({"aggs": {"a": {"multi_terms": {"terms": [{"field": "a"}]}}}}),
            "at least 2 [terms], found 1",
            "aggs.a.multi_terms.terms",
        ),
        (
            json!({"aggs": {"a": {"rare_terms": {"field": "a", "max_doc_count": 101}}}}),
            "[max_doc_count] must be at most 100",
            "aggs.a.rare_terms",
        ),
        (json!({"sizes": 1}), "parameter [sizes]", "sizes"),
        (json!({"sort": ["a"], "search_after": [1, 2]}), "2 value(s) but sort has 1", "search_after"),
        (json!({"aggs": {"x": {"avg": {"script": "1"}}}}), "[script] is not supported", "aggs.x.avg.script"),
        (json!({"aggs": {"x": {"nested": {"path": "a"}}}}), "the aggregation [nested]", "aggs.x.nested"),
        (
            json!({"aggs": {"x": {"date_histogram": {"field": "t", "fixed_interval": "1M"}}}}),
            "[1M] as a time value",
            "aggs.x.date_histogram.fixed_interval",
        ),
        (
            json!({"aggs": {"x": {"bucket_script": {"buckets_path": {"a": "b"}, "script": "Math.log(params.a)"}}}}),
            "[Math.log(params.a)]",
            "aggs.x.bucket_script.script",
        ),
    ] {
        let message = parse_body(&body, "").unwrap_err().message;
        assert!(message.contains(cause) && message.ends_with(&format!("(at [{path}])")), "{message}");
    }
    let repeated = parse_query(br#"{"bool":{"must":[],"must":[]}}"#, NOW).unwrap_err();
    assert!(repeated.message.contains("[must] is repeated"), "{repeated}");
}

#[test]
fn refuses_requests_past_the_limits() {
    let nest_text = |opening: &str, closing: &str, depth| {
        format!("{}{{}}{}", opening.repeat(depth), closing.repeat(depth))
    };
    for body in [
        "[".repeat(1_000_000),
        format!(r#"{{"query":{}}}"#, nest_text(r#"{"bool":{"must":"#, "}}", 70)),
        nest_text(r#"{"aggs":{"a":"#, "}}", 70),
        json!({"query": {"bool": {"should": vec![json!({"match_all": {}}); 5_000]}}}).to_string(),
        json!({"query": {"terms": {"a": vec![1; 70_000]}}}).to_string(),
        json!({"from": 9_999, "size": 2}).to_string(),
    ] {
        let error = parse_search(body.as_bytes(), &[], NOW).unwrap_err();
        assert_eq!(error.kind, ErrorKind::LimitExceeded, "{error}");
    }
}

#[test]
fn point_in_time_adds_a_tiebreaker() {
    let search = parse_body(&json!({"pit": {"id": "p", "keep_alive": "5m"}, "sort": ["a"]}), "").unwrap();
    assert_eq!(search.request.sort[1].key, SortKey::Doc);
    assert_eq!(search.point_in_time.unwrap().keep_alive.unwrap().as_secs(), 300);
}

#[test]
fn splits_multi_search_lines() {
    let body = "\u{feff}{\"index\":[\"a\",\"b\"],\"ignore_unavailable\":true}\r\n{\"size\":1}\r\n\n{\"size\":2}\n\n{}\n{\"size\":\"x\"}";
    let items = parse_multi_search(body.as_bytes(), &[]).unwrap();
    let read_size =
        |line: &str| parse_search(line.as_bytes(), &[], NOW).ok().map(|search| search.request.size);
    let summary: Vec<_> =
        items.iter().map(|item| (item.index.as_deref(), read_size(&body[item.line_range.clone()]))).collect();
    assert_eq!(summary, [(Some("a,b"), Some(1)), (None, Some(2)), (None, None)]);
    assert_eq!(items[0].parameters, build_parameters("ignore_unavailable=true"));
    for body in ["", "{}", "{\"size\":1}\n{}\n"] {
        assert!(parse_multi_search(body.as_bytes(), &[]).is_err(), "{body}");
    }
}

#[test]
fn parses_captured_grafana_searches() {
    let directory = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/compat");
    // `.ci/run` fails without that directory.
    if !directory.is_dir() {
        return;
    }
    let capture = std::fs::read(directory.join("captures/grafana.json")).unwrap();
    let capture: Value = serde_json::from_slice(&capture).unwrap();
    let bodies: Vec<_> = capture["requests"]
        .as_array()
        .unwrap()
        .iter()
        .filter_map(|request| request["body"].as_str())
        .collect();
    assert!(!bodies.is_empty());
    for body in bodies {
        for item in parse_multi_search(body.as_bytes(), &[]).unwrap() {
            parse_search(&body.as_bytes()[item.line_range], &item.parameters, NOW).unwrap();
        }
    }
}
