//! Lists the shards that have had operations, in an object whose key names no shard. It is the only trace of a shard
//! whose own objects have all been deleted.
//!
//! Invariant: a shard is listed before a sweep deletes a stream with its records, and is never removed.

use std::collections::BTreeSet;

use dunlin_core::codec::RecordFormat;
use dunlin_core::{ErrorKind, Result, ShardId};
use dunlin_store::layout::WRITTEN_SHARDS_KEY;
use dunlin_store::{Store, StoredObject, SwapOutcome};

use crate::format::head::Head;

const WRITTEN_SHARDS_FORMAT: RecordFormat =
    RecordFormat { name: "list of written shards", magic: *b"DLWS", version: 1 };

/// A damaged list counts as empty, since the next sweep rebuilds it from the heads.
fn decode_shards(stored: Option<&StoredObject>) -> BTreeSet<ShardId> {
    stored.and_then(|stored| WRITTEN_SHARDS_FORMAT.decode_record(&stored.bytes).ok()).unwrap_or_default()
}

pub(crate) async fn read_written_shards(store: &Store) -> Result<BTreeSet<ShardId>> {
    match store.get_object(WRITTEN_SHARDS_KEY).await {
        Err(error) if error.kind == ErrorKind::Corrupt => Ok(BTreeSet::new()),
        stored => Ok(decode_shards(stored?.as_ref())),
    }
}

pub(crate) async fn record_written_shards(store: &Store, heads: &[Head]) -> Result<()> {
    let mut stored = match store.get_object(WRITTEN_SHARDS_KEY).await {
        // An object that the store cannot read has no ETag for a swap.
        Err(error) if error.kind == ErrorKind::Corrupt => {
            store.delete_objects(&[WRITTEN_SHARDS_KEY.to_owned()]).await?;
            None
        }
        stored => stored?,
    };
    loop {
        let mut shards = decode_shards(stored.as_ref());
        let listed_count = shards.len();
        shards.extend(heads.iter().filter(|head| head.sequence.0 > 0).map(|head| head.shard));
        if shards.len() == listed_count {
            return Ok(());
        }
        let body = vec![WRITTEN_SHARDS_FORMAT.encode_record(&shards)?.into()];
        match store.compare_and_swap(WRITTEN_SHARDS_KEY, stored.map(|stored| stored.etag), body).await? {
            SwapOutcome::Swapped(_) => return Ok(()),
            SwapOutcome::Conflict(current) => stored = current,
        }
    }
}

pub(crate) fn describe_list_trace(shard: ShardId) -> String {
    format!("an entry for shard {shard} in {WRITTEN_SHARDS_KEY}")
}
