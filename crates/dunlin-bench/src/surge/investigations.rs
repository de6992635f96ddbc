//! Drill-down steps and wide searches.

use std::ops::Range;

use fastrand::Rng;

use super::conditions::{Condition, Identifier};
use super::dataset::{Dataset, GROUP_SIZE, HOUR_MS, MINUTE_MS, Service};
use super::fields::{Field, Measure};
use super::filters::{
    draw_bound_condition, draw_error_condition, draw_exclusion, draw_item, draw_suspect_line,
    draw_text_condition, draw_value_condition,
};
use super::lines::{ERROR_LEVEL, Line};
use super::query::{Metric, Search, SearchClass};

const MAX_WIDE_INDEX_COUNT: usize = 4_000;
/// A zoomed range starts at most this long ago, so that it stays within the last hour during the later steps.
const MAX_ZOOM_AGE_MS: i64 = HOUR_MS - 2 * MINUTE_MS;
const MIN_ZOOM_MS: i64 = 10_000;
/// Grafana rounds a histogram's interval to such values.
const INTERVALS_MS: [i64; 10] = [200, 500, 1_000, 2_000, 5_000, 10_000, 15_000, 20_000, 30_000, MINUTE_MS];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum StepKind {
    AddValue,
    ExcludeValue,
    Zoom,
    /// This and the next three kinds name no field.
    Word,
    RareWord,
    TraceId,
    RequestId,
    CountByField,
    CountByMessage,
    DistinctCount,
    Percentiles,
}

impl StepKind {
    pub const ALL: [Self; 11] = [
        Self::AddValue,
        Self::ExcludeValue,
        Self::Zoom,
        Self::Word,
        Self::RareWord,
        Self::TraceId,
        Self::RequestId,
        Self::CountByField,
        Self::CountByMessage,
        Self::DistinctCount,
        Self::Percentiles,
    ];
    /// Out of 20, in the order of `ALL`.
    const WEIGHTS: [usize; 11] = [3, 2, 2, 2, 1, 1, 1, 3, 1, 2, 2];
}

/// One user's related searches of one service. Conditions and zooms last for the later steps.
#[derive(Clone)]
pub struct DrillDown<'a> {
    service: &'a Service,
    service_index: usize,
    rng: Rng,
    /// Every condition holds for this line, so none contradicts another.
    suspect_line: Line,
    conditions: Vec<Condition>,
    duration_ms: i64,
    zoomed_range_ms: Option<Range<i64>>,
    /// The earlier steps, each with its zoomed range or an empty one.
    earlier_steps: Vec<Search>,
}

impl<'a> DrillDown<'a> {
    pub fn new(dataset: &'a Dataset, service_index: usize, seed: u64) -> Self {
        let (service, mut rng) = (&dataset.services[service_index], Rng::with_seed(seed));
        Self {
            service,
            service_index,
            suspect_line: draw_suspect_line(&mut rng, service),
            conditions: Vec::new(),
            duration_ms: draw_item(&mut rng, &[15 * MINUTE_MS, 30 * MINUTE_MS, HOUR_MS, HOUR_MS]),
            zoomed_range_ms: None,
            earlier_steps: Vec::new(),
            rng,
        }
    }

    /// A step of a random kind, which differs from every earlier one by more than the passing of time.
    pub fn draw_step(&mut self, now_ms: i64) -> (StepKind, Search) {
        let weighted_kinds = StepKind::ALL.into_iter().zip(StepKind::WEIGHTS);
        let kinds: Vec<_> =
            weighted_kinds.flat_map(|(kind, weight)| std::iter::repeat_n(kind, weight)).collect();
        loop {
            let kind = draw_item(&mut self.rng, &kinds);
            let search = self.apply_step(kind, now_ms);
            let step =
                Search { time_range_ms: self.zoomed_range_ms.clone().unwrap_or(0..0), ..search.clone() };
            if !self.earlier_steps.contains(&step) {
                self.earlier_steps.push(step);
                return (kind, search);
            }
        }
    }

    pub fn apply_step(&mut self, kind: StepKind, now_ms: i64) -> Search {
        let (service, line, rng) = (self.service, self.suspect_line, &mut self.rng);
        let mut range_ms = self.zoomed_range_ms.clone().unwrap_or(now_ms - self.duration_ms..now_ms);
        let new_condition = match kind {
            StepKind::AddValue => Some(draw_value_condition(rng, service, line)),
            StepKind::ExcludeValue => Some(draw_exclusion(rng, service, line)),
            StepKind::Word => Some(draw_text_condition(rng, service, line, true)),
            _ => None,
        };
        self.conditions.extend(new_condition.filter(|condition| !self.conditions.contains(condition)));
        if kind == StepKind::Zoom {
            let first_ms = range_ms.start.max(now_ms - MAX_ZOOM_AGE_MS).min(range_ms.end - MIN_ZOOM_MS);
            let length_ms = ((range_ms.end - first_ms) * rng.i64(10..=50) / 100).max(MIN_ZOOM_MS);
            let start_ms = rng.i64(first_ms..=range_ms.end - length_ms);
            range_ms = start_ms..start_ms + length_ms;
            self.zoomed_range_ms = Some(range_ms.clone());
        }
        let is_long_enough = |interval_ms: &i64| interval_ms * 60 >= range_ms.end - range_ms.start;
        let interval_ms = INTERVALS_MS.into_iter().find(is_long_enough);
        let mut search = Search::new(SearchClass::DrillDown, self.service_index, range_ms);
        search.conditions = self.conditions.clone();
        let mut fields = Field::FILTERED;
        rng.shuffle(&mut fields);
        match kind {
            StepKind::AddValue | StepKind::ExcludeValue | StepKind::Zoom | StepKind::Word => {
                search.hit_count = 100;
                search.histogram_interval_ms = interval_ms;
            }
            StepKind::RareWord | StepKind::TraceId | StepKind::RequestId => {
                let line = draw_emitted_line(rng, service, &search.time_range_ms);
                search.hit_count = 100;
                search.conditions = vec![match kind {
                    StepKind::RareWord => Condition::for_rare_word(line.number),
                    StepKind::TraceId => Condition::IdInAnyField(Identifier::Trace(service.get_trace(line))),
                    _ => Condition::IdInAnyField(Identifier::Request(line.number)),
                }];
            }
            StepKind::CountByField => {
                search.terms = Some((fields[0], draw_item(rng, &[5, 10, 20, 50])));
                search.histogram_interval_ms = interval_ms.filter(|_| rng.u8(..3) == 0);
            }
            StepKind::CountByMessage => {
                // Only warnings or errors are grouped by message, so the conditions of another line are left out.
                if line.get_level_index() < ERROR_LEVEL - 1 {
                    search.conditions.clear();
                }
                let level_index =
                    if line.get_level_index() == ERROR_LEVEL - 1 { ERROR_LEVEL - 1 } else { ERROR_LEVEL };
                search.conditions.push(Condition::Equals(Field::Level, level_index as u64));
                search.terms = Some((Field::Message, draw_item(rng, &[10, 20, 50])));
            }
            StepKind::DistinctCount | StepKind::Percentiles => {
                search.metric = Some(match kind {
                    StepKind::Percentiles => Metric::Percentiles(draw_item(rng, &Measure::ALL)),
                    _ => Metric::DistinctCount(draw_item(rng, &[Field::User, Field::Pod, fields[1]])),
                });
                // By a field, over time, or both.
                let (has_terms, has_histogram) =
                    draw_item(rng, &[(true, false), (true, false), (false, true), (true, true)]);
                search.terms = has_terms.then(|| (fields[0], draw_item(rng, &[5, 10])));
                search.histogram_interval_ms = interval_ms.filter(|_| has_histogram);
            }
        }
        search
    }
}

/// A line that was emitted in `time_range_ms` or, if there is none, the last one before it.
pub fn draw_emitted_line(rng: &mut Rng, service: &Service, time_range_ms: &Range<i64>) -> Line {
    let lines = service.get_line_range(time_range_ms);
    service.get_line(if lines.is_empty() { lines.end.saturating_sub(1) } else { rng.u64(lines) })
}

/// The prefixes of all indexes, or of `MAX_WIDE_INDEX_COUNT` that include that of `service_index`.
fn list_wide_prefixes(dataset: &Dataset, service_index: usize) -> Vec<String> {
    let (prefix, service_count) = (&dataset.settings.index_prefix, dataset.services.len());
    if service_count <= MAX_WIDE_INDEX_COUNT {
        return vec![format!("{prefix}-")];
    }
    // Each prefix omits the last digit of the group's number.
    let prefix_count = MAX_WIDE_INDEX_COUNT / (10 * GROUP_SIZE);
    let first = service_index % service_count.div_ceil(GROUP_SIZE) / 10 / prefix_count * prefix_count;
    (first..first + prefix_count).map(|number| format!("{prefix}-{number:02}")).collect()
}

/// Looks in the last hour of many indexes for a trace of `service_index`.
pub fn draw_wide_trace(rng: &mut Rng, dataset: &Dataset, service_index: usize, now_ms: i64) -> Search {
    let service = &dataset.services[service_index];
    let mut search = Search::new(SearchClass::WideTrace, service_index, now_ms - HOUR_MS..now_ms);
    let trace = Identifier::Trace(service.get_trace(draw_emitted_line(rng, service, &search.time_range_ms)));
    search.conditions = vec![if rng.bool() { Condition::Id(trace) } else { Condition::IdInAnyField(trace) }];
    search.index_prefixes = list_wide_prefixes(dataset, service_index);
    search.hit_count = 500;
    search
}

/// Counts errors by index, over many indexes that include that of `service_index`.
pub fn draw_wide_errors(rng: &mut Rng, dataset: &Dataset, service_index: usize, now_ms: i64) -> Search {
    let service = &dataset.services[service_index];
    let duration_ms = draw_item(rng, &[5 * MINUTE_MS, 15 * MINUTE_MS, HOUR_MS]);
    let mut search = Search::new(SearchClass::WideErrors, service_index, now_ms - duration_ms..now_ms);
    search.conditions = vec![draw_error_condition(rng)];
    // The keys of these fields stand for the same values in every service.
    let field = draw_item(rng, &[Field::Zone, Field::Method, Field::Host, Field::User]);
    match rng.u8(..4) {
        0 => search
            .conditions
            .push(Condition::Equals(field, service.get_key(field, draw_suspect_line(rng, service)))),
        1 => search.conditions.push(draw_bound_condition(rng, service)),
        _ => {}
    }
    search.index_prefixes = list_wide_prefixes(dataset, service_index);
    search.terms = Some((Field::Index, draw_item(rng, &[10, 20, 50])));
    search
}
