//! Decides each administrative request once, however many of its attempts arrive.
//!
//! Invariant: a decision is recorded in the batch that holds its changes, also if it is a refusal or changes nothing. The
//! record outlasts the request's deadline, after which no attempt is applied.

use std::collections::VecDeque;

use dunlin_core::limits::CLOCK_DRIFT_FACTOR;
use dunlin_core::{Error, ErrorKind, MonotonicTime, Result, format_error};

use super::state::CatalogState;
use super::transaction::{Transaction, WorkingState};
use crate::limits::MUTATION_TIMEOUT;
use crate::records::{CompletedRequest, Entry, EntryKey};

const MAX_RECORD_COUNT: usize = 200_000;
/// Of expired records, by one request.
const MAX_REMOVAL_COUNT: usize = 16;

/// The key of each request's record, with a time by which it had been decided. Ascending by time.
pub(super) type DecisionTimes = VecDeque<(u64, MonotonicTime)>;

pub(super) fn list_decision_times(state: &CatalogState, load_time: MonotonicTime) -> DecisionTimes {
    state.requests.keys().map(|&key| (key, load_time)).collect()
}

impl WorkingState {
    /// Runs `decide`, which must call [`Transaction::apply_once`], and records its first outcome for the request `id`.
    pub fn record_decision<T>(
        &mut self,
        id: u64,
        now: MonotonicTime,
        decide: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        if self.state.request_outcomes.contains_key(&id) {
            return decide(self);
        }
        let lifetime = MUTATION_TIMEOUT.mul_f64(CLOCK_DRIFT_FACTOR);
        for _ in 0..MAX_REMOVAL_COUNT {
            let Some((key, _)) = self.decision_times.pop_front_if(|(_, time)| now - *time > lifetime) else {
                break;
            };
            self.set_request_entry(key, None);
        }
        if self.decision_times.len() >= MAX_RECORD_COUNT {
            return Err(format_error!(
                Overloaded,
                "the catalog has had {MAX_RECORD_COUNT} changes within {lifetime:.0?}"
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
        self.decision_times.push_back((request.number, now));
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
    use std::time::Duration;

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
            None => Mutation::DeleteResource { namespace, key },
        };
        let decide = |working: &mut WorkingState| {
            working.run_transaction(&Environment::create_seeded(1), &Default::default(), |transaction| {
                transaction.apply_request(id, &mutation, None)
            })
        };
        working
            .record_decision(id, MonotonicTime(Duration::from_secs(seconds)), decide)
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

    #[tokio::test]
    async fn removes_records_after_their_deadline() {
        let working = &mut WorkingState::default();
        for (id, seconds) in [(1, 0), (2, 0), (3, 20), (4, 40)] {
            apply_request(working, id, seconds, Some("value")).unwrap();
        }
        assert_eq!(Vec::from_iter(working.state.requests.keys().copied()), [3, 4]);
    }
}
