//! Keeps each point in time on a second searcher.
//!
//! Invariant: a ready holder sends its copy to other searchers until a ready one has confirmed the same expiry time
//! and scroll state.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::{ClusterState, Member};
use dunlin_core::{ErrorKind, NodeId};

use crate::holder_lookup::MAX_SUCCESSOR_COUNT;
use crate::messages::{ChangePointInTimeRequest, StorePointInTimeRequest};
use crate::node::SearcherNode;
use crate::peers::AttemptError;
use crate::pinned::HeldPointInTime;
use crate::point_in_time::rank_holders;

const REPAIR_INTERVAL: Duration = Duration::from_secs(1);

fn has_second_holder(held: &HeldPointInTime, state: &ClusterState) -> bool {
    held.copied_write_count == held.write_count
        && held.other_holders.iter().any(|(holder, expiry_time)| {
            *expiry_time >= held.expiry_time
                && state.get_member(*holder).is_some_and(|member| member.is_ready() && member.is_live())
        })
}

impl SearcherNode {
    fn list_other_holders(&self, number: u64) -> Vec<Arc<Member>> {
        let (state, points_in_time) = (self.peers.membership.get_state(), self.points_in_time.lock());
        let holders = points_in_time.get(&number).into_iter().flat_map(|held| held.other_holders.keys());
        holders.filter_map(|holder| state.get_member(*holder).cloned()).collect()
    }

    /// Offers the point in time to other searchers until `copy_count` have stored it, and returns those.
    pub(crate) async fn send_copies(&self, number: u64, copy_count: usize, is_new: bool) -> Vec<NodeId> {
        let (topology, known_holders) = (self.peers.topology.get_topology(), self.list_other_holders(number));
        let mut candidates = rank_holders(&topology, number);
        candidates.sort_by_key(|member| {
            (!member.is_ready(), !known_holders.iter().any(|holder| holder.id == member.id))
        });
        let mut receivers = Vec::new();
        candidates.truncate(MAX_SUCCESSOR_COUNT);
        for offer_index in 0..2 * candidates.len() {
            // A searcher that drains may still outlast this one, so it gets a copy if no other takes one.
            let (member, accepts_draining_receiver) =
                (candidates[offer_index % candidates.len()], offer_index >= candidates.len());
            if accepts_draining_receiver && !receivers.is_empty() {
                break;
            }
            if self.peers.is_local(member) || self.peers.is_suspect(member.id) {
                continue;
            }
            let now = self.environment.get_monotonic_time();
            let create_request = |held: &HeldPointInTime| StorePointInTimeRequest {
                number,
                snapshot: held.pinned.clone(),
                sender: self.local_member.id,
                other_holders: known_holders
                    .iter()
                    .map(|holder| holder.id)
                    .chain(receivers.clone())
                    .collect(),
                keep_alive: held.expiry_time - now,
                scroll_state: held.scroll_state.clone(),
                is_new,
                accepts_draining_receiver,
            };
            let read_copy = |held: &HeldPointInTime| (create_request(held), held.write_count);
            let Some((request, write_count)) = self.points_in_time.lock().get(&number).map(read_copy) else {
                break;
            };
            let result = tokio::select! {
                biased;
                result = self.peers.call_peer(member, &request) => result,
                () = self.peers.wait_until_unresponsive(member) => continue,
            };
            match result {
                Ok(()) => {
                    self.points_in_time.lock().entry(number).and_modify(|held| {
                        held.record_holder(member.id, now + request.keep_alive);
                        held.copied_write_count = held.copied_write_count.max(write_count);
                    });
                    receivers.push(member.id);
                }
                Err(AttemptError::Refused(error)) if error.kind == ErrorKind::NotFound => {
                    self.close_all_copies(number)
                }
                Err(_) => {}
            }
            if receivers.len() == copy_count {
                break;
            }
        }
        receivers
    }

    /// A holder that misses the extension gets the whole copy in the next repair.
    pub(crate) fn extend_all_copies(&self, number: u64, keep_alive: Duration) {
        let expiry_time = self.environment.get_monotonic_time() + keep_alive;
        let extend = |held: &mut HeldPointInTime| held.expiry_time = held.expiry_time.max(expiry_time);
        self.points_in_time.lock().entry(number).and_modify(extend);
        for holder in self.list_other_holders(number) {
            let (peers, points_in_time) = (self.peers.clone(), Arc::downgrade(&self.points_in_time));
            let request =
                ChangePointInTimeRequest::Extend { number, keep_alive, sender: self.local_member.id };
            self.environment.spawn_task(async move {
                let numbers = peers.call_unless_unresponsive(&holder, &request).await;
                if let Some((numbers, points_in_time)) = numbers.zip(points_in_time.upgrade()) {
                    points_in_time.lock().entry(number).and_modify(|held| match numbers.is_empty() {
                        true => drop(held.other_holders.remove(&holder.id)),
                        false => held.record_holder(holder.id, expiry_time),
                    });
                }
            });
        }
    }

    pub(crate) fn close_all_copies(&self, number: u64) {
        for holder in self.list_other_holders(number) {
            self.peers.close_copy_in_background(holder, number);
        }
        self.change_points_in_time(&ChangePointInTimeRequest::Close { number });
    }

    /// Gives each point in time two holders other than this node, which keeps its own copy.
    pub(crate) async fn hand_over_points_in_time(&self) {
        let mut numbers: Vec<_> = self.points_in_time.lock().keys().copied().collect();
        numbers.sort_unstable();
        for number in numbers {
            self.send_copies(number, 2, false).await;
        }
    }

    pub(crate) async fn run_copy_repairs(self: Arc<Self>) {
        loop {
            self.environment.sleep(REPAIR_INTERVAL).await;
            let state = self.peers.membership.get_state();
            if !state.get_member(self.local_member.id).is_some_and(|member| member.is_ready()) {
                continue;
            }
            let mut numbers = Vec::new();
            for (number, held) in self.points_in_time.lock().iter_mut() {
                // A holder that rejoins must confirm its copy again.
                held.other_holders.retain(|holder, _| state.get_member(*holder).is_some());
                numbers.extend((!has_second_holder(held, &state)).then_some(*number));
            }
            numbers.sort_unstable();
            for number in numbers {
                self.send_copies(number, 1, false).await;
            }
        }
    }
}
