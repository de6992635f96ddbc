//! Commits and garbage collection while a part of the store is slow or throttled.

use std::time::Duration;

use dunlin_indexer::IndexerConfig;
use futures::future::join_all;

use crate::harness::*;

const INDEX_COUNT: u64 = 24;
const ROUND_COUNT: u32 = 20;

/// Writes one line to every index each round, with bundles, pages and checkpoints. Returns the number of commits.
async fn run_rounds(
    seed: u64,
    rule: impl FnMut(Method, &str) -> Option<Fault> + Send + 'static,
) -> (Cluster, u64) {
    let config = IndexerConfig { min_checkpoint_index_count: 4, ..create_short_config() };
    let cluster = Cluster::start(seed, 1, config).await;
    let indexes: Vec<_> = (1..=INDEX_COUNT).map(|uuid| create_index(uuid, 1)).collect();
    cluster.get_node(0).backend.set_rule(rule);
    for number in 0..ROUND_COUNT {
        let lines = create_lines(number..number + 1);
        join_all(indexes.iter().map(|index| cluster.write_documents(index, &lines))).await;
        cluster.assert_lines(&indexes[number as usize], number + 1).await;
        cluster.sleep_seconds(3.0).await;
        cluster.verify_bucket().await;
    }
    let commit_count = cluster.get_node(0).get_metric("commits_total");
    (cluster, commit_count)
}

async fn assert_complete_bucket(cluster: &Cluster) {
    cluster.sleep_seconds(300.0).await;
    assert_eq!(cluster.assert_no_garbage().await.document_count, INDEX_COUNT * u64::from(ROUND_COUNT));
}

#[tokio::test(start_paused = true)]
async fn slow_prefix_delays_neither_commits_nor_other_deletions() {
    for prefix_index in [0, 3, 6] {
        let is_slow = move |key: &str| key.starts_with(&format!("data-{prefix_index}/"));
        let rule = move |_, key: &str| is_slow(key).then_some(Fault::Delay(Duration::from_secs(20)));
        let (cluster, commit_count) = run_rounds(prefix_index, rule).await;
        assert!(commit_count >= u64::from(ROUND_COUNT) - 2, "{commit_count}");
        let requests = cluster.get_node(0).backend.take_requests();
        let put_count =
            requests.iter().filter(|(method, key)| *method == Method::Put && is_slow(key)).count();
        assert!(put_count <= 6, "{put_count}");
        cluster.sleep_seconds(300.0).await;
        let report = cluster.verify_bucket().await;
        let mut garbage_keys = report.pending_deletion_keys.iter().chain(&report.unreferenced_keys);
        assert!(garbage_keys.all(|key| is_slow(key)), "{report:?}");
        cluster.get_node(0).backend.clear_rule();
        assert_complete_bucket(&cluster).await;
    }
}

#[tokio::test(start_paused = true)]
async fn renamed_objects_are_readable_and_abandoned_names_are_collected() {
    // A third of the names are throttled on every attempt, although each attempt takes effect.
    let rule = |method, key: &str| {
        (method == Method::Put && key.starts_with("data-") && key.ends_with(['1', '4', '7']))
            .then_some(Fault::ThrottleAfterEffect)
    };
    let (cluster, commit_count) = run_rounds(1, rule).await;
    assert!(commit_count >= u64::from(ROUND_COUNT) / 2, "{commit_count}");
    assert_complete_bucket(&cluster).await;
    cluster.restart_all_nodes().await;
    cluster.assert_lines(&create_index(1, 1), ROUND_COUNT).await;
}

#[tokio::test(start_paused = true)]
async fn slow_transfers_to_responsive_prefixes_are_not_abandoned() {
    let rule = |method, key: &str| {
        (method == Method::Put && key.starts_with("data-")).then_some(Fault::Delay(Duration::from_secs(8)))
    };
    let (cluster, commit_count) = run_rounds(2, rule).await;
    assert!(commit_count > 0);
    assert_eq!(cluster.get_node(0).get_metric("background_errors_total"), 0);
}

/// Node 0 is killed while shard 1 has pages and a live checkpoint. Returns their keys.
async fn kill_owner_with_checkpoint() -> (Cluster, Vec<String>) {
    let (cluster, _) = run_rounds(3, |_, _| None).await;
    cluster.kill_node(0);
    cluster.sleep_seconds(2.0).await;
    let mut keys_by_magic = [(b"DLMP", Vec::new()), (b"DLBC", Vec::new())];
    for key in cluster.verify_bucket().await.referenced_keys {
        let content = cluster.store.get_object(&key).await.unwrap().unwrap().bytes;
        if let Some((_, keys)) = keys_by_magic.iter_mut().find(|(magic, _)| content.starts_with(*magic)) {
            keys.push(key);
        }
    }
    assert!(keys_by_magic.iter().all(|(_, keys)| !keys.is_empty()), "{keys_by_magic:?}");
    (cluster, keys_by_magic.map(|(_, keys)| keys).concat())
}

#[tokio::test(start_paused = true)]
async fn takeover_needs_no_page_or_checkpoint_of_one_slow_or_damaged_prefix() {
    for (prefix_index, is_damaged) in (0..8).flat_map(|index| [(index, false), (index, true)]) {
        let ((cluster, mut keys), prefix) =
            (kill_owner_with_checkpoint().await, format!("data-{prefix_index}/"));
        let successor = cluster.start_node().await;
        if is_damaged {
            keys.retain(|key| key.starts_with(&prefix));
            for key in &keys {
                cluster.store.put_object(key, vec![vec![0; 4 + prefix_index % 2].into()]).await.unwrap();
            }
            let errors = dunlin_indexer::verify_store(&cluster.store).await.unwrap().errors;
            assert_eq!(errors.len(), keys.len(), "{errors:?}");
        } else {
            let rule = move |_, key: &str| {
                key.starts_with(&prefix).then_some(Fault::Delay(Duration::from_secs(600)))
            };
            cluster.get_node(successor).backend.set_rule(rule);
        }
        let start_time = cluster.get_time();
        cluster.assign_all_shards(successor);
        cluster.wait_until_served().await;
        assert!(cluster.get_time() - start_time < Duration::from_secs(5));
        cluster.get_node(successor).backend.clear_rule();
        for uuid in 1..=INDEX_COUNT {
            cluster.assert_lines(&create_index(uuid, 1), ROUND_COUNT).await;
        }
    }
}
