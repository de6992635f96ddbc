//! Chooses the prefixes of a new stream. A takeover needs both, so they avoid a store of `--store` that is down or
//! refuses uploads.

use std::time::Duration;

use dunlin_core::{Environment, StreamId};
use dunlin_store::{KeySelection, Store, layout};

/// A store is down once it has answered no request for this long.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(2);

/// The index of the store that holds the whole log prefix at `prefix_index`. `None` for the store that holds `meta/`,
/// without which no shard can be taken over anyway.
pub(crate) fn find_avoidable_store(store: &Store, prefix_index: u64) -> Option<usize> {
    let prefix = &layout::list_log_prefixes()[prefix_index as usize];
    match store.get_backend().locate_endpoints(KeySelection::Prefix(prefix))[..] {
        [index] if index != store.get_record_store_index() => Some(index),
        _ => None,
    }
}

fn is_store_down(store: &Store, prefix_index: u64) -> bool {
    find_avoidable_store(store, prefix_index)
        .is_some_and(|index| store.get_store_silence_duration(index) >= MIN_OUTAGE_DURATION)
}

/// False while the store of a stripe is down. Sealing the other would only end a writer that may still release its shards.
pub fn is_stream_reachable(store: &Store, stream: StreamId) -> bool {
    !layout::list_log_prefix_indexes(stream).into_iter().any(|index| is_store_down(store, index))
}

/// `failed_store_indexes` starts with the latest failure. As many of them as possible are avoided, in that order.
/// The prefixes at `slow_indexes` are never used, and those at `failing_indexes` only if there is no other choice.
pub(crate) fn generate_stream_id(
    environment: &Environment,
    store: &Store,
    slow_indexes: &[u64],
    failing_indexes: &[u64],
    failed_store_indexes: &[usize],
) -> StreamId {
    let random = environment.generate_random_u64();
    let is_fast = |index| !slow_indexes.contains(&index);
    let is_available = |index| !failing_indexes.contains(&index) && !is_store_down(store, index);
    let choose_id = |avoided_count: usize| {
        let is_writable = |index| {
            find_avoidable_store(store, index)
                .is_none_or(|index| !failed_store_indexes[..avoided_count].contains(&index))
        };
        layout::choose_stream_id(random, |index| is_fast(index) && is_available(index) && is_writable(index))
    };
    (0..=failed_store_indexes.len())
        .rev()
        .find_map(choose_id)
        .or_else(|| layout::choose_stream_id(random, is_fast))
        .unwrap_or_else(|| layout::create_stream_id(random))
}
