//! Scrolls, over a point in time.
//!
//! A scroll id holds the search, so any node can continue it. Every id but the first also holds its position:
//! following it writes nothing, and a retry returns the same page. Elasticsearch's id happens never to change,
//! and some clients send the first for every page, so the position of the first id is kept in the catalog.

use std::time::Duration;

use dunlin_catalog::ResourceCondition;
use dunlin_core::codec::RecordFormat;
use dunlin_core::{Result, Timestamp};
use dunlin_dsl::json::{Json, JsonWriter, Node};
use dunlin_dsl::{Parameters, ParsedSearch, parse_duration, split_list};
use dunlin_query::{Hit, TotalHits, TrackTotalHits};
use dunlin_searcher::SearchTarget;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::contexts::{ContextKind, SearchContext};
use super::large_pages::SearchPage;
use super::search::QUERY_PARSING_WEIGHT;
use crate::transport::response::{create_missing_context_error, create_validation_error};
use crate::transport::{Reply, Request};

const ID_FORMAT: RecordFormat = RecordFormat { name: "scroll id", magic: *b"DLSI", version: 1 };

#[derive(Serialize, Deserialize)]
struct ScrollId {
    point_in_time_id: String,
    /// The search without its aggregations, which only the first page has.
    body: Vec<u8>,
    parameters: Vec<(String, String)>,
    /// The value of `now` in the search.
    now: Timestamp,
    total: Option<TotalHits>,
    last_hit: Option<Hit>,
    is_first: bool,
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
        Ok((search, body, now))
    };
    let (search, body, now) = request.parse_body(parse).await?;
    let SearchContext { point_in_time_id, .. } =
        SearchContext::open(request, ContextKind::Scroll, keep_alive).await?;
    let parameters = request.parameters.to_vec();
    let mut id =
        ScrollId { point_in_time_id, body, parameters, now, total: None, last_hit: None, is_first: true };
    match id.fetch_page(request, &search, Some(keep_alive)).await {
        Ok(page) => id.write_page(request, search, page).await,
        Err(error) => {
            let _ = SearchContext::close(request, &id.point_in_time_id).await;
            Err(error)
        }
    }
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
    let cost = id.body.len() * QUERY_PARSING_WEIGHT;
    let parse = move || Ok((dunlin_dsl::parse_search(&id.body, &id.parameters, id.now)?, id));
    let (mut search, mut id) = request.run_sized_job(cost, parse).await?;
    search.writes_total_as_integer = request.read_flag("rest_total_hits_as_int")?;
    search.request.track_total_hits = TrackTotalHits::Disabled;
    let stored_context = match std::mem::take(&mut id.is_first) {
        true => Some(SearchContext::fetch(request, &id.point_in_time_id).await?),
        false => None,
    };
    id.last_hit = stored_context.as_ref().and_then(|(context, _)| context.last_hit.clone()).or(id.last_hit);
    search.request.scroll_after = id.last_hit.clone();
    let page = id.fetch_page(request, &search, keep_alive).await?;
    let Some((context, stored_bytes)) = stored_context.filter(|_| !page.response.result.hits.is_empty())
    else {
        return id.write_page(request, search, page).await;
    };
    let context = SearchContext { last_hit: id.last_hit.clone(), ..context };
    let send_page = async {
        context.store(request, ResourceCondition::Equals(stored_bytes)).await?;
        id.write_page(request, search, page).await
    };
    let result = send_page.await;
    if result.is_err() {
        // The position may have moved, so a retry could skip this page.
        let _ = request.api.get_clients()?.search.close_point_in_time(&id.point_in_time_id).await;
    }
    result.map_err(|error| {
        create_missing_context_error(format_args!(
            "the scroll's position could not be saved, or its page not sent: {error}"
        ))
    })
}

pub(crate) async fn serve_clearing(request: &Request<'_>) -> Result<Reply> {
    let url_texts = split_list(request.name.or(request.find_parameter("scroll_id")).unwrap_or_default());
    let texts = request.read_body_with(|body| body.take_value("scroll_id", Node::read_strings))?;
    let texts = texts.unwrap_or_else(|| url_texts.map(str::to_owned).collect());
    let is_all = texts == ["_all"];
    let ids = match texts.as_slice() {
        [] => return Err(create_validation_error("no scroll ids specified")),
        _ if is_all => {
            let contexts = SearchContext::list_open_of_kind(request, ContextKind::Scroll).await?;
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

    /// Moves `self` past the page. A page is never partial, since the next one would skip what it lacks.
    async fn fetch_page(
        &mut self,
        request: &Request<'_>,
        search: &ParsedSearch,
        keep_alive: Option<Duration>,
    ) -> Result<SearchPage> {
        let target = SearchTarget::PointInTime { id: self.point_in_time_id.clone(), keep_alive };
        let mut page = SearchPage::run_search(request, target, search, &[]).await?;
        let response = &mut page.response;
        self.total = self.total.or(response.result.total);
        response.result.total = self.total;
        self.last_hit = response.result.hits.last().cloned().or(self.last_hit.take());
        Ok(page)
    }

    async fn write_page(
        &self,
        request: &Request<'_>,
        search: ParsedSearch,
        page: SearchPage,
    ) -> Result<Reply> {
        let text = request.api.token_signer.encode_token(ID_FORMAT, request.principal, self)?;
        page.send_response(request, search, Some(text)).await
    }
}
