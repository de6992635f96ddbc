//! Folds the filters of aliases and of partial results into a search's query, so that roots and leaves need not know of them.

use std::collections::BTreeSet;
use std::sync::Arc;

use dunlin_core::{HashMap, MemoryReservation, Result, format_error, measure_allocation};
use dunlin_protocol::IndexMetadata;
use dunlin_query::{
    AliasedIndexes, BoolQuery, FieldPattern, FieldQuery, Literal, Predicate, Query, SearchRequest,
};
use dunlin_schema::FieldKinds;
use dunlin_views::{Snapshot, SnapshotPart};

use crate::{SearchIndex, ShardFailure};

/// An alias's parsed filter is copied into the combined filter, and from there into the search.
const FILTER_COPY_COUNT: usize = 3;

/// Grows `memory` by what the result of `create_filter` and its copies hold.
pub(crate) fn create_charged_filter(
    memory: &MemoryReservation,
    create_filter: impl FnOnce() -> Result<Query>,
) -> Result<Arc<Query>> {
    let (filter, byte_count) = measure_allocation(create_filter);
    memory.grow_by(FILTER_COPY_COUNT * byte_count.max(0) as usize)?;
    filter.map(Arc::new)
}

/// Evaluates the `_index` clauses of each filter for its index. Equal results are shared.
pub(crate) fn replace_index_clauses(
    indexes: &mut [SearchIndex],
    aliased_indexes: &AliasedIndexes,
    memory: &MemoryReservation,
) -> Result<()> {
    let mut results = Vec::<Arc<Query>>::new();
    for SearchIndex { metadata, filter } in indexes {
        let Some(filter) = filter else { continue };
        let mut result = Query::clone(filter);
        result.replace_index_clauses(&metadata.name, aliased_indexes);
        *filter = match results.iter().find(|known| ***known == result) {
            Some(known) => known.clone(),
            None => results.push_mut(create_charged_filter(memory, || Ok(result.clone()))?).clone(),
        };
    }
    Ok(())
}

/// One filter that applies each index's own to its rows. `None` if no index has any.
pub(crate) fn combine_filters(indexes: &[SearchIndex]) -> Option<Query> {
    let first_filter = indexes.first()?.filter.as_deref();
    let is_equal = |left: Option<&Query>, right: Option<&Query>| {
        left.map(std::ptr::from_ref) == right.map(std::ptr::from_ref) || left == right
    };
    if indexes.iter().all(|index| is_equal(index.filter.as_deref(), first_filter)) {
        return first_filter.cloned();
    }
    let mut groups = Vec::<(Option<&Query>, Vec<Literal>)>::new();
    for index in indexes {
        let name = Literal::from_text(&index.metadata.name);
        match groups.iter_mut().find(|(filter, _)| is_equal(*filter, index.filter.as_deref())) {
            Some((_, names)) => names.push(name),
            None => groups.push((index.filter.as_deref(), vec![name])),
        }
    }
    let create_clause = |(filter, names): (Option<&Query>, _)| {
        let is_in_group = create_field_query("_index", Predicate::Terms(names));
        Query::Bool(BoolQuery {
            filter: [is_in_group].into_iter().chain(filter.cloned()).collect(),
            ..BoolQuery::default()
        })
    };
    Some(match_any(groups.into_iter().map(create_clause).collect()))
}

fn create_field_query(name: &str, predicate: Predicate) -> Query {
    Query::Field(FieldQuery {
        fields: vec![FieldPattern::new(name, 1.0)],
        predicate,
        tie_breaker: 0.0,
        is_lenient: false,
        checks_date_bounds: false,
    })
}

/// `request` for a snapshot that lacks a shard of each index at `incomplete_positions`. That shard may have the first value of a
/// provisional path, so the rows with such a path are left out if `bound_kinds` shows that the request depends on its type.
pub(crate) fn exclude_provisional_rows(
    request: &Arc<SearchRequest>,
    indexes: &[Arc<IndexMetadata>],
    [stored_kinds, bound_kinds]: [&[Arc<FieldKinds>]; 2],
    incomplete_positions: BTreeSet<usize>,
) -> Arc<SearchRequest> {
    let create_clause = |position: usize| {
        let stored = stored_kinds.get(position).filter(|stored| stored.has_provisional_paths())?;
        let paths = (bound_kinds.get(position)?.list_paths())
            .filter(|(path, _)| stored.find_kind(path).is_some_and(|kind| kind.is_provisional));
        let queries = Vec::from_iter(paths.map(|(path, _)| create_field_query(path, Predicate::Exists)));
        let is_in_index =
            create_field_query("_index", Predicate::Terms(vec![Literal::from_text(&indexes[position].name)]));
        (!queries.is_empty()).then(|| {
            Query::Bool(BoolQuery { filter: vec![is_in_index, match_any(queries)], ..BoolQuery::default() })
        })
    };
    let must_not = Vec::from_iter(incomplete_positions.into_iter().filter_map(create_clause));
    match must_not.is_empty() {
        true => request.clone(),
        false => Arc::new(add_filter(
            SearchRequest::clone(request),
            Some(Query::Bool(BoolQuery { must_not, ..BoolQuery::default() })),
        )),
    }
}

/// A failure for each available shard whose rows [`exclude_provisional_rows`] may omit.
pub(crate) fn list_provisional_omissions(
    snapshot: &Snapshot,
    indexes: &[Arc<IndexMetadata>],
    [stored_kinds, bound_kinds]: [&[Arc<FieldKinds>]; 2],
) -> Vec<ShardFailure> {
    let failed_parts = snapshot.parts.iter().filter(|part| part.failure.is_some());
    let failed_shards = HashMap::from_iter(failed_parts.map(|part| (part.index, part.shard)));
    let create_failure = |part: &SnapshotPart| {
        let failed_shard = failed_shards.get(&part.index).filter(|_| part.failure.is_none())?;
        let (position, shard_kinds) = (part.index as usize, part.first_values.get_kinds());
        let stored = stored_kinds.get(position).filter(|stored| stored.has_provisional_paths())?;
        let (path, _) = bound_kinds.get(position)?.list_paths().find(|(path, _)| {
            stored.find_kind(path).is_some_and(|kind| kind.is_provisional)
                && (shard_kinds.find_kind(path).is_some() || shard_kinds.may_omit_path(path))
        })?;
        let error = format_error!(
            Unavailable,
            "rows with field [{path}] were omitted because its type depends on the unavailable shard {failed_shard}"
        );
        let index_name = indexes[position].name.clone();
        Some(ShardFailure { index_name, shard: part.shard, error, stale_age: None })
    };
    snapshot.parts.iter().filter_map(create_failure).collect()
}

pub(crate) fn match_any(should: Vec<Query>) -> Query {
    Query::Bool(BoolQuery { should, ..BoolQuery::default() })
}

pub(crate) fn add_filter(mut request: SearchRequest, filter: Option<Query>) -> SearchRequest {
    if let Some(filter) = filter {
        request.add_filter(&filter);
    }
    request
}
