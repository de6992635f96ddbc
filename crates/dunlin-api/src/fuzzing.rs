//! The entry points through which `dunlin-fuzz` reaches this crate's parsers.

use std::sync::LazyLock;

use bytes::Bytes;
use dunlin_core::codec::RecordFormat;
use dunlin_core::{Result, Timestamp, format_error};
use futures::FutureExt;
use http::header::AUTHORIZATION;

use crate::security::{Authenticator, TokenSigner};
use crate::transport::body::decompress_body;
use crate::transport::filter_path::PathFilter;
use crate::transport::grpc;
use crate::write::action::Action;
use crate::write::conversion::Conversion;
use crate::write::policy::{OnTransientError, WritePolicy};
use crate::write::{bulk, hec, loki, otlp};

const SECRET: Option<&str> = Some("a cluster secret that no input holds");
static AUTHENTICATOR: LazyLock<Authenticator> = LazyLock::new(|| Authenticator::new(SECRET, None));

pub fn count_bulk_actions(body: &Bytes, now: Timestamp) -> Result<usize> {
    let defaults = Action { index: Some("logs".into()), ..Action::default() };
    // A repairing policy accepts more bodies, and counts their actions differently.
    let policy = WritePolicy {
        repairs_invalid_lines: true,
        refuses_partial_writes: true,
        on_transient_error: OnTransientError::TruncateResponse,
    };
    let _ = bulk::parse_bulk(body, &Action { is_repairable: true, ..defaults.clone() }, policy, now);
    bulk::parse_bulk(body, &defaults, WritePolicy::default(), now).map(|plan| plan.get_action_count())
}

fn list_documents(
    now: Timestamp,
    convert_body: impl FnOnce(&mut Conversion) -> Result<()>,
) -> Result<Vec<Bytes>> {
    let mut conversion = Conversion::new(now);
    convert_body(&mut conversion)?;
    Ok(conversion.into_plan().list_sources().collect())
}

pub fn convert_otlp_logs(body: Bytes, is_json: bool, now: Timestamp) -> Result<Vec<Bytes>> {
    list_documents(now, |conversion| otlp::convert_logs(body, is_json, conversion))
}

pub fn convert_loki_push(body: &[u8], is_json: bool, now: Timestamp) -> Result<Vec<Bytes>> {
    list_documents(now, |conversion| loki::convert_push(body, is_json, conversion))
}

pub fn convert_hec_body(body: Bytes, is_raw: bool, now: Timestamp) -> Result<Vec<Bytes>> {
    let convert_body = if is_raw { hec::convert_raw_lines } else { hec::convert_events };
    list_documents(now, |conversion| convert_body(body, &Default::default(), conversion))
}

/// Decodes a gRPC body that may use gzip, or else a snappy block. `None` if it expands past `max_length`.
pub fn decode_framed_body(mut body: Bytes, is_grpc: bool, max_length: usize) -> Result<Option<Vec<u8>>> {
    let headers =
        http::Request::builder().header("grpc-encoding", "gzip").headers_ref().cloned().unwrap_or_default();
    let encoding =
        if is_grpc { grpc::remove_message_prefix(&headers, &mut body)? } else { Some("snappy".into()) };
    encoding.map_or_else(|| Ok(Some(body.to_vec())), |encoding| decompress_body(&encoding, &body, max_length))
}

pub fn scan_http2_frames(wire: &[u8], read_length: usize) -> Option<Vec<u8>> {
    crate::transport::http2_frames::scan_wire(wire, read_length)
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
    let result = AUTHENTICATOR
        .authenticate_request(&headers, crate::transport::stale_results::StalePreference::Refused)
        .now_or_never();
    Ok(result.expect("nothing is awaited without a catalog")?.name.clone())
}
