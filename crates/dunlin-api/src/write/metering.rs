//! Checks a write against its API key's quotas, and counts what it stored.

use std::sync::Arc;

use dunlin_core::{Result, UsageCounters};
use dunlin_protocol::WriteEffect;
use dunlin_router::{BulkOutcome, BulkWrite, ItemAction, WriteItem};

use crate::transport::Request;

/// A delete costs nothing.
fn measure_item(item: &WriteItem) -> UsageCounters {
    let byte_count = match &item.action {
        ItemAction::Delete => return UsageCounters::default(),
        ItemAction::Update { upsert: Some(upsert), .. } => item.source.len().max(upsert.len()),
        _ => item.source.len(),
    };
    UsageCounters { line_count: 1, ingested_bytes: byte_count as u64, ..UsageCounters::default() }
}

/// Charges `items` to the key if the client disconnects, since the owners may store them regardless.
struct DisconnectGuard<'a> {
    request: &'a Request<'a>,
    items: &'a [WriteItem],
}

impl Drop for DisconnectGuard<'_> {
    fn drop(&mut self) {
        let (mut total, key_id) = (UsageCounters::default(), self.request.principal.key_id.as_deref());
        self.items.iter().for_each(|item| total += measure_item(item));
        self.request.api.environment.record_usage(|usage| usage.add_to_key(key_id, total));
    }
}

/// A request with only deletes is exempt from quotas, so that a key can free storage.
pub(super) async fn run_metered_write(request: &Request<'_>, write: &Arc<BulkWrite>) -> Result<BulkOutcome> {
    let (clients, key_id) = (request.api.get_clients()?, request.principal.key_id.as_deref());
    if let Some((key_id, quota)) = key_id.zip(request.principal.quota.as_ref())
        && write.items.iter().any(|item| !matches!(item.action, ItemAction::Delete))
    {
        clients.usage.check_quota(key_id, quota).await?;
    }
    let guard = DisconnectGuard { request, items: &write.items };
    let result = clients.router.write_documents(write.clone()).await;
    std::mem::forget(guard);
    let outcome = result?;
    let mut index_counters = vec![UsageCounters::default(); outcome.indexes.len()];
    for (item, result) in write.items.iter().zip(&outcome.items) {
        if let Ok(document) = result
            && matches!(document.receipt.effect, WriteEffect::Created | WriteEffect::Updated)
        {
            index_counters[document.index] += measure_item(item);
        }
    }
    request.api.environment.record_usage(|usage| {
        let mut total = UsageCounters::default();
        for (index, counters) in outcome.indexes.iter().zip(index_counters) {
            if let Some(index) = index.as_ref().filter(|_| counters.line_count > 0) {
                usage.add_to_index(index.uuid, counters);
                total += counters;
            }
        }
        usage.add_to_key(key_id, total);
    });
    Ok(outcome)
}
