//! Size measurements with a mock catalog, on which each expression is expensive and selects no index.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_catalog::{NameScope, ResolveOptions};
use dunlin_core::{Result, format_error};
use dunlin_protocol::declare_rpc;
use dunlin_usage::{KeyQuota, QuotaAmounts, measure_stored_bytes};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::cluster::Node;
use crate::{start_cluster, wait_for_rounds};

const LOOKUP_DURATION: Duration = Duration::from_millis(60);
const KEY_COUNT: usize = 750;
const MAX_STORED_BYTES: u64 = 1_000;

// These types have the positional encoding of the catalog's private messages.
type Lookup = (u8, String, ResolveOptions, Option<NameScope>);
type ResultTag = (u64, u64, u128);
type LookupResponse = (Vec<Result<(ResultTag, Option<Vec<()>>)>>, Vec<()>);

#[derive(Serialize, Deserialize)]
struct LookupRequest(Vec<(Lookup, Option<ResultTag>)>);

declare_rpc!(200, LookupRequest => LookupResponse);

#[derive(Serialize, Deserialize)]
struct ExclusiveLookupRequest(Lookup, Option<ResultTag>, u64);

declare_rpc!(216, ExclusiveLookupRequest => LookupResponse);

/// Returns the number of look-ups of each expression.
fn start_mock_catalog(node: &Node) -> Arc<Mutex<BTreeMap<String, usize>>> {
    node.server.register_handler(|LookupRequest(lookups)| async move {
        Ok((vec![Err(format_error!(LimitExceeded, "too many steps")); lookups.len()], Vec::new()))
    });
    let lookup_counts = Arc::new(Mutex::new(BTreeMap::new()));
    let (environment, counts) = (node.environment.clone(), lookup_counts.clone());
    node.server.register_handler(move |ExclusiveLookupRequest((_, expression, ..), ..)| {
        *counts.lock().entry(expression).or_default() += 1;
        let environment = environment.clone();
        async move {
            environment.sleep(LOOKUP_DURATION).await;
            Ok((vec![Ok((ResultTag::default(), Some(Vec::new())))], Vec::new()))
        }
    });
    lookup_counts
}

/// The key has a storage quota on `{key_id}-*`.
async fn record_write(node: &Node, key_id: &str, ingested_bytes: u64) {
    let limits = QuotaAmounts { stored_bytes: MAX_STORED_BYTES, ..QuotaAmounts::default() };
    let quota = KeyQuota { key_name: key_id.to_owned(), expression: format!("{key_id}-*"), limits };
    node.usage.check_quota(key_id, &Arc::new(quota)).await.unwrap();
    let counters = dunlin_core::UsageCounters { line_count: 1, ingested_bytes, ..Default::default() };
    node.environment.record_usage(|usage| usage.add_to_key(Some(key_id), counters));
}

async fn record_tenant_writes(node: &Node, ingested_bytes: u64) {
    for index in 0..KEY_COUNT {
        record_write(node, &format!("tenant{index}"), ingested_bytes).await;
    }
}

#[tokio::test(start_paused = true)]
async fn flushes_and_slow_size_lookups_both_complete() {
    for flush_interval in [100, 1_700, 5_100].map(Duration::from_millis) {
        let (cluster, ..) = start_cluster(1, 3).await;
        let (lookup_counts, node) = (start_mock_catalog(&cluster.nodes[0]), &cluster.nodes[2]);
        wait_for_rounds(&cluster, 1).await;
        let (end_time, mut line_count) = (node.environment.get_monotonic_time() + Duration::from_secs(50), 0);
        while node.environment.get_monotonic_time() < end_time {
            record_tenant_writes(node, 1).await;
            node.record_lines(0..1);
            line_count += 1;
            node.usage.flush_usage().await.unwrap();
            assert_eq!(node.fetch_key_usage().await.total.line_count, line_count);
            node.environment.sleep(flush_interval).await;
        }
        assert_eq!(lookup_counts.lock().len(), KEY_COUNT, "flush_interval {flush_interval:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn measures_a_new_key_in_the_next_round_while_other_keys_exceed_the_lookup_timeout() {
    for tenant_bytes in [1, MAX_STORED_BYTES] {
        let (cluster, ..) = start_cluster(1, 3).await;
        let (lookup_counts, node) = (start_mock_catalog(&cluster.nodes[0]), &cluster.nodes[2]);
        for _ in 0..8 {
            record_tenant_writes(node, tenant_bytes).await;
            wait_for_rounds(&cluster, 1).await;
        }
        record_write(node, "new", 1).await;
        wait_for_rounds(&cluster, 2).await;
        assert!(lookup_counts.lock().contains_key("new-*"), "tenant_bytes {tenant_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn unmeasured_keys_do_not_delay_a_key_near_its_quota() {
    let (cluster, ..) = start_cluster(1, 3).await;
    let (lookup_counts, node) = (start_mock_catalog(&cluster.nodes[0]), &cluster.nodes[2]);
    record_tenant_writes(node, 1).await;
    wait_for_rounds(&cluster, 1).await;
    record_write(node, "writer", MAX_STORED_BYTES).await;
    wait_for_rounds(&cluster, 2).await;
    assert!(lookup_counts.lock().contains_key("writer-*"));
}

/// Expected failure: see `journal/bugs/usage-rows-lack-sizes.md`. Another key can fill the indexes of `writer`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the key was not measured for 20 s")]
async fn keys_near_their_quota_do_not_delay_the_others() {
    let (cluster, ..) = start_cluster(1, 3).await;
    let (lookup_counts, node) = (start_mock_catalog(&cluster.nodes[0]), &cluster.nodes[2]);
    record_write(node, "writer", 1).await;
    wait_for_rounds(&cluster, 2).await;
    let mut counts = Vec::new();
    for _ in 0..6 {
        record_tenant_writes(node, MAX_STORED_BYTES).await;
        record_write(node, "writer", 1).await;
        wait_for_rounds(&cluster, 1).await;
        counts.push(lookup_counts.lock()["writer-*"]);
    }
    assert!(counts[5] > counts[1], "the key was not measured for 20 s: {counts:?}");
}

/// Measures the keys as `_cat/usage/keys` does.
async fn count_measured_keys(node: &Node) -> usize {
    let expressions = Vec::from_iter((0..KEY_COUNT).map(|index| format!("tenant{index}-*")));
    let sizes =
        measure_stored_bytes(&node.environment, &node.membership, &node.catalog, &expressions, None).await;
    sizes.iter().flatten().count()
}

#[tokio::test(start_paused = true)]
async fn tables_retry_lookups_that_the_expression_queue_refuses() {
    let (cluster, ..) = start_cluster(1, 3).await;
    start_mock_catalog(&cluster.nodes[0]);
    let node = &cluster.nodes[2];
    for table_count in [1, 2, 4] {
        let tables = (0..table_count).map(|_| count_measured_keys(node));
        assert_eq!(futures::future::join_all(tables).await, vec![KEY_COUNT; table_count]);
    }
}

#[tokio::test(start_paused = true)]
async fn table_completes_if_the_catalog_refuses_every_lookup() {
    let (cluster, ..) = start_cluster(1, 3).await;
    cluster.nodes[0].server.register_handler(|LookupRequest(lookups)| async move {
        Ok((vec![Err(format_error!(Overloaded, "the queue is full")); lookups.len()], Vec::new()))
    });
    let node = &cluster.nodes[2];
    let table = count_measured_keys(node);
    assert_eq!(node.environment.run_with_timeout(Duration::from_secs(60), table).await, Some(0));
}

#[tokio::test(start_paused = true)]
async fn table_on_the_collector_does_not_delay_quota_measurements() {
    let (cluster, ..) = start_cluster(1, 3).await;
    let (lookup_counts, node) = (start_mock_catalog(&cluster.nodes[0]), &cluster.nodes[0]);
    wait_for_rounds(&cluster, 1).await;
    let check_measurement = async {
        node.environment.sleep(Duration::from_millis(200)).await;
        record_write(node, "writer", MAX_STORED_BYTES).await;
        node.usage.flush_usage().await.unwrap();
        node.environment.sleep(Duration::from_secs(4)).await;
        assert!(lookup_counts.lock().contains_key("writer-*"));
    };
    futures::future::join(count_measured_keys(node), check_measurement).await;
}
