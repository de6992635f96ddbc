//! Decides whether a zone has failed: most of its members are late, while those of every other zone are on time.
//!
//! A zone that loses packets keeps answering, so its members would time out only one by one and by chance. They are
//! quarantined together instead, as soon as a silent indexer would be removed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::clock::ObservedTime;
use super::outliers::MAX_IDLE_LAG_SECONDS;
use super::silence::MAX_STALL_DURATION;
use super::{Decision, Health, MemberObservations, Observations, compute_backoff, compute_outlier_limit};
use crate::coordinator::connectivity::list_direct_members;
use crate::{ClusterState, QuarantineCause, Role, Zone};

/// Fewer late members can be the processes of one machine.
const MIN_LATE_MEMBER_COUNT: usize = 3;
/// The other zones must have been on time for this long. Under a load that makes all members late at times, one zone
/// can differ by chance for a shorter time.
const COMPARISON_WINDOW: Duration = Duration::from_secs(3);

/// The role and the late period of each member whose heartbeats show the state of its network.
#[derive(Default)]
struct ZoneSample(Vec<(Role, Option<Range<ObservedTime>>)>);

impl ZoneSample {
    fn list_late_periods(&self) -> impl Iterator<Item = &Range<ObservedTime>> {
        self.0.iter().filter_map(|(_, period)| period.as_ref())
    }

    /// A fault of only one role, such as the loss of its spot machines, is not the zone's.
    fn is_late(&self) -> bool {
        let is_role_late = |role| {
            let members = self.0.iter().filter(|member| member.0 == role);
            2 * members.clone().filter(|(_, period)| period.is_some()).count() >= members.count()
        };
        let late_count = self.list_late_periods().count();
        late_count >= MIN_LATE_MEMBER_COUNT
            && 2 * late_count > self.0.len()
            && is_role_late(Role::Indexer)
            && is_role_late(Role::Searcher)
    }

    /// Ignores the earliest start and the latest end, which may be of a member with a fault of its own.
    fn has_timed_out(&self, timeout: Duration) -> bool {
        let (mut start_times, mut end_times): (Vec<_>, Vec<_>) =
            self.list_late_periods().map(|period| (period.start, period.end)).unzip();
        start_times.sort_unstable();
        end_times.sort_unstable();
        let period = start_times.get(1).zip(end_times.iter().nth_back(1));
        period.is_some_and(|(start_time, end_time)| *end_time - *start_time > timeout)
    }
}

/// A short loss of packets costs less than a quarantine that overloads the other zones.
fn compute_zone_timeout(observations: &Observations, zone: &Zone) -> Duration {
    let has_capacity = [Role::Indexer, Role::Searcher].into_iter().all(|role| {
        let rows = observations.list_role(role).filter(|row| row.member.is_ready());
        let other_count = rows.clone().filter(|row| row.member.zone != *zone).count();
        rows.map(|row| row.cpu_utilization).sum::<f32>() <= other_count as f32
    });
    if has_capacity { Role::Indexer.get_silence_timeout() } else { MAX_STALL_DURATION }
}

/// Whether the other zones have as many working members of each role as `zone` has.
fn is_within_budget(observations: &Observations, zone: &Zone) -> bool {
    [Role::Indexer, Role::Searcher].into_iter().all(|role| {
        let rows = observations.list_role(role).filter(|row| row.member.is_ready());
        let is_working = |row: &&MemberObservations| {
            row.member.zone != *zone
                && row.health.get_quarantine_cause().is_none()
                && !observations.has_timed_out(row)
        };
        rows.clone().filter(|row| row.member.zone == *zone).count() <= rows.filter(is_working).count()
    })
}

/// Returns the zone that has failed, or else one that is late.
pub(super) fn decide_zone_failure<'a>(
    observations: &Observations,
    state: &'a ClusterState,
    decision: &mut Decision,
) -> Option<&'a Zone> {
    let (now, observed_time) = (observations.get_tick_time(), observations.clock.get_time());
    let find_late_period =
        |row: &MemberObservations| row.heartbeats.find_late_period(row.member.role, observed_time);
    let mut samples = BTreeMap::<_, ZoneSample>::new();
    let rows: Vec<_> = list_direct_members(state)
        .filter_map(|member| Some((member, observations.members.get(&member.id)?)))
        .collect();
    for (member, row) in &rows {
        let period = find_late_period(row).filter(|_| observations.is_late(row));
        // An overloaded member is late on any network.
        let is_overloaded = row.delays.event_loop_lag.as_secs_f32() > MAX_IDLE_LAG_SECONDS;
        if !is_overloaded && (row.heartbeats.has_heartbeat || period.is_some()) {
            samples.entry(&member.zone).or_default().0.push((member.role, period));
        }
    }
    let are_other_zones_on_time = |zone: &Zone| {
        let periods =
            rows.iter().filter(|(member, _)| member.zone != *zone).map(|(_, row)| find_late_period(row));
        let late_periods =
            periods.clone().flatten().filter(|period| observed_time - period.end < COMPARISON_WINDOW);
        late_periods.count() <= compute_outlier_limit(periods.count())
    };
    let late_zone = (samples.iter()).find(|(zone, sample)| {
        sample.is_late() && are_other_zones_on_time(zone) && is_within_budget(observations, zone)
    });
    // A zone whose late members have all been removed has nothing left to quarantine.
    let is_in_backoff = |row: &MemberObservations| {
        let backoff = compute_backoff(QuarantineCause::Zone, row.failure_count);
        row.has_quarantine(QuarantineCause::Zone)
            && row.is_in_backoff(now)
            && (!row.heartbeats.is_steady()
                || find_late_period(row).is_some_and(|period| observed_time - period.end < backoff))
    };
    let previous_zone = (state.failed_zone.as_ref()).filter(|zone| {
        observations.members.values().any(is_in_backoff) && is_within_budget(observations, zone)
    });
    let can_decide = observations.clock.is_running() && observations.is_record_fresh();
    let observed_zone = late_zone
        .filter(|(zone, sample)| can_decide && sample.has_timed_out(compute_zone_timeout(observations, zone)))
        .map(|(zone, _)| *zone);
    let Some(zone) = previous_zone.or(observed_zone) else { return late_zone.map(|(zone, _)| *zone) };
    for row in observations
        .members
        .values()
        .filter(|row| row.member.zone == *zone && row.member.role != Role::Coordinator)
    {
        if observed_zone == Some(zone) {
            decision.quarantine_member(row, QuarantineCause::Zone, now);
        } else if row.has_quarantine(QuarantineCause::Zone) {
            decision.set_health(row, row.health);
        } else {
            decision.set_health(row, Health::Quarantined { cause: QuarantineCause::Zone, until: now });
        }
    }
    decision.failed_zone = Some(zone.clone());
    Some(zone)
}
