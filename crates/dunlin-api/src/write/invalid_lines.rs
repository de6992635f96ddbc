//! Stores the invalid lines of shippers that never read an item's error, and would lose them unnoticed.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_catalog::repair_index_name;
use dunlin_core::{Error, ErrorKind, Result};
use dunlin_router::{BulkOutcome, BulkWrite, TargetName, WriteItem};
use http::header::USER_AGENT;
use serde_json::json;

use super::metering::run_metered_write;
use super::plan::is_append;
use crate::security::Privileges;
use crate::transport::Request;
use crate::transport::dispatch::has_rsyslog_headers;

pub(super) fn is_ignoring_item_errors(request: &Request) -> bool {
    let user_agent = request.head.headers.get(USER_AGENT);
    has_rsyslog_headers(request.head)
        || user_agent.is_some_and(|name| name.as_bytes().starts_with(b"syslog-ng"))
}

/// Replaces invalid UTF-8, in action lines too, if the sender ignores item errors.
pub(super) fn repair_body(request: &Request, body: Bytes) -> Bytes {
    match is_ignoring_item_errors(request).then(|| String::from_utf8_lossy(&body)) {
        Some(Cow::Owned(text)) => text.into(),
        _ => body,
    }
}

/// Stores the lines that failed for an invalid index name or document, and replaces their errors in `outcome`.
/// Only the router can tell which are invalid, since an alias may have uppercase letters, and the mapping decides the
/// format of `@timestamp`.
pub(super) async fn store_invalid_lines(
    request: &Request<'_>,
    write: &BulkWrite,
    outcome: &mut BulkOutcome,
) -> Result<()> {
    let mut targets = write.targets.clone();
    let mut is_renamed = vec![false; targets.len()];
    let rename_target = |item: &WriteItem, error: &Error| {
        if error.kind != ErrorKind::InvalidIndexName || !is_append(item) {
            return None;
        }
        if !is_renamed[item.target] {
            let name = repair_index_name(&targets[item.target].name);
            request.principal.has_privileges(&name, Privileges::CREATE_DOC).then_some(())?;
            (targets[item.target].name, is_renamed[item.target]) = (name, true);
        }
        Some(item.clone())
    };
    let renamed_items = repair_failed_items(write, outcome, rename_target);
    write_repaired_items(request, write, &targets, renamed_items, outcome).await?;

    let create_text_item = |item: &WriteItem, error: &Error| {
        let is_invalid = matches!(error.kind, ErrorKind::InvalidDocument | ErrorKind::LimitExceeded);
        (is_invalid && item.id.is_none() && !item.source.is_empty()).then(|| {
            let document =
                json!({"message": String::from_utf8_lossy(&item.source), "error": {"message": error.message}});
            WriteItem { source: document.to_string().into(), ..item.clone() }
        })
    };
    let text_items = repair_failed_items(write, outcome, create_text_item);
    write_repaired_items(request, write, &targets, text_items, outcome).await
}

/// Returns the index in `write` and the replacement of each failed item for which `repair_item` has one.
fn repair_failed_items(
    write: &BulkWrite,
    outcome: &BulkOutcome,
    mut repair_item: impl FnMut(&WriteItem, &Error) -> Option<WriteItem>,
) -> (Vec<usize>, Vec<WriteItem>) {
    (write.items.iter().zip(&outcome.items).enumerate())
        .filter_map(|(item_index, (item, result))| {
            Some((item_index, repair_item(item, result.as_ref().err()?)?))
        })
        .unzip()
}

async fn write_repaired_items(
    request: &Request<'_>,
    write: &BulkWrite,
    targets: &[TargetName],
    (item_indexes, items): (Vec<usize>, Vec<WriteItem>),
    outcome: &mut BulkOutcome,
) -> Result<()> {
    if items.is_empty() {
        return Ok(());
    }
    let repaired_write =
        BulkWrite { items, targets: targets.to_vec(), index_quota: write.index_quota.clone(), ..*write };
    // A refusal would claim that the valid lines were not stored either.
    let repaired_outcome = (run_metered_write(request, &Arc::new(repaired_write)).await)
        .map_err(|error| Error { kind: ErrorKind::OutcomeUnknown, ..error })?;
    request.session.record_write(&repaired_outcome.session);
    for (item_index, mut result) in item_indexes.into_iter().zip(repaired_outcome.items) {
        if let Ok(document) = &mut result {
            document.index += outcome.indexes.len();
        }
        outcome.items[item_index] = result;
    }
    outcome.indexes.extend(repaired_outcome.indexes);
    Ok(())
}
