//! Searches that use runs and cells, against the plain scan of a cluster without derived data.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::*;
use dunlin_protocol::{IndexMetadata, SegmentDeletes, SegmentEntry, SegmentLocation};
use dunlin_query::*;
use dunlin_schema::{FieldMapping, FieldType, Mapping};
use dunlin_searcher::*;
use dunlin_segment::{InputRow, build_segment};
use roaring::RoaringBitmap;

use crate::cluster::*;

const MILLISECOND: Timestamp = 1_000_000;
const SECOND: Timestamp = 1_000 * MILLISECOND;
const ROWS_PER_SEGMENT: usize = 300;
const WORDS: [&str; 4] = ["timeout", "refused", "slow", "query"];

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct TestRow {
    timestamp: Timestamp,
    sequence: u64,
    source: String,
}

struct TestSegment {
    id: SegmentId,
    /// Ascending.
    rows: Vec<TestRow>,
    deletes: RoaringBitmap,
}

/// One shard, served to a cluster with runs and to one with no derived data.
struct Fixture {
    clusters: [TestCluster; 2],
    index: Arc<IndexMetadata>,
    segments: Vec<TestSegment>,
    sequence: u64,
    next_id: SegmentId,
}

fn create_range(field: &str, bounds: [Option<Literal>; 2]) -> Query {
    let create_bound = |value| RangeBound { value, is_inclusive: true, is_normalized: false };
    let [lower, upper] = bounds.map(|bound| bound.map(create_bound));
    Query::from_predicate(field, Predicate::Range { lower, upper })
}

fn create_conjunction(filter: Vec<Query>, must_not: Vec<Query>) -> Query {
    Query::Bool(BoolQuery { filter, must_not, ..BoolQuery::default() })
}

/// The values are spread widely, so that the column gets hashed postings.
fn format_user(number: usize) -> String {
    (number * 7_919_113).to_string()
}

/// `kind` 1 is a date histogram, 2 is `terms`, and 3 is both, nested.
fn create_aggregations(kind: usize) -> Vec<Aggregation> {
    let create_source = |field: &str| ValueSource::new(field);
    let histogram = AggregationKind::DateHistogram(DateHistogramAggregation {
        source: create_source(TIMESTAMP_FIELD),
        rounding: DateRounding {
            interval: Interval::Fixed(7_000),
            time_zone: TimeZoneId::UTC,
            offset_milliseconds: 0,
        },
        min_doc_count: 1,
        extended_bounds: Box::default(),
        hard_bounds: Box::default(),
        order: Vec::new(),
    });
    let terms = AggregationKind::Terms(TermsAggregation::new(create_source("level.keyword")));
    let levels = [(1, histogram), (2, terms)].into_iter().filter(|level| kind & level.0 != 0);
    levels.fold(Vec::new(), |children, (_, kind)| {
        vec![Aggregation { name: "groups".to_owned(), kind, children }]
    })
}

impl Fixture {
    async fn start(searcher_count: usize, config: SearcherConfig) -> Self {
        let config = SearcherConfig { min_run_segment_bytes: 0, ..config };
        let plain_config = SearcherConfig { scans_rows: true, ..Default::default() };
        let clusters =
            [TestCluster::start(searcher_count, config).await, TestCluster::start(1, plain_config).await];
        let next_id = SegmentId { shard: ShardId(1), epoch: Epoch(1), number: 1 };
        Self { clusters, index: create_index(1, &[1]), segments: Vec::new(), sequence: 0, next_id }
    }

    fn draw_number(&self, bound: usize) -> usize {
        self.clusters[1].environment.generate_random_u64() as usize % bound
    }

    fn get_time(&self) -> Timestamp {
        self.clusters[0].environment.get_wall_time()
    }

    /// With `is_irregular`, the rows lack `message`, `duration` has a second type, and some have a `_doc_count`.
    fn create_rows(&mut self, max_age_seconds: usize, is_irregular: bool) -> Vec<TestRow> {
        let has_weights = self.draw_number(3) == 0;
        let create_row = |_| {
            self.sequence += 1;
            let level = ["error", "info", "info"][self.draw_number(3)];
            let (user, duration) = (format_user(self.draw_number(900)), self.draw_number(100));
            let [first, second] = [(); 2].map(|()| WORDS[self.draw_number(WORDS.len())]);
            let members = match is_irregular {
                true if has_weights => format!(r#""duration":{duration}.5,"_doc_count":2"#),
                true => format!(r#""duration":{duration}.5"#),
                false => format!(r#""duration":{duration},"message":"{first} {second} {user}""#),
            };
            let age = self.draw_number(max_age_seconds * SECOND as usize) as i64;
            let source = format!(r#"{{"level":"{level}","user":{user},{members}}}"#);
            TestRow { timestamp: self.get_time() - age, sequence: self.sequence, source }
        };
        (0..ROWS_PER_SEGMENT).map(create_row).collect()
    }

    /// Replaces the segments at `positions` with one that has their live rows and `rows`.
    fn replace_segments(&mut self, positions: std::ops::Range<usize>, mut rows: Vec<TestRow>) {
        let replaced: Vec<_> = self.segments.drain(positions.clone()).collect();
        for TestSegment { rows: old_rows, deletes, .. } in &replaced {
            rows.extend((0..).zip(old_rows).filter(|row| !deletes.contains(row.0)).map(|row| row.1.clone()));
        }
        rows.sort_unstable();
        let id = self.next_id;
        self.next_id.number += 1;
        let inputs = rows.iter().map(|row| InputRow {
            timestamp: row.timestamp,
            sequence: SequenceNumber(row.sequence),
            epoch: Epoch(1),
            version: 1,
            client_id: None,
            source: row.source.as_bytes(),
        });
        let built = build_segment(id, &self.index.mapping, inputs).unwrap();
        let entry = Arc::new(SegmentEntry {
            summary: built.summary,
            location: SegmentLocation::Fresh,
            deletes: None,
        });
        for cluster in &self.clusters {
            let mut owner = cluster.owner.lock();
            owner.cached_segments.insert(id, built.bytes.clone());
            let shard = owner.shards.entry(id.shard).or_default();
            shard.sequence = SequenceNumber(self.sequence);
            shard.update_segments(self.index.uuid, |segments| {
                segments.retain(|id, _| replaced.iter().all(|segment| segment.id != *id));
                segments.insert(id, entry.clone());
            });
        }
        self.segments.insert(positions.start, TestSegment { id, rows, deletes: RoaringBitmap::new() });
    }

    fn append_segment(&mut self, rows: Vec<TestRow>) {
        self.replace_segments(self.segments.len()..self.segments.len(), rows);
    }

    fn draw_recent_position(&self) -> usize {
        self.segments.len() - 1 - self.draw_number(self.segments.len().min(40))
    }

    /// Deletes one row of a recent segment, or with `is_expiry` the whole segment. Returns that row.
    fn delete_rows(&mut self, is_expiry: bool) -> TestRow {
        let position = self.draw_recent_position();
        let row = self.draw_number(self.segments[position].rows.len());
        let (TestSegment { id, deletes, rows }, mut bytes) = (&mut self.segments[position], Vec::new());
        deletes.insert(row as u32);
        deletes.serialize_into(&mut bytes).unwrap();
        self.sequence += 1;
        let (sequence, deleted_row) = (SequenceNumber(self.sequence), rows[row].clone());
        let deletes = SegmentDeletes { sequence, row_count: deletes.len() as u32, rows: bytes.into() };
        for cluster in &self.clusters {
            let mut owner = cluster.owner.lock();
            let shard = owner.shards.entry(id.shard).or_default();
            shard.sequence = sequence;
            shard.update_segments(self.index.uuid, |segments| match is_expiry {
                true => drop(segments.remove(id)),
                false => Arc::make_mut(segments.get_mut(id).unwrap()).deletes = Some(deletes.clone()),
            });
        }
        if is_expiry {
            self.segments.remove(position);
        }
        deleted_row
    }

    fn apply_random_event(&mut self) {
        match self.draw_number(12) {
            0..3 => drop(self.delete_rows(false)),
            3 => {
                let overwritten = self.delete_rows(false);
                let row =
                    TestRow { timestamp: overwritten.timestamp, ..self.create_rows(1, false).remove(0) };
                self.append_segment(vec![row]);
            }
            4 => drop(self.delete_rows(true)),
            5 => {
                let (position, rows) = (self.draw_recent_position(), self.create_rows(3, false));
                self.replace_segments(position..self.segments.len().min(position + 2), rows);
            }
            // A new owner reuses segment numbers, and rebuilds the newest rows.
            6 => {
                self.next_id =
                    SegmentId { epoch: Epoch(self.next_id.epoch.0 + 1), number: 1, ..self.next_id };
                self.replace_segments(self.segments.len() - 1..self.segments.len(), Vec::new());
            }
            7 => {
                let field_type = [FieldType::Float, FieldType::Long][self.draw_number(2)];
                let fields = [("duration", field_type), (TIMESTAMP_FIELD, FieldType::DateNanos)];
                let fields =
                    fields.map(|(name, field_type)| (name.to_owned(), FieldMapping::new(field_type))).into();
                Arc::make_mut(&mut self.index).mapping = Arc::new(Mapping { fields, ..Mapping::default() });
            }
            // A late row is merged into a segment, whose time range stays the same.
            8 | 9 => {
                let position = self.draw_recent_position();
                let timestamp = self.segments[position].rows[0].timestamp;
                let row = TestRow { timestamp, ..self.create_rows(1, false).remove(0) };
                self.replace_segments(position..position + 1, vec![row]);
            }
            _ => {}
        }
    }

    /// The first four values of `kind` give the same query each time.
    fn draw_query(&self, kind: usize) -> Query {
        let errors = create_term_query("level.keyword", "error");
        let create_bound =
            |value: usize| create_range("duration", [None, Some(Literal::from_text(value.to_string()))]);
        let user = create_term_query("user", &format_user(self.draw_number(900)));
        let word = create_term_query("message", WORDS[self.draw_number(WORDS.len())]);
        match kind {
            0 => Query::MatchAll,
            1 => errors,
            2 => create_bound(50),
            3 => create_term_query("user", &format_user(7)),
            4 => create_conjunction(vec![errors, create_bound(self.draw_number(100))], Vec::new()),
            5 => create_conjunction(vec![word], vec![user]),
            6 => create_conjunction(vec![errors], vec![word]),
            7 => create_conjunction(vec![create_bound(70)], vec![create_bound(self.draw_number(100))]),
            8 => user,
            _ => create_conjunction(
                vec![create_term_query("*", WORDS[self.draw_number(WORDS.len())])],
                vec![errors],
            ),
        }
    }

    /// A third of the ranges start at a row's timestamp, which lies inside a millisecond.
    fn draw_call(&self) -> SearchCall {
        let end = self.get_time() / MILLISECOND * MILLISECOND - 1 - [0, 0, 25 * SECOND][self.draw_number(3)];
        let rows = &self.segments[self.draw_recent_position()].rows;
        let start = match self.draw_number(3) {
            0 => rows[self.draw_number(rows.len())].timestamp + 1,
            _ => end + 1 - 100 * SECOND,
        };
        let range =
            create_range(TIMESTAMP_FIELD, [start, end].map(|time| Some(Literal::from_timestamp(time))));
        let mut call = create_call(&[&self.index]);
        call.request.query =
            create_conjunction(vec![range, self.draw_query(self.draw_number(10))], Vec::new());
        call.request.aggregations = create_aggregations([0, 1, 1, 2, 3][self.draw_number(5)]);
        call.request.size = [0, 5][self.draw_number(2)];
        let (field, order) = [
            (TIMESTAMP_FIELD, SortOrder::Descending),
            (TIMESTAMP_FIELD, SortOrder::Ascending),
            ("user", SortOrder::Descending),
        ][self.draw_number(3)];
        if self.draw_number(2) == 0 {
            call.request.sort = vec![SortField::new(SortKey::Field(field.to_owned()), order)];
        }
        if let (SearchTarget::Indexes(targets), 0) = (&mut call.target, self.draw_number(6)) {
            targets[0].filter = Some(self.draw_query(1).into());
        }
        call
    }

    /// `pinned_ids` is empty, or has a point in time of each cluster.
    async fn assert_equal_results(&self, call: SearchCall, pinned_ids: &[String]) {
        let mut results = Vec::new();
        for (position, cluster) in self.clusters.iter().enumerate() {
            let mut call = call.clone();
            if let Some(id) = pinned_ids.get(position) {
                call.target = SearchTarget::PointInTime { id: id.clone(), keep_alive: None };
            }
            results.push(cluster.client.search(call).await.unwrap().result);
        }
        assert_eq!(results[0], results[1], "{:?}", call.request);
    }

    /// Returns the segments executed, the runs answered from indexes, and the cached results used.
    async fn count_search_steps(&self, query: Query, aggregation_kind: usize) -> [u64; 3] {
        let read_counts = || {
            let status = self.clusters[0].searchers[0].get_status();
            [status.executed_segment_count, status.executed_run_count, status.result_cache_hit_count]
        };
        let (old_counts, mut call) = (read_counts(), create_call(&[&self.index]));
        (call.request.query, call.request.aggregations) = (query, create_aggregations(aggregation_kind));
        self.assert_equal_results(call, &[]).await;
        self.clusters[0].sleep_millis(10).await;
        std::array::from_fn(|index| read_counts()[index] - old_counts[index])
    }

    async fn add_regular_segments(&mut self, segment_count: usize) {
        for _ in 0..segment_count {
            self.clusters[0].sleep_millis(1_000).await;
            let rows = self.create_rows(1, false);
            self.append_segment(rows);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn runs_and_cells_match_the_plain_scan_under_every_event() {
    let slotted = SearcherConfig {
        min_distributed_segment_rows: 1,
        partition_rows: 8_000,
        min_offloaded_bytes: 1,
        max_unit_rows_per_core: 5_000,
        ..create_distributed_config()
    };
    for (searcher_count, config) in [(1, SearcherConfig::default()), (3, slotted)] {
        let config = SearcherConfig { builds_indexes_eagerly: true, max_run_segment_count: 4, ..config };
        let (mut fixture, mut pinned_ids) = (Fixture::start(searcher_count, config).await, Vec::new());
        fixture.add_regular_segments(5).await;
        for step in 0..120 {
            fixture.clusters[0].sleep_millis(3_000).await;
            let rows =
                fixture.create_rows([3, 3, 3, 3, 60][fixture.draw_number(5)], fixture.draw_number(6) == 0);
            fixture.append_segment(rows);
            fixture.apply_random_event();
            if step % 10 == 0 {
                pinned_ids.clear();
                for cluster in &fixture.clusters {
                    let (target, keep_alive) =
                        (create_call(&[&fixture.index]).target, Duration::from_secs(60));
                    let opened = cluster.client.open_point_in_time(target, Default::default(), keep_alive);
                    pinned_ids.push(opened.await.unwrap().id);
                }
            }
            for search_index in 0..20 {
                let pinned_ids = if search_index % 5 == 0 { &pinned_ids[..] } else { &[] };
                fixture.assert_equal_results(fixture.draw_call(), pinned_ids).await;
            }
        }
        let run_count = fixture.clusters[0].sum_statuses(|status| status.executed_run_count);
        assert!(run_count > 1_000, "indexes answered {run_count} runs on {searcher_count} searchers");
    }
}

#[tokio::test(start_paused = true)]
async fn new_values_cost_one_step_per_run_and_repeated_searches_one_cell() {
    let mut fixture = Fixture::start(1, SearcherConfig::default()).await;
    fixture.add_regular_segments(240).await;
    let mut counts = Vec::new();
    for user in 0..30 {
        let excluded = vec![create_term_query("user", &format_user(user))];
        counts.push(
            fixture.count_search_steps(create_conjunction(vec![fixture.draw_query(1)], excluded), 1).await,
        );
    }
    assert_eq!([counts[0], counts[29]], [[240, 0, 0], [1, 20, 0]]);
    for _ in 0..4 {
        counts.push(fixture.count_search_steps(Query::MatchAll, 3).await);
    }
    // The newest run also supplies the hits, so its members are used one by one.
    assert_eq!(counts[33], [0, 0, 19 + 12]);
}

#[tokio::test(start_paused = true)]
async fn runs_name_the_members_that_have_hits_or_rows_to_aggregate() {
    let mut fixture = Fixture::start(1, SearcherConfig::default()).await;
    fixture.add_regular_segments(240).await;
    let mut counts = [0; 2];
    for user in 0..30 {
        let query = create_conjunction(
            vec![fixture.draw_query(1), create_term_query("user", &format_user(user))],
            Vec::new(),
        );
        for (count, aggregation_kind) in counts.iter_mut().zip([1, 2]) {
            *count = fixture.count_search_steps(query.clone(), aggregation_kind).await[0];
        }
    }
    // About 27 of the 240 segments have a match.
    assert!(counts.iter().all(|&count| count < 45), "{counts:?} segments were executed");
}

#[tokio::test(start_paused = true)]
async fn only_often_searched_columns_keep_indexes_in_more_than_a_small_share_of_the_cache() {
    for (run_cache_bytes, is_ample) in [(1 << 30, true), (640 << 10, false)] {
        let mut fixture = Fixture::start(1, SearcherConfig { run_cache_bytes, ..Default::default() }).await;
        fixture.add_regular_segments(240).await;
        let mut run_counts = Vec::new();
        for interval_millis in [10_000, 100, 60_000] {
            let mut run_count = 0;
            for bound in 0..30 {
                let query = create_range(
                    "duration",
                    [None, Some(Literal::from_text((interval_millis / 100 + bound).to_string()))],
                );
                run_count = fixture.count_search_steps(query, 1).await[1];
                fixture.clusters[0].sleep_millis(interval_millis).await;
            }
            run_counts.push(run_count);
        }
        assert_eq!(run_counts[1], 20);
        assert!(
            if is_ample { run_counts == [20; 3] } else { run_counts[0].max(run_counts[2]) < 10 },
            "{run_counts:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn run_counts_its_other_members_after_one_has_expired() {
    let mut fixture = Fixture::start(1, SearcherConfig::default()).await;
    fixture.add_regular_segments(48).await;
    for bound in 0..31 {
        if bound == 30 {
            fixture.delete_rows(true);
        }
        let query = create_range("duration", [None, Some(Literal::from_text((50 + bound).to_string()))]);
        let [segment_count, run_count, _] = fixture.count_search_steps(query, 1).await;
        assert!(bound < 29 || (segment_count, run_count) == (1, 4), "{segment_count} segments at {bound}");
    }
}

#[tokio::test(start_paused = true)]
async fn searcher_without_result_cache_keeps_no_cell() {
    let mut fixture = Fixture::start(1, SearcherConfig { result_cache_bytes: 0, ..Default::default() }).await;
    fixture.add_regular_segments(24).await;
    for _ in 0..30 {
        assert_eq!(fixture.count_search_steps(fixture.draw_query(1), 1).await[2], 0);
    }
    assert!(fixture.clusters[0].sum_statuses(|status| status.executed_run_count) > 0);
    assert_eq!(fixture.clusters[0].sum_statuses(|status| status.result_cache_bytes), 0);
}
