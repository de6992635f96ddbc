//! The part of a batch that is logged beside its record.

use bytes::Bytes;
use dunlin_log::LogPayload;
use dunlin_protocol::{Action, BatchIndex, WriteBatch};

use crate::state::ShardState;

/// Erases the documents that the shard refuses because their index was deleted or has other pipelines. They may hold
/// what the pipelines that now apply to their name redact.
pub(super) fn create_log_payload(state: &ShardState, batch: &WriteBatch) -> LogPayload {
    let is_erased = |index: &BatchIndex| {
        let settings = state.indexes.get(&index.uuid).map(|known| &known.settings);
        state.deleted_indexes.contains(&index.uuid)
            || settings.is_some_and(|known| {
                known.version > index.version && known.mapping.hash_pipelines() != index.pipelines_hash
            })
    };
    if !batch.indexes.iter().any(is_erased) {
        return match batch.payload.get_compressed_bytes() {
            Some(compressed) => LogPayload::from_compressed(compressed.clone()),
            None => LogPayload::from_uncompressed(Bytes::clone(&batch.payload)),
        };
    }
    let mut payload = batch.payload.to_vec();
    for operation in
        batch.operations.iter().filter(|operation| is_erased(&batch.indexes[operation.index as usize]))
    {
        let upsert =
            if let Action::Update { upsert, .. } = &operation.action { upsert.as_ref() } else { None };
        for range in upsert.into_iter().chain([&operation.source]) {
            payload.get_mut(range.start as usize..range.end as usize).unwrap_or_default().fill(0);
        }
    }
    LogPayload::from_uncompressed(payload.into())
}
