//! The collection protocol under faults, in virtual time.

mod cluster;
mod slow_catalog;
mod slow_listing;

use std::sync::Arc;
use std::time::Duration;

use cluster::{Cluster, KEY_ID};
use dunlin_cluster::MemoryNetwork;
use dunlin_core::{Environment, ErrorKind};
use dunlin_store::layout::{LEDGER_MARKER_KEY, USAGE_LEDGER_KEY};
use dunlin_store::{LatencyProfile, MemoryBackend, PutCondition, StoreBackend};
use dunlin_usage::{COLLECTION_INTERVAL, KeyQuota, QuotaAmounts, UsageRequest};

async fn start_cluster(seed: u64, node_count: u64) -> (Cluster, MemoryNetwork, MemoryBackend) {
    let network = MemoryNetwork::new();
    let backend = MemoryBackend::new().with_latency(Environment::create_seeded(seed), LatencyProfile::CLOUD);
    let environments = (0..node_count).map(|index| Environment::create_seeded(seed * 1_000 + index));
    (Cluster::start(&network, &backend, environments).await, network, backend)
}

async fn wait_for_rounds(cluster: &Cluster, round_count: u32) {
    cluster.nodes[0].environment.sleep(COLLECTION_INTERVAL * round_count).await;
}

#[tokio::test(start_paused = true)]
async fn counts_each_line_once_through_two_collectors_outages_partitions_and_stops() {
    for seed in 0..30 {
        let (mut cluster, network, backend) = start_cluster(seed, 40).await;
        let (environment, mut expected_count) = (Environment::create_seeded(seed), 0);
        let draw_index = |count: usize| environment.generate_random_u64() as usize % count;
        for _ in 0..400 {
            let node_index = draw_index(cluster.nodes.len());
            cluster.nodes.iter().for_each(|node| node.record_lines(0..2));
            expected_count += 2 * cluster.nodes.len() as u64;
            match draw_index(30) {
                0..4 => cluster.publish_state(draw_index(2), draw_index(2) as u64),
                4 => backend.set_outage(true),
                5 => network.isolate_address(cluster.nodes[node_index].server.get_address()),
                6 => network.restore_links(),
                7 if node_index > 2 => {
                    backend.set_outage(false);
                    // A timeout would lose counts, as documented.
                    while cluster.nodes[node_index].usage.upload_final_batches(true).await.is_err() {}
                    cluster.nodes.remove(node_index).server.stop();
                }
                8 => backend.set_outage(false),
                _ => {}
            }
            environment.sleep(Duration::from_millis(draw_index(1_500) as u64)).await;
        }
        backend.set_outage(false);
        network.restore_links();
        (0..3).for_each(|index| cluster.publish_state(index, 0));
        wait_for_rounds(&cluster, 12).await;
        assert_eq!(cluster.nodes[2].fetch_key_usage().await.total.line_count, expected_count, "seed {seed}");
        assert_eq!(backend.list_keys(), ["meta/ledger-marker", "usage/ledger"], "seed {seed}");
    }
}

/// Expected failure: see `journal/usage-accounting.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the line of the crashed node is not counted")]
async fn counts_the_last_lines_of_a_crashed_node() {
    let (mut cluster, _network, _backend) = start_cluster(1, 4).await;
    cluster.nodes.iter().for_each(|node| node.record_lines(0..1));
    cluster.nodes.remove(3).server.stop();
    wait_for_rounds(&cluster, 6).await;
    let line_count = cluster.nodes[2].fetch_key_usage().await.total.line_count;
    assert!(line_count >= 3, "the running nodes recorded 3 lines, but the count is {line_count}");
    assert_eq!(line_count, 4, "the line of the crashed node is not counted");
}

#[tokio::test(start_paused = true)]
async fn replaces_an_unreachable_relay_and_makes_no_store_request_when_idle() {
    let (cluster, network, backend) = start_cluster(1, 200).await;
    // Node 1 relays for 25 nodes.
    network.isolate_address(cluster.nodes[1].server.get_address());
    cluster.nodes.iter().for_each(|node| node.record_lines(0..1));
    wait_for_rounds(&cluster, 6).await;
    assert_eq!(cluster.nodes[2].fetch_key_usage().await.total.line_count, 199);
    let request_count = backend.get_request_count();
    wait_for_rounds(&cluster, 20).await;
    assert_eq!(backend.get_request_count(), request_count);
}

#[tokio::test(start_paused = true)]
async fn daily_quota_sums_all_nodes_and_resets_on_the_next_day() {
    let (cluster, network, _) = start_cluster(1, 5).await;
    let create_quota = |daily_line_count| {
        let limits = QuotaAmounts { daily_line_count, ..QuotaAmounts::default() };
        Arc::new(KeyQuota { key_name: "shipper".to_owned(), expression: String::new(), limits })
    };
    for node in &cluster.nodes {
        node.usage.check_quota(KEY_ID, &create_quota(50)).await.unwrap();
        node.record_lines(0..10);
    }
    wait_for_rounds(&cluster, 3).await;
    for node in &cluster.nodes {
        node.usage.check_quota(KEY_ID, &create_quota(51)).await.unwrap();
        let error = node.usage.check_quota(KEY_ID, &create_quota(50)).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::QuotaExceeded);
    }
    // These lines are collected only on the next day, and must not count against it.
    network.isolate_address(cluster.nodes[4].server.get_address());
    cluster.nodes[4].record_lines(0..100);
    cluster.nodes[0].environment.sleep(Duration::from_secs(86_400)).await;
    network.restore_links();
    wait_for_rounds(&cluster, 6).await;
    let usage = cluster.nodes[2].fetch_key_usage().await;
    assert_eq!((usage.total.line_count, usage.total.refusal_count, usage.today.line_count), (150, 5, 0));
    for node in &cluster.nodes {
        node.usage.check_quota(KEY_ID, &create_quota(50)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn daily_quota_sums_all_nodes_while_the_ledger_cannot_be_written() {
    let (cluster, _, backend) = start_cluster(1, 20).await;
    let create_quota = |daily_line_count| {
        let limits = QuotaAmounts { daily_line_count, ..QuotaAmounts::default() };
        Arc::new(KeyQuota { key_name: "shipper".to_owned(), expression: String::new(), limits })
    };
    for has_outage in [false, true, true] {
        backend.set_outage(has_outage);
        for node in &cluster.nodes {
            node.usage.check_quota(KEY_ID, &create_quota(60)).await.unwrap();
            node.record_lines(0..1);
        }
        wait_for_rounds(&cluster, 2).await;
    }
    // The amount stays exact through the recovery.
    for second in 0..90 {
        backend.set_outage(second < 30);
        for node in &cluster.nodes {
            node.usage.check_quota(KEY_ID, &create_quota(61)).await.unwrap();
            assert!(node.usage.check_quota(KEY_ID, &create_quota(60)).await.is_err(), "second {second}");
        }
        cluster.nodes[0].environment.sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(cluster.nodes[2].fetch_key_usage().await.total.line_count, 60);
}

#[tokio::test(start_paused = true)]
async fn running_collector_rewrites_a_deleted_ledger_marker() {
    let keys = [LEDGER_MARKER_KEY, USAGE_LEDGER_KEY].map(str::to_owned);
    for (deleted_keys, idle_round_count) in [(&keys[..], 0), (&keys[..1], 60)] {
        let (cluster, _, backend) = start_cluster(1, 3).await;
        cluster.nodes[2].record_lines(0..3);
        wait_for_rounds(&cluster, 3).await;
        backend.delete_objects(deleted_keys).await.unwrap();
        wait_for_rounds(&cluster, idle_round_count).await;
        cluster.nodes[2].record_lines(0..2);
        wait_for_rounds(&cluster, 6).await;
        assert_eq!(backend.list_keys(), keys);
    }
}

#[tokio::test(start_paused = true)]
async fn lost_ledger_is_an_error_until_it_is_restored_or_given_up() {
    for (is_restored, expected_count) in [(true, 5), (false, 2)] {
        let (cluster, _, backend) = start_cluster(1, 3).await;
        cluster.nodes[2].record_lines(0..3);
        wait_for_rounds(&cluster, 3).await;
        let ledger = backend.get_object(USAGE_LEDGER_KEY, None).await.unwrap().bytes;
        backend.delete_objects(&[USAGE_LEDGER_KEY.to_owned()]).await.unwrap();
        cluster.nodes[2].record_lines(0..2);
        wait_for_rounds(&cluster, 6).await;
        let request = UsageRequest::Keys(vec![KEY_ID.to_owned()]);
        let error = cluster.nodes[2].usage.fetch_usage(&request).await.unwrap_err();
        assert!(error.message.contains(LEDGER_MARKER_KEY), "{error}");
        if is_restored {
            backend.put_object(USAGE_LEDGER_KEY, vec![ledger], PutCondition::IfAbsent).await.unwrap();
        } else {
            backend.delete_objects(&[LEDGER_MARKER_KEY.to_owned()]).await.unwrap();
        }
        wait_for_rounds(&cluster, 3).await;
        assert_eq!(cluster.nodes[2].fetch_key_usage().await.total.line_count, expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn collector_of_an_idle_cluster_answers_in_a_store_outage() {
    let (cluster, _, backend) = start_cluster(1, 3).await;
    wait_for_rounds(&cluster, 3).await;
    backend.set_outage(true);
    assert_eq!(cluster.nodes[2].fetch_key_usage().await.total.line_count, 0);
}

#[tokio::test(start_paused = true)]
async fn deposed_collector_shows_the_counts_of_its_successor() {
    let (cluster, ..) = start_cluster(1, 3).await;
    cluster.nodes[2].record_lines(0..3);
    wait_for_rounds(&cluster, 3).await;
    // The rest precedes the next round of node 0.
    cluster.nodes[2].environment.sleep(COLLECTION_INTERVAL / 10).await;
    (1..3).for_each(|index| cluster.publish_state(index, 1));
    cluster.nodes[2].record_lines(0..2);
    cluster.nodes[2].usage.flush_usage().await.unwrap();
    assert_eq!(cluster.nodes[0].fetch_key_usage().await.total.line_count, 5);
}

#[tokio::test(start_paused = true)]
async fn collects_final_batches_that_a_node_uploads_after_its_removal() {
    for (is_flushed, collector_id) in [(true, 0), (false, 0), (false, 1)] {
        let (mut cluster, network, _) = start_cluster(1, 4).await;
        wait_for_rounds(&cluster, 2).await;
        let removed_node = cluster.nodes.remove(3);
        network.isolate_address(removed_node.server.get_address());
        removed_node.record_lines(0..3);
        (0..3).for_each(|index| cluster.publish_state(index, collector_id));
        wait_for_rounds(&cluster, 100).await;
        removed_node.usage.upload_final_batches(true).await.unwrap();
        match is_flushed {
            true => cluster.nodes[2].usage.flush_usage().await.unwrap(),
            false => wait_for_rounds(&cluster, 2).await,
        }
        let line_count = cluster.nodes[2].fetch_key_usage().await.total.line_count;
        assert_eq!(line_count, 3, "is_flushed {is_flushed}, collector_id {collector_id}");
    }
}

#[tokio::test(start_paused = true)]
async fn failed_listing_of_final_batches_fails_a_flush_but_no_table() {
    let (mut cluster, _, backend) = start_cluster(1, 4).await;
    wait_for_rounds(&cluster, 2).await;
    cluster.nodes.remove(3).server.stop();
    (0..3).for_each(|index| cluster.publish_state(index, 0));
    wait_for_rounds(&cluster, 3).await;
    backend.set_outage(true);
    for _ in 0..20 {
        cluster.nodes[2].usage.flush_usage().await.unwrap_err();
        assert_eq!(cluster.nodes[2].fetch_key_usage().await.total.line_count, 0);
    }
}
