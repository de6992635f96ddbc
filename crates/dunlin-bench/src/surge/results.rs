//! Everything that one generator measured, in a form that merges with the other generators'.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::disturbance::Disturbance;
use super::isolation::IngestCosts;
use super::options::Settings;
use super::query::SearchClass;
use crate::latency::LatencyHistogram;
use crate::metrics::{StoreSample, TierSample};

const MAX_EXAMPLE_COUNT: usize = 20;

/// A latency distribution. Search and bulk series cover the surge (ramp, plateau and scale-in) unless
/// their name says otherwise, and omit the exempt period of a disturbance.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Series {
    NormalPhaseSearch,
    Newest,
    Panel,
    Alert,
    Lookup,
    MultiDay,
    DrillDown,
    WideTrace,
    WideErrors,
    Bystander,
    NewSearcher,
    OneServiceBulk,
    ManyServiceBulk,
    FaultedShardSearch,
    FaultedShardBulk,
    /// Searches and bulks that overlap the loss of a zone, and were sent to another.
    OtherZoneRequest,
    /// Searches of up to an hour that do not repeat, until the first searchers of a sudden surge can start.
    FirstTimeSearch,
    /// Searches of a sudden surge that got status 429.
    Refusal,
    Freshness,
    SearchSendLag,
    BulkSendLag,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Counter {
    Searches,
    FailedSearches,
    FailedNormalPhaseSearches,
    /// Panels and alerts that failed during a brownout or with a slow data prefix, although they had been repeating before.
    FailedCachedSearches,
    /// Requests that got status 429 while a disturbance allowed it. They are not counted as failed.
    AllowedRefusals,
    /// Lines that were scheduled during the disturbance, and those that were acknowledged during it.
    DisturbedScheduledLines,
    DisturbedAcknowledgedLines,
    ResponseBytes,
    /// With the freshness probes and the audit's counts.
    CheckedAnswers,
    /// Wrong or stale answers, and acknowledged lines that the final audit did not find.
    Violations,
    AuditedServices,
    AcknowledgedLines,
    AcknowledgedBytes,
    FailedBulks,
    RetriedSearches,
    RetriedBulks,
    /// Lines that the audit found beyond those acknowledged: duplicates from retries, or unacknowledged.
    ExtraLines,
    /// Requests that were dropped because the generator had too many in flight.
    UnsentRequests,
    UnexpectedExits,
}

/// The answers of one class that the oracle accepted.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct CheckCounts {
    pub checked_count: u64,
    /// Those with a matching line and no write in doubt.
    pub exact_count: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SecondLatencies {
    /// Searches over the last hour or less.
    pub searches: LatencyHistogram,
    pub bulks: LatencyHistogram,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ClusterSample {
    pub elapsed_ms: f64,
    pub ready_indexer_count: usize,
    pub ready_searcher_count: usize,
    pub indexers: TierSample,
    pub normal_searchers: TierSample,
    pub surge_searchers: TierSample,
    pub store: Option<StoreSample>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Results {
    pub settings: Settings,
    pub start_ms: i64,
    pub generator_indexes: Vec<usize>,
    pub notes: Vec<String>,
    pub is_audited: bool,
    pub counters: BTreeMap<Counter, u64>,
    pub checks: BTreeMap<SearchClass, CheckCounts>,
    pub violations: Vec<String>,
    /// Causes of failed requests, with their counts.
    pub failures: BTreeMap<String, u64>,
    pub preload_seconds: f64,
    /// The lines of all generators before the timeline.
    pub preloaded_line_count: u64,
    pub generator_cpu_seconds: f64,
    pub series: BTreeMap<Series, LatencyHistogram>,
    /// By the second of the scheduled send.
    pub seconds: Vec<SecondLatencies>,
    pub baseline: Option<IngestCosts>,
    // Only generator 0 observes the cluster and fills in the fields below.
    pub samples: Vec<ClusterSample>,
    /// Empty for external nodes.
    pub slow_search_table: String,
    pub idle_searcher_bytes: Option<f64>,
    /// Of a normal and of a surge searcher.
    pub searcher_memory_budget_bytes: Option<[f64; 2]>,
    pub searcher_startup: LatencyHistogram,
    /// The fraction of the earlier writes for which a limit on the store has capacity.
    pub allowed_write_fraction: Option<f64>,
    pub removed_healthy_node_count: Option<usize>,
    /// From the start of the disturbance until a node of that zone last reported itself ready.
    pub cut_off_zone_ready_ms: Option<f64>,
    /// The autoscaling signal, with its time in the timeline.
    pub desired_searcher_counts: Vec<(f64, u64)>,
    /// Why the disturbance could not be applied or ended.
    pub disturbance_error: Option<String>,
}

pub fn is_refusal(error: &anyhow::Error) -> bool {
    error.to_string().starts_with("status 429:")
}

impl Results {
    pub fn new(settings: &Settings, generator_index: usize) -> Self {
        Self {
            settings: settings.clone(),
            start_ms: 0,
            generator_indexes: vec![generator_index],
            notes: settings.list_deviations(),
            is_audited: false,
            counters: BTreeMap::new(),
            checks: BTreeMap::new(),
            violations: Vec::new(),
            failures: BTreeMap::new(),
            preload_seconds: 0.0,
            preloaded_line_count: 0,
            generator_cpu_seconds: 0.0,
            series: BTreeMap::new(),
            seconds: Vec::new(),
            baseline: None,
            samples: Vec::new(),
            slow_search_table: String::new(),
            idle_searcher_bytes: None,
            searcher_memory_budget_bytes: None,
            searcher_startup: LatencyHistogram::default(),
            allowed_write_fraction: None,
            removed_healthy_node_count: None,
            cut_off_zone_ready_ms: None,
            desired_searcher_counts: Vec::new(),
            disturbance_error: None,
        }
    }

    pub fn read_file(path: &Path) -> Result<Self> {
        let parse_file = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        parse_file().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn replace_settings(&mut self, settings: &Settings) {
        self.notes.splice(..self.settings.list_deviations().len(), settings.list_deviations());
        self.settings = settings.clone();
    }

    pub fn add_count(&mut self, counter: Counter, count: u64) {
        *self.counters.entry(counter).or_default() += count;
    }

    pub fn add_checks(&mut self, class: SearchClass, counts: CheckCounts) {
        let totals = self.checks.entry(class).or_default();
        totals.checked_count += counts.checked_count;
        totals.exact_count += counts.exact_count;
    }

    pub fn get_count(&self, counter: Counter) -> u64 {
        self.counters.get(&counter).copied().unwrap_or(0)
    }

    pub fn record_latency(&mut self, series: Series, latency_ms: f64) {
        self.series.entry(series).or_default().record_latency(latency_ms);
    }

    pub fn merge_series(&self, series: &[Series]) -> LatencyHistogram {
        LatencyHistogram::merge_all(series.iter().filter_map(|series| self.series.get(series)))
    }

    pub fn get_second_mut(&mut self, elapsed_ms: f64) -> &mut SecondLatencies {
        let index = (elapsed_ms / 1e3) as usize;
        self.seconds.resize_with(self.seconds.len().max(index + 1), Default::default);
        &mut self.seconds[index]
    }

    /// Merges the seconds from `start` to before `end`, as far as they exist.
    pub fn merge_seconds(&self, start: usize, end: usize) -> SecondLatencies {
        let seconds = || self.seconds.iter().take(end).skip(start);
        SecondLatencies {
            searches: LatencyHistogram::merge_all(seconds().map(|second| &second.searches)),
            bulks: LatencyHistogram::merge_all(seconds().map(|second| &second.bulks)),
        }
    }

    /// The increase per second of a cumulative value, over the samples from `start_ms` to `end_ms`.
    pub fn compute_rate(
        &self,
        (start_ms, end_ms): (f64, f64),
        get_value: impl Fn(&ClusterSample) -> Option<f64>,
    ) -> Option<f64> {
        let samples = self.samples.iter().filter(|sample| (start_ms..=end_ms).contains(&sample.elapsed_ms));
        let mut points = samples.filter_map(|sample| Some((sample.elapsed_ms, get_value(sample)?)));
        let (first, last) = (points.next()?, points.next_back()?);
        Some((last.1 - first.1) / (last.0 - first.0) * 1e3)
    }

    pub fn compute_search_core_count(&self, period_ms: (f64, f64)) -> Option<f64> {
        self.compute_rate(period_ms, |sample| {
            Some(sample.normal_searchers.cpu_seconds? + sample.surge_searchers.cpu_seconds.unwrap_or(0.0))
        })
    }

    pub fn record_violation(&mut self, description: String) {
        self.add_count(Counter::Violations, 1);
        if self.violations.len() < MAX_EXAMPLE_COUNT {
            self.violations.push(description);
        }
    }

    /// Counts a request in `counter`, unless the disturbance allows its refusal.
    pub fn count_failed_request(&mut self, counter: Counter, error: &anyhow::Error, scheduled_ms: f64) {
        let is_allowed = self.settings.disturbance.is_some_and(Disturbance::allows_refusals)
            && self.settings.get_exempt_period_ms().contains(&scheduled_ms)
            && is_refusal(error);
        self.add_count(if is_allowed { Counter::AllowedRefusals } else { counter }, 1);
    }

    /// Causes that differ only in their numbers, apart from the status, share the first one's entry.
    pub fn record_failure(&mut self, cause: &str, count: u64) {
        fn get_signature(cause: &str) -> impl Iterator<Item = u8> {
            cause.bytes().take(20).chain(cause.bytes().skip(20).filter(u8::is_ascii_alphabetic).take(120))
        }
        let similar = self.failures.keys().find(|known| get_signature(known).eq(get_signature(cause)));
        let fallback = if self.failures.len() < MAX_EXAMPLE_COUNT { cause } else { "other causes" };
        let key = similar.map_or(fallback, String::as_str).to_owned();
        *self.failures.entry(key).or_default() += count;
    }

    pub fn merge_from(&mut self, other: Self) {
        self.generator_indexes.extend(other.generator_indexes);
        self.is_audited &= other.is_audited;
        for note in other.notes {
            if !self.notes.contains(&note) {
                self.notes.push(note);
            }
        }
        other.counters.into_iter().for_each(|(counter, count)| self.add_count(counter, count));
        other.checks.into_iter().for_each(|(class, counts)| self.add_checks(class, counts));
        self.violations.extend(other.violations);
        other.failures.into_iter().for_each(|(cause, count)| self.record_failure(&cause, count));
        self.preload_seconds = self.preload_seconds.max(other.preload_seconds);
        self.generator_cpu_seconds += other.generator_cpu_seconds;
        for (series, histogram) in &other.series {
            self.series.entry(*series).or_default().merge_from(histogram);
        }
        for (index, other_second) in other.seconds.iter().enumerate() {
            let second = self.get_second_mut(index as f64 * 1e3);
            second.searches.merge_from(&other_second.searches);
            second.bulks.merge_from(&other_second.bulks);
        }
    }
}
