//! The `doc` of an update, and a line on which a pipeline has failed, skip no redaction and lose no value.

use bytes::Bytes;
use dunlin_core::{ErrorKind, Result};
use dunlin_pipeline::{DocumentKind, Metadata, PipelineRunner, PipelineSet, RunOutcome};
use serde_json::{Value, json};

fn create_pipelines(processors: &Value) -> PipelineSet {
    PipelineSet::default()
        .replace_sources([("main".to_owned(), json!({"processors": processors}).to_string().into())])
}

fn run_update(processors: &Value, source: &Value) -> Result<Value> {
    run_update_on(processors, source, Some(json!({"kind": "a", "realm": "auth"})))
}

fn run_update_on(processors: &Value, source: &Value, stored_source: Option<Value>) -> Result<Value> {
    let (pipelines, mut output) = (create_pipelines(processors), Vec::new());
    let mut runner = PipelineRunner::new(&pipelines, 0);
    runner.start_document(stored_source.map(|source| source.to_string().into()));
    let outcome = runner.run_pipeline(
        pipelines.get_pipeline("main").unwrap(),
        source.to_string().as_bytes(),
        DocumentKind::Partial,
        &mut Metadata::default(),
        &mut output,
    )?;
    Ok(if outcome == RunOutcome::Changed { serde_json::from_slice(&output).unwrap() } else { source.clone() })
}

#[test]
fn update_is_refused_if_its_result_depends_on_a_missing_field() {
    let remove = json!({"remove": {"field": "message"}});
    let redact = json!({"gsub": {"field": "message", "pattern": "secret", "replacement": "-"}});
    let is_legacy = "ctx.kind == 'legacy'";
    let remove_named_field = json!({"remove": {"field": "{{{_ingest._value}}}"}});
    for processors in [
        json!([{"pipeline": {"name": "redact-{{{service}}}", "ignore_missing_pipeline": true, "ignore_failure": true}}]),
        json!([{"gsub": {"field": "{{{service}}}", "pattern": "a", "replacement": "", "ignore_missing": true}}]),
        json!([{"foreach": {"field": "names", "processor": remove_named_field, "ignore_missing": true}}]),
        json!([{"set": {"field": "message", "value": "{{{service}}}: {{{message}}}"}}]),
        json!([{"set": {"field": "text", "value": "{{{service}}}: {{{message}}}"}}, remove]),
        json!([{"set": {"field": "text", "copy_from": "message", "override": false}}, remove]),
        json!([{"append": {"field": "message", "value": "public", "if": "ctx.audience == 'public'"}}]),
        json!([{"append": {"field": "history", "value": "{{{message}}}"}}, remove]),
        json!([{"rename": {"field": "message", "target_field": "raw", "if": is_legacy}}, redact]),
        json!([{"grok": {"field": "message", "patterns": ["%{WORD:owner}"], "if": "ctx.owner == null"}}]),
        json!([{"uppercase": {"field": "message", "if": is_legacy}}, redact]),
        json!([{"set": {"field": "message", "value": "-", "if": is_legacy}}, {"rename": {"field": "message", "target_field": "raw"}}]),
        json!([{"set": {"field": "message", "value": "-", "if": is_legacy}}, {"gsub": {"field": "message", "pattern": "a", "replacement": "", "if": is_legacy}}]),
        json!([{"gsub": {"field": "message", "pattern": "e", "replacement": "E", "if": is_legacy}}, redact]),
        json!([{"gsub": {"field": "message", "target_field": "raw", "pattern": "x", "replacement": "", "if": is_legacy}}]),
        json!([{"grok": {"field": "kind", "patterns": ["^public$"], "on_failure": [remove]}}]),
        json!([{"set": {"field": "message", "copy_from": "kind", "ignore_empty_value": true}}]),
        json!([{"set": {"field": "message", "value": "{{{kind}}}", "ignore_empty_value": true}}]),
        json!([{"set": {"field": "message", "value": "-", "if": is_legacy}}, {"remove": {"field": "message", "if": "ctx.message == 'secret'"}}]),
        json!([{"remove": {"field": "consent", "on_failure": [redact]}}]),
        json!([{"fail": {"message": "refused", "on_failure": [{"set": {"field": "message", "value": "-"}}]}}]),
    ] {
        for stored_source in [None, Some(json!({"kind": "legacy"}))] {
            let error = run_update_on(&processors, &json!({"message": "secret"}), stored_source).unwrap_err();
            assert!(
                error.kind == ErrorKind::Validation && !error.message.contains("secret"),
                "{processors}: {error}"
            );
        }
    }
}

#[test]
fn redaction_changes_an_update_only_if_the_stored_document_confirms_its_condition() {
    let is_debug = "ctx.log.level == 'debug' && ctx.log.size == 2";
    let create_update = |notes| json!({"log": {"size": 2}, "notes": notes});
    let source = create_update(json!(["a"]));
    let hide_element = json!({"set": {"field": "_ingest._value", "value": "-", "if": "ctx.log.size == 2"}});
    for (processor, expected) in [
        (json!({"remove": {"field": "notes", "if": is_debug}}), json!({"log": {"size": 2}})),
        (json!({"set": {"field": "notes", "value": "-", "if": is_debug}}), create_update(json!("-"))),
        (
            json!({"gsub": {"field": "notes", "pattern": "a", "replacement": "-", "if": is_debug, "ignore_failure": true}}),
            create_update(json!(["-"])),
        ),
        (
            json!({"foreach": {"field": "notes", "processor": hide_element, "if": is_debug}}),
            create_update(json!(["-"])),
        ),
    ] {
        let run_processor = |stored_source| run_update_on(&json!([processor]), &source, stored_source);
        assert_eq!(run_processor(Some(json!({"log": {"level": "debug", "size": 1}}))), Ok(expected));
        for stored_source in [None, Some(json!({})), Some(json!({"log": {"level": "info"}}))] {
            assert_eq!(run_processor(stored_source).unwrap_err().kind, ErrorKind::Validation, "{processor}");
        }
    }
    // A redaction that changes nothing needs no confirmation, and does not affect the next processor.
    let processors = json!([
        {"gsub": {"field": "notes", "pattern": "b", "replacement": "-", "if": is_debug}},
        {"remove": {"field": "log"}},
    ]);
    assert_eq!(run_update_on(&processors, &source, None), Ok(json!({"notes": ["a"]})));
}

#[test]
fn update_changes_the_fields_that_follow_from_it() {
    let (source, remove) = (json!({"message": "a"}), json!({"remove": {"field": "message"}}));
    let remove_if = |condition| json!([{"remove": {"field": "message", "if": condition}}]);
    for (processors, expected) in [
        (
            json!([{"set": {"field": "event.original", "copy_from": "message"}}, remove]),
            json!({"event": {"original": "a"}}),
        ),
        (json!([{"set": {"field": "text", "value": "<{{message}}>"}}, remove]), json!({"text": "<a>"})),
        (json!([{"set": {"field": "first", "copy_from": "message", "override": false}}]), source.clone()),
        (
            json!([{"set": {"field": "state", "value": "{{other}}"}}, {"set": {"field": "_index", "value": "{{other}}"}}]),
            source.clone(),
        ),
        (
            json!([{"foreach": {"field": "tags", "processor": {"remove": {"field": "_ingest._value.a"}}}}]),
            source.clone(),
        ),
        (
            json!([{"set": {"field": "owner", "copy_from": "message", "if": "ctx.owner == null"}}]),
            source.clone(),
        ),
        (
            json!([{"trim": {"field": "other", "if": "ctx.other != null"}}, {"set": {"field": "text", "copy_from": "message"}}, remove]),
            json!({"text": "a"}),
        ),
        (
            json!([{"gsub": {"field": "message", "pattern": "a", "replacement": "-", "if": "ctx.kind == 'a'"}}]),
            json!({"message": "-"}),
        ),
        (
            json!([{"trim": {"field": "other", "on_failure": [
                {"append": {"field": "message", "value": "failed"}},
                {"set": {"field": "error.message", "value": "{{{_ingest.on_failure_message}}}"}},
                {"set": {"field": "_index", "value": "failed"}},
            ]}}]),
            source.clone(),
        ),
        (
            json!([{"trim": {"field": "other"}}, {"trim": {"field": "message", "on_failure": [remove]}}]),
            source.clone(),
        ),
        (
            json!([{"set": {"field": "message", "copy_from": "other", "ignore_empty_value": true}}]),
            source.clone(),
        ),
        (remove_if("ctx.size() > 1"), json!({})),
        (remove_if("ctx.toString().contains('auth')"), json!({})),
        (remove_if("ctx.message == 'b'"), source.clone()),
    ] {
        assert_eq!(run_update(&processors, &source), Ok(expected), "{processors}");
    }
}

#[test]
fn failed_line_keeps_the_text_that_its_redactions_leave() {
    let grok = json!({"grok": {"field": "message", "patterns": ["^%{INT:status}$"]}});
    let redact = |field| json!({"gsub": {"field": field, "pattern": "secret", "replacement": "-"}});
    let remove = json!({"remove": {"field": "password", "ignore_missing": true}});
    let line = r#"{"message":"a secret"}"#;
    let similar_keys = r#"{"@status":"\u001b the status: C:\\users","statuses":1}"#;
    let (parse_json, hide_token) =
        (json!({"json": {"field": "body"}}), json!({"set": {"field": "body.token", "value": "-"}}));
    for (processors, line, expected) in [
        (json!([grok]), similar_keys, similar_keys),
        (json!([grok]), r#"{"@status":"\u001b statuses"#, r#"{"@status":"\u001b statuses"#),
        (json!([grok]), r#"{"st\u0061tus":"secret"}"#, ""),
        (json!([parse_json, hide_token]), r#"{"body":"{'t\\u006fken': 'secret'}"}"#, ""),
        (json!([grok]), line, line),
        (
            json!([grok, {"lowercase": {"field": "level", "target_field": "log.level"}}]),
            r#"{"level":"A"}"#,
            r#"{"level":"A"}"#,
        ),
        (
            json!([grok, {"lowercase": {"field": "a", "target_field": "log.level"}}]),
            r#"{"log":{"level":"secret"}}"#,
            "",
        ),
        (
            json!([grok, {"gsub": {"field": "message", "pattern": "e", "replacement": "", "if": "ctx.status == '401'"}}, redact("message")]),
            line,
            "",
        ),
        (json!([grok, {"remove": {"field": "554"}}]), r#"{"554":"secret"}"#, "{}"),
        (json!([grok, {"set": {"field": "554", "value": "-"}}]), r#"{"554":"secret"}"#, ""),
        (
            json!([grok, {"lowercase": {"field": "alias", "target_field": "user"}}]),
            r#"{"user":"secret"}"#,
            "",
        ),
        (
            json!([{"date": {"field": "time", "formats": ["UNIX"]}}]),
            r#"{"@timestamp":1}"#,
            r#"{"@timestamp":1}"#,
        ),
        (
            json!([grok, {"uppercase": {"field": "message", "if": "ctx.status == '401'"}}, redact("message")]),
            line,
            "",
        ),
        (json!([grok, redact("message")]), line, r#"{"message":"a -"}"#),
        (json!([grok, {"fail": {"message": "refused", "on_failure": [redact("message")]}}]), line, ""),
        (json!([grok, {"trim": {"field": "consent", "on_failure": [redact("message")]}}]), line, ""),
        (
            json!([{"date": {"field": "birth", "target_field": "birth", "formats": ["UNIX"], "output_format": "yyyy"}}]),
            r#"{"birth":1}"#,
            "",
        ),
        (json!([{"user_agent": {"field": "user_agent"}}]), r#"{"user_agent":"a"#, r#"{"user_agent":"a"#),
        (
            json!([{"user_agent": {"field": "user_agent", "properties": ["name"]}}]),
            r#"{"user_agent":"a"}"#,
            "",
        ),
        (
            json!([{"user_agent": {"field": "user_agent"}}, {"remove": {"field": "user_agent.original"}}]),
            r#"{"user_agent":""}"#,
            r#"{"user_agent":{"name":"Other","device":{"name":"Other"}}}"#,
        ),
        (json!([grok, {"remove": {"field": "message", "if": "ctx.status == '401'"}}]), line, "{}"),
        (json!([grok, {"drop": {"if": "ctx.status == '401'"}}]), line, ""),
        (json!([grok, {"drop": {"if": "ctx.message == 'ping'"}}]), line, line),
        (json!([grok, {"set": {"field": "message", "copy_from": "status"}}]), line, ""),
        (json!([redact("message")]), r#"{"message":{"a":"secret"}}"#, ""),
        (json!([redact("message")]), r#"{"message":"a "secret""}"#, r#"{"message":"a \"-\""}"#),
        (
            json!([redact("message")]),
            r#"{"a":1,"message":"C:\users s\u0065cret\"}"#,
            r#"{"a":1,"message":"C:\\users -\\"}"#,
        ),
        (json!([redact("message")]), r#"{"message":"got {"a":"b","c":"secret"}"}"#, ""),
        (json!([redact("message")]), r#"{"message":"a "secret"","host":"b"}"#, ""),
        (json!([redact("message")]), r#"{"message":"a "secre"#, ""),
        (json!([redact("message")]), r#"{"message":"user "bob" CORP\token=secret"}"#, ""),
        (json!([redact("message")]), r#"{"message":"C:\users\token=secret"}"#, ""),
        (json!([remove]), r#"{"message":"a", password:"secret"}"#, ""),
        (json!([remove]), r#"{"message":"a" "password" : "secret"}"#, ""),
        (json!([redact("text")]), "a secret", ""),
        (json!([{"json": {"field": "body"}}, redact("body.token")]), r#"{"body":"{\"token\":\"secret"}"#, ""),
        (json!([remove]), r#"{"message":"a "quote""}"#, r#"{"message":"a "quote""}"#),
        (json!([remove]), r#"{"password":"a "secret""}"#, "{}"),
        (json!([{"pipeline": {"name": "absent", "ignore_missing_pipeline": true}}]), "text", "text"),
    ] {
        let pipelines = create_pipelines(&processors);
        let result = PipelineRunner::new(&pipelines, 0).redact_failed_source(
            &["main"],
            line.into(),
            &Metadata::default(),
        );
        assert_eq!(result, Ok(Bytes::from(expected)), "{processors}");
    }
    let pipelines = create_pipelines(&json!([{"pipeline": {"name": "absent"}}]));
    let result = PipelineRunner::new(&pipelines, 0).redact_failed_source(
        &["main"],
        "text".into(),
        &Metadata::default(),
    );
    assert_eq!(result.unwrap_err().kind, ErrorKind::PipelineMissing);
}

#[test]
fn target_overwrites_a_key_with_periods() {
    for processor in [
        json!({"gsub": {"field": "mask", "target_field": "user.email", "pattern": "x", "replacement": ""}}),
        json!({"rename": {"field": "mask", "target_field": "user.email", "override": true}}),
        json!({"grok": {"field": "mask", "patterns": ["%{WORD:user.email}"]}}),
        json!({"dissect": {"field": "mask", "pattern": "%{user.email}"}}),
        json!({"csv": {"field": "mask", "target_fields": ["user.email"]}}),
    ] {
        let result = run_update(&json!([processor]), &json!({"user.email": "secret", "mask": "hidden"}));
        assert_eq!(result.unwrap()["user.email"], "hidden", "{processor}");
    }
}
