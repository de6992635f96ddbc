//! A request compiled against one mapping.

pub(crate) mod aggregation;
mod cost;
mod deletion;
pub(crate) mod field;
mod index_names;
pub(crate) mod mixed;
pub(crate) mod negation;
pub(crate) mod node;
pub(crate) mod pattern;
mod predicate;
mod query;
mod ranking;
mod subfield_ranges;
pub(crate) mod tokenless;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;

use aggregation::{AggregationPlan, HitPlan};
use dunlin_core::{
    ChunkRange, RequestLimits, ReservationPart, Result, SegmentSummary, TimeRange, format_error,
};
use dunlin_schema::Mapping;
use dunlin_segment::FilterProbe;
use field::FieldResolver;
use node::{BoolNode, BoundField, Node};
use query::extract_time_range;
use subfield_ranges::SubfieldReading;
use xxhash_rust::xxh3::xxh3_128;

use crate::template_choice::find_epoch_template_format;
use crate::*;

/// A query with more identifiers than this reads no filter chunks, which would cost more than they save.
const MAX_PROBE_COUNT: usize = 64;

/// Immutable, and valid for every index with the mapping that it was compiled against.
pub struct SearchPlan {
    automaton_bytes: usize,
    pub(crate) kind: RequestKind,
    pub(crate) time_range: TimeRange,
    /// The query without `time_range`.
    pub(crate) root: Node,
    pub(crate) post_filter: Option<Node>,
    pub(crate) id_lists: Vec<Vec<String>>,
    /// The identifiers in `root`. Empty if they are not used to skip row groups.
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
    /// Each segment reports the kinds of its values at these paths. See [`mixed`].
    pub(crate) inspected_paths: BTreeMap<String, InspectedPath>,
    /// For [`RequestKind::InspectFields`]: the mapping's rules, and the declared fields that those would type.
    /// For [`RequestKind::InspectTemplates`], the whole mapping.
    pub(crate) inspected_mapping: Mapping,
    /// For inspections of rows and fields: the formats that dynamic templates give to the dates at `inspected_paths`.
    pub(crate) inspected_formats: BTreeMap<String, dunlin_date::DateFormat>,
    /// For [`RequestKind::ListFields`]: the formats of the templates that plain numbers select, joined with `inspected_formats`.
    pub(crate) epoch_formats: BTreeMap<String, dunlin_date::DateFormat>,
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
    mixed_paths: &'a [String],
    scalar_paths: &'a [String],
    keyword_paths: &'a [String],
    wordless_paths: &'a BTreeMap<String, Vec<String>>,
    date_paths: &'a [String],
    absent_paths: &'a [String],
    type_conflicts: &'a [(String, TypeConflict)],
    stringless_fields: &'a [StringlessField],
    aliased_indexes: &'a [(Vec<String>, Vec<String>)],
    inspected_paths: BTreeMap<String, InspectedPath>,
    subfield_reading: SubfieldReading,
    /// Whether a compiled node depends on `subfield_reading`.
    has_subfield_ranges: bool,
    /// Patterns for the paths at which such a node depends on whether the field is mixed, and has a word.
    subfield_patterns: BTreeSet<String>,
    refuses_mixed_subfields: bool,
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
    pub fn get_time_range(&self, mapping: &Mapping) -> TimeRange {
        extract_time_range(&mut self.query.clone(), &mut FieldResolver::new(mapping), &self.stringless_fields)
    }
}

/// Clears the options that only finalization reads.
fn clear_final_options(aggregations: &mut [Aggregation]) {
    for aggregation in aggregations {
        aggregation.name.clear();
        clear_final_options(&mut aggregation.children);
        match &mut aggregation.kind {
            AggregationKind::Terms(terms) => {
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
    pub fn compile(request: &SearchRequest, mapping: &Mapping) -> Result<Self> {
        Self::compile_within(request, mapping, None)
    }

    /// The memory of the plan's patterns.
    pub fn get_automaton_bytes(&self) -> usize {
        self.automaton_bytes
    }

    /// Checks `limits` after each pattern.
    pub fn compile_within(
        request: &SearchRequest,
        mapping: &Mapping,
        limits: Option<&RequestLimits>,
    ) -> Result<Self> {
        request.validate()?;
        let resolver = FieldResolver::new(mapping);
        let mut compiler = Compiler {
            resolver,
            limits: limits.map(|limits| (limits, limits.memory.create_part())),
            id_lists: Vec::new(),
            mixed_paths: &request.mixed_paths,
            scalar_paths: &request.scalar_paths,
            keyword_paths: &request.keyword_paths,
            wordless_paths: &request.wordless_paths,
            date_paths: &request.date_paths,
            absent_paths: &request.absent_paths,
            type_conflicts: &request.type_conflicts,
            stringless_fields: &request.stringless_fields,
            aliased_indexes: request.aliased_indexes.as_deref().unwrap_or_default(),
            inspected_paths: BTreeMap::new(),
            subfield_reading: SubfieldReading::TemplatePaths,
            has_subfield_ranges: false,
            subfield_patterns: BTreeSet::new(),
            refuses_mixed_subfields: request.is_deletion,
            split_text_tokens: None,
            leaf_count: 0,
            automaton_bytes: 0,
            constant_score: None,
        };
        let mut request = request.clone();
        if request.is_deletion {
            request.query = request.create_deletion_query(&mut compiler.resolver)?;
        }
        let time_range =
            extract_time_range(&mut request.query, &mut compiler.resolver, compiler.stringless_fields);
        let mut inspected_mapping = Mapping::default();
        if request.kind == RequestKind::InspectFields {
            if request.stringless_fields.iter().any(|field| field.pattern.contains('*')) {
                inspected_mapping.rules.clone_from(&mapping.rules);
                let fields =
                    mapping.fields.iter().filter(|(name, _)| inspected_mapping.find_field(name).is_some());
                inspected_mapping.fields =
                    fields.map(|(name, field)| (name.clone(), field.clone())).collect();
                inspected_mapping.hash(&mut compiler.resolver.hasher);
            }
            let patterns = request.stringless_fields.iter().map(|field| field.pattern.clone());
            let usage = InspectedPath { needs_dates: request.is_deletion, ..InspectedPath::default() };
            compiler.inspected_paths.extend(patterns.map(|pattern| (pattern, usage)));
        }
        let mut root = compiler.compile_query(&request.query)?;
        if request.kind == RequestKind::InspectTemplates {
            let patterns = request.candidate_paths.iter().cloned();
            compiler.inspected_paths.extend(patterns.map(|pattern| (pattern, InspectedPath::default())));
            inspected_mapping.clone_from(mapping);
            inspected_mapping.hash(&mut compiler.resolver.hasher);
        }
        compiler.refuses_mixed_subfields = false;
        if request.is_deletion && compiler.has_subfield_ranges {
            let mut filter = vec![root];
            for reading in [SubfieldReading::AllPaths, SubfieldReading::Disabled] {
                (compiler.subfield_reading, compiler.leaf_count) = (reading, 0);
                filter.push(compiler.compile_query(&request.query)?);
            }
            compiler.subfield_reading = SubfieldReading::TemplatePaths;
            root = BoolNode { filter, ..BoolNode::default() }.simplify();
        }
        if request.is_deletion && compiler.resolver.has_32_bit_floats {
            // An absent overflow widens a negated clause. A deleted row must also match with its value clamped.
            (compiler.resolver.keeps_overflows, compiler.leaf_count) = (true, 0);
            let filter = vec![root, compiler.compile_query(&request.query)?];
            root = BoolNode { filter, ..BoolNode::default() }.simplify();
        }
        if request.is_deletion && !(request.scalar_paths.is_empty() && request.keyword_paths.is_empty()) {
            // Other rows decide these lists, which widen a negated clause. A deleted row must also match without them.
            (compiler.scalar_paths, compiler.keyword_paths, compiler.leaf_count) = (&[], &[], 0);
            let filter = vec![root, compiler.compile_query(&request.query)?];
            root = BoolNode { filter, ..BoolNode::default() }.simplify();
        }
        let uses_bm25 = request.uses_scores() && request.query.uses_bm25();
        compiler.constant_score =
            if request.uses_scores() { root.find_constant_score(uses_bm25) } else { Some(0.0) };
        let mut probes = Vec::new();
        root.visit_positive_leaves(&mut |leaf| probes.extend(leaf.get_probe().cloned()));
        if probes.len() > MAX_PROBE_COUNT || request.kind != RequestKind::Search {
            probes.clear();
        }
        let post_filter =
            request.post_filter.as_ref().map(|query| compiler.compile_query(query)).transpose()?;
        let hits = compiler.compile_request_hits(&request)?;
        let aggregations = compiler.compile_aggregations(&request.aggregations)?;
        let compile_term_list = |terms| {
            let operation = compiler.compile_terms(terms)?;
            compiler.compile_terms_levels(terms, operation, Vec::new())
        };
        let term_lists: Vec<_> =
            request.collect_zero_count_terms().into_iter().map(compile_term_list).collect::<Result<_>>()?;

        let (mut inspected_formats, mut epoch_formats) = (BTreeMap::new(), BTreeMap::new());
        if request.kind == RequestKind::InspectRows {
            compiler.retain_candidate_paths(&request.candidate_paths);
        }
        if matches!(request.kind, RequestKind::ListFields | RequestKind::InspectScalars) {
            let is_inspected =
                |path: &&String| request.kind == RequestKind::ListFields || compiler.may_be_mixed(path);
            let paths = request.candidate_paths.iter().filter(is_inspected);
            compiler.inspected_paths = paths.map(|path| (path.clone(), InspectedPath::default())).collect();
        }
        if matches!(
            request.kind,
            RequestKind::InspectRows | RequestKind::InspectFields | RequestKind::ListFields
        ) {
            let is_listing = request.kind == RequestKind::ListFields;
            for (path, usage) in &mut compiler.inspected_paths {
                if let Some(format) = compiler.resolver.resolve_template_format(path)? {
                    usage.needs_dates |= is_listing;
                    inspected_formats.insert(path.clone(), format);
                }
                if is_listing && let Some(format) = find_epoch_template_format(mapping, path) {
                    // A string in this format is no word, but is a date only beside plain numbers.
                    (path, format).hash(&mut compiler.resolver.hasher);
                    // The joined text may exceed the length limit of a format.
                    let joined_format = inspected_formats.get(path).and_then(|other| {
                        dunlin_date::DateFormat::parse(&format!("{format}||{}", other.as_str())).ok()
                    });
                    let format = joined_format.map_or_else(|| dunlin_date::DateFormat::parse(format), Ok)?;
                    epoch_formats.insert(path.clone(), format);
                }
            }
        }

        clear_final_options(&mut request.aggregations);
        let encoded = postcard::to_stdvec(&request)
            .map_err(|error| format_error!(Internal, "cannot encode a request: {error}"))?;
        compiler.resolver.hasher.update(&encoded);
        let is_identifier_lookup = !probes.is_empty() && term_lists.is_empty() && root.requires_identifier();
        let mut max_score = f32::INFINITY;
        if let (Some(statistics), None, true) = (&request.statistics, compiler.constant_score, uses_bm25) {
            root.remove_unmatched_fields(statistics);
            max_score = root.find_max_score(BoundField::NONE, statistics).unwrap_or(0.0);
        }
        let plan = Self {
            row_cost: 0,
            is_identifier_lookup,
            max_aggregation_bytes: request.get_max_aggregation_bytes(),
            max_score,
            kind: request.kind,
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
                TrackTotalHits::Disabled => 0,
                TrackTotalHits::UpTo(limit) => limit.saturating_add(1),
                TrackTotalHits::Exact => u64::MAX,
            },
            aggregations,
            term_lists,
            inspected_paths: compiler.inspected_paths,
            inspected_mapping,
            inspected_formats,
            epoch_formats,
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
        let mut chunks: Vec<ChunkRange> =
            self.probes.iter().flat_map(|probe| probe.list_chunks(summary)).collect();
        let client_ids = self.id_lists.iter().flatten().filter(|_| summary.client_id_count > 0);
        chunks.extend(client_ids.flat_map(|id| FilterProbe::from_client_id(id).list_chunks(summary)));
        chunks.sort_unstable();
        chunks.dedup();
        chunks
    }
}
