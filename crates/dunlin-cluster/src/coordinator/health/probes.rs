//! Chooses the probes whose results the next decisions need. A healthy cluster gets none.

use std::time::Duration;

use super::{FAILURE_RETENTION, MAX_TIMEOUT, MemberObservations, Observations};
use crate::{Member, Role};

const ROUND_INTERVAL: Duration = Duration::from_millis(200);
const MAX_PROBED_SEARCHER_COUNT: usize = 64;

pub enum Probe {
    /// Whether the member refuses a connection, as after the exit of its process.
    Connect(Member),
    /// Whether the member answers on its existing connection.
    Ping(Member),
    /// Whether the member completes the handshake of a new connection.
    Handshake(Member),
    /// Whether `observer` can connect to `target`.
    Indirect { observer: Member, target: Member },
}

impl Observations {
    pub fn plan_probes(&mut self) -> Vec<Probe> {
        let mut probes = self.plan_first_probes();
        let (now, (round_time, round_number)) = (self.get_tick_time(), self.probe_round);
        if now - round_time >= ROUND_INTERVAL {
            self.probe_round = (now, round_number + 1);
            probes.extend(self.plan_pings());
            probes.extend(self.plan_handshakes());
            probes.extend(self.plan_searcher_probes(round_number));
        }
        probes
    }

    /// Probes an indexer or a standby once for each silence. One without a heartbeat may have failed together with the
    /// previous leader.
    fn plan_first_probes(&mut self) -> Vec<Probe> {
        let standbys: Vec<_> = self.list_standbys().collect();
        let is_overdue =
            |row: &&MemberObservations| self.measure_silence(row) > Role::Coordinator.get_overdue_gap();
        let indexers =
            self.list_role(Role::Indexer).filter(|row| !row.heartbeats.has_heartbeat || self.is_suspect(row));
        let mut probes = Vec::new();
        for row in indexers
            .chain(standbys.iter().copied().filter(is_overdue))
            .filter(|row| !row.heartbeats.is_probed)
        {
            probes.push(Probe::Connect(row.member.clone()));
            let observers = standbys.iter().filter(|_| row.member.role == Role::Indexer);
            probes.extend(observers.map(|standby| Probe::Indirect {
                observer: standby.member.clone(),
                target: row.member.clone(),
            }));
        }
        for probe in &probes {
            if let Probe::Connect(member) = probe {
                self.members.entry(member.id).and_modify(|row| row.heartbeats.is_probed = true);
            }
        }
        probes
    }

    fn plan_handshakes(&self) -> impl Iterator<Item = Probe> {
        (self.list_role(Role::Indexer))
            .filter(|row| self.is_suspect(row) && !row.heartbeats.has_refused_connection)
            .filter(|row| self.measure_silence(row) <= MAX_TIMEOUT)
            .map(|row| Probe::Handshake(row.member.clone()))
    }

    /// Pings shorten the raised timeout of an indexer while most others are steady, so that a false failover cannot
    /// cascade. They stop for 5 minutes after a short pause, since the load of a shard may stall each of its owners.
    fn plan_pings(&mut self) -> Vec<Probe> {
        let is_steady = |row: &&MemberObservations| row.heartbeats.is_steady() && !self.is_suspect(row);
        let indexers = self.list_role(Role::Indexer);
        let is_enabled = 2 * indexers.clone().filter(is_steady).count() >= indexers.count()
            && self.short_pause_time.is_none_or(|time| self.get_tick_time() - time >= FAILURE_RETENTION / 2);
        let mut probes = Vec::new();
        for row in self.members.values_mut().filter(|row| row.member.role == Role::Indexer) {
            let is_pinged = is_enabled && !row.heartbeats.is_steady();
            row.heartbeats.set_pinged(is_pinged);
            probes.extend(is_pinged.then(|| Probe::Ping(row.member.clone())));
        }
        probes
    }

    /// Removing the last searchers would stop every search, although only their links to this leader may have failed.
    /// Each is probed in every second round.
    fn plan_searcher_probes(&self, round_number: usize) -> Vec<Probe> {
        let searchers = self.list_role(Role::Searcher).filter(|row| row.member.is_ready());
        if !round_number.is_multiple_of(2) || !searchers.clone().all(|row| self.is_suspect(row)) {
            return Vec::new();
        }
        let indexers: Vec<_> = self.list_role(Role::Indexer).filter(|row| !self.is_suspect(row)).collect();
        (indexers.iter().cycle().skip(round_number / 2 % indexers.len().max(1)))
            .zip(searchers.take(MAX_PROBED_SEARCHER_COUNT))
            .map(|(indexer, searcher)| Probe::Indirect {
                observer: indexer.member.clone(),
                target: searcher.member.clone(),
            })
            .collect()
    }
}
