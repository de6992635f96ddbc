//! What an id look-up reads from the store with every cache empty, among more ids than full lines would fit on one machine.
//!
//! Each line has only a timestamp and an id, which it shares with three neighbours.

use std::ops::Range;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;

use super::cluster::{ClusterOptions, ScaleCluster, Tier, send_bulk_until_accepted};
use super::cold::{
    MAX_GET_BYTES, MAX_GETS_PER_SHARD, SERVICE_COUNT, SHARD_COUNT, TARGET_SEGMENTS_PER_SHARD,
    TRAILING_READ_MS,
};
use super::figures::{FigureList, format_row_count};
use crate::clock::{get_time_ms, sleep_ms};
use crate::surge::dataset::{DAY_MS, HOUR_MS};
use crate::table::Target::{AtLeast, AtMost};

const BULK_LINE_COUNT: u64 = 32_768;
const BULKS_IN_FLIGHT: usize = 8;
const LINES_PER_ID: u64 = 4;
const ID_MASK: u64 = (1 << 40) - 1;

#[derive(clap::Args)]
pub struct ShortLinesOptions {
    #[arg(long, default_value_t = 1_000_000_000, value_parser = clap::value_parser!(u64).range(100_000..=1 << 36))]
    line_count: u64,
    /// Searches of each kind.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..=200))]
    samples: u16,
    #[command(flatten)]
    pub cluster: ClusterOptions,
}

/// A 7 and ten hexadecimal digits. Each step is a bijection, so only the lines of one id share it.
fn format_id(line_number: u64) -> [u8; 11] {
    let mix_bits = |bits: u64| ((bits ^ bits >> 20).wrapping_mul(0x9e37_79b9_7f4a_7c15)) & ID_MASK;
    let bits = 7 << 40 | mix_bits(mix_bits(line_number / LINES_PER_ID));
    std::array::from_fn(|position| b"0123456789abcdef"[(bits >> (40 - 4 * position) & 15) as usize])
}

/// The line numbers of each index. Their counts are Zipf with exponent 1.
fn divide_lines(line_count: u64) -> Vec<Range<u64>> {
    let sum_weights = |index_count| (1..=index_count).map(|rank| 1.0 / rank as f64).sum::<f64>();
    let find_start = |index| (line_count as f64 * (sum_weights(index) / sum_weights(SERVICE_COUNT))) as u64;
    (0..SERVICE_COUNT).map(|index| find_start(index)..find_start(index + 1)).collect()
}

/// Each index's lines are spread evenly over 29 days that end two hours ago.
async fn load_lines(cluster: &ScaleCluster, line_count: u64) -> Result<()> {
    let span_ms = 29 * DAY_MS as u64;
    let start_ms = get_time_ms() as u64 - span_ms - 2 * HOUR_MS as u64;
    let bulks = divide_lines(line_count).into_iter().enumerate().flat_map(|(index, lines)| {
        lines
            .clone()
            .step_by(BULK_LINE_COUNT as usize)
            .map(move |first_line| (index, lines.clone(), first_line))
    });
    // In time order, as the lines would have arrived.
    let get_offset_ms = move |lines: &Range<u64>, number: u64| {
        ((number - lines.start) as f64 / (lines.end - lines.start) as f64 * span_ms as f64) as u64
    };
    let mut bulks = Vec::from_iter(bulks);
    bulks.sort_by_key(|(_, lines, first_line)| get_offset_ms(lines, *first_line));
    let spawn_bulk = |(index, lines, first_line): (usize, Range<u64>, u64)| {
        let (client, address) = (cluster.client.clone(), cluster.indexers[0].address.clone());
        let task = tokio::spawn(async move {
            let (mut body, mut digits) =
                (Vec::with_capacity(64 * BULK_LINE_COUNT as usize), itoa::Buffer::new());
            for number in first_line..lines.end.min(first_line + BULK_LINE_COUNT) {
                let time_ms = digits.format(start_ms + get_offset_ms(&lines, number));
                for part in [
                    b"{\"create\":{}}\n{\"@timestamp\":",
                    time_ms.as_bytes(),
                    b",\"id\":\"",
                    &format_id(number),
                    b"\"}\n",
                ] {
                    body.extend_from_slice(part);
                }
            }
            send_bulk_until_accepted(
                &client,
                &address,
                &format!("short-{index:04}"),
                String::from_utf8(body)?,
            )
            .await
        });
        async { task.await? }
    };
    stream::iter(bulks).map(spawn_bulk).buffer_unordered(BULKS_IN_FLIGHT).try_collect().await
}

/// Looks up the id of `line_number` in all indexes on a new searcher. Returns its GETs, its bytes and its milliseconds.
async fn measure_lookup(
    cluster: &mut ScaleCluster,
    line_number: u64,
    expected_count: usize,
) -> Result<[f64; 3]> {
    let id = String::from_utf8(format_id(line_number).to_vec())?;
    let filters = json!([{"range": {"@timestamp": {"gte": "now-30d"}}}, {"query_string": {"query": id}}]);
    let body = json!({"query": {"bool": {"filter": filters}}, "size": 100, "sort": [{"@timestamp": "desc"}]});
    let before = cluster.read_store_counters().await?;
    cluster.cluster.restart_node(&cluster.searchers[0]).await?;
    let start_ms = get_time_ms();
    let response = cluster.send_search("short-*", &body).await?;
    let latency_ms = get_time_ms() - start_ms;
    let ids = Vec::from_iter(
        response["hits"]["hits"].as_array().into_iter().flatten().map(|hit| &hit["_source"]["id"]),
    );
    ensure!(
        ids == vec![&json!(id); expected_count] && response["_shards"]["failed"] == 0,
        "expected {expected_count} hits with id {id}, got {response}"
    );
    sleep_ms(TRAILING_READ_MS).await;
    let after = cluster.read_store_counters().await?;
    let cost = [after[0] - before[0], after[1] - before[1], latency_ms];
    eprintln!("{expected_count} hits: {latency_ms:.0} ms, {} GETs, {} bytes", cost[0], cost[1]);
    Ok(cost)
}

pub async fn measure_short_lines(options: &ShortLinesOptions) -> Result<FigureList> {
    let (mut indexers, line_count) = (Tier::new(1, 8), options.line_count);
    indexers.arguments = vec!["--memory-cache-mb=1024".to_owned(), "--disk-cache-mb=0".to_owned()];
    indexers.shards_per_node = Some(SHARD_COUNT);
    let preload_options = ClusterOptions { store_profile: "none".to_owned(), ..options.cluster.clone() };
    let mut cluster = ScaleCluster::start(&preload_options, indexers, Tier::new(1, 1)).await?;
    load_lines(&cluster, line_count).await?;
    eprintln!("Loaded {line_count} lines.");
    cluster.wait_until_settled().await?;
    cluster.restart_indexers_without_caches().await?;
    cluster.check_document_count("short-*", line_count).await?;
    cluster.restart_blob_service(&options.cluster.store_profile).await?;

    let (mut list, segment_counts) = (FigureList::default(), cluster.list_segment_counts().await?);
    let shard_count = segment_counts.len() as f64;
    list.start_size(line_count, format_row_count(line_count));
    let segments_per_shard = segment_counts.iter().sum::<u64>() as f64 / shard_count;
    list.add_with_target("segments per shard", segments_per_shard, "", AtLeast(TARGET_SEGMENTS_PER_SHARD), 0);
    list.add_figure("stored", cluster.read_store_statistics().await?.stored_bytes / 1e9, "GB");
    let rng = &mut fastrand::Rng::with_seed(1);
    for (name, first_number, hit_count) in
        [("absent id", line_count + LINES_PER_ID, 0), ("id with its hits", 0, LINES_PER_ID as usize)]
    {
        let mut costs = Vec::new();
        for _ in 0..options.samples {
            costs.push(
                measure_lookup(&mut cluster, first_number + rng.u64(..line_count - LINES_PER_ID), hit_count)
                    .await?,
            );
        }
        let [get_count, read_bytes] = [0, 1]
            .map(|kind| costs.iter().map(|cost| cost[kind]).sum::<f64>() / costs.len() as f64 / shard_count);
        let max_read_mb = MAX_GETS_PER_SHARD * MAX_GET_BYTES / 1e6;
        list.add_with_target(format!("{name}, GETs per shard"), get_count, "", AtMost(MAX_GETS_PER_SHARD), 0);
        list.add_with_target(
            format!("{name}, read per shard"),
            read_bytes / 1e6,
            "MB",
            AtMost(max_read_mb),
            0,
        );
        let max_latency_ms = costs.iter().map(|cost| cost[2]).fold(0.0, f64::max);
        list.add_with_target(
            format!("{name}, slowest of {}", options.samples),
            max_latency_ms,
            "ms",
            AtMost(5e3),
            0,
        );
    }
    Ok(list)
}
