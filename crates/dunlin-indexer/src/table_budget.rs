//! Bounds the memory of the first values of a node's indexes, with a share for each tenant.
//!
//! Invariants: a table of up to `UNCHARGED_BYTES` depends on no other index. A takeover drops no kind, so it may exceed
//! the capacity, and larger tables then stop growing.

use std::sync::{Arc, Weak};

use dunlin_core::{HashMap, MemoryBudget, MemoryReservation};
use dunlin_schema::FieldKinds;
use parking_lot::Mutex;

/// About 100 paths. A key's `max_indexes` bounds their sum.
pub(crate) const UNCHARGED_BYTES: usize = 4 << 10;
/// With 8 shards, this keeps a tenant's tables on one of them far below the limit of a message.
const MAX_CAPACITY_BYTES: usize = 1 << 30;

/// Equal tables are one allocation, and share one charge.
pub(crate) type TableCharge = Option<Arc<MemoryReservation>>;

pub(crate) struct TableBudget {
    budget: Arc<MemoryBudget>,
    /// By the version of the table.
    charges: Mutex<HashMap<u64, Weak<MemoryReservation>>>,
}

impl TableBudget {
    pub(crate) fn new(node_budget: &MemoryBudget) -> Arc<Self> {
        let capacity = (node_budget.get_capacity() / 2).min(MAX_CAPACITY_BYTES);
        Arc::new(Self { budget: MemoryBudget::new(capacity), charges: Mutex::default() })
    }

    /// The largest [`FieldKinds::count_path_bytes`] of a table that replaces `current`, which has `charge`.
    pub(crate) fn compute_limit(&self, tenant: u64, current: &FieldKinds, charge: &TableCharge) -> usize {
        let tenant_bytes = self.budget.get_tenant_bytes(tenant);
        let other_bytes = self.budget.get_reserved_bytes().saturating_sub(tenant_bytes);
        let share = self.budget.get_capacity().saturating_sub(other_bytes) / 2;
        // Any change of a shared table allocates another, also one that adds no path.
        let is_shared = charge.as_ref().is_some_and(|charge| Arc::strong_count(charge) > 1);
        match is_shared && tenant_bytes > self.budget.get_capacity() {
            true => UNCHARGED_BYTES,
            false => current.count_path_bytes().max(UNCHARGED_BYTES) + share.saturating_sub(tenant_bytes),
        }
    }

    pub(crate) fn charge_table(&self, tenant: u64, kinds: &FieldKinds) -> TableCharge {
        let byte_count = kinds.count_path_bytes().checked_sub(UNCHARGED_BYTES)?;
        let mut charges = self.charges.lock();
        if charges.len() == charges.capacity() {
            charges.retain(|_, charge| charge.strong_count() > 0);
        }
        let entry = charges.entry(kinds.get_version()).or_default();
        entry.upgrade().or_else(|| {
            let charge = Arc::new(self.budget.create_reservation(tenant));
            charge.force_resize(byte_count);
            *entry = Arc::downgrade(&charge);
            Some(charge)
        })
    }
}
