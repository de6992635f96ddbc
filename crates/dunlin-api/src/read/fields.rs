//! `_mapping` and `_field_caps`. An undeclared field is known only to segments, so both run a search per index.

use std::collections::BTreeMap;

use dunlin_catalog::IndexDescription;
use dunlin_core::{ErrorKind, MemoryReservation, Result};
use dunlin_dsl::json::JsonWriter;
use dunlin_dsl::{FieldCapsWriter, IndexFields};
use dunlin_query::{Query, RequestKind, SearchRequest, TrackTotalHits, ValueKinds};
use dunlin_searcher::{SearchCall, SearchIndex, SearchOptions, SearchTarget};
use futures::stream::{self, StreamExt, TryStreamExt};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use serde_json::{Map, Value};

use crate::admin::parse_stored_json;
use crate::transport::request::read_resolve_options;
use crate::transport::streaming::ResponseStream;
use crate::transport::{Reply, Request};

const CONCURRENT_SEARCH_COUNT: usize = 32;
/// Besides its name.
const LISTED_BYTES_PER_FIELD: usize = 72;
/// While one index is being described, or for each index of a response that is built as a JSON tree.
const DESCRIBED_BYTES_PER_FIELD: usize = 2 << 10;
const MAPPING_CACHE_BYTES: u64 = 8 << 20;

pub(crate) struct ListedIndex {
    pub description: IndexDescription,
    pub stored_fields: BTreeMap<String, ValueKinds>,
}

impl ListedIndex {
    fn count_fields(&self) -> usize {
        self.stored_fields.len() + self.description.metadata.mapping.fields.len() + 1
    }

    fn get_fields(&self) -> IndexFields<'_> {
        let IndexDescription { metadata, mapping_sources, .. } = &self.description;
        IndexFields { name: &metadata.name, mapping_sources, stored_fields: &self.stored_fields }
    }

    pub fn describe_mapping(&self) -> Result<Value> {
        let mut json = Vec::new();
        dunlin_dsl::write_mapping(&mut json, self.get_fields())?;
        parse_stored_json(&json)
    }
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

/// Returns `None` if `filter` matches nothing or the index was deleted. Otherwise also returns whether `description` has
/// the index's current version. `memory` grows by what describing the index takes.
async fn list_index(
    request: &Request<'_>,
    description: IndexDescription,
    filter: &Query,
    memory: &MemoryReservation,
) -> Result<Option<(ListedIndex, bool)>> {
    let run_search = |kind| {
        let (query, metadata) = (filter.clone(), description.metadata.clone());
        request.run_search(SearchCall {
            target: SearchTarget::Indexes(vec![SearchIndex { metadata, filter: None }]),
            request: SearchRequest {
                kind,
                query,
                size: 0,
                track_total_hits: TrackTotalHits::UpTo(1),
                ..SearchRequest::default()
            },
            options: SearchOptions { wait_for_writes: true, ..request.create_search_options() },
        })
    };
    let list_stored_fields = async {
        if *filter != Query::MatchAll
            && run_search(RequestKind::Search).await?.result.total.is_some_and(|total| total.value == 0)
        {
            return Ok(None);
        }
        run_search(RequestKind::ListFields).await.map(Some)
    };
    match list_stored_fields.await {
        Err(error) if error.kind == ErrorKind::IndexNotFound => {
            Box::pin(request.get_catalog()?.wait_for_deletions(&[description.metadata])).await.map(|()| None)
        }
        result => result?
            .map(|response| {
                let is_current =
                    response.indexes.iter().all(|index| index.version == description.metadata.version);
                let index = ListedIndex { description, stored_fields: response.result.fields };
                let name_bytes: usize = index.stored_fields.keys().map(String::len).sum();
                memory
                    .grow_by(name_bytes + index.count_fields() * LISTED_BYTES_PER_FIELD)
                    .map(|()| (index, is_current))
            })
            .transpose(),
    }
}

/// `indexes` with their fields. An index in which `filter` matches nothing is left out.
pub(crate) async fn list_fields(
    request: &Request<'_>,
    indexes: Vec<IndexDescription>,
    filter: &Query,
    memory: &MemoryReservation,
) -> Result<Vec<ListedIndex>> {
    let listings = stream::iter(indexes)
        .map(|index| list_index(request, index, filter, memory))
        .buffered(CONCURRENT_SEARCH_COUNT);
    Ok(listings.try_collect::<Vec<_>>().await?.into_iter().flatten().map(|(index, _)| index).collect())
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
        if let Some((index, true)) = list_index(request, description, filter, memory).await? {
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
    describe: impl Fn(&ListedIndex) -> Result<Value> + Send + 'static,
) -> Result<Reply> {
    request.admit_search()?;
    let memory = request.reserve_memory(0)?;
    let indexes = list_fields(request, request.describe_indexes().await?, &Query::MatchAll, &memory).await?;
    memory.grow_by(estimate_bytes(&indexes))?;
    request
        .run_sized_job(estimate_bytes(&indexes), move || {
            let describe_index =
                |index: &ListedIndex| Ok((index.description.metadata.name.clone(), describe(index)?));
            Ok(Reply::from_json(indexes.iter().map(describe_index).collect::<Result<Map<_, _>>>()?)
                .with_memory(memory))
        })
        .await
}

/// Describing `indexes` also takes about as long as copying this many bytes.
fn estimate_bytes(indexes: &[ListedIndex]) -> usize {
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
    let capabilities = request.parse_body(dunlin_dsl::parse_field_caps).await?;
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
