//! Holds the cells of all tenants within one memory limit. A cell is one plan's result, without hits, for a whole run.
//!
//! Invariant: only the tenant that holds the most bytes loses a cell, so a tenant below an equal share loses none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dunlin_core::HashMap;
use dunlin_query::PartialResult;
use parking_lot::Mutex;

/// The entries of a cell in `State`, with the unused capacity of its tables.
const ENTRY_OVERHEAD_BYTES: u64 = 256;
/// A cell may take this fraction of the capacity.
const MAX_CELL_DIVISOR: u64 = 64;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct CellKey {
    pub tenant: u64,
    /// Of the plan, and of each member's id and the sequence number of its last delete.
    pub hash: u128,
}

pub(crate) struct CellCache {
    capacity_bytes: u64,
    state: Mutex<State>,
}

struct Entry {
    cell: Arc<PartialResult>,
    byte_count: u64,
    access_number: u64,
}

#[derive(Default)]
struct State {
    entries: HashMap<CellKey, Entry>,
    /// By tenant and access number.
    access_order: BTreeMap<(u64, u64), CellKey>,
    access_count: u64,
    tenant_bytes: HashMap<u64, u64>,
    /// The byte count and the tenant of each entry in `tenant_bytes`.
    tenants_by_size: BTreeSet<(u64, u64)>,
    byte_count: u64,
}

impl State {
    fn add_tenant_bytes(&mut self, tenant: u64, added_bytes: i64) {
        let old_bytes = self.tenant_bytes.remove(&tenant).unwrap_or(0);
        self.tenants_by_size.remove(&(old_bytes, tenant));
        self.byte_count = self.byte_count.saturating_add_signed(added_bytes);
        if let new_bytes @ 1.. = old_bytes.saturating_add_signed(added_bytes) {
            self.tenant_bytes.insert(tenant, new_bytes);
            self.tenants_by_size.insert((new_bytes, tenant));
        }
    }

    fn remove_cell(&mut self, key: &CellKey) {
        if let Some(entry) = self.entries.remove(key) {
            self.access_order.remove(&(key.tenant, entry.access_number));
            self.add_tenant_bytes(key.tenant, -(entry.byte_count as i64));
        }
    }
}

impl CellCache {
    pub(crate) fn new(capacity_bytes: u64) -> Self {
        Self { capacity_bytes, state: Mutex::default() }
    }

    pub(crate) fn get_byte_count(&self) -> u64 {
        self.state.lock().byte_count
    }

    pub(crate) fn get_max_cell_bytes(&self) -> usize {
        (self.capacity_bytes / MAX_CELL_DIVISOR) as usize
    }

    pub(crate) fn get_cell(&self, key: &CellKey) -> Option<Arc<PartialResult>> {
        let State { entries, access_order, access_count, .. } = &mut *self.state.lock();
        let entry = entries.get_mut(key)?;
        *access_count += 1;
        access_order.remove(&(key.tenant, entry.access_number));
        access_order.insert((key.tenant, *access_count), *key);
        entry.access_number = *access_count;
        Some(entry.cell.clone())
    }

    pub(crate) fn insert_cell(&self, key: CellKey, cell: Arc<PartialResult>) {
        let byte_count = cell.get_memory_size() as u64 + ENTRY_OVERHEAD_BYTES;
        let state = &mut *self.state.lock();
        state.remove_cell(&key);
        if byte_count > self.get_max_cell_bytes() as u64 {
            return;
        }
        state.access_count += 1;
        state.access_order.insert((key.tenant, state.access_count), key);
        state.entries.insert(key, Entry { cell, byte_count, access_number: state.access_count });
        state.add_tenant_bytes(key.tenant, byte_count as i64);
        while state.byte_count > self.capacity_bytes
            && let Some(&(_, tenant)) = state.tenants_by_size.last()
            && let Some((_, &oldest_key)) = state.access_order.range((tenant, 0)..).next()
        {
            state.remove_cell(&oldest_key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changing_searches_evict_only_their_own_tenants_cells() {
        let cache = CellCache::new(1 << 20);
        let create_key = |tenant, hash| CellKey { tenant, hash };
        for (tenant, cell_count) in [(1, 300), (3, 300), (2, 20_000)] {
            for hash in 0..cell_count {
                cache.insert_cell(create_key(tenant, hash), Arc::default());
                assert!(cache.get_byte_count() <= 1 << 20);
            }
        }
        let has_cell = |tenant, hash| cache.get_cell(&create_key(tenant, hash)).is_some();
        assert!((0..300).all(|hash| has_cell(1, hash) && has_cell(3, hash)));
        assert!(has_cell(2, 19_999) && !has_cell(2, 0));
    }
}
