//! Checks an answer by regenerating every line that the search could match.
//!
//! An answer is right if it lies between the required lines (acknowledged 5 s before the search) and
//! the possible lines (sent before the answer), and is consistent with itself. Where no write is in
//! doubt the two bounds coincide and the check is exact.
//!
//! Of a service that another generator writes, no line is required and any number of copies is possible.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;

use super::aggregation_checks::AggregationCheck;
use super::dataset::{Dataset, Service};
use super::ledger::VisibleSpan;
use super::lines::{Line, MAX_DELAY_MS, append_client_id, append_source};
use super::query::{Search, SearchClass};

#[derive(Deserialize)]
struct Answer<'a> {
    count: Option<u64>,
    #[serde(borrow)]
    hits: Option<Hits<'a>>,
    #[serde(default)]
    aggregations: Value,
}

#[derive(Deserialize)]
struct Hits<'a> {
    total: Total,
    #[serde(borrow)]
    hits: Vec<Hit<'a>>,
}

#[derive(Deserialize)]
struct Total {
    value: u64,
    relation: String,
}

#[derive(Deserialize)]
struct Hit<'a> {
    #[serde(rename = "_index")]
    index: String,
    #[serde(rename = "_id")]
    id: String,
    #[serde(rename = "_source", borrow)]
    source: &'a RawValue,
    sort: [i64; 1],
}

#[derive(Deserialize)]
struct Source {
    sequence: u64,
}

/// The least and the most that a count may be.
#[derive(Clone, Copy, Default)]
pub struct Bounds {
    pub required: u64,
    pub possible: u64,
}

impl Bounds {
    pub fn add_bounds(&mut self, other: Self) {
        self.required += other.required;
        self.possible += other.possible;
    }

    pub fn check_count(self, count: u64) -> Result<()> {
        let Self { required, possible } = self;
        ensure!(
            count >= required,
            "count is {count}, below the {required} acknowledged lines (stale or lost)"
        );
        ensure!(count <= possible, "count is {count}, above the {possible} lines sent");
        Ok(())
    }
}

/// A check that passed.
pub struct Verified {
    pub total: u64,
    /// Of the services whose writes are known.
    pub bounds: Bounds,
}

/// A service whose writes are known.
struct KnownService<'a> {
    service: &'a Service,
    /// Disjoint ranges of the lines that may match, with the bounds on each line's number of copies.
    candidates: Vec<(Range<u64>, Bounds)>,
}

/// A line that the search matches.
#[derive(Clone, Copy)]
pub struct Match<'a> {
    pub service: &'a Service,
    pub line: Line,
    pub timestamp_ms: i64,
    pub copies: Bounds,
}

pub struct Oracle<'a> {
    pub search: &'a Search,
    pub percentile_tolerance: f64,
    /// By index name, with the visible spans if they are known.
    services: HashMap<&'a str, (&'a Service, Option<&'a [VisibleSpan]>)>,
    known_services: Vec<KnownService<'a>>,
    /// Whether a service of another generator may have a matching line.
    has_unknown_lines: bool,
}

/// Consecutive ranges of line numbers, with the bounds on each line's number of copies.
fn list_line_spans(service: &Service, spans: &[VisibleSpan]) -> impl Iterator<Item = (Range<u64>, Bounds)> {
    let mut first_line = 0;
    spans.iter().map(move |span| {
        let lines = first_line..service.count_lines_before(span.end_ms);
        first_line = lines.end;
        let max_copies = if service.has_client_ids { span.max_copies.min(1) } else { span.max_copies };
        (lines, Bounds { required: span.is_required.into(), possible: max_copies.into() })
    })
}

impl<'a> Oracle<'a> {
    /// `get_spans` returns the visible spans of a service, or `None` if another generator writes it.
    pub fn new(
        dataset: &'a Dataset,
        search: &'a Search,
        get_spans: impl Fn(&Service) -> Option<&'a [VisibleSpan]>,
        percentile_tolerance: f64,
    ) -> Self {
        let (mut services, mut known_services, mut has_unknown_lines) = (HashMap::new(), Vec::new(), false);
        let emission_range_ms = search.time_range_ms.start..search.time_range_ms.end + MAX_DELAY_MS;
        for service in search.list_services(dataset).into_iter().map(|index| &dataset.services[index]) {
            let spans = get_spans(service);
            services.insert(service.index_name.as_str(), (service, spans));
            let ranges =
                search.conditions.iter().find_map(|condition| condition.list_candidate_lines(service));
            let ranges = ranges.unwrap_or_else(|| vec![service.get_line_range(&emission_range_ms)]);
            if ranges.iter().all(Range::is_empty) {
                continue;
            }
            let Some(spans) = spans else {
                has_unknown_lines = true;
                continue;
            };
            let candidates = list_line_spans(service, spans).flat_map(|(lines, copies)| {
                ranges
                    .iter()
                    .map(move |range| (lines.start.max(range.start)..lines.end.min(range.end), copies))
            });
            known_services.push(KnownService { service, candidates: candidates.collect() });
        }
        Self { search, percentile_tolerance, services, known_services, has_unknown_lines }
    }

    /// The error describes the first way in which `body` is wrong.
    pub fn check_answer(&self, body: &[u8]) -> Result<Verified> {
        let search = self.search;
        let answer: Answer = serde_json::from_slice(body).context("malformed response")?;
        let (total, hits) = if search.class == SearchClass::Alert {
            (answer.count.context("response has no count")?, Vec::new())
        } else {
            let hits = answer.hits.context("response has no hits")?;
            ensure!(hits.total.relation == "eq", "total is not exact");
            (hits.total.value, hits.hits)
        };
        let expected_count = total.min(search.hit_count as u64);
        ensure!(hits.len() as u64 == expected_count, "{} hits, expected {expected_count}", hits.len());
        let hit_copies = self.check_hits(&hits)?;
        // Every required line newer than this must be a hit. Lines that tie with the last hit need not.
        let cutoff_ms = match hits.last() {
            _ if search.hit_count == 0 => i64::MAX,
            Some(last_hit) if total > hits.len() as u64 => last_hit.sort[0],
            _ => i64::MIN,
        };
        let mut aggregations = AggregationCheck::new(self, &answer.aggregations, total)?;
        let (mut bounds, mut missing_line) = (Bounds::default(), None);
        self.scan_matches(|matched| {
            bounds.add_bounds(matched.copies);
            aggregations.add_match(matched);
            let name = (matched.service.index_name.as_str(), matched.line.number);
            if matched.timestamp_ms > cutoff_ms
                && matched.copies.required > 0
                && !hit_copies.contains_key(&name)
            {
                missing_line = Some(name);
            }
        });
        let possible = if self.has_unknown_lines { u64::MAX } else { bounds.possible };
        Bounds { possible, ..bounds }.check_count(total).context("total")?;
        if let Some((index_name, number)) = missing_line {
            anyhow::bail!(
                "acknowledged line {number} of {index_name} is missing from the hits (stale or lost)"
            );
        }
        aggregations.check_buckets()?;
        Ok(Verified { total, bounds })
    }

    /// Whether `index_name` is a searched index that another generator writes.
    pub fn is_unknown_index(&self, index_name: &str) -> bool {
        self.services.get(index_name).is_some_and(|(_, spans)| spans.is_none())
    }

    /// Returns the line's timestamp if the search matches it.
    #[inline]
    fn match_line(&self, service: &Service, line: Line) -> Option<i64> {
        if !self.search.conditions.iter().all(|condition| condition.matches_line(service, line)) {
            return None;
        }
        Some(service.get_timestamp_ms(line)).filter(|time_ms| self.search.time_range_ms.contains(time_ms))
    }

    pub fn scan_matches(&self, mut visit_match: impl FnMut(Match<'a>)) {
        for &KnownService { service, ref candidates } in &self.known_services {
            for (lines, copies) in candidates {
                for line in lines.clone().map(|number| service.get_line(number)) {
                    if let Some(timestamp_ms) = self.match_line(service, line) {
                        visit_match(Match { service, line, timestamp_ms, copies: *copies });
                    }
                }
            }
        }
    }

    /// Checks each hit by itself and the order. Returns the number of hits per index name and line number.
    fn check_hits(&self, hits: &[Hit]) -> Result<HashMap<(&'a str, u64), u64>> {
        ensure!(hits.is_sorted_by(|left, right| left.sort >= right.sort), "hits are not sorted newest first");
        let mut hit_copies = HashMap::new();
        let mut line_spans_by_index = HashMap::new();
        let mut ids = HashSet::new();
        let mut expected = String::new();
        for hit in hits {
            let source = hit.source.get();
            let number = serde_json::from_str::<Source>(source).context("hit source")?.sequence;
            let searched = self.services.get(hit.index.as_str());
            let &(service, spans) =
                searched.with_context(|| format!("hit {number} is from index {}", hit.index))?;
            let max_copies = match spans {
                Some(spans) => {
                    let line_spans: &Vec<_> = line_spans_by_index
                        .entry(&hit.index)
                        .or_insert_with(|| list_line_spans(service, spans).collect());
                    line_spans
                        .iter()
                        .find(|(lines, _)| lines.contains(&number))
                        .map_or(0, |(_, copies)| copies.possible)
                }
                None if number < service.get_line_count() => u64::MAX,
                None => 0,
            };
            let copy_count = hit_copies.entry((service.index_name.as_str(), number)).or_default();
            *copy_count += 1;
            ensure!(*copy_count <= max_copies, "line {number}: {copy_count} hits, sent {max_copies} times");
            ensure!(ids.insert((&hit.index, &hit.id)), "two hits have the id {}", hit.id);
            let line = service.get_line(number);
            let timestamp_ms =
                self.match_line(service, line).with_context(|| format!("hit {number} does not match"))?;
            ensure!(
                hit.sort[0] == timestamp_ms,
                "hit {number} has sort value {}, not {timestamp_ms}",
                hit.sort[0]
            );
            expected.clear();
            append_source(&mut expected, service, line);
            ensure!(source == expected, "source is {source}, expected {expected}");
            if service.has_client_ids {
                expected.clear();
                append_client_id(&mut expected, service, number);
                ensure!(hit.id == expected, "hit {number} has id {}, expected {expected}", hit.id);
            }
        }
        Ok(hit_copies)
    }
}
