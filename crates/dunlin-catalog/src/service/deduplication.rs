//! Decides each administrative request and each batch of creations once, however many of its attempts arrive.
//!
//! Invariant: a decision is recorded in the batch that holds its changes, also if it is a refusal or changes nothing. The
//! record outlasts the request's deadline, after which no attempt is applied.

use std::collections::{VecDeque, hash_map};
use std::time::Duration;

use dunlin_core::limits::CLOCK_DRIFT_FACTOR;
use dunlin_core::{Error, ErrorKind, HashMap, MonotonicTime, Result, format_error};

use super::state::CatalogState;
use super::transaction::{Transaction, WorkingState};
use crate::limits::MUTATION_TIMEOUT;
use crate::records::{CompletedRequest, Entry, EntryKey};

const MAX_RECORD_COUNT: usize = 200_000;
/// Of expired records, by one request.
const MAX_REMOVAL_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct DecisionTimes {
    /// The key of each request's record, its tenant, and a time by which it had been decided. Ascending by time.
    records: VecDeque<(u64, Option<u64>, MonotonicTime)>,
    /// By tenant. A loaded record has none.
    record_counts: HashMap<u64, usize>,
}

impl DecisionTimes {
    pub fn new(state: &CatalogState, load_time: MonotonicTime) -> Self {
        Self {
            records: state.requests.keys().map(|&key| (key, None, load_time)).collect(),
            ..Self::default()
        }
    }

    /// A tenant holds fewer records than are free, so those with few always find room.
    fn has_room(&self, tenant: u64) -> bool {
        self.records.len() + self.record_counts.get(&tenant).unwrap_or(&0) < MAX_RECORD_COUNT
    }

    fn add_record(&mut self, key: u64, tenant: u64, now: MonotonicTime) {
        self.records.push_back((key, Some(tenant), now));
        *self.record_counts.entry(tenant).or_default() += 1;
    }

    /// Returns the key of the removed record.
    fn remove_expired_record(&mut self, now: MonotonicTime, lifetime: Duration) -> Option<u64> {
        let (key, tenant, _) = self.records.pop_front_if(|(_, _, time)| now - *time > lifetime)?;
        if let Some(hash_map::Entry::Occupied(mut count)) =
            tenant.map(|tenant| self.record_counts.entry(tenant))
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        Some(key)
    }
}

impl WorkingState {
    /// Runs `decide`, which must change nothing in a repeat (see [`Transaction::apply_once`]), and records its first outcome for the request `id`.
    pub fn record_decision<T>(
        &mut self,
        id: u64,
        tenant: u64,
        now: MonotonicTime,
        decide: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        if self.state.request_outcomes.contains_key(&id) {
            return decide(self);
        }
        let lifetime = MUTATION_TIMEOUT.mul_f64(CLOCK_DRIFT_FACTOR);
        for _ in 0..MAX_REMOVAL_COUNT {
            let Some(key) = self.decision_times.remove_expired_record(now, lifetime) else {
                break;
            };
            self.set_request_entry(key, None);
        }
        if !self.decision_times.has_room(tenant) {
            return Err(format_error!(
                Overloaded,
                "the caller has used its share of the catalog's {MAX_RECORD_COUNT} changes within {lifetime:.0?}"
            ));
        }
        let result = decide(self);
        let request = CompletedRequest { id, number: self.state.last_request_number + 1 };
        let entry = match &result {
            Ok(_) => Entry::Request(request),
            // The sender does not take such an error as the answer while another attempt may arrive.
            Err(error) if matches!(error.kind, ErrorKind::Overloaded | ErrorKind::Unavailable) => {
                return result;
            }
            Err(error) => Entry::RefusedRequest(request, error.kind),
        };
        self.set_request_entry(request.number, Some(entry));
        self.decision_times.add_record(request.number, tenant, now);
        result
    }

    fn set_request_entry(&mut self, key: u64, entry: Option<Entry>) {
        self.state.apply_change(EntryKey::Request(key), entry.clone());
        self.queued_changes.insert(EntryKey::Request(key), entry);
    }
}

impl Transaction<'_> {
    /// Runs `apply`, unless the request `id` has succeeded before. One that was refused fails again.
    pub fn apply_once(&mut self, id: u64, apply: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        match self.get_state().request_outcomes.get(&id).copied() {
            None => apply(self),
            Some(Ok(())) => Ok(()),
            // Messages are not stored, since they quote the request. The error undoes what `apply` changes.
            Some(Err(kind)) => {
                Err(apply(self).err().filter(|error| error.kind == kind).unwrap_or_else(|| {
                    Error::new(kind, "the request was refused just before a concurrent change of the catalog")
                }))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use dunlin_core::Environment;

    use super::*;
    use crate::ResourceCondition;
    use crate::messages::Mutation;

    fn apply_request(
        working: &mut WorkingState,
        id: u64,
        seconds: u64,
        value: Option<&'static str>,
    ) -> Result<(), ErrorKind> {
        let (namespace, key) = ("namespace".to_owned(), "key".to_owned());
        let mutation = match value {
            Some(value) => {
                Mutation::PutResources(vec![(namespace, key, value.into(), ResourceCondition::None)])
            }
            None => Mutation::DeleteResources { namespace, keys: vec![key], writes: Vec::new() },
        };
        let decide = |working: &mut WorkingState| {
            working.run_transaction(&Environment::create_seeded(1), &Default::default(), |transaction| {
                transaction.apply_request(id, &mutation, None)
            })
        };
        working
            .record_decision(id, 0, MonotonicTime(Duration::from_secs(seconds)), decide)
            .map_err(|error| error.kind)
    }

    #[tokio::test]
    async fn repeat_of_a_refused_or_unchanged_request_changes_nothing_after_a_failover() {
        let working = &mut WorkingState::default();
        assert_eq!(apply_request(working, 1, 0, None), Err(ErrorKind::NotFound));
        for id in 2..10_000 {
            assert_eq!(apply_request(working, id, 0, Some(if id < 4 { "old" } else { "new" })), Ok(()));
        }
        let mut state = CatalogState::default();
        for (key, entry) in working.queued_changes.clone() {
            state.apply_change(key, entry);
        }
        let working = &mut WorkingState::new(state, 2, MonotonicTime::default());
        assert_eq!(apply_request(working, 10_000, 29, Some("new")), Ok(()));
        assert_eq!(apply_request(working, 1, 29, None), Err(ErrorKind::NotFound));
        assert_eq!(apply_request(working, 3, 29, Some("old")), Ok(()));
        assert_eq!(Vec::from_iter(working.state.resources.values()), ["new"]);
    }

    #[test]
    fn tenants_that_flood_the_catalog_leave_room_for_others() {
        let (working, mut id) = (&mut WorkingState::default(), 0);
        let mut send_request = |tenant, seconds| {
            id += 1;
            working
                .record_decision(id, tenant, MonotonicTime(Duration::from_secs(seconds)), |_| Ok(()))
                .is_ok()
        };
        for tenant in 1..4 {
            assert_eq!((0..).take_while(|_| send_request(tenant, 0)).count(), MAX_RECORD_COUNT >> tenant);
        }
        assert!(send_request(0, 0));
        assert!((0..MAX_RECORD_COUNT).any(|_| send_request(1, 40)));
    }

    #[tokio::test]
    async fn removes_records_after_their_deadline() {
        let working = &mut WorkingState::default();
        for (id, seconds) in [(1, 0), (2, 0), (3, 20), (4, 40)] {
            apply_request(working, id, seconds, Some("value")).unwrap();
        }
        assert_eq!(Vec::from_iter(working.state.requests.keys().copied()), [3, 4]);
    }
}
