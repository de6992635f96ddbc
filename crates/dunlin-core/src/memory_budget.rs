//! The memory that work in progress may hold on one node, with a share for each tenant. See `journal/memory-budget.md`.
//!
//! Invariants: a tenant gets only part of what the other tenants leave, so the total stays below the capacity, except
//! through [`MemoryReservation::force_resize`]. Such an excess counts only against its own tenant. Dropping a reservation
//! releases it. A request is refused with `Overloaded` only if memory that it does not hold itself is in the way.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::work_step::record_reservation;
use crate::{Error, HashMap, Result, format_error, get_request_identity};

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

/// Neither table has zero entries.
#[derive(Default)]
struct Ledger {
    bytes_by_tenant: HashMap<u64, TenantBytes>,
    /// By [`RequestAccount::slot`].
    bytes_by_request: HashMap<u64, [usize; 2]>,
}

#[derive(Clone, Copy)]
struct RequestAccount {
    request_id: u64,
    /// 1 for memory that is charged to another tenant than the request's. A search without an API key has one by its indexes.
    slot: usize,
}

impl Ledger {
    /// What the request holds in the slot of `account`, and in its other one.
    fn get_request_bytes(&self, account: RequestAccount) -> (usize, usize) {
        let slots = self.bytes_by_request.get(&account.request_id).copied().unwrap_or_default();
        (slots[account.slot], slots[1 - account.slot])
    }

    fn replace_request_bytes(&mut self, account: RequestAccount, old_bytes: usize, new_bytes: usize) {
        let slots = self.bytes_by_request.entry(account.request_id).or_default();
        slots[account.slot] = slots[account.slot] - old_bytes + new_bytes;
        if *slots == [0; 2] {
            self.bytes_by_request.remove(&account.request_id);
        }
    }
}

/// When growth is refused.
#[derive(Clone, Copy, PartialEq)]
enum Admission {
    Forced,
    WithinShare,
    /// See [`MemoryBudget::reserve_for_write`].
    Write,
}

pub struct MemoryBudget {
    capacity: usize,
    /// Its lock also guards changes of the two sums and of each reservation.
    ledger: Mutex<Ledger>,
    excess_bytes: AtomicUsize,
    reserved_bytes: Gauge,
    refusals: Counter,
}

impl MemoryBudget {
    pub fn new(capacity: usize) -> Arc<Self> {
        let (ledger, excess_bytes, reserved_bytes, refusals) = Default::default();
        Arc::new(Self { capacity, ledger, excess_bytes, reserved_bytes, refusals })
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
        self.ledger.lock().bytes_by_tenant.get(&tenant).map_or(0, |bytes| bytes.reserved)
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.reserved_bytes.get() as usize
    }

    /// For a write within the stated limits, which a node of any size must accept. It fails only with `Overloaded`: a
    /// write is admitted if all that its request holds fits, or if half of a share does, and is then charged in full.
    pub fn reserve_for_write(self: &Arc<Self>, tenant: u64, byte_count: usize) -> Result<MemoryReservation> {
        let reservation = self.create_reservation(tenant);
        reservation.update_size(Admission::Write, |_| byte_count).map(|()| reservation)
    }

    /// Returns a reservation of 0 bytes. It belongs to the current request.
    pub fn create_reservation(self: &Arc<Self>, tenant: u64) -> MemoryReservation {
        let account = get_request_identity().map(|identity| RequestAccount {
            request_id: identity.request_id,
            slot: usize::from(identity.tenant != tenant),
        });
        MemoryReservation { budget: self.clone(), tenant, account, byte_count: AtomicUsize::new(0) }
    }

    /// `request_bytes` is what the request would hold, `other_bytes` what its tenant holds besides.
    #[cold]
    fn create_refusal(
        &self,
        request_bytes: usize,
        other_bytes: usize,
        share: usize,
        max_share: usize,
    ) -> Error {
        self.refusals.inc();
        let needed_mib = request_bytes.div_ceil(1 << 20);
        match request_bytes > max_share {
            true => format_error!(
                LimitExceeded,
                "the request needs at least {needed_mib} MiB, and {SHARE_LIMIT_TEXT} {} MiB; \
                 ask for fewer documents, fields or buckets",
                max_share >> 20
            ),
            false => format_error!(
                Overloaded,
                "the request needs at least {needed_mib} MiB, and this tenant's other requests, buffered writes and unread responses \
                 hold {} MiB of its share of {} MiB in the node's memory budget",
                other_bytes >> 20,
                share >> 20
            ),
        }
    }
}

const SHARE_LIMIT_TEXT: &str = "the node's memory budget allows one tenant";

impl Error {
    /// Whether the memory budget of this or another node refused a request that would not fit on an idle node.
    pub fn exceeds_memory_share(&self) -> bool {
        self.kind == crate::ErrorKind::LimitExceeded && self.message.contains(SHARE_LIMIT_TEXT)
    }
}

/// Grow it before allocating, and keep it as long as the allocation. Growth fails with `LimitExceeded` if an idle node
/// would refuse it beside its request's other reservations, and otherwise with `Overloaded`. A failure leaves the reservation unchanged.
pub struct MemoryReservation {
    budget: Arc<MemoryBudget>,
    tenant: u64,
    account: Option<RequestAccount>,
    byte_count: AtomicUsize,
}

impl MemoryReservation {
    /// For work outside a node.
    pub fn create_unlimited() -> Self {
        MemoryBudget::new(isize::MAX as usize).create_reservation(0)
    }

    /// For memory whose release does not wait for its request's end, such as a buffered write or a queued response.
    pub fn detach_from_request(mut self) -> Self {
        if let (Some(account), byte_count @ 1..) = (self.account.take(), self.get_byte_count()) {
            self.budget.ledger.lock().replace_request_bytes(account, byte_count, 0);
        }
        self
    }

    pub fn create_part(&self) -> ReservationPart<'_> {
        ReservationPart { reservation: self, byte_count: 0 }
    }

    #[inline]
    pub fn get_byte_count(&self) -> usize {
        self.byte_count.load(Ordering::Relaxed)
    }

    pub fn grow_by(&self, byte_count: usize) -> Result<()> {
        self.update_size(Admission::WithinShare, |old_bytes| old_bytes.saturating_add(byte_count))
    }

    /// Raises the reservation to `byte_count` by the rule of [`MemoryBudget::reserve_for_write`].
    pub fn admit_bytes(&self, byte_count: usize) -> Result<()> {
        if byte_count <= self.get_byte_count() {
            return Ok(());
        }
        self.update_size(Admission::Write, |old_bytes| old_bytes.max(byte_count))
    }

    /// For what a write adds to its admitted size. It is admitted as in [`MemoryBudget::reserve_for_write`], but fails
    /// with `BodyTooLarge` once this reservation alone exceeds the share of an idle node.
    pub fn grow_for_write(&self, byte_count: usize) -> Result<()> {
        let max_share = compute_share(self.budget.capacity, usize::MAX);
        if self.get_byte_count().saturating_add(byte_count) > max_share {
            return Err(format_error!(
                BodyTooLarge,
                "the processed documents need over {} MiB, which the node's memory budget allows one tenant; \
                 send fewer documents at once",
                max_share >> 20
            ));
        }
        self.update_size(Admission::Write, |old_bytes| old_bytes + byte_count)
    }

    /// Reserves up to a sixteenth more than `byte_count`, so that most calls for a growing buffer take no lock.
    #[inline]
    pub fn grow_to(&self, byte_count: usize) -> Result<()> {
        if byte_count <= self.get_byte_count() {
            return Ok(());
        }
        self.update_size(Admission::WithinShare, |old_bytes| {
            old_bytes.max(byte_count.saturating_add(byte_count / 16))
        })
    }

    /// Never fails. It is for shrinking, and for memory that cannot be refused, such as the response to a write.
    pub fn force_resize(&self, byte_count: usize) {
        if byte_count != self.get_byte_count() {
            let _ = self.update_size(Admission::Forced, |_| byte_count);
        }
    }

    #[inline]
    pub(crate) fn shrink_by(&self, byte_count: usize) {
        if byte_count > 0 {
            let _ = self.update_size(Admission::Forced, |old_bytes| old_bytes.saturating_sub(byte_count));
        }
    }

    fn update_size(&self, admission: Admission, compute_size: impl FnOnce(usize) -> usize) -> Result<()> {
        let budget = &*self.budget;
        let mut ledger = budget.ledger.lock();
        let old_bytes = self.get_byte_count();
        let new_bytes = compute_size(old_bytes);
        let old_tenant_bytes = ledger.bytes_by_tenant.get(&self.tenant).copied().unwrap_or_default();
        let sibling_bytes = old_tenant_bytes.reserved - old_bytes;
        let other_excess = budget.excess_bytes.load(Ordering::Relaxed) - old_tenant_bytes.excess;
        let other_bytes = budget.get_reserved_bytes() - old_tenant_bytes.reserved - other_excess;
        let available_bytes = budget.capacity.saturating_sub(other_bytes);
        let share = compute_share(available_bytes, new_bytes);
        let (slot_bytes, other_slot_bytes) =
            self.account.map_or((old_bytes, 0), |account| ledger.get_request_bytes(account));
        let own_bytes = sibling_bytes.min(slot_bytes - old_bytes);
        let request_bytes = own_bytes.saturating_add(new_bytes);
        let checked_bytes = match admission {
            _ if new_bytes <= old_bytes => 0,
            Admission::Forced => 0,
            Admission::WithinShare => request_bytes,
            // The buffered writes of a few tenants may fill the budget, and must not stop the light writers.
            Admission::Write
                if new_bytes <= budget.capacity / 64 && old_tenant_bytes.reserved <= budget.capacity / 8 =>
            {
                0
            }
            Admission::Write => request_bytes.min(compute_share(budget.capacity, usize::MAX) / 2),
        };
        if checked_bytes > 0 && (sibling_bytes - own_bytes).saturating_add(checked_bytes) > share {
            let max_share = match admission {
                Admission::Write => usize::MAX,
                _ => compute_share(budget.capacity.saturating_sub(other_slot_bytes), new_bytes),
            };
            return Err(budget.create_refusal(checked_bytes, sibling_bytes - own_bytes, share, max_share));
        }
        let reserved = sibling_bytes + new_bytes;
        let granted_bytes =
            if checked_bytes > 0 { share } else { compute_share(available_bytes, usize::MAX) };
        let excess =
            reserved.saturating_sub(granted_bytes.max(old_tenant_bytes.reserved - old_tenant_bytes.excess));
        match reserved {
            0 => ledger.bytes_by_tenant.remove(&self.tenant),
            _ => ledger.bytes_by_tenant.insert(self.tenant, TenantBytes { reserved, excess }),
        };
        if let Some(account) = self.account {
            ledger.replace_request_bytes(account, old_bytes, new_bytes);
        }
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
    use crate::{ErrorKind, RequestIdentity, call_with_identity};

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
        assert_eq!((budget.get_reserved_bytes(), budget.ledger.lock().bytes_by_tenant.len()), (0, 0));
    }

    fn run_request<T>(request_id: u64, function: impl FnOnce() -> T) -> T {
        call_with_identity(Some(RequestIdentity { tenant: 1, request_id }), function)
    }

    #[test]
    fn a_request_is_overloaded_only_by_memory_that_it_does_not_hold() {
        let budget = MemoryBudget::new(80 << 20);
        let reserve_mib = |request_id, mib: usize| {
            let reservation = run_request(request_id, || budget.create_reservation(1));
            reservation.grow_by(mib << 20).map(|()| reservation).map_err(|error| error.kind)
        };
        let first = reserve_mib(1, 40).unwrap();
        assert_eq!(reserve_mib(1, 21).err(), Some(ErrorKind::LimitExceeded));
        assert_eq!(reserve_mib(2, 21).err(), Some(ErrorKind::Overloaded));
        let refusal = run_request(1, || budget.create_reservation(2)).grow_by(31 << 20).unwrap_err();
        assert_eq!(refusal.kind, ErrorKind::LimitExceeded);
        let detached = first.detach_from_request();
        assert_eq!(reserve_mib(1, 21).err(), Some(ErrorKind::Overloaded));
        drop((reserve_mib(1, 20).unwrap(), detached));
        assert_eq!((budget.get_reserved_bytes(), budget.ledger.lock().bytes_by_request.len()), (0, 0));
    }

    #[test]
    fn a_write_does_not_wait_for_its_own_reservations() {
        let budget = MemoryBudget::new(80 << 20);
        let plan = run_request(1, || budget.reserve_for_write(1, 100 << 20)).unwrap();
        let output = run_request(1, || budget.create_reservation(1));
        let kinds = [30, 30, 1].map(|mib| output.grow_for_write(mib << 20).err().map(|error| error.kind));
        assert_eq!(kinds, [None, None, Some(ErrorKind::BodyTooLarge)]);
        let refusal = run_request(2, || budget.reserve_for_write(1, 2 << 20)).err().map(|error| error.kind);
        assert_eq!((refusal, plan.get_byte_count()), (Some(ErrorKind::Overloaded), 100 << 20));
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
