//! The JSON of a write's outcome, shared by single writes and bulk items.

use dunlin_core::{DocumentId, Result};
use dunlin_dsl::json::JsonWriter;
use dunlin_protocol::WriteEffect;
use http::StatusCode;

use super::outcomes::is_failure;
use super::plan::{FailedItem, WrittenItem};
use crate::transport::Request;
use crate::transport::response::{get_error_status, write_error_cause};

/// Which members of a receipt to write. Omitting those that `filter_path` would remove saves most of a bulk
/// response's cost.
#[derive(Clone, Copy)]
pub(super) struct ReceiptFormat {
    has_index: bool,
    has_id: bool,
    has_details: bool,
    /// `_shards` is constant and a quarter of a receipt, so a bulk has it only if `filter_path` selects it.
    has_shards: bool,
    is_forced_refresh: bool,
}

impl ReceiptFormat {
    /// `path` leads to the receipt in the response.
    pub fn new(request: &Request, path: &[&str]) -> Self {
        let may_keep =
            |key| request.path_filter.as_ref().is_none_or(|filter| filter.may_keep(&[path, &[key]].concat()));
        Self {
            has_index: may_keep("_index"),
            has_id: may_keep("_id"),
            has_details: ["_version", "result", "forced_refresh", "_seq_no", "_primary_term"]
                .into_iter()
                .any(may_keep),
            has_shards: may_keep("_shards") && (path.is_empty() || request.path_filter.is_some()),
            is_forced_refresh: matches!(request.find_parameter("refresh"), Some("" | "true")),
        }
    }

    /// Writes the members that describe a successful write, and returns its status.
    pub fn write_receipt(self, json: &mut JsonWriter, item: &WrittenItem) -> Result<StatusCode> {
        let WrittenItem { index, document, source } = item;
        let receipt = &document.receipt;
        let (result, status) = match receipt.effect {
            WriteEffect::Created => ("created", StatusCode::CREATED),
            WriteEffect::Updated => ("updated", StatusCode::OK),
            WriteEffect::Deleted => ("deleted", StatusCode::OK),
            WriteEffect::NotFound => ("not_found", StatusCode::NOT_FOUND),
            WriteEffect::Noop => ("noop", StatusCode::OK),
        };
        if self.has_index {
            // An index name has no character that needs escaping.
            json.write_raw(r#""_index":""#).write_raw(&index.name).write_raw("\"");
        }
        if self.has_id {
            json.write_separator().write_raw(r#""_id":"#);
            match &document.id {
                DocumentId::Client(id) => json.write_string(id),
                DocumentId::Generated(id) => {
                    json.write_raw("\"").write_raw(id.encode(index.uuid)).write_raw("\"")
                }
            };
        }
        if self.has_details {
            json.write_separator().write_raw(r#""_version":"#).write_integer(receipt.version);
            json.write_raw(r#","result":""#).write_raw(result);
            if self.is_forced_refresh {
                json.write_raw(r#"","forced_refresh":true"#);
            } else {
                json.write_raw("\"");
            }
        }
        if self.has_shards {
            json.write_separator().write_raw(r#""_shards":{"total":1,"successful":1,"failed":0}"#);
        }
        if self.has_details {
            json.write_raw(r#","_seq_no":"#);
            json.write_integer(receipt.sequence.0)
                .write_raw(r#","_primary_term":"#)
                .write_integer(receipt.epoch.0);
        }
        match source {
            Some(Ok(stored)) => {
                json.write_key("get").write_raw(r#"{"_seq_no":"#).write_integer(stored.sequence.0);
                json.write_key("_primary_term").write_integer(stored.epoch.0).write_raw(r#","found":true"#);
                json.write_key("_source").write_raw(&stored.source).write_raw("}");
            }
            Some(Err(error)) => {
                write_error_cause(json.write_key("get").write_raw(r#"{"found":false,"error":{"#), error);
                json.write_raw("}}");
            }
            None => {}
        }
        Ok(status)
    }
}

pub(super) fn write_failure(json: &mut JsonWriter, item: &FailedItem) {
    for (key, value) in [("_index", item.index), ("_id", item.id)] {
        match value {
            Some(value) => json.write_key(key).write_string(value),
            None => json.write_key(key).write_raw("null"),
        };
    }
    if !is_failure(item.error) {
        // Elasticsearch reports the version -3.
        json.write_raw(
            r#","_version":-3,"result":"noop","_shards":{"total":0,"successful":0,"failed":0},"status":200"#,
        );
        return;
    }
    json.write_key("status").write_integer(get_error_status(item.error).as_u16());
    write_error_cause(json.write_key("error").write_raw("{"), item.error);
    json.write_raw("}");
}
