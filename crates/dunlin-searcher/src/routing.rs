//! Which unit's replica is the root of a search, and who takes its views.
//! Everything here is a pure function of its arguments.

use std::sync::Arc;

use dunlin_cluster::UnitKey;
use dunlin_core::codec::encode_message;
use dunlin_core::{MonotonicTime, TimeRange, hash_tenant};
use dunlin_protocol::IndexMetadata;
use dunlin_query::{Aggregation, AggregationKind, FieldQuery, Predicate, Query, RequestKind, SearchRequest};
use dunlin_schema::FieldKinds;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::SearchOptions;
use crate::topology::{ReplicaPreference, Topology};
use crate::units::{find_unit, hash_index, mix_hashes};

pub(crate) fn compute_routing_key(indexes: &[Arc<IndexMetadata>]) -> u64 {
    indexes.iter().fold(0, |key, index| key.wrapping_add(hash_index(index.uuid)))
}

/// The scheduler's tenant. Requests without an API key count as one tenant for each set of indexes.
pub(crate) fn compute_tenant(key_id: Option<&str>, routing_key: u64) -> u64 {
    key_id.map_or(routing_key, hash_tenant)
}

pub(crate) fn hash_message(message: &impl Serialize) -> u64 {
    xxh3_64(&encode_message(message).unwrap_or_default())
}

/// The value of `Ticket::search_id`. It is equal for identical searches that arrive in the same second.
/// They share their reads, while a later one may read evicted chunks again.
pub(crate) fn compute_search_id(
    indexes: &[Arc<IndexMetadata>],
    request: &SearchRequest,
    options: &SearchOptions,
    arrival_time: MonotonicTime,
) -> u64 {
    let (second, routing_key) = (arrival_time.0.as_secs(), compute_routing_key(indexes));
    hash_message(&(second, routing_key, request, &options.hit_content, &options.known_hits))
}

/// A hash that ignores ranges and bucket bounds, so that it stays the same when a dashboard refreshes.
pub(crate) fn hash_search_shape(request: &SearchRequest) -> u64 {
    fn hash_query(query: &Query) -> u64 {
        match query {
            Query::Bool(query) => [&query.must, &query.filter, &query.should, &query.must_not]
                .into_iter()
                .flatten()
                .fold(0, |hash, clause| mix_hashes(hash, hash_query(clause))),
            Query::ConstantScore(query) | Query::Boost { query, .. } => hash_query(query),
            Query::Field(FieldQuery { predicate: Predicate::Range { .. }, fields, .. }) => {
                hash_message(fields)
            }
            Query::Computed(filter) if let Some(name) = filter.find_range_field() => hash_message(&name),
            _ => hash_message(query),
        }
    }
    fn hash_aggregations(aggregations: &[Aggregation]) -> u64 {
        aggregations.iter().fold(0, |hash, aggregation| {
            let own_hash = match &aggregation.kind {
                AggregationKind::DateHistogram { .. } | AggregationKind::Range { .. } => 1,
                kind => hash_message(kind),
            };
            mix_hashes(hash ^ own_hash, hash_aggregations(&aggregation.children))
        })
    }
    mix_hashes(hash_query(&request.query), hash_aggregations(&request.aggregations))
}

/// Returns the unit that holds the most shards of `indexes`. Among equal ones it follows `preference`,
/// and prefers one with many replicas, which a new shard lacks.
pub(crate) fn select_root_unit(
    topology: &Topology,
    indexes: &[Arc<IndexMetadata>],
    preference: &ReplicaPreference,
) -> UnitKey {
    let mut units = Vec::with_capacity(indexes.len());
    for index in indexes {
        units.extend(index.shards.iter().map(|shard| find_unit(&topology.state.assignment, index, *shard)));
    }
    if let [unit] = units[..] {
        return unit;
    }
    units.sort_unstable();
    let compute_score = |shards: &&[UnitKey]| {
        let is_local = preference.local_node.is_some_and(|node| topology.is_serving(shards[0], node));
        (shards.len(), is_local, topology.is_busy(shards[0]), mix_hashes(preference.search_hash, shards[0].0))
    };
    units.chunk_by(UnitKey::eq).max_by_key(compute_score).map(|shards| shards[0]).unwrap_or_default()
}

/// The unit whose replicas are the roots for a set of many indexes, and so cache its views. It has no segments. It rarely
/// changes when the set gains or loses an index.
pub(crate) fn compute_set_unit(indexes: &[Arc<IndexMetadata>]) -> UnitKey {
    UnitKey::new(
        indexes.iter().map(|index| mix_hashes(index.uuid.0, 1)).min().map_or(0, |hash| mix_hashes(hash, 0)),
        false,
    )
}

/// No row of `indexes` outside this range affects the result. `kinds` are those of a `BoundRequest`. Without them the range
/// is an estimate, since a dropped clause can change the operators of a query string.
pub(crate) fn compute_time_range(
    request: &SearchRequest,
    indexes: &[Arc<IndexMetadata>],
    kinds: &[Arc<FieldKinds>],
) -> TimeRange {
    request
        .group_indexes(indexes, kinds)
        .fold(TimeRange::EMPTY, |range, (request, schema, _)| range.extend(request.get_time_range(schema)))
}

/// With this many levels, one pass is not tried. See `journal/nested-terms.md`.
const MIN_BREADTH_FIRST_LEVELS: usize = 4;

pub(crate) fn starts_breadth_first(request: &SearchRequest) -> bool {
    request.count_terms_levels() >= MIN_BREADTH_FIRST_LEVELS && !request.scans_rows
}

pub(crate) fn needs_only_hits(request: &SearchRequest) -> bool {
    request.size > 0 && request.aggregations.is_empty()
}

fn has_top_hits(aggregations: &[Aggregation]) -> bool {
    aggregations.iter().any(|aggregation| aggregation.kind.has_hits() || has_top_hits(&aggregation.children))
}

/// Whether other searchers may take the views for `request`. A search with several passes needs the same ones for all.
pub(crate) fn is_single_pass(request: &SearchRequest) -> bool {
    request.kind == RequestKind::Search
        && !(request.needs_term_listing()
            || request.scans_rows
            || request.needs_statistics()
            || request.needs_survey()
            || starts_breadth_first(request)
            || has_top_hits(&request.aggregations))
}

/// Whether a replica of each shard may take its own view. Older segments are spread over all searchers, each of which
/// would get one request per shard.
pub(crate) fn can_search_by_shard(
    indexes: &[Arc<IndexMetadata>],
    request: &SearchRequest,
    options: &SearchOptions,
    is_recent: bool,
) -> bool {
    matches!(indexes, [index] if index.shards.len() > 1)
        && is_recent
        && !options.wait_for_writes
        && is_single_pass(request)
}
