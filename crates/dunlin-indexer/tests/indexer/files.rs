//! The life cycle of objects: leases, deletion, retention and sweeps.

use std::sync::Arc;

use dunlin_core::{ErrorKind, ShardId};
use dunlin_indexer::{IndexerConfig, verify_store};
use dunlin_protocol::*;

use crate::harness::*;

/// Writes `numbers` one line at a time, each into a segment of its own.
async fn write_segments(cluster: &Cluster, index: &Arc<IndexMetadata>, numbers: std::ops::Range<u32>) {
    for number in numbers {
        cluster.write_documents(index, &create_lines(number..number + 1)).await;
        cluster.get_view(&create_view_request(index, ViewRequirement::Acknowledged)).await;
    }
}

fn create_renewal(view: &ShardView) -> RenewLeaseRequest {
    let objects = get_full_list(view).iter().map(|entry| match entry.location {
        SegmentLocation::Committed { object, .. } => object,
        SegmentLocation::Fresh => panic!("a committed view lists {entry:?}"),
    });
    RenewLeaseRequest { shard: ShardId(1), objects: objects.collect() }
}

#[tokio::test(start_paused = true)]
async fn keeps_objects_for_a_renewed_lease_across_merges_and_moves() {
    let (cluster, index) = (Cluster::start(1, 2, create_short_config()).await, create_index(1, 1));
    write_segments(&cluster, &index, 0..3).await;
    let view = cluster.get_view(&create_view_request(&index, ViewRequirement::Committed)).await;
    let renewal = create_renewal(&view);
    write_segments(&cluster, &index, 3..30).await;
    for round in 0..6 {
        cluster.call_owner(ShardId(1), &renewal).await.unwrap();
        cluster.sleep_seconds(20.0).await;
        cluster.assign_shard(ShardId(1), round / 3);
        cluster.sleep_seconds(19.9).await;
        assert_eq!(cluster.read_documents(&index, get_full_list(&view)).await.unwrap().len(), 3);
    }
    cluster.sleep_seconds(60.0).await;
    assert_eq!(
        cluster.read_documents(&index, get_full_list(&view)).await.unwrap_err().kind,
        ErrorKind::NotFound
    );
    assert_eq!(cluster.call_node(1, &renewal).await.unwrap_err().kind, ErrorKind::SegmentUnavailable);
    cluster.assert_lines(&index, 30).await;
}

/// The owner pauses as it sends each kind of request, and wakes after its successor has committed.
#[tokio::test(start_paused = true)]
async fn owner_that_wakes_mid_commit_or_deletion_damages_nothing() {
    for (seed, (paused_method, prefix)) in (0..).zip([
        (Method::Put, "data-"),
        (Method::Put, "meta/shards/"),
        (Method::Delete, "data-"),
        (Method::Delete, "log-"),
    ]) {
        let (cluster, index) = (Cluster::start(seed, 2, create_short_config()).await, create_index(1, 1));
        write_segments(&cluster, &index, 0..30).await;
        let old_owner = cluster.get_node(0);
        let (host, mut has_paused) = (old_owner.host.clone(), false);
        old_owner.backend.set_rule(move |method, key| {
            let must_pause = method == paused_method
                && key.starts_with(prefix)
                && !std::mem::replace(&mut has_paused, true);
            must_pause.then(|| host.set_paused(true)).map(|()| Fault::Lose)
        });
        while !old_owner.host.is_paused() {
            cluster.sleep_seconds(0.1).await;
        }
        cluster.set_member(0, false);
        cluster.assign_all_shards(1);
        write_segments(&cluster, &index, 30..60).await;
        cluster.sleep_seconds(20.0).await;
        old_owner.host.set_paused(false);
        cluster.sleep_seconds(200.0).await;
        assert_eq!(cluster.assert_no_garbage().await.document_count, 60);
        cluster.assert_lines(&index, 60).await;
    }
}

#[tokio::test(start_paused = true)]
async fn sweeps_upload_whose_commit_never_landed() {
    let (cluster, index) = (Cluster::start(2, 1, create_short_config()).await, create_index(1, 1));
    // A commit that precedes the first segment uploads nothing, so losing its head would leave no garbage to sweep.
    let mut has_uploaded = false;
    cluster.get_node(0).backend.set_rule(move |method, key| {
        has_uploaded |= method == Method::Put && key.starts_with("data-");
        (has_uploaded && key.ends_with("/head")).then_some(Fault::Lose)
    });
    write_segments(&cluster, &index, 0..30).await;
    assert_ne!(cluster.verify_bucket().await.unreferenced_keys, Vec::<String>::new());
    cluster.restart_all_nodes().await;
    cluster.sleep_seconds(200.0).await;
    assert_eq!(cluster.assert_no_garbage().await.document_count, 30);
}

/// The deleted index takes a small part of a bundle, which therefore stays over half live.
#[tokio::test(start_paused = true)]
async fn removes_deleted_index_from_shared_bundle() {
    let cluster = Cluster::start(
        3,
        2,
        IndexerConfig { commit_interval: std::time::Duration::from_secs(10), ..create_short_config() },
    )
    .await;
    let indexes: Vec<_> = (1..=8).map(|uuid| create_index(uuid, 1)).collect();
    let lines = create_lines(0..10);
    futures::future::join_all(indexes.iter().map(|index| cluster.write_documents(index, &lines))).await;
    cluster.assign_shard(ShardId(1), 1);
    cluster.wait_until_served().await;
    let view = cluster.get_view(&create_view_request(&indexes[0], ViewRequirement::Committed)).await;
    cluster.change_index(ShardId(1), IndexChange::Delete(indexes[0].uuid)).await;
    cluster.sleep_seconds(10.0 + 30.0 + 10.0 + 44.0 + 10.0).await;
    assert_eq!(
        cluster.read_documents(&indexes[0], get_full_list(&view)).await.unwrap_err().kind,
        ErrorKind::NotFound
    );
    assert_eq!(cluster.assert_no_garbage().await.document_count, 70);
    cluster.assert_lines(&indexes[1], 10).await;
}

fn create_expiring_index(retention_seconds: u64) -> Arc<IndexMetadata> {
    Arc::new(IndexMetadata {
        retention_seconds: Some(retention_seconds),
        ..Arc::unwrap_or_clone(create_index(1, 1))
    })
}

#[tokio::test(start_paused = true)]
async fn retains_rows_from_the_later_of_timestamp_and_arrival() {
    let (cluster, index) = (Cluster::start(4, 1, create_short_config()).await, create_expiring_index(100));
    let now = cluster.environment.get_wall_time();
    let create_timed_put =
        |id, seconds| Write { timestamp: Some(now + seconds * SECOND), ..create_put(id, "{}") };
    cluster
        .write_documents(&index, &[create_timed_put("old", -86_400), create_timed_put("future", 700)])
        .await;
    for (seconds, expected_ids) in
        [(98.0, &["future", "old"][..]), (30.0, &["future"]), (660.0, &["future"]), (40.0, &[])]
    {
        cluster.sleep_seconds(seconds).await;
        assert_eq!(cluster.list_documents(&index).await.keys().collect::<Vec<_>>(), expected_ids);
    }
    cluster.sleep_seconds(60.0).await;
    assert_eq!(cluster.assert_no_garbage().await.segment_count, 0);
}

#[tokio::test(start_paused = true)]
async fn wrong_wall_clock_expires_nothing_early() {
    let (cluster, index) = (Cluster::start(5, 2, create_short_config()).await, create_expiring_index(1_000));
    let now = cluster.environment.get_wall_time();
    cluster.sleep_seconds(2.0).await;
    cluster.get_node(0).host.set_wall_offset(-86_400);
    cluster
        .write_document(
            &index,
            Write { timestamp: Some(now - 86_400 * SECOND), ..create_lines(0..1).remove(0) },
        )
        .await
        .unwrap();
    cluster.get_node(0).host.set_wall_offset(86_400);
    cluster.get_node(1).host.set_wall_offset(86_400);
    for number in 0..2 {
        cluster.assign_shard(ShardId(1), number);
        cluster.sleep_seconds(60.0).await;
        cluster.assert_lines(&index, 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn new_owner_with_slow_wall_clock_does_not_date_arrivals_by_an_old_head() {
    let (cluster, index) = (Cluster::start(5, 1, create_short_config()).await, create_expiring_index(1_000));
    cluster.sleep_seconds(2_000.0).await;
    let number = cluster.start_node().await;
    cluster.get_node(number).host.set_wall_offset(-86_400);
    // After the claim, the reads that would correct the node's estimate fail for a few seconds.
    let mut lost_read_count = None;
    cluster.get_node(number).backend.set_rule(move |method, key| match (method, &mut lost_read_count) {
        _ if !key.ends_with("/head") => None,
        (Method::Put, None) => lost_read_count.replace(0).and(None),
        (Method::Get, Some(count @ ..8)) => {
            *count += 1;
            Some(Fault::Lose)
        }
        _ => None,
    });
    cluster.kill_node(0);
    cluster.set_member(0, false);
    cluster.assign_shard(ShardId(1), number);
    let old_line = Write { timestamp: Some(0), ..create_lines(0..1).remove(0) };
    cluster.write_document(&index, old_line).await.unwrap();
    cluster.get_node(number).host.set_wall_offset(0);
    cluster.sleep_seconds(60.0).await;
    cluster.assert_lines(&index, 1).await;
}

#[tokio::test(start_paused = true)]
async fn idle_node_only_probes_and_sweeps() {
    let cluster = Cluster::start(6, 1, IndexerConfig::default()).await;
    for uuid in 0..20 {
        cluster.write_documents(&create_index(uuid, 1), &create_lines(0..2)).await;
    }
    cluster.sleep_seconds(60.0).await;
    cluster.get_node(0).backend.take_requests();
    cluster.sleep_seconds(600.0).await;
    let mut requests = cluster.get_node(0).backend.take_requests();
    // Each stripe of the log gets one upload probe every 10 s, which stores nothing.
    let probe_count =
        requests.extract_if(.., |(_, key)| key.starts_with("log-") && key.ends_with("/probe")).count();
    assert!(probe_count <= 120, "{probe_count}");
    assert!(!cluster.list_keys("log-").iter().any(|key| key.ends_with("/probe")));
    assert!(
        requests.iter().all(
            |(method, key)| *method == Method::List || (*method == Method::Get && key.ends_with("/head"))
        ),
        "{requests:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn names_corrupt_object() {
    let (cluster, index) = (Cluster::start(7, 1, IndexerConfig::default()).await, create_index(1, 1));
    cluster.write_document(&index, create_put("a", "{}")).await.unwrap();
    cluster.get_node(0).indexer.drain().await;
    let key = cluster.list_keys("data-").remove(0);
    let mut bytes = cluster.store.get_object(&key).await.unwrap().unwrap().bytes.to_vec();
    bytes[20] ^= 1;
    cluster.store.put_object(&key, vec![bytes.into()]).await.unwrap();
    let owner = cluster.restart_all_nodes().await;
    let get = GetRequest {
        shard: ShardId(1),
        documents: vec![(index.uuid, "a".into())],
        options: Default::default(),
    };
    for error in [
        verify_store(&cluster.store).await.unwrap().errors.remove(0),
        cluster.call_node(owner, &get).await.unwrap_err(),
    ] {
        assert!(error.kind == ErrorKind::Corrupt && error.message.contains(&key), "{error:?}");
    }
}

/// The old owner cannot see that it is sealed, and so does not know of the renewals at its successor.
#[tokio::test(start_paused = true)]
async fn deposed_owner_deletes_nothing() {
    let (cluster, index) = (Cluster::start(8, 2, create_short_config()).await, create_index(1, 1));
    write_segments(&cluster, &index, 0..3).await;
    let view = cluster.get_view(&create_view_request(&index, ViewRequirement::Committed)).await;
    write_segments(&cluster, &index, 3..30).await;
    cluster.sleep_seconds(5.0).await;
    let old_owner = cluster.get_node(0);
    old_owner.backend.set_rule(|method, _| (method != Method::Delete).then_some(Fault::Lose));
    cluster.freeze_cluster_state(0);
    cluster.set_member(0, false);
    cluster.assign_all_shards(1);
    for _ in 0..5 {
        cluster.call_owner(ShardId(1), &create_renewal(&view)).await.unwrap();
        cluster.sleep_seconds(30.0).await;
        assert_eq!(cluster.read_documents(&index, get_full_list(&view)).await.unwrap().len(), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn sweep_spares_upload_of_undecided_commit() {
    let config = IndexerConfig { max_merge_bytes: 16, ..create_short_config() };
    let (cluster, index) = (Cluster::start(9, 1, config).await, create_index(1, 1));
    let node = cluster.get_node(0);
    node.backend
        .set_rule(|method, key| (method == Method::Put && key.ends_with("/head")).then_some(Fault::Lose));
    write_segments(&cluster, &index, 0..3).await;
    cluster.sleep_seconds(100.0).await;
    node.backend.clear_rule();
    cluster.sleep_seconds(10.0).await;
    assert_eq!(cluster.verify_bucket().await.document_count, 3);
}

/// The owner acknowledges writes that depend on an expiry, and fails before it commits.
#[tokio::test(start_paused = true)]
async fn expired_rows_stay_expired_after_a_crash() {
    let (cluster, index) = (Cluster::start(10, 1, create_short_config()).await, create_expiring_index(20));
    cluster.write_documents(&index, &[create_put("a", "{}"), create_put("b", "{}")]).await;
    cluster.sleep_seconds(10.0).await;
    cluster
        .get_node(0)
        .backend
        .set_rule(|method, key| (method == Method::Put && key.ends_with("/head")).then_some(Fault::Lose));
    cluster.sleep_seconds(20.0).await;
    let outcomes =
        cluster.write_documents(&index, &[create_put("a", r#"{"n":1}"#), create_delete("b")]).await;
    let effects: Vec<_> = outcomes.into_iter().map(|outcome| outcome.unwrap().effect).collect();
    assert_eq!(effects, [WriteEffect::Created, WriteEffect::NotFound]);
    let longer_retention = IndexMetadata { version: 2, ..Arc::unwrap_or_clone(create_expiring_index(1_000)) };
    cluster.change_index(ShardId(1), IndexChange::Update(Arc::new(longer_retention))).await;
    cluster.restart_all_nodes().await;
    assert_eq!(
        cluster.list_documents(&index).await,
        Documents::from([("a".into(), (1, r#"{"n":1}"#.into()))])
    );
}

/// The node is paused for 200 s after its claim has been answered, and its wall clock is a day behind.
#[tokio::test(start_paused = true)]
async fn pause_before_the_first_clock_read_expires_nothing_early() {
    let config =
        IndexerConfig { commit_interval: std::time::Duration::from_secs(10), ..create_short_config() };
    let (cluster, index) = (Cluster::start(5, 1, config).await, create_expiring_index(100));
    // A recent head would tell the node the time before its claim.
    cluster.sleep_seconds(2_000.0).await;
    let number = cluster.start_node().await;
    let node = cluster.get_node(number);
    node.host.set_wall_offset(-86_400);
    let (host, mut step) = (node.host.clone(), 0);
    node.backend.set_rule(move |method, key| match (method, step) {
        _ if !key.ends_with("/head") => None,
        (Method::Put, 0) => {
            step = 1;
            None
        }
        (Method::Get, 1) => {
            step = 2;
            host.set_paused(true);
            Some(Fault::Lose)
        }
        _ => None,
    });
    cluster.kill_node(0);
    cluster.assign_shard(ShardId(1), number);
    cluster.sleep_seconds(200.0).await;
    assert!(node.host.is_paused());
    node.host.set_paused(false);
    let old_line = Write { timestamp: Some(0), ..create_lines(0..1).remove(0) };
    cluster.write_document(&index, old_line).await.unwrap();
    cluster.restart_all_nodes().await;
    cluster.sleep_seconds(90.0).await;
    cluster.assert_lines(&index, 1).await;
    cluster.sleep_seconds(30.0).await;
    cluster.assert_lines(&index, 0).await;
}

/// No ownership lasts as long as the wait for a deletion (44 s) or for a rewrite (30 s).
#[tokio::test(start_paused = true)]
async fn deletes_garbage_although_every_owner_crashes_early() {
    let cluster = Cluster::start(11, 1, create_short_config()).await;
    let (indexes, lines) = (Vec::from_iter((1..=8).map(|uuid| create_index(uuid, 1))), create_lines(0..10));
    futures::future::join_all(indexes.iter().map(|index| cluster.write_documents(index, &lines))).await;
    cluster.sleep_seconds(5.0).await;
    // The merges of the second half empty the bundle that commits the first.
    for numbers in [10..25, 25..40] {
        write_segments(&cluster, &indexes[1], numbers).await;
        cluster.get_view(&create_view_request(&indexes[1], ViewRequirement::Committed)).await;
    }
    let orphan_key = dunlin_store::layout::format_data_key(ShardId(1), dunlin_core::Epoch(1), 1_000_000);
    cluster.store.put_object(&orphan_key, vec!["orphan".into()]).await.unwrap();
    cluster.change_index(ShardId(1), IndexChange::Delete(indexes[0].uuid)).await;
    let view = cluster.get_view(&create_view_request(&indexes[2], ViewRequirement::Committed)).await;
    let report = cluster.verify_bucket().await;
    assert_ne!(report.pending_deletion_keys, Vec::<String>::new());
    for _ in 0..10 {
        cluster.restart_all_nodes().await;
        cluster.sleep_seconds(15.0).await;
    }
    let remaining_keys = cluster.list_keys("data-");
    assert!(
        report.pending_deletion_keys.iter().chain([&orphan_key]).all(|key| !remaining_keys.contains(key))
    );
    // The bundle that held the deleted index has been rewritten and deleted too.
    let error = cluster.read_documents(&indexes[2], get_full_list(&view)).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::NotFound);
    cluster.assert_lines(&indexes[2], 10).await;
}

/// Each owner crashes right after it has answered a renewal.
#[tokio::test(start_paused = true)]
async fn renewal_outlives_the_owner_that_answered_it() {
    let (cluster, index) = (Cluster::start(12, 1, create_short_config()).await, create_index(1, 1));
    write_segments(&cluster, &index, 0..3).await;
    let view = cluster.get_view(&create_view_request(&index, ViewRequirement::Committed)).await;
    write_segments(&cluster, &index, 3..30).await;
    for _ in 0..5 {
        cluster.call_owner(ShardId(1), &create_renewal(&view)).await.unwrap();
        let renewal_time = cluster.get_time();
        cluster.restart_all_nodes().await;
        cluster.environment.sleep_until(renewal_time + std::time::Duration::from_secs(39)).await;
        assert_eq!(cluster.read_documents(&index, get_full_list(&view)).await.unwrap().len(), 3);
    }
}

/// A replayed overwrite names its row only by timestamp and sequence number, so a refresh has to read segments.
#[tokio::test(start_paused = true)]
async fn corrupt_segment_fails_only_its_index_and_only_until_it_is_restored() {
    let config = IndexerConfig {
        max_merge_bytes: 16,
        commit_interval: std::time::Duration::from_secs(3_600),
        ..create_short_config()
    };
    let (cluster, index, neighbor) =
        (Cluster::start(13, 1, config).await, create_index(1, 1), create_index(2, 1));
    cluster.write_documents(&index, &[create_put("a", "{}"), create_put("b", "{}")]).await;
    cluster.sleep_seconds(2.0).await;
    // The overwrite is resolved while its row is buffered, and the commit ends before it.
    let committed_view = create_view_request(&index, ViewRequirement::Committed);
    let overwrite = create_put("a", r#"{"n":1}"#);
    let (outcome, _) =
        futures::join!(cluster.write_document(&index, overwrite), cluster.get_view(&committed_view));
    outcome.unwrap();
    let key = cluster.list_keys("data-").remove(0);
    let original = cluster.store.get_object(&key).await.unwrap().unwrap().bytes;
    cluster.store.put_object(&key, vec![vec![0; original.len()].into()]).await.unwrap();
    for number in 0..2 {
        let owner = cluster.restart_all_nodes().await;
        cluster.write_documents(&neighbor, &create_lines(number..number + 1)).await;
        assert_eq!(
            cluster.search_documents(&neighbor, ViewRequirement::Committed).await.1.len() as u32,
            number + 1
        );
        let error = cluster.get_node_view(owner, &committed_view).await.unwrap_err();
        assert!(error.kind == ErrorKind::Corrupt && error.message.contains(&key), "{error:?}");
    }
    cluster.store.put_object(&key, vec![original]).await.unwrap();
    let expected = Documents::from([("a".into(), (2, r#"{"n":1}"#.into())), ("b".into(), (1, "{}".into()))]);
    assert_eq!(cluster.search_documents(&index, ViewRequirement::Committed).await.1, expected);
    cluster.restart_all_nodes().await;
    assert_eq!(cluster.list_documents(&index).await, expected);
}

#[tokio::test(start_paused = true)]
async fn keeps_objects_through_a_pause_or_outage_longer_than_the_lease() {
    for is_pause in [true, false] {
        let (cluster, index) = (Cluster::start(1, 1, create_short_config()).await, create_index(1, 1));
        write_segments(&cluster, &index, 0..3).await;
        let view = cluster.get_view(&create_view_request(&index, ViewRequirement::Committed)).await;
        let (renewal, owner) = (create_renewal(&view), cluster.get_node(0));
        write_segments(&cluster, &index, 3..30).await;
        cluster.sleep_seconds(20.0).await;
        cluster.call_owner(ShardId(1), &renewal).await.unwrap();
        owner.host.set_paused(is_pause);
        owner.backend.set_rule(move |_, _| (!is_pause).then_some(Fault::Lose));
        cluster.sleep_seconds(100.0).await;
        owner.host.set_paused(false);
        owner.backend.set_rule(|_, _| None);
        cluster.sleep_seconds(20.0).await;
        cluster.call_owner(ShardId(1), &renewal).await.unwrap();
        assert_eq!(cluster.read_documents(&index, get_full_list(&view)).await.unwrap().len(), 3);
        cluster.sleep_seconds(200.0).await;
        assert_eq!(cluster.call_node(0, &renewal).await.unwrap_err().kind, ErrorKind::SegmentUnavailable);
    }
}
