//! `_analyze`: the tokens that a search compares. They come from the analyzer and the field resolution of searches.

use std::collections::BTreeMap;

use dunlin_core::{Result, format_error};
use dunlin_dsl::json::Node;
use dunlin_segment::{classify_token, tokenize};
use serde::Serialize;

use crate::transport::response::create_validation_error;
use crate::transport::{Reply, Request};

const MAX_BODY_BYTES: usize = 1 << 20;
/// Elasticsearch's default `index.analyze.max_token_count`.
const MAX_TOKEN_COUNT: usize = 10_000;
/// The positions that an index's analyzers skip between two values. A keyword field skips none.
const POSITION_GAP: usize = 100;
/// Each with whether it splits a value into tokens.
const ANALYZERS: [(&str, bool); 3] = [("standard", true), ("default", true), ("keyword", false)];

#[derive(Serialize)]
struct Token {
    token: String,
    start_offset: usize,
    end_offset: usize,
    r#type: &'static str,
    position: usize,
}

pub(crate) async fn serve_analysis(request: &Request<'_>) -> Result<Reply> {
    let indexes = match request.index {
        Some(_) => Some(request.describe_indexes().await?),
        None => None,
    };
    let mapping = match indexes.as_deref() {
        None => None,
        Some([index]) => Some(&index.metadata.mapping),
        Some(indexes) => {
            return Err(format_error!(
                InvalidArgument,
                "_analyze needs one index, but the path matches {}",
                indexes.len()
            ));
        }
    };
    if request.body.len() > MAX_BODY_BYTES {
        return Err(format_error!(LimitExceeded, "the body exceeds the limit of {MAX_BODY_BYTES} bytes"));
    }
    let (texts, is_tokenized, field) = request.read_body_with(|body| {
        body.refuse_enabled(&["explain"])?;
        Ok((
            body.require_node("text")?.read_strings()?,
            body.take_choice("analyzer", &ANALYZERS)?,
            body.take_value("field", Node::read_string)?,
        ))
    })?;
    let has_analyzer = is_tokenized.is_some();
    let is_tokenized = match (is_tokenized, field, mapping) {
        (Some(is_tokenized), ..) => is_tokenized,
        (None, None, _) => true,
        (None, Some(field), Some(mapping)) => dunlin_query::is_tokenized_field(mapping, &field)?,
        (None, Some(_), None) => {
            return Err(create_validation_error("[field] requires an index in the path"));
        }
    };
    let position_gap = if mapping.is_some() && (has_analyzer || is_tokenized) { POSITION_GAP } else { 0 };
    let create_reply = move || {
        let body = BTreeMap::from([("tokens", list_tokens(&texts, is_tokenized, position_gap)?)]);
        Ok(Reply::from_json_bytes(serde_json::to_vec(&body).expect("the keys are strings")))
    };
    // Describing a token costs far more than reading its bytes.
    request.run_sized_job(request.body.len() * 64, create_reply).await
}

/// Offsets count UTF-16 units, as if one unit separated each two of `texts`.
fn list_tokens(texts: &[String], is_tokenized: bool, position_gap: usize) -> Result<Vec<Token>> {
    let (mut tokens, mut offset) = (Vec::new(), 0);
    for (text_index, text) in texts.iter().enumerate() {
        let mut byte_offset = 0;
        let mut convert_offset = |end: usize| {
            offset += text[std::mem::replace(&mut byte_offset, end)..end].encode_utf16().count();
            offset + text_index
        };
        let mut add_token = |token: &str, span: std::ops::Range<usize>| {
            if tokens.len() <= MAX_TOKEN_COUNT {
                tokens.push(Token {
                    token: token.to_owned(),
                    start_offset: convert_offset(span.start),
                    end_offset: convert_offset(span.end),
                    r#type: if is_tokenized { classify_token(token) } else { "word" },
                    position: tokens.len() + text_index * position_gap,
                });
            }
        };
        match is_tokenized {
            true => tokenize(text, add_token),
            false => add_token(text, 0..text.len()),
        }
        convert_offset(text.len());
        if tokens.len() > MAX_TOKEN_COUNT {
            return Err(format_error!(LimitExceeded, "[text] exceeds the limit of {MAX_TOKEN_COUNT} tokens"));
        }
    }
    Ok(tokens)
}
