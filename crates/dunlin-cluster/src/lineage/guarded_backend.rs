//! Keeps an indexer from using a bucket that may have been replaced while it was paused or the store was down.
//!
//! A log upload succeeds in any bucket, and a restored head may refer to objects that the indexer is about to delete.
//! Invariant: after such an interruption no request is sent, and no response is delivered, until a later read of the
//! leader record has confirmed the [`Lineage`]. Reads are sent during a mere stall, and only their responses wait.
//! A stall begins with its silence, so a read from before its detection can end it. While the store responds, the guard
//! adds no request. If only one of several stores
//! was down, that holds for the requests to that store, so the log outlasts an outage of the record's store.
//! Any of several stores may have been moved meanwhile, so its requests also wait for [`StoreGenerations`].

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_core::{Environment, MonotonicTime};
use dunlin_store::layout::COORDINATOR_KEY;
use dunlin_store::{
    BackendError, BackendResult, ETag, InterruptionKind, KeySelection, ListPage, PutCondition, StoreAccess,
    StoreBackend, StoreGenerations, StoredObject,
};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Lineage;
use crate::leader_record::RecordVersion;

/// An indexer probes its log every 200 ms, so it was paused if no request has started or ended for this long.
const MIN_PAUSE_DURATION: Duration = Duration::from_millis(700);
/// Every store was down if none has responded for this long.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(2);
/// After this silence the record is read in advance, so that a store that has become slow is confirmed a read sooner.
const EARLY_READ_DELAY: Duration = Duration::from_millis(500);
/// A longer outage of every store may include a move: a copy, an election timeout on it, and an indexer's start.
const MAX_STALL_DURATION: Duration = Duration::from_secs(6);
/// There is no leader if the node has learned of no renewal of the record for this long.
const MIN_LEADERLESS_DURATION: Duration = Duration::from_millis(2_500);
/// One store was down if it has not responded for this long and a connection to it has failed, as when it restarts.
const MIN_DISCONNECTION_DURATION: Duration = Duration::from_millis(300);
/// Reads of the record overlap, so that a stalled one delays nothing for long.
const READ_INTERVAL: Duration = Duration::from_millis(100);

struct GuardedBackend {
    environment: Environment,
    backend: Arc<dyn StoreBackend>,
    lineage: Lineage,
    generations: Arc<StoreGenerations>,
    state: Mutex<GuardState>,
    read_ended: Notify,
}

#[derive(Default)]
struct GuardState {
    /// When a request last started, ended or was checked while it waited.
    activity_time: MonotonicTime,
    response_time: MonotonicTime,
    /// When an interruption was detected, until a read that started no earlier confirms the lineage.
    interruption_time: Option<MonotonicTime>,
    /// The last response before that.
    silence_start_time: MonotonicTime,
    /// The highest kind that this interruption included.
    interruption_kind: InterruptionKind,
    /// The known version of the record at the last request, and when that changed.
    record_version: (Option<RecordVersion>, MonotonicTime),
    /// By index in `--store`.
    stores: BTreeMap<usize, StoreState>,
    next_read_time: MonotonicTime,
    /// The failure of the last read, which the waiting requests share.
    read_error: Option<BackendError>,
}

#[derive(Default)]
struct StoreState {
    response_time: MonotonicTime,
    /// As `GuardState::interruption_time`, for the requests to this store alone.
    interruption_time: Option<MonotonicTime>,
    /// The last response before that.
    silence_start_time: MonotonicTime,
}

impl GuardState {
    fn record_activity(&mut self, now: MonotonicTime) {
        use InterruptionKind::{BriefPause, LongOutage, Pause};
        let is_pause = now - std::mem::replace(&mut self.activity_time, now) > MIN_PAUSE_DURATION;
        if is_pause {
            self.interruption_time = Some(now);
        } else if now - self.response_time > MIN_OUTAGE_DURATION && self.interruption_time.is_none() {
            (self.interruption_time, self.silence_start_time) = (Some(now), self.response_time);
        }
        let has_pause = is_pause || matches!(self.interruption_kind, BriefPause | Pause);
        let is_long = now - self.response_time > MAX_STALL_DURATION || self.interruption_kind >= LongOutage;
        self.interruption_kind = match (has_pause, is_long) {
            (true, true) => Pause,
            (true, false) => BriefPause,
            (false, true) => LongOutage,
            (false, false) => self.interruption_kind,
        };
    }

    /// The kind of a brief silence that began at `start_time`.
    fn classify_stall(&self, start_time: MonotonicTime) -> InterruptionKind {
        match start_time - self.record_version.1 > MIN_LEADERLESS_DURATION {
            true => InterruptionKind::LeaderlessStall,
            false => InterruptionKind::Stall,
        }
    }

    fn record_response(&mut self, now: MonotonicTime, store_indexes: &[usize]) {
        self.response_time = now;
        store_indexes.iter().for_each(|&index| self.stores.entry(index).or_default().response_time = now);
    }

    fn record_disconnection(&mut self, now: MonotonicTime, store_index: usize) {
        let store = self.stores.entry(store_index).or_default();
        if now - store.response_time > MIN_DISCONNECTION_DURATION && store.interruption_time.is_none() {
            (store.interruption_time, store.silence_start_time) = (Some(now), store.response_time);
        }
    }

    fn is_interrupted(&self, store_indexes: &[usize]) -> bool {
        let mut stores = store_indexes.iter().filter_map(|index| self.stores.get(index));
        self.interruption_time.is_some() || stores.any(|store| store.interruption_time.is_some())
    }

    /// Ends the interruptions that were detected no later than `end_time`.
    fn end_interruptions(&mut self, end_time: MonotonicTime, generations: &StoreGenerations) {
        if self.interruption_time.take_if(|time| *time <= end_time).is_some() {
            generations.record_interruption_of_all_stores(
                match std::mem::take(&mut self.interruption_kind) {
                    InterruptionKind::Stall => self.classify_stall(self.silence_start_time),
                    kind => kind,
                },
            );
        }
        let mut silences = Vec::new();
        for (&index, store) in &mut self.stores {
            if store.interruption_time.take_if(|time| *time <= end_time).is_some() {
                silences.push((index, store.silence_start_time));
            }
        }
        for (index, start_time) in silences {
            let is_long = end_time - start_time > MAX_STALL_DURATION;
            let kind = if is_long { InterruptionKind::LongOutage } else { self.classify_stall(start_time) };
            generations.record_interruption(index, kind);
        }
    }
}

impl Lineage {
    /// Wraps the backend of an indexer. Any other role is idle too often, and acknowledges no write.
    pub fn guard_backend(
        &self,
        environment: &Environment,
        backend: Arc<dyn StoreBackend>,
        generations: Arc<StoreGenerations>,
    ) -> Arc<dyn StoreBackend> {
        Arc::new(GuardedBackend {
            environment: environment.clone(),
            backend,
            lineage: self.clone(),
            generations,
            state: Mutex::default(),
            read_ended: Notify::new(),
        })
    }
}

impl GuardedBackend {
    async fn run_request<T>(
        &self,
        keys: KeySelection<'_>,
        access: StoreAccess,
        request: impl Future<Output = BackendResult<T>>,
    ) -> BackendResult<T> {
        let mut early_read = self.start_early_read();
        let mut request = std::pin::pin!(self.run_guarded_request(keys, access, request));
        if let Some(early_read) = &mut early_read {
            tokio::select! {
                biased;
                result = &mut request => return result,
                () = early_read => {}
            }
        }
        request.await
    }

    /// Returns a read of the record if the store is silent, but not yet for `MIN_OUTAGE_DURATION`. It has an effect only
    /// if that silence has become a stall by its end.
    fn start_early_read(&self) -> Option<BoxFuture<'_, ()>> {
        let (mut state, start_time) = (self.state.lock(), self.environment.get_monotonic_time());
        let silence = start_time - state.response_time;
        if !(EARLY_READ_DELAY..MIN_OUTAGE_DURATION).contains(&silence) || start_time < state.next_read_time {
            return None;
        }
        state.next_read_time = start_time + READ_INTERVAL;
        Some(Box::pin(async move {
            let result = self.check_record().await;
            let (mut state, now) = (self.state.lock(), self.environment.get_monotonic_time());
            state.record_activity(now);
            let is_stall =
                state.interruption_time.is_some() && state.interruption_kind == InterruptionKind::Stall;
            if result.is_ok() && is_stall && start_time > state.silence_start_time {
                state.interruption_time = Some(start_time);
                self.record_read(&mut state, start_time, result);
            }
        }))
    }

    async fn run_guarded_request<T>(
        &self,
        keys: KeySelection<'_>,
        access: StoreAccess,
        request: impl Future<Output = BackendResult<T>>,
    ) -> BackendResult<T> {
        let store_indexes = self.backend.locate_endpoints(keys);
        let send_request = async {
            let result = request.await;
            let is_response =
                matches!(result, Ok(_) | Err(BackendError::NotFound | BackendError::PreconditionFailed));
            let (mut state, now) = (self.state.lock(), self.environment.get_monotonic_time());
            state.record_activity(now);
            match (&result, &store_indexes[..]) {
                // The failure of a request to several stores does not tell which one is down.
                (Err(BackendError::Unreachable(_)), &[index]) => state.record_disconnection(now, index),
                _ if is_response => state.record_response(now, &store_indexes),
                _ => {}
            }
            Ok((result, is_response))
        };
        let permission = self.wait_for_access(&store_indexes, access);
        let (result, is_response) = if access == StoreAccess::Read && self.is_only_stalled(&store_indexes) {
            Box::pin(futures::future::try_join(permission, send_request)).await?.1
        } else {
            permission.await?;
            send_request.await?
        };
        while is_response && self.wait_for_access(&store_indexes, access).await.is_err() {}
        result
    }

    /// Reads are then sent at once. Otherwise a slow store would be silent, and so interrupted again, after each confirmation.
    fn is_only_stalled(&self, store_indexes: &[usize]) -> bool {
        let is_stalled = {
            let state = self.state.lock();
            state.interruption_time.is_some() && state.interruption_kind == InterruptionKind::Stall
        };
        is_stalled
            && self.lineage.get_divergence().is_none()
            && store_indexes.iter().all(|&index| self.generations.get_access(index).0 >= StoreAccess::Read)
    }

    /// Fails if a read of the record does, or a request for the generation of one of the stores.
    async fn wait_for_access(&self, store_indexes: &[usize], access: StoreAccess) -> BackendResult<()> {
        let mut has_waited = false;
        loop {
            self.wait_for_confirmation(store_indexes).await?;
            let mut accesses = store_indexes.iter().map(|&index| self.generations.get_access(index));
            match accesses.find(|(granted_access, _)| *granted_access < access) {
                None => return Ok(()),
                Some((_, Some(error))) if has_waited => return Err(BackendError::Unreachable(error.message)),
                Some(_) => self.environment.sleep(READ_INTERVAL).await,
            }
            has_waited = true;
        }
    }

    /// Fails if a read of the record does.
    async fn wait_for_confirmation(&self, store_indexes: &[usize]) -> BackendResult<()> {
        loop {
            let read_ended = self.read_ended.notified();
            let now = self.environment.get_monotonic_time();
            let is_read_due = {
                let mut state = self.state.lock();
                state.response_time = state.response_time.max(self.generations.get_response_time());
                state.record_activity(now);
                let known_version = self.lineage.get_known_version();
                if state.record_version.0 != known_version {
                    state.record_version = (known_version, now);
                }
                if known_version.is_none() {
                    state.end_interruptions(now, &self.generations);
                    state.record_response(now, store_indexes);
                } else if self.lineage.get_divergence().is_some() {
                    state.interruption_time = Some(now);
                }
                if !state.is_interrupted(store_indexes) {
                    return Ok(());
                }
                let is_read_due = now >= state.next_read_time;
                if is_read_due {
                    state.next_read_time = now + READ_INTERVAL;
                }
                is_read_due
            };
            let has_read_ended = if is_read_due {
                tokio::select! {
                    biased;
                    () = read_ended => {}
                    () = Box::pin(self.confirm_lineage(now)) => {}
                }
                true
            } else {
                self.environment.run_with_timeout(READ_INTERVAL, read_ended).await.is_some()
            };
            if has_read_ended && let Some(error) = self.state.lock().read_error.clone() {
                return Err(error);
            }
        }
    }

    async fn check_record(&self) -> BackendResult<()> {
        let known_version = self.lineage.get_known_version();
        let object = match self.backend.get_object(COORDINATOR_KEY, None).await {
            Err(BackendError::NotFound) => Ok(None),
            result => result.map(Some),
        };
        object.and_then(|object| {
            let result = self.lineage.check_object(known_version, object);
            result.map(drop).map_err(|error| BackendError::Unreachable(error.message))
        })
    }

    async fn confirm_lineage(&self, start_time: MonotonicTime) {
        let result = self.check_record().await;
        self.record_read(&mut self.state.lock(), start_time, result);
    }

    fn record_read(&self, state: &mut GuardState, start_time: MonotonicTime, result: BackendResult<()>) {
        let now = self.environment.get_monotonic_time();
        state.record_activity(now);
        state.read_error = result.err();
        if state.read_error.is_none() {
            state.end_interruptions(start_time, &self.generations);
            state.record_response(now, &self.backend.locate_endpoints(KeySelection::Key(COORDINATOR_KEY)));
        }
        self.read_ended.notify_waiters();
    }
}

#[async_trait]
impl StoreBackend for GuardedBackend {
    async fn get_object(&self, key: &str, range: Option<Range<u64>>) -> BackendResult<StoredObject> {
        let request = self.backend.get_object(key, range);
        if key == COORDINATOR_KEY {
            request.await
        } else {
            self.run_request(KeySelection::Key(key), StoreAccess::Read, request).await
        }
    }

    async fn put_object(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> BackendResult<ETag> {
        self.run_request(
            KeySelection::Key(key),
            StoreAccess::Write,
            self.backend.put_object(key, body, condition),
        )
        .await
    }

    async fn list_page(&self, prefix: &str, start_after: Option<&str>) -> BackendResult<ListPage> {
        self.run_request(
            KeySelection::Prefix(prefix),
            StoreAccess::Read,
            self.backend.list_page(prefix, start_after),
        )
        .await
    }

    async fn delete_objects(&self, keys: &[String]) -> BackendResult<()> {
        self.run_request(KeySelection::Keys(keys), StoreAccess::Write, self.backend.delete_objects(keys))
            .await
    }

    /// Only the start-up checks use them.
    fn list_endpoints(&self) -> Vec<Arc<dyn StoreBackend>> {
        self.backend.list_endpoints()
    }

    fn locate_endpoints(&self, keys: KeySelection<'_>) -> Vec<usize> {
        self.backend.locate_endpoints(keys)
    }
}

#[cfg(test)]
mod tests {
    use super::InterruptionKind::*;
    use super::*;

    fn convert_seconds(seconds: f64) -> MonotonicTime {
        MonotonicTime(Duration::from_secs_f64(seconds))
    }

    #[test]
    fn classifies_an_interruption_by_its_pauses_and_its_whole_duration() {
        for (pause_seconds, silence_seconds, expected_kind) in
            [(0, 3, Stall), (3, 3, BriefPause), (0, 7, LongOutage), (3, 7, Pause), (7, 7, Pause)]
        {
            let mut state = GuardState::default();
            for step in 2 * pause_seconds..=2 * silence_seconds {
                state.record_activity(convert_seconds(f64::from(step) / 2.0));
            }
            assert!(state.interruption_time.is_some());
            assert_eq!(state.interruption_kind, expected_kind, "pause_seconds={pause_seconds}");
        }
    }

    #[test]
    fn stall_is_leaderless_only_if_renewals_ended_before_it() {
        let state = GuardState { record_version: (None, convert_seconds(10.0)), ..Default::default() };
        let kinds = [9.0, 11.0, 13.0].map(|seconds| state.classify_stall(convert_seconds(seconds)));
        assert_eq!(kinds, [Stall, Stall, LeaderlessStall]);
    }
}
