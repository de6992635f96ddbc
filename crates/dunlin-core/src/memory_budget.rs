//! The memory that work in progress may hold on one node, with a share for each tenant. See `journal/memory-budget.md`.
//!
//! Invariants: a tenant gets only part of what the other tenants leave, so the total stays below the capacity, except
//! through [`MemoryReservation::force_resize`]. Such an excess counts only against its own tenant. Dropping a reservation
//! releases it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::work_step::record_reservation;
use crate::{HashMap, Result, format_error};

/// A reservation up to this size has a larger share, so that a tenant's large requests do not starve its small ones.
const MAX_SMALL_BYTES: usize = 1 << 20;
/// A part lags its structure by less than this, so that ordinary searches take no lock for theirs.
const MIN_PART_GROWTH_BYTES: usize = 64 << 10;

/// Identifies the tenant of an API key in budgets and queues.
pub fn hash_tenant(key_id: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(key_id.as_bytes())
}

/// The part of `available_bytes` that a tenant may hold after raising a reservation to `reservation_bytes`.
fn compute_share(available_bytes: usize, reservation_bytes: usize) -> usize {
    available_bytes / 8 * if reservation_bytes <= MAX_SMALL_BYTES { 7 } else { 6 }
}

#[derive(Clone, Copy, Default)]
struct TenantBytes {
    reserved: usize,
    /// The part that was forced past the tenant's share.
    excess: usize,
}

pub struct MemoryBudget {
    capacity: usize,
    /// Has no zero entries. Its lock also guards changes of the two sums and of each reservation.
    bytes_by_tenant: Mutex<HashMap<u64, TenantBytes>>,
    excess_bytes: AtomicUsize,
    reserved_bytes: Gauge,
    refusals: Counter,
}

impl MemoryBudget {
    pub fn new(capacity: usize) -> Arc<Self> {
        let (bytes_by_tenant, excess_bytes, reserved_bytes, refusals) = Default::default();
        Arc::new(Self { capacity, bytes_by_tenant, excess_bytes, reserved_bytes, refusals })
    }

    pub(crate) fn register_metrics(&self, registry: &mut Registry) {
        let capacity: Gauge = Gauge::default();
        capacity.set(self.capacity as i64);
        registry.register("memory_budget_bytes", "The memory that work in progress may reserve", capacity);
        registry.register(
            "memory_reserved_bytes",
            "The reserved part of the budget",
            self.reserved_bytes.clone(),
        );
        registry.register("memory_refusals", "Reservations that the budget refused", self.refusals.clone());
    }

    pub fn get_capacity(&self) -> usize {
        self.capacity
    }

    pub fn get_tenant_bytes(&self, tenant: u64) -> usize {
        self.bytes_by_tenant.lock().get(&tenant).map_or(0, |bytes| bytes.reserved)
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.reserved_bytes.get() as usize
    }

    /// For a write within the stated limits, which a node of any size must accept. It fails only with `Overloaded`: a
    /// write is admitted if it fits or if half of a share does, and is then charged in full.
    pub fn reserve_for_write(self: &Arc<Self>, tenant: u64, byte_count: usize) -> Result<MemoryReservation> {
        let reservation = self.create_reservation(tenant);
        // The buffered writes of a few tenants may fill the budget, and must not stop the light writers.
        if byte_count > self.capacity / 64 || self.get_tenant_bytes(tenant) > self.capacity / 8 {
            reservation.grow_by(byte_count.min(compute_share(self.capacity, usize::MAX) / 2))?;
        }
        reservation.force_resize(byte_count);
        Ok(reservation)
    }

    /// Returns a reservation of 0 bytes.
    pub fn create_reservation(self: &Arc<Self>, tenant: u64) -> MemoryReservation {
        MemoryReservation { budget: self.clone(), tenant, byte_count: AtomicUsize::new(0) }
    }
}

/// Grow it before allocating, and keep it as long as the allocation. Growth fails with `LimitExceeded` if an idle node
/// would refuse it too, and otherwise with `Overloaded`. A failure leaves the reservation unchanged.
pub struct MemoryReservation {
    budget: Arc<MemoryBudget>,
    tenant: u64,
    byte_count: AtomicUsize,
}

impl MemoryReservation {
    /// For work outside a node.
    pub fn create_unlimited() -> Self {
        MemoryBudget::new(isize::MAX as usize).create_reservation(0)
    }

    pub fn create_part(&self) -> ReservationPart<'_> {
        ReservationPart { reservation: self, byte_count: 0 }
    }

    #[inline]
    pub fn get_byte_count(&self) -> usize {
        self.byte_count.load(Ordering::Relaxed)
    }

    pub fn grow_by(&self, byte_count: usize) -> Result<()> {
        self.update_size(true, |old_bytes| old_bytes.saturating_add(byte_count))
    }

    /// Reserves up to a sixteenth more than `byte_count`, so that most calls for a growing buffer take no lock.
    #[inline]
    pub fn grow_to(&self, byte_count: usize) -> Result<()> {
        if byte_count <= self.get_byte_count() {
            return Ok(());
        }
        self.update_size(true, |old_bytes| old_bytes.max(byte_count.saturating_add(byte_count / 16)))
    }

    /// Never fails. It is for shrinking, and for memory that cannot be refused, such as the response to a write.
    pub fn force_resize(&self, byte_count: usize) {
        if byte_count != self.get_byte_count() {
            let _ = self.update_size(false, |_| byte_count);
        }
    }

    #[inline]
    pub(crate) fn shrink_by(&self, byte_count: usize) {
        if byte_count > 0 {
            let _ = self.update_size(false, |old_bytes| old_bytes.saturating_sub(byte_count));
        }
    }

    fn update_size(&self, may_refuse: bool, compute_size: impl FnOnce(usize) -> usize) -> Result<()> {
        let budget = &*self.budget;
        let mut bytes_by_tenant = budget.bytes_by_tenant.lock();
        let old_bytes = self.get_byte_count();
        let new_bytes = compute_size(old_bytes);
        let old_tenant_bytes = bytes_by_tenant.get(&self.tenant).copied().unwrap_or_default();
        let sibling_bytes = old_tenant_bytes.reserved - old_bytes;
        let other_excess = budget.excess_bytes.load(Ordering::Relaxed) - old_tenant_bytes.excess;
        let other_bytes = budget.get_reserved_bytes() - old_tenant_bytes.reserved - other_excess;
        let available_bytes = budget.capacity.saturating_sub(other_bytes);
        let share = compute_share(available_bytes, new_bytes);
        if may_refuse && new_bytes > old_bytes && sibling_bytes.saturating_add(new_bytes) > share {
            budget.refusals.inc();
            let (needed_mib, max_share) =
                (new_bytes.div_ceil(1 << 20), compute_share(budget.capacity, new_bytes));
            return Err(match new_bytes > max_share {
                true => format_error!(
                    LimitExceeded,
                    "the request needs at least {needed_mib} MiB, and the node's memory budget allows one tenant {} MiB; \
                     ask for fewer documents, fields or buckets",
                    max_share >> 20
                ),
                false => format_error!(
                    Overloaded,
                    "the request needs at least {needed_mib} MiB, and this tenant's other requests, buffered writes and unread responses \
                     hold {} MiB of its share of {} MiB in the node's memory budget",
                    sibling_bytes >> 20,
                    share >> 20
                ),
            });
        }
        let reserved = sibling_bytes + new_bytes;
        let granted_bytes = if may_refuse { share } else { compute_share(available_bytes, usize::MAX) };
        let excess =
            reserved.saturating_sub(granted_bytes.max(old_tenant_bytes.reserved - old_tenant_bytes.excess));
        match reserved {
            0 => bytes_by_tenant.remove(&self.tenant),
            _ => bytes_by_tenant.insert(self.tenant, TenantBytes { reserved, excess }),
        };
        budget.excess_bytes.store(other_excess + excess, Ordering::Relaxed);
        budget.reserved_bytes.inc_by(new_bytes as i64 - old_bytes as i64);
        self.byte_count.store(new_bytes, Ordering::Relaxed);
        record_reservation(old_bytes, new_bytes);
        Ok(())
    }
}

impl Drop for MemoryReservation {
    fn drop(&mut self) {
        self.force_resize(0);
    }
}

/// The bytes of one growing structure within a request's reservation. Dropping it releases them.
pub struct ReservationPart<'a> {
    reservation: &'a MemoryReservation,
    byte_count: usize,
}

impl ReservationPart<'_> {
    #[inline]
    pub fn grow_to(&mut self, byte_count: usize) -> Result<()> {
        if byte_count >= self.byte_count + MIN_PART_GROWTH_BYTES {
            self.reservation.grow_by(byte_count - self.byte_count)?;
            self.byte_count = byte_count;
        }
        Ok(())
    }
}

impl Drop for ReservationPart<'_> {
    #[inline]
    fn drop(&mut self) {
        self.reservation.shrink_by(self.byte_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ErrorKind;

    #[test]
    fn a_tenant_at_its_share_leaves_memory_for_other_tenants_and_its_small_requests() {
        let budget = MemoryBudget::new(80 << 20);
        let reserve_mib = |tenant, mib: usize| {
            let reservation = budget.create_reservation(tenant);
            reservation.grow_by(mib << 20).map(|()| reservation).map_err(|error| error.kind)
        };
        assert_eq!(reserve_mib(1, 61).err(), Some(ErrorKind::LimitExceeded));
        let large = reserve_mib(1, 60).unwrap();
        assert_eq!(reserve_mib(1, 2).err(), Some(ErrorKind::Overloaded));
        assert_eq!(reserve_mib(2, 16).err(), Some(ErrorKind::Overloaded));
        let others = [reserve_mib(1, 1).unwrap(), reserve_mib(2, 14).unwrap(), reserve_mib(3, 3).unwrap()];
        others[0].create_part().grow_to(1 << 10).unwrap();
        others[2].create_part().grow_to(128 << 10).unwrap();
        assert!(large.grow_to(usize::MAX).is_err());
        assert_eq!(budget.get_reserved_bytes(), 78 << 20);
        large.force_resize(100 << 20);
        assert_eq!(reserve_mib(1, 1).err(), Some(ErrorKind::Overloaded));
        assert_eq!([1, 2].map(|mib| reserve_mib(4, mib).err()), [None, Some(ErrorKind::Overloaded)]);
        drop((large, others));
        assert_eq!((budget.get_reserved_bytes(), budget.bytes_by_tenant.lock().len()), (0, 0));
    }

    #[test]
    fn a_write_larger_than_the_budget_runs_alone_and_leaves_memory_for_other_tenants() {
        let budget = MemoryBudget::new(80 << 20);
        let reserve_mib =
            |tenant, mib: usize| budget.reserve_for_write(tenant, mib << 20).map_err(|error| error.kind);
        let reservations =
            [reserve_mib(1, 10).unwrap(), reserve_mib(1, 500).unwrap(), reserve_mib(2, 15).unwrap()];
        assert_eq!([1, 3].map(|tenant| reserve_mib(tenant, 500).err()), [Some(ErrorKind::Overloaded); 2]);
        let forced = [4, 5, 6].map(|tenant| budget.create_reservation(tenant));
        forced.iter().for_each(|reservation| reservation.force_resize(80 << 20));
        assert_eq!([1, 3].map(|tenant| reserve_mib(tenant, 1).err()), [Some(ErrorKind::Overloaded), None]);
        drop((reservations, forced));
        assert_eq!(reserve_mib(3, 500).unwrap().get_byte_count(), 500 << 20);
    }
}
