//! Measures what each unit costs this searcher, for the coordinator's assignment table.
//!
//! Invariant: a load is an arrival rate times a mean CPU cost. No wait is counted, so delay never adds replicas.

use std::collections::BTreeMap;
use std::time::Duration;

use dunlin_cluster::{UnitKey, UnitLoad};
use dunlin_core::HashMap;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// What a call costs each of its ends beyond the scheduler's slots: serialization, TLS and the network stack.
const CALL_COST: Duration = Duration::from_micros(400);
/// The same for compressing and sending one hit.
const HIT_COST: Duration = Duration::from_micros(8);
/// One request counts at most this much, since more replicas would not make it faster.
const MAX_REQUEST_COST: Duration = Duration::from_millis(100);
/// A unit's mean cost is that of the window's requests and up to this many earlier ones. A few requests cost 30 times the
/// mean, so a shorter memory would report surges that do not exist.
const MAX_EARLIER_COST_COUNT: u32 = 64;
/// An index with this many searches a second is reported apart from its range, and so gets replicas of its own.
const MIN_OWN_UNIT_RATE: f32 = 20.0;
/// Fewer requests in one window do not show a rate.
const MIN_REQUEST_COUNT: u32 = 15;
/// A unit is reported at once when its load has doubled and exceeds this share of the node.
const URGENT_SHARE: f32 = 0.08;
/// A unit's mean cost is forgotten after this many windows without a request.
const MAX_IDLE_WINDOW_COUNT: u32 = 60;

struct UnitMeter {
    /// For a small index, the range that it is reported with while it is rarely searched.
    range: Option<UnitKey>,
    request_count: u32,
    mean_cost_seconds: f32,
    /// The number of requests that `mean_cost_seconds` stands for.
    cost_count: u32,
    reported_cores: f32,
    idle_window_count: u32,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct RequestCost {
    pub cpu_time: Duration,
    pub sent_call_count: u32,
    pub hit_count: usize,
}

#[derive(Default)]
pub(crate) struct LoadMeter {
    units: Mutex<HashMap<UnitKey, UnitMeter>>,
    /// The time that the requests which ended in this window held a core.
    slot_time: Mutex<Duration>,
    /// Is notified when a unit has had `MIN_REQUEST_COUNT` more requests.
    pub requests_arrived: Notify,
}

impl LoadMeter {
    pub(crate) fn record_arrival(&self, unit: UnitKey, range: Option<UnitKey>) {
        let mut units = self.units.lock();
        let meter = units.entry(unit).or_insert(UnitMeter {
            range,
            request_count: 0,
            mean_cost_seconds: CALL_COST.as_secs_f32(),
            cost_count: 0,
            reported_cores: 0.0,
            idle_window_count: 0,
        });
        meter.range = range.filter(|_| meter.range.is_some() || meter.request_count == 0);
        meter.request_count += 1;
        if meter.request_count.is_multiple_of(MIN_REQUEST_COUNT) {
            self.requests_arrived.notify_one();
        }
    }

    /// Records one arrival for each distinct one of `units`, and returns those.
    pub(crate) fn record_arrivals(&self, units: impl Iterator<Item = UnitKey>) -> Vec<UnitKey> {
        let mut units: Vec<_> = units.collect();
        units.sort_unstable();
        units.dedup();
        units.iter().for_each(|unit| self.record_arrival(*unit, None));
        units
    }

    /// Divides the cost of one request equally among `units`.
    pub(crate) fn record_cost(&self, units: &[UnitKey], cost: RequestCost) {
        let total = cost.cpu_time + CALL_COST * (1 + cost.sent_call_count) + HIT_COST * cost.hit_count as u32;
        let seconds = total.min(MAX_REQUEST_COST).as_secs_f32() / units.len() as f32;
        *self.slot_time.lock() += cost.cpu_time.min(MAX_REQUEST_COST);
        let mut meters = self.units.lock();
        for unit in units {
            if let Some(meter) = meters.get_mut(unit) {
                meter.cost_count += 1;
                // The first requests load and index the unit, so they count less.
                let divisor = meter.cost_count.max(MIN_REQUEST_COUNT) as f32;
                meter.mean_cost_seconds += (seconds - meter.mean_cost_seconds) / divisor;
            }
        }
    }

    /// Whether the window that has lasted `duration` shows a unit that needs more replicas at once.
    pub(crate) fn has_surge(&self, duration: Duration, core_count: usize) -> bool {
        self.units.lock().values().filter(|meter| meter.request_count >= MIN_REQUEST_COUNT).any(|meter| {
            let busy_cores = meter.request_count as f32 * meter.mean_cost_seconds / duration.as_secs_f32();
            busy_cores > (2.0 * meter.reported_cores).max(URGENT_SHARE * core_count as f32)
        })
    }

    /// Ends the window that has lasted `duration`, and returns the units that had requests in it. Costs are
    /// elapsed times, so they are scaled down if the process was preempted and got a lower `cpu_time`.
    pub(crate) fn take_loads(&self, duration: Duration, cpu_time: Duration) -> BTreeMap<UnitKey, UnitLoad> {
        let slot_time = std::mem::take(&mut *self.slot_time.lock());
        let running_share = if slot_time > cpu_time && !cpu_time.is_zero() {
            cpu_time.div_duration_f32(slot_time)
        } else {
            1.0
        };
        let mut loads = BTreeMap::<_, UnitLoad>::new();
        self.units.lock().retain(|unit, meter| {
            let request_count = std::mem::take(&mut meter.request_count);
            let rate = request_count as f32 / duration.as_secs_f32();
            meter.reported_cores = rate * meter.mean_cost_seconds;
            meter.cost_count = meter.cost_count.min(MAX_EARLIER_COST_COUNT);
            meter.idle_window_count += 1;
            if request_count > 0 {
                meter.idle_window_count = 0;
                let range =
                    meter.range.filter(|_| request_count < MIN_REQUEST_COUNT || rate < MIN_OWN_UNIT_RATE);
                let load = loads.entry(range.unwrap_or(*unit)).or_default();
                load.requests_per_second += rate;
                load.busy_cores += meter.reported_cores * running_share;
            }
            meter.idle_window_count < MAX_IDLE_WINDOW_COUNT
        });
        loads
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_expensive_request_adds_no_more_than_its_cost() {
        let (meter, unit) = (LoadMeter::default(), UnitKey(1));
        let run_window = |last_cost_millis| {
            for cost_millis in std::iter::repeat_n(2, 99).chain([last_cost_millis]) {
                meter.record_arrival(unit, None);
                let cpu_time = Duration::from_millis(cost_millis);
                meter.record_cost(&[unit], RequestCost { cpu_time, ..RequestCost::default() });
            }
            meter.take_loads(Duration::from_secs(1), Duration::ZERO)[&unit].busy_cores
        };
        let [.., usual_cores, raised_cores] = [2, 2, 2, 100].map(run_window);
        assert!((usual_cores - 0.24).abs() < 0.01 && raised_cores < usual_cores + 0.1, "{raised_cores}");
    }
}
