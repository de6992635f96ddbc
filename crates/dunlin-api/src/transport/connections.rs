//! Divides a node's limit of connections between tenants. See `journal/connection-limit.md`.
//!
//! A connection is anonymous until its first authenticated request, since only a request shows whether it is a probe
//! or which tenant it belongs to. Anonymous connections use only what tenants leave, plus a small reserve.
//!
//! Invariants: tenants have at most `max_count` connections, and all groups at most `reserve_size` more. An evicted
//! connection is in no group. Up to `reserve_size` evicted connections of tenants stay open for their last response.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use dunlin_core::{HashMap, Result, format_error};
use futures::future::{AbortHandle, AbortRegistration};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

const MAX_RESERVE_SIZE: usize = 1_024;
/// The oldest connections of a group, among which an idle one is evicted if there is one.
const EVICTION_CANDIDATE_COUNT: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Group {
    /// Without an authenticated request so far.
    Anonymous,
    /// Anonymous, with a request whose credentials are being checked.
    Unverified,
    /// The tenant of the latest request.
    Tenant(u64),
}

impl Group {
    fn is_admitted(self) -> bool {
        matches!(self, Self::Tenant(_))
    }
}

struct ConnectionState {
    abort_handle: AbortHandle,
    is_busy: AtomicBool,
    eviction: SetOnce<()>,
}

#[derive(Default)]
struct Groups {
    /// By connection number, so the oldest is first. No group is empty.
    members: HashMap<Group, BTreeMap<u64, Arc<ConnectionState>>>,
    /// The connections of all tenants.
    admitted_count: usize,
    /// Tenants' evicted connections that are still open, in the order of eviction.
    closing_connections: VecDeque<Arc<ConnectionState>>,
    next_number: u64,
}

impl Groups {
    fn count_members(&self, group: Group) -> usize {
        self.members.get(&group).map_or(0, BTreeMap::len)
    }

    fn count_connections(&self) -> usize {
        self.admitted_count + self.count_members(Group::Anonymous) + self.count_members(Group::Unverified)
    }

    fn insert_member(&mut self, group: Group, number: u64, state: Arc<ConnectionState>) {
        self.admitted_count += usize::from(group.is_admitted());
        self.members.entry(group).or_default().insert(number, state);
    }

    fn remove_member(&mut self, group: Group, number: u64) -> Option<Arc<ConnectionState>> {
        let members = self.members.get_mut(&group)?;
        let state = members.remove(&number)?;
        if members.is_empty() {
            self.members.remove(&group);
        }
        self.admitted_count -= usize::from(group.is_admitted());
        Some(state)
    }

    fn evict_member(&mut self, group: Group) -> Option<Arc<ConnectionState>> {
        let candidates = self.members.get(&group)?.iter().take(EVICTION_CANDIDATE_COUNT);
        let (&number, _) = candidates.min_by_key(|(_, state)| state.is_busy.load(Ordering::Relaxed))?;
        let state = self.remove_member(group, number)?;
        let _ = state.eviction.set(());
        Some(state)
    }

    /// Evicts a connection of the largest group, if that has over twice as many as `group` will. The margin keeps
    /// tenants of similar size from evicting each other's connections in turn.
    fn evict_for_group(&mut self, group: Group, max_closing_count: usize) -> Option<()> {
        let admitted_groups = self.members.iter().filter(|(group, _)| group.is_admitted());
        let (&largest_group, members) = admitted_groups.max_by_key(|(_, members)| members.len())?;
        let state = (members.len() > 2 * (self.count_members(group) + 1))
            .then(|| self.evict_member(largest_group))??;
        self.closing_connections.push_back(state);
        if self.closing_connections.len() > max_closing_count {
            self.closing_connections.pop_front()?.abort_handle.abort();
        }
        Some(())
    }
}

pub(super) struct ConnectionTable {
    max_count: usize,
    reserve_size: usize,
    groups: Mutex<Groups>,
}

/// A connection's entry in the table. Dropping it removes the entry.
pub(super) struct ConnectionPermit {
    table: Arc<ConnectionTable>,
    number: u64,
    group: Mutex<Group>,
    state: Arc<ConnectionState>,
}

impl ConnectionTable {
    pub fn new(max_count: usize) -> Arc<Self> {
        let reserve_size = max_count.div_ceil(4).min(MAX_RESERVE_SIZE);
        Arc::new(Self { max_count, reserve_size, groups: Mutex::default() })
    }

    /// Whether the next connection evicts one.
    pub fn is_full(&self) -> bool {
        self.groups.lock().count_connections() >= self.max_count + self.reserve_size
    }

    /// The registration is aborted when the connection must close at once.
    pub fn add_connection(self: &Arc<Self>) -> (ConnectionPermit, AbortRegistration) {
        let (abort_handle, registration) = AbortHandle::new_pair();
        let state = Arc::new(ConnectionState {
            abort_handle,
            is_busy: AtomicBool::new(false),
            eviction: SetOnce::new(),
        });
        let mut groups = self.groups.lock();
        let group = Group::Anonymous;
        if groups.count_connections() >= self.max_count + self.reserve_size {
            // Thus silent connections evict no request with a valid key, and invented keys evict no probe.
            let has_more_unverified = groups.count_members(Group::Unverified) > groups.count_members(group);
            if let Some(evicted) =
                groups.evict_member(if has_more_unverified { Group::Unverified } else { group })
            {
                evicted.abort_handle.abort();
            }
        }
        groups.next_number += 1;
        let number = groups.next_number;
        groups.insert_member(group, number, state.clone());
        (ConnectionPermit { table: self.clone(), number, group: Mutex::new(group), state }, registration)
    }
}

impl ConnectionPermit {
    /// The entry of another concurrent request on this connection. Only a tenant's connection evicts one for it.
    pub fn add_stream(&self) -> Option<(Self, AbortRegistration)> {
        let is_admitted = self.group.lock().is_admitted();
        (is_admitted || !self.table.is_full()).then(|| self.table.add_connection())
    }

    /// A connection in the reserve is closed after its first response.
    pub fn is_in_reserve(&self) -> bool {
        !self.group.lock().is_admitted()
            && self.table.groups.lock().count_connections() > self.table.max_count
    }

    pub fn is_evicted(&self) -> bool {
        self.state.eviction.initialized()
    }

    /// Returns when `future` completes or the connection is evicted.
    pub async fn run_until_evicted(&self, future: impl Future) {
        tokio::select! {
            biased;
            _ = self.state.eviction.wait() => {}
            _ = future => {}
        }
    }

    pub fn set_busy(&self, is_busy: bool) {
        self.state.is_busy.store(is_busy, Ordering::Relaxed);
    }

    pub fn begin_authentication(&self) {
        self.set_busy(true);
        self.change_group(Group::Anonymous, Group::Unverified);
    }

    /// Only a request with valid credentials protects its connection from eviction.
    pub fn end_authentication(&self, is_valid: bool) {
        self.set_busy(is_valid);
        self.change_group(Group::Unverified, Group::Anonymous);
    }

    /// Has no effect on a connection that is not in `old_group`.
    fn change_group(&self, old_group: Group, new_group: Group) {
        let mut group = self.group.lock();
        if *group == old_group {
            let mut groups = self.table.groups.lock();
            if let Some(state) = groups.remove_member(old_group, self.number) {
                groups.insert_member(new_group, self.number, state);
                *group = new_group;
            }
        }
    }

    /// Counts the connection for `tenant`. Fails with `Unavailable` if it must stay in the reserve.
    pub fn assign_tenant(&self, tenant: u64) -> Result<()> {
        let (mut group, new_group, max_count) =
            (self.group.lock(), Group::Tenant(tenant), self.table.max_count);
        if *group == new_group {
            return Ok(());
        }
        let mut groups = self.table.groups.lock();
        let is_admitted = group.is_admitted()
            || groups.admitted_count < max_count
            || groups.evict_for_group(new_group, self.table.reserve_size).is_some();
        let Some(state) = is_admitted.then(|| groups.remove_member(*group, self.number)).flatten() else {
            let tenant_count = groups.count_members(new_group);
            return Err(format_error!(
                Unavailable,
                "the node has its limit of {max_count} connections, {tenant_count} of them for this tenant"
            ));
        };
        groups.insert_member(new_group, self.number, state);
        *group = new_group;
        Ok(())
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut groups = self.table.groups.lock();
        if groups.remove_member(*self.group.get_mut(), self.number).is_none() {
            groups.closing_connections.retain(|state| !Arc::ptr_eq(state, &self.state));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_evicted_indexes(permits: &[ConnectionPermit]) -> Vec<usize> {
        (0..permits.len()).filter(|&index| permits[index].is_evicted()).collect()
    }

    #[test]
    fn evicts_idle_connections_of_the_largest_tenant_for_a_smaller_one() {
        let table = ConnectionTable::new(12);
        let add_connections = |count| Vec::from_iter((0..count).map(|_| table.add_connection().0));
        let first_permits = add_connections(12);
        first_permits.iter().for_each(|permit| permit.assign_tenant(1).unwrap());
        first_permits[0].set_busy(true);
        assert!(table.add_connection().0.assign_tenant(1).is_err());
        let add_second = || Some(table.add_connection().0).filter(|permit| permit.assign_tenant(2).is_ok());
        let second_permits: Vec<_> = std::iter::from_fn(add_second).collect();
        assert_eq!((second_permits.len(), list_evicted_indexes(&first_permits)), (4, vec![1, 2, 3, 4]));
        let list_aborted_indexes = |permits: &[ConnectionPermit]| {
            Vec::from_iter((0..permits.len()).filter(|&index| permits[index].state.abort_handle.is_aborted()))
        };
        assert_eq!(list_aborted_indexes(&first_permits), [1]);
        assert_eq!(list_aborted_indexes(&add_connections(5)), [0, 1]);
        drop((first_permits, second_permits));
        let groups = table.groups.lock();
        assert_eq!(
            (groups.admitted_count, groups.members.len(), groups.closing_connections.len()),
            (0, 0, 0)
        );
    }

    #[test]
    fn anonymous_connections_take_no_connection_of_a_tenant() {
        let table = ConnectionTable::new(12);
        let anonymous_permits = Vec::from_iter((0..15).map(|_| table.add_connection().0));
        anonymous_permits.iter().for_each(|permit| permit.set_busy(true));
        let add_tenant = || Some(table.add_connection().0).filter(|permit| permit.assign_tenant(1).is_ok());
        let tenant_permits: Vec<_> = std::iter::from_fn(add_tenant).collect();
        assert_eq!(tenant_permits.len(), 12);
        let _later_permits = Vec::from_iter((0..100).map(|_| table.add_connection().0));
        assert!(list_evicted_indexes(&tenant_permits).is_empty());
    }

    #[test]
    fn a_probe_outlasts_every_older_anonymous_connection() {
        for start_request in [ConnectionPermit::begin_authentication, |_: &ConnectionPermit| {}] {
            let table = ConnectionTable::new(12);
            let add_connections =
                |count| Vec::from_iter((0..count).map(|_| table.add_connection().0).inspect(start_request));
            let _earlier_permits = add_connections(15);
            let probe_permits = [table.add_connection().0];
            let _later_permits = add_connections(14);
            assert!(list_evicted_indexes(&probe_permits).is_empty());
        }
    }

    #[test]
    fn silent_connections_evict_no_request_with_credentials() {
        let table = ConnectionTable::new(12);
        let permits = [table.add_connection().0, table.add_connection().0];
        permits.iter().for_each(ConnectionPermit::begin_authentication);
        permits[0].end_authentication(true);
        let _silent_permits = Vec::from_iter((0..100).map(|_| table.add_connection().0));
        assert!(list_evicted_indexes(&permits).is_empty());
    }
}
