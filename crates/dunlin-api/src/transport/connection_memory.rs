//! Bounds what connections hold outside the budgets for bodies and for work: headers, read buffers, parameters, short
//! bodies and the bytes that HTTP/2 has received. See `journal/message-memory.md`.
//!
//! Invariants: what a connection holds over `FREE_BYTES` is charged to the tenant of its latest authenticated request.
//! Before there is one, it is charged to one small budget, whose oldest holders are closed when it is full. A refusal
//! there would let clients without credentials lock out the others.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{MemoryBudget, MemoryReservation, Result, format_error};
use futures::future::AbortHandle;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The limit of connections bounds the total. An ordinary request needs no more, and so takes no shared lock.
pub(super) const FREE_BYTES: usize = 8 << 10;
const MIN_TENANT_CAPACITY_BYTES: usize = 32 << 20;
/// Of the node's memory budget.
const TENANT_CAPACITY_DIVISOR: usize = 3;
/// Of the tenants' capacity.
const ANONYMOUS_CAPACITY_DIVISOR: usize = 4;

#[derive(Default)]
struct AnonymousHolders {
    /// By the number that each got when it began to hold memory.
    entries: BTreeMap<u64, (usize, AbortHandle)>,
    byte_count: usize,
    last_number: u64,
}

pub(super) struct ConnectionBudget {
    tenants: Arc<MemoryBudget>,
    anonymous_holders: Mutex<AnonymousHolders>,
    spare_bytes: Arc<Semaphore>,
}

enum Holder {
    /// With the number of its entry, if it has one.
    Anonymous(Option<u64>),
    Tenant(u64, MemoryReservation),
}

struct AccountState {
    byte_count: usize,
    holder: Holder,
}

/// The memory of one socket.
pub(super) struct ConnectionAccount {
    budget: Arc<ConnectionBudget>,
    abort_handle: AbortHandle,
    state: Mutex<AccountState>,
}

/// A part of an account. Dropping it releases its bytes.
pub(super) struct Charge {
    account: Arc<ConnectionAccount>,
    byte_count: usize,
}

impl ConnectionBudget {
    pub fn new(node_budget_bytes: usize) -> Arc<Self> {
        let capacity = MIN_TENANT_CAPACITY_BYTES.max(node_budget_bytes / TENANT_CAPACITY_DIVISOR);
        Arc::new(Self {
            tenants: MemoryBudget::new(capacity),
            anonymous_holders: Mutex::default(),
            spare_bytes: Arc::new(Semaphore::new(capacity / 2)),
        })
    }

    /// `abort_handle` closes the connection.
    pub fn open_account(self: &Arc<Self>, abort_handle: AbortHandle) -> Arc<ConnectionAccount> {
        let state = Mutex::new(AccountState { byte_count: 0, holder: Holder::Anonymous(None) });
        Arc::new(ConnectionAccount { budget: self.clone(), abort_handle, state })
    }
}

fn grow_reservation(memory: &MemoryReservation, byte_count: usize) -> Result<()> {
    memory.grow_by(byte_count - memory.get_byte_count()).map_err(|_| {
        format_error!(Overloaded, "this tenant's connections have their limit of buffered headers and bodies")
    })
}

impl ConnectionAccount {
    pub fn create_charge(self: &Arc<Self>) -> Charge {
        Charge { account: self.clone(), byte_count: 0 }
    }

    pub fn is_anonymous(&self) -> bool {
        matches!(self.state.lock().holder, Holder::Anonymous(_))
    }

    /// Moves all charges to `tenant`. Fails with `Overloaded` if they exceed its share.
    pub fn assign_tenant(&self, tenant: u64) -> Result<()> {
        let mut state = self.state.lock();
        if matches!(state.holder, Holder::Tenant(current_tenant, _) if current_tenant == tenant) {
            return Ok(());
        }
        let memory = self.budget.tenants.create_reservation(tenant);
        if state.byte_count > FREE_BYTES {
            grow_reservation(&memory, state.byte_count - FREE_BYTES)?;
        }
        if let Holder::Anonymous(number @ Some(_)) = &mut state.holder {
            self.resize_anonymous_entry(number, 0);
        }
        state.holder = Holder::Tenant(tenant, memory);
        Ok(())
    }

    fn resize_anonymous_entry(&self, number: &mut Option<u64>, byte_count: usize) {
        let holders = &mut *self.budget.anonymous_holders.lock();
        holders.last_number += 1;
        let own_number = number.take().unwrap_or(holders.last_number);
        holders.byte_count -= holders.entries.remove(&own_number).map_or(0, |(old_bytes, _)| old_bytes);
        if byte_count == 0 || self.abort_handle.is_aborted() {
            return;
        }
        holders.entries.insert(own_number, (byte_count, self.abort_handle.clone()));
        (holders.byte_count, *number) = (holders.byte_count + byte_count, Some(own_number));
        while holders.byte_count > self.budget.tenants.get_capacity() / ANONYMOUS_CAPACITY_DIVISOR
            && let Some((_, (held_bytes, abort_handle))) = holders.entries.pop_first()
        {
            holders.byte_count -= held_bytes;
            abort_handle.abort();
        }
    }
}

impl Charge {
    /// Fails with `Overloaded` if the tenant's share is full.
    pub fn grow_to(&mut self, byte_count: usize) -> Result<()> {
        self.update_size(byte_count.max(self.byte_count), true)
    }

    /// For a buffer that only saves CPU time. Such buffers have a budget of their own, so they cause no refusal.
    pub fn acquire_spare_bytes(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        let spare_bytes = (!self.account.is_anonymous()).then(|| self.account.budget.spare_bytes.clone())?;
        spare_bytes.try_acquire_many_owned(byte_count as u32).ok()
    }

    pub fn force_resize(&mut self, byte_count: usize) {
        let _ = self.update_size(byte_count, false);
    }

    /// The charge lasts as long as any part of the result.
    pub fn attach_to(self, bytes: Bytes) -> Bytes {
        struct ChargedBytes(Bytes, #[expect(dead_code, reason = "it is only dropped")] Charge);
        impl AsRef<[u8]> for ChargedBytes {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        Bytes::from_owner(ChargedBytes(bytes, self))
    }

    fn update_size(&mut self, byte_count: usize, may_refuse: bool) -> Result<()> {
        if byte_count == self.byte_count {
            return Ok(());
        }
        let state = &mut *self.account.state.lock();
        let total_bytes = state.byte_count - self.byte_count + byte_count;
        let charged_bytes = total_bytes.saturating_sub(FREE_BYTES);
        match &mut state.holder {
            _ if total_bytes.max(state.byte_count) <= FREE_BYTES => {}
            Holder::Anonymous(number) => self.account.resize_anonymous_entry(number, charged_bytes),
            Holder::Tenant(_, memory) if may_refuse => grow_reservation(memory, charged_bytes)?,
            Holder::Tenant(_, memory) => memory.force_resize(charged_bytes),
        }
        (state.byte_count, self.byte_count) = (total_bytes, byte_count);
        Ok(())
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.force_resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open_connection(budget: &Arc<ConnectionBudget>, mib: usize) -> Charge {
        let mut charge = budget.open_account(AbortHandle::new_pair().0).create_charge();
        charge.grow_to((mib << 20) + FREE_BYTES).unwrap();
        charge
    }

    #[test]
    fn closes_the_oldest_anonymous_holders_and_no_connection_of_a_tenant() {
        let budget = ConnectionBudget::new(0);
        let mut charges = Vec::from_iter([0, 3, 3].map(|mib| open_connection(&budget, mib)));
        charges[1].account.assign_tenant(1).unwrap();
        charges.extend([3, 3, 3].map(|mib| open_connection(&budget, mib)));
        let is_closed = Vec::from_iter(charges.iter().map(|charge| charge.account.abort_handle.is_aborted()));
        assert_eq!(is_closed, [false, false, true, true, false, false]);
        drop(charges);
        let holders = budget.anonymous_holders.lock();
        assert_eq!(
            (holders.byte_count, holders.entries.len(), budget.tenants.get_reserved_bytes()),
            (0, 0, 0)
        );
    }

    #[test]
    fn a_tenant_at_its_share_is_refused_alone() {
        let budget = ConnectionBudget::new(0);
        let open_for_tenant = |tenant, mib| {
            let charge = open_connection(&budget, mib);
            charge.account.assign_tenant(tenant).ok().map(|()| charge)
        };
        let reader = open_for_tenant(1, 0).unwrap();
        let spare_permits = Vec::from_iter(std::iter::from_fn(|| reader.acquire_spare_bytes(1 << 20)));
        assert_eq!(spare_permits.len(), 16);
        let mut charges = Vec::from_iter(std::iter::from_fn(|| open_for_tenant(1, 4)));
        assert_eq!(charges.len(), 6);
        assert!(charges[0].grow_to(5 << 20).is_err());
        assert!(open_for_tenant(1, 0).is_some() && open_for_tenant(2, 4).is_some());
    }
}
