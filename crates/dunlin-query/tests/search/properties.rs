//! Compares seeded requests with the oracle, on several splits of the same rows into segments.
//!
//! `DUNLIN_SEED_COUNT` runs more seeds.

use std::collections::BTreeMap;

use dunlin_core::{HashMap, SegmentId};
use dunlin_query::*;
use dunlin_schema::{FieldKinds, Mapping, PathKind, ValueKind};
use dunlin_segment::GroupLimits;
use fastrand::Rng;
use serde_json::Value as Json;

use crate::generate_data::*;
use crate::generate_request::RequestGenerator;
use crate::harness::*;
use crate::oracle_query::Oracle;
use crate::oracle_sort::{compare_sort_values, sort_documents};

/// The path of the first difference. A hit's segment number and row are checked by the harness.
fn find_difference(
    actual: &Json,
    expected: &Json,
    tolerance: f64,
    percentile_tolerance: f64,
) -> Option<String> {
    match (actual, expected) {
        (Json::Object(actual), Json::Object(expected)) if actual.keys().eq(expected.keys()) => actual
            .iter()
            .filter(|entry| !["number", "epoch", "row"].contains(&entry.0.as_str()))
            .find_map(|(key, value)| {
                let tolerance = match key.as_str() {
                    "score" | "max_score" => 1e-4,
                    "Percentiles" => percentile_tolerance,
                    _ => tolerance,
                };
                Some(format!(
                    "/{key}{}",
                    find_difference(value, &expected[key], tolerance, percentile_tolerance)?
                ))
            }),
        (Json::Array(actual), Json::Array(expected)) if actual.len() == expected.len() => (0..actual.len())
            .find_map(|index| {
                Some(format!(
                    "/{index}{}",
                    find_difference(&actual[index], &expected[index], tolerance, percentile_tolerance)?
                ))
            }),
        (Json::Number(left), Json::Number(right)) if left.is_f64() && right.is_f64() => {
            let (left, right) = (left.as_f64()?, right.as_f64()?);
            ((left - right).abs() > tolerance * right.abs().max(1.0))
                .then(|| format!(": {left} instead of {right}"))
        }
        _ => (actual != expected).then(|| {
            format!(
                ": {actual:.900} instead of {expected:.900}",
                actual = actual.to_string(),
                expected = expected.to_string()
            )
        }),
    }
}

/// The literal that a client sends back for a sort value or a composite key.
fn convert_to_literal(value: &Value) -> Option<Literal> {
    Some(match value {
        Value::Missing => return None,
        Value::String(text) => Literal::from_text(text),
        Value::Ip(address) => Literal::from_text(address.to_string()),
        Value::Boolean(boolean) => create_number(boolean),
        Value::Integer(integer) | Value::DateNanos(integer) => create_number(integer),
        Value::Unsigned(integer) => create_number(integer),
        Value::Float(float) => create_number(float),
        Value::Date(timestamp) => create_number(timestamp / MILLISECOND),
    })
}

struct Fixture {
    seed: u64,
    mapping: Mapping,
    kinds: Option<std::sync::Arc<FieldKinds>>,
    documents: Vec<Document>,
    /// Different splits of `documents` into segments.
    layouts: Vec<Vec<Segment>>,
    cache: HashMap<(SegmentId, u128), PartialResult>,
    percentile_tolerance: f64,
}

impl Fixture {
    fn new(seed: u64, document_count: u64, shard_count: u16, part_count: i64, limits: GroupLimits) -> Self {
        let mut random = Rng::with_seed(seed);
        let (mapping, documents) =
            (create_mapping(), generate_documents(&mut random, document_count, shard_count));
        let is_split_by_time = random.bool();
        let mut parts: BTreeMap<(u16, i64), Vec<&Document>> = BTreeMap::new();
        for document in &documents {
            let part = if is_split_by_time {
                (document.timestamp - START_TIME) * part_count / TIME_SPAN
            } else {
                random.i64(0..part_count)
            };
            parts.entry((document.shard, part)).or_default().push(document);
        }
        let mut segments: Vec<Segment> = (0..)
            .zip(parts.into_values())
            .map(|(number, part)| Segment::build(number, &mapping, part, limits))
            .collect();
        random.shuffle(&mut segments);
        let layouts = vec![merge_by_shard(&segments, &mapping, limits), segments];
        let percentile_tolerance = if document_count > 160 { 0.008 } else { 1e-9 };
        Self {
            seed,
            mapping,
            kinds: None,
            documents,
            layouts,
            cache: HashMap::default(),
            percentile_tolerance,
        }
    }

    /// Returns the expected result without `from` and `size` applied to its hits.
    fn compute_expected(&self, request: &SearchRequest, previous: Option<&SearchResult>) -> SearchResult {
        let time_range = request.get_time_range(&self.mapping);
        let live_documents = self.documents.iter().filter(|document| !document.is_deleted);
        let oracle = Oracle {
            documents: live_documents
                .clone()
                .filter(|document| time_range.contains(document.timestamp))
                .collect(),
            uses_bm25: request.needs_statistics(),
            composite_after: previous.and_then(find_after_key),
            statistics: Default::default(),
        };
        let mut matches: Vec<_> =
            live_documents.map(|document| (document, oracle.score_query(document, &request.query))).collect();
        matches.retain(|entry| entry.1.is_some());
        let aggregations = oracle.compute_aggregations(
            &matches.iter().map(|entry| entry.0).collect::<Vec<_>>(),
            &request.aggregations,
            None,
        );
        matches.retain(|entry| {
            request.post_filter.iter().all(|query| oracle.score_query(entry.0, query).is_some())
        });
        let has_scores = request.size > 0 && (request.sort.is_empty() || request.track_scores);
        matches.iter_mut().for_each(|entry| entry.1 = entry.1.filter(|_| has_scores));
        let count = matches.len() as u64;
        let mut hits = sort_documents(&matches, &request.sort, &[]);
        if let Some(last) = previous.and_then(|previous| previous.hits.last()) {
            if request.search_after.is_some() {
                hits.retain(|hit| {
                    compare_sort_values(&request.sort, &hit.sort_values, &last.sort_values).is_gt()
                });
            } else if request.scroll_after.is_some() {
                hits.drain(..=hits.iter().position(|hit| hit.sequence == last.sequence).unwrap());
            }
        }
        let total = match request.track_total_hits {
            TrackTotalHits::Disabled => None,
            TrackTotalHits::UpTo(limit) if count > limit => {
                Some(TotalHits { value: limit, is_lower_bound: true })
            }
            _ => Some(TotalHits { value: count, is_lower_bound: false }),
        };
        let max_score = matches.iter().filter_map(|entry| entry.1).reduce(f32::max);
        SearchResult { total, max_score, hits, aggregations, ..SearchResult::default() }
    }

    fn check_request(
        &mut self,
        request: &SearchRequest,
        previous: Option<&SearchResult>,
        max_round_count: usize,
    ) -> SearchResult {
        let describe_case = |cause: &dyn std::fmt::Display| {
            format!("seed {}: {cause}\n{}", self.seed, serde_json::to_string(request).unwrap())
        };
        let mut expected = self.compute_expected(request, previous);
        let mut results = Vec::new();
        for layout in &self.layouts {
            for access in [
                &mut Access::RowScan,
                &mut Access::Plain,
                &mut Access::Combined,
                &mut Access::Indexed { builds_eagerly: true },
                &mut Access::Optimized { cache: &mut self.cache, max_round_count },
            ] {
                results.push(
                    run_search(
                        request,
                        BoundSchema { mapping: &self.mapping, kinds: self.kinds.as_deref() },
                        layout,
                        access,
                    )
                    .unwrap_or_else(|error| panic!("{}", describe_case(&error))),
                );
            }
        }
        if let level_count @ 1.. = request.count_terms_levels() {
            let search = |request: &_| {
                run_search(
                    request,
                    BoundSchema { mapping: &self.mapping, kinds: self.kinds.as_deref() },
                    &self.layouts[0],
                    &mut Access::Plain,
                )
                .unwrap()
            };
            for partition_count in [1, 3] {
                let mut restricted = request.clone();
                for level in 0..level_count {
                    let select_keys = |index| {
                        let partition = (partition_count > 1).then_some((index, partition_count));
                        search(&restricted.create_selection_request(level, partition))
                    };
                    let selections: Vec<_> = (0..partition_count).map(select_keys).collect();
                    restricted.apply_selection(level, &selections);
                    if level + 2 >= level_count {
                        results.push(search(&restricted));
                    }
                }
            }
        }
        let all_hits = std::mem::take(&mut expected.hits);
        expected.hits =
            all_hits.iter().skip(request.from as usize).take(request.size as usize).cloned().collect();
        // Rounding may order two nearly equal scores either way.
        for (hit, actual) in
            expected.hits.iter_mut().zip(&results[0].hits).filter(|_| request.sort.is_empty())
        {
            let is_near = |other: &&Hit| {
                other.score != hit.score && (other.score.unwrap() - hit.score.unwrap()).abs() < 1e-5
            };
            if all_hits.iter().any(|other| is_near(&other)) {
                let twin = all_hits.iter().find(|other| {
                    other.sequence == actual.sequence && (other.score == hit.score || is_near(other))
                });
                *hit = twin.unwrap_or(hit).clone();
            }
        }
        let convert_result = |result: &SearchResult| serde_json::to_value(result).unwrap();
        let (expected, first) = (convert_result(&expected), convert_result(&results[0]));
        for (index, result) in results.iter().map(convert_result).enumerate() {
            let difference = find_difference(&result, &expected, 1e-9, self.percentile_tolerance)
                .or_else(|| find_difference(&result, &first, 1e-14, 0.0));
            assert!(
                difference.is_none(),
                "{}",
                describe_case(&format_args!("run {index}: {}", difference.unwrap()))
            );
        }
        results.remove(0)
    }

    /// Checks each request, its next page, and the same request with another time range.
    fn check_requests(&mut self, request_count: usize) {
        let documents = self.documents.clone();
        let random = Rng::with_seed(self.seed + 1);
        let mut generator = RequestGenerator {
            random,
            documents: &documents,
            is_large: documents.len() > 160,
            has_ids: false,
        };
        for _ in 0..request_count {
            let request = generator.generate_request();
            let max_round_count =
                1 + usize::from(generator.has_ids || request.track_total_hits == TrackTotalHits::Disabled);
            let result = self.check_request(&request, None, max_round_count);

            let mut next_page = SearchRequest { from: 0, ..request.clone() };
            match result.hits.last().filter(|_| !request.sort.is_empty()) {
                Some(hit) if generator.random.bool() => next_page.scroll_after = Some(hit.clone()),
                hit => {
                    next_page.search_after =
                        hit.map(|hit| hit.sort_values.iter().map(convert_to_literal).collect())
                }
            }
            if let Some(Aggregation { kind: AggregationKind::Composite(composite), .. }) =
                next_page.aggregations.first_mut()
            {
                composite.after =
                    find_after_key(&result).map(|key| key.iter().map(convert_to_literal).collect());
            }
            if next_page != request {
                self.check_request(&next_page, Some(&result), max_round_count);
            }
            let mut moved = request;
            if let (Query::Bool(BoolQuery { filter, .. }), true) = (&mut moved.query, generator.random.bool())
            {
                *filter = vec![generator.generate_time_filter()];
                self.check_request(&moved, None, max_round_count);
            }
        }
    }
}

fn find_after_key(result: &SearchResult) -> Option<Vec<Value>> {
    let AggregationResult::Buckets { buckets, .. } = result.aggregations.first()? else { return None };
    if let BucketKey::Composite(key) = &buckets.last()?.key { Some(key.clone()) } else { None }
}

pub fn get_seed_count(default: u64) -> u64 {
    std::env::var("DUNLIN_SEED_COUNT").map_or(default, |text| text.parse().unwrap())
}

#[test]
fn small_segments_agree_with_the_oracle() {
    for seed in 0..get_seed_count(24) {
        Fixture::new(seed, 1 + seed * 37 % 150, 2, 1 + seed as i64 % 9, GroupLimits::default())
            .check_requests(40);
    }
}

#[test]
fn segments_with_many_row_groups_and_chunks_agree_with_the_oracle() {
    for seed in 0..get_seed_count(24) {
        let limits = GroupLimits {
            max_rows: [3, 10, 70][seed as usize % 3],
            chunk_bytes: 64,
            ..GroupLimits::default()
        };
        Fixture::new(1_000_000 + seed, 150, 1 + seed as u16 % 2, 2, limits).check_requests(40);
    }
}

#[test]
fn large_segments_agree_with_the_oracle() {
    for seed in 0..get_seed_count(24) / 24 {
        let limits = GroupLimits { max_rows: 1_000, chunk_bytes: 4_096, ..GroupLimits::default() };
        Fixture::new(2_000_000 + seed, 3_000, 1, 2, limits).check_requests(40);
    }
}

#[test]
fn sorts_and_aggregations_of_quoted_values_agree_with_the_oracle_on_plain_ones() {
    let paths = ["flag", "status", "took"];
    let mut checked_count = 0;
    for seed in 0..get_seed_count(24) / 4 {
        let limits = GroupLimits { max_rows: 70, ..GroupLimits::default() };
        let mut fixture = Fixture::new(3_000_000 + seed, 150, 1, 1, limits);
        let (documents, mut random) = (fixture.documents.clone(), Rng::with_seed(seed));
        let quote_values = |document: &Document| {
            let mut source: Json = document.source.parse().unwrap();
            for path in paths.into_iter().filter(|_| random.bool()) {
                source[path] = match &source[path] {
                    Json::Null => "".into(),
                    Json::Number(number) => format!("{:.3}", number.as_f64().unwrap()).into(),
                    boolean => boolean.to_string().into(),
                };
            }
            Document { source: source.to_string(), ..document.clone() }
        };
        let kinds = [ValueKind::Boolean, ValueKind::Integer, ValueKind::Float].map(PathKind::from);
        fixture.kinds = Some(FieldKinds::from_sorted(paths.into_iter().zip(kinds), false));
        let quoted: Vec<_> = documents.iter().map(quote_values).collect();
        fixture.layouts = vec![vec![Segment::build(0, &fixture.mapping, quoted.iter().collect(), limits)]];
        let mut generator =
            RequestGenerator { random, documents: &documents, is_large: false, has_ids: false };
        for _ in 0..200 {
            let request =
                SearchRequest { query: Query::MatchAll, post_filter: None, ..generator.generate_request() };
            // A `.keyword` field and a query on text can tell the spellings apart.
            let text = serde_json::to_string(&request).unwrap();
            if paths.iter().any(|path| text.contains(path))
                && !text.contains(".keyword")
                && !text.contains("predicate")
            {
                fixture.check_request(&request, None, 2);
                checked_count += 1;
            }
        }
    }
    assert!(checked_count >= get_seed_count(24), "{checked_count} requests were checked");
}
