//! Targets for patterns and pipelines.

use std::collections::BTreeMap;

use dunlin_pattern::{Captures, Dissect, Grok, Regex, WorkBudget};
use dunlin_pipeline::{DocumentKind, Metadata, PipelineRunner, PipelineSet, RunOutcome};
use serde_json::{Value, json};

use crate::{NOW, accept_client_error, assert_json};

/// A key and a value of every document. No input contains it, since `check_pipeline` skips those that do.
const SECRET: &str = "☃";

/// The input is a pattern and a text, separated by a tab. A backreference disables the matcher's memoization, which
/// must not change a match.
pub fn check_pattern(input: &[u8]) {
    let input = String::from_utf8_lossy(input);
    let Some((pattern, text)) = input.split_once('\t') else { return };
    let (captures, create_budget) = (&mut Captures::default(), || WorkBudget::from_input_length(0));
    if let Some(grok) = accept_client_error(Grok::compile(&[pattern], &BTreeMap::new())) {
        accept_client_error(grok.extract_values(text, captures, &mut create_budget()))
            .flatten()
            .map(Iterator::count);
    }
    if let Some(dissect) = accept_client_error(Dissect::compile(pattern, "")) {
        let fields = accept_client_error(dissect.extract_fields(text, &mut create_budget())).flatten();
        assert!(fields.into_iter().flatten().map(|(_, value)| value.len()).sum::<usize>() <= text.len());
    }
    let mut find_match = |pattern: String| {
        accept_client_error(
            Regex::compile(&pattern)
                .and_then(|regex| regex.find_match(text, 0, captures, &mut create_budget())),
        )
    };
    if let (Some(actual), Some(expected)) =
        (find_match(format!("()(?:){pattern}")), find_match(format!(r"()(?:\1){pattern}")))
    {
        assert_eq!(actual, expected);
    }
}

/// The input is a text and a message, separated by a tab. The text becomes each option that has a syntax of its own.
pub fn check_processor_text(input: &[u8]) {
    let input = String::from_utf8_lossy(input);
    let Some((text, message)) = input.split_once('\t') else { return };
    for processor in [
        json!({"drop": {"if": text}}),
        json!({"set": {"field": text, "value": text}}),
        json!({"gsub": {"field": "a", "pattern": "(?<x>.)(b)?", "replacement": text}}),
        json!({"date": {"field": "a", "formats": [text], "timezone": "Asia/Tokyo"}}),
        json!({"kv": {"field": "a", "field_split": " ", "value_split": "=", "trim_value": text}}),
        json!({"csv": {"field": "a", "target_fields": ["x", "y", "z"], "trim": true}}),
        json!({"json": {"field": "a"}}),
        json!({"uri_parts": {"field": "a"}}),
        json!({"user_agent": {"field": "a"}}),
    ] {
        check_pipeline(json!([[processor], {"a": message, "b": {"c": [1, "d"]}}]).to_string().as_bytes());
    }
}

/// The input is an array of the processors and a document. The result is JSON, and no error quotes the document.
pub fn check_pipeline(input: &[u8]) {
    let Ok((processors, Value::Object(mut source))) = serde_json::from_slice::<(Value, Value)>(input) else {
        return;
    };
    let definition = json!({"processors": processors}).to_string();
    if definition.contains(SECRET) {
        return;
    }
    source.insert("secret".to_owned(), json!([SECRET, {SECRET: SECRET}]));
    let pipelines = PipelineSet::default().replace_sources([("main".to_owned(), definition.into())]);
    let Some(pipeline) = accept_client_error(pipelines.get_pipeline("main")) else { return };
    // A sender that escapes nothing.
    if let Some(text) = source.values().find_map(Value::as_str) {
        let line = format!(r#"{{"a":"{text}"}}"#).into();
        accept_client_error(PipelineRunner::new(&pipelines, NOW).redact_failed_source(
            &["main"],
            line,
            &Metadata::default(),
        ));
    }
    for (kind, has_stored_source) in
        [(DocumentKind::Whole, false), (DocumentKind::Partial, false), (DocumentKind::Partial, true)]
    {
        let (source, mut output) = (serde_json::to_vec(&source).unwrap(), Vec::new());
        let mut runner = PipelineRunner::new(&pipelines, NOW);
        runner.start_document(has_stored_source.then(|| r#"{"a":{"b":1},"c":"d"}"#.into()));
        let result = runner.run_pipeline(pipeline, &source, kind, &mut Metadata::default(), &mut output);
        match accept_client_error(
            result.inspect_err(|error| assert!(!error.message.contains(SECRET), "{error}")),
        ) {
            Some(RunOutcome::Changed) => assert_json(&output),
            _ => assert!(output.is_empty()),
        }
    }
}
