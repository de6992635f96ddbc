//! What `tests/compat/pipelines` cannot compare with OpenSearch: Elasticsearch's own options, and deliberate differences.

use dunlin_core::Result;
use dunlin_pipeline::{DocumentKind, Metadata, Pipeline, PipelineRunner, PipelineSet};
use serde_json::{Value, json};

/// Empty if the source is unchanged.
fn run_processor(processor: &Value, source: &str) -> Result<String> {
    let pipeline =
        Pipeline::compile("test", json!({"processors": [processor]}).to_string().as_bytes()).unwrap();
    let (pipelines, mut output) = (PipelineSet::default(), Vec::new());
    PipelineRunner::new(&pipelines, 0).run_pipeline(
        &pipeline,
        source.as_bytes(),
        DocumentKind::Whole,
        &mut Metadata::default(),
        &mut output,
    )?;
    Ok(String::from_utf8(output).unwrap())
}

#[test]
fn processors_give_the_expected_documents() {
    let lowercase_key = json!({"lowercase": {"field": "_ingest._key"}});
    let record_failure = json!([{"set": {"field": "e", "value": "{{_ingest.on_failure_pipeline}}: {{_ingest.on_failure_message}}"}}]);
    for (processor, source, expected) in [
        (
            json!({"set": {"field": "b", "copy_from": "a"}}),
            r#"{"a":{"c":1e400}}"#,
            r#"{"a":{"c":1e400},"b":{"c":1e400}}"#,
        ),
        (json!({"set": {"field": "b", "copy_from": "a", "ignore_empty_value": true}}), "{}", ""),
        (
            json!({"set": {"field": "t", "value": "{{_ingest.timestamp}}"}}),
            "{}",
            r#"{"t":"1970-01-01T00:00:00Z"}"#,
        ),
        (json!({"append": {"field": "b", "copy_from": "a"}}), r#"{"a":[1],"b":0}"#, r#"{"a":[1],"b":[0,1]}"#),
        (
            json!({"rename": {"field": "a", "target_field": "b", "override": true}}),
            r#"{"a":1,"b":2}"#,
            r#"{"b":1}"#,
        ),
        (json!({"pipeline": {"name": "absent", "ignore_missing_pipeline": true}}), "{}", ""),
        (json!({"json": {"field": "a", "ignore_missing": true}}), "{}", ""),
        (
            json!({"json": {"field": "j", "add_to_root": true, "add_to_root_conflict_strategy": "merge"}}),
            r#"{"a":{"b":1},"j":"{\"a\":{\"c\":2},\"j\":3}"}"#,
            r#"{"a":{"b":1,"c":2},"j":3}"#,
        ),
        (
            json!({"dot_expander": {"field": "*", "override": true}}),
            r#"{"a":{"b":1},"a.b":2,"c.d":3}"#,
            r#"{"a":{"b":2},"c":{"d":3}}"#,
        ),
        (
            json!({"foreach": {"field": "a", "processor": lowercase_key}}),
            r#"{"a":{"B":1,"b":2,"C":3}}"#,
            r#"{"a":{"b":2,"c":3}}"#,
        ),
        (
            json!({"trim": {"field": "a", "on_failure": record_failure}}),
            "{}",
            r#"{"e":"test: field [a] is missing"}"#,
        ),
        (
            json!({"csv": {"field": "a", "target_fields": ["a"], "trim": true}}),
            r#"{"a":" b "}"#,
            r#"{"a":"b"}"#,
        ),
        (
            json!({"date": {"field": "a", "target_field": "a", "formats": ["yyyy HH Z"], "timezone": "+01:00"}}),
            r#"{"a":"2026 03 -0700"}"#,
            r#"{"a":"2026-01-01T11:00:00.000+01:00"}"#,
        ),
        (
            json!({"remove": {"field": "a.b"}}),
            r#"{"a":{"b":1,"c":"\ud800"},"\u0061":{"b":2,"c":3}}"#,
            "{\"a\":{\"c\":[\"\u{fffd}\",3]}}",
        ),
        (
            json!({"kv": {"field": "a", "field_split": " ", "value_split": "="}}),
            r#"{"a":"_index=b"}"#,
            r#"{"a":"_index=b","_index":"b"}"#,
        ),
    ] {
        assert_eq!(run_processor(&processor, source).as_deref(), Ok(expected), "{processor}");
    }
}

#[test]
fn uri_parts_splits_absolute_and_relative_references() {
    let processor =
        json!({"uri_parts": {"field": "a", "keep_original": false, "remove_if_successful": true}});
    let split_uri = |uri| {
        Some(
            serde_json::from_str::<Value>(&run_processor(&processor, &json!({"a": uri}).to_string()).ok()?)
                .unwrap(),
        )
    };
    let all_parts = json!({
        "scheme": "https", "user_info": "ann:pw", "username": "ann", "password": "pw", "domain": "example.com", "port": 8443,
        "path": "/a b/c.tar.gz", "extension": "gz", "query": "d=e.f", "fragment": "g",
    });
    for (uri, parts) in [
        ("https://ann:pw@example.com:8443/a%20b/c.tar.gz?d=e.f#g", all_parts),
        ("/v1.2/../etc/passwd?", json!({"path": "/v1.2/../etc/passwd", "query": ""})),
        ("http://[::1]", json!({"scheme": "http", "domain": "[::1]", "path": ""})),
    ] {
        assert_eq!(split_uri(uri), Some(json!({"url": parts})));
    }
    assert_eq!([split_uri("not a uri"), split_uri("http://a:b/")], [None, None]);
}

#[test]
fn redactions_reach_every_value_that_they_name() {
    let remove_secret = json!({"remove": {"field": "a.b.c", "ignore_missing": true}});
    let mask_secret = json!({"gsub": {"field": "a.b.c", "pattern": "secret", "replacement": "*"}});
    let remove_in_elements = json!({"foreach": {"field": "a.b", "ignore_failure": true,
        "processor": {"remove": {"field": "_ingest._value.c"}}}});
    for (processor, source, expected) in [
        (&remove_secret, r#"{"a":{"b":1,"b.c":"secret"}}"#, r#"{"a":{"b":1}}"#),
        (
            &remove_secret,
            r#"{"a.b.c":1,"a":{"b":{"c":2},"b.c":3},"a.b":{"c":4},"a.b.cd":5}"#,
            r#"{"a":{"b":{}},"a.b":{},"a.b.cd":5}"#,
        ),
        (&mask_secret, r#"{"a.b":{"c":"secret"}}"#, r#"{"a.b":{"c":"*"}}"#),
        (
            &mask_secret,
            r#"{"a.b.c":"secret 1","a":{"b.c":"secret 2"}}"#,
            r#"{"a.b.c":"* 1","a":{"b.c":"* 2"}}"#,
        ),
        (&mask_secret, r#"{"a.b.c":null,"a":{"b":{"c":"secret"}}}"#, r#"{"a.b.c":null,"a":{"b":{"c":"*"}}}"#),
        (
            &json!({"set": {"field": "a.b", "value": "*"}}),
            r#"{"a":1,"a.b":"secret"}"#,
            r#"{"a":1,"a.b":"*"}"#,
        ),
        (&json!({"append": {"field": "a.b", "value": 2}}), r#"{"a.b":1}"#, r#"{"a.b":1,"a":{"b":[2]}}"#),
        (&mask_secret, r#"{"a": {"b": {"c": "caf\u00e9"}}, "d": 1, "d": 2}"#, ""),
        (
            &json!({"set": {"field": "a.b", "value": "*"}}),
            r#"{"a.b":"secret"}"#,
            r#"{"a.b":"*","a":{"b":"*"}}"#,
        ),
        (
            &json!({"set": {"field": "a.b", "value": 2, "override": false}}),
            r#"{"a.b":1}"#,
            r#"{"a.b":1,"a":{"b":2}}"#,
        ),
        (
            &json!({"rename": {"field": "a.b", "target_field": "c"}}),
            r#"{"a.b":null,"a":{"b":1}}"#,
            r#"{"a.b":null,"a":{},"c":1}"#,
        ),
        (
            &json!({"trim": {"field": "c", "target_field": "a.b"}}),
            r#"{"a.b":1,"c":"d"}"#,
            r#"{"a.b":"d","c":"d","a":{"b":"d"}}"#,
        ),
        (
            &json!({"dissect": {"field": "a.b", "pattern": "%{a.b}?%{}"}}),
            r#"{"a.b":"c?secret"}"#,
            r#"{"a.b":"c"}"#,
        ),
        (&json!({"lowercase": {"field": "a.b"}}), r#"{"a.b":1,"a":{"b":"C"}}"#, r#"{"a.b":1,"a":{"b":"c"}}"#),
        (&json!({"json": {"field": "a.b"}}), r#"{"a.b":"[1]"}"#, r#"{"a.b":[1]}"#),
        (&remove_in_elements, r#"{"a.b":"none","a":{"b":[{"c":1}]}}"#, r#"{"a.b":"none","a":{"b":[{}]}}"#),
        (&json!({"rename": {"field": "a.b", "target_field": "a.c"}}), r#"{"a.b":1}"#, r#"{"a":{"c":1}}"#),
        (&remove_in_elements, r#"{"a.b":[{"c":"secret"},{"d":1}]}"#, r#"{"a.b":[{},{"d":1}]}"#),
        (
            &remove_in_elements,
            r#"{"a":{"b":{"x":{"c":"secret"},"y":1,"z":2}}}"#,
            r#"{"a":{"b":{"x":{},"y":1,"z":2}}}"#,
        ),
        (
            &json!({"dot_expander": {"field": "*", "ignore_failure": true}}),
            r#"{"a.b":1,"a.b.c":2,"d.e":3}"#,
            r#"{"a.b.c":2,"a":{"b":1},"d":{"e":3}}"#,
        ),
        (
            &json!({"json": {"field": "a", "allow_duplicate_keys": true}}),
            r#"{"a":"{\"b\":{\"c\":1,\"c\":2}}"}"#,
            r#"{"a":{"b":{"c":2}}}"#,
        ),
    ] {
        assert_eq!(run_processor(processor, source).as_deref(), Ok(expected), "{processor} on {source}");
    }
}

#[test]
fn processor_does_not_catch_the_error_of_its_own_condition() {
    let handlers =
        [("ignore_failure", json!(true)), ("on_failure", json!([{"set": {"field": "b", "value": 1}}]))];
    for (option, value) in handlers {
        let processor = json!({"remove": {"field": "a", "if": "!ctx.tags.contains('x')", option: value}});
        assert!(run_processor(&processor, r#"{"a":"secret"}"#).is_err(), "{option}");
    }
}

#[test]
fn stored_pipeline_keeps_the_patterns_that_are_now_refused() {
    let substitutions = ["[[:digit:]]", "(?i)É", "(?P<a.b>1)", "1{,2}(?#c)", r"\p{Greek}"]
        .map(|pattern| json!({"gsub": {"field": "a", "pattern": pattern, "replacement": ""}}));
    let extractions = [r"[\w-.]", r"\pL", r"\u00e9", r"[\x80-\xff]", r"\Q.\E"]
        .map(|pattern| json!({"grok": {"field": "a", "patterns": [pattern]}}));
    for processor in substitutions.into_iter().chain(extractions) {
        let source = json!({"processors": [processor]}).to_string();
        assert!(Pipeline::compile("test", source.as_bytes()).is_err(), "{processor}");
        let (pipelines, mut output) =
            (PipelineSet::default().replace_sources([("test".to_owned(), source.into())]), Vec::new());
        PipelineRunner::new(&pipelines, 0)
            .run_pipeline(
                pipelines.get_pipeline("test").unwrap(),
                r#"{"a":"1.éα"}"#.as_bytes(),
                DocumentKind::Whole,
                &mut Metadata::default(),
                &mut output,
            )
            .unwrap();
        assert_eq!(output.is_empty(), processor.get("grok").is_some(), "{processor}");
    }
}
