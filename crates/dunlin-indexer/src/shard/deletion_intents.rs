//! Orders the deletion of an index before the writes that are sent after its error response.
//!
//! Invariants: the catalog decides a deletion only after every shard of the index has logged its intent. Once the
//! deletion's client may have got an error, the shard logs no write to the index without asking the catalog.

use dunlin_catalog::ListDeletionsRequest;
use dunlin_core::limits::WRITE_TIMEOUT;
use dunlin_core::{Error, ErrorKind, IndexUuid, MonotonicTime, Result, ShardId};
use dunlin_protocol::WriteBatch;

use super::Shard;
use super::progress::BatchDeadline;
use crate::state::deletion_intents::encode_intent;

impl Shard {
    /// The deletion's client gets no error before `deadline`.
    pub(crate) async fn log_deletion_intents(
        &self,
        uuids: &[IndexUuid],
        deadline: MonotonicTime,
    ) -> Result<()> {
        {
            let (mut state, now) = (self.lock_writable_state()?, self.node.get_time());
            uuids.iter().for_each(|&uuid| state.add_deletion_intent(uuid, deadline, now));
        }
        let entries = uuids.iter().copied().map(encode_intent).collect();
        self.write_metadata(|_, record| record.catalog_changes = entries).await.map(drop)
    }

    /// Appends each overdue deletion of an index of `batch` that the catalog has decided. The response to `batch` waits
    /// for a later log position.
    pub(super) async fn resolve_deletion_intents(
        &self,
        batch: &WriteBatch,
        deadline: &BatchDeadline,
    ) -> Result<()> {
        let now = self.node.get_time();
        let request = {
            let state = self.state.lock();
            let uuids = batch.indexes.iter().map(|index| index.uuid);
            ListDeletionsRequest(uuids.filter(|&uuid| state.has_overdue_intent(uuid, now)).collect())
        };
        if request.0.is_empty() {
            return Ok(());
        }
        let call = self.node.membership.call_shard_owner(ShardId::CATALOG, &request, now + WRITE_TIMEOUT);
        let mut deleted_uuids = Box::pin(call).await.map_err(|error| {
            Error { kind: ErrorKind::Unavailable, ..error }
                .add_context(format_args!("shard {} cannot tell whether an index is being deleted", self.id))
        })?;
        deadline.record_progress();
        let mut state = self.lock_writable_state()?;
        for &uuid in request.0.iter().filter(|uuid| !deleted_uuids.contains(uuid)) {
            state.remove_expired_intent(uuid, now);
        }
        deleted_uuids.retain(|uuid| !state.deleted_indexes.contains(uuid));
        if !deleted_uuids.is_empty() {
            let changes = deleted_uuids.into_iter().map(|uuid| (uuid, None)).collect();
            self.append_metadata(&mut state, |_, record| record.index_changes = changes)?;
        }
        Ok(())
    }
}
