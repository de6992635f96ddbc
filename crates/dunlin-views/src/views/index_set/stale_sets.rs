//! The cached views of a set, for a search that allows stale results while a shard's owner gives none.
//!
//! Invariants: those of `views::stale`. A view that may lack matching rows is labelled as such too.

use std::sync::Arc;

use dunlin_core::{Error, Result};
use dunlin_protocol::{IndexMetadata, ViewRequirement};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};

use super::{CachedSet, IndexSet, SetCheck, SetKey, SetShard, VIEW_SPANS, ViewCache};

/// Completes, with the cause, when a search should stop waiting for a shard's owner. `None` never does.
type FallbackTimer<'a> = Option<Shared<BoxFuture<'a, Error>>>;

/// Fails if all `timers` complete before `attempt`.
pub(super) fn run_until_fallback<T>(
    timers: &[FallbackTimer<'_>],
    attempt: impl Future<Output = Result<T>>,
) -> impl Future<Output = Result<T>> {
    let timers: Option<Vec<_>> = timers.iter().cloned().collect();
    let Some(timers) = timers.filter(|timers| !timers.is_empty()) else { return attempt.left_future() };
    let race = async {
        tokio::select! {
            biased;
            result = attempt => result,
            mut causes = join_all(timers) => Err(causes.swap_remove(0)),
        }
    };
    Box::pin(race).right_future()
}

impl ViewCache {
    /// The newest cached view of `shard` that covers the time range and the session of the search of `indexes`.
    fn find_cached_set(
        &self,
        shard: &SetShard,
        indexes: &[Arc<IndexMetadata>],
        check: &SetCheck<'_>,
    ) -> Option<(SetKey, CachedSet)> {
        let (id, hash, span_number) = shard.key;
        let find_set = |number| {
            let key = (id, hash, number);
            Some((key, self.sets.sets.lock().get(&key)?.clone()))
        };
        let meets_search = |set: &CachedSet| {
            shard.positions.iter().zip(&set.view.parts).all(|(position, part)| {
                let index = &indexes[*position as usize];
                set.sequence >= check.session.get_index_sequence(id, index.uuid)
                    && part.metadata_version <= index.version
            })
        };
        (span_number..=VIEW_SPANS.len())
            .filter(|_| check.requirement == ViewRequirement::Available)
            .filter_map(find_set)
            .filter(|(_, set)| set.view.indexes == shard.indexes && set.view.start_time <= shard.start_time)
            .max_by_key(|(_, set)| (set.sequence, set.check_time))
            .filter(|(_, set)| meets_search(set))
    }

    /// Returns whether `shard` now has a cached view.
    pub(super) fn use_cached_set(
        &self,
        shard: &mut SetShard,
        indexes: &[Arc<IndexMetadata>],
        check: &SetCheck<'_>,
    ) -> bool {
        let Some((key, set)) = self.find_cached_set(shard, indexes, check) else { return false };
        let now = self.environment.get_monotonic_time();
        self.sets.sets.lock().entry(key).and_modify(|set| set.use_time = now);
        shard.may_lack_rows =
            set.condition.is_some_and(|condition| !condition.covers_condition(check.condition));
        (shard.view, shard.sequence) = (Some(set.view), set.sequence);
        (shard.stale_age, shard.is_fallback) = (Some(now - set.check_time), true);
        true
    }
}

impl IndexSet<'_> {
    /// An owner that answers an empty check is awaited, since its view has every matching row.
    pub(super) fn create_fallback_timer<'a>(
        &'a self,
        shard: &'a SetShard,
        check: &'a SetCheck<'_>,
    ) -> FallbackTimer<'a> {
        let (cache, id) = (self.cache, shard.key.0);
        let wait_for_silence = async move {
            loop {
                let (start_time, timeout) =
                    (cache.environment.get_monotonic_time(), cache.get_owner_timeout(id));
                cache.environment.sleep(timeout / 2).await;
                if cache.find_cached_set(shard, self.indexes, check).is_none() {
                    return std::future::pending().await;
                }
                if let Err(error) = cache.probe_shard(id, check, timeout / 2).await {
                    cache.checker.begin_outage(id, start_time, &error);
                    return error;
                }
            }
        };
        (check.requirement == ViewRequirement::Available).then(|| wait_for_silence.boxed().shared())
    }
}
