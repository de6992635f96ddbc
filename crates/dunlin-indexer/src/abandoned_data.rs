//! Restarts every node before a shard goes on without data that an operator has given up.
//!
//! Nodes may have cached that data, and the shard is about to reuse its sequence numbers and object keys. The epochs in
//! the cluster state do not show this reliably: a new leader may lack them while a node with such a cache is paused.
//! Invariant: if the bucket shows the loss, the history restarts between its discovery and the next claim.

use dunlin_core::{Result, ShardId, Timestamp};
use dunlin_log::is_stream_swept;
use dunlin_store::{ETag, layout};

use crate::format::head::{Head, StreamReference};
use crate::head_copy::has_head_copy;
use crate::node::Node;

async fn restart_history_once(node: &Node, cause: String) -> Result<()> {
    node.membership.get_lineage().restart_history_once(&node.store, &cause).await
}

/// For a shard without a head. `initial_swap_count` is above 0 if it has head copies, and `marker_time` is the date of
/// its claim marker. Together they differ each time that the shard is given up.
pub(crate) async fn check_missing_head(
    node: &Node,
    shard: ShardId,
    initial_swap_count: u64,
    marker_time: Option<Timestamp>,
) -> Result<()> {
    // Another node may have claimed the shard, and written both, since the head was read.
    if (initial_swap_count, marker_time) == (0, None)
        || node.store.get_object(&layout::format_head_key(shard)).await?.is_some()
    {
        return Ok(());
    }
    restart_history_once(node, format!("shard-{shard}-{initial_swap_count}-{}", marker_time.unwrap_or(0)))
        .await
}

/// For a head without a recent or newer copy. An operator deletes every copy to take a shard back to an
/// older version of its head.
pub(crate) async fn check_uncopied_head(node: &Node, head: &Head, etag: &ETag) -> Result<()> {
    // An owner copies its claim before it commits or releases. Those up to `pre_upgrade_epoch` wrote no copies.
    let has_commit = match head.pre_upgrade_epoch.0 {
        0 => head.sequence.0 > 0,
        // Its `sequence` may predate the upgrade. This errs only if every later owner failed right after its claim.
        epoch => head.epoch.0 > epoch + 1,
    };
    let is_released = head.pre_upgrade_epoch < head.epoch && head.streams.is_empty();
    if !(has_commit || is_released) || has_head_copy(&node.store, head.shard).await? {
        return Ok(());
    }
    let stored = node.store.get_object(&layout::format_head_key(head.shard)).await?;
    let Some(stored) = stored.filter(|stored| stored.etag == *etag) else { return Ok(()) };
    restart_history_once(node, format!("head-{}-{}-{}", head.shard, head.swap_count, stored.last_modified))
        .await
}

/// The current head of `shard` has `reference`, whose stream has held data and has none left.
pub(crate) async fn check_emptied_stream(
    node: &Node,
    shard: ShardId,
    reference: &StreamReference,
) -> Result<()> {
    // A delayed claim can name a swept stream. That ownership has served nothing.
    if !is_stream_swept(&node.store, reference.stream).await? {
        return restart_history_once(node, format!("stream-{}", reference.stream)).await;
    }
    // The restart clears the served epoch.
    if node.membership.get_state().shard_epochs.get(&shard) == Some(&reference.epoch) {
        tracing::error!(%shard, "the head of a shard was restored from an older version, whose log has been swept");
        return Err(node.membership.get_lineage().restart_history(&node.store).await);
    }
    Ok(())
}
