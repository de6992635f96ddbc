//! Measures the cost of counting, and of one collection at several cluster sizes. All nodes share one thread.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

#[path = "../tests/usage/cluster.rs"]
mod cluster;

use std::sync::Arc;
use std::time::{Duration, Instant};

use cluster::{Cluster, KEY_ID, Node};
use dunlin_cluster::MemoryNetwork;
use dunlin_core::{Environment, IndexUuid};
use dunlin_store::MemoryBackend;
use dunlin_usage::{KeyQuota, QuotaAmounts};

fn read_metric(node: &Node, name: &str) -> u64 {
    let text = node.environment.encode_metrics().unwrap();
    let samples = text.lines().filter(|line| line.starts_with(name));
    samples.filter_map(|line| line.rsplit(' ').next()?.parse::<u64>().ok()).sum()
}

async fn start_cluster(node_count: u64) -> Cluster {
    let environments = (0..node_count).map(Environment::create_seeded);
    let cluster = Cluster::start(&MemoryNetwork::new(), &MemoryBackend::new(), environments).await;
    cluster.nodes[2].usage.flush_usage().await.unwrap();
    cluster
}

async fn measure_call(name: &str, call_count: u32, call: impl AsyncFn(u64)) {
    let mut durations = Vec::new();
    for _ in 0..9 {
        let start_time = Instant::now();
        for number in 0..call_count {
            call(u64::from(number) * 7_919 % 40_000).await;
        }
        durations.push(start_time.elapsed() / call_count);
    }
    durations.sort();
    println!("{name}: median {:?}, range {:?} to {:?}", durations[4], durations[0], durations[8]);
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let cluster = start_cluster(3).await;
    let node = &cluster.nodes[2];
    for (index_count, call_count) in [(1, 40_000), (500, 100), (40_000, 3)] {
        let list_indexes =
            |first: u64| (0..index_count).map(move |offset: u32| (first + u64::from(offset)) % 40_000);
        let record_write = async |first| node.record_lines(list_indexes(first));
        measure_call(&format!("write to {index_count} indexes"), call_count, record_write).await;
        let record_search = async |first| {
            let (indexes, cpu_time) = (list_indexes(first).map(IndexUuid), Duration::from_millis(1));
            node.environment.record_usage(|usage| usage.record_search(Some(KEY_ID), indexes, cpu_time));
        };
        measure_call(&format!("search of {index_count} indexes"), call_count, record_search).await;
    }
    let limits = QuotaAmounts { daily_bytes: u64::MAX, ..QuotaAmounts::default() };
    let quota = Arc::new(KeyQuota { key_name: KEY_ID.to_owned(), expression: "logs-*".to_owned(), limits });
    measure_call("quota check", 10_000, async |_| node.usage.check_quota(KEY_ID, &quota).await.unwrap())
        .await;
    drop(cluster);

    // Only a production environment reads the process's CPU time.
    let process = Environment::create_production();
    for (node_count, index_count, indexes_per_node) in
        [(5, 10, 10), (60, 40_000, 40_000), (1_560, 40_000, 0), (1_560, 40_000, 500), (1_560, 40_000, 6_400)]
    {
        let cluster = start_cluster(node_count).await;
        let read_byte_counts = || {
            let received_counts =
                cluster.nodes.iter().map(|node| read_metric(node, "dunlin_rpc_received_bytes_total"));
            (
                Vec::from_iter(received_counts),
                read_metric(&cluster.nodes[0], "dunlin_store_written_bytes_total"),
            )
        };
        for round_count in 1..=3 {
            for node in &cluster.nodes {
                let first = node.environment.generate_random_u64() % index_count;
                node.record_lines((first..first + indexes_per_node).map(|index| index % index_count));
            }
            let ((initial_counts, initial_written_bytes), start_cpu_time) =
                (read_byte_counts(), process.get_cpu_time());
            cluster.nodes[2].usage.flush_usage().await.unwrap();
            let (cpu_time, (counts, written_bytes)) =
                (process.get_cpu_time() - start_cpu_time, read_byte_counts());
            let line_count = cluster.nodes[2].fetch_key_usage().await.total.line_count;
            assert_eq!(line_count, round_count * node_count * indexes_per_node);
            println!(
                "{node_count} nodes with {indexes_per_node} of {index_count} indexes each: {cpu_time:?} of CPU time on all \
                 nodes, {} bytes received by the busiest, {} bytes stored",
                counts
                    .iter()
                    .zip(initial_counts)
                    .map(|(count, initial_count)| count - initial_count)
                    .max()
                    .unwrap(),
                written_bytes - initial_written_bytes
            );
        }
    }
}
