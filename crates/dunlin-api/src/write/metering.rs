//! Checks a write against its API key's quotas. The router counts what it stores.

use dunlin_core::Result;
use dunlin_router::{BulkOutcome, ItemAction};

use super::processing::PipelinedWrite;
use crate::transport::Request;

/// A request with only deletes is exempt from quotas, so that a key can free storage.
pub(super) async fn run_metered_write(
    request: &Request<'_>,
    pipelined: &mut PipelinedWrite,
) -> Result<BulkOutcome> {
    let (clients, key_id) = (request.api.get_clients()?, request.principal.key_id.as_deref());
    if let Some((key_id, quota)) = key_id.zip(request.principal.quota.as_ref())
        && pipelined.write.items.iter().any(|item| !matches!(item.action, ItemAction::Delete))
    {
        clients.usage.check_quota(key_id, quota).await?;
    }
    pipelined.write_documents(request).await
}
