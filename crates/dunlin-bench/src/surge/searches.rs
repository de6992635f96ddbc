//! Which search is sent when.
//!
//! The load consists of slots, each of which sends one search every `PERIOD_MS` at a random phase. The
//! surge activates more slots. A panel or alert slot repeats its search over a moving range; every other
//! slot draws a new search each time. Investigations have slots of their own, whose numbers start at a multiple of
//! `SLOTS_PER_GROUP`.

use fastrand::Rng;

use super::conditions::{Condition, Identifier};
use super::dataset::{DAY_MS, Dataset, HOUR_MS, MINUTE_MS, Service};
use super::fields::{Field, Measure};
use super::filters::{self, draw_item};
use super::investigations::{DrillDown, draw_emitted_line, draw_wide_errors, draw_wide_trace};
use super::lines::{ERROR_LEVEL, HOST_COUNT, USER_COUNT, hash_pair};
use super::query::{Metric, Search, SearchClass};
use super::timeline::SURGE_FACTOR;

pub const PERIOD_MS: f64 = 10_000.0;
const HOT_SEARCH_SHARE: f64 = 0.8;
/// In a shared index, one class cycle in this many searches a single service, so that the oracle can check it.
/// It is prime, so those cycles reach every generator and service.
const CYCLES_PER_CHECKED_CYCLE: usize = 53;
const SLOTS_PER_GROUP: u64 = 1 << 40;
pub const FIRST_DRILL_DOWN_SLOT: u64 = SLOTS_PER_GROUP;
pub const FIRST_WIDE_SLOT: u64 = 2 * SLOTS_PER_GROUP;
/// The rate of each group of slots, as a multiple of `Settings::search_rate`.
const GROUP_SHARES: [f64; 3] = [1.0, 0.05, 0.005];
pub const STEPS_PER_DRILL_DOWN: u64 = 8;
const SPARSE_TEXTS: [&str; 16] = [
    "timeout",
    "refused",
    "declined",
    "deadlock",
    "exception",
    "retrying",
    "upstream",
    "connection",
    "table",
    "request",
    "connection refused",
    "slow query",
    "rate limit exceeded",
    "rolled back",
    "upstream timeout",
    "request completed",
];

/// The sparse data has the first three.
const PANEL_FIELDS: [Field; 8] = [
    Field::Host,
    Field::Level,
    Field::Status,
    Field::Pod,
    Field::Route,
    Field::Method,
    Field::Version,
    Field::Zone,
];

/// The class of each slot in a run of 20: 40%, 30%, 15%, 10% and 5%.
const CLASS_CYCLE: [SearchClass; 20] = {
    use SearchClass::{Alert, Lookup, MultiDay, Newest, Panel};
    [
        Newest, Panel, Alert, Newest, Panel, Lookup, Newest, Panel, Newest, MultiDay, Newest, Panel, Alert,
        Newest, Panel, Lookup, Newest, Panel, Newest, Alert,
    ]
};

/// Yields one generator's searches as (slot, milliseconds from the start), in order of time.
pub fn schedule_searches(dataset: &Dataset, generator_index: usize) -> impl Iterator<Item = (u64, f64)> + '_ {
    let settings = &dataset.settings;
    let get_phase_ms = |slot| Rng::with_seed(hash_pair(!settings.seed, slot)).f64() * PERIOD_MS;
    let list_group_slots =
        |first| first..first + (count_normal_slots(dataset, first) * SURGE_FACTOR).ceil() as u64;
    let mut slots: Vec<(u64, f64)> = [0, FIRST_DRILL_DOWN_SLOT, FIRST_WIDE_SLOT]
        .into_iter()
        .filter(|&first| settings.has_searches && (first == 0 || !settings.is_sparse))
        .flat_map(list_group_slots)
        .filter(|&slot| get_cycle(slot) % settings.generator_count == generator_index)
        .map(|slot| (slot, get_phase_ms(slot)))
        .collect();
    slots.sort_by(|left, right| left.1.total_cmp(&right.1));
    let timeline = dataset.timeline;
    (0..slots.len() * (timeline.end_ms / PERIOD_MS).ceil() as usize)
        .map(move |index| {
            let (slot, phase_ms) = slots[index % slots.len()];
            (slot, (index / slots.len()) as f64 * PERIOD_MS + phase_ms)
        })
        .filter(move |&(slot, elapsed_ms)| {
            let load_factor = 1.0 + (SURGE_FACTOR - 1.0) * timeline.get_intensity(elapsed_ms);
            elapsed_ms < timeline.end_ms
                && ((slot % SLOTS_PER_GROUP) as f64) < count_normal_slots(dataset, slot) * load_factor
        })
}

/// The number of slots in the group of `slot` that are active before the surge.
fn count_normal_slots(dataset: &Dataset, slot: u64) -> f64 {
    dataset.settings.search_rate * PERIOD_MS / 1e3 * GROUP_SHARES[(slot / SLOTS_PER_GROUP) as usize]
}

/// A cycle is a run of slots that has each class of their group, and belongs to one generator.
fn get_cycle(slot: u64) -> usize {
    (slot % SLOTS_PER_GROUP) as usize / [CLASS_CYCLE.len(), 1, 2][(slot / SLOTS_PER_GROUP) as usize]
}

fn draw_service(rng: &mut Rng, dataset: &Dataset, slot: u64, elapsed_ms: f64) -> usize {
    let is_surge_slot = (slot % SLOTS_PER_GROUP) as f64 >= count_normal_slots(dataset, slot);
    if dataset.settings.has_one_index() {
        get_cycle(slot) % dataset.services.len()
    } else if is_surge_slot && rng.f64() < HOT_SEARCH_SHARE {
        draw_item(rng, &dataset.hot_sets[dataset.timeline.get_hot_set_index(elapsed_ms)])
    } else if slot >= FIRST_DRILL_DOWN_SLOT || rng.bool() {
        dataset.draw_weighted_service(rng)
    } else {
        rng.usize(..dataset.services.len())
    }
}

pub fn build_search(dataset: &Dataset, slot: u64, elapsed_ms: f64) -> Search {
    let (period, now_ms) = ((elapsed_ms / PERIOD_MS) as u64, dataset.start_ms + elapsed_ms as i64);
    let create_rng =
        |repetition| Rng::with_seed(hash_pair(hash_pair(dataset.settings.seed ^ 0x5EA2C4, slot), repetition));
    let search = if slot >= FIRST_WIDE_SLOT {
        let rng = &mut create_rng(period);
        let service_index = draw_service(rng, dataset, slot, elapsed_ms);
        let draw_search = if (slot + period).is_multiple_of(2) { draw_wide_trace } else { draw_wide_errors };
        draw_search(rng, dataset, service_index, now_ms)
    } else if slot >= FIRST_DRILL_DOWN_SLOT {
        // The slots are at different steps of their sequences. Each step repeats the draws of the earlier ones.
        let rng = &mut create_rng((slot + period) / STEPS_PER_DRILL_DOWN);
        let service_index = draw_service(rng, dataset, slot, elapsed_ms);
        let mut drill_down = DrillDown::new(dataset, service_index, rng.u64(..));
        for age in (1..=(slot + period) % STEPS_PER_DRILL_DOWN).rev() {
            drill_down.draw_step(now_ms - age as i64 * PERIOD_MS as i64);
        }
        drill_down.draw_step(now_ms).1
    } else {
        let class = CLASS_CYCLE[slot as usize % CLASS_CYCLE.len()];
        let rng = &mut create_rng(if class.is_repeated() { 0 } else { 1 + period });
        let service_index = draw_service(rng, dataset, slot, elapsed_ms);
        draw_routine_search(rng, dataset, Search::new(class, service_index, now_ms - HOUR_MS..now_ms))
    };
    let is_checked_cycle = get_cycle(slot).is_multiple_of(CYCLES_PER_CHECKED_CYCLE);
    Search { spans_services: dataset.settings.has_one_index() && !is_checked_cycle, ..search }
}

/// Completes `search`, which has a class of `CLASS_CYCLE` and covers the last hour.
fn draw_routine_search(rng: &mut Rng, dataset: &Dataset, mut search: Search) -> Search {
    let (service, now_ms) = (&dataset.services[search.service_index], search.time_range_ms.end);
    let is_sparse = service.shape.is_sparse();
    let draw_condition = if is_sparse { draw_sparse_condition } else { filters::draw_condition };
    let draw_unique_conditions =
        if is_sparse { draw_unique_sparse_conditions } else { filters::draw_unique_conditions };
    // Each range has 60 histogram buckets.
    let recent_ms = draw_item(rng, &[5 * MINUTE_MS, 15 * MINUTE_MS, HOUR_MS]);
    match search.class {
        SearchClass::Newest => {
            // One in four looks at an earlier part of the last hour.
            let offset_ms =
                if rng.u8(..4) == 0 { rng.i64(0..=(HOUR_MS - recent_ms).min(recent_ms)) } else { 0 };
            search.time_range_ms = now_ms - offset_ms - recent_ms..now_ms - offset_ms;
            search.conditions = draw_unique_conditions(rng, service);
            search.hit_count = draw_item(rng, &[100, 100, 100, 500]);
            search.histogram_interval_ms = Some(recent_ms / 60);
        }
        SearchClass::Panel => {
            search.time_range_ms.start = now_ms - recent_ms;
            search.conditions = if rng.bool() { vec![draw_condition(rng, service)] } else { Vec::new() };
            let field = draw_item(rng, if is_sparse { &PANEL_FIELDS[..3] } else { &PANEL_FIELDS });
            let kind = rng.u8(..3);
            search.terms = [Some((field, 10)), Some((field, 5)), None][usize::from(kind)];
            search.histogram_interval_ms = (kind > 0).then_some(recent_ms / 60);
            let measure = if is_sparse { Measure::Duration } else { draw_item(rng, &Measure::ALL) };
            search.metric = (kind == 2).then_some(Metric::Percentiles(measure));
        }
        SearchClass::Alert => {
            search.time_range_ms.start = now_ms - draw_item(rng, &[1, 5, 15]) * MINUTE_MS;
            search.conditions = vec![draw_condition(rng, service)];
        }
        SearchClass::Lookup => {
            // A service with no line in the last hour is searched for an id that is not in the range.
            let line = if is_sparse {
                let lines = service.get_line_range(&search.time_range_ms);
                service.get_line(rng.u64(lines.start..lines.end.max(lines.start + 1)))
            } else {
                draw_emitted_line(rng, service, &search.time_range_ms)
            };
            let mut identifier = Identifier::Trace(service.get_trace(line));
            match draw_item(rng, &[0, 0, 1, 2]) {
                0 if !is_sparse && rng.u8(..4) == 0 => identifier = Identifier::Request(line.number),
                0 => {}
                wildcard_length => {
                    let name = &service.index_name;
                    search.index_prefixes = vec![name[..name.len() - wildcard_length].to_owned()];
                }
            }
            search.conditions = vec![Condition::Id(identifier)];
            search.hit_count = 100;
        }
        SearchClass::MultiDay => {
            let duration_ms = draw_item(rng, &[2, 7, 30]) * DAY_MS;
            search.time_range_ms.start = now_ms - duration_ms;
            search.conditions = draw_unique_conditions(rng, service);
            search.hit_count = 100;
            search.histogram_interval_ms = Some(duration_ms / 60);
        }
        class => unreachable!("{class:?} is not in CLASS_CYCLE"),
    }
    search
}

fn draw_sparse_condition(rng: &mut Rng, service: &Service) -> Condition {
    match rng.u8(..10) {
        0..2 => Condition::Equals(Field::Level, ERROR_LEVEL as u64),
        2 => Condition::Equals(Field::Level, rng.usize(..ERROR_LEVEL) as u64),
        3..7 => Condition::for_text(service.shape, draw_item(rng, &SPARSE_TEXTS), false),
        7 => Condition::StatusAtLeast(draw_item(rng, &[400, 500, 503])),
        _ => Condition::Equals(Field::Host, rng.usize(..HOST_COUNT) as u64),
    }
}

/// The last condition has a random parameter, so no result cache can serve the search, even per segment.
fn draw_unique_sparse_conditions(rng: &mut Rng, service: &Service) -> Vec<Condition> {
    let mut conditions = vec![draw_sparse_condition(rng, service)];
    if rng.u8(..4) == 0 {
        conditions.push(Condition::Equals(Field::Host, rng.usize(..HOST_COUNT / 2) as u64));
    }
    conditions.push(if rng.bool() {
        Condition::Above(Measure::Duration, rng.u64(..50_000))
    } else {
        Condition::Not(Box::new(Condition::Equals(Field::User, rng.u64(..USER_COUNT))))
    });
    conditions
}
