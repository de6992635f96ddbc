//! The id directories of each shard, as its owner last listed them.
//!
//! Invariant: a list of any age is correct, since a directory and its segments are immutable.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_cache::{BoundedCache, create_cache};
use dunlin_core::{ChunkRange, IdDirectory, MonotonicTime, SegmentId, ShardId};
use dunlin_protocol::{CheckDirectoryRequest, ListDirectoriesRequest, ObjectId};
use tokio::sync::Semaphore;

use crate::SearcherConfig;
use crate::peers::Peers;

/// The owner has just answered the search's view check, so only a failure takes longer.
const LIST_TIMEOUT: Duration = Duration::from_secs(2);
/// A list is used without asking its owner for this fraction of the view lease, during which its objects exist.
const LIST_LIFETIME_DIVISOR: u32 = 30;

pub(crate) type DirectoryList = Arc<BTreeMap<SegmentId, (ObjectId, Arc<IdDirectory>)>>;

pub(crate) struct DirectoryLists {
    peers: Arc<Peers>,
    /// Each has the time of its request.
    lists: BoundedCache<ShardId, (MonotonicTime, DirectoryList)>,
    list_lifetime: Duration,
    /// Bounds the reports of failures in progress.
    report_permits: Arc<Semaphore>,
}

fn measure_directory(directory: &IdDirectory) -> usize {
    size_of::<IdDirectory>() + size_of_val(&directory.segments[..]) + size_of_val(&directory.long_chunks[..])
}

impl DirectoryLists {
    pub(crate) fn new(peers: Arc<Peers>, config: &SearcherConfig) -> Self {
        let lists = create_cache(config.view_cache_bytes / 2, |(_, list): &(_, DirectoryList)| {
            list.values().map(|(_, directory)| measure_directory(directory)).sum()
        });
        let list_lifetime = config.view_lease / LIST_LIFETIME_DIVISOR;
        Self { peers, lists, list_lifetime, report_permits: Arc::new(Semaphore::new(16)) }
    }

    /// Has the owner check `chunk` of the directory `id`, without waiting for it.
    pub(crate) fn report_directory_failure(&self, id: SegmentId, chunk: ChunkRange) {
        let Ok(permit) = self.report_permits.clone().try_acquire_owned() else { return };
        let (peers, deadline) =
            (self.peers.clone(), self.peers.environment.get_monotonic_time() + LIST_TIMEOUT);
        self.peers.environment.spawn_task(async move {
            let _ = peers
                .membership
                .call_shard_owner(id.shard, &CheckDirectoryRequest { id, chunk }, deadline)
                .await;
            drop(permit);
        });
    }

    /// Without an answer of the owner, returns the cached list or an empty one.
    pub(crate) async fn list_directories(&self, shard: ShardId, deadline: MonotonicTime) -> DirectoryList {
        let (now, cached) = (self.peers.environment.get_monotonic_time(), self.lists.get(&shard));
        let mut list = match cached {
            Some((time, list)) if now - time < self.list_lifetime => return list,
            cached => cached.map(|(_, list)| list).unwrap_or_default(),
        };
        let request = ListDirectoriesRequest { shard, known_ids: list.keys().copied().collect() };
        let call = self.peers.membership.call_shard_owner(shard, &request, deadline.min(now + LIST_TIMEOUT));
        if let Ok(response) = call.await {
            let directories = Arc::make_mut(&mut list);
            response.removed_ids.iter().for_each(|id| drop(directories.remove(id)));
            directories.extend(response.added.into_iter().map(|entry| (entry.1.id, entry)));
        }
        self.lists.insert(shard, (now, list.clone()));
        list
    }
}
