//! `dunlin tail`.
//!
//! Each poll counts the matching lines per time bucket, and reads the buckets whose count has changed, so a late line
//! is found like a new one. [`PrintedLines`] identifies the first million printed lines exactly. After those, it relies
//! on a search seeing a prefix of each shard's operations: within a bucket, the highest printed `_doc` value of an index
//! and a shard separates the printed lines from the new ones.
//!
//! A delete or an overwrite can cancel out a new line in a count. Each poll therefore also lists the new `_doc` values
//! of at least one shard, in rotation, and invalidates the count of any bucket that has an unprinted one.
//!
//! The histogram counts a line with several times in the bucket of each, even before the start. Only the bucket of its
//! least time, which is its sort value, prints it. If that bucket is unknown or evicted, each bucket does.

mod untimed_lines;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use serde_json::{Value, json};

use self::untimed_lines::UntimedLines;
use crate::client::{ClusterArguments, ClusterClient};
use crate::console::eprintln;
use crate::search::{
    Hit, HitWriter, MAX_PAGE_BYTES, QueryArguments, TimeBounds, compute_next_page_size, format_cursor,
    parse_time_bound,
};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const PAGE_SIZE: usize = 5_000;
/// The first page of a shard scan, which mostly holds lines that were scanned before.
const FIRST_SCAN_PAGE_SIZE: usize = 500;
/// The most lines of consecutive buckets that one search reads together.
const MAX_BATCH_LINE_COUNT: u64 = 1_000;
const BUCKET_MILLISECONDS: i64 = 5_000;
/// Of past buckets. With a line in each, they span 69 hours.
const MAX_BUCKET_COUNT: usize = 50_000;
/// Below the limit on a response's buckets. It exceeds `MAX_BUCKET_COUNT`, so a response that is full of past
/// buckets moves the start forward, and the next poll gets later buckets.
const MAX_POLL_BUCKET_COUNT: usize = 60_000;
/// A `_doc` value holds the shard above this many bits of sequence number.
const SEQUENCE_BITS: u32 = 42;
/// They take about 36 MB.
const MAX_PRINTED_KEY_COUNT: usize = 1_000_000;
const SEARCH_PARAMETERS: &str = "wait_for_writes=true&ignore_unavailable=true";

#[derive(Args, Debug)]
pub struct TailArguments {
    #[command(flatten)]
    selection: QueryArguments,
    /// Only lines from this time on: a duration such as 15m, or a time such as '2026-01-02 03:04' (UTC).
    #[arg(long, env = "DUNLIN_SINCE", default_value = "1m", value_parser = parse_time_bound)]
    since: i128,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// The sort values of the first `MAX_PRINTED_KEY_COUNT` printed lines.
struct PrintedLines {
    keys: HashSet<(u64, u64)>,
    /// Whether a line can begin to match after later ones, or be read in several buckets. Cleared by the note about that.
    needs_keys: bool,
}

impl PrintedLines {
    fn create_key(hit: &Hit) -> (u64, u64) {
        (hit.sort.0 as u64, hit.sort.1 as u64)
    }

    fn is_full(&self) -> bool {
        self.keys.len() >= MAX_PRINTED_KEY_COUNT
    }

    /// `progress` is that of the bucket in which `hit` was read.
    fn contains_hit(&self, hit: &Hit, progress: &BucketProgress) -> bool {
        let get_highest_value = || progress.highest_doc_values.get(&(hit.index.clone(), get_shard(hit)));
        self.keys.contains(&Self::create_key(hit))
            || (self.is_full() && get_highest_value() >= Some(&hit.sort.0))
    }

    fn insert_hit(&mut self, hit: &Hit) {
        if !self.is_full() {
            self.keys.insert(Self::create_key(hit));
            self.needs_keys |= hit.has_inexact_time();
        } else if std::mem::take(&mut self.needs_keys) {
            eprintln!(
                "note: after {MAX_PRINTED_KEY_COUNT} lines, one that begins to match as `now` advances can be omitted, \
                 and one with a floating-point time repeated"
            );
        }
    }
}

struct TailOutput {
    writer: HitWriter,
    printed_lines: PrintedLines,
}

/// What the last read of one time bucket found.
#[derive(Default)]
struct BucketProgress {
    /// 0 forces a read, since the histogram has no empty bucket.
    line_count: u64,
    /// `None` before the first page.
    next_page_size: Option<usize>,
    /// By index and shard.
    highest_doc_values: HashMap<(String, i128), i128>,
}

/// Hits get the sort values `_doc` and the timestamp in nanoseconds.
fn create_doc_order_request(selection: &QueryArguments, time_bounds: Value) -> Value {
    let mut request = selection.create_request(time_bounds);
    request["sort"] =
        json!([{"_doc": "asc"}, {"@timestamp": {"order": "asc", "numeric_type": "date_nanos"}}]);
    request
}

fn get_shard(hit: &Hit) -> i128 {
    hit.sort.0 >> SEQUENCE_BITS
}

fn get_bucket_key(hit: &Hit) -> i64 {
    (hit.sort.1.div_euclid(1_000_000) as i64).div_euclid(BUCKET_MILLISECONDS) * BUCKET_MILLISECONDS
}

/// Whether the bucket of the least time of `hit` is after `evicted_key`, and is not `bucket_key`.
/// The histogram reads a `@timestamp` alias of a number as milliseconds, and its sort value is that number.
fn is_printed_by_other_bucket(hit: &Hit, bucket_key: i64, evicted_key: Option<i64>) -> bool {
    let (start, least_key) = (i128::from(bucket_key), get_bucket_key(hit));
    least_key != bucket_key
        && Some(least_key) > evicted_key
        && !hit.has_inexact_time()
        && !(start..start + i128::from(BUCKET_MILLISECONDS)).contains(&hit.sort.1)
}

/// Selects the lines of the buckets from `first_key` to `last_key`.
fn create_bucket_request(
    selection: &QueryArguments,
    poll_start_milliseconds: i64,
    first_key: i64,
    last_key: i64,
) -> Value {
    // The query's time range decides which fields are mixed, so it is that of the poll.
    let mut request = create_doc_order_request(selection, json!({"gte": poll_start_milliseconds}));
    let bounds = json!({"gte": first_key, "lt": last_key + BUCKET_MILLISECONDS, "format": "epoch_millis"});
    request["post_filter"] = json!({"range": {"@timestamp": bounds}});
    request
}

/// `since` is in nanoseconds, whereas the requests select whole milliseconds.
fn write_sorted_hits(mut hits: Vec<Hit>, since: i128, writer: &mut HitWriter) -> Result<()> {
    for hit in &mut hits {
        // The sort values in the order that `print_hits` expects.
        hit.sort = (hit.sort.1, hit.sort.0);
    }
    TimeBounds { since: Some(since), until: None }.remove_excess_hits(&mut hits);
    hits.sort_unstable_by_key(|hit| hit.sort);
    Ok(writer.write_hits(&hits)?)
}

impl BucketProgress {
    /// Counts `hit`, and returns whether it is new. Hits must come in `_doc` order.
    fn record_hit(&mut self, hit: &Hit, printed_lines: &mut PrintedLines) -> bool {
        self.line_count += 1;
        let is_new = !printed_lines.contains_hit(hit, self);
        if is_new {
            printed_lines.insert_hit(hit);
            let highest_value =
                self.highest_doc_values.entry((hit.index.clone(), get_shard(hit))).or_default();
            *highest_value = hit.sort.0.max(*highest_value);
        }
        is_new
    }

    /// Reads the bucket that starts at `bucket_key`, and writes its new lines in sorted batches of `MAX_PAGE_BYTES`.
    async fn write_new_hits(
        &mut self,
        client: &ClusterClient,
        TailArguments { selection, since, .. }: &TailArguments,
        poll_start_milliseconds: i64,
        bucket_key: i64,
        evicted_key: Option<i64>,
        TailOutput { writer, printed_lines }: &mut TailOutput,
    ) -> Result<()> {
        let mut request = create_bucket_request(selection, poll_start_milliseconds, bucket_key, bucket_key);
        let (mut new_hits, mut new_hit_bytes) = (Vec::new(), 0);
        self.line_count = 0;
        loop {
            request["size"] = self.next_page_size.unwrap_or(PAGE_SIZE).into();
            let hits = selection.fetch_page(client, SEARCH_PARAMETERS, &mut request).await?.hits.hits;
            // A `float` field can round both bounds to the bucket's only value, which `lt` excludes.
            if hits.is_empty()
                && self.line_count == 0
                && let Some(bounds) = request["post_filter"]["range"]["@timestamp"].as_object_mut()
                && bounds.remove("lt").is_some()
            {
                bounds.insert("lte".into(), (bucket_key + BUCKET_MILLISECONDS - 1).into());
                continue;
            }
            let cursor = hits.last().filter(|_| request["size"] == hits.len()).map(Hit::create_cursor);
            self.next_page_size = Some(compute_next_page_size(&hits, PAGE_SIZE));
            for hit in hits {
                if is_printed_by_other_bucket(&hit, bucket_key, evicted_key) {
                    self.line_count += 1;
                } else if self.record_hit(&hit, printed_lines) {
                    new_hit_bytes += hit.count_bytes();
                    new_hits.push(hit);
                    if new_hit_bytes >= MAX_PAGE_BYTES {
                        write_sorted_hits(std::mem::take(&mut new_hits), *since, writer)?;
                        new_hit_bytes = 0;
                    }
                }
            }
            let Some(cursor) = cursor else { break };
            request["search_after"] = cursor;
        }
        write_sorted_hits(new_hits, *since, writer)
    }
}

/// A cyclic scan of the matching lines in `_doc` order, which skips what earlier cycles have covered unless the query
/// has `now`.
#[derive(Default)]
struct ShardScan {
    /// `None` at the start of a cycle.
    cursor: Option<(i128, i128)>,
    /// By shard.
    highest_sort_values: HashMap<i128, (i128, i128)>,
}

impl ShardScan {
    /// Scans until a page ends with a line that was scanned before, or the cycle ends.
    async fn invalidate_stale_buckets(
        &mut self,
        client: &ClusterClient,
        selection: &QueryArguments,
        start_milliseconds: i64,
        buckets: &mut BTreeMap<i64, BucketProgress>,
        printed_lines: &PrintedLines,
    ) -> Result<()> {
        let rescans_lines = selection.has_now_word() && !printed_lines.is_full();
        let mut request = create_doc_order_request(selection, json!({"gte": start_milliseconds}));
        request["_source"] = false.into();
        let mut page_size = FIRST_SCAN_PAGE_SIZE;
        loop {
            request["size"] = page_size.into();
            request["search_after"] = json!(self.cursor.map(format_cursor));
            let hits = selection.send_search(client, SEARCH_PARAMETERS, &request).await?.hits.hits;
            let mut is_last_hit_new = false;
            for hit in &hits {
                is_last_hit_new = self.highest_sort_values.get(&get_shard(hit)) < Some(&hit.sort);
                if is_last_hit_new {
                    self.highest_sort_values.insert(get_shard(hit), hit.sort);
                } else if !rescans_lines {
                    continue;
                }
                let key = get_bucket_key(hit);
                if let Some(progress) =
                    buckets.get_mut(&key).filter(|progress| !printed_lines.contains_hit(hit, progress))
                {
                    progress.line_count = 0;
                }
            }
            let last_hit = hits.last().filter(|_| hits.len() == page_size);
            self.cursor = last_hit.and_then(|hit| match rescans_lines {
                true => Some(hit.sort),
                false => self.highest_sort_values.get(&get_shard(hit)).copied(),
            });
            if self.cursor.is_none() || !is_last_hit_new {
                return Ok(());
            }
            page_size = PAGE_SIZE;
        }
    }
}

/// Returns the start and the line count of the oldest `MAX_POLL_BUCKET_COUNT` buckets after `evicted_key` that have a line.
async fn fetch_bucket_counts(
    client: &ClusterClient,
    selection: &QueryArguments,
    start_milliseconds: i64,
    evicted_key: Option<i64>,
) -> Result<Vec<(i64, u64)>> {
    let mut request = selection.create_request(json!({"gte": start_milliseconds}));
    let interval = format!("{BUCKET_MILLISECONDS}ms");
    let histogram = json!({"field": "@timestamp", "fixed_interval": interval});
    let sources = json!([{"time": {"date_histogram": histogram}}]);
    request["aggs"] = json!({"times": {"composite": {"size": MAX_POLL_BUCKET_COUNT, "sources": sources}}});
    if let Some(key) = evicted_key {
        request["aggs"]["times"]["composite"]["after"] = json!({"time": key});
    }
    request["size"] = 0.into();
    let aggregations = selection.send_search(client, SEARCH_PARAMETERS, &request).await?.aggregations;
    let read_bucket = |bucket: &Value| bucket["key"]["time"].as_i64().zip(bucket["doc_count"].as_u64());
    let buckets = aggregations["times"]["buckets"].as_array().into_iter().flatten();
    buckets.map(read_bucket).collect::<Option<_>>().context("a bucket of the response lacks key or doc_count")
}

/// Groups the keys of the changed buckets among `counts`. A batch has one bucket, or consecutive ones with at most
/// `MAX_BATCH_LINE_COUNT` lines.
fn batch_changed_buckets(counts: Vec<(i64, u64)>, buckets: &BTreeMap<i64, BucketProgress>) -> Vec<Vec<i64>> {
    let (mut batches, mut free_line_count) = (Vec::<Vec<i64>>::new(), 0);
    for (key, line_count) in counts {
        match batches.last_mut() {
            _ if buckets.get(&key).is_some_and(|progress| progress.line_count == line_count) => {
                free_line_count = 0
            }
            Some(batch) if line_count <= free_line_count => {
                batch.push(key);
                free_line_count -= line_count;
            }
            _ => {
                batches.push(vec![key]);
                free_line_count = MAX_BATCH_LINE_COUNT.saturating_sub(line_count);
            }
        }
    }
    batches
}

pub async fn run_tail(arguments: TailArguments) -> Result<()> {
    let (client, selection) =
        (ClusterClient::new(&arguments.cluster)?.refuse_stale_results(), &arguments.selection);
    selection.print_hints(&client, false).await;
    let mut start_milliseconds = arguments.since.div_euclid(1_000_000) as i64;
    let mut evicted_key = None;
    let printed_lines = PrintedLines { keys: HashSet::new(), needs_keys: selection.has_now_word() };
    let mut output = TailOutput { writer: selection.create_writer(), printed_lines };
    let mut buckets = BTreeMap::<i64, BucketProgress>::new();
    let mut scan = ShardScan::default();
    let mut untimed_lines = UntimedLines::skip_existing(&client, selection).await?;
    loop {
        scan.invalidate_stale_buckets(
            &client,
            selection,
            start_milliseconds,
            &mut buckets,
            &output.printed_lines,
        )
        .await?;
        let counts = fetch_bucket_counts(&client, selection, start_milliseconds, evicted_key).await?;
        for (key, _) in &counts {
            buckets.entry(*key).or_default();
        }
        // Computed before the reads: a bucket that this poll evicts cannot print a line that arrives during it.
        // Future buckets do not count, since they would move the start past the lines that arrive on time.
        let mut past_keys = buckets.range(..=jiff::Timestamp::now().as_millisecond()).map(|(key, _)| *key);
        let next_evicted_key = past_keys.nth_back(MAX_BUCKET_COUNT).or(evicted_key);
        for keys in batch_changed_buckets(counts, &buckets) {
            if let [first_key, .., last_key] = keys[..] {
                let mut request = create_bucket_request(selection, start_milliseconds, first_key, last_key);
                request["size"] = PAGE_SIZE.into();
                let mut hits =
                    selection.fetch_page(&client, SEARCH_PARAMETERS, &mut request).await?.hits.hits;
                // Pages are not in time order, so a batch that needs several is read bucket by bucket.
                // So is one with a line that another bucket prints.
                let is_in_batch = |hit| (first_key..=last_key).contains(&get_bucket_key(hit));
                if request["size"] != hits.len() && hits.iter().all(is_in_batch) {
                    buckets.range_mut(first_key..=last_key).for_each(|(_, progress)| progress.line_count = 0);
                    hits.retain(|hit| {
                        buckets
                            .entry(get_bucket_key(hit))
                            .or_default()
                            .record_hit(hit, &mut output.printed_lines)
                    });
                    write_sorted_hits(hits, arguments.since, &mut output.writer)?;
                    continue;
                }
            }
            for key in keys {
                let progress = buckets.entry(key).or_default();
                progress
                    .write_new_hits(
                        &client,
                        &arguments,
                        start_milliseconds,
                        key,
                        next_evicted_key,
                        &mut output,
                    )
                    .await?;
            }
        }
        untimed_lines.write_new_hits(&client, selection, &mut output.writer).await?;
        if next_evicted_key.is_some() && evicted_key.is_none() {
            eprintln!(
                "note: --since now moves forward; a line that arrives over 69 hours late can be omitted, \
                 and one with several times repeated"
            );
        }
        evicted_key = next_evicted_key;
        if let Some(key) = evicted_key {
            start_milliseconds = start_milliseconds.max(key + BUCKET_MILLISECONDS);
            buckets = buckets.split_off(&(key + BUCKET_MILLISECONDS));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prints_each_line_once_past_the_key_limit() {
        let mut printed_lines = PrintedLines { keys: HashSet::new(), needs_keys: true };
        let (mut progress, line_count) = (BucketProgress::default(), MAX_PRINTED_KEY_COUNT + 10);
        for expected_count in [line_count, 0] {
            let hits = (0..line_count).map(|doc| {
                let mut hit = Hit::default();
                hit.sort.0 = doc as i128;
                hit
            });
            assert_eq!(
                hits.filter(|hit| progress.record_hit(hit, &mut printed_lines)).count(),
                expected_count
            );
        }
        assert_eq!((printed_lines.keys.len(), printed_lines.needs_keys), (MAX_PRINTED_KEY_COUNT, false));
    }

    /// Expected failure: past `MAX_PRINTED_KEY_COUNT`, a line below the highest printed `_doc` counts as printed.
    #[test]
    #[should_panic(expected = "a line that matched late was omitted")]
    fn prints_a_line_that_matches_late_past_the_key_limit() {
        let mut printed_lines = PrintedLines { keys: HashSet::new(), needs_keys: false };
        let mut progress = BucketProgress::default();
        let mut record_line = |doc: usize| {
            let mut hit = Hit::default();
            hit.sort.0 = doc as i128;
            progress.record_hit(&hit, &mut printed_lines)
        };
        assert!((1..=MAX_PRINTED_KEY_COUNT).all(&mut record_line));
        assert!(record_line(0), "a line that matched late was omitted");
    }

    #[test]
    fn batches_consecutive_changed_buckets() {
        let buckets = [(3, BucketProgress { line_count: 1, ..BucketProgress::default() })].into();
        let counts = (0..).zip([1, 998, 1, 1, 1, 1_000, 1, 1]).collect();
        assert_eq!(batch_changed_buckets(counts, &buckets), [vec![0, 1, 2], vec![4], vec![5], vec![6, 7]]);
    }
}
