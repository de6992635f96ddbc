//! Gets by id: `_doc`, `_source` and `_mget`. They are always real-time.

use std::sync::Arc;

use dunlin_core::{MemoryReservation, Result, format_error, run_in_own_scope};
use dunlin_dsl::json::{Json, JsonWriter, Node, ObjectReader};
use dunlin_dsl::{Parameters, SourceFilter, check_response_size, find_parameter, split_list};
use dunlin_protocol::GetOptions;
use dunlin_router::{GetItem, GetResult};

use crate::transport::response::{create_validation_error, write_error_member};
use crate::transport::streaming::ResponseStream;
use crate::transport::{Reply, Request};
use crate::write::action::read_source_filter;

const MAX_DOCUMENT_COUNT: usize = 10_000;
/// An `_mget` reads, filters and writes its documents in batches with at most this many bytes of sources.
const MAX_BATCH_BYTES: usize = 16 << 20;

struct DocumentRequest {
    index: String,
    id: String,
    source_filter: Arc<SourceFilter>,
    version: Option<u64>,
    has_routing: bool,
}

/// What the URL says of every document. It is parsed once, since an `_mget` has up to 10,000.
struct DocumentDefaults {
    index: Option<String>,
    id: Option<String>,
    source_filter: Option<Arc<SourceFilter>>,
    stored_fields_filter: Result<SourceFilter>,
    version: Option<u64>,
    version_type: Option<String>,
    has_routing: bool,
}

impl DocumentDefaults {
    fn new(index: Option<&str>, id: Option<&str>, parameters: &Parameters) -> Result<Self> {
        let read_version = |text| Node::from_root(&Json::from_text(text)).read_integer();
        Ok(Self {
            index: index.map(str::to_owned),
            id: id.map(str::to_owned),
            source_filter: SourceFilter::from_parameters(parameters).map(Arc::new),
            stored_fields_filter: find_parameter(parameters, "stored_fields")
                .map_or(Ok(SourceFilter::default()), |list| convert_stored_fields(split_list(list))),
            version: find_parameter(parameters, "version").map(read_version).transpose()?,
            version_type: find_parameter(parameters, "version_type").map(str::to_owned),
            has_routing: find_parameter(parameters, "routing").is_some_and(|routing| !routing.is_empty()),
        })
    }
}

/// The filter that `stored_fields` implies.
fn convert_stored_fields<'a>(mut names: impl Iterator<Item = &'a str>) -> Result<SourceFilter> {
    names.try_fold(SourceFilter::DISABLED, |filter, name| match name {
        "_source" => Ok(SourceFilter::default()),
        "_none_" => Ok(filter),
        _ => Err(format_error!(
            Unsupported,
            "the stored field [{name}] is not supported; use [_source_includes]"
        )),
    })
}

impl DocumentRequest {
    /// The members of `object` override `defaults`.
    fn take_from(defaults: &DocumentDefaults, object: &mut ObjectReader) -> Result<Self> {
        object.ignore_keys(&["_type"]);
        let version = object.take_integer("version")?.or(defaults.version);
        let version_type =
            object.take_value("version_type", Node::read_text)?.or(defaults.version_type.as_deref());
        if version == Some(0) && version_type.is_none_or(|name| name == "internal") {
            return Err(create_validation_error("illegal version value [0] for version type [INTERNAL]"));
        }
        let take_name = |object: &mut ObjectReader, key: &str, default: &Option<String>| {
            let name = object.take_value(key, Node::read_string)?.or_else(|| default.clone());
            name.ok_or_else(|| create_validation_error(format_args!("{} is missing", &key[1..])))
        };
        let stored_fields_filter = match object.take_value("stored_fields", Node::read_strings)? {
            Some(names) => convert_stored_fields(names.iter().map(String::as_str))?,
            None => defaults.stored_fields_filter.clone()?,
        };
        let source_filter = object.take_value("_source", read_source_filter)?.map(Arc::new);
        let routing = object.take_value("routing", Node::read_text)?;
        Ok(Self {
            has_routing: routing.map_or(defaults.has_routing, |routing| !routing.is_empty()),
            index: take_name(object, "_index", &defaults.index)?,
            id: take_name(object, "_id", &defaults.id)?,
            source_filter: source_filter
                .or(defaults.source_filter.clone())
                .unwrap_or_else(|| stored_fields_filter.into()),
            version,
        })
    }

    fn write_result(&self, json: &mut JsonWriter, GetResult { index, document }: &GetResult) -> Result<()> {
        json.write_raw(r#"{"_index":"#).write_string(&index.name).write_key("_id").write_string(&self.id);
        if let Some(document) = document {
            json.write_key("_version").write_integer(document.version);
            json.write_key("_seq_no").write_integer(document.sequence.0);
            json.write_key("_primary_term").write_integer(document.epoch.0);
        }
        json.write_key("found").write_boolean(document.is_some());
        if let Some(document) = document.as_ref().filter(|_| self.source_filter.is_enabled()) {
            self.source_filter.write_source(
                json.write_key("_source").output,
                &dunlin_dsl::apply_mapping_filter(&index.mapping, &document.source)?,
            )?;
        }
        json.write_raw("}");
        Ok(())
    }
}

/// One result for each document of a non-empty prefix of `documents`, in order.
async fn fetch_documents(
    request: &Request<'_>,
    documents: &[DocumentRequest],
    max_source_bytes: usize,
) -> Result<Vec<Result<GetResult>>> {
    let create_item = |document: &DocumentRequest| {
        Ok(GetItem { target: request.authorize_name(&document.index)?, id: document.id.clone() })
    };
    let mut items: Vec<Result<GetItem>> = documents.iter().map(create_item).collect();
    let routed_documents = documents.iter().filter(|document| document.has_routing);
    let refusals = request
        .list_routing_refusals(routed_documents.map(|document| document.index.clone()).collect())
        .await?;
    for (item, document) in items.iter_mut().zip(documents) {
        if let Some(error) = refusals.get(&document.index).filter(|_| document.has_routing) {
            *item = Err(error.clone());
        }
    }
    let router = &request.api.get_clients()?.router;
    let options = GetOptions {
        tenant: request.get_tenant(),
        omits_sources: !documents.iter().any(|document| document.source_filter.is_enabled()),
        max_source_bytes: Some(max_source_bytes),
    };
    let outcome =
        router.get_leading_documents(&Vec::from_iter(items.iter().flatten().cloned()), options).await;
    let first_unread_index = (0..items.len()).filter(|index| items[*index].is_ok()).nth(outcome.items.len());
    items.truncate(first_unread_index.unwrap_or(usize::MAX));
    request.session.record_read(&outcome.session);
    if request.read_flag("refresh")? {
        let shards = outcome.items.iter().flatten().flat_map(|result| result.index.shards.iter().copied());
        router.refresh_shards(shards.collect::<Vec<_>>()).await?;
    }
    let mut results = outcome.items.into_iter();
    let check_result = |(item, document): (Result<GetItem>, &DocumentRequest)| {
        let id = item?.id;
        let result = results.next().ok_or_else(|| format_error!(Internal, "the get has no outcome"))??;
        match (result.document.as_ref().map(|stored| stored.version), document.version) {
            (Some(current), Some(expected)) if current != expected => Err(format_error!(
                VersionConflict,
                "[{id}]: version conflict, current version [{current}] is different than the one provided [{expected}]"
            )),
            _ => Ok(result),
        }
    };
    Ok(items.into_iter().zip(documents).map(check_result).collect())
}

async fn fetch_path_document(request: &Request<'_>) -> Result<(DocumentRequest, GetResult)> {
    let defaults = DocumentDefaults::new(request.index, request.name, request.parameters)?;
    let document = request.read_body_with(|body| DocumentRequest::take_from(&defaults, body))?;
    request.admit_search()?;
    let result =
        fetch_documents(request, std::slice::from_ref(&document), MAX_BATCH_BYTES).await?.remove(0)?;
    Ok((document, result))
}

pub(crate) async fn serve_get(request: &Request<'_>) -> Result<Reply> {
    let (document, result) = fetch_path_document(request).await?;
    let source_bytes = result.document.as_ref().map_or(0, |stored| stored.source.len());
    let cost = source_bytes * (1 + document.source_filter.estimate_weight());
    let write = move || {
        let mut body = Vec::new();
        document.write_result(&mut JsonWriter { output: &mut body }, &result)?;
        Ok(Reply::from_json_bytes(body).with_existence(result.document.is_some()))
    };
    request.run_sized_job(cost, write).await
}

pub(crate) async fn serve_source(request: &Request<'_>) -> Result<Reply> {
    let (DocumentRequest { index, id, source_filter, .. }, result) = fetch_path_document(request).await?;
    if !source_filter.is_enabled() {
        return Err(create_validation_error("fetching source can not be disabled"));
    }
    let stored =
        result.document.ok_or_else(|| format_error!(NotFound, "Document not found [{index}]/[{id}]"))?;
    let cost = stored.source.len() * (1 + source_filter.estimate_weight());
    let write = move || {
        let mut body = Vec::new();
        source_filter.write_source(
            &mut body,
            &dunlin_dsl::apply_mapping_filter(&result.index.mapping, &stored.source)?,
        )?;
        Ok(Reply::from_json_bytes(body))
    };
    request.run_sized_job(cost, write).await
}

pub(crate) async fn serve_multi_get(request: &Request<'_>) -> Result<Reply> {
    let defaults = DocumentDefaults::new(request.index, None, request.parameters)?;
    let read_documents = move |body: &mut ObjectReader| {
        let read_document =
            |node: Node| node.read_object_with(|object| DocumentRequest::take_from(&defaults, object));
        let read_id = |node: Node| {
            read_document(Node::from_root(&Json::Object(vec![("_id".into(), node.value.clone())])))
        };
        let lists = ["docs", "ids"].map(|key| body.take_node(key));
        if lists.iter().flatten().map(|list| list.iterate_elements().len()).sum::<usize>()
            > MAX_DOCUMENT_COUNT
        {
            return Err(format_error!(
                LimitExceeded,
                "[_mget] exceeds the limit of {MAX_DOCUMENT_COUNT} documents"
            ));
        }
        let [documents, ids] = lists.map(|list| list.into_iter().flat_map(Node::iterate_elements));
        documents.map(read_document).chain(ids.map(read_id)).collect::<Result<Vec<_>>>()
    };
    let parse = move |body: &[u8], _: &Parameters, _| {
        Node::from_root(&Json::parse(body)?).read_object_with(read_documents)
    };
    let (documents, _parsed_memory) = request.parse_body(parse).await?;
    if documents.is_empty() {
        return Err(create_validation_error("no documents to get"));
    }
    request.admit_search()?;
    let (mut body, mut memory) = (br#"{"docs":["#.to_vec(), request.reserve_memory(0)?);
    let (mut batch_size, mut remaining_documents) = (documents.len(), documents.into_iter());
    let mut stream = ResponseStream::new(request);
    while let Some(candidates) = remaining_documents.as_slice().chunks(batch_size).next() {
        let max_batch_bytes = request.compute_buffer_limit().min(MAX_BATCH_BYTES);
        let fetch_batch = async {
            let results = run_in_own_scope(fetch_documents(request, candidates, max_batch_bytes)).await?;
            // A client would take an entry with such an error for a missing document.
            let mut errors = results.iter().filter_map(|result| result.as_ref().err());
            errors.find(|error| error.kind.is_transient()).cloned().map_or(Ok(()), Err)?;
            let stored_documents = results.iter().flatten().filter_map(|result| result.document.as_ref());
            let byte_count: usize = stored_documents.map(|document| document.source.len()).sum();
            memory.grow_to(body.len() + 2 * byte_count).map(|()| (results, byte_count))
        };
        let (results, byte_count) = match fetch_batch.await {
            Ok(fetched) => fetched,
            Err(error) => {
                stream.wait_for_retry(error).await?;
                continue;
            }
        };
        let may_grow = results.len() == batch_size && byte_count < max_batch_bytes / 3;
        batch_size = results.len() << usize::from(may_grow);
        let batch: Vec<_> = results.into_iter().zip(&mut remaining_documents).collect();
        let filters = batch
            .chunk_by(|(_, first), (_, second)| Arc::ptr_eq(&first.source_filter, &second.source_filter));
        let weight = 1 + filters.map(|items| items[0].1.source_filter.estimate_weight()).max().unwrap_or(0);
        let write = move || write_batch(&mut body, batch, &memory).map(|()| (body, memory));
        (body, memory) = request.run_sized_job(byte_count * weight, write).await?;
        memory.force_resize(body.len());
        if body.len() > stream.compute_flush_limit() && remaining_documents.len() > 0 {
            request.session.record_unlisted_reads();
            (body, memory) = (stream.send_part(body, memory).await?, request.reserve_memory(0)?);
        }
    }
    body.extend(b"]}");
    stream.finish_response(body, memory).await
}

fn write_batch(
    body: &mut Vec<u8>,
    batch: Vec<(Result<GetResult>, DocumentRequest)>,
    memory: &MemoryReservation,
) -> Result<()> {
    let json = &mut JsonWriter { output: body };
    for (result, document) in batch {
        json.write_separator();
        match result {
            Ok(result) => document.write_result(json, &result)?,
            Err(error) => {
                json.write_raw(r#"{"_index":"#).write_string(&document.index);
                write_error_member(json.write_key("_id").write_string(&document.id), &error);
                json.write_raw("}");
            }
        }
        check_response_size(json.output, Some(memory))?;
    }
    Ok(())
}
