//! `_surrounding_lines`: the lines before and after one line, from its index and its writer.
//!
//! Invariant: every read is an ordinary search of the request's target, so a key's privileges and usage, and an
//! alias's filter, apply to each.

mod writer;

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::limits::MAX_SEARCH_DURATION;
use dunlin_core::{ErrorKind, MemoryReservation, Result, format_error};
use dunlin_dsl::ResponseMetadata;
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;

use self::writer::{FieldValues, MAX_FIELD_COUNT, list_candidates, list_field_values, select_writer_fields};
use crate::transport::{Reply, Request};

const DEFAULT_LINE_COUNT: usize = 10;
const MAX_LINE_COUNT: usize = 10_000;
/// On each side, as are the other counts of lines.
const SAMPLE_LINE_COUNT: usize = 50;
/// A filter on a `text` field also matches other values, and a field that is not indexed has no filter.
const MAX_SCANNED_LINE_COUNT: usize = 100_000;
const MAX_PAGE_SIZE: usize = 2_000;
const MAX_PAGE_BYTES: usize = 8 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RequestBody {
    index: String,
    id: String,
    /// The line's time in milliseconds since the epoch. It spares a look-up in every segment.
    timestamp: Option<i64>,
    size: Option<usize>,
    fields: Option<Vec<String>>,
    numeric_type: Option<String>,
    pit: Option<Box<RawValue>>,
    docvalue_fields: Option<Box<RawValue>>,
}

#[derive(Serialize)]
struct ResponseBody {
    fields: FieldValues,
    complete: bool,
    before: Vec<Box<RawValue>>,
    after: Vec<Box<RawValue>>,
}

/// The parts of a hit that select other lines.
#[derive(Deserialize)]
struct Hit<'a> {
    #[serde(rename = "_source", borrow)]
    source: Option<&'a RawValue>,
    sort: &'a RawValue,
}

impl Hit<'_> {
    fn get_source(&self) -> &str {
        self.source.map_or("", RawValue::get)
    }
}

#[derive(Deserialize)]
struct HitsMember<T> {
    hits: T,
}

struct Page<T> {
    items: Vec<T>,
    last_cursor: Option<Box<RawValue>>,
    byte_count: usize,
}

struct PageRequest<'a> {
    filters: &'a [serde_json::Value],
    order: &'a str,
    cursor: Option<&'a RawValue>,
    size: usize,
}

fn convert_json_error(error: serde_json::Error) -> dunlin_core::Error {
    format_error!(InvalidArgument, "[_surrounding_lines]: {:.200}", error.to_string())
}

struct LineSearch<'a> {
    request: &'a Request<'a>,
    body: RequestBody,
    timeout: Duration,
    /// Covers the returned lines, and their copy in the response.
    memory: MemoryReservation,
}

impl LineSearch<'_> {
    fn format_search(&self, PageRequest { filters, order, cursor, size }: PageRequest) -> String {
        let numeric_type = self.body.numeric_type.as_deref().unwrap_or("date");
        let missing = if order == "asc" { "_first" } else { "_last" };
        let sort = json!([{"@timestamp": {"order": order, "missing": missing, "numeric_type": numeric_type}}, {"_doc": order}]);
        let filters = [&[json!({"term": {"_index": self.body.index}})], filters].concat();
        let query = json!({"bool": {"filter": filters}});
        // A cursor can have integers of over 64 bits, which a `serde_json::Value` would round.
        let members = [
            ("search_after", cursor),
            ("pit", self.body.pit.as_deref()),
            ("docvalue_fields", self.body.docvalue_fields.as_deref()),
        ];
        let members: String =
            members.iter().filter_map(|(name, json)| Some(format!(r#","{name}":{}"#, (*json)?))).collect();
        format!(r#"{{"query":{query},"sort":{sort},"size":{size},"track_total_hits":false{members}}}"#)
    }

    /// `read_hit` gets each hit, and its source.
    async fn fetch_page<T: Send + 'static>(
        &self,
        page: PageRequest<'_>,
        read_hit: impl Fn(&RawValue, &str) -> T + Send + 'static,
    ) -> Result<Page<T>> {
        let (request, text, now) = (self.request, self.format_search(page), self.request.get_wall_time());
        let (mut search, _parsed_memory) = request
            .parse_query_text(text.len(), move || dunlin_dsl::parse_search(text.as_bytes(), &[], now))
            .await?;
        search.timeout = request.compute_remaining_time(Some(self.timeout));
        let target = request.select_target(request.index, request.parameters, &search).await?;
        let call = request.create_admitted_search_call(target, &search, request.parameters)?;
        let response = Box::pin(request.run_search(call)).await?;
        search.timeout = Some(self.timeout);
        let (body, _body_memory) =
            request.write_search_body(search, response, None, ResponseMetadata::default()).await?;
        let byte_count = body.len();
        let read_page = move || {
            let response: HitsMember<HitsMember<Vec<&RawValue>>> = serde_json::from_slice(&body)?;
            let (mut items, mut last_cursor) = (Vec::new(), None);
            for json in response.hits.hits {
                let hit: Hit = serde_json::from_str(json.get())?;
                items.push(read_hit(json, hit.get_source()));
                last_cursor = Some(hit.sort);
            }
            Ok(Page { items, last_cursor: last_cursor.map(ToOwned::to_owned), byte_count })
        };
        request.run_read_job(byte_count, move || read_page().map_err(convert_json_error)).await
    }

    /// Returns the cursor and the candidate or requested fields of the line, if it matches `filter`.
    async fn find_line(
        &self,
        filter: Option<serde_json::Value>,
    ) -> Result<Option<(Box<RawValue>, FieldValues)>> {
        let range = self.body.timestamp.map(
            |time| json!({"range": {"@timestamp": {"gte": time, "lte": time.saturating_add(1), "format": "epoch_millis"}}}),
        );
        let filters = [Some(json!({"ids": {"values": [self.body.id]}})), range, filter];
        let (filters, paths) = (Vec::from_iter(filters.into_iter().flatten()), self.body.fields.clone());
        let read_fields = move |_: &RawValue, source: &str| match &paths {
            Some(paths) => list_field_values(source, |path| paths.iter().any(|other| other == path)),
            None => list_candidates(source),
        };
        let page = PageRequest { filters: &filters, order: "desc", cursor: None, size: 1 };
        let mut page = self.fetch_page(page, read_fields).await?;
        Ok(page.last_cursor.zip(page.items.pop()))
    }

    async fn select_fields(&self, cursor: &RawValue, candidates: FieldValues) -> Result<FieldValues> {
        if self.body.fields.is_some() || candidates.is_empty() {
            return Ok(candidates);
        }
        let mut sample = Vec::new();
        for order in ["desc", "asc"] {
            let page = PageRequest { filters: &[], order, cursor: Some(cursor), size: SAMPLE_LINE_COUNT };
            sample.extend(self.fetch_page(page, |_, source| list_candidates(source)).await?.items);
        }
        Ok(select_writer_fields(&candidates, &sample))
    }

    /// A filter that matches the line's `text` at `path`, or `None` if the mapping does not index it.
    async fn find_filter(&self, path: &str, text: &str) -> Result<Option<serde_json::Value>> {
        for field in [&format!("{path}.keyword"), path] {
            let filter = json!({"match_phrase": {field: text}});
            match self.find_line(Some(filter.clone())).await {
                Err(error)
                    if matches!(
                        error.kind,
                        ErrorKind::InvalidArgument | ErrorKind::Unsupported | ErrorKind::LimitExceeded
                    ) => {}
                Ok(None) => {}
                result => return result.map(|_| Some(filter)),
            }
        }
        Ok(None)
    }

    /// Returns the nearest `page.size` lines that have `fields`, and whether the scan ended before its limit.
    async fn fetch_neighbors(
        &self,
        page: PageRequest<'_>,
        fields: &Arc<FieldValues>,
    ) -> Result<(Vec<Box<RawValue>>, bool)> {
        let (mut neighbors, mut cursor) = (Vec::new(), page.cursor.map(ToOwned::to_owned));
        let (mut size, mut scanned_count) = (page.size.min(SAMPLE_LINE_COUNT), 0);
        while scanned_count < MAX_SCANNED_LINE_COUNT {
            let fields = fields.clone();
            let select_hit = move |hit: &RawValue, source: &str| {
                let values = list_field_values(source, |path| fields.contains_key(path));
                let is_match = fields
                    .iter()
                    .all(|(path, texts)| values.get(path).is_some_and(|other| texts.is_subset(other)));
                is_match.then(|| hit.to_owned())
            };
            let Page { items, last_cursor, byte_count } =
                self.fetch_page(PageRequest { cursor: cursor.as_deref(), size, ..page }, select_hit).await?;
            let is_last_page = items.len() < size;
            for hit in items.into_iter().flatten().take(page.size - neighbors.len()) {
                self.memory.grow_by(2 * hit.get().len())?;
                neighbors.push(hit);
            }
            if is_last_page || neighbors.len() == page.size {
                return Ok((neighbors, true));
            }
            (cursor, scanned_count) = (last_cursor, scanned_count + size);
            size = (size * MAX_PAGE_BYTES / byte_count).clamp(1, MAX_PAGE_SIZE.min(4 * size));
        }
        Ok((neighbors, false))
    }
}

pub(crate) async fn serve_surrounding_lines(request: &Request<'_>) -> Result<Reply> {
    request.admit_search()?;
    // A forbidden index gets 403 whatever the body is.
    if let Some(expression) = request.index {
        request.create_search_target(expression, request.parameters).await?;
    }
    let (body, _parsed_memory): (RequestBody, _) =
        request.parse_body(|body, _, _| serde_json::from_slice(body).map_err(convert_json_error)).await?;
    let size = body.size.unwrap_or(DEFAULT_LINE_COUNT);
    if size > MAX_LINE_COUNT {
        return Err(format_error!(LimitExceeded, "[size] is {size}; the limit is {MAX_LINE_COUNT}"));
    }
    if let Some(count) = body.fields.as_ref().map(Vec::len).filter(|count| *count > MAX_FIELD_COUNT) {
        return Err(format_error!(
            LimitExceeded,
            "[fields] has {count} names; the limit is {MAX_FIELD_COUNT}"
        ));
    }
    let timeout = request.read_duration("timeout")?.unwrap_or(Duration::MAX).min(MAX_SEARCH_DURATION);
    let search = LineSearch { request, body, timeout, memory: request.reserve_memory(0)? };
    let (cursor, candidates) = search.find_line(None).await?.ok_or_else(|| {
        let RequestBody { index, id, .. } = &search.body;
        format_error!(NotFound, "index [{index:.255}] has no line with the id [{id:.512}]")
    })?;
    let fields = Arc::new(search.select_fields(&cursor, candidates).await?);
    let mut filters = Vec::new();
    for (path, texts) in fields.iter() {
        if let Some(text) = texts.first() {
            filters.extend(search.find_filter(path, text).await?);
        }
    }
    let create_page = |order| PageRequest { filters: &filters, order, cursor: Some(&cursor), size };
    let (mut before, has_all_before) = search.fetch_neighbors(create_page("desc"), &fields).await?;
    let (after, has_all_after) = search.fetch_neighbors(create_page("asc"), &fields).await?;
    before.reverse();
    let response = ResponseBody {
        fields: Arc::unwrap_or_clone(fields),
        complete: has_all_before && has_all_after,
        before,
        after,
    };
    let body = serde_json::to_vec(&response).map_err(convert_json_error)?;
    Ok(Reply::from_json_bytes(body).with_memory(search.memory))
}
