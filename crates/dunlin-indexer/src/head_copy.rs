//! Keeps a shard from going back when its head is overwritten with an older version, as by a restore.
//!
//! Each swapped head is also stored under its `swap_count`. That key has no older version, so no restore replaces it.
//!
//! Invariants: the newest copy, with the streams that it names, holds every acknowledged write. An owner therefore
//! copies its claim before it takes a write, and a commit before it truncates the log. Only a head that was stored is
//! copied, and the newest copy is never deleted.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use dunlin_core::{Error, MonotonicTime, Result, ShardId, format_error};
use dunlin_log::LogPosition;
use dunlin_store::layout::{self, ParsedKey};
use dunlin_store::{ETag, ReadOptions, Store, SwapOutcome};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::abandoned_data::check_uncopied_head;
use crate::format::head::Head;
use crate::node::Node;

/// A head that follows a copy without a swap skips this many counts, since the copy of an overwritten head may be late.
const SKIPPED_SWAP_COUNT: u64 = 1_024;
/// A takeover lists the copies from this many swaps before its head, since the last ones may not have been copied.
const RECENT_SWAP_COUNT: u64 = 8;

/// `content` is the encoding of `head`, and must have been stored as the shard's head.
pub(crate) async fn write_head_copy(node: &Node, head: &Head, content: Bytes) {
    let key = layout::format_head_copy_key(head.shard, head.swap_count);
    node.retry_until_success("copying a head", || node.store.put_object(&key, vec![content.clone()])).await
}

/// Copies the claim `head`, and fails unless it is current afterwards. Any later takeover then finds the copy.
pub(crate) async fn confirm_claim(node: &Node, head: &Head, etag: &ETag) -> Result<()> {
    write_head_copy(node, head, head.encode()?).await;
    let key = layout::format_head_key(head.shard);
    let options = ReadOptions { is_duplicated: true, ..Default::default() };
    let read_head = || node.store.get_object_with_options(&key, options);
    match node.retry_until_success("confirming a claim", read_head).await {
        Some(current) if current.etag == *etag => Ok(()),
        _ => Err(format_error!(NotOwner, "{key} was replaced after the claim of epoch {}", head.epoch)),
    }
}

/// Copies the heads of one ownership's commits, so that the next commit need not wait for that.
#[derive(Default)]
pub(crate) struct HeadCopier {
    state: Mutex<CopierState>,
    signal: Notify,
    has_older_copies: AtomicBool,
    /// The highest swap count whose copy this ownership has deleted.
    deleted_swap_count: AtomicU64,
}

/// Each position is the first that the log must keep until that copy is durable.
#[derive(Default)]
struct CopierState {
    /// Of the running copy.
    start_time: Option<MonotonicTime>,
    running_position: Option<LogPosition>,
    queued_position: Option<LogPosition>,
    /// A later head replaces it.
    queued_head: Option<(Head, Bytes)>,
}

impl HeadCopier {
    /// `position` is that of the first record that the preceding head lacks.
    pub(crate) fn queue_copy(&self, head: Head, content: Bytes, position: Option<LogPosition>) {
        let mut state = self.state.lock();
        (state.queued_head, state.queued_position) =
            (Some((head, content)), state.queued_position.or(position));
        self.signal.notify_one();
    }

    pub(crate) fn get_first_uncopied_position(&self) -> Option<LogPosition> {
        let state = self.state.lock();
        state.running_position.or(state.queued_position)
    }

    /// The newest copy may then reference garbage, so the waits for its deletion stop.
    pub(crate) fn is_stalled(&self, node: &Node) -> bool {
        self.state.lock().start_time.is_some_and(|time| node.get_time() - time > node.config.commit_interval)
    }

    /// The next deletion also finds a deleted copy that a delayed upload has recreated.
    pub(crate) fn request_full_listing(&self) {
        self.deleted_swap_count.store(0, Ordering::Relaxed);
        self.has_older_copies.store(true, Ordering::Relaxed);
    }

    pub(crate) async fn delete_older_copies(&self, store: &Store, shard: ShardId) -> Result<()> {
        if !self.has_older_copies.swap(false, Ordering::Relaxed) {
            return Ok(());
        }
        let delete_copies = async {
            let known_count = self.deleted_swap_count.load(Ordering::Relaxed);
            let mut swap_counts = list_swap_counts(store, shard, known_count).await?;
            swap_counts.pop();
            let keys = swap_counts.iter().map(|&count| layout::format_head_copy_key(shard, count));
            store.delete_objects(&Vec::from_iter(keys)).await?;
            self.deleted_swap_count.fetch_max(swap_counts.pop().unwrap_or(0), Ordering::Relaxed);
            Ok(())
        };
        delete_copies.await.inspect_err(|_| self.has_older_copies.store(true, Ordering::Relaxed))
    }

    pub(crate) async fn run_copies(&self, node: &Node) {
        loop {
            self.signal.notified().await;
            let queued_head = {
                let mut state = self.state.lock();
                state.running_position = state.queued_position.take();
                state.queued_head.take()
            };
            let Some((head, content)) = queued_head else { continue };
            self.state.lock().start_time = Some(node.get_time());
            write_head_copy(node, &head, content).await;
            {
                let mut state = self.state.lock();
                (state.start_time, state.running_position) = (None, None);
            }
            self.has_older_copies.store(true, Ordering::Relaxed);
            node.assignment_signal.notify_one();
        }
    }
}

/// Those above `known_count`, ascending. A versioned bucket scans a delete marker for each listed copy that was deleted.
async fn list_swap_counts(store: &Store, shard: ShardId, known_count: u64) -> Result<Vec<u64>> {
    let start_after = layout::format_head_copy_key(shard, known_count);
    let objects = store.list_objects(&layout::format_head_copy_prefix(shard), Some(&start_after)).await?;
    let parse_swap_count = |key: &str| match layout::parse_key(key)? {
        ParsedKey::HeadCopy { swap_count, .. } => Some(swap_count),
        _ => None,
    };
    Ok(objects.iter().filter_map(|object| parse_swap_count(&object.key)).collect())
}

/// For a shard without a head. It is above the copies of a shard that was given up.
pub(crate) async fn find_initial_swap_count(store: &Store, shard: ShardId) -> Result<u64> {
    Ok(list_swap_counts(store, shard, 0)
        .await?
        .pop()
        .map_or(0, |count| count.saturating_add(SKIPPED_SWAP_COUNT)))
}

/// The newest copy, if it is newer than `head`. Either `head` has been swapped since it was read, or it was restored.
pub(crate) async fn read_newer_copy(store: &Store, head: &Head) -> Result<Option<Head>> {
    Ok(match compare_with_copies(store, head).await? {
        NewestCopy::Newer(copy) => Some(*copy),
        NewestCopy::Recent | NewestCopy::OlderOrMissing => None,
    })
}

pub(crate) async fn has_head_copy(store: &Store, shard: ShardId) -> Result<bool> {
    Ok(!list_swap_counts(store, shard, 0).await?.is_empty())
}

enum NewestCopy {
    OlderOrMissing,
    /// The head's own, or one of the `RECENT_SWAP_COUNT` before it.
    Recent,
    Newer(Box<Head>),
}

async fn compare_with_copies(store: &Store, head: &Head) -> Result<NewestCopy> {
    let mut missing_key = None;
    loop {
        let swap_count =
            match list_swap_counts(store, head.shard, head.swap_count.saturating_sub(RECENT_SWAP_COUNT))
                .await?
                .pop()
            {
                None => return Ok(NewestCopy::OlderOrMissing),
                Some(swap_count) if swap_count <= head.swap_count => return Ok(NewestCopy::Recent),
                Some(swap_count) => swap_count,
            };
        let key = layout::format_head_copy_key(head.shard, swap_count);
        if let Some(stored) = store.get_object(&key).await? {
            return Head::decode(head.shard, Some(&stored.bytes))
                .map(|copy| NewestCopy::Newer(Box::new(copy)))
                .map_err(|error| error.add_context(key));
        }
        // The owner deletes a copy once it has written a newer one.
        if missing_key.replace(key.clone()).as_ref() == Some(&key) {
            return Err(format_error!(Corrupt, "{key} is listed, but missing"));
        }
    }
}

pub(crate) fn create_older_head_error(copy: &Head) -> Error {
    format_error!(
        Corrupt,
        "{} is older than {}; overwrite it with that copy, which gives up any writes that only the head has, or give up the copy's writes by deleting every object under {}",
        layout::format_head_key(copy.shard),
        layout::format_head_copy_key(copy.shard, copy.swap_count),
        layout::format_head_copy_prefix(copy.shard)
    )
}

/// Replaces the head, if it still is `head` with `etag`, by a newer copy. Returns whether there is such a copy.
/// Fails unless that copy is known to descend from `head`, or if every node must first restart.
pub(crate) async fn repair_head(node: &Node, head: &Head, etag: Option<&ETag>) -> Result<bool> {
    let Some(etag) = etag else { return Ok(false) };
    let mut copy = match compare_with_copies(&node.store, head).await? {
        NewestCopy::OlderOrMissing => return check_uncopied_head(node, head, etag).await.map(|()| false),
        NewestCopy::Recent => return Ok(false),
        NewestCopy::Newer(copy) => copy,
    };
    let served_epoch = node.membership.get_state().shard_epochs.get(&head.shard).copied();
    let is_unupgraded = head.pre_upgrade_epoch == head.epoch && served_epoch <= Some(copy.pre_upgrade_epoch);
    if is_unupgraded || head.pre_upgrade_epoch > copy.pre_upgrade_epoch {
        return Err(create_older_head_error(&copy));
    }
    copy.swap_count += SKIPPED_SWAP_COUNT;
    if let SwapOutcome::Swapped(_) = node.swap_head(head.shard, Some(etag), copy.encode()?).await {
        tracing::warn!(shard = %head.shard, "repaired a head whose swap count was below its newest copy's");
    }
    Ok(true)
}
