//! `dunlin search`, and the query and output that `dunlin tail` shares with it.

mod context;
pub mod csv;
mod hints;
mod output;
mod patterns;
mod point_in_time;
mod table;

use anyhow::{Context, Result, ensure};
use clap::Args;
use jiff::{Span, SpanRelativeTo, Timestamp};
use reqwest::StatusCode;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use self::csv::CsvWriter;
use self::output::OutputFormat;
pub use self::output::{HitWriter, ignore_broken_pipe};
pub use self::patterns::{PatternsArguments, run_patterns};
use self::point_in_time::PointInTime;
pub use self::table::{EsqlArguments, run_query};
use crate::client::{ClusterArguments, ClusterClient, OversizedResponse, parse_index_expression};
use crate::console::eprintln;

const PAGE_SIZE: usize = 2_000;
pub const MAX_PAGE_BYTES: usize = 64 << 20;
/// Represents the sort value `null`: `@timestamp` is a field alias, and the line lacks its target.
pub const MISSING_TIME: i128 = i128::MIN;
/// The start of 1971. A smaller sort value may be from a `@timestamp` alias of a `long` in seconds, milliseconds or
/// microseconds.
const MIN_UNAMBIGUOUS_NANOSECONDS: u128 = 365 * 86_400 * 1_000_000_000;

#[derive(Args, Debug)]
pub struct QueryArguments {
    /// Lucene syntax, such as 'level:error AND timeout'. Put `--` before a query that starts with `-`.
    #[arg(default_value = "*")]
    query: String,
    /// Index names or patterns, separated by commas.
    #[arg(long, env = "DUNLIN_INDEX", default_value = "*", value_parser = parse_index_expression)]
    index: String,
    /// Print each document as one line of JSON.
    #[arg(long, env = "DUNLIN_JSON")]
    json: bool,
}

#[derive(Args, Debug)]
pub struct SearchArguments {
    #[command(flatten)]
    selection: QueryArguments,
    /// Only lines from this time on: a duration such as 15m or 7d, or a time such as '2026-01-02 03:04' (UTC).
    #[arg(long, env = "DUNLIN_SINCE", value_parser = parse_time_bound)]
    since: Option<i128>,
    /// Only lines before this time, written as for --since.
    #[arg(long, env = "DUNLIN_UNTIL", value_parser = parse_time_bound)]
    until: Option<i128>,
    /// Print this many of the newest matches, oldest first.
    #[arg(long, short = 'n', env = "DUNLIN_LIMIT", default_value_t = 100)]
    limit: usize,
    /// Print every match, whatever --limit is.
    #[arg(long, env = "DUNLIN_ALL")]
    all: bool,
    /// Start at the oldest match, so that --limit selects the oldest ones.
    #[arg(long, env = "DUNLIN_OLDEST_FIRST")]
    oldest_first: bool,
    /// Also print this many lines before and after each match, from its host, pod and container.
    #[arg(long, short = 'C', env = "DUNLIN_CONTEXT", default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=10_000))]
    context: u16,
    /// The fields whose values the context must share with its match, separated by commas; '' for none. By default the
    /// cluster chooses them.
    #[arg(long, env = "DUNLIN_CONTEXT_FIELDS", value_delimiter = ',')]
    context_fields: Option<Vec<String>>,
    /// While the store is down, print one page of the newest data that the cluster has, and its age.
    #[arg(long, env = "DUNLIN_ALLOW_STALE", conflicts_with_all = ["all", "context"])]
    allow_stale: bool,
    /// Print CSV with a column for each field.
    #[arg(long, env = "DUNLIN_CSV", conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Deserialize)]
pub struct SearchResponse {
    pub hits: Hits,
    #[serde(default)]
    pub aggregations: Value,
    #[serde(default, rename = "_shards")]
    shards: Value,
}

#[derive(Deserialize)]
pub struct Hits {
    #[serde(default)]
    total: Value,
    pub hits: Vec<Hit>,
}

#[derive(Deserialize)]
struct RawHit {
    #[serde(rename = "_index")]
    index: String,
    #[serde(rename = "_id", default)]
    id: String,
    #[serde(rename = "_source", default)]
    source: Box<RawValue>,
    sort: Vec<Box<RawValue>>,
    #[serde(default)]
    fields: Value,
}

#[derive(Default, Deserialize)]
#[serde(try_from = "RawHit")]
pub struct Hit {
    pub index: String,
    id: String,
    source: Box<RawValue>,
    /// The timestamp in nanoseconds or `MISSING_TIME`, and `_doc`. With `is_non_date`, a number has no unit.
    pub sort: (i128, i128),
    /// `@timestamp` is an alias of a field that is no date.
    is_non_date: bool,
    /// The sort values, if `sort` cannot represent them: a float, a string, or the additional element that the server
    /// appends when the indexes differ in the field's type.
    exact_cursor: Option<Vec<Value>>,
}

impl TryFrom<RawHit> for Hit {
    type Error = anyhow::Error;

    fn try_from(RawHit { index, id, source, sort: sort_values, fields }: RawHit) -> Result<Self> {
        let pair = sort_values.first_chunk::<2>().context("a hit has fewer than 2 sort values")?;
        let mut has_non_integer = false;
        let sort = pair.each_ref().map(|value| match value.get() {
            "null" => MISSING_TIME,
            json => json.parse().unwrap_or_else(|_| {
                has_non_integer = true;
                json.parse().map_or(MISSING_TIME, |number: f64| i128::from(number.floor() as i64))
            }),
        });
        let exact_cursor = (has_non_integer || sort_values.len() > 2)
            .then(|| sort_values.iter().map(|value| parse_cursor_value(value.get())).collect())
            .transpose()?;
        let is_non_date = has_non_integer || fields["@timestamp"][0].is_number();
        Ok(Self { index, id, source, sort: sort.into(), is_non_date, exact_cursor })
    }
}

fn parse_cursor_value(json: &str) -> serde_json::Result<Value> {
    json.parse().map(format_cursor_integer).or_else(|_| serde_json::from_str(json))
}

/// `--since` and `--until`, in nanoseconds since the epoch.
#[derive(Clone, Copy)]
pub struct TimeBounds {
    pub since: Option<i128>,
    pub until: Option<i128>,
}

impl TimeBounds {
    /// The bounds of a `range` query, or `null`. A bound with a fraction of a millisecond is inclusive, because the
    /// server ignores that fraction unless the field is a `date_nanos`.
    fn create_range(self) -> Value {
        let mut range = Value::Null;
        for (key, time) in [("gte", self.since), ("lt", self.until)] {
            let Some(time) = time else { continue };
            if time % 1_000_000 == 0 {
                range[key] = ((time / 1_000_000) as i64).into();
                continue;
            }
            let (key, time) = if key == "lt" { ("lte", time - 1) } else { (key, time) };
            let sign = if time < 0 { "-" } else { "" };
            range[key] = format!("{sign}{}.{:06}", time.abs() / 1_000_000, time.abs() % 1_000_000).into();
        }
        range
    }

    /// Removes the hits that match only because they share a millisecond with a bound, and returns their number.
    pub fn remove_excess_hits(self, hits: &mut Vec<Hit>) -> usize {
        let excess_ranges = [
            self.since.map(|time| time - time.rem_euclid(1_000_000)..time),
            self.until.map(|time| time..time + (-time).rem_euclid(1_000_000)),
        ];
        hits.extract_if(.., |hit| excess_ranges.iter().flatten().any(|range| range.contains(&hit.sort.0)))
            .count()
    }
}

/// Returns nanoseconds since the epoch.
pub fn parse_time_bound(text: &str) -> Result<i128> {
    // A short number is more likely a duration without its unit than a time in 1970.
    if text.len() >= "yyyy-mm-dd".len()
        && let Some(time) =
            dunlin_segment::parse_timestamp(text).or_else(|| dunlin_date::parse_log_timestamp(text))
    {
        return Ok(dunlin_core::convert_to_nanoseconds(time));
    }
    let span =
        if text == "now" { "0s" } else { text.strip_prefix("now-").unwrap_or(text) }.parse::<Span>().ok();
    let span = span
        // `09:30:00` is more likely a time without its date than 9.5 hours.
        .filter(|span| !span.is_negative() && !text.contains(':'))
        .context("expected a duration such as 15m or 7d, or a time such as '2026-01-02 03:04:05' (UTC)")?;
    let time = Timestamp::now().checked_sub(span.to_duration(SpanRelativeTo::days_are_24_hours())?)?;
    Ok(i128::from(time.as_millisecond()) * 1_000_000)
}

/// The nanoseconds of a distant year exceed the 64 bits of a JSON number here, and become a string. Any other `value` is a
/// number, since each index converts a string to its own field type.
fn format_cursor_integer(value: i128) -> Value {
    serde_json::Number::from_i128(value).map_or_else(|| value.to_string().into(), Value::Number)
}

pub fn format_cursor((first, second): (i128, i128)) -> Value {
    match [first, second].map(|value| (value != MISSING_TIME).then(|| format_cursor_integer(value))) {
        // The third element marks the string as a date, also for an index of keywords. See `dunlin_dsl`'s cursor format.
        [Some(Value::String(time)), doc] => json!([time, doc, format!("exact:{time},")]),
        values => json!(values),
    }
}

/// A total order, so that `search_after` can page. It agrees with the order of `Hit::sort`.
fn create_time_sort(order: &str) -> Value {
    let missing = if order == "asc" { "_first" } else { "_last" };
    json!([{"@timestamp": {"order": order, "missing": missing, "numeric_type": "date_nanos"}}, {"_doc": order}])
}

impl QueryArguments {
    /// `time_bounds` are those of a `range` query, in milliseconds, or `null`.
    pub fn create_request(&self, mut time_bounds: Value) -> Value {
        let options = json!({"query": self.query, "default_operator": "AND", "match_fragments": true});
        let mut filters = vec![json!({"query_string": options})];
        if !time_bounds.is_null() {
            time_bounds["format"] = "epoch_millis".into();
            filters.push(json!({"range": {"@timestamp": time_bounds}}));
        }
        json!({"query": {"bool": {"filter": filters}}, "track_total_hits": false})
    }

    /// Only the server knows whether the word is a date or text.
    pub fn has_now_word(&self) -> bool {
        self.query.split(|character: char| !character.is_alphabetic()).any(|word| word == "now")
    }

    pub async fn send_search(
        &self,
        client: &ClusterClient,
        parameters: &str,
        request: &Value,
    ) -> Result<SearchResponse> {
        client.post_json(&[self.index.as_str(), "_search"], parameters, request.to_string()).await
    }

    /// May lower the `size` of `request`.
    pub async fn fetch_page(
        &self,
        client: &ClusterClient,
        parameters: &str,
        request: &mut Value,
    ) -> Result<SearchResponse> {
        fetch_page(client, &[&self.index, "_search"], parameters, request).await
    }

    pub fn create_writer(&self) -> HitWriter {
        HitWriter::new(if self.json { OutputFormat::Json } else { OutputFormat::Text })
    }
}

impl SearchArguments {
    fn get_limit(&self) -> usize {
        if self.all { usize::MAX } else { self.limit }
    }

    fn get_time_bounds(&self) -> TimeBounds {
        TimeBounds { since: self.since, until: self.until }
    }

    fn is_ascending(&self) -> bool {
        self.all || self.oldest_first
    }

    /// `hits` are in the order of the request's sort.
    fn order_oldest_first(&self, hits: &mut [Hit]) {
        if !self.is_ascending() {
            hits.reverse();
        }
    }

    /// `request` fetched the latest page, of `page_length` hits. `hit_count` includes those within the time bounds.
    fn has_next_page(&self, request: &Value, page_length: usize, hit_count: usize) -> bool {
        request["size"] == page_length && hit_count < self.get_limit()
    }
}

impl Hit {
    /// The sort value can be a `float`, whose shortest decimal form differs from the indexed value.
    pub fn has_inexact_time(&self) -> bool {
        self.is_non_date && self.exact_cursor.is_some()
    }

    pub fn create_cursor(&self) -> Value {
        self.exact_cursor.clone().map_or_else(|| format_cursor(self.sort), Value::Array)
    }

    pub fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.index.len() + self.id.len() + self.source.get().len()
    }
}

/// The number of hits like those of `page` that take half of `MAX_PAGE_BYTES`.
pub fn compute_next_page_size(page: &[Hit], max_page_size: usize) -> usize {
    let page_size = (MAX_PAGE_BYTES / 2 * page.len()).checked_div(page.iter().map(Hit::count_bytes).sum());
    page_size.unwrap_or(max_page_size).clamp(1, max_page_size)
}

fn is_ambiguous_time(sort_value: i128) -> bool {
    sort_value.unsigned_abs() < MIN_UNAMBIGUOUS_NANOSECONDS
}

/// A sort value has no type, whereas `docvalue_fields` returns a date as a string. Adds that option to `request` if a hit
/// of its `response` needs it, and returns whether `request` must be sent again.
fn add_time_field(request: &mut Value, response: &SearchResponse) -> bool {
    let is_time_first = request["sort"][0].get("@timestamp").is_some();
    let mut times = response.hits.hits.iter().map(|hit| if is_time_first { hit.sort.0 } else { hit.sort.1 });
    let is_required = request.get("docvalue_fields").is_none() && times.any(is_ambiguous_time);
    if is_required {
        request["docvalue_fields"] = json!(["@timestamp"]);
    }
    is_required
}

/// Lowers the `size` of `request` until the response has at most `MAX_PAGE_BYTES`, or one hit.
async fn fetch_page(
    client: &ClusterClient,
    path_segments: &[&str],
    parameters: &str,
    request: &mut Value,
) -> Result<SearchResponse> {
    loop {
        let page_size = request["size"].as_u64().unwrap_or_default();
        let max_bytes = if page_size > 1 { MAX_PAGE_BYTES } else { usize::MAX };
        match client.post_limited_json(path_segments, parameters, request.to_string(), max_bytes).await {
            Err(error) if error.is::<OversizedResponse>() => request["size"] = page_size.div_ceil(8).into(),
            Ok(response) if add_time_field(request, &response) => {}
            result => return result,
        }
    }
}

/// Returns the server's `now`, in milliseconds since the epoch. The local clock may differ.
async fn fetch_server_time(client: &ClusterClient) -> Result<i64> {
    let date_range = json!({"field": "@timestamp", "ranges": [{"from": "now"}]});
    let request = json!({"size": 0, "aggs": {"now": {"date_range": date_range}}});
    // `-*` selects no index, so no mapping can refuse the aggregation.
    let response: SearchResponse = client.post_json(&["-*", "_search"], "", request.to_string()).await?;
    let milliseconds = response.aggregations["now"]["buckets"][0]["from"].as_f64();
    Ok(milliseconds.context("the cluster's response lacks the aggregation [now]")? as i64)
}

pub async fn run_search(arguments: SearchArguments) -> Result<()> {
    let SearchArguments { selection, since, until, .. } = &arguments;
    ensure!(since.zip(*until).is_none_or(|(start, end)| start < end), "--since is not before --until");
    let needs_complete_result = arguments.all || arguments.context > 0;
    let mut client = ClusterClient::new(&arguments.cluster)?;
    if needs_complete_result {
        client = client.refuse_stale_results();
    }
    let mut writer = match arguments.csv {
        true => {
            HitWriter::new(OutputFormat::Csv(CsvWriter::new().context("cannot create a temporary file")?))
        }
        false => selection.create_writer(),
    };
    let mut request = selection.create_request(arguments.get_time_bounds().create_range());
    request["sort"] = create_time_sort(if arguments.is_ascending() { "asc" } else { "desc" });
    request["size"] = arguments.get_limit().min(PAGE_SIZE).into();
    request["track_total_hits"] = true.into();

    // Opening a point in time is slower than a search, and a result of one request needs none.
    let parameter = if arguments.allow_stale { "allow_stale_results=true" } else { "wait_for_writes=true" };
    let offer_stale_results = |error: &anyhow::Error| {
        if !arguments.allow_stale
            && !needs_complete_result
            && format!("{error:#}").contains(&StatusCode::SERVICE_UNAVAILABLE.to_string())
        {
            eprintln!("hint: --allow-stale searches the data that the cluster still has");
        }
    };
    let SearchResponse { hits: Hits { total, mut hits }, shards, .. } =
        selection.fetch_page(&client, parameter, &mut request).await.inspect_err(offer_stale_results)?;
    print_failures(&shards);
    if shards["total"] == 0 {
        eprintln!("note: no index matches --index [{}]", selection.index);
    }
    selection.print_hints(&client, total["value"] == 0).await;
    let excess_count = arguments.get_time_bounds().remove_excess_hits(&mut hits);
    let (mut hit_count, mut match_count) = (hits.len(), count_matches(&total, excess_count));
    if !arguments.allow_stale && arguments.has_next_page(&request, hit_count + excess_count, hit_count)
        || (arguments.context > 0 && hit_count > 0)
    {
        // The server resolves `now` for each request, also in a point in time.
        if selection.has_now_word() {
            request["query"]["bool"]["filter"][0]["query_string"]["now"] =
                fetch_server_time(&client).await?.into();
        }
        let read =
            async |point_in_time: &_| write_pages(point_in_time, &arguments, request, &mut writer).await;
        (hit_count, match_count) = PointInTime::run_reader(client, &selection.index, read).await?;
    } else {
        arguments.order_oldest_first(&mut hits);
        writer.write_hits(&hits)?;
    }
    writer.finish_output()?;
    eprintln!("{hit_count} of {match_count} matching lines");
    Ok(())
}

/// `shards` is `_shards`. It has failures only if stale results are allowed, which an API key can do too.
fn print_failures(shards: &Value) {
    let failures = shards["failures"].as_array().map_or(&[][..], Vec::as_slice);
    let ages_ms = failures.iter().map(|failure| failure["reason"]["age_ms"].as_u64());
    if let Some(age_ms) = ages_ms.clone().flatten().max() {
        eprintln!(
            "warning: the result is stale: it shows the data of up to {} s ago",
            age_ms.div_ceil(1_000)
        );
    }
    if ages_ms.clone().any(|age_ms| age_ms.is_none()) {
        eprintln!("warning: the result is partial: some shards could not be read");
    }
}

/// `total` is `hits.total`, which includes the `excess_count` hits that were outside the time bounds.
fn count_matches(total: &Value, excess_count: usize) -> usize {
    (total["value"].as_u64().unwrap_or(0) as usize).saturating_sub(excess_count)
}

/// `request` asks for the first page. Returns the numbers of written matches and of all matches.
async fn write_pages(
    point_in_time: &PointInTime,
    arguments: &SearchArguments,
    mut request: Value,
    writer: &mut HitWriter,
) -> Result<(usize, usize)> {
    let Hits { total, hits: mut page } = point_in_time.fetch_page(&mut request).await?.hits;
    request["track_total_hits"] = false.into();
    let (mut hits, mut hit_count, mut excess_count) = (Vec::new(), 0, 0);
    loop {
        let next_page_size = compute_next_page_size(&page, PAGE_SIZE);
        let (page_length, cursor) = (page.len(), page.last().map(Hit::create_cursor));
        excess_count += arguments.get_time_bounds().remove_excess_hits(&mut page);
        page.truncate(arguments.get_limit() - hit_count);
        hit_count += page.len();
        let cursor = cursor.filter(|_| arguments.has_next_page(&request, page_length, hit_count));
        if arguments.is_ascending() && arguments.context == 0 {
            writer.write_hits(&page)?;
        } else {
            hits.append(&mut page);
        }
        let Some(cursor) = cursor else { break };
        // Pages grow while they hold only excess hits, so that a small limit needs few requests.
        request["size"] = next_page_size.min((arguments.get_limit() - hit_count).max(excess_count)).into();
        request["search_after"] = cursor;
        page = point_in_time.fetch_page(&mut request).await.context("the output is incomplete")?.hits.hits;
    }
    arguments.order_oldest_first(&mut hits);
    match arguments.context {
        0 => writer.write_hits(&hits)?,
        _ => context::write_contexts(point_in_time, &hits, arguments, writer).await?,
    }
    let match_count = count_matches(&total, excess_count);
    // A point in time that replaces a lost one may have fewer matches.
    let expected_count = arguments.get_limit().min(match_count);
    ensure!(
        hit_count >= expected_count,
        "the output is incomplete: only {hit_count} of {expected_count} matches remained"
    );
    Ok((hit_count, match_count))
}
