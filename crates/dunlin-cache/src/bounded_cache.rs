//! A cache bounded by the weights of its values, with the same behaviour on every machine.

use std::hash::Hash;

use foldhash::fast::FixedState;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};

/// The key, the table slot and the allocation headers of an entry.
const ENTRY_OVERHEAD_BYTES: u64 = 128;

/// Weighs an entry with a function that returns the bytes that its value holds on the heap.
#[derive(Clone)]
pub struct MemoryWeighter<V>(fn(&V) -> usize);

impl<K, V> Weighter<K, V> for MemoryWeighter<V> {
    fn weight(&self, _: &K, value: &V) -> u64 {
        self.0(value) as u64 + ENTRY_OVERHEAD_BYTES
    }
}

pub type BoundedCache<K, V> = Cache<K, V, MemoryWeighter<V>, FixedState>;

pub fn create_cache<K: Eq + Hash, V: Clone>(
    capacity_bytes: u64,
    get_heap_size: fn(&V) -> usize,
) -> BoundedCache<K, V> {
    // An entry must fit in one shard, and the library's default shard count depends on the machine.
    let shard_count = 1 << (capacity_bytes >> 24).clamp(1, 8).ilog2();
    let options = OptionsBuilder::new().shards(shard_count).weight_capacity(capacity_bytes).build();
    let options = options.expect("weight_capacity is set");
    Cache::with_options(
        options,
        MemoryWeighter(get_heap_size),
        FixedState::default(),
        DefaultLifecycle::default(),
    )
}
