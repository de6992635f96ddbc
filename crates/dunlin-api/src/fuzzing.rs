//! The entry points through which `dunlin-fuzz` reaches this crate's parsers.

use std::sync::LazyLock;

use bytes::Bytes;
use dunlin_core::codec::RecordFormat;
use dunlin_core::{Result, Timestamp, format_error};
use futures::FutureExt;
use http::header::AUTHORIZATION;

use crate::security::{Authenticator, TokenSigner};
use crate::transport::filter_path::PathFilter;
use crate::write::action::Action;
use crate::write::{bulk, otlp};

const SECRET: Option<&str> = Some("a cluster secret that no input holds");
static AUTHENTICATOR: LazyLock<Authenticator> = LazyLock::new(|| Authenticator::new(SECRET, None));

pub fn count_bulk_actions(body: &Bytes, now: Timestamp) -> Result<usize> {
    let defaults = Action { index: Some("logs".into()), ..Action::default() };
    bulk::parse_bulk(body, &defaults, now).map(|plan| plan.get_action_count())
}

/// Returns the documents.
pub fn convert_otlp_logs(body: Bytes, is_json: bool, now: Timestamp) -> Result<Vec<Bytes>> {
    Ok(otlp::plan_logs(body, is_json, "logs-", now)?.list_sources().collect())
}

pub fn evaluate_index_expression(expression: &str, now: Timestamp) -> Result<String> {
    crate::index_names::evaluate_expression(expression, now).map(String::from)
}

pub fn apply_filter_path(filter_path: &str, json: &[u8]) -> Result<Vec<u8>> {
    Ok(PathFilter::parse(filter_path)?.filter_json(json))
}

/// Decodes `text` as a scroll or point in time id is decoded. Its magic number is `FUZZ`.
pub fn decode_signed_token(text: &str) -> Result<String> {
    static SIGNER: LazyLock<TokenSigner> = LazyLock::new(|| TokenSigner::new(SECRET));
    let format = RecordFormat { name: "token", magic: *b"FUZZ", version: 1 };
    SIGNER.decode_token(format, &AUTHENTICATOR.get_anonymous_principal(), text)
}

/// Returns the name of the principal, on a node that knows no API key.
pub fn authenticate_header(value: &str) -> Result<String> {
    let value = value.parse().map_err(|error| format_error!(Parsing, "{error}"))?;
    let headers = [(AUTHORIZATION, value)].into_iter().collect();
    let result = AUTHENTICATOR.authenticate_request(&headers).now_or_never();
    Ok(result.expect("nothing is awaited without a catalog")?.name.clone())
}
