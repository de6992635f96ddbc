//! Stores the invalid lines of shippers that never read an item's error, and would lose them unnoticed.
//!
//! Invariant: a repaired line is only added. It replaces no document of an index that its sender did not name. The text of a
//! line that a pipeline could not process is stored only if its pipelines could have removed none of it.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_catalog::{repair_index_name, validate_alias_name};
use dunlin_core::limits::{MAX_DOCUMENT_BYTES, MAX_DOCUMENT_ID_BYTES, MAX_WRITE_DURATION};
use dunlin_core::{Error, ErrorKind, HashSet, Result, Timestamp};
use dunlin_protocol::{GetOptions, WriteCondition};
use dunlin_router::{BulkOutcome, BulkWrite, GetItem, ItemAction, WriteItem};
use serde_json::json;

use super::action::{Action, ActionKind};
use super::pipeline_step::PipelineStep;
use super::plan::{MAX_NAME_BYTES, is_failure};
use super::processing::{PipelinedWrite, merge_outcome};
use crate::index_names::evaluate_name;
use crate::security::Privileges;
use crate::transport::Request;

const OVERLOAD_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Replaces invalid UTF-8, in action lines too, if the sender ignores item errors.
pub(super) fn repair_body(request: &Request, body: Bytes) -> Bytes {
    match request.write_policy.repairs_invalid_lines.then(|| String::from_utf8_lossy(&body)) {
        Some(Cow::Owned(text)) => text.into(),
        _ => body,
    }
}

/// Returns `source` with the control characters in its strings escaped, or `None` if they have none.
pub(super) fn escape_control_characters(source: &[u8]) -> Option<Bytes> {
    source.iter().any(|&byte| byte < b' ').then_some(())?;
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

/// Removes an invalid id, and repairs a name that no index or alias can have. Returns whether the name was changed.
pub(super) fn repair_action(action: &mut Action, now: Timestamp) -> bool {
    if !matches!(
        (action.kind, action.condition),
        (ActionKind::Index | ActionKind::Create, WriteCondition::None)
    ) {
        return false;
    }
    action.id.take_if(|id| id.is_empty() || id.len() > MAX_DOCUMENT_ID_BYTES);
    let name = action.index.as_deref().unwrap_or_default();
    let is_valid = name.len() <= MAX_NAME_BYTES
        && evaluate_name(name, now).is_ok_and(|name| validate_alias_name(&name).is_ok());
    if !is_valid {
        action.index = Some(repair_index_name(&name[..name.floor_char_boundary(MAX_NAME_BYTES)]).into());
    }
    !is_valid
}

pub(super) fn is_repairable(item: &WriteItem) -> bool {
    matches!((&item.action, item.condition), (ItemAction::Index | ItemAction::Create, WriteCondition::None))
}

/// The repaired form of `name`, if the API key may add documents to it.
pub(super) fn find_authorized_repair(request: &Request, name: &str) -> Option<String> {
    Some(repair_index_name(name))
        .filter(|name| request.principal.has_privileges(name, Privileges::CREATE_DOC))
}

/// Stores the lines that failed for an invalid index name or document, and replaces their errors in `outcome`.
/// Only the router can tell which are invalid, since an alias may have uppercase letters, and the mapping decides the
/// format of `@timestamp`. `is_renamed` has the result of `repair_action` for each item.
pub(super) async fn store_invalid_lines(
    request: &Request<'_>,
    pipelined: &mut PipelinedWrite,
    mut is_renamed: Vec<bool>,
    outcome: &mut BulkOutcome,
) -> Result<()> {
    let mut targets = pipelined.write.targets.clone();
    let mut is_target_renamed = vec![false; targets.len()];
    let rename_target = |item_index: usize, item: &WriteItem, error: &Error| {
        if error.kind != ErrorKind::InvalidIndexName {
            return None;
        }
        if !is_target_renamed[item.target] {
            let name = find_authorized_repair(request, &targets[item.target].name)?;
            (targets[item.target].name, is_target_renamed[item.target]) = (name, true);
        }
        is_renamed[item_index] = true;
        Some(WriteItem { action: ItemAction::Create, ..item.clone() })
    };
    let renamed_items = repair_failed_items(&pipelined.write, outcome, rename_target);
    Arc::make_mut(&mut pipelined.write).targets = targets;
    write_repaired_items(request, pipelined, renamed_items, outcome).await?;

    let write = &pipelined.write;
    let create_get = |item_index: usize, item: &WriteItem, error: &Error| {
        (is_renamed[item_index] && error.kind == ErrorKind::VersionConflict).then_some(())?;
        Some(GetItem { target: write.targets[item.target].name.clone(), id: item.id.clone()? })
    };
    let colliding_items =
        find_id_collisions(request, write, repair_failed_items(write, outcome, create_get)).await?;

    let create_item_without_id = |item_index: usize, item: &WriteItem, error: &Error| {
        if colliding_items.contains(&item_index) {
            return Some(WriteItem { id: None, ..item.clone() });
        }
        if pipelined.get_step(item_index) == PipelineStep::Stopped {
            let source = is_failure(error).then(|| json!({"error": {"message": error.message}}))?;
            return Some(WriteItem { id: None, source: source.to_string().into(), ..item.clone() });
        }
        let is_invalid = pipelined.get_step(item_index) == PipelineStep::Failed
            || matches!(error.kind, ErrorKind::InvalidDocument | ErrorKind::LimitExceeded);
        (is_invalid && !item.source.is_empty()).then(|| {
            let document =
                json!({"message": String::from_utf8_lossy(&item.source), "error": {"message": error.message}});
            WriteItem { id: None, source: document.to_string().into(), ..item.clone() }
        })
    };
    let items = repair_failed_items(write, outcome, create_item_without_id);
    write_repaired_items(request, pipelined, items, outcome).await
}

/// Returns those of `item_indexes` whose id belongs to another document. The others are repeats of stored lines.
async fn find_id_collisions(
    request: &Request<'_>,
    write: &BulkWrite,
    (item_indexes, gets): (Vec<usize>, Vec<GetItem>),
) -> Result<HashSet<usize>> {
    let options = GetOptions {
        tenant: request.get_tenant(),
        omits_sources: false,
        max_source_bytes: Some(MAX_DOCUMENT_BYTES),
    };
    let (mut colliding_items, mut read_count) = (HashSet::default(), 0);
    while read_count < gets.len() {
        for result in
            request.api.get_clients()?.router.get_leading_documents(&gets[read_count..], options).await.items
        {
            let (item_index, document) =
                (item_indexes[read_count], result.ok().and_then(|result| result.document));
            if document.is_none_or(|document| document.source != write.items[item_index].source) {
                colliding_items.insert(item_index);
            }
            read_count += 1;
        }
    }
    Ok(colliding_items)
}

/// Returns the index in `write` and the result of `repair_item` for each failed, unconditional `index` or `create` that has one.
fn repair_failed_items<T>(
    write: &BulkWrite,
    outcome: &BulkOutcome,
    mut repair_item: impl FnMut(usize, &WriteItem, &Error) -> Option<T>,
) -> (Vec<usize>, Vec<T>) {
    (write.items.iter().zip(&outcome.items).enumerate())
        .filter(|(_, (item, _))| is_repairable(item))
        .filter_map(|(item_index, (item, result))| {
            Some((item_index, repair_item(item_index, item, result.as_ref().err()?)?))
        })
        .unzip()
}

async fn write_repaired_items(
    request: &Request<'_>,
    pipelined: &mut PipelinedWrite,
    (item_indexes, items): (Vec<usize>, Vec<WriteItem>),
    outcome: &mut BulkOutcome,
) -> Result<()> {
    if items.is_empty() {
        return Ok(());
    }
    let steps = item_indexes.iter().map(|&item_index| match pipelined.get_step(item_index) {
        PipelineStep::Stopped | PipelineStep::Failed => PipelineStep::Finished,
        step => step,
    });
    let mut repaired = PipelinedWrite::new(
        pipelined.write.copy_options(pipelined.write.targets.clone(), items),
        steps.collect(),
    );
    // A refusal would claim that the valid lines were not stored either. So the quota is not checked again.
    let repaired_outcome = loop {
        match repaired.write_documents(request).await {
            Err(error)
                if error.kind == ErrorKind::Overloaded
                    && request.start_time.elapsed() < MAX_WRITE_DURATION =>
            {
                request.api.environment.sleep(OVERLOAD_RETRY_DELAY).await;
            }
            result => break result.map_err(|error| Error { kind: ErrorKind::OutcomeUnknown, ..error })?,
        }
    };
    merge_outcome(outcome, &item_indexes, repaired_outcome);
    let items = item_indexes.into_iter().zip(&repaired.write.items).enumerate();
    let items =
        items.map(|(position, (item_index, item))| (item_index, item.clone(), repaired.get_step(position)));
    pipelined.replace_items(repaired.write.targets.clone(), items);
    pipelined.memory.append(&mut repaired.memory);
    Ok(())
}
