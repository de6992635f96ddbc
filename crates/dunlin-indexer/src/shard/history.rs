//! A shard's history: the manifest pages that hold only old segments and objects. A takeover does not wait for
//! them, so its duration does not depend on their number. `journal/metadata-scale.md` has the measurements.
//!
//! Invariant: until the history is loaded, the shard only takes writes with generated ids, and serves views that
//! start after the history's end. Other views, look-ups by id, deletes of stored rows and lease renewals wait.
//! Commits, merges and maintenance have not started.

use std::sync::{Arc, OnceLock};

use dunlin_core::{
    CpuPriority, Error, HashMap, HashSet, IndexUuid, Result, TaskGuard, Timestamp, format_error,
};
use dunlin_protocol::ObjectId;
use dunlin_store::ETag;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::id_hashes::IdPrefetch;
use super::{Committer, Shard};
use crate::format::head::Head;
use crate::format::manifest::{Manifest, PageCache, fetch_pages};
use crate::node::{Node, create_not_owner_error};
use crate::state::index::LiveSegment;
use crate::state::objects::ObjectTable;
use crate::warming::prefetch_id_hashes;

/// A running load of the whole manifest. Dropping it ends the load.
pub(crate) struct HistoryLoad {
    /// No segment of the history has a later row.
    end_time: Timestamp,
    receiver: oneshot::Receiver<Result<LoadedHistory>>,
    _task: TaskGuard,
}

struct LoadedHistory {
    manifest: Manifest,
    segments_by_index: HashMap<IndexUuid, Vec<LiveSegment>>,
    id_prefetch: Option<IdPrefetch>,
}

/// What a shard has only once its history is loaded.
pub(crate) struct History {
    pub objects: Mutex<ObjectTable>,
}

/// Only [`Shard::wait_for_history`] reads it.
#[derive(Default)]
pub(super) struct HistoryCell(OnceLock<Arc<History>>);

/// What a successful claim leaves to the ownership.
pub(crate) struct ClaimedHead {
    /// The ownership's first head, and its ETag.
    pub head: Head,
    pub etag: ETag,
    /// Lacks the history, if there is one.
    pub manifest: Manifest,
    pub history: Option<HistoryLoad>,
}

/// Returns `head` without the pages of its history, and those pages with their end times.
pub(crate) fn split_history(node: &Node, head: &Head) -> (Head, HashMap<ObjectId, Timestamp>) {
    let start_time = i64::try_from(node.config.history_age.as_nanos())
        .map_or(Timestamp::MIN, |age| node.clock.get_arrival_time().saturating_sub(age));
    let is_damaged = node.damaged_histories.lock().contains(&head.shard);
    let history_pages: HashMap<_, _> = head
        .page_end_times
        .iter()
        .copied()
        .filter(|&(_, end_time)| end_time < start_time && !is_damaged)
        .collect();
    let mut recent_head = head.clone();
    recent_head.pages.retain(|page| !history_pages.contains_key(page));
    (recent_head, history_pages)
}

impl HistoryLoad {
    /// `None` if `history_pages` is empty. `cached_pages` holds any of the pages of `head`.
    pub(crate) fn start(
        node: &Arc<Node>,
        head: &Head,
        history_pages: HashMap<ObjectId, Timestamp>,
        cached_pages: &PageCache,
    ) -> Option<Self> {
        let end_time = history_pages.values().copied().max()?;
        let load = load_history(
            node.clone(),
            head.clone(),
            history_pages.into_keys().collect(),
            cached_pages.clone(),
        );
        let (sender, receiver) = oneshot::channel();
        let _task = node.environment.spawn_guarded_task(async move { drop(sender.send(load.await)) });
        Some(Self { end_time, receiver, _task })
    }
}

async fn load_history(
    node: Arc<Node>,
    head: Head,
    history_pages: HashSet<ObjectId>,
    mut cached_pages: PageCache,
) -> Result<LoadedHistory> {
    let mut may_repeat_read = true;
    loop {
        let attempt = async {
            fetch_pages(&node.store, &head, &mut cached_pages).await?;
            decode_history(&node, head.clone(), history_pages.clone(), std::mem::take(&mut cached_pages))
                .await
        };
        match attempt.await {
            // A page may have been damaged in transit.
            Err(error) if error.kind.is_transient() || std::mem::take(&mut may_repeat_read) => {
                node.wait_before_retry(&format!("loading the history of shard {}", head.shard), &error).await
            }
            result => return result,
        }
    }
}

async fn decode_history(
    node: &Arc<Node>,
    head: Head,
    history_pages: HashSet<ObjectId>,
    pages: PageCache,
) -> Result<LoadedHistory> {
    let needs_replay = !head.streams.is_empty();
    let job = move || {
        let manifest = Manifest::decode(&head, &pages)?;
        let mut segments_by_index = HashMap::<_, Vec<_>>::default();
        for segment in manifest.list_page_segments(&history_pages) {
            segments_by_index.entry(segment.index).or_default().push(LiveSegment::new(segment.clone(), None));
        }
        Ok::<_, Error>(LoadedHistory { manifest, segments_by_index, id_prefetch: None })
    };
    let _permit = node.builds.acquire_background_permits(0).await;
    let mut history = node.environment.run_on_cpu_pool(CpuPriority::Foreground, job).await??;
    history.id_prefetch = needs_replay.then(|| prefetch_id_hashes(node, &history.manifest, None));
    Ok(history)
}

impl Shard {
    /// Completes the state and the object table. After an error the stream must end.
    pub(super) async fn install_history(&self, claim: ClaimedHead) -> Result<Committer> {
        let ClaimedHead { head, etag, manifest, history } = claim;
        let (node, config, serving_time) = (&self.node, self.node.config.clone(), self.serving_time);
        let create_tables = move |manifest| {
            let objects = ObjectTable::load(&manifest, &head, &config, serving_time);
            let history = Arc::new(History { objects: Mutex::new(objects) });
            Committer::new(manifest, &head, etag, history.clone()).map(|committer| (committer, history))
        };
        let ((committer, history), segments_by_index) = match history {
            None => {
                node.damaged_histories.lock().remove(&self.id);
                (create_tables(manifest)?, HashMap::default())
            }
            Some(HistoryLoad { end_time, receiver, _task }) => {
                drop(manifest);
                self.views.lock().history_end = Some(end_time);
                let result =
                    receiver.await.map_err(|_| format_error!(Unavailable, "the indexer has stopped"))?;
                // A shard that cannot commit would fill the memory that all shards share for their writes.
                let history = result.inspect_err(|_| _ = node.damaged_histories.lock().insert(self.id))?;
                let LoadedHistory { manifest, segments_by_index, id_prefetch } = history;
                if id_prefetch.is_some() {
                    *self.id_loader.prefetch.lock() = id_prefetch;
                }
                let job = move || create_tables(manifest);
                (node.environment.run_on_cpu_pool(CpuPriority::Foreground, job).await??, segments_by_index)
            }
        };
        let _ = self.history.0.set(history);
        self.state.lock().add_history(segments_by_index);
        self.progress_signal.notify_waiters();
        Ok(committer)
    }

    pub(crate) fn has_history(&self) -> bool {
        self.views.lock().history_end.is_none()
    }

    /// Fails if the ownership ends first.
    pub(super) async fn wait_for_history(&self) -> Result<&History> {
        self.wait_until(|| self.has_history() && self.history.0.get().is_some()).await?;
        self.history.0.get().map(Arc::as_ref).ok_or_else(|| create_not_owner_error(self.id))
    }
}
