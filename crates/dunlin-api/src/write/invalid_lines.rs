//! Repairs the invalid lines of senders that would lose or repeat them after an error. No I/O.
//!
//! Invariants: a repaired line is only added, and replaces no document. Its repair depends only on what was sent, so
//! the retry of a line with an id stores no second copy.

use bytes::Bytes;
use dunlin_catalog::{repair_index_name, validate_alias_name};
use dunlin_core::limits::{MAX_DOCUMENT_BYTES, MAX_DOCUMENT_ID_BYTES, MAX_INDEX_NAME_BYTES};
use dunlin_core::{Error, Timestamp};
use dunlin_dsl::json::JsonWriter;
use dunlin_protocol::WriteCondition;
use dunlin_router::{ItemAction, WriteItem};
use sha2::{Digest, Sha256};

use super::text::{decode_text, measure_escaped_length};
use crate::index_names::evaluate_name;

/// Before date math is evaluated. Every item may repeat the name.
pub(super) const MAX_NAME_BYTES: usize = MAX_INDEX_NAME_BYTES + 64;
/// The key of an invalid line's text, and that of the object with its error. A mapping may refuse the earlier forms.
const FORMS: [(&str, &str); 3] =
    [("message", "error"), ("message", "invalid_line_error"), ("invalid_line", "invalid_line_error")];
const MAX_ERROR_BYTES: usize = 4 << 10;
/// Of a document's keys and escaped error.
const MAX_OVERHEAD_BYTES: usize = 8 * MAX_ERROR_BYTES;
/// An escape takes up to 6 bytes.
const MAX_PART_BYTES: usize = (MAX_DOCUMENT_BYTES - MAX_OVERHEAD_BYTES) / 6;

/// Why a line is stored as text, and under which keys.
#[derive(Clone)]
pub(super) struct InvalidLine {
    message: String,
    form_index: usize,
    /// The pipeline that failed, and the later ones.
    pub skipped_pipelines: Vec<String>,
}

impl InvalidLine {
    pub fn new(error: &Error) -> Self {
        let message = error.message[..error.message.floor_char_boundary(MAX_ERROR_BYTES)].to_owned();
        Self { message, form_index: 0, skipped_pipelines: Vec::new() }
    }

    /// Returns false if none is left.
    pub fn select_next_form(&mut self) -> bool {
        self.form_index += 1;
        self.form_index < FORMS.len()
    }

    pub fn estimate_document_bytes(&self, text: &[u8]) -> usize {
        measure_escaped_length(text) + measure_escaped_length(self.message.as_bytes()) + 128
    }

    pub fn create_document(&self, text: &[u8]) -> Bytes {
        let (text_key, error_key) = FORMS[self.form_index];
        let mut output = Vec::with_capacity(self.estimate_document_bytes(text));
        let json = &mut JsonWriter { output: &mut output };
        json.write_raw("{");
        if !text.is_empty() {
            json.write_key(text_key).write_string(&decode_text(text));
        }
        json.write_key(error_key).write_raw(r#"{"message":"#).write_string(&self.message).write_raw("}}");
        output.into()
    }

    /// Removes the end of `text` if its document would exceed the limit, and returns that in parts that fit.
    pub fn split_off_excess(&self, text: &mut Bytes) -> Vec<Bytes> {
        let mut parts = Vec::new();
        if text.len() > MAX_PART_BYTES && self.estimate_document_bytes(text) > MAX_DOCUMENT_BYTES {
            while text.len() > MAX_PART_BYTES {
                let start = text.len() - MAX_PART_BYTES;
                let continuation_count =
                    text[start..].iter().take(3).take_while(|&&byte| byte >> 6 == 2).count();
                parts.push(text.split_off(start + continuation_count));
            }
        }
        parts.reverse();
        parts
    }
}

/// Returns `source` with the control characters in its strings escaped, or `None` if they have none.
pub(super) fn escape_control_characters(source: &[u8]) -> Option<Bytes> {
    (source.len() <= MAX_DOCUMENT_BYTES && source.iter().any(|&byte| byte < b' ')).then_some(())?;
    let (mut output, mut is_in_string, mut is_escaped) = (Vec::with_capacity(source.len()), false, false);
    for &byte in source {
        match byte {
            ..b' ' if is_in_string => output.extend(format!("\\u{byte:04x}").bytes()),
            _ => output.push(byte),
        }
        is_in_string ^= byte == b'"' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
    }
    (output.len() > source.len()).then(|| output.into())
}

pub(super) fn is_json_after_escaping(source: &[u8]) -> bool {
    serde_json::from_slice::<serde::de::IgnoredAny>(
        escape_control_characters(source).as_deref().unwrap_or(source),
    )
    .is_ok()
}

pub(super) fn is_repairable(item: &WriteItem) -> bool {
    matches!((&item.action, item.condition), (ItemAction::Index | ItemAction::Create, WriteCondition::None))
}

/// Whether an index or an alias can have `name`.
pub(super) fn is_valid_name(name: &str, now: Timestamp) -> bool {
    name.len() <= MAX_NAME_BYTES
        && evaluate_name(name, now).is_ok_and(|name| validate_alias_name(&name).is_ok())
}

pub(super) fn repair_name(name: &str) -> String {
    repair_index_name(&name[..name.floor_char_boundary(MAX_NAME_BYTES)])
}

/// Removes an empty id, and replaces one that is too long.
pub(super) fn repair_id(item: &mut WriteItem, sent_source: &[u8]) {
    item.id.take_if(|id| id.is_empty());
    if item.id.as_ref().is_some_and(|id| id.len() > MAX_DOCUMENT_ID_BYTES) {
        derive_id(item, sent_source);
    }
}

/// Replaces the id of `item`, if it has one, by one that only a repeat of its line gets.
pub(super) fn derive_id(item: &mut WriteItem, sent_source: &[u8]) {
    if let Some(id) = &mut item.id {
        let hash = Sha256::new()
            .chain_update((id.len() as u64).to_le_bytes())
            .chain_update(&id)
            .chain_update(sent_source);
        (*id, item.action) = (hex::encode(&hash.finalize()[..20]), ItemAction::Create);
    }
}
