//! Detects that the bucket was restored, emptied or replaced under a running node.
//!
//! A node remembers the newest write of the leader record that it knows of, and a record lists the last write of each
//! earlier term. Invariant: once a record in the bucket does not descend from that write, every read of the record
//! fails. The node's caches and shards then belong to another history of the bucket, so the process must restart.

mod guarded_backend;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use dunlin_core::codec::RecordFormat;
use dunlin_core::{Error, Result, format_error};
use dunlin_store::layout::{self, COORDINATOR_KEY};
use dunlin_store::{CreateOutcome, ETag, ReadOptions, Store, StoredObject, SwapOutcome};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::leader_record::{LeaderRecord, RecordVersion};

const RESTART_MARKER_FORMAT: RecordFormat =
    RecordFormat { name: "restart marker", magic: *b"DLRS", version: 1 };

/// As [`Lineage::restart_history`], for a process that is no node. It does not upgrade the record, and leaves a missing
/// or damaged one as it is, since no node can follow that.
pub async fn restart_all_nodes(store: &Store) -> Result<()> {
    let mut current = store.get_object(COORDINATOR_KEY).await?;
    while let Some(stored) = current
        && let Some(record) = LeaderRecord::encode_restart(&stored.bytes)?
    {
        current = match store.compare_and_swap(COORDINATOR_KEY, Some(stored.etag), record).await? {
            SwapOutcome::Swapped(_) => None,
            SwapOutcome::Conflict(current) => current,
        };
    }
    Ok(())
}

/// Clones share their state. A node has one.
#[derive(Clone, Debug, Default)]
pub struct Lineage(Arc<SharedState>);

#[derive(Debug, Default)]
struct SharedState {
    /// `None` until the node follows a leader.
    known_version: Mutex<Option<RecordVersion>>,
    divergence: Mutex<Option<Error>>,
    diverged: Notify,
    /// Whether a proof has shown that this node shares the leader record's store with a leader, but not every other
    /// store, and none has succeeded since. The node's copy then lacks that cluster's writes.
    has_copied_store: AtomicBool,
}

impl Lineage {
    pub(crate) fn get_known_version(&self) -> Option<RecordVersion> {
        *self.0.known_version.lock()
    }

    pub(crate) fn has_copied_store(&self) -> bool {
        self.0.has_copied_store.load(Ordering::Relaxed)
    }

    pub(crate) fn set_copied_store(&self, has_copied_store: bool) {
        self.0.has_copied_store.store(has_copied_store, Ordering::Relaxed);
    }

    /// The write that `version` denotes must have taken effect in this node's bucket.
    pub(crate) fn advance_version(&self, version: RecordVersion) {
        let mut known_version = self.0.known_version.lock();
        *known_version = known_version.max(Some(version));
    }

    /// Whether this node may follow the leader of `record`, which may be older than the known version.
    pub(crate) fn is_compatible(&self, record: &LeaderRecord) -> bool {
        self.get_known_version().is_none_or(|known| {
            record.descends_from(known) || (record.location.term, record.leader) == (known.term, known.leader)
        })
    }

    pub(crate) async fn read_record(&self, store: &Store) -> Result<Option<(LeaderRecord, ETag)>> {
        self.read_record_with_options(store, ReadOptions::default()).await
    }

    pub(crate) async fn read_record_with_options(
        &self,
        store: &Store,
        options: ReadOptions,
    ) -> Result<Option<(LeaderRecord, ETag)>> {
        let known_version = self.get_known_version();
        self.check_object(known_version, store.get_object_with_options(COORDINATOR_KEY, options).await?)
    }

    /// `known_version` is from before the read of `object` started, since the read may not reflect a later write.
    fn check_object(
        &self,
        known_version: Option<RecordVersion>,
        object: Option<StoredObject>,
    ) -> Result<Option<(LeaderRecord, ETag)>> {
        let decode_object = |object: StoredObject| Ok((LeaderRecord::decode(&object.bytes)?, object.etag));
        let current = object.map(decode_object).transpose()?;
        let Some(known_version) = known_version else { return Ok(current) };
        let record = current.as_ref().map(|(record, _)| record);
        let mut divergence = self.0.divergence.lock();
        match (&*divergence, record) {
            (Some(error), _) => Err(error.clone()),
            (None, Some(record)) if record.descends_from(known_version) => {
                self.advance_version(record.get_version());
                Ok(current)
            }
            (None, _) => {
                let found = record.map_or("no record".to_owned(), |record| record.get_version().to_string());
                let error = format_error!(
                    Unavailable,
                    "the bucket was restored, emptied or replaced: [{COORDINATOR_KEY}] holds {found}, \
                     which does not descend from {known_version}"
                );
                self.0.diverged.notify_waiters();
                Err(divergence.insert(error).clone())
            }
        }
    }

    /// Makes every running node diverge, by a record that descends from none. It is for a caller that has found some
    /// other object to be older than the cluster has seen. Returns the divergence, or a failure of the store.
    pub async fn restart_history(&self, store: &Store) -> Error {
        let replace_record = async {
            let (record, etag) = self
                .read_record(store)
                .await?
                .ok_or_else(|| format_error!(Unavailable, "[{COORDINATOR_KEY}] does not exist"))?;
            store.compare_and_swap(COORDINATOR_KEY, Some(etag), record.restart_history().encode()?).await?;
            self.read_record(store).await?;
            Ok(format_error!(Unavailable, "the leader renewed [{COORDINATOR_KEY}] during its replacement"))
        };
        replace_record.await.unwrap_or_else(|error| error)
    }

    /// Succeeds if the history has restarted since the first call of any node with `cause`. Otherwise it fails as
    /// [`Self::restart_history`] does. The caller's evidence of a loss outlasts the restart, so that first call stores the
    /// record's version, which tells later calls whether the restart has taken place.
    pub async fn restart_history_once(&self, store: &Store, cause: &str) -> Result<()> {
        let Some((record, _)) = self.read_record(store).await? else { return Ok(()) };
        let key = layout::format_restart_marker_key(cause);
        let marker = RESTART_MARKER_FORMAT.encode_record(&record.get_version())?;
        if let CreateOutcome::AlreadyExists(marker) = store.put_if_absent(&key, vec![marker.into()]).await? {
            let version =
                RESTART_MARKER_FORMAT.decode_record(&marker).map_err(|error| error.add_context(&key))?;
            // The marker may be newer than `record`.
            if self.read_record(store).await?.is_none_or(|(record, _)| record.has_restarted_since(version)) {
                return Ok(());
            }
        }
        tracing::error!(cause, "data that nodes may have cached was given up, so every node restarts");
        Err(self.restart_history(store).await)
    }

    /// Fails if this node has diverged from the record in `store`.
    pub async fn check_history(&self, store: &Store) -> Result<()> {
        self.read_record(store).await.map(drop)
    }

    /// Makes this node alone diverge. It is for a caller that has found one of its stores not to be the cluster's.
    pub fn record_divergence(&self, cause: Error) {
        self.0.divergence.lock().get_or_insert(cause);
        self.0.diverged.notify_waiters();
    }

    fn get_divergence(&self) -> Option<Error> {
        self.0.divergence.lock().clone()
    }

    /// Returns the cause once the bucket is known to have another history than this node.
    pub async fn wait_for_divergence(&self) -> Error {
        loop {
            let diverged = self.0.diverged.notified();
            if let Some(error) = self.get_divergence() {
                return error;
            }
            diverged.await;
        }
    }
}
