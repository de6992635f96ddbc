//! Stores the invalid lines of shippers that never read an item's error, and would lose them unnoticed.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{Error, ErrorKind, Result};
use dunlin_router::{BulkOutcome, BulkWrite, WriteItem};
use http::header::USER_AGENT;
use serde_json::json;

use super::metering::run_metered_write;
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

/// Stores each invalid document without an id as the text of a `message`, and replaces its error in `outcome`.
/// Only the router can tell which are invalid, since the mapping decides the format of `@timestamp`.
pub(super) async fn store_invalid_lines(
    request: &Request<'_>,
    write: &BulkWrite,
    outcome: &mut BulkOutcome,
) -> Result<()> {
    let create_text_item = |(item_index, (item, result)): (usize, (&WriteItem, &Result<_>))| {
        let error = result.as_ref().err().filter(|_| item.id.is_none() && !item.source.is_empty())?;
        matches!(error.kind, ErrorKind::InvalidDocument | ErrorKind::LimitExceeded).then(|| {
            let document = json!({"message": String::from_utf8_lossy(&item.source), "error": {"message": error.message}});
            (item_index, WriteItem { source: document.to_string().into(), ..item.clone() })
        })
    };
    let (item_indexes, items): (Vec<_>, Vec<_>) =
        write.items.iter().zip(&outcome.items).enumerate().filter_map(create_text_item).unzip();
    if items.is_empty() {
        return Ok(());
    }
    let text_write =
        BulkWrite { items, targets: write.targets.clone(), index_quota: write.index_quota.clone(), ..*write };
    // A refusal would claim that the valid lines were not stored either.
    let text_outcome = (run_metered_write(request, &Arc::new(text_write)).await)
        .map_err(|error| Error { kind: ErrorKind::OutcomeUnknown, ..error })?;
    request.session.record_write(&text_outcome.session);
    for (item_index, result) in item_indexes.into_iter().zip(text_outcome.items) {
        if let Ok(mut document) = result {
            document.index += outcome.indexes.len();
            outcome.items[item_index] = Ok(document);
        }
    }
    outcome.indexes.extend(text_outcome.indexes);
    Ok(())
}
