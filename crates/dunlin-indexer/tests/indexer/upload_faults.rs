//! Uploads that hang, are slow or are refused while reads succeed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use dunlin_core::ErrorKind;
use dunlin_indexer::IndexerConfig;
use dunlin_protocol::{ViewRequirement, WriteBatch};
use dunlin_store::layout::{self, ParsedKey};

use crate::harness::*;

const FOREVER: Duration = Duration::from_secs(100_000);

type UploadRule = fn(&str, usize) -> Option<Duration>;

/// It compresses to about `byte_count`.
fn create_large_batch(cluster: &Cluster, byte_count: usize) -> WriteBatch {
    let create_line = |_| {
        let words = (0..125).map(|_| format!("{:016x}", cluster.environment.generate_random_u64()));
        create_put("", &format!(r#"{{"text":"{}"}}"#, String::from_iter(words)))
    };
    cluster.create_batch(&create_index(1, 1), &Vec::from_iter((0..byte_count / 1_000).map(create_line)))
}

fn limit_rate(byte_count: usize, bytes_per_second: f64) -> Option<Duration> {
    Some(Duration::from_secs_f64(byte_count as f64 / bytes_per_second))
}

/// Writes 500 KB to node 0, and returns the seconds until it reports failing uploads, if under 90.
async fn measure_detection(cluster: &Cluster) -> Option<u32> {
    let batch = create_large_batch(cluster, 500_000);
    let wait_for_report = async {
        for second in 0..90 {
            if cluster.get_node(0).membership.is_store_unreachable() {
                return Some(second);
            }
            cluster.sleep_seconds(1.0).await;
        }
        None
    };
    tokio::join!(cluster.call_node(0, &batch), wait_for_report).1
}

#[tokio::test(start_paused = true)]
async fn reports_a_fault_that_a_peer_lacks_until_it_ends() {
    let rules: [(&str, UploadRule, u32); 6] = [
        ("5 KB/s", |_, length| limit_rate(length, 5e3), 12),
        ("25 KB/s", |_, length| limit_rate(length, 25e3), 12),
        (
            "large uploads hang",
            |_, length| Some(if length > 32 << 10 { FOREVER } else { Duration::from_secs(1) }),
            12,
        ),
        (
            "large data is refused",
            |key, length| (length < 30_000 || !key.starts_with("data-")).then_some(Duration::ZERO),
            24,
        ),
        (
            "large data hangs",
            |key, length| Some(FOREVER * u32::from(length > 30_000 && key.starts_with("data-"))),
            24,
        ),
        ("heads hang", |key, _| Some(FOREVER * u32::from(key.starts_with("meta/shards/"))), 24),
    ];
    for (seed, (name, rule, max_seconds)) in (0..).zip(rules) {
        let cluster = Cluster::start(seed, 2, IndexerConfig::default()).await;
        let node = cluster.get_node(0);
        node.backend.set_upload_rule(rule);
        let seconds = measure_detection(&cluster).await;
        println!("{name}: {seconds:?} s");
        assert!(seconds.is_some_and(|seconds| seconds <= max_seconds), "{name}: {seconds:?} s");
        cluster.assign_all_shards(1);
        cluster.set_member(0, false);
        cluster.wait_until_served().await;
        for _ in 0..60 {
            cluster.sleep_seconds(1.0).await;
            assert!(node.membership.is_store_unreachable(), "{name}");
        }
        node.backend.set_upload_rule(|_, _| Some(Duration::ZERO));
        cluster.sleep_seconds(30.0).await;
        assert!(!node.membership.is_store_unreachable(), "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn reports_no_low_bandwidth_that_a_peer_shares() {
    for bytes_per_second in [10e3, 50e3, 100e3, 300e3] {
        let cluster = Cluster::start(1, 2, IndexerConfig::default()).await;
        // The idle peer has the whole link, which the owner divides among eight uploads.
        for (number, upload_count) in [(0, 8.0), (1, 1.0)] {
            let rule = move |_: &str, length| limit_rate(length, 8.0 * bytes_per_second / upload_count);
            cluster.get_node(number).backend.set_upload_rule(rule);
        }
        assert_eq!(measure_detection(&cluster).await, None, "bytes_per_second={bytes_per_second}");
    }
}

#[tokio::test(start_paused = true)]
async fn reports_no_failing_uploads_if_their_prefix_refuses_reads_too() {
    let cluster = Cluster::start(1, 2, IndexerConfig::default()).await;
    cluster.get_node(0).backend.set_rule(|_, key| key.starts_with("meta/").then_some(Fault::Lose));
    assert_eq!(measure_detection(&cluster).await, None);
}

#[tokio::test(start_paused = true)]
async fn write_outlasts_its_timeout_only_while_small_uploads_succeed() {
    for (bytes_per_second, expected_error) in [(1.0, Some(ErrorKind::OutcomeUnknown)), (70e3, None)] {
        let cluster = Cluster::start(1, 1, IndexerConfig::default()).await;
        cluster.get_node(0).backend.set_upload_rule(move |_, length| limit_rate(length, bytes_per_second));
        let (batch, start_time) = (create_large_batch(&cluster, 1_000_000), cluster.get_time());
        let error_kind = cluster.call_node(0, &batch).await.err().map(|error| error.kind);
        let duration = cluster.get_time() - start_time;
        assert_eq!(error_kind, expected_error, "after {duration:?}");
        assert_eq!(duration < Duration::from_secs(9), expected_error.is_some(), "{duration:?}");
    }
}

/// The prefixes of the streams in the bucket.
fn list_used_log_prefixes(cluster: &Cluster) -> Vec<String> {
    let find_stream = |key: &String| match layout::parse_key(key)? {
        ParsedKey::Slot { stream, .. } => Some(stream),
        _ => None,
    };
    let streams = Vec::from_iter(cluster.list_keys("log-").iter().filter_map(find_stream));
    streams
        .into_iter()
        .flat_map(layout::list_log_prefix_indexes)
        .map(|index| format!("log-{index}/"))
        .collect()
}

#[tokio::test(start_paused = true)]
async fn shards_leave_a_stream_whose_prefixes_both_fail() {
    for seed in 0..24 {
        let cluster = Cluster::start(seed, 1, create_short_config()).await;
        let (index, prefixes) = (create_index(1, 1), list_used_log_prefixes(&cluster));
        cluster.write_documents(&index, &create_lines(0..10)).await;
        cluster.sleep_seconds(seed as f64 / 8.0).await;
        let rule = move |method, key: &str| {
            let is_faulty = prefixes.iter().any(|prefix| key.starts_with(prefix))
                && (method == Method::Put || seed % 4 < 2);
            is_faulty.then_some(if seed % 2 == 0 { Fault::Lose } else { Fault::Delay(FOREVER) })
        };
        cluster.get_node(0).backend.set_rule(rule.clone());
        let start_time = cluster.get_time();
        cluster.write_documents(&index, &create_lines(10..20)).await;
        let duration = cluster.get_time() - start_time;
        println!("seed {seed}: {duration:?}");
        assert!(duration < Duration::from_secs(20), "seed {seed}: {duration:?}");
        cluster.sleep_seconds(5.0).await;

        // A successor does not need the old prefixes either.
        cluster.kill_node(0);
        let successor = cluster.start_node().await;
        cluster.get_node(successor).backend.set_rule(rule);
        cluster.assign_all_shards(successor);
        cluster.assert_lines(&index, 20).await;
        cluster.get_node(successor).backend.clear_rule();
        cluster.sleep_seconds(300.0).await;
        assert_eq!(cluster.assert_no_garbage().await.document_count, 20, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn release_includes_a_commit_that_waits_for_the_log() {
    for seed in 0..10 {
        let cluster = Cluster::start(seed, 2, create_short_config()).await;
        let index = create_index(1, 1);
        cluster.write_documents(&index, &create_lines(0..10)).await;
        cluster
            .get_node(0)
            .backend
            .set_upload_rule(|key, _| (!key.starts_with("log-")).then_some(Duration::ZERO));
        let batch = cluster.create_batch(&index, &create_lines(10..20));
        assert_eq!(cluster.call_node(0, &batch).await.unwrap_err().kind, ErrorKind::OutcomeUnknown);
        cluster.assign_all_shards(1);
        cluster.wait_until_served().await;
        assert_eq!(cluster.list_keys("log-").iter().find(|key| key.ends_with("/sealed")), None);
        cluster.assert_lines(&index, 20).await;
        cluster.send_batch(&batch).await;
        cluster.restart_all_nodes().await;
        cluster.sleep_seconds(300.0).await;
        assert_eq!(cluster.assert_no_garbage().await.document_count, 20, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn idle_indexer_leaves_a_log_prefix_that_refuses_uploads() {
    let cluster = Cluster::start(1, 2, IndexerConfig::default()).await;
    let (index, prefix) = (create_index(1, 1), list_used_log_prefixes(&cluster).remove(0));
    cluster.write_documents(&index, &create_lines(0..10)).await;
    cluster.sleep_seconds(60.0).await;
    for number in 0..2 {
        let prefix = prefix.clone();
        cluster
            .get_node(number)
            .backend
            .set_upload_rule(move |key, _| (!key.starts_with(&prefix)).then_some(Duration::ZERO));
    }
    cluster.sleep_seconds(30.0).await;
    cluster.kill_node(0);
    cluster.assign_all_shards(1);
    let takeover = cluster.environment.run_with_timeout(Duration::from_secs(30), cluster.wait_until_served());
    takeover.await.expect("no successor serves the shards");
    cluster.assert_lines(&index, 10).await;
}

#[tokio::test(start_paused = true)]
async fn shards_serve_views_until_the_replacement_stream_has_a_slot() {
    for seed in 0..8 {
        let cluster = Cluster::start(seed, 1, IndexerConfig::default()).await;
        let (index, prefix) = (create_index(1, 1), list_used_log_prefixes(&cluster).remove(0));
        cluster.write_documents(&index, &create_lines(0..10)).await;
        cluster.sleep_seconds(60.0).await;
        let find_stream = |key: &str| match layout::parse_key(key)? {
            ParsedKey::Slot { stream, .. } => Some(stream),
            _ => None,
        };
        let old_stream = cluster.list_keys("log-").iter().find_map(|key| find_stream(key));
        let has_replacement = Arc::new(AtomicBool::new(false));
        let (backend, refuses_all) = (cluster.get_node(0).backend.clone(), has_replacement.clone());
        backend.set_upload_rule(move |key, _| {
            let is_replacement = find_stream(key).is_some_and(|stream| Some(stream) != old_stream);
            refuses_all.fetch_or(is_replacement, Ordering::Relaxed);
            let refused_prefix = if refuses_all.load(Ordering::Relaxed) { "log-" } else { &prefix };
            (!key.starts_with(refused_prefix)).then_some(Duration::ZERO)
        });
        let request = create_view_request(&index, ViewRequirement::Acknowledged);
        for second in 0..90 {
            let result = cluster.get_node_view(0, &request).await;
            assert_eq!(result.err(), None, "seed {seed}, second {second}");
            cluster.sleep_seconds(1.0).await;
        }
        assert!(has_replacement.load(Ordering::Relaxed), "seed {seed}");

        backend.set_upload_rule(|_, _| Some(Duration::ZERO));
        cluster.sleep_seconds(30.0).await;
        assert!(cluster.get_node_view(0, &request).await.is_ok(), "seed {seed}");
        cluster.write_documents(&index, &create_lines(10..20)).await;
        let is_new_slot =
            |(_, key): &(Method, String)| find_stream(key).is_some_and(|stream| Some(stream) != old_stream);
        backend.take_requests();
        cluster.write_documents(&index, &create_lines(20..30)).await;
        assert!(backend.take_requests().iter().any(is_new_slot), "seed {seed}");
        cluster.restart_all_nodes().await;
        cluster.assert_lines(&index, 30).await;
        cluster.sleep_seconds(900.0).await;
        assert_eq!(cluster.assert_no_garbage().await.document_count, 30, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn commit_leaves_a_data_prefix_that_delays_only_uploads() {
    let cluster = Cluster::start(1, 1, create_short_config()).await;
    let node = cluster.get_node(0);
    node.backend.set_upload_rule(|key, _| Some(FOREVER * u32::from(key.starts_with("data-3/"))));
    let (mut commit_count, mut commit_time) = (0, cluster.get_time());
    for number in 0..120 {
        cluster.write_documents(&create_index(1, 1), &create_lines(number..number + 1)).await;
        cluster.sleep_seconds(0.5).await;
        if std::mem::replace(&mut commit_count, node.get_metric("commits_total")) != commit_count {
            commit_time = cluster.get_time();
        }
        assert!(cluster.get_time() - commit_time < Duration::from_secs(12), "line {number}");
    }
    assert!(node.get_metric("background_errors_total") > 0);
}

#[tokio::test(start_paused = true)]
async fn successor_seals_no_stripe_while_the_store_of_the_other_is_down() {
    let cluster = Cluster::start(1, 1, create_short_config()).await;
    let (index, prefix) = (create_index(1, 1), list_used_log_prefixes(&cluster).remove(0));
    cluster.write_documents(&index, &create_lines(0..10)).await;
    let successor = cluster.get_node(cluster.start_node_with_stores(Some(prefix.clone())).await);
    let probe_key = format!("{prefix}probe");
    successor.backend.set_rule(move |_, key| key.starts_with(&prefix).then_some(Fault::Delay(FOREVER)));
    successor.store.get_object(&probe_key).await.unwrap_err();
    // No release is expected of an owner that is no live member.
    cluster.set_member(0, false);
    cluster.assign_all_shards(1);
    let takeover = cluster.environment.run_with_timeout(Duration::from_secs(10), cluster.wait_until_served());
    takeover.await.expect("the owner has not released its shards");
    cluster.assert_lines(&index, 10).await;
}

#[tokio::test(start_paused = true)]
async fn successor_that_waits_for_the_old_log_notices_a_release() {
    // The successor fences the stream of an owner that is no member, and otherwise only reads its seal markers.
    for is_member in [false, true] {
        let (cluster, index) = (Cluster::start(1, 2, IndexerConfig::default()).await, create_index(1, 1));
        cluster.write_documents(&index, &create_lines(0..10)).await;
        let stream = dunlin_log::list_streams(&cluster.store).await.unwrap()[0].stream;
        cluster.get_node(1).backend.set_rule(move |_, key| {
            let is_in_stripe = |stripe| key.starts_with(&layout::format_stripe_prefix(stream, stripe));
            layout::list_stripes(stream).any(is_in_stripe).then_some(Fault::Delay(FOREVER))
        });
        cluster.get_node(0).host.set_paused(true);
        cluster.set_member(0, is_member);
        cluster.assign_all_shards(1);
        cluster.sleep_seconds(5.0).await;
        cluster.get_node(0).host.set_paused(false);
        let start_time = cluster.get_time();
        cluster.assert_lines(&index, 10).await;
        let duration = cluster.get_time() - start_time;
        assert!(duration < Duration::from_secs(7), "is_member {is_member}: {duration:?}");
    }
}
