//! Takeovers and releases, with the schedules of `journal/commits.md`.

use std::time::Duration;

use dunlin_core::{ErrorKind, ShardId};
use dunlin_indexer::IndexerConfig;
use dunlin_protocol::*;
use dunlin_store::layout::{self, ParsedKey};

use crate::harness::*;

/// The number of streams that have a seal marker in any stripe.
fn count_seals(cluster: &Cluster) -> usize {
    let keys = cluster.list_keys("log-");
    let streams = keys.iter().filter_map(|key| Some(key.strip_suffix("/sealed")?.split_once('/')?.1));
    streams.collect::<std::collections::BTreeSet<_>>().len()
}

#[tokio::test(start_paused = true)]
async fn takes_over_every_shard_within_four_seconds() {
    let mut durations = Vec::new();
    for seed in 0..30 {
        let cluster =
            Cluster::start(seed, 2, IndexerConfig { manifest_page_bytes: 256, ..Default::default() }).await;
        for number in 0..30 {
            cluster.write_documents(&create_index(1, 1), &create_lines(number..number + 1)).await;
            cluster.write_documents(&create_index(2, 2), &create_lines(number..number + 1)).await;
        }
        let start_time = cluster.get_time();
        cluster.kill_node(0);
        cluster.assign_all_shards(1);
        cluster.wait_until_served().await;
        durations.push(cluster.get_time() - start_time);
        cluster.assert_lines(&create_index(1, 1), 30).await;
        cluster.assert_lines(&create_index(2, 2), 30).await;
    }
    durations.sort();
    println!("simulated takeover times: {durations:?}");
    assert!(durations[15] < Duration::from_millis(2_500) && durations[29] < Duration::from_secs(4));
}

#[tokio::test(start_paused = true)]
async fn moves_shard_under_load_without_fencing() {
    let (cluster, index) = (Cluster::start(1, 2, IndexerConfig::default()).await, create_index(1, 1));
    let write_lines = async {
        for number in 0..100 {
            cluster.write_documents(&index, &create_lines(number..number + 1)).await;
        }
    };
    let move_shard = async {
        for move_number in 1..12 {
            cluster.sleep_seconds(2.0).await;
            let start_time = cluster.get_time();
            cluster.assign_shard(ShardId(1), move_number % 2);
            cluster.wait_until_served().await;
            println!("simulated move time: {:?}", cluster.get_time() - start_time);
        }
    };
    futures::join!(write_lines, move_shard);
    cluster.assert_lines(&index, 100).await;
    assert_eq!(count_seals(&cluster), 0);
}

/// The owner has deleted its committed slots before it pauses.
#[tokio::test(start_paused = true)]
async fn paused_owner_acknowledges_and_reveals_nothing() {
    check_paused_owner(ViewRequirement::Acknowledged).await;
    check_paused_owner(ViewRequirement::Recent).await;
}

/// The old owner resumes as soon as a view with `requirement` would be wrong: after the successor's first
/// acknowledgement, or for `Recent` after its first view.
async fn check_paused_owner(requirement: ViewRequirement) {
    let (cluster, index) = (Cluster::start(2, 2, create_short_config()).await, create_index(1, 1));
    for number in 0..40 {
        cluster.write_documents(&index, &create_lines(number..number + 1)).await;
    }
    cluster.sleep_seconds(30.0).await;
    assert_eq!(cluster.list_keys("log-").len(), 1);
    cluster.get_node(0).host.set_paused(true);
    let stale_batch = cluster.create_batch(&index, &[create_put("stale", "{}")]);
    let get = GetRequest {
        shard: ShardId(1),
        documents: vec![(index.uuid, "a".into())],
        options: Default::default(),
    };
    let view_request = create_view_request(&index, requirement);
    let take_over = async {
        cluster.set_member(0, false);
        cluster.assign_all_shards(1);
        cluster.write_documents(&index, &create_lines(40..41)).await;
        if requirement == ViewRequirement::Recent {
            cluster.get_view(&view_request).await;
        }
        cluster.get_node(0).host.set_paused(false);
    };
    let (write, get, view, ()) = futures::join!(
        cluster.call_node(0, &stale_batch),
        cluster.call_node(0, &get),
        cluster.get_node_view(0, &view_request),
        take_over
    );
    assert!(write.is_err() && get.is_err() && view.is_err(), "{write:?} {get:?} {view:?}");
    cluster.sleep_seconds(5.0).await;
    cluster.assert_lines(&index, 41).await;
}

/// The old owner can neither see the seal nor learn of the assignment, so only its lease stops it.
#[tokio::test(start_paused = true)]
async fn successor_waits_for_the_lease_of_an_isolated_owner() {
    for seed in 0..10 {
        let (cluster, index) = (Cluster::start(seed, 2, create_short_config()).await, create_index(1, 1));
        cluster.write_documents(&index, &create_lines(0..1)).await;
        cluster.get_node(1).backend.replace_bucket(cluster.bucket.clone());
        cluster.get_node(0).backend.set_rule(|_, _| Some(Fault::Lose));
        cluster.set_member(0, false);
        cluster.assign_all_shards(1);
        let request = create_view_request(&index, ViewRequirement::Recent);
        cluster.get_view(&request).await;
        assert!(cluster.get_node_view(0, &request).await.is_err());
    }
}

/// A successor acknowledges writes while the old owner's ownership lease still runs.
#[tokio::test(start_paused = true)]
async fn isolated_owner_serves_no_view_that_must_include_a_write_of_its_successor() {
    for (seed, requirement) in
        (0..20).zip([ViewRequirement::Acknowledged, ViewRequirement::Recent].repeat(10))
    {
        let (cluster, index) = (Cluster::start(seed, 2, create_short_config()).await, create_index(1, 1));
        cluster.write_documents(&index, &create_lines(0..1)).await;
        cluster.get_node(1).backend.replace_bucket(cluster.bucket.clone());
        cluster.get_node(0).backend.set_rule(|_, _| Some(Fault::Lose));
        cluster.freeze_cluster_state(0);
        cluster.set_member(0, false);
        cluster.assign_all_shards(1);
        let mut batch = cluster.create_batch(&index, &create_lines(1..2));
        batch.wait_until_visible = requirement == ViewRequirement::Recent;
        cluster.send_batch(&batch).await;
        let view = cluster.get_node_view(0, &create_view_request(&index, requirement)).await;
        assert!(view.is_err(), "{requirement:?}: {view:?}");
    }
}

/// The successor cannot reach the owner, whose release times out and takes effect at any point of the takeover.
#[tokio::test(start_paused = true)]
async fn late_release_loses_nothing() {
    // A release begins only after a commit in progress. Until then the owner may still accept the batch.
    let cases = (20..90).step_by(2).flat_map(|delay_tenths| [(delay_tenths, false), (delay_tenths, true)]);
    for (delay_tenths, has_timed_commits) in cases {
        let config = IndexerConfig {
            release_timeout: Duration::from_secs(2),
            commit_interval: Duration::from_secs(if has_timed_commits { 10 } else { 1_000_000 }),
            ..Default::default()
        };
        let (cluster, index) = (Cluster::start(delay_tenths, 2, config).await, create_index(1, 1));
        cluster.write_documents(&index, &create_lines(0..1)).await;
        let delay = Duration::from_millis(delay_tenths * 100);
        cluster.get_node(0).backend.set_rule(move |method, key| {
            (method == Method::Put && key.ends_with("/head")).then_some(Fault::ApplyLate(delay))
        });
        cluster.isolate_nodes(0, 1);
        cluster.assign_shard(ShardId(1), 1);
        let batch = cluster.create_batch(&index, &create_lines(1..2));
        let retry_at_old_owner = async {
            for _ in 0..100 {
                cluster.sleep_seconds(0.1).await;
                let result = cluster.call_node(0, &batch).await;
                assert!(has_timed_commits || result.unwrap_err().kind == ErrorKind::NotOwner);
            }
        };
        futures::join!(cluster.send_batch(&batch), retry_at_old_owner);
        cluster.restart_all_nodes().await;
        cluster.assert_lines(&index, 2).await;
    }
}

/// Node 2 fences node 0, but node 1 swaps the head first. Node 2 must then fence node 1 too.
#[tokio::test(start_paused = true)]
async fn delayed_successor_fences_the_owner_that_overtook_it() {
    let (cluster, index) = (Cluster::start(3, 3, IndexerConfig::default()).await, create_index(1, 1));
    cluster.write_documents(&index, &create_lines(0..1)).await;
    let late_node = cluster.get_node(2);
    late_node
        .backend
        .set_rule(|method, key| (method == Method::Put && key.ends_with("/head")).then_some(Fault::Lose));
    cluster.kill_node(0);
    cluster.assign_shard(ShardId(1), 2);
    cluster.sleep_seconds(4.0).await;
    cluster.assign_shard(ShardId(1), 1);
    cluster.write_documents(&index, &create_lines(1..2)).await;
    cluster.get_node(1).host.set_paused(true);
    cluster.set_member(1, false);
    cluster.assign_shard(ShardId(1), 2);
    late_node.backend.clear_rule();
    cluster.assert_lines(&index, 2).await;
    assert_eq!(count_seals(&cluster), 2);
}

#[tokio::test(start_paused = true)]
async fn replays_a_chain_of_owners_that_never_committed() {
    let (cluster, index) = (Cluster::start(4, 1, create_short_config()).await, create_index(1, 1));
    for number in 0..4 {
        let node = cluster.get_node(number as usize);
        node.backend.set_rule(|method, key| {
            (method == Method::Put && key.starts_with("data-")).then_some(Fault::Lose)
        });
        cluster.write_documents(&index, &create_lines(number..number + 1)).await;
        cluster.restart_all_nodes().await;
    }
    cluster.assert_lines(&index, 4).await;
}

#[tokio::test(start_paused = true)]
async fn keeps_sealed_stream_until_every_shard_has_left_it() {
    let (cluster, index) = (Cluster::start(5, 2, create_short_config()).await, create_index(1, 1));
    cluster.get_node(0).backend.set_rule(|_, key| key.starts_with("data-").then_some(Fault::Lose));
    cluster.write_documents(&index, &create_lines(0..3)).await;
    cluster.kill_node(0);
    cluster.assign_shard(ShardId(0), 1);
    cluster.sleep_seconds(200.0).await;
    cluster.assign_all_shards(1);
    cluster.assert_lines(&index, 3).await;
    cluster.sleep_seconds(100.0).await;
    cluster.assert_no_garbage().await;
}

/// Node 0 owns shard 1, and has logged one line in the returned stream.
async fn start_with_one_line(index: &std::sync::Arc<IndexMetadata>) -> (Cluster, dunlin_core::StreamId) {
    let cluster = Cluster::start(3, 2, IndexerConfig::default()).await;
    cluster.write_documents(index, &create_lines(0..1)).await;
    let key = cluster.list_keys("log-").remove(0);
    let Some(ParsedKey::Slot { stream, .. }) = layout::parse_key(&key) else { panic!("{key} is not a slot") };
    (cluster, stream)
}

/// An earlier successor crashed between the two markers. One ends the live owner's stream, so it cannot release.
#[tokio::test(start_paused = true)]
async fn successor_awaits_no_release_from_an_owner_with_one_seal_marker() {
    for stripe in 0..layout::STRIPE_COUNT {
        let index = create_index(1, 1);
        let (cluster, stream) = start_with_one_line(&index).await;
        cluster.get_node(0).backend.set_rule(|method, _| (method == Method::Put).then_some(Fault::Lose));
        cluster.store.put_object(&layout::format_seal_key(stream, stripe), vec!["x".into()]).await.unwrap();
        cluster.sleep_seconds(2.0).await;
        let start_time = cluster.get_time();
        cluster.assign_all_shards(1);
        cluster.assert_lines(&index, 1).await;
        let duration = cluster.get_time() - start_time;
        assert!(duration < Duration::from_secs(10), "stripe {stripe}: the takeover took {duration:?}");
    }
}

/// The owner's commit fails, which ends its stream. It can take no shard over, which would seal that stream.
#[tokio::test(start_paused = true)]
async fn successor_awaits_no_release_from_an_owner_that_has_ended_its_stream() {
    check_takeover_of_ended_stream(false).await;
}

#[tokio::test(start_paused = true)]
async fn end_of_the_next_stream_cancels_no_seal() {
    check_takeover_of_ended_stream(true).await;
}

/// With `ends_next_stream`, the owner's next stream ends while it still retries the seal markers of the first.
async fn check_takeover_of_ended_stream(ends_next_stream: bool) {
    let index = create_index(1, 1);
    let (cluster, stream) = start_with_one_line(&index).await;
    cluster.get_node(0).backend.set_rule(move |method, key| {
        let is_marker =
            layout::list_stripes(stream).any(|stripe| key == layout::format_seal_key(stream, stripe));
        (ends_next_stream && method == Method::Put && is_marker).then_some(Fault::Lose)
    });
    let mut heads = Vec::new();
    for key in cluster.list_keys("meta/shards/").into_iter().filter(|key| key.ends_with("/head")) {
        let head = cluster.store.get_object(&key).await.unwrap().unwrap().bytes;
        cluster.store.put_object(&key, vec!["x".into()]).await.unwrap();
        heads.push((key, head));
    }
    cluster.sleep_seconds(15.0).await;
    cluster.assign_all_shards(1);
    if ends_next_stream {
        for listing in dunlin_log::list_streams(&cluster.store).await.unwrap() {
            if listing.stream != stream {
                dunlin_log::put_seal_markers(&cluster.store, listing.stream).await.unwrap();
            }
        }
    }
    cluster.sleep_seconds(2.0).await;
    cluster.get_node(0).backend.set_rule(|_, _| None);
    for (key, head) in heads {
        cluster.store.put_object(&key, vec![head]).await.unwrap();
    }
    let start_time = cluster.get_time();
    cluster.assert_lines(&index, 1).await;
    let duration = cluster.get_time() - start_time;
    assert!(duration < Duration::from_secs(10), "the takeover took {duration:?}");
}

/// The owner cannot commit, so the head names only the replaced stream when the new one is sealed.
#[tokio::test(start_paused = true)]
async fn successor_awaits_no_release_from_an_owner_that_was_sealed_while_replacing_its_stream() {
    let index = create_index(1, 1);
    let (cluster, stream) = start_with_one_line(&index).await;
    let stall_prefixes = |prefixes: Vec<String>| {
        cluster.get_node(0).backend.set_rule(move |_, key| {
            let is_stalled = prefixes.iter().any(|prefix| key.starts_with(prefix));
            is_stalled.then_some(Fault::Delay(Duration::from_secs(600)))
        })
    };
    stall_prefixes(vec!["data-".to_owned(), layout::format_stripe_prefix(stream, 0)]);
    cluster.write_documents(&index, &create_lines(1..2)).await;
    cluster.sleep_seconds(5.0).await;
    stall_prefixes(vec!["data-".to_owned()]);
    let listings = dunlin_log::list_streams(&cluster.store).await.unwrap();
    let replacement = listings.iter().find(|listing| listing.stream != stream).unwrap().stream;
    cluster.assign_all_shards(1);
    dunlin_log::put_seal_markers(&cluster.store, replacement).await.unwrap();
    let start_time = cluster.get_time();
    cluster.assert_lines(&index, 2).await;
    let duration = cluster.get_time() - start_time;
    assert!(duration < Duration::from_secs(10), "the takeover took {duration:?}");
}

/// The owner's uploads are too slow for an offer, so the successor polls the head and the seal markers.
#[tokio::test(start_paused = true)]
async fn slow_log_prefix_does_not_delay_the_claim_of_a_released_shard() {
    for stripe in 0..layout::STRIPE_COUNT {
        let index = create_index(1, 1);
        let (cluster, stream) = start_with_one_line(&index).await;
        let delays = [("data-".to_owned(), 2), (layout::format_stripe_prefix(stream, stripe), 20)];
        for (node_index, (prefix, seconds)) in delays.into_iter().enumerate() {
            cluster.get_node(node_index).backend.set_rule(move |_, key| {
                key.starts_with(&prefix).then_some(Fault::Delay(Duration::from_secs(seconds)))
            });
        }
        let start_time = cluster.get_time();
        cluster.assign_shard(ShardId(1), 1);
        cluster.assert_lines(&index, 1).await;
        let duration = cluster.get_time() - start_time;
        assert!(duration < Duration::from_secs(8), "stripe {stripe}: the move took {duration:?}");
        assert_eq!(count_seals(&cluster), 0);
    }
}

/// A slow release gets the whole stream sealed, and the old owner takes its other shards again.
#[tokio::test(start_paused = true)]
async fn sealed_node_retakes_its_other_shards() {
    let cluster = Cluster::start(6, 2, create_short_config()).await;
    let indexes = [create_index(1, 1), create_index(2, 2)];
    cluster.get_node(0).backend.set_rule(|_, key| key.starts_with("data-").then_some(Fault::Lose));
    for index in &indexes {
        cluster.write_documents(index, &create_lines(0..2)).await;
    }
    cluster.assign_shard(ShardId(1), 1);
    for index in &indexes {
        cluster.write_documents(index, &create_lines(2..4)).await;
        cluster.assert_lines(index, 4).await;
    }
    assert_eq!(count_seals(&cluster), 1);
}

#[tokio::test(start_paused = true)]
async fn drained_node_leaves_no_log() {
    let (cluster, index) = (Cluster::start(7, 1, IndexerConfig::default()).await, create_index(1, 1));
    cluster.write_documents(&index, &create_lines(0..5)).await;
    cluster.get_node(0).indexer.drain().await;
    assert_eq!(cluster.assert_no_garbage().await.document_count, 5);
    cluster.restart_all_nodes().await;
    cluster.assert_lines(&index, 5).await;
}

/// The successor's claim is late, so it races with the old owner's own release, or with a third node's takeover.
#[tokio::test(start_paused = true)]
async fn late_claim_of_an_offer_loses_nothing() {
    for delay_tenths in (0..40).step_by(2) {
        let (cluster, index) =
            (Cluster::start(delay_tenths, 3, create_short_config()).await, create_index(1, 1));
        cluster.write_documents(&index, &create_lines(0..1)).await;
        let delay = Duration::from_millis(delay_tenths * 100);
        cluster.get_node(1).backend.set_rule(move |method, key| {
            (method == Method::Put && key.ends_with("/head")).then_some(Fault::ApplyLate(delay))
        });
        cluster.assign_shard(ShardId(1), 1);
        cluster.sleep_seconds(0.7).await;
        if delay_tenths % 4 == 0 {
            cluster.kill_node(0);
        }
        cluster.kill_node(1);
        cluster.assign_shard(ShardId(1), 2);
        cluster.write_documents(&index, &create_lines(1..2)).await;
        cluster.sleep_seconds(4.0).await;
        cluster.restart_all_nodes().await;
        cluster.assert_lines(&index, 2).await;
    }
}

/// A commit takes the deduplication state as it is, with batches that the log has not confirmed.
#[tokio::test(start_paused = true)]
async fn commit_does_not_remember_a_batch_that_was_lost() {
    let (cluster, index) = (Cluster::start(8, 1, create_short_config()).await, create_index(1, 1));
    cluster.write_documents(&index, &create_lines(0..1)).await;
    let node = cluster.get_node(0);
    node.backend
        .set_rule(|method, key| (method == Method::Put && key.starts_with("log-")).then_some(Fault::Lose));
    let batch = cluster.create_batch(&index, &create_lines(1..2));
    assert_eq!(cluster.call_node(0, &batch).await.unwrap_err().kind, ErrorKind::OutcomeUnknown);
    cluster.restart_all_nodes().await;
    cluster.send_batch(&batch).await;
    cluster.assert_lines(&index, 2).await;
}

#[tokio::test(start_paused = true)]
async fn parks_requests_during_a_move() {
    let (cluster, index) = (Cluster::start(9, 2, IndexerConfig::default()).await, create_index(1, 1));
    cluster.assign_shard(ShardId(1), 1);
    let (batch, request) = (
        cluster.create_batch(&index, &create_lines(0..1)),
        create_view_request(&index, ViewRequirement::Recent),
    );
    futures::try_join!(cluster.call_node(1, &batch), cluster.get_node_view(1, &request)).unwrap();
}

/// Node 1 reads the head and starts to seal the slow owner. Before the seal is stored, the owner finishes its
/// release and deletes the log objects that the old head needs.
#[tokio::test(start_paused = true)]
async fn replay_from_outdated_head_loses_nothing_and_reports_no_corruption() {
    for seed in 0..20 {
        let config =
            IndexerConfig { commit_interval: Duration::from_secs(1_000_000), ..create_short_config() };
        let (cluster, index) = (Cluster::start(seed, 2, config).await, create_index(1, 1));
        let (owner, successor) = (cluster.get_node(0), cluster.get_node(1));
        owner.backend.set_rule(|method, key| {
            (method == Method::Put && key.starts_with("data-")).then_some(Fault::Lose)
        });
        let is_seal_write = |method, key: &str| method == Method::Put && key.ends_with("/sealed");
        // A successor that could read the released head would not seal the stream.
        let mut is_sealing = false;
        successor.backend.set_rule(move |method, key| {
            is_sealing |= is_seal_write(method, key);
            (is_seal_write(method, key) || is_sealing && key.ends_with("/head")).then_some(Fault::Lose)
        });
        for number in 0..5 {
            cluster.write_documents(&index, &create_lines(number..number + 1)).await;
        }
        let first_slot_key = cluster.list_keys("log-").remove(0);
        cluster.assign_shard(ShardId(1), 1);
        let has_sent_seal =
            || successor.backend.take_requests().iter().any(|(method, key)| is_seal_write(*method, key));
        wait_until(&cluster, has_sent_seal).await;
        owner.backend.clear_rule();
        wait_until(&cluster, || cluster.list_keys(&first_slot_key).is_empty()).await;
        successor.backend.set_rule(|_, key| key.ends_with("/head").then_some(Fault::Lose));
        wait_until(&cluster, || count_seals(&cluster) == 1).await;
        successor.backend.clear_rule();
        cluster.assert_lines(&index, 5).await;
        assert_eq!((count_seals(&cluster), successor.get_metric("background_errors_total")), (1, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn missing_log_object_of_current_head_blocks_takeover_until_restored() {
    let config = IndexerConfig { commit_interval: Duration::from_secs(1_000_000), ..create_short_config() };
    let (cluster, index) = (Cluster::start(10, 2, config).await, create_index(1, 1));
    cluster.write_documents(&index, &create_lines(0..1)).await;
    cluster.sleep_seconds(5.0).await;
    let (keys, mut objects) = (cluster.list_keys("log-"), Vec::new());
    for key in &keys {
        objects.push(cluster.store.get_object(key).await.unwrap().unwrap().bytes);
    }
    cluster.write_documents(&index, &create_lines(1..2)).await;
    cluster.kill_node(0);
    cluster.store.delete_objects(&keys).await.unwrap();
    cluster.assign_all_shards(1);
    cluster.sleep_seconds(20.0).await;
    let request = create_view_request(&index, ViewRequirement::Recent);
    assert_eq!(cluster.get_node_view(1, &request).await.unwrap_err().kind, ErrorKind::NotOwner);
    assert!(cluster.get_node(1).get_metric("background_errors_total") > 0);
    for (key, bytes) in keys.iter().zip(objects) {
        cluster.store.put_object(key, vec![bytes]).await.unwrap();
    }
    crate::missing_objects::delete_loss_markers(&cluster).await;
    cluster.assert_lines(&index, 2).await;
}

async fn wait_until(cluster: &Cluster, condition: impl Fn() -> bool) {
    let deadline = cluster.get_time() + Duration::from_secs(60);
    while !condition() {
        assert!(cluster.get_time() < deadline, "the condition is false after 60 s");
        cluster.sleep_seconds(0.05).await;
    }
}
