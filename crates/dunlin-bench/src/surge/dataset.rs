//! Which lines exist, when each is emitted, and which shipper sends it.
//!
//! Invariant: within a service, the emission time never decreases with the line number, so a time range
//! is a range of line numbers. A line's timestamp is its emission time, less a delay if it is late.

use std::ops::Range;

use super::fields::Distributions;
use super::lines::{Line, hash_pair};
use super::options::Settings;
use super::shapes::{DIVERSE_SHAPES, KUBERNETES_SHAPE_INDEX, SPARSE_SHAPES, Shape};
use super::timeline::Timeline;
use super::traces::{TracePlan, TraceShare};

pub const MINUTE_MS: i64 = 60_000;
pub const HOUR_MS: i64 = 60 * MINUTE_MS;
pub const DAY_MS: i64 = 24 * HOUR_MS;
pub const HISTORY_MS: i64 = 30 * DAY_MS;
/// The most services behind one index wildcard, and behind one shared shipper.
pub const GROUP_SIZE: usize = 50;
const HOT_RANKS: [usize; 5] = [3, 10, 30, 100, 300];
pub const HOT_LINE_FACTOR: f64 = 5.0;
/// Line rates are constant within each of this many steps of the timeline.
const RATE_STEP_COUNT: usize = 42;
const IDLE_SERVICE_LINE_COUNT: f64 = 10.0;
const DEDICATED_BULK_LINE_COUNT: f64 = 500.0;

/// A span of time over which a service emits at a constant rate.
#[derive(Clone)]
struct RateStep {
    lines: Range<u64>,
    start_ms: i64,
    ms_per_line: f64,
}

pub struct Service {
    pub index_name: String,
    /// The name in its lines. It differs from `index_name` only where services share an index.
    pub name: String,
    pub shape: &'static Shape,
    pub has_client_ids: bool,
    pub shipper_index: usize,
    pub seed: u64,
    /// The sparse data does not use them.
    pub distributions: Distributions,
    /// `None` if the service's traces are its own.
    pub trace_share: Option<TraceShare>,
    steps: Vec<RateStep>,
}

impl Service {
    /// A service outside any dataset, which emits `line_count` lines at a constant rate.
    pub fn new_steady(shape: &'static Shape, time_range_ms: Range<i64>, line_count: u64) -> Self {
        let (index_name, steps) = ("steady".to_owned(), Vec::new());
        let mut service = Self {
            name: index_name.clone(),
            index_name,
            shape,
            has_client_ids: false,
            shipper_index: 0,
            seed: 1,
            distributions: Distributions::for_rank(1, hash_pair(1, 1)),
            trace_share: None,
            steps,
        };
        service.append_step(time_range_ms, line_count as f64);
        service
    }

    pub fn get_line(&self, number: u64) -> Line {
        Line::new(self.seed, number)
    }

    pub fn get_peak_lines_per_second(&self) -> f64 {
        self.steps.iter().map(|step| 1e3 / step.ms_per_line).fold(0.0, f64::max)
    }

    pub fn get_line_count(&self) -> u64 {
        self.steps.last().map_or(0, |step| step.lines.end)
    }

    /// The start of the line's step, and the time since then. `line.number` must be below `get_line_count`.
    #[inline]
    fn locate_line(&self, line: Line) -> (i64, f64) {
        let step = &self.steps[self.steps.partition_point(|step| step.lines.end <= line.number)];
        (step.start_ms, ((line.number - step.lines.start) as f64 + line.get_jitter()) * step.ms_per_line)
    }

    fn get_emission_time_ms(&self, line: Line) -> i64 {
        let (start_ms, offset_ms) = self.locate_line(line);
        start_ms + offset_ms as i64
    }

    pub fn get_exact_emission_time_ms(&self, line: Line) -> f64 {
        let (start_ms, offset_ms) = self.locate_line(line);
        start_ms as f64 + offset_ms
    }

    pub fn get_timestamp_ms(&self, line: Line) -> i64 {
        self.get_emission_time_ms(line) - line.get_delay_ms()
    }

    pub fn count_lines_before(&self, time_ms: i64) -> u64 {
        self.count_leading_lines(|line| self.get_emission_time_ms(line) < time_ms)
    }

    /// `is_leading` must hold for the lines before some number, and for no other.
    pub fn count_leading_lines(&self, is_leading: impl Fn(Line) -> bool) -> u64 {
        let (mut low, mut high) = (0, self.get_line_count());
        while low < high {
            let middle = low.midpoint(high);
            if is_leading(self.get_line(middle)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        low
    }

    /// The numbers of the lines emitted in `time_range_ms`.
    pub fn get_line_range(&self, time_range_ms: &Range<i64>) -> Range<u64> {
        self.count_lines_before(time_range_ms.start)..self.count_lines_before(time_range_ms.end)
    }

    /// Extends the service to `cumulative_count` lines, emitted over `time_range_ms`.
    fn append_step(&mut self, time_range_ms: Range<i64>, cumulative_count: f64) {
        let lines = self.get_line_count()..cumulative_count as u64;
        if !lines.is_empty() {
            let duration_ms = (time_range_ms.end - time_range_ms.start) as f64;
            let ms_per_line = duration_ms / (lines.end - lines.start) as f64;
            self.steps.push(RateStep { lines, start_ms: time_range_ms.start, ms_per_line });
        }
    }

    /// Extends the service by `line_rate` lines per second. A later end of `time_range_ms` only adds lines.
    fn append_steady_step(&mut self, time_range_ms: Range<i64>, line_rate: f64) {
        let (first, ms_per_line) = (self.get_line_count(), 1e3 / line_rate);
        let max_count = ((time_range_ms.end - time_range_ms.start) as f64 / ms_per_line) as u64 + 1;
        let step = RateStep { lines: first..first + max_count, start_ms: time_range_ms.start, ms_per_line };
        self.steps.push(step.clone());
        let lines = first..self.count_lines_before(time_range_ms.end);
        self.steps.pop();
        self.steps.push(RateStep { lines, ..step });
    }
}

/// Sends, every `interval_ms`, one bulk with all that its services have emitted since the last.
pub struct Shipper {
    pub service_indexes: Vec<usize>,
    pub interval_ms: f64,
}

pub struct Dataset {
    pub settings: Settings,
    pub timeline: Timeline,
    /// In order of rank. The last quarter is idle: it has a few old lines and emits no more.
    pub services: Vec<Service>,
    pub shippers: Vec<Shipper>,
    pub hot_sets: [[usize; 5]; 2],
    /// The cumulative Zipf distribution over the active services.
    cumulative_shares: Vec<f64>,
    /// The end of the preloaded hour. Until `start_ms`, the sparse data has no line, and the diverse data continues.
    pub preload_end_ms: i64,
    pub start_ms: i64,
}

impl Dataset {
    /// The preloaded lines do not depend on `start_ms`, so they can be sent before it is known.
    pub fn new(settings: &Settings, preload_end_ms: i64, start_ms: i64) -> Self {
        if settings.has_one_index() {
            return Self::new_with_one_index(settings, preload_end_ms, start_ms);
        }
        let active_count = settings.service_count * 3 / 4;
        let harmonic_sum: f64 = (1..=active_count).map(|rank| 1.0 / rank as f64).sum();
        let shares: Vec<f64> = (1..=active_count).map(|rank| 1.0 / rank as f64 / harmonic_sum).collect();
        // Ranks past the smoke profile's 75 active services are moved to its tail.
        let first_hot_set = std::array::from_fn(|i| HOT_RANKS[i].min(active_count - 1 - 10 * (4 - i)) - 1);
        let mut dataset = Self {
            settings: settings.clone(),
            timeline: settings.get_timeline(),
            services: Vec::new(),
            shippers: plan_shippers(settings, &shares),
            hot_sets: [first_hot_set, first_hot_set.map(|service_index| service_index + 1)],
            cumulative_shares: shares
                .iter()
                .scan(0.0, |sum, share| {
                    *sum += share;
                    Some(*sum)
                })
                .collect(),
            preload_end_ms,
            start_ms,
        };
        dataset.services =
            (0..settings.service_count).map(|index| dataset.build_service(index, &shares)).collect();
        for (shipper_index, shipper) in dataset.shippers.iter().enumerate() {
            for &service_index in &shipper.service_indexes {
                dataset.services[service_index].shipper_index = shipper_index;
            }
        }
        dataset
    }

    /// Each deployment has its own shipper, so the index's writes are divided among the generators.
    fn new_with_one_index(settings: &Settings, preload_end_ms: i64, start_ms: i64) -> Self {
        let indexes = 0..settings.service_count;
        let share = 1.0 / indexes.len() as f64;
        let bulk_rate = settings.line_rate / HOT_LINE_FACTOR * share / DEDICATED_BULK_LINE_COUNT;
        let build_shipper =
            |index| Shipper { service_indexes: vec![index], interval_ms: 1e3 / bulk_rate.max(1.0) };
        let mut dataset = Self {
            settings: settings.clone(),
            timeline: settings.get_timeline(),
            services: Vec::new(),
            shippers: indexes.clone().map(build_shipper).collect(),
            hot_sets: Default::default(),
            cumulative_shares: indexes.clone().map(|index| (index + 1) as f64 * share).collect(),
            preload_end_ms,
            start_ms,
        };
        let shares = vec![share; indexes.len()];
        let build_deployment = |index| Service {
            index_name: format!("{}-000-00", settings.index_prefix),
            shape: &get_shapes(settings)[KUBERNETES_SHAPE_INDEX],
            has_client_ids: false,
            shipper_index: index,
            distributions: Distributions::for_deployment(settings.service_count, hash_pair(settings.seed, 0)),
            ..dataset.build_service(index, &shares)
        };
        dataset.services = indexes.map(build_deployment).collect();
        dataset
    }

    fn build_service(&self, index: usize, shares: &[f64]) -> Service {
        let settings = &self.settings;
        let group_count = settings.service_count.div_ceil(GROUP_SIZE);
        let (group, member) = (index % group_count, index / group_count);
        let name = format!("{}-{group:03}-{member:02}", settings.index_prefix);
        let seed = hash_pair(settings.seed, index as u64);
        let mut service = Service {
            index_name: name.clone(),
            name,
            shape: &get_shapes(settings)[(index + index / 10) % SPARSE_SHAPES.len()],
            has_client_ids: index.is_multiple_of(3),
            shipper_index: 0,
            seed,
            distributions: Distributions::for_rank(index + 1, seed),
            trace_share: None,
            steps: Vec::new(),
        };
        let last_hour_ms = self.preload_end_ms - HOUR_MS..self.preload_end_ms;
        let history_ms = self.preload_end_ms - settings.history_ms..last_hour_ms.start;
        let Some(&share) = shares.get(index) else {
            service.append_step(history_ms, IDLE_SERVICE_LINE_COUNT);
            return service;
        };
        // Every service has at least one old line, so the preload creates every index.
        let mut cumulative_count = if settings.is_sparse {
            let line_count = (settings.get_preload_line_count() as f64 * share).max(2.5);
            service.append_step(history_ms, 0.4 * line_count);
            service.append_step(last_hour_ms, line_count);
            line_count
        } else {
            let line_rates = [
                1e3 * settings.older_line_count.max(1) as f64 / (settings.history_ms - HOUR_MS) as f64,
                1e3 * settings.last_hour_line_count as f64 / HOUR_MS as f64,
            ];
            service.append_step(history_ms, (settings.older_line_count as f64 * share).max(1.0));
            service.append_steady_step(last_hour_ms.start..self.start_ms, line_rates[1] * share);
            let (seed, min_share) = (hash_pair(settings.seed, u64::MAX), shares[shares.len() - 1]);
            let first_share = index.checked_sub(1).map_or(0.0, |previous| self.cumulative_shares[previous]);
            service.trace_share = (shares.len() > 1).then(|| TraceShare {
                plan: TracePlan::new(seed, last_hour_ms.start, line_rates, min_share),
                cumulative_share: first_share..self.cumulative_shares[index],
            });
            service.get_line_count() as f64
        };
        let step_ms = self.timeline.end_ms / RATE_STEP_COUNT as f64;
        for step_index in 0..RATE_STEP_COUNT {
            let middle_ms = (step_index as f64 + 0.5) * step_ms;
            let hot_set = &self.hot_sets[self.timeline.get_hot_set_index(middle_ms)];
            let hot_factor = 1.0 + (HOT_LINE_FACTOR - 1.0) * self.timeline.get_intensity(middle_ms);
            let hot_share: f64 = hot_set.iter().map(|&hot_index| shares[hot_index]).sum();
            // The other services slow down, so that the total stays at the peak rate for the whole run.
            let other_factor = (1.0 - hot_share * hot_factor) / (1.0 - hot_share);
            let factor = if settings.has_one_index() {
                hot_factor / HOT_LINE_FACTOR
            } else if hot_set.contains(&index) {
                hot_factor
            } else {
                other_factor
            };
            cumulative_count += settings.line_rate * share * factor * step_ms / 1e3;
            let get_boundary_ms = |step_index: usize| self.start_ms + (step_index as f64 * step_ms) as i64;
            service
                .append_step(get_boundary_ms(step_index)..get_boundary_ms(step_index + 1), cumulative_count);
        }
        service
    }

    /// Draws an active service with a probability proportional to its normal line rate.
    pub fn draw_weighted_service(&self, rng: &mut fastrand::Rng) -> usize {
        let position = rng.f64();
        self.cumulative_shares.partition_point(|&sum| sum < position).min(self.cumulative_shares.len() - 1)
    }

    pub fn is_bystander(&self, service_index: usize) -> bool {
        !self.settings.has_one_index() && !self.hot_sets.as_flattened().contains(&service_index)
    }
}

fn get_shapes(settings: &Settings) -> &'static [Shape; 4] {
    if settings.is_sparse { &SPARSE_SHAPES } else { &DIVERSE_SHAPES }
}

/// The 20 busiest services and every 50th have a shipper of their own. The others share shippers,
/// which together send as many bulks as the dedicated ones.
fn plan_shippers(settings: &Settings, shares: &[f64]) -> Vec<Shipper> {
    let (dedicated, shared): (Vec<usize>, Vec<usize>) = (0..settings.service_count)
        .partition(|&index| index < shares.len() && (index < 20 || index % GROUP_SIZE == 0));
    let mut shippers: Vec<Shipper> = dedicated
        .into_iter()
        .map(|index| {
            let bulk_rate = (settings.line_rate * shares[index] / DEDICATED_BULK_LINE_COUNT).max(1.0);
            Shipper { service_indexes: vec![index], interval_ms: 1e3 / bulk_rate }
        })
        .collect();
    let bulks_per_ms: f64 = shippers.iter().map(|shipper| 1.0 / shipper.interval_ms).sum();
    let shared_count = shared.len().div_ceil(GROUP_SIZE);
    shippers.extend((0..shared_count).map(|offset| Shipper {
        service_indexes: shared.iter().copied().skip(offset).step_by(shared_count).collect(),
        interval_ms: shared_count as f64 / bulks_per_ms,
    }));
    shippers
}
