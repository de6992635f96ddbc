//! Steady ingest. 2% of the lines are up to 10 minutes late.

use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::time::Duration;

use dunlin_core::{HashMap, ShardId};
use dunlin_indexer::IndexerConfig;
use dunlin_protocol::*;
use dunlin_store::MemoryBackend;
use futures::future::try_join_all;

use crate::node::*;

const ROUNDS_PER_SECOND: usize = 2;

#[derive(clap::Parser)]
pub struct Options {
    /// An NDJSON file, of which the first million lines are used in rotation.
    corpus: PathBuf,
    #[arg(long, default_value_t = 525)]
    index_count: u64,
    #[arg(long, default_value_t = 33_000)]
    lines_per_second: usize,
    #[arg(long, default_value_t = 120)]
    seconds: usize,
    /// Every nth index sends client ids. 0 means none.
    #[arg(long, default_value_t = 3)]
    client_id_period: u64,
    /// Every index is searched once in this many seconds. 0 means never.
    #[arg(long, default_value_t = 10)]
    search_period: u64,
}

pub async fn measure_ingest(options: Options) -> Result<(), Box<dyn std::error::Error>> {
    let corpus: Vec<String> = BufReader::new(std::fs::File::open(&options.corpus)?)
        .lines()
        .take(1_000_000)
        .collect::<Result<_, _>>()?;
    let mut corpus = corpus.iter().cycle();
    let node = Node::start(1, &MemoryBackend::new(), IndexerConfig::default(), 4 << 30).await?;
    let mut random = fastrand::Rng::with_seed(1);
    let mut total_weight = 0.0;
    let cumulative_weights: Vec<f64> = (1..=options.index_count)
        .map(|rank| {
            total_weight += 1.0 / rank as f64;
            total_weight
        })
        .collect();
    let ranks: Vec<u64> =
        [1, 3, 10, 30, 100, 300].into_iter().filter(|&rank| rank <= options.index_count).collect();
    let mut segment_counts = vec![Vec::new(); ranks.len()];
    let (start_time, start_cpu_time) = (node.environment.get_monotonic_time(), crate::get_cpu_time());
    let (mut generation_time, mut line_count) = (Duration::ZERO, 0_u64);
    for round in 0..options.seconds * ROUNDS_PER_SECOND {
        node.environment
            .sleep_until(start_time + Duration::from_secs(round as u64) / ROUNDS_PER_SECOND as u32)
            .await;
        let (now, generation_start) = (node.environment.get_wall_time(), crate::get_cpu_time());
        let mut batches: Vec<_> = (0..SHARD_COUNT)
            .map(|shard| {
                (create_batch(ShardId(shard as u16), round as u64 * 500), Vec::new(), HashMap::default())
            })
            .collect();
        let round_line_count = options.lines_per_second / ROUNDS_PER_SECOND;
        for (line_index, line) in corpus.by_ref().take(round_line_count).enumerate() {
            let weight = random.f64() * total_weight;
            let rank = cumulative_weights.partition_point(|&cumulative| cumulative < weight) as u64 + 1;
            let (batch, payload, batch_indexes) = &mut batches[usize::from(get_shard(rank).0)];
            let index = *batch_indexes.entry(rank).or_insert_with(|| {
                batch.indexes.push(create_batch_index(rank));
                batch.indexes.len() as u32 - 1
            });
            let id_start = payload.len() as u32;
            if rank.checked_rem(options.client_id_period) == Some(0) {
                write!(payload, "{:016x}", random.u64(..))?;
            }
            let source_start = payload.len() as u32;
            payload.extend(line.as_bytes());
            let delay = if random.u32(..50) == 0 { random.i64(0..600 * SECOND) } else { 0 };
            let age = (round_line_count - line_index) as i64 * SECOND / options.lines_per_second as i64;
            let (id, source, timestamp) =
                (id_start..source_start, source_start..payload.len() as u32, now - age - delay);
            batch.operations.push(Operation {
                index,
                action: Action::Index,
                condition: WriteCondition::None,
                id,
                source,
                timestamp,
            });
            line_count += 1;
        }
        let batches: Vec<_> = batches
            .into_iter()
            .map(|(batch, payload, _)| WriteBatch {
                payload: dunlin_protocol::BatchPayload::compress(payload).unwrap(),
                ..batch
            })
            .collect();
        generation_time += crate::get_cpu_time() - generation_start;
        try_join_all(
            batches.iter().filter(|batch| !batch.operations.is_empty()).map(|batch| node.call(batch)),
        )
        .await?;
        let search_rounds = options.search_period * ROUNDS_PER_SECOND as u64;
        for rank in (1..=options.index_count)
            .filter(|rank| (rank + round as u64).checked_rem(search_rounds) == Some(0))
        {
            let view =
                node.call(&create_view_request(rank, now - 3_600 * SECOND, None)).await?.views.remove(0)?;
            if let (Some(position), SegmentListUpdate::Full(entries)) =
                (ranks.iter().position(|&sampled| sampled == rank), &view.indexes[0].segments)
            {
                segment_counts[position].push(entries.len());
            }
        }
    }
    node.indexer.drain().await;
    let cpu_time = crate::get_cpu_time() - start_cpu_time - generation_time;
    let divide_by_lines = |value: f64| value / line_count as f64;
    println!("{line_count} lines, {:.0} ns of CPU per line", divide_by_lines(cpu_time.as_nanos() as f64));
    println!("{:.2} merges per line", divide_by_lines(node.get_metric("merged_rows_total")));
    println!("{:.0} bytes uploaded per line", divide_by_lines(node.get_metric("uploaded_bytes_total")));
    println!(
        "{} segments built, {} merges",
        node.get_metric("built_segments_total"),
        node.get_metric("merges_total")
    );
    for (rank, counts) in ranks.iter().zip(&segment_counts).filter(|(_, counts)| !counts.is_empty()) {
        let counts = &counts[counts.len() / 2..];
        let mean = counts.iter().sum::<usize>() as f64 / counts.len() as f64;
        println!(
            "rank {rank}: {mean:.1} segments in the second half's views, at most {}",
            counts.iter().max().unwrap_or(&0)
        );
    }
    Ok(())
}
