//! Builds segments from documents and runs searches on them as a searcher does.

use std::collections::BTreeMap;

use bytes::Bytes;
use dunlin_core::*;
use dunlin_query::*;
use dunlin_schema::*;
use dunlin_segment::{
    BuiltSegment, ColumnPaths, CombinedInput, CombinedSegment, GroupLimits, IndexAccess, IndexBudget,
    InputRow, MergeInput, ReadError, SegmentIndexes, SegmentReader, build_segment_with_limits,
    merge_segments_with_limits,
};
use roaring::RoaringBitmap;
use serde_json::Value as Json;

pub const INDEX_NAME: &str = "logs";
pub const INDEX_UUID: IndexUuid = IndexUuid(7);
pub const MILLISECOND: i64 = 1_000_000;
/// 2026-03-29T00:00:00Z, an hour before Europe's clocks go forward.
pub const START_TIME: i64 = 1_774_742_400_000 * MILLISECOND;

#[derive(Clone, Debug)]
pub struct Document {
    pub timestamp: i64,
    pub shard: u16,
    pub sequence: u64,
    pub client_id: Option<String>,
    pub source: String,
    /// The values of `source` by dotted path.
    pub fields: BTreeMap<String, Vec<Json>>,
    pub is_deleted: bool,
}

fn flatten_json(path: &str, json: &Json, output: &mut BTreeMap<String, Vec<Json>>) {
    match json {
        Json::Null => {}
        Json::Array(items) => items.iter().for_each(|item| flatten_json(path, item, output)),
        Json::Object(members) => members.iter().for_each(|(key, value)| {
            flatten_json(&if path.is_empty() { key.clone() } else { format!("{path}.{key}") }, value, output);
        }),
        _ => output.entry(path.to_owned()).or_default().push(json.clone()),
    }
}

impl Document {
    pub fn new(timestamp: i64, shard: u16, sequence: u64, source: &Json) -> Self {
        let mut fields = BTreeMap::new();
        flatten_json("", source, &mut fields);
        Self {
            timestamp,
            shard,
            sequence,
            client_id: None,
            source: source.to_string(),
            fields,
            is_deleted: false,
        }
    }

    pub fn get_id(&self) -> String {
        let (shard, sequence) = (ShardId(self.shard), SequenceNumber(self.sequence));
        let generated = GeneratedId { shard, epoch: Epoch(1), sequence, timestamp: self.timestamp };
        self.client_id.clone().unwrap_or_else(|| DocumentId::Generated(generated).encode(INDEX_UUID))
    }

    pub fn compute_slice_key(&self) -> u64 {
        let id = self.get_id();
        GeneratedId::decode(&id, INDEX_UUID).map_or_else(
            || dunlin_segment::hash_client_id(&id),
            |id| u64::from(id.shard.0) * (1 << 42) + id.sequence.0,
        )
    }

    pub fn get_doc_value(&self) -> i64 {
        i64::from(self.shard) * (1 << 42) + self.sequence as i64
    }
}

pub struct Segment {
    pub built: BuiltSegment,
    pub reader: SegmentReader,
    pub deletes: RoaringBitmap,
    pub indexes: (SegmentIndexes, UnlimitedBudget),
}

#[derive(Default)]
pub struct UnlimitedBudget {
    pub byte_count: std::cell::Cell<usize>,
}

impl IndexBudget for UnlimitedBudget {
    fn reserve_bytes(&self, byte_count: usize) -> bool {
        self.byte_count.update(|total| total + byte_count);
        true
    }

    fn release_bytes(&self, byte_count: usize) {
        self.byte_count.update(|total| total - byte_count);
    }
}

impl Segment {
    /// `documents` are of one shard.
    pub fn build(number: u64, mapping: &Mapping, mut documents: Vec<&Document>, limits: GroupLimits) -> Self {
        documents.sort_by_key(|document| (document.timestamp, document.sequence));
        let rows = documents.iter().map(|document| InputRow {
            timestamp: document.timestamp,
            sequence: SequenceNumber(document.sequence),
            epoch: Epoch(1),
            version: 1,
            client_id: document.client_id.as_deref(),
            source: document.source.as_bytes(),
        });
        let id = SegmentId { shard: ShardId(documents[0].shard), epoch: Epoch(1), number };
        let built = build_segment_with_limits(id, mapping, rows.collect(), limits).unwrap();
        let deletes = (0..).zip(&documents).filter(|entry| entry.1.is_deleted).map(|entry| entry.0).collect();
        Self { reader: built.open_reader().unwrap(), built, deletes, indexes: Default::default() }
    }

    pub fn create_context(&self, hit_mode: HitMode) -> SegmentContext<'_> {
        let deletes = Some(&self.deletes).filter(|deletes| !deletes.is_empty());
        static LIMITS: std::sync::LazyLock<RequestLimits> =
            std::sync::LazyLock::new(RequestLimits::create_unlimited);
        SegmentContext {
            indexes: None,
            matching_rows: None,
            limits: &LIMITS,
            time_range: TimeRange::ALL,
            read_strategy: ReadStrategy::default(),
            summary: &self.built.summary,
            index_name: INDEX_NAME,
            index_uuid: INDEX_UUID,
            deletes,
            hit_mode,
        }
    }

    /// Starts with only the footer and the plan's first chunks. Also returns the number of later rounds.
    pub fn search_cold(&self, plan: &SearchPlan, context: &SegmentContext) -> Result<(PartialResult, usize)> {
        let mut chunks: HashMap<ChunkRange, Bytes> = HashMap::default();
        let mut needed = plan.list_first_chunks(&self.built.summary);
        for round_count in 0.. {
            for range in needed {
                let bytes = self.built.bytes.slice(range.offset as usize..range.to_range().end as usize);
                assert!(chunks.insert(range, bytes).is_none(), "{range:?} was requested twice");
            }
            needed = match plan.search_segment(context, &self.reader, &chunks) {
                Ok(partial) => return Ok((partial, round_count)),
                Err(ReadError::NeedChunks(ranges)) => ranges,
                Err(ReadError::Failed(error)) => return Err(error),
            };
        }
        unreachable!("every round adds a chunk")
    }
}

/// One segment for each shard, without the deleted rows.
pub fn merge_by_shard(segments: &[Segment], mapping: &Mapping, limits: GroupLimits) -> Vec<Segment> {
    let mut inputs: BTreeMap<ShardId, Vec<MergeInput>> = BTreeMap::new();
    for Segment { built, reader, deletes, .. } in segments {
        let input = MergeInput { reader, source: &built.bytes, deleted_rows: Some(deletes) };
        inputs.entry(built.summary.id.shard).or_default().push(input);
    }
    let merge_inputs = |(shard, inputs): (ShardId, Vec<MergeInput>)| {
        let built = merge_segments_with_limits(
            SegmentId { shard, epoch: Epoch(2), number: 0 },
            mapping,
            &inputs,
            limits,
        )
        .unwrap()
        .segment;
        Segment {
            reader: built.open_reader().unwrap(),
            built,
            deletes: RoaringBitmap::new(),
            indexes: Default::default(),
        }
    };
    inputs.into_iter().map(merge_inputs).collect()
}

pub enum Access<'a> {
    /// As `Plain`, but each row is evaluated, without any stored filter, postings or count.
    RowScan,
    /// Every segment is searched in full, with all of its chunks in memory.
    Plain,
    /// With in-memory indexes, and without collecting hits from a segment that can have none.
    Indexed { builds_eagerly: bool },
    /// A combined segment of all segments gives the total and the aggregations, if the plan allows. They supply only hits.
    Combined,
    /// Segments are skipped or answered from their summary or from `cache` where possible. Otherwise their
    /// chunks are fetched in rounds, and the partial result is serialized.
    Optimized { cache: &'a mut HashMap<(SegmentId, u128), PartialResult>, max_round_count: usize },
}

/// `None` if `segments` have no row, or too many for one combined segment.
fn search_combined(
    plan: &SearchPlan,
    paths: &ColumnPaths,
    segments: &[Segment],
) -> Result<Option<PartialResult>> {
    if !(1..=65_536).contains(&segments.iter().map(|segment| segment.built.summary.row_count).sum::<u32>()) {
        return Ok(None);
    }
    let inputs = segments.iter().map(|Segment { built, reader, .. }| CombinedInput {
        index_name: INDEX_NAME,
        reader,
        source: &built.bytes,
    });
    let combined = CombinedSegment::build(&Vec::from_iter(inputs), paths)?;
    let mut deletes = RoaringBitmap::new();
    for (position, segment) in segments.iter().enumerate() {
        deletes.extend(
            segment.deletes.iter().map(|row| u32::from(combined.get_member_rows(position)[row as usize])),
        );
    }
    let context = SegmentContext {
        summary: &combined.segment.summary,
        index_name: "",
        deletes: Some(&deletes),
        ..segments[0].create_context(HitMode::Skip)
    };
    Ok(Some(plan.search_segment(&context, &combined.reader, &combined.segment.bytes)?))
}

pub fn run_search<'a>(
    request: &SearchRequest,
    schema: impl Into<BoundSchema<'a>> + Copy,
    segments: &[Segment],
    access: &mut Access,
) -> Result<SearchResult> {
    let mut request: SearchRequest = postcard::from_bytes(&postcard::to_stdvec(request).unwrap()).unwrap();
    // A row scan lists the terms of all times, for which the other accesses would need the root's pass.
    request.scans_rows = matches!(access, Access::RowScan) && !request.needs_term_listing();
    if request.needs_statistics() {
        request.statistics =
            Some(run_search(&request.create_statistics_request(), schema, segments, access)?.statistics);
    }
    let plan = SearchPlan::compile(&request, schema)?;
    let mut merged = PartialResult::default();
    // A searcher may cache the parts of a segment separately.
    let list_parts = |segment: &Segment| {
        let TimeRange { start, end } = segment.built.summary.time_range;
        match segment.built.summary.row_count % 3 {
            0 => vec![
                TimeRange { start: start.midpoint(end) + 1, end },
                TimeRange { start, end: start.midpoint(end) },
            ],
            _ => vec![TimeRange::ALL],
        }
    };
    let condition = plan.derive_key_condition();
    let is_plain = matches!(access, Access::Plain | Access::RowScan);
    let paths = plan.list_column_paths().filter(|_| matches!(access, Access::Combined));
    let combined = paths.map(|paths| search_combined(&plan, &paths, segments)).transpose()?.flatten();
    combined.iter().try_for_each(|partial| merged.merge(partial, &request))?;
    for (segment, time_range) in segments.iter().flat_map(|segment| {
        if is_plain { vec![TimeRange::ALL] } else { list_parts(segment) }
            .into_iter()
            .map(move |part| (segment, part))
    }) {
        let summary = &segment.built.summary;
        let partial = match access {
            Access::Plain | Access::RowScan => plan.search_segment(
                &segment.create_context(HitMode::Collect),
                &segment.reader,
                &segment.built.bytes,
            )?,
            Access::Combined => {
                let context = SegmentContext { time_range, ..segment.create_context(HitMode::Collect) };
                let partial = plan.search_segment(&context, &segment.reader, &segment.built.bytes)?;
                if combined.is_some() { partial.into_hits() } else { partial }
            }
            &mut Access::Indexed { builds_eagerly } => {
                let Some(hit_mode) = plan.select_hit_mode(summary, &merged) else { continue };
                let (indexes, budget) = &segment.indexes;
                let indexes = Some(IndexAccess { indexes, budget, builds_eagerly });
                let context = SegmentContext { time_range, indexes, ..segment.create_context(hit_mode) };
                plan.search_segment(&context, &segment.reader, &segment.built.bytes)?
            }
            Access::Optimized { cache, max_round_count } => {
                let Some(hit_mode) = plan.select_hit_mode(summary, &merged) else { continue };
                let is_likely_hit = summary.byte_count % 2 == 0;
                let read_strategy = ReadStrategy {
                    is_fetched_elsewhere: false,
                    likely_hit_times: if is_likely_hit { summary.time_range } else { TimeRange::EMPTY },
                    defers_hit_columns: summary.byte_count % 3 == 0,
                    skips_missing_postings: summary.byte_count % 5 < 2,
                };
                let max_round_count =
                    *max_round_count << usize::from(read_strategy.defers_hit_columns && !is_likely_hit);
                let context =
                    SegmentContext { time_range, read_strategy, ..segment.create_context(hit_mode) };
                let key =
                    (summary.id, plan.get_cache_key(summary.time_range.intersect(time_range), hit_mode));
                match plan.search_summary(&context).or_else(|| cache.get(&key).cloned()) {
                    Some(partial) => partial,
                    None => {
                        let (partial, round_count) = segment.search_cold(&plan, &context)?;
                        assert!(round_count <= max_round_count, "{round_count} rounds for {request:#?}");
                        cache.insert(key, partial.clone());
                        postcard::from_bytes(&postcard::to_stdvec(&partial).unwrap()).unwrap()
                    }
                }
            }
        };
        // As in a search of many indexes.
        if !is_plain && !condition.accepts_all() {
            let filter = segment.reader.build_key_filter(&segment.built.bytes)?;
            if !condition.is_satisfied(|key| filter.may_have_key(key), |id| filter.find_bounds(id)) {
                continue;
            }
        }
        merged.merge(&partial, &request)?;
    }
    let result = merged.finalize(&request)?;
    for hit in result.collect_hits() {
        let segment = segments.iter().find(|segment| segment.built.summary.id == hit.segment).unwrap();
        let metadata = &segment.reader.fetch_metadata(&segment.built.bytes, &[hit.row]).unwrap()[0];
        assert_eq!((metadata.timestamp, metadata.sequence), (hit.timestamp, hit.sequence));
    }
    Ok(result)
}

pub fn create_number(number: impl ToString) -> Literal {
    let text = number.to_string();
    let start = text.parse::<i64>().ok().and_then(|milliseconds| milliseconds.checked_mul(MILLISECOND));
    let time_range = start.map(|start| TimeRange { start, end: start + MILLISECOND - 1 });
    Literal { text, is_string: false, time_range, default_format_zone: None }
}

pub fn format_date(timestamp: i64) -> String {
    jiff::Timestamp::from_nanosecond(timestamp.into()).unwrap().to_string()
}

/// Stands for the whole millisecond of `timestamp`.
pub fn create_date(timestamp: i64) -> Literal {
    let start = timestamp - timestamp.rem_euclid(MILLISECOND);
    Literal {
        time_range: Some(TimeRange { start, end: start + MILLISECOND - 1 }),
        ..Literal::from_text(format_date(start))
    }
}

pub fn create_source(field: &str) -> ValueSource {
    ValueSource::new(field)
}

pub fn create_aggregation(name: &str, kind: AggregationKind, children: Vec<Aggregation>) -> Aggregation {
    Aggregation { name: name.to_owned(), kind, children }
}
