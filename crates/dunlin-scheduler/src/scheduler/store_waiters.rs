//! Bounds the searches that wait for a saturated store, so that those finish and the others are refused early.
//!
//! Invariant: the requests of one search count once, so a search never exceeds the limit by itself.

use dunlin_core::{HashMap, Result, format_error};

/// The number of tickets, by tenant and `Ticket::search_id`.
#[derive(Default)]
pub(super) struct StoreWaiters(HashMap<(u64, u64), usize>);

impl StoreWaiters {
    /// One tenant gets at most half of what the others leave of `max_count`.
    pub(super) fn add_ticket(&mut self, tenant: u64, search_id: u64, max_count: usize) -> Result<()> {
        let (search_count, key) = (self.0.len(), (tenant, search_id));
        let tenant_count = self.0.keys().filter(|key| key.0 == tenant).count();
        if search_count + tenant_count >= max_count && !self.0.contains_key(&key) {
            return Err(format_error!(
                Overloaded,
                "the searcher has {search_count} searches waiting for a saturated object store, \
                 {tenant_count} of them for this tenant"
            ));
        }
        *self.0.entry(key).or_default() += 1;
        Ok(())
    }

    pub(super) fn remove_ticket(&mut self, tenant: u64, search_id: u64) {
        self.0.entry((tenant, search_id)).and_modify(|ticket_count| *ticket_count -= 1);
        self.0.retain(|_, ticket_count| *ticket_count > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_each_search_once_and_leaves_capacity_for_other_tenants() {
        let mut waiters = StoreWaiters::default();
        assert!((0..100).all(|_| waiters.add_ticket(1, 0, 48).is_ok()));
        assert_eq!((1..100).filter(|&search_id| waiters.add_ticket(1, search_id, 48).is_ok()).count(), 23);
        waiters.remove_ticket(1, 0);
        assert!(waiters.add_ticket(1, 100, 48).is_err());
        waiters.remove_ticket(1, 1);
        assert!(waiters.add_ticket(1, 100, 48).is_ok());
        assert!(waiters.add_ticket(2, 101, 48).is_ok());
    }
}
