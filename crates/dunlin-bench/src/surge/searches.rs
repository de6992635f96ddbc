//! Which search is sent when.
//!
//! The load consists of slots, each of which sends one search every `PERIOD_MS` at a random phase. The
//! surge activates more slots. A panel or alert slot repeats its search over a moving range; every other
//! slot draws a new search each time.

use fastrand::Rng;

use super::dataset::{DAY_MS, Dataset, HOUR_MS, MINUTE_MS};
use super::lines::{ERROR_LEVEL, HOST_COUNT, LINES_PER_TRACE, USER_COUNT, hash_pair};
use super::query::{Condition, Search, SearchClass, TermsField};
use super::timeline::SURGE_FACTOR;

pub const PERIOD_MS: f64 = 10_000.0;
const HOT_SEARCH_SHARE: f64 = 0.8;
/// In a shared index, one class cycle in this many searches a single service, so that the oracle can check it.
/// It is prime, so those cycles reach every generator and service.
const CYCLES_PER_CHECKED_CYCLE: usize = 53;
pub const SEARCH_TEXTS: [&str; 16] = [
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
    let normal_count = count_normal_slots(dataset);
    let get_phase_ms = |slot| Rng::with_seed(hash_pair(!settings.seed, slot)).f64() * PERIOD_MS;
    let mut slots: Vec<(u64, f64)> = (0..(normal_count * SURGE_FACTOR).ceil() as u64)
        .filter(|slot| *slot as usize / CLASS_CYCLE.len() % settings.generator_count == generator_index)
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
            elapsed_ms < timeline.end_ms && (slot as f64) < normal_count * load_factor
        })
}

fn count_normal_slots(dataset: &Dataset) -> f64 {
    dataset.settings.search_rate * PERIOD_MS / 1e3
}

pub fn build_search(dataset: &Dataset, slot: u64, elapsed_ms: f64) -> Search {
    let class = CLASS_CYCLE[slot as usize % CLASS_CYCLE.len()];
    let is_repeated = matches!(class, SearchClass::Panel | SearchClass::Alert);
    let repetition = if is_repeated { 0 } else { 1 + (elapsed_ms / PERIOD_MS) as u64 };
    let rng = &mut Rng::with_seed(hash_pair(hash_pair(dataset.settings.seed ^ 0x5EA2C4, slot), repetition));
    let (cycle, has_one_index) = (slot as usize / CLASS_CYCLE.len(), dataset.settings.has_one_index());
    let service_index = if has_one_index {
        cycle % dataset.services.len()
    } else if slot as f64 >= count_normal_slots(dataset) && rng.f64() < HOT_SEARCH_SHARE {
        draw_item(rng, &dataset.hot_sets[dataset.timeline.get_hot_set_index(elapsed_ms)])
    } else if rng.bool() {
        dataset.draw_weighted_service(rng)
    } else {
        rng.usize(..dataset.services.len())
    };
    let now_ms = dataset.start_ms + elapsed_ms as i64;
    let mut search = Search::new(class, service_index, now_ms - HOUR_MS..now_ms);
    search.spans_services = has_one_index && !cycle.is_multiple_of(CYCLES_PER_CHECKED_CYCLE);
    // Each range has 60 histogram buckets.
    let recent_ms = draw_item(rng, &[5 * MINUTE_MS, 15 * MINUTE_MS, HOUR_MS]);
    match class {
        SearchClass::Newest => {
            // One in four looks at an earlier part of the last hour.
            let offset_ms =
                if rng.u8(..4) == 0 { rng.i64(0..=(HOUR_MS - recent_ms).min(recent_ms)) } else { 0 };
            search.time_range_ms = now_ms - offset_ms - recent_ms..now_ms - offset_ms;
            search.conditions = draw_unique_conditions(rng);
            search.hit_count = draw_item(rng, &[100, 100, 100, 500]);
            search.histogram_interval_ms = Some(recent_ms / 60);
        }
        SearchClass::Panel => {
            search.time_range_ms.start = now_ms - recent_ms;
            search.conditions = if rng.bool() { vec![draw_condition(rng)] } else { Vec::new() };
            let field = draw_item(rng, &[TermsField::Host, TermsField::Level, TermsField::Status]);
            let kind = rng.u8(..3);
            search.terms = [Some((field, 10)), Some((field, 5)), None][usize::from(kind)];
            search.histogram_interval_ms = (kind > 0).then_some(recent_ms / 60);
            search.has_percentiles = kind == 2;
        }
        SearchClass::Alert => {
            search.time_range_ms.start = now_ms - draw_item(rng, &[1, 5, 15]) * MINUTE_MS;
            search.conditions = vec![draw_condition(rng)];
        }
        SearchClass::Lookup => {
            let service = &dataset.services[service_index];
            let lines = service.get_line_range(&search.time_range_ms);
            // A service with no line in the last hour is searched for a trace that is not in the range.
            let line_number = rng.u64(lines.start..lines.end.max(lines.start + 1));
            search.conditions = vec![Condition::Trace(line_number / LINES_PER_TRACE)];
            search.wildcard_length = draw_item(rng, &[0, 0, 1, 2]);
            search.hit_count = 100;
        }
        SearchClass::MultiDay => {
            let duration_ms = draw_item(rng, &[2, 7, 30]) * DAY_MS;
            search.time_range_ms.start = now_ms - duration_ms;
            search.conditions = draw_unique_conditions(rng);
            search.hit_count = 100;
            search.histogram_interval_ms = Some(duration_ms / 60);
        }
    }
    search
}

fn draw_item<T: Copy>(rng: &mut Rng, items: &[T]) -> T {
    items[rng.usize(..items.len())]
}

fn draw_condition(rng: &mut Rng) -> Condition {
    match rng.u8(..10) {
        0..2 => Condition::Level(ERROR_LEVEL),
        2 => Condition::Level(rng.usize(..ERROR_LEVEL)),
        3..7 => Condition::for_text(draw_item(rng, &SEARCH_TEXTS)),
        7 => Condition::StatusAtLeast(draw_item(rng, &[400, 500, 503])),
        _ => Condition::Host(rng.usize(..HOST_COUNT)),
    }
}

/// The last condition has a random parameter, so no result cache can serve the search, even per segment.
fn draw_unique_conditions(rng: &mut Rng) -> Vec<Condition> {
    let mut conditions = vec![draw_condition(rng)];
    if rng.u8(..4) == 0 {
        conditions.push(Condition::Host(rng.usize(..HOST_COUNT / 2)));
    }
    conditions.push(if rng.bool() {
        Condition::DurationAbove(rng.u64(..50_000))
    } else {
        Condition::UserIsNot(rng.u64(..USER_COUNT))
    });
    conditions
}
