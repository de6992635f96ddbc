//! A request compiled against one schema.

pub(crate) mod aggregation;
mod column_paths;
mod cost;
mod deletion;
mod directory_condition;
pub(crate) mod field;
mod index_names;
pub(crate) mod inferred;
mod key_condition;
mod mixed_phrase;
pub(crate) mod node;
pub(crate) mod pattern;
pub(crate) mod predicate;
mod probes;
mod query;
mod ranking;
pub(crate) mod table;
mod table_filter;
pub(crate) mod tokenless;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::Arc;

use aggregation::{AggregationPlan, HitPlan};
use dunlin_core::{
    ChunkRange, HashMap, HashSet, RequestLimits, ReservationPart, Result, SegmentSummary, TimeRange,
    format_error,
};
use dunlin_protocol::IndexMetadata;
use dunlin_schema::FieldKinds;
use dunlin_segment::FilterProbe;
use field::FieldResolver;
use node::{BoolNode, BoundField, Node};
use query::extract_time_range;
use xxhash_rust::xxh3::xxh3_128;

pub use self::directory_condition::DirectoryCondition;
use crate::*;

/// Immutable, and valid for every index with the schema that it was compiled against.
pub struct SearchPlan {
    automaton_bytes: usize,
    pub(crate) kind: RequestKind,
    pub(crate) is_deletion: bool,
    pub(crate) scans_rows: bool,
    pub(crate) time_range: TimeRange,
    /// The query without `time_range`.
    pub(crate) root: Node,
    pub(crate) post_filter: Option<Node>,
    /// Each is sorted.
    pub(crate) id_lists: Vec<Vec<String>>,
    /// The identifiers and words in `root`. Empty if they are not used to skip row groups.
    pub(crate) probes: Vec<FilterProbe>,
    pub(crate) scoring: Scoring,
    /// No score exceeds it.
    pub(crate) max_score: f32,
    pub(crate) hits: HitPlan,
    /// Counting may stop once this many rows have matched.
    pub(crate) count_limit: u64,
    pub(crate) aggregations: Vec<AggregationPlan>,
    pub(crate) max_aggregation_bytes: usize,
    /// Parallel to `PartialResult::term_lists`.
    pub(crate) term_lists: Vec<AggregationPlan>,
    /// Of everything but `time_range` that a partial result depends on.
    hash: u128,
    /// If no column is a costly one.
    row_cost: u64,
    is_identifier_lookup: bool,
}

pub(crate) enum Scoring {
    /// Also for a search that uses no scores.
    Constant(f32),
    /// Without statistics, every leaf scores 1.
    PerRow(Option<ScoringStatistics>),
}

pub(crate) struct Compiler<'a> {
    resolver: FieldResolver<'a>,
    limits: Option<(&'a RequestLimits, ReservationPart<'a>)>,
    id_lists: Vec<Vec<String>>,
    type_conflicts: &'a [(String, TypeConflict)],
    partial_fields: &'a BTreeMap<String, PartialField>,
    aliased_indexes: &'a [(Vec<String>, Vec<String>)],
    is_deletion: bool,
    scans_rows: bool,
    /// For the second reading of a deletion: a quoted number is text and a plain one a number, whatever its field's type.
    reads_own_types: bool,
    /// Set while the tokens of one text are compiled as separate predicates.
    split_text_tokens: Option<predicate::DateTokens>,
    leaf_count: usize,
    automaton_bytes: usize,
    constant_score: Option<f32>,
}

impl Compiler<'_> {
    fn account_automaton(&mut self, byte_count: usize) -> Result<()> {
        self.automaton_bytes += byte_count;
        if self.automaton_bytes <= MAX_QUERY_AUTOMATON_BYTES {
            let Some((limits, memory)) = self.limits.as_mut().filter(|_| byte_count > 0) else {
                return dunlin_core::check_job_cancellation();
            };
            limits.check_interruption()?;
            return memory.grow_to(self.automaton_bytes);
        }
        Err(format_error!(
            LimitExceeded,
            "the wildcard and regexp patterns need more than {} MiB",
            MAX_QUERY_AUTOMATON_BYTES >> 20
        ))
    }
}

impl SearchRequest {
    /// No row outside this range affects the result. A declared date format can change it.
    pub fn get_time_range<'a>(&self, schema: impl Into<BoundSchema<'a>>) -> TimeRange {
        match self.extracts_time_range() {
            true => extract_time_range(&mut self.query.clone(), &mut FieldResolver::new(schema)),
            false => TimeRange::ALL,
        }
    }

    /// A row scan tests each row's time. The other kinds of request are defined by their range.
    fn extracts_time_range(&self) -> bool {
        !self.scans_rows || self.kind != RequestKind::Search
    }

    /// Groups the `indexes` that can share a plan: those with one mapping and one table in `kinds`. Yields the request to
    /// compile, the schema and the positions of each group. The request has the filters of the group's indexes only.
    pub fn group_indexes<'a>(
        &'a self,
        indexes: &'a [Arc<IndexMetadata>],
        kinds: &'a [Arc<FieldKinds>],
    ) -> impl Iterator<Item = (Cow<'a, Self>, BoundSchema<'a>, Vec<usize>)> {
        let (mut groups, mut group_numbers) = (Vec::new(), HashMap::default());
        for (position, schema) in BoundSchema::from_indexes(indexes, kinds).enumerate() {
            let number = *group_numbers.entry(schema.get_identity()).or_insert_with(|| {
                groups.push((schema, Vec::new()));
                groups.len() - 1
            });
            groups[number].1.push(position);
        }
        let guards = self.list_index_guards();
        groups.into_iter().map(move |(schema, positions)| {
            let mut request = Cow::Borrowed(self);
            if !guards.is_empty() {
                let names: HashSet<_> = positions.iter().map(|&position| &indexes[position].name).collect();
                let guard_results: Vec<_> =
                    guards.iter().map(|guard| guard.iter().any(|name| names.contains(name))).collect();
                if guard_results.contains(&false) {
                    request.to_mut().query.remove_guarded_clauses(false, &mut guard_results.into_iter());
                }
            }
            (request, schema, positions)
        })
    }
}

/// Clears the options that only finalization reads.
fn clear_final_options(aggregations: &mut [Aggregation]) {
    for aggregation in aggregations {
        aggregation.name.clear();
        clear_final_options(&mut aggregation.children);
        match &mut aggregation.kind {
            AggregationKind::Terms(terms) => {
                terms.pruning = Default::default();
                (terms.size, terms.order, terms.min_doc_count) = (0, Vec::new(), terms.min_doc_count.min(1));
            }
            AggregationKind::DateHistogram(histogram) => {
                (histogram.extended_bounds, histogram.hard_bounds) = Default::default();
                (histogram.order, histogram.min_doc_count) = Default::default();
            }
            AggregationKind::Histogram(histogram) => {
                (histogram.extended_bounds, histogram.hard_bounds) = Default::default();
                (histogram.order, histogram.min_doc_count) = Default::default();
            }
            AggregationKind::Percentiles { percents, .. } => percents.clear(),
            _ => {}
        }
    }
}

impl SearchPlan {
    pub fn compile<'a>(request: &SearchRequest, schema: impl Into<BoundSchema<'a>>) -> Result<Self> {
        Self::compile_within(request, schema.into(), None)
    }

    /// The memory of the plan's patterns.
    pub fn get_automaton_bytes(&self) -> usize {
        self.automaton_bytes
    }

    /// Checks `limits` after each pattern.
    pub fn compile_within(
        request: &SearchRequest,
        schema: BoundSchema,
        limits: Option<&RequestLimits>,
    ) -> Result<Self> {
        request.validate()?;
        let resolver = FieldResolver::new(schema);
        let mut compiler = Compiler {
            resolver,
            limits: limits.map(|limits| (limits, limits.memory.create_part())),
            id_lists: Vec::new(),
            type_conflicts: &request.type_conflicts,
            partial_fields: &request.partial_fields,
            aliased_indexes: request.aliased_indexes.as_deref().unwrap_or_default(),
            is_deletion: request.is_deletion,
            scans_rows: request.scans_rows,
            reads_own_types: false,
            split_text_tokens: None,
            leaf_count: 0,
            automaton_bytes: 0,
            constant_score: None,
        };
        let mut request = request.clone();
        if request.is_deletion {
            request.query = request.create_deletion_query(&mut compiler.resolver)?;
        }
        let time_range = match request.extracts_time_range() {
            true => extract_time_range(&mut request.query, &mut compiler.resolver),
            false => TimeRange::ALL,
        };
        let mut root = compiler.compile_query(&request.query)?;
        if request.is_deletion {
            (compiler.reads_own_types, compiler.leaf_count) = (true, 0);
            let filter = vec![root, compiler.compile_query(&request.query)?];
            let must_not = vec![deletion::select_ambiguous_dates(&request.query, &mut compiler.resolver)];
            root = BoolNode { filter, must_not, ..BoolNode::default() }.simplify();
        }
        let uses_bm25 = request.uses_scores() && request.query.uses_bm25();
        compiler.constant_score =
            if request.uses_scores() { root.find_constant_score(uses_bm25) } else { Some(0.0) };
        let probes = if request.kind == RequestKind::Search && !request.scans_rows {
            root.list_probes()
        } else {
            Vec::new()
        };
        let post_filter =
            request.post_filter.as_ref().map(|query| compiler.compile_query(query)).transpose()?;
        let hits = compiler.compile_request_hits(&request)?;
        let mut aggregations = compiler.compile_aggregations(&request.aggregations)?;
        for (plan, aggregation) in aggregations.iter_mut().zip(&request.aggregations) {
            plan.group_pruning = aggregation.find_group_pruning();
            plan.group_pruning.hash(&mut compiler.resolver.hasher);
        }
        let compile_term_list = |terms| {
            let operation = compiler.compile_terms(terms)?;
            compiler.compile_terms_levels(terms, operation, Vec::new())
        };
        let term_lists: Vec<_> =
            request.collect_zero_count_terms().into_iter().map(compile_term_list).collect::<Result<_>>()?;

        clear_final_options(&mut request.aggregations);
        let encoded = postcard::to_stdvec(&request)
            .map_err(|error| format_error!(Internal, "cannot encode a request: {error}"))?;
        compiler.resolver.hasher.update(&encoded);
        let is_identifier_lookup = probes.iter().any(FilterProbe::has_identifier)
            && term_lists.is_empty()
            && root.requires_identifier();
        let mut max_score = f32::INFINITY;
        if let (Some(statistics), None, true) =
            (&request.statistics, compiler.constant_score, uses_bm25 && !request.scans_rows)
        {
            root.remove_unmatched_fields(statistics);
            max_score = root.find_max_score(BoundField::NONE, statistics).unwrap_or(0.0);
        }
        let plan = Self {
            row_cost: 0,
            is_identifier_lookup,
            max_aggregation_bytes: request.get_max_aggregation_bytes(),
            max_score,
            kind: request.kind,
            is_deletion: request.is_deletion,
            scans_rows: request.scans_rows,
            time_range,
            root,
            post_filter,
            automaton_bytes: compiler.automaton_bytes,
            id_lists: compiler.id_lists,
            probes,
            scoring: match compiler.constant_score {
                Some(score) => Scoring::Constant(score),
                None => Scoring::PerRow(uses_bm25.then(|| request.statistics.unwrap_or_default())),
            },
            hits,
            count_limit: match request.track_total_hits {
                _ if request.scans_rows => u64::MAX,
                TrackTotalHits::Disabled => 0,
                TrackTotalHits::UpTo(limit) => limit.saturating_add(1),
                TrackTotalHits::Exact => u64::MAX,
            },
            aggregations,
            term_lists,
            hash: compiler.resolver.hasher.digest128(),
        };
        Ok(Self { row_cost: plan.estimate_row_cost(&|_, _| false), ..plan })
    }

    /// No row outside this range affects the result.
    pub fn get_time_range(&self) -> TimeRange {
        self.time_range
    }

    /// Equal for requests that differ only in their time range, such as the refreshes of a dashboard panel.
    pub fn get_routing_hash(&self) -> u64 {
        self.hash as u64
    }

    /// With the segment's id and the version of its deletes, identifies the result of
    /// [`Self::search_segment`]. `time_range` is the segment's, narrowed by that of the context.
    pub fn get_cache_key(&self, time_range: TimeRange, hit_mode: HitMode) -> u128 {
        let TimeRange { start, end } = self.time_range.intersect(time_range);
        let mut bytes = [u8::from(hit_mode == HitMode::Collect && self.hits.limit > 0); 33];
        bytes[..16].copy_from_slice(&self.hash.to_le_bytes());
        bytes[16..24].copy_from_slice(&start.to_le_bytes());
        bytes[24..32].copy_from_slice(&end.to_le_bytes());
        xxh3_128(&bytes)
    }

    /// The chunks besides the footer that are known to be needed before the footer is read.
    pub fn list_first_chunks(&self, summary: &SegmentSummary) -> Vec<ChunkRange> {
        // Only the footer tells whether its counts answer a histogram of a word.
        let is_only_histogram = self.hits.limit == 0 && self.find_histogram_rounding().is_some();
        let probes = self.probes.iter().filter(|probe| probe.has_identifier() || !is_only_histogram);
        let mut chunks: Vec<ChunkRange> = probes.flat_map(|probe| probe.list_chunks(summary)).collect();
        let client_ids = self.id_lists.iter().flatten().filter(|_| summary.client_id_count > 0);
        chunks.extend(client_ids.flat_map(|id| FilterProbe::from_client_id(id).list_chunks(summary)));
        chunks.sort_unstable();
        chunks.dedup();
        chunks
    }
}
