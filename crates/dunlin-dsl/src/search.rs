//! The bodies of `_search` and `_count`.

use std::time::Duration;

use dunlin_core::limits::MAX_RESULT_WINDOW;
use dunlin_core::{Result, Timestamp, format_error, matches_wildcard};
use dunlin_query::{
    BoolQuery, HitContent, Query, SearchRequest, SortField, SortKey, SortMissing, TrackTotalHits,
};

use crate::aggregation::{AggregationFormat, take_aggregations};
use crate::cursor::{is_exact_element, marks_missing_group, read_exact_values};
use crate::hit_options::{FieldOrigin, FieldRequest, HitOptions};
use crate::json::{Json, Node, ObjectReader};
use crate::literal::read_duration;
use crate::parameters::{Parameters, apply_parameters, find_parameter, read_flag};
use crate::query::{QueryOrigin, QueryParser};
use crate::sort::{assign_fraction_orders, take_sort};
use crate::source_filter::SourceFilter;
use crate::value_format::ValueFormat;

const UNSUPPORTED_KEYS: &[&str] = &[
    "script_fields",
    "runtime_mappings",
    "rescore",
    "suggest",
    "explain",
    "min_score",
    "indices_boost",
    "knn",
    "rank",
    "retriever",
    "ext",
    "include_named_queries_score",
];

/// The `pit` member of a search.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PointInTimeReference {
    pub id: String,
    pub keep_alive: Option<Duration>,
}

/// The effect of `terminate_after`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Termination {
    #[default]
    Unrequested,
    /// Aggregations cover every match.
    Never,
    /// The request counts up to the limit, even if the response `hides_total`.
    AtCountLimit { hides_total: bool },
}

/// A validated search, and what is needed to write its response.
#[derive(Clone, Debug, Default)]
pub struct ParsedSearch {
    pub request: SearchRequest,
    pub point_in_time: Option<PointInTimeReference>,
    pub timeout: Option<Duration>,
    pub is_profiled: bool,
    /// `rest_total_hits_as_int`.
    pub writes_total_as_integer: bool,
    pub(crate) termination: Termination,
    pub(crate) has_typed_keys: bool,
    pub(crate) hit_options: HitOptions,
    /// Parallel to `request.aggregations`.
    pub(crate) aggregations: Vec<AggregationFormat>,
}

impl ParsedSearch {
    /// The names and patterns of the `fields` and highlights of any hit of the response.
    pub fn list_hit_field_patterns(&self) -> Vec<String> {
        let mut patterns = Vec::from_iter(self.hit_options.list_field_patterns());
        self.aggregations.iter().for_each(|format| format.collect_hit_field_patterns(&mut patterns));
        patterns
    }

    /// Reads `terminate_after`, which limits the hits and their total.
    fn take_termination(&mut self, object: &mut ObjectReader) -> Result<()> {
        let Some(limit @ 1..) = object.take_integer::<u32>("terminate_after")? else { return Ok(()) };
        let request = &mut self.request;
        if !request.aggregations.is_empty() {
            self.termination = Termination::Never;
            return Ok(());
        }
        self.termination =
            Termination::AtCountLimit { hides_total: request.track_total_hits == TrackTotalHits::Disabled };
        request.size = request.size.min(limit.saturating_sub(request.from));
        request.track_total_hits = TrackTotalHits::UpTo(limit.into());
        Ok(())
    }

    /// What the searcher has to fetch for each hit.
    pub fn get_hit_content(&self) -> HitContent {
        if !self.hit_options.highlights.is_empty()
            || self.hit_options.reads_fields_from_source()
            || self.aggregations.iter().any(AggregationFormat::needs_source)
        {
            HitContent::Source
        } else {
            self.hit_options.source.get_hit_content()
        }
    }
}

/// Parses the stored filter of an alias. `now` is the value of `now` in date math.
pub fn parse_query(json: &[u8], now: Timestamp) -> Result<Query> {
    parse_alias_filter(json, now, QueryOrigin::StoredAliasFilter)
}

/// Checks the filter of an alias before it is stored.
pub fn validate_alias_filter(json: &[u8]) -> Result<()> {
    parse_alias_filter(json, 0, QueryOrigin::NewAliasFilter).map(drop)
}

fn parse_alias_filter(json: &[u8], now: Timestamp, origin: QueryOrigin) -> Result<Query> {
    let mut parser = QueryParser::new(now);
    parser.origin = origin;
    let query = parser.read_query(Node::from_root(&Json::parse(json)?), 0)?;
    let request = SearchRequest { query, ..SearchRequest::default() };
    request.validate()?;
    Ok(request.query)
}

/// Parses the body of `_count`, which may be empty, to a search for an exact total and no hits.
pub fn parse_count(body: &[u8], parameters: &Parameters, now: Timestamp) -> Result<ParsedSearch> {
    read_count(body, parameters, &create_search_parser(now))
}

/// As [`parse_count`], but refuses a `null` clause.
pub fn parse_deletion(body: &[u8], parameters: &Parameters, now: Timestamp) -> Result<ParsedSearch> {
    read_count(body, parameters, &QueryParser::new(now))
}

fn create_search_parser(now: Timestamp) -> QueryParser {
    let mut parser = QueryParser::new(now);
    parser.skips_null_clauses = true;
    parser
}

fn read_count(body: &[u8], parameters: &Parameters, parser: &QueryParser) -> Result<ParsedSearch> {
    let mut body = Json::parse(body)?;
    apply_parameters(&mut body, parameters);
    Node::from_root(&body).read_object_with(|object| {
        object.refuse_enabled(UNSUPPORTED_KEYS)?;
        object.refuse_enabled(&["profile"])?;
        let query = object.take_value("query", |node| parser.read_query(node, 0))?.unwrap_or_default();
        let request = SearchRequest {
            query,
            size: 0,
            track_total_hits: TrackTotalHits::Exact,
            ..SearchRequest::default()
        };
        request.validate()?;
        let mut search = ParsedSearch { request, timeout: take_timeout(object)?, ..ParsedSearch::default() };
        search.take_termination(object).map(|()| search)
    })
}

/// Parses the body of `_search`, which may be empty. A `scroll` parameter makes the total exact.
pub fn parse_search(body: &[u8], parameters: &Parameters, now: Timestamp) -> Result<ParsedSearch> {
    let mut body = Json::parse(body)?;
    apply_parameters(&mut body, parameters);
    let search = Node::from_root(&body).read_object_with(|object| read_search(object, parameters, now))?;
    search.request.validate()?;
    Ok(search)
}

fn read_search(object: &mut ObjectReader, parameters: &Parameters, now: Timestamp) -> Result<ParsedSearch> {
    object.refuse_enabled(UNSUPPORTED_KEYS)?;
    object.ignore_keys(&["stats"]);
    if let Some(name) = find_parameter(parameters, "search_type")
        .filter(|name| !matches!(*name, "query_then_fetch" | "dfs_query_then_fetch"))
    {
        return Err(format_error!(InvalidArgument, "No search type for [{name}]"));
    }
    let parser = create_search_parser(now);
    let is_scroll = find_parameter(parameters, "scroll").is_some();
    let writes_total_as_integer = read_flag(parameters, "rest_total_hits_as_int")?;
    let point_in_time = object.take_value("pit", read_point_in_time)?;
    let (from, size) = take_window(object, 10, MAX_RESULT_WINDOW)?;
    let mut request = SearchRequest {
        query: object.take_value("query", |node| parser.read_query(node, 0))?.unwrap_or_default(),
        post_filter: object.take_value("post_filter", |node| parser.read_query(node, 0))?,
        from,
        size,
        track_total_hits: take_total_tracking(object, writes_total_as_integer, is_scroll)?,
        collapse_field: object
            .take_node("collapse")
            .filter(|node| !node.is_disabled())
            .map(read_collapse_field)
            .transpose()?,
        track_scores: object.take_flag("track_scores")?,
        ..SearchRequest::default()
    };
    if let Some(slice) = object.take_value("slice", read_slice)? {
        request.query =
            Query::Bool(BoolQuery { must: vec![request.query], filter: vec![slice], ..BoolQuery::default() });
    }
    let search_after = object.take_node("search_after").filter(|node| node.iterate_elements().len() > 0);
    let (sort, sort_formats) = take_sort(&parser, object, search_after.is_some() || point_in_time.is_some())?;
    request.sort = sort;
    let mut cursor: Vec<_> = search_after.iter().flat_map(|node| node.iterate_elements()).collect();
    let has_extra_values = cursor.len() > request.sort.len();
    let exact_element = cursor.pop_if(|node| has_extra_values && is_exact_element(*node));
    // As in Elasticsearch, a point in time adds a tiebreaker, so that `search_after` skips no hit. A collapse key is unique.
    if point_in_time.is_some()
        && let Some(order) = request.sort.first().map(|field| field.order)
        && request.sort.iter().all(|field| field.key != SortKey::Doc)
        && !is_sorted_by_collapse_field(&request)
        && (search_after.is_none() || cursor.len() > request.sort.len())
    {
        request.sort.push(SortField::new(SortKey::Doc, order));
        assign_fraction_orders(&mut request.sort);
    }
    let may_tie_groups =
        is_sorted_by_collapse_field(&request) && matches!(request.sort[0].missing, SortMissing::Value(_));
    if let Some(node) = search_after {
        let (value_count, key_count) = (cursor.len(), request.sort.len());
        if value_count != key_count {
            return Err(node.create_invalid_error(format_args!(
                "search_after has {value_count} value(s) but sort has {key_count}"
            )));
        }
        let read_value = |(index, value)| {
            let mut dates = parser.dates.clone();
            dates.format = sort_formats.get(index).cloned().flatten();
            dates.read_cursor_literal(value)
        };
        let mut literals: Vec<_> = cursor.into_iter().enumerate().map(read_value).collect::<Result<_>>()?;
        if let Some(node) = exact_element {
            literals.extend((may_tie_groups && marks_missing_group(node)).then_some(None));
            request.exact_search_after = read_exact_values(node, &literals)?;
        }
        request.search_after = Some(literals);
    }
    check_paging(&request, is_scroll, point_in_time.is_some())?;
    let mut hit_options = HitOptions::take_from(&parser, object, SourceFilter::from_parameters(parameters))?;
    if let Some(field) = &request.collapse_field
        && !hit_options.fields.iter().any(|other| {
            matches_wildcard(&other.format.field, field) && other.origin == FieldOrigin::DocValueFields
        })
    {
        // It precedes the requests of `fields`, so one of those replaces it.
        let index = hit_options.fields.partition_point(|other| other.origin != FieldOrigin::Fields);
        hit_options.fields.insert(
            index,
            FieldRequest { format: ValueFormat::new(field), origin: FieldOrigin::DocValueFields },
        );
    }
    hit_options.collapse_field.clone_from(&request.collapse_field);
    hit_options.sort_formats = sort_formats;
    hit_options.has_cursors = !is_scroll;
    hit_options.sort_keys = request.sort.iter().map(|field| field.key.clone()).collect();
    if may_tie_groups {
        add_group_tiebreaker(&mut request);
    }
    let aggregations;
    (request.aggregations, aggregations) = take_aggregations(&parser, object, 0)?;
    let mut search = ParsedSearch {
        request,
        point_in_time,
        timeout: take_timeout(object)?,
        is_profiled: object.take_flag("profile")?,
        writes_total_as_integer,
        has_typed_keys: read_flag(parameters, "typed_keys")?,
        hit_options,
        aggregations,
        ..ParsedSearch::default()
    };
    search.take_termination(object)?;
    if is_scroll && search.termination != Termination::Unrequested {
        return Err(format_error!(InvalidArgument, "[terminate_after] cannot be used in a scroll context"));
    }
    Ok(search)
}

/// Reads `from` and `size`.
pub(crate) fn take_window(object: &mut ObjectReader, default_size: u32, limit: usize) -> Result<(u32, u32)> {
    let mut take_count = |key| {
        let count: Option<i32> = object.take_integer(key)?;
        let convert = |count| {
            u32::try_from(count).map_err(|_| {
                format_error!(InvalidArgument, "[{key}] parameter cannot be negative, found [{count}]")
            })
        };
        count.map(convert).transpose()
    };
    let (from, size) = (take_count("from")?.unwrap_or(0), take_count("size")?.unwrap_or(default_size));
    if (from + size) as usize > limit {
        return Err(format_error!(
            LimitExceeded,
            "Result window is too large, from + size must be less than or equal to: [{limit}] but was [{}]. Page with search_after or scroll.",
            from + size
        ));
    }
    Ok((from, size))
}

fn is_sorted_by_collapse_field(request: &SearchRequest) -> bool {
    matches!(&request.sort[..], [SortField { key: SortKey::Field(name), .. }] if Some(name) == request.collapse_field.as_ref())
}

/// The group without a value sorts as the key's `missing` value, and so may tie with another group. A second key, which
/// responses do not show, puts it first.
fn add_group_tiebreaker(request: &mut SearchRequest) {
    request.sort.push(SortField { missing: SortMissing::First, ..request.sort[0].clone() });
    if let Some(literals) = request.search_after.as_mut().filter(|literals| literals.len() == 1) {
        literals.extend_from_within(..);
        request.exact_search_after.extend_from_within(..);
    }
}

fn check_paging(request: &SearchRequest, is_scroll: bool, has_point_in_time: bool) -> Result<()> {
    let conflicts = [
        (is_scroll && request.collapse_field.is_some(), "cannot use `collapse` in a scroll context"),
        (
            request.search_after.is_some()
                && request.collapse_field.is_some()
                && !is_sorted_by_collapse_field(request),
            "collapse field and sort field must be the same when use `collapse` in conjunction with `search_after`",
        ),
        (is_scroll && request.size == 0, "[size] cannot be [0] in a scroll context"),
        (is_scroll && request.from > 0, "using [from] is not allowed in a scroll context"),
        (is_scroll && request.search_after.is_some(), "[search_after] cannot be used in a scroll context"),
        (is_scroll && has_point_in_time, "using [point in time] is not allowed in a scroll context"),
        (
            request.from > 0 && request.search_after.is_some(),
            "[from] parameter must be set to 0 when [search_after] is used",
        ),
    ];
    match conflicts.iter().find(|(is_violated, _)| *is_violated) {
        Some((_, message)) => Err(format_error!(InvalidArgument, "{message}")),
        None => Ok(()),
    }
}

fn take_total_tracking(
    object: &mut ObjectReader,
    writes_total_as_integer: bool,
    is_scroll: bool,
) -> Result<TrackTotalHits> {
    let read_tracking = |node: Node| {
        match node.read_text()? {
        "true" | "2147483647" => Ok(TrackTotalHits::Exact),
        "false" | "-1" => Ok(TrackTotalHits::Disabled),
        _ => match node.read_integer::<i64>()? {
            limit @ ..0 => Err(node.create_invalid_error(format_args!("[track_total_hits] parameter must be positive or equals to -1, got {limit}"))),
            limit if writes_total_as_integer => Err(node.create_invalid_error(format_args!(
                "[rest_total_hits_as_int] cannot be used if the tracking of total hits is not accurate, got {limit}"
            ))),
            limit => Ok(TrackTotalHits::UpTo(limit as u64)),
        },
    }
    };
    let tracking = object.take_value("track_total_hits", read_tracking)?;
    Ok(match tracking {
        _ if is_scroll => TrackTotalHits::Exact,
        Some(tracking) => tracking,
        None if writes_total_as_integer => TrackTotalHits::Exact,
        None => SearchRequest::default().track_total_hits,
    })
}

fn take_timeout(object: &mut ObjectReader) -> Result<Option<Duration>> {
    let node = object.take_node("timeout").filter(|node| node.read_text() != Ok("-1"));
    Ok(node.map(read_duration).transpose()?.filter(|timeout| !timeout.is_zero()))
}

fn read_point_in_time(node: Node) -> Result<PointInTimeReference> {
    node.read_object_with(|object| {
        Ok(PointInTimeReference {
            id: object.require_node("id")?.read_string()?,
            keep_alive: object.take_value("keep_alive", read_duration)?,
        })
    })
}

fn read_collapse_field(node: Node) -> Result<String> {
    node.read_object_with(|object| {
        if let Some(node) = object.take_node("inner_hits") {
            return Err(node.create_unsupported_error("[inner_hits] in [collapse]"));
        }
        object.ignore_keys(&["max_concurrent_group_searches"]);
        let field = object.require_node("field")?.read_string()?;
        if field.is_empty() || field.contains('*') {
            return Err(
                node.create_invalid_error(format_args!("[field] must name one field, found [{field}]"))
            );
        }
        Ok(field)
    })
}

fn read_slice(node: Node) -> Result<Query> {
    node.read_object_with(|object| {
        // Any field gives disjoint slices that cover the result.
        object.ignore_keys(&["field"]);
        let (index, count) =
            (object.require_node("id")?.read_integer()?, object.require_node("max")?.read_integer()?);
        if index >= count {
            return Err(node.create_invalid_error(format_args!(
                "[max] must be greater than [id], found {count} and {index}"
            )));
        }
        Ok(Query::Slice { index, count })
    })
}
