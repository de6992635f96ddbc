//! A redaction runs if its condition is true for a value of a repeated key, or for the stored document of an upsert.

use dunlin_core::{ErrorKind, Result};
use dunlin_pipeline::{DocumentKind, Metadata, PipelineRunner, PipelineSet};
use serde_json::{Value, json};

const IS_AUTH: &str = "ctx.service == 'auth'";

/// Empty if `source` is unchanged.
fn run_pipeline(
    processors: &Value,
    source: &str,
    kind: DocumentKind,
    stored_source: Option<&str>,
) -> Result<String> {
    let called_processors =
        json!([{"drop": {}}, {"trim": {"field": "other"}}, {"remove": {"field": "token"}}]);
    let sources = [("main", processors), ("called-auth", &called_processors)]
        .map(|(name, processors)| (name.to_owned(), json!({"processors": processors}).to_string().into()));
    let (pipelines, mut output) = (PipelineSet::default().replace_sources(sources), Vec::new());
    let (mut runner, mut metadata) = (PipelineRunner::new(&pipelines, 0), Metadata::default());
    runner.start_document(stored_source.map(|source| source.to_owned().into()));
    let outcome = runner.run_pipeline(
        pipelines.get_pipeline("main")?,
        source.as_bytes(),
        kind,
        &mut metadata,
        &mut output,
    )?;
    assert_ne!(outcome, dunlin_pipeline::RunOutcome::Dropped, "{processors}");
    assert_eq!(metadata, Metadata::default(), "{processors}");
    Ok(String::from_utf8(output).unwrap())
}

#[test]
fn redaction_runs_for_any_value_of_a_repeated_key() {
    for (condition, members, is_removed) in [
        (IS_AUTH, r#""service":"auth","service":"auth""#, true),
        (IS_AUTH, r#""service":"auth","service":"web""#, true),
        (IS_AUTH, r#""service":null,"service":"web","s\u0065rvice":"auth""#, true),
        (IS_AUTH, r#""service":"web","service":"web""#, false),
        (IS_AUTH, r#""service":["auth"],"other":1,"other":2"#, false),
        ("ctx.a.b == 1", r#""a":{"b":1},"a":{"b":1}"#, true),
        ("ctx.a == 1 && ctx.b > 2", r#""a":0,"a":1,"b":0,"b":1,"b":3"#, true),
        ("['x', 'y'].contains(ctx.a)", r#""a":"z","a":"y""#, true),
        ("ctx.a instanceof String && ctx.a.contains('key')", r#""a":"x","a":"a key""#, true),
        ("ctx.a.toLowerCase().startsWith('k')", r#""a":1,"a":"Key""#, true),
        ("ctx.a.size() == 2", r#""a":1,"a":2"#, true),
        ("!ctx.a.contains('public')", r#""a":"x","a":"public""#, false),
        ("!(ctx.a instanceof List)", r#""a":1,"a":2"#, false),
        ("ctx.a == null || ctx.a == ''", r#""a":null,"a":"","a":"x""#, false),
    ] {
        let processors = json!([{"remove": {"field": "token", "if": condition}}]);
        let source = format!(r#"{{{members},"token":"secret"}}"#);
        for kind in [DocumentKind::Whole, DocumentKind::Upsert, DocumentKind::Partial, DocumentKind::Failed] {
            let output = run_pipeline(&processors, &source, kind, Some("{}")).unwrap();
            assert_eq!(
                (output.is_empty(), output.contains("secret")),
                (!is_removed, false),
                "{condition} {source} {kind:?}"
            );
        }
    }
}

#[test]
fn repeated_key_runs_other_processors_only_with_a_redaction() {
    let grok = json!({"grok": {"field": "token", "patterns": ["%{WORD:word}"], "if": IS_AUTH}});
    let remove = |field| json!({"remove": {"field": field, "if": IS_AUTH}});
    let source = r#"{"service":"auth","service":"auth","token":"a b"}"#;
    for (processors, expected) in [
        (
            json!([grok, remove("absent"), {"drop": {"if": IS_AUTH}}, {"fail": {"message": "", "if": IS_AUTH}}]),
            "",
        ),
        (
            json!([grok, remove("token"), {"drop": {"if": IS_AUTH}}]),
            r#"{"service":["auth","auth"],"word":"a"}"#,
        ),
        (
            json!([{"set": {"field": "hide", "value": true, "if": IS_AUTH}}, {"remove": {"field": "token", "if": "ctx.hide == true"}}]),
            r#"{"service":["auth","auth"],"hide":true}"#,
        ),
    ] {
        assert_eq!(
            run_pipeline(&processors, source, DocumentKind::Whole, None).as_deref(),
            Ok(expected),
            "{processors}"
        );
    }
}

#[test]
fn upsert_is_redacted_if_the_condition_is_true_for_the_stored_document() {
    let remove = json!({"remove": {"field": "token", "if": IS_AUTH}});
    let wide_members = String::from_iter((0..2_000).map(|number| format!(r#""{number}":0,"#)));
    for (processors, expected) in [
        (json!([remove]), "{}"),
        (json!([{"remove": {"field": ["absent", "token"], "if": IS_AUTH}}]), "{}"),
        (
            json!([{"gsub": {"field": "token", "pattern": "b", "replacement": "*", "if": IS_AUTH}}]),
            r#"{"token":"a *"}"#,
        ),
        (json!([{"set": {"field": "token", "value": "{{service}}", "if": IS_AUTH}}]), r#"{"token":"auth"}"#),
        (json!([{"pipeline": {"name": "called-{{service}}", "if": IS_AUTH}}]), "{}"),
        (
            json!([{"grok": {"field": "token", "patterns": ["%{WORD:word}"], "if": IS_AUTH}}, remove]),
            r#"{"word":"a"}"#,
        ),
        (
            json!([{"set": {"field": "_index", "value": "a", "if": IS_AUTH}}, {"set": {"field": "state", "value": "new", "if": IS_AUTH}}, remove]),
            "{}",
        ),
    ] {
        let run_upsert = |stored_source: Option<&str>| {
            run_pipeline(&processors, r#"{"token":"a b"}"#, DocumentKind::Upsert, stored_source)
        };
        assert_eq!(run_upsert(None).unwrap_err().kind, ErrorKind::Validation, "{processors}");
        for members in ["", r#""service":"auth","#, &wide_members]
            .into_iter()
            .take(if processors == json!([remove]) { 3 } else { 1 })
        {
            let stored_source = format!(r#"{{{members}"service":"auth"}}"#);
            assert_eq!(run_upsert(Some(&stored_source)).as_deref(), Ok(expected), "{processors}");
        }
        for stored_source in ["{}", r#"{"service":"web"}"#] {
            assert_eq!(run_upsert(Some(stored_source)).as_deref(), Ok(""), "{processors}");
        }
    }
}

#[test]
fn upsert_needs_no_stored_document_if_no_redaction_would_change_it() {
    for processor in [
        json!({"remove": {"field": "absent", "if": IS_AUTH}}),
        json!({"remove": {"field": "token", "if": "ctx.token == 'c'"}}),
        json!({"gsub": {"field": "token", "pattern": "c", "replacement": "", "if": IS_AUTH}}),
        json!({"set": {"field": "state", "value": "new", "if": IS_AUTH}}),
        json!({"set": {"field": "copy", "copy_from": "token", "if": IS_AUTH}}),
        json!({"set": {"field": "_index", "value": "a", "if": IS_AUTH}}),
        json!({"uppercase": {"field": "token", "if": IS_AUTH}}),
        json!({"drop": {"if": IS_AUTH}}),
    ] {
        let result = run_pipeline(&json!([processor]), r#"{"token":"a b"}"#, DocumentKind::Upsert, None);
        assert_eq!(result.as_deref(), Ok(""), "{processor}");
    }
}

/// See the README's known issues.
#[test]
#[should_panic(expected = "the token is stored")]
fn upsert_skips_redaction_if_the_stored_document_lacks_its_condition() {
    let processors = json!([
        {"remove": {"field": "token", "if": IS_AUTH}},
        {"remove": {"field": "service", "ignore_missing": true}},
    ]);
    let stored_source =
        run_pipeline(&processors, r#"{"service":"auth","token":"a"}"#, DocumentKind::Whole, None).unwrap();
    let result = run_pipeline(&processors, r#"{"token":"b"}"#, DocumentKind::Upsert, Some(&stored_source));
    assert_ne!(result.as_deref(), Ok(""), "the token is stored");
}
