//! `_mapping` and `_field_caps`. Both search for the paths that segments have, and get their kinds from the views.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dunlin_catalog::IndexDescription;
use dunlin_core::{ErrorKind, HashMap, MemoryReservation, Result};
use dunlin_dsl::json::JsonWriter;
use dunlin_dsl::{FieldCapsWriter, IndexFields};
use dunlin_protocol::IndexMetadata;
use dunlin_query::{
    Aggregation, AggregationKind, AggregationResult, BucketKey, Query, RequestKind, SearchRequest,
    SearchResponse, TermsAggregation, TrackTotalHits, ValueKinds, ValueSource,
};
use dunlin_schema::{PathKind, ValueKind};
use dunlin_searcher::{SearchCall, SearchIndex, SearchOptions, SearchTarget};
use futures::stream::{self, StreamExt};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::search_parts::search_parts;
use crate::transport::request::read_resolve_options;
use crate::transport::streaming::ResponseStream;
use crate::transport::{Reply, Request};

const CONCURRENT_SEARCH_COUNT: usize = 32;
/// With more indexes than this, each search covers several, since it carries their mapping. Fewer are searched one by
/// one, since a message may not hold the fields of two.
const MAX_SEARCH_COUNT: usize = 256;
/// As many searches as cover this many indexes run at once, or one.
const CONCURRENT_INDEX_COUNT: usize = 512;
/// Besides its name.
const LISTED_BYTES_PER_FIELD: usize = 72;
/// While one index is being described.
const DESCRIBED_BYTES_PER_FIELD: usize = 2 << 10;
const MAPPING_CACHE_BYTES: u64 = 8 << 20;

pub(crate) struct ListedIndex {
    pub description: IndexDescription,
    pub stored_fields: BTreeMap<String, PathKind>,
}

impl ListedIndex {
    fn count_fields(&self) -> usize {
        self.stored_fields.len() + self.description.metadata.mapping.fields.len() + 1
    }

    pub fn get_fields(&self) -> IndexFields<'_> {
        let IndexDescription { metadata, mapping_sources, .. } = &self.description;
        IndexFields {
            name: &metadata.name,
            mapping_sources,
            rules: &metadata.mapping.rules,
            stored_fields: &self.stored_fields,
        }
    }

    pub fn write_mapping(&self, json: &mut JsonWriter) -> Result<()> {
        dunlin_dsl::write_mapping(json.output, self.get_fields())
    }
}

/// Groups the `indexes` that share a mapping and its sources, in the order of their first index.
pub(crate) fn group_by_mapping(indexes: &[ListedIndex]) -> Vec<Vec<&ListedIndex>> {
    let (mut groups, mut group_numbers) = (Vec::new(), HashMap::default());
    for index in indexes {
        let key =
            (Arc::as_ptr(&index.description.metadata.mapping).addr(), index.get_fields().identify_sources());
        let number = *group_numbers.entry(key).or_insert_with(|| {
            groups.push(Vec::new());
            groups.len() - 1
        });
        groups[number].push(index);
    }
    groups
}

#[derive(Clone)]
struct DescriptionWeighter;

impl Weighter<String, IndexDescription> for DescriptionWeighter {
    /// A parsed mapping takes a few times the bytes of its source.
    fn weight(&self, _: &String, description: &IndexDescription) -> u64 {
        4_096 + 8 * description.mapping_sources.iter().map(|source| source.len() as u64).sum::<u64>()
    }
}

/// Descriptions by index name, without aliases and settings. A change of the mapping raises the index's version, which
/// every search checks, so an entry is current if a search finds its version unchanged.
pub(crate) struct MappingCache(Cache<String, IndexDescription, DescriptionWeighter>);

impl Default for MappingCache {
    fn default() -> Self {
        Self(Cache::with_weighter(32, MAPPING_CACHE_BYTES, DescriptionWeighter))
    }
}

/// Runs `search` on `indexes`, without hits.
async fn search_indexes(
    request: &Request<'_>,
    indexes: &[IndexDescription],
    search: SearchRequest,
) -> Result<SearchResponse> {
    let create_target =
        |index: &IndexDescription| SearchIndex { metadata: index.metadata.clone(), filter: None };
    let call = SearchCall {
        target: SearchTarget::Indexes(indexes.iter().map(create_target).collect()),
        request: SearchRequest { size: 0, track_total_hits: TrackTotalHits::UpTo(1), ..search },
        options: SearchOptions { wait_for_writes: true, ..request.create_search_options() },
    };
    request.run_search(call).await
}

/// Removes those of `indexes` in which `filter` matches nothing.
async fn retain_matching_indexes(
    request: &Request<'_>,
    indexes: &mut Vec<IndexDescription>,
    filter: &Query,
) -> Result<()> {
    let mut search = SearchRequest { query: filter.clone(), ..SearchRequest::default() };
    // Without an aggregation, a search stops at its first match.
    if indexes.len() > 1 {
        let source = ValueSource::new("_index");
        let kind = AggregationKind::Terms(TermsAggregation {
            size: indexes.len() as u32,
            ..TermsAggregation::new(source)
        });
        search.aggregations.push(Aggregation { name: "indexes".to_owned(), kind, children: Vec::new() });
    }
    let mut result = search_indexes(request, indexes, search).await?.result;
    if let Some(AggregationResult::Buckets { buckets, .. }) = result.aggregations.pop() {
        let keys: BTreeSet<_> = buckets.into_iter().map(|bucket| bucket.key).collect();
        indexes.retain(|index| {
            keys.contains(&BucketKey::Value(dunlin_query::Value::String(index.metadata.name.as_str().into())))
        });
    } else if result.total.is_some_and(|total| total.value == 0) {
        indexes.clear();
    }
    Ok(())
}

/// The kind with which a path past the limit of stored kinds is listed. `kinds` are those of its columns.
fn choose_listed_kind(kinds: ValueKinds) -> Option<PathKind> {
    let candidates = [
        (kinds.has_strings, ValueKind::Text),
        (kinds.has_dates, ValueKind::Date),
        (kinds.has_floats, ValueKind::Float),
        (kinds.has_integers, ValueKind::Integer),
        (kinds.has_booleans, ValueKind::Boolean),
    ];
    let present_kinds =
        candidates.into_iter().filter_map(|(is_present, kind)| is_present.then_some(kind.into()));
    present_kinds.reduce(PathKind::combine_with_later)
}

/// By index name, the paths that the searched segments have.
fn list_stored_kinds(response: SearchResponse) -> BTreeMap<String, BTreeMap<String, PathKind>> {
    let mut columns = response.result.into_index_fields();
    let list_index_kinds = |(position, index): (usize, &Arc<IndexMetadata>)| {
        let (name, paths) = columns.remove_entry(&index.name)?;
        let find_kind = |(path, column_kinds): (String, _)| {
            let kind = response.field_kinds.get(position).and_then(|kinds| kinds.find_kind(&path));
            Some((path, kind.or_else(|| choose_listed_kind(column_kinds))?))
        };
        Some((name, paths.into_iter().filter_map(find_kind).collect()))
    };
    response.indexes.iter().enumerate().filter_map(list_index_kinds).collect()
}

/// Leaves out an index in which `filter` matches nothing or that was deleted. Each other comes with whether its
/// description has its current version. `memory` grows by the listed fields.
async fn list_index_group(
    request: &Request<'_>,
    mut indexes: Vec<IndexDescription>,
    filter: &Query,
    memory: &MemoryReservation,
) -> Result<Vec<(ListedIndex, bool)>> {
    let list_stored_fields = async {
        if *filter != Query::MatchAll {
            retain_matching_indexes(request, &mut indexes, filter).await?;
        }
        if indexes.is_empty() {
            return Ok(SearchResponse::default());
        }
        let search = SearchRequest {
            kind: RequestKind::ListFields,
            query: filter.clone(),
            ..SearchRequest::default()
        };
        search_indexes(request, &indexes, search).await
    };
    let response = match list_stored_fields.await {
        // The halves are searched apart until the deleted index is alone.
        Err(error) if error.kind == ErrorKind::IndexNotFound => {
            let mut listings = Vec::new();
            if indexes.len() > 1 {
                let second_half = indexes.split_off(indexes.len() / 2);
                for half in [indexes, second_half] {
                    listings.extend(Box::pin(list_index_group(request, half, filter, memory)).await?);
                }
            }
            return Ok(listings);
        }
        result => result?,
    };
    let byte_count = response.result.fields.keys().map(|key| key.len() + LISTED_BYTES_PER_FIELD).sum();
    memory.grow_by(byte_count)?;
    let versions: BTreeSet<_> = response.indexes.iter().map(|index| (index.uuid, index.version)).collect();
    let mut fields = request.run_sized_job(byte_count, || Ok(list_stored_kinds(response))).await?;
    let create_listing = |description: IndexDescription| {
        let is_current = versions.contains(&(description.metadata.uuid, description.metadata.version));
        let stored_fields = fields.remove(&description.metadata.name).unwrap_or_default();
        (ListedIndex { description, stored_fields }, is_current)
    };
    Ok(indexes.into_iter().map(create_listing).collect())
}

/// `indexes` with their fields. An index in which `filter` matches nothing is left out.
pub(crate) async fn list_fields(
    request: &Request<'_>,
    indexes: Vec<IndexDescription>,
    filter: &Query,
    memory: &MemoryReservation,
) -> Result<Vec<ListedIndex>> {
    let group_size = indexes.len().div_ceil(MAX_SEARCH_COUNT).clamp(1, CONCURRENT_INDEX_COUNT);
    let groups = stream::iter(indexes).chunks(group_size).collect().await;
    let concurrency = CONCURRENT_SEARCH_COUNT.min(CONCURRENT_INDEX_COUNT / group_size);
    let listings =
        search_parts(groups, concurrency, |group| list_index_group(request, group, filter, memory)).await?;
    Ok(listings.into_iter().flatten().map(|(index, _)| index).collect())
}

/// [`list_fields`] of the path's indexes, for callers that read no alias or setting. For one index name it rarely calls
/// the catalog.
async fn list_mappings(
    request: &Request<'_>,
    filter: &Query,
    memory: &MemoryReservation,
) -> Result<Vec<ListedIndex>> {
    request.admit_search()?;
    let (cache, name) = (&request.api.mapping_cache.0, request.get_expression());
    if let Some(description) = cache.get(name)
        && request.authorize_name(name).is_ok()
    {
        read_resolve_options(request.parameters)?;
        if let Some((index, true)) = list_index_group(request, vec![description], filter, memory).await?.pop()
        {
            return Ok(vec![index]);
        }
        cache.remove(name);
    }
    let indexes =
        Box::pin(list_fields(request, Box::pin(request.describe_indexes()).await?, filter, memory)).await?;
    if let [ListedIndex { description, .. }] = &indexes[..]
        && description.metadata.name == name
    {
        let (aliases, settings) = Default::default();
        cache.insert(name.to_owned(), IndexDescription { aliases, settings, ..description.clone() });
    }
    Ok(indexes)
}

/// An object with one member per index of the path.
pub(crate) async fn describe_listed_indexes(
    request: &Request<'_>,
    write_index: impl Fn(&mut JsonWriter, &ListedIndex) -> Result<()> + Send + 'static,
) -> Result<Reply> {
    request.admit_search()?;
    let memory = request.reserve_memory(0)?;
    let indexes = list_fields(request, request.describe_indexes().await?, &Query::MatchAll, &memory).await?;
    memory.grow_by(indexes.chunks(1).map(estimate_bytes).max().unwrap_or(0))?;
    request
        .run_sized_job(estimate_bytes(&indexes), move || {
            let (mut body, mut body_memory) = (Vec::new(), memory.create_part());
            let mut json = JsonWriter { output: &mut body };
            json.write_raw("{");
            for index in &indexes {
                write_index(json.write_key(&index.description.metadata.name), index)?;
                body_memory.grow_to(json.output.len())?;
            }
            json.write_raw("}");
            drop(body_memory);
            Ok(Reply::from_json_bytes(body).with_memory(memory))
        })
        .await
}

/// Describing `indexes` also takes about as long as copying this many bytes.
pub(crate) fn estimate_bytes(indexes: &[ListedIndex]) -> usize {
    indexes.iter().map(ListedIndex::count_fields).sum::<usize>() * DESCRIBED_BYTES_PER_FIELD
}

pub(crate) async fn serve_mapping(request: &Request<'_>) -> Result<Reply> {
    let memory = request.reserve_memory(0)?;
    let indexes = list_mappings(request, &Query::MatchAll, &memory).await?;
    memory.grow_by(indexes.chunks(1).map(estimate_bytes).max().unwrap_or(0))?;
    request
        .run_sized_job(estimate_bytes(&indexes), move || {
            let (mut body, mut body_memory) = (Vec::new(), memory.create_part());
            let mut json = JsonWriter { output: &mut body };
            json.write_raw("{");
            for index in indexes.iter().map(ListedIndex::get_fields) {
                json.write_key(index.name).write_raw(r#"{"mappings":"#);
                dunlin_dsl::write_mapping(json.output, index)?;
                body_memory.grow_to(json.output.len())?;
                json.write_raw("}");
            }
            json.write_raw("}");
            drop(body_memory);
            Ok(Reply::from_json_bytes(body).with_memory(memory))
        })
        .await
}

pub(crate) async fn serve_field_caps(request: &Request<'_>) -> Result<Reply> {
    let (capabilities, _parsed_memory) = request.parse_body(dunlin_dsl::parse_field_caps).await?;
    let memory = request.reserve_memory(0)?;
    let indexes = list_mappings(request, &capabilities.index_filter, &memory).await?;
    let mut job_bytes = estimate_bytes(&indexes) * (1 + capabilities.estimate_weight() / 16);
    let describe = move || {
        let indexes = indexes.iter().map(ListedIndex::get_fields).collect();
        Ok((FieldCapsWriter::new(&capabilities, indexes, &memory)?, memory))
    };
    let (mut writer, table_memory) = request.run_sized_job(job_bytes, describe).await?;
    table_memory.force_resize(writer.get_memory_size());
    job_bytes = job_bytes.max(writer.estimate_response_bytes());
    let (mut stream, mut body) = (ResponseStream::new(request), Vec::new());
    loop {
        let max_length = stream.compute_flush_limit();
        let memory = match request.reserve_memory(max_length.min(writer.estimate_response_bytes())) {
            Ok(memory) => memory,
            Err(error) => {
                stream.wait_for_retry(error).await?;
                continue;
            }
        };
        let is_complete;
        let write = move || Ok((writer.write_part(&mut body, max_length), writer, body));
        (is_complete, writer, body) = request.run_sized_job(job_bytes, write).await?;
        if is_complete {
            return stream.finish_response(body, memory).await;
        }
        body = stream.send_part(body, memory).await?;
    }
}
