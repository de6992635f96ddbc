//! Scrolls, over a point in time.
//!
//! A scroll id holds the search and the position, so any node can continue it, and an id always gives the same page.
//! If either is large, the holders of the point in time keep it instead. No page writes to the catalog.
//!
//! Elasticsearch's id happens never to change, and some scripts send the first for every page. Such a request cannot be
//! told from a retry of the second page, so it repeats that page, and fails after `MAX_FIRST_ID_USE_COUNT` responses.

use std::time::Duration;

use bytes::Bytes;
use dunlin_core::codec::{RecordFormat, decode_message, encode_message};
use dunlin_core::limits::SEARCH_GRACE_PERIOD;
use dunlin_core::{Result, Timestamp, format_error};
use dunlin_dsl::json::{Json, JsonWriter, Node};
use dunlin_dsl::{Parameters, ParsedSearch, parse_duration, split_list};
use dunlin_query::{AliasedIndexes, Hit, TotalHits, TrackTotalHits};
use dunlin_searcher::{ScrollValueKey, SearchTarget};
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::contexts::{ContextKind, SearchContext};
use super::large_pages::SearchPage;
use crate::transport::response::{create_missing_context_error, create_validation_error};
use crate::transport::{Reply, Request};

const ID_FORMAT: RecordFormat = RecordFormat { name: "scroll id", magic: *b"DLSI", version: 3 };
/// For each of the search and the position. It keeps an id within the 8 KiB that proxies allow for a URL.
const MAX_INLINE_BYTES: usize = 2 << 10;
/// A larger position stays in the id, where it takes no memory of the holders. Elasticsearch's terms end at 32 KiB.
const MAX_HELD_POSITION_BYTES: usize = 128 << 10;
/// The second page and 10 repeats of it.
const MAX_FIRST_ID_USE_COUNT: u32 = 11;

#[derive(Serialize, Deserialize)]
struct ScrollId {
    point_in_time_id: String,
    /// An encoded [`ScrollSearch`].
    search: ScrollValue,
    total: Option<TotalHits>,
    /// The encoded last [`Hit`] that was returned, if any.
    position: Option<ScrollValue>,
    /// The number of pages with hits before the position.
    page_count: u64,
}

#[derive(Serialize, Deserialize)]
struct ScrollSearch {
    /// Without the aggregations, which only the first page has.
    body: Bytes,
    parameters: Vec<(String, String)>,
    /// The value of `now` in the search.
    now: Timestamp,
    /// As of the first page, since an alias may move later.
    aliased_indexes: Option<AliasedIndexes>,
}

#[derive(Serialize, Deserialize)]
enum ScrollValue {
    Inline(Bytes),
    Held(ScrollValueKey),
}

impl ScrollValue {
    async fn store_value(request: &Request<'_>, id: &str, key: ScrollValueKey, value: Bytes) -> Result<Self> {
        let is_large_position = key != ScrollValueKey::Search && value.len() > MAX_HELD_POSITION_BYTES;
        if value.len() <= MAX_INLINE_BYTES || is_large_position {
            return Ok(Self::Inline(value));
        }
        let (client, tenant) = (&request.api.get_clients()?.search, request.principal.key_id.clone());
        let result = client.write_scroll_value(id, tenant, key, value).await;
        SearchContext::convert_holder_result(request, id, result).await?;
        Ok(Self::Held(key))
    }

    async fn load_value(&self, request: &Request<'_>, id: &str) -> Result<Bytes> {
        let value = match self {
            Self::Inline(value) => return Ok(value.clone()),
            Self::Held(key) => request.api.get_clients()?.search.read_scroll_value(id, *key).await,
        };
        SearchContext::convert_holder_result(request, id, value).await?.ok_or_else(|| {
            create_missing_context_error(
                "the [scroll_id] is not the newest, or its state was lost with a searcher",
            )
        })
    }
}

pub(super) async fn start_scroll(request: &Request<'_>, keep_alive: Duration) -> Result<Reply> {
    let parse = |body: &[u8], parameters: &Parameters, now| {
        let search = dunlin_dsl::parse_search(body, parameters, now)?;
        let mut tree = Json::parse(body)?;
        if let Json::Object(members) = &mut tree {
            members.retain(|(key, _)| key != "aggs" && key != "aggregations");
        }
        let mut body = Vec::new();
        JsonWriter { output: &mut body }.write_tree(&tree);
        Ok((
            search,
            ScrollSearch { body: body.into(), parameters: parameters.to_vec(), now, aliased_indexes: None },
        ))
    };
    let ((mut search, mut scroll_search), _parsed_memory) = request.parse_body(parse).await?;
    let opening = SearchContext::open_guarded(request, ContextKind::Scroll, keep_alive, &mut search.request);
    let (SearchContext { point_in_time_id, .. }, guard) =
        request.run_within_timeout(search.timeout, opening).await?;
    scroll_search.aliased_indexes.clone_from(&search.request.aliased_indexes);
    let encoded_search = encode_message(&scroll_search)?;
    // Opening waits for a commit, which a short timeout would otherwise never allow.
    let timeout = search
        .timeout
        .map(|timeout| timeout.saturating_add(request.start_time.elapsed().min(SEARCH_GRACE_PERIOD)));
    search.timeout = timeout;
    let send_first_page = async {
        let (key, value) = (ScrollValueKey::Search, encoded_search.into());
        let storing = ScrollValue::store_value(request, &point_in_time_id, key, value);
        let value = request.run_within_timeout(timeout, storing).await?;
        let id = ScrollId { point_in_time_id, search: value, total: None, position: None, page_count: 0 };
        id.send_page(request, search, Some(keep_alive)).await
    };
    let result = send_first_page.await;
    match result {
        Ok(_) => guard.keep_context_open(),
        Err(_) => drop(request.run_within_timeout(timeout, guard.close_context().map(Ok)).await),
    }
    result
}

pub(crate) async fn serve_next_page(request: &Request<'_>) -> Result<Reply> {
    let (text, keep_alive) = request.read_body_with(|body| {
        let keep_alive =
            body.take_value("scroll", |node| node.locate_error(parse_duration(node.read_text()?)))?;
        Ok((
            body.take_value("scroll_id", Node::read_string)?,
            keep_alive.or(request.read_duration("scroll")?),
        ))
    })?;
    let text = text.as_deref().or(request.name).or(request.find_parameter("scroll_id"));
    let id = ScrollId::decode(request, text.ok_or_else(|| create_validation_error("scrollId is missing"))?)?;
    let (client, point_in_time_id) = (&request.api.get_clients()?.search, id.point_in_time_id.clone());
    SearchContext::check_record(request, &point_in_time_id, keep_alive).await?;
    let encoded_search = id.search.load_value(request, &point_in_time_id).await?;
    // A held search is not covered by the reservation for the request's body.
    let _search_memory = request.reserve_memory(encoded_search.len())?;
    let byte_count = encoded_search.len();
    let parse = move || {
        let ScrollSearch { body, parameters, now, aliased_indexes } = decode_message(&encoded_search)?;
        let mut search = dunlin_dsl::parse_search(&body, &parameters, now)?;
        search.request.aliased_indexes = aliased_indexes;
        Ok(search)
    };
    let (mut search, _parsed_memory) = request.parse_query_text(byte_count, parse).await?;
    search.writes_total_as_integer = request.read_flag("rest_total_hits_as_int")?;
    search.request.track_total_hits = TrackTotalHits::Disabled;
    if let Some(position) = &id.position {
        let encoded_hit = position.load_value(request, &point_in_time_id).await?;
        search.request.scroll_after = Some(decode_message::<Hit>(&encoded_hit)?);
    }
    // An empty second page ends every client's loop.
    if id.page_count != 1
        || id.total.is_some_and(|total| !total.is_lower_bound && total.value <= search.request.size as u64)
    {
        return id.send_page(request, search, keep_alive).await;
    }
    let use_count = client.add_first_id_uses(&point_in_time_id, 0).await;
    let use_count = SearchContext::convert_holder_result(request, &point_in_time_id, use_count).await?;
    if use_count >= MAX_FIRST_ID_USE_COUNT {
        return Err(format_error!(
            InvalidArgument,
            "the first [scroll_id] has returned the second page {use_count} times; send the [_scroll_id] of the \
             newest response to get the next page"
        ));
    }
    let reply = id.send_page(request, search, keep_alive).await?;
    // Only a complete response counts, and it is valid even if the holders cannot count it.
    let _ = client.add_first_id_uses(&point_in_time_id, 1).await;
    Ok(reply)
}

pub(crate) async fn serve_clearing(request: &Request<'_>) -> Result<Reply> {
    let url_texts = split_list(request.name.or(request.find_parameter("scroll_id")).unwrap_or_default());
    let texts = request.read_body_with(|body| body.take_value("scroll_id", Node::read_strings))?;
    let texts = texts.unwrap_or_else(|| url_texts.map(str::to_owned).collect());
    let is_all = texts == ["_all"];
    let ids = match texts.as_slice() {
        [] => return Err(create_validation_error("no scroll ids specified")),
        _ if is_all => {
            let contexts = SearchContext::list_unclosed_of_kind(request, ContextKind::Scroll).await?;
            contexts.into_iter().map(|context| context.point_in_time_id).collect()
        }
        _ => texts
            .iter()
            .map(|text| Ok(ScrollId::decode(request, text)?.point_in_time_id))
            .collect::<Result<Vec<_>>>()?,
    };
    let freed_count =
        SearchContext::close_all(request, &ids).await?.into_iter().filter(|&was_open| was_open).count();
    Ok(Reply::from_json(json!({"succeeded": true, "num_freed": freed_count}))
        .with_existence(is_all || freed_count > 0))
}

impl ScrollId {
    fn decode(request: &Request, text: &str) -> Result<Self> {
        request.api.token_signer.decode_token(ID_FORMAT, request.principal, text)
    }

    /// Sends the page with the id that follows it. A page is never partial, since the next one would skip what it lacks.
    async fn send_page(
        mut self,
        request: &Request<'_>,
        search: ParsedSearch,
        keep_alive: Option<Duration>,
    ) -> Result<Reply> {
        let target = SearchTarget::PointInTime { id: self.point_in_time_id.clone(), keep_alive };
        let mut page = SearchPage::run_search(request, target, &search, &[]).await?;
        let result = &mut page.response.result;
        self.total = self.total.or(result.total);
        result.total = self.total;
        if let Some(last_hit) = result.hits.last() {
            self.page_count += 1;
            let (key, value) = (ScrollValueKey::Position(self.page_count), encode_message(last_hit)?.into());
            self.position =
                Some(ScrollValue::store_value(request, &self.point_in_time_id, key, value).await?);
        }
        let text = request.api.token_signer.encode_token(ID_FORMAT, request.principal, &self)?;
        page.send_response(request, search, Some(text)).await
    }
}
