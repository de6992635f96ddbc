//! Open-loop ingest over indexes with Zipf-distributed rates.
//!
//! Each bulk comes from one shipper, which serves every nth index. With one shipper, as behind a log aggregator,
//! a bulk of 1,000 lines names about 550 of 40,000 indexes, which is the worst case.

use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};

use super::cluster::{ScaleCluster, send_bulk};
use crate::clock::{get_time_ms, sleep_until};
use crate::latency::LatencyHistogram;
use crate::surge::dataset::{DAY_MS, Service};
use crate::surge::lines::{append_client_id, append_source};
use crate::surge::shapes::SPARSE_SHAPES;

pub const BULK_LINE_COUNT: u64 = 1_000;
const MAX_BULKS_IN_FLIGHT: usize = 1_024;

pub struct ZipfLoad {
    pub index_prefix: &'static str,
    pub index_count: usize,
    pub line_rate: f64,
    pub seconds: f64,
    /// Every nth index sends client ids. 0 means none.
    pub client_id_period: usize,
    pub shipper_count: usize,
}

#[derive(Default)]
pub struct LoadOutcome {
    /// By index.
    pub line_counts: Vec<u64>,
    pub latencies: LatencyHistogram,
}

pub fn format_index_name(prefix: &str, index: usize) -> String {
    format!("{prefix}-{index:05}")
}

/// Creates each index with one line of the previous day, in bulks of `BULK_LINE_COUNT`, 4 at a time.
pub async fn create_indexes(cluster: &ScaleCluster, prefix: &str, index_count: usize) -> Result<()> {
    let (indexes, timestamp_ms): (Vec<usize>, _) =
        ((0..index_count).collect(), get_time_ms() as i64 - DAY_MS);
    let send_chunk = |(bulk_index, chunk): (usize, &[usize])| {
        let format_item = |&index: &usize| {
            let name = format_index_name(prefix, index);
            format!(
                "{{\"create\":{{\"_index\":\"{name}\"}}}}\n{{\"@timestamp\":{timestamp_ms},\"message\":\"started\",\"number\":{index}}}\n"
            )
        };
        let address = &cluster.indexers[bulk_index % cluster.indexers.len()].address;
        send_bulk(&cluster.client, address, chunk.iter().map(format_item).collect(), chunk.len() as u64)
    };
    let chunks = indexes.chunks(BULK_LINE_COUNT as usize).enumerate();
    stream::iter(chunks).map(send_chunk).buffer_unordered(4).try_collect().await
}

/// Draws indexes with probabilities proportional to 1 / (index + 1).
struct ZipfSampler {
    indexes: Vec<usize>,
    cumulative_weights: Vec<f64>,
}

impl ZipfSampler {
    fn new(indexes: Vec<usize>) -> Self {
        let add_weight = |total: &mut f64, index: &usize| {
            *total += 1.0 / (index + 1) as f64;
            Some(*total)
        };
        Self { cumulative_weights: indexes.iter().scan(0.0, add_weight).collect(), indexes }
    }

    fn draw_index(&self, rng: &mut fastrand::Rng) -> usize {
        let weight = rng.f64() * self.cumulative_weights[self.indexes.len() - 1];
        self.indexes[self.cumulative_weights.partition_point(|&cumulative| cumulative < weight)]
    }
}

impl ZipfLoad {
    pub fn new(index_prefix: &'static str, index_count: usize, line_rate: f64, seconds: f64) -> Self {
        Self { index_prefix, index_count, line_rate, seconds, client_id_period: 0, shipper_count: 1 }
    }

    fn render_bulk(&self, service: &Service, bulk_index: u64, indexes: &[usize]) -> String {
        let mut body = String::with_capacity(indexes.len() * 640);
        for (number, &index) in (bulk_index * BULK_LINE_COUNT..).zip(indexes) {
            body += r#"{"create":{"_index":""#;
            body += &format_index_name(self.index_prefix, index);
            if index.checked_rem(self.client_id_period) == Some(0) {
                body += r#"","_id":""#;
                append_client_id(&mut body, service, number);
            }
            body += "\"}}\n";
            append_source(&mut body, service, service.get_line(number));
            body.push('\n');
        }
        body
    }

    /// Fails if any bulk is not acknowledged.
    pub async fn send_bulks(self, cluster: &ScaleCluster) -> Result<LoadOutcome> {
        let shipper_count = self.shipper_count.clamp(1, self.index_count);
        let create_sampler =
            |first, step| ZipfSampler::new((first..self.index_count).step_by(step).collect());
        let all_indexes = create_sampler(0, 1);
        let shippers: Vec<_> =
            (0..shipper_count).map(|shipper| create_sampler(shipper, shipper_count)).collect();
        let bulk_count = (self.line_rate * self.seconds) as u64 / BULK_LINE_COUNT;
        let (start_ms, duration_ms) = (get_time_ms(), self.seconds * 1e3);
        let time_range_ms = start_ms as i64..(start_ms + duration_ms) as i64;
        let service = Service::new_steady(&SPARSE_SHAPES[1], time_range_ms, bulk_count * BULK_LINE_COUNT);
        let (mut rng, mut line_counts) = (fastrand::Rng::with_seed(1), vec![0; self.index_count]);
        let shared = Arc::new((self, service));
        let spawn_bulk = |bulk_index: u64| {
            let shipper = &shippers[all_indexes.draw_index(&mut rng) % shipper_count];
            let indexes: Vec<usize> = (0..BULK_LINE_COUNT).map(|_| shipper.draw_index(&mut rng)).collect();
            indexes.iter().for_each(|&index| line_counts[index] += 1);
            let address = cluster.indexers[bulk_index as usize % cluster.indexers.len()].address.clone();
            let (client, shared) = (cluster.client.clone(), shared.clone());
            let scheduled_ms = start_ms + duration_ms * (bulk_index + 1) as f64 / bulk_count as f64;
            tokio::spawn(async move {
                sleep_until(scheduled_ms).await;
                let body = shared.0.render_bulk(&shared.1, bulk_index, &indexes);
                send_bulk(&client, &address, body, BULK_LINE_COUNT).await?;
                anyhow::Ok(get_time_ms() - scheduled_ms)
            })
        };
        let mut bulks = stream::iter(0..bulk_count).map(spawn_bulk).buffer_unordered(MAX_BULKS_IN_FLIGHT);
        let mut latencies = LatencyHistogram::default();
        while let Some(outcome) = bulks.next().await {
            latencies.record_latency(outcome??);
        }
        drop(bulks);
        Ok(LoadOutcome { line_counts, latencies })
    }
}
