//! Bounds the memory of the first values of a node's indexes, with a share for each tenant.
//!
//! Invariants: a table of up to `UNCHARGED_BYTES` depends on no other index. No limit removes a listed path. So a takeover may exceed
//! the capacity, and larger tables then stop growing.

use std::sync::{Arc, Weak};

use dunlin_core::{HashMap, MemoryBudget, MemoryReservation};
use dunlin_schema::{FieldKinds, PathKind};
use parking_lot::Mutex;

/// About 100 paths. A key's `max_indexes` bounds their sum.
pub(crate) const UNCHARGED_BYTES: usize = 4 << 10;
/// With 8 shards, this keeps a tenant's tables on one of them far below the limit of a message.
const MAX_CAPACITY_BYTES: usize = 1 << 30;

pub(crate) struct TableCharge {
    /// Tables with equal paths share them.
    paths: Arc<MemoryReservation>,
    /// Any row may change the kinds, so each index pays for its own copy in advance.
    _kinds: MemoryReservation,
}

pub(crate) struct TableBudget {
    budget: Arc<MemoryBudget>,
    /// By the version of the paths.
    charges: Mutex<HashMap<u64, Weak<MemoryReservation>>>,
}

impl TableBudget {
    pub(crate) fn new(node_budget: &MemoryBudget) -> Arc<Self> {
        let capacity = (node_budget.get_capacity() / 2).min(MAX_CAPACITY_BYTES);
        Arc::new(Self { budget: MemoryBudget::new(capacity), charges: Mutex::default() })
    }

    /// The largest [`FieldKinds::count_path_bytes`] of a table that replaces `current`.
    pub(crate) fn compute_limit(&self, tenant: u64, current: &FieldKinds) -> usize {
        let tenant_bytes = self.budget.get_tenant_bytes(tenant);
        let other_bytes = self.budget.get_reserved_bytes().saturating_sub(tenant_bytes);
        let share = self.budget.get_capacity().saturating_sub(other_bytes) / 2;
        current.count_path_bytes().max(UNCHARGED_BYTES) + share.saturating_sub(tenant_bytes)
    }

    /// Removing a shared path copies the others, which a tenant far past its share may not do.
    pub(crate) fn allows_removal(&self, tenant: u64, charge: &TableCharge) -> bool {
        Arc::strong_count(&charge.paths) == 1
            || self.budget.get_tenant_bytes(tenant) <= self.budget.get_capacity()
    }

    pub(crate) fn charge_table(&self, tenant: u64, kinds: &FieldKinds) -> Option<Box<TableCharge>> {
        let byte_count = kinds.count_path_bytes().checked_sub(UNCHARGED_BYTES)?;
        let kind_bytes = byte_count.min(kinds.count_paths() * size_of::<PathKind>());
        let reserve_bytes = |byte_count| {
            let reservation = self.budget.create_reservation(tenant);
            reservation.force_resize(byte_count);
            reservation
        };
        let mut charges = self.charges.lock();
        if charges.len() == charges.capacity() {
            charges.retain(|_, charge| charge.strong_count() > 0);
        }
        let entry = charges.entry(kinds.get_path_version()).or_default();
        let paths = entry.upgrade().unwrap_or_else(|| Arc::new(reserve_bytes(byte_count - kind_bytes)));
        *entry = Arc::downgrade(&paths);
        Some(Box::new(TableCharge { paths, _kinds: reserve_bytes(kind_bytes) }))
    }
}
