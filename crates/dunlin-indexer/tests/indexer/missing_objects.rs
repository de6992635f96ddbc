//! A missing object gives an error that names it, and restoring it brings the data back.

use std::time::Duration;

use dunlin_core::{ErrorKind, ShardId};
use dunlin_indexer::verify_store;
use dunlin_protocol::*;
use dunlin_store::layout;

use crate::harness::*;

/// Kills node 0, deletes the head of `shard` and `other_keys`, and restores the head after a successor has failed for long
/// enough to have swept the log. The other shards are assigned `claim_delay_seconds` after the catalog's.
async fn check_lost_head(cluster: &Cluster, shard: ShardId, other_keys: &[String], claim_delay_seconds: f64) {
    cluster.kill_node(0);
    cluster.sleep_seconds(2.0).await;
    let key = layout::format_head_key(shard);
    let head = cluster.store.get_object(&key).await.unwrap().unwrap().bytes;
    cluster.store.delete_objects(&[other_keys, std::slice::from_ref(&key)].concat()).await.unwrap();
    let errors = verify_store(&cluster.store).await.unwrap().errors;
    assert!(matches!(&errors[..], [error] if error.message.starts_with(&key)), "{errors:?}");
    cluster.assign_shard(ShardId::CATALOG, 1);
    cluster.sleep_seconds(claim_delay_seconds).await;
    cluster.assign_all_shards(1);
    cluster.sleep_seconds(200.0).await;
    assert_eq!(cluster.store.get_object(&key).await.unwrap(), None);
    cluster.store.put_object(&key, vec![head]).await.unwrap();
    cluster.wait_until_served().await;
}

#[tokio::test(start_paused = true)]
async fn lost_head_keeps_data_that_is_only_in_the_log() {
    let (cluster, index) = (Cluster::start(1, 2, create_short_config()).await, create_index(1, 1));
    cluster.get_node(0).backend.set_rule(|_, key| key.starts_with("data-").then_some(Fault::Lose));
    cluster.write_documents(&index, &create_lines(0..3)).await;
    assert_eq!(cluster.list_keys("data-"), [""; 0]);
    check_lost_head(&cluster, ShardId(1), &[], 0.0).await;
    cluster.assert_lines(&index, 3).await;
}

#[tokio::test(start_paused = true)]
async fn log_shows_a_shard_without_head_and_claim_marker_unless_it_is_discarded() {
    for is_discarded in [false, true] {
        let (cluster, index) = (Cluster::start(1, 2, create_short_config()).await, create_index(1, 1));
        cluster.get_node(0).backend.set_rule(|_, key| key.starts_with("data-").then_some(Fault::Lose));
        cluster.write_documents(&index, &create_lines(0..3)).await;
        let marker_key = layout::format_claim_key(ShardId(1));
        if is_discarded {
            cluster.kill_node(0);
            cluster.store.delete_objects(&[layout::format_head_key(ShardId(1))]).await.unwrap();
            cluster.store.put_object(&marker_key, vec!["discard\n".into()]).await.unwrap();
            cluster.assign_all_shards(1);
            cluster.write_documents(&index, &create_lines(0..1)).await;
        } else {
            check_lost_head(&cluster, ShardId(1), &[marker_key], 0.0).await;
        }
        cluster.assert_lines(&index, if is_discarded { 1 } else { 3 }).await;
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_log_prefix_blocks_a_shard_without_head_unless_the_leader_has_added_it() {
    for (is_added, prefix) in [(false, "log-0"), (true, "log-0"), (false, "data-0"), (true, "data-0")] {
        let (cluster, shard) = (Cluster::start(1, 2, create_short_config()).await, ShardId(1));
        cluster.sleep_seconds(3.0).await;
        cluster.kill_node(0);
        let keys = [layout::format_head_key(shard), layout::format_claim_key(shard)];
        cluster.store.delete_objects(&keys).await.unwrap();
        let delay = std::time::Duration::from_secs(600);
        cluster
            .get_node(1)
            .backend
            .set_rule(move |_, key| key.starts_with(prefix).then_some(Fault::Delay(delay)));
        cluster.change_state(|state| state.first_added_shard = Some(ShardId(if is_added { 1 } else { 2 })));
        cluster.assign_shard(shard, 1);
        cluster.sleep_seconds(30.0).await;
        assert_eq!(cluster.store.get_object(&keys[0]).await.unwrap().is_some(), is_added);
    }
}

#[tokio::test(start_paused = true)]
async fn lost_head_is_detected_in_a_bucket_without_claim_markers() {
    for (shard, is_committed, claim_delay_seconds) in [
        (ShardId(1), true, 0.0),
        (ShardId(1), false, 0.0),
        (ShardId(1), false, 100.0),
        (ShardId::CATALOG, true, 0.0),
        (ShardId::CATALOG, false, 0.0),
    ] {
        let (cluster, index) = (Cluster::start(2, 2, create_short_config()).await, create_index(1, 1));
        let must_fail = move |key: &str| !is_committed && key.starts_with("data-");
        cluster.get_node(0).backend.set_rule(move |_, key| must_fail(key).then_some(Fault::Lose));
        cluster.write_documents(&index, &create_lines(0..3)).await;
        cluster.sleep_seconds(10.0).await;
        check_lost_head(&cluster, shard, &cluster.list_keys(layout::CLAIMS_PREFIX), claim_delay_seconds)
            .await;
        cluster.assert_lines(&index, 3).await;
        // The claim of an existing head writes its marker in the background.
        cluster.sleep_seconds(3.0).await;
        assert_eq!(cluster.list_keys(layout::CLAIMS_PREFIX).len(), usize::from(SHARD_COUNT));
    }
}

#[tokio::test(start_paused = true)]
async fn missing_or_truncated_segment_fails_only_the_gets_of_its_index() {
    for is_truncated in [false, true] {
        let cluster = Cluster::start(3, 1, create_short_config()).await;
        let (damaged_index, intact_index) = (create_index(1, 1), create_index(2, 1));
        cluster.write_document(&damaged_index, create_put("a", "{}")).await.unwrap();
        cluster.get_view(&create_view_request(&damaged_index, ViewRequirement::Committed)).await;
        let key = cluster.list_keys("data-").remove(0);
        match is_truncated {
            true => cluster.store.put_object(&key, Vec::new()).await.unwrap(),
            false => cluster.store.delete_objects(std::slice::from_ref(&key)).await.unwrap(),
        }
        cluster.restart_all_nodes().await;
        cluster.write_document(&intact_index, create_put("a", "{}")).await.unwrap();
        let documents = [&intact_index, &damaged_index].map(|index| (index.uuid, "a".to_owned())).into();
        let request = GetRequest { shard: ShardId(1), documents, options: Default::default() };
        let documents = cluster.call_owner(request.shard, &request).await.unwrap().documents;
        let [Ok(Some(_)), Err(error)] = &documents[..] else { panic!("{documents:?}") };
        assert!(error.kind == ErrorKind::Corrupt && error.message.contains(&key), "{error:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_segment_fails_only_the_writes_that_need_it() {
    for is_missing in [false, true] {
        let (cluster, index) = (Cluster::start(3, 1, create_short_config()).await, create_index(1, 1));
        cluster.write_document(&index, create_put("a", "{}")).await.unwrap();
        cluster.get_view(&create_view_request(&index, ViewRequirement::Committed)).await;
        let key = cluster.list_keys("data-").remove(0);
        let original = cluster.store.get_object(&key).await.unwrap().unwrap().bytes;
        match is_missing {
            true => cluster.store.delete_objects(std::slice::from_ref(&key)).await.unwrap(),
            false => cluster.store.put_object(&key, vec![vec![0; original.len()].into()]).await.unwrap(),
        }
        cluster.restart_all_nodes().await;
        let update = create_update("a", r#"{"n":1}"#);
        let writes =
            [create_put("", "{}"), create_put("a", "{}"), update, create_delete("a"), create_put("", "{}")];
        for is_dry_run in [true, false] {
            let batch = dunlin_protocol::WriteBatch { is_dry_run, ..cluster.create_batch(&index, &writes) };
            let error = cluster.call_owner(batch.shard, &batch).await.unwrap_err();
            assert!(error.kind == ErrorKind::Corrupt && error.message.contains(&key), "{error:?}");
        }
        let outcomes = cluster.write_documents(&index, &[create_put("", "{}"), create_put("", "{}")]).await;
        assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
        cluster.store.put_object(&key, vec![original]).await.unwrap();
        assert_eq!(cluster.write_document(&index, create_put("a", "{}")).await.unwrap().version, 2);
        cluster.restart_all_nodes().await;
        assert_eq!(cluster.list_documents(&index).await.len(), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn lost_log_blocks_its_shards_until_it_is_restored_or_given_up() {
    for (committed_count, is_restored) in [(0, true), (3, true), (3, false)] {
        let (cluster, index) = (Cluster::start(4, 2, create_short_config()).await, create_index(1, 1));
        if committed_count > 0 {
            cluster.write_documents(&index, &create_lines(0..committed_count)).await;
            cluster.sleep_seconds(30.0).await;
        }
        cluster.get_node(0).backend.set_rule(|_, key| key.ends_with("/head").then_some(Fault::Lose));
        cluster.write_documents(&index, &create_lines(committed_count..6)).await;
        cluster.kill_node(0);
        cluster.sleep_seconds(2.0).await;
        let (keys, mut contents) = (cluster.list_keys("log-"), Vec::new());
        for key in &keys {
            contents.push(cluster.store.get_object(key).await.unwrap().unwrap().bytes);
        }
        cluster.store.delete_objects(&keys).await.unwrap();
        cluster.assign_all_shards(1);
        cluster.sleep_seconds(200.0).await;
        assert!(cluster.call_node(1, &ShardStatusRequest { indexes: Vec::new() }).await.unwrap().is_empty());
        let (_, errors) = dunlin_indexer::verify_logs(&cluster.environment, &cluster.store).await.unwrap();
        let [error] = &errors[..] else { panic!("{errors:?}") };
        if is_restored {
            for (key, content) in keys.iter().zip(contents) {
                cluster.store.put_if_absent(key, vec![content]).await.unwrap();
                cluster.sleep_seconds(20.0).await;
            }
        } else {
            let fence_key = error.message.split(['[', ']']).nth(1).unwrap();
            cluster.store.put_object(fence_key, vec!["fence".into()]).await.unwrap();
        }
        delete_loss_markers(&cluster).await;
        cluster.assert_lines(&index, if is_restored { 6 } else { committed_count }).await;
    }
}

pub async fn delete_loss_markers(cluster: &Cluster) {
    let mut keys = cluster.list_keys("log-");
    keys.retain(|key| key.ends_with("/incomplete"));
    cluster.store.delete_objects(&keys).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn takeover_waits_for_newest_slots_after_an_older_one_was_found_missing() {
    let (cluster, index) = (Cluster::start(4, 2, create_short_config()).await, create_index(1, 1));
    cluster.get_node(0).backend.set_rule(|_, key| key.ends_with("/head").then_some(Fault::Lose));
    let mut missing_keys = Vec::new();
    for number in 0..3 {
        let earlier_keys = cluster.list_keys("log-");
        cluster.write_documents(&index, &create_lines(number..number + 1)).await;
        cluster.sleep_seconds(1.5).await;
        let keys = cluster.list_keys("log-").into_iter();
        missing_keys.extend(keys.filter(|key| number != 1 && !earlier_keys.contains(key)));
    }
    cluster.kill_node(0);
    let mut contents = Vec::new();
    for key in &missing_keys {
        contents.push(cluster.store.get_object(key).await.unwrap().unwrap().bytes);
    }
    cluster.store.delete_objects(&missing_keys).await.unwrap();
    cluster.assign_all_shards(1);
    for (key, content) in missing_keys.iter().zip(contents) {
        cluster.sleep_seconds(40.0).await;
        cluster.store.put_object(key, vec![content]).await.unwrap();
    }
    delete_loss_markers(&cluster).await;
    cluster.assert_lines(&index, 3).await;
}

/// While a commit uploads its checkpoint, searches build segments beyond its sequence number, which it then includes.
#[tokio::test(start_paused = true)]
async fn keeps_new_writes_after_giving_up_a_log_whose_records_are_partly_committed() {
    let config = dunlin_indexer::IndexerConfig { min_checkpoint_index_count: 1, ..create_short_config() };
    let (cluster, index) = (Cluster::start(5, 1, config).await, create_index(1, 1));
    let delay = std::time::Duration::from_millis(800);
    cluster
        .get_node(0)
        .backend
        .set_rule(move |_, key| key.starts_with("data-").then_some(Fault::Delay(delay)));
    for _ in 0..20 {
        cluster.write_documents(&create_index(2, 1), &create_lines(0..1)).await;
        cluster.write_documents(&index, &create_lines(0..10)).await;
        cluster.list_documents(&index).await;
    }
    cluster.kill_node(0);
    cluster.sleep_seconds(2.0).await;
    cluster.store.delete_objects(&cluster.list_keys("log-")).await.unwrap();
    let (_, errors) = dunlin_indexer::verify_logs(&cluster.environment, &cluster.store).await.unwrap();
    let fence_key = errors[0].message.split(['[', ']']).nth(1).unwrap();
    cluster.store.put_object(fence_key, vec!["fence".into()]).await.unwrap();
    cluster.assign_all_shards(cluster.start_node().await);
    cluster.write_document(&index, create_put("new", "{}")).await.unwrap();
    cluster.restart_all_nodes().await;
    assert!(cluster.list_documents(&index).await.contains_key("new"));
}

#[tokio::test(start_paused = true)]
async fn catalog_shard_is_served_with_a_damaged_byte_in_its_head_and_each_page() {
    for offset_percent in [0, 40, 90] {
        let cluster = Cluster::start(6, 1, create_short_config()).await;
        let indexes: Vec<_> = (1..30).map(|uuid| create_index(uuid, 0)).collect();
        for index in &indexes {
            cluster.write_documents(index, &create_lines(0..1)).await;
        }
        cluster.sleep_seconds(10.0).await;
        cluster.kill_node(0);
        cluster.sleep_seconds(2.0).await;
        let mut damaged_count = 0;
        for key in verify_store(&cluster.store).await.unwrap().referenced_keys {
            let mut content = cluster.store.get_object(&key).await.unwrap().unwrap().bytes.to_vec();
            if key.contains("/00000/") && (content.starts_with(b"DLHD") || content.starts_with(b"DLMP")) {
                let offset = content.len() * offset_percent / 100;
                content[offset] ^= 1;
                cluster.store.put_object(&key, vec![content.into()]).await.unwrap();
                damaged_count += 1;
            }
        }
        assert!(damaged_count > 1, "shard 0 has no page");
        assert_eq!(verify_store(&cluster.store).await.unwrap().errors.len(), damaged_count);
        cluster.restart_all_nodes().await;
        cluster.assert_lines(&indexes[0], 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn older_versions_of_all_objects_lose_no_write() {
    for (is_same_epoch, next_event) in [false, true]
        .into_iter()
        .flat_map(|flag| ["crash", "commit", "move", "sweep"].map(|event| (flag, event)))
    {
        let (cluster, index) = (Cluster::start(7, 2, create_short_config()).await, create_index(1, 1));
        cluster.write_documents(&index, &create_lines(0..1)).await;
        cluster.sleep_seconds(30.0).await;
        let mut backup = Vec::new();
        for key in cluster.list_keys("") {
            backup.extend(cluster.store.get_object(&key).await.unwrap().map(|stored| (key, stored.bytes)));
        }
        let owner = usize::from(!is_same_epoch);
        cluster.assign_all_shards(owner);
        cluster.write_documents(&index, &create_lines(1..2)).await;
        cluster.sleep_seconds(30.0).await;
        for (key, content) in backup {
            cluster.store.put_object(&key, vec![content]).await.unwrap();
        }
        let errors = verify_store(&cluster.store).await.unwrap().errors;
        let is_reported = errors.iter().any(|error| error.message.contains("00001/head is older than"));
        if next_event == "sweep" {
            let rule = |method, key: &str| {
                (method == Method::Put && key.starts_with("data-")).then_some(Fault::Lose)
            };
            cluster.get_node(owner).backend.set_rule(rule);
        }
        cluster.write_documents(&index, &create_lines(2..3)).await;
        if next_event == "move" {
            cluster.assign_shard(ShardId(1), 1 - owner);
        }
        cluster.sleep_seconds(if next_event == "crash" { 0.0 } else { 200.0 }).await;
        cluster.restart_all_nodes().await;
        cluster.assert_lines(&index, 3).await;
        assert!(is_reported, "{errors:?}");
        cluster.sleep_seconds(200.0).await;
        cluster.assert_no_garbage().await;
        assert_eq!(cluster.list_keys("meta/head-copies/").len(), usize::from(SHARD_COUNT));
    }
}

#[tokio::test(start_paused = true)]
async fn release_keeps_the_log_of_a_damaged_head() {
    let (cluster, index) = (Cluster::start(8, 2, create_short_config()).await, create_index(1, 1));
    let key = layout::format_head_key(ShardId(1));
    let head = cluster.store.get_object(&key).await.unwrap().unwrap().bytes;
    cluster.store.put_object(&key, vec!["damaged".into()]).await.unwrap();
    cluster.write_documents(&index, &create_lines(0..3)).await;
    cluster.assign_shard(ShardId(1), 1);
    cluster.sleep_seconds(100.0).await;
    cluster.store.put_object(&key, vec![head]).await.unwrap();
    cluster.assert_lines(&index, 3).await;
}

#[tokio::test(start_paused = true)]
async fn verify_reports_a_head_without_copies_that_is_older_than_its_data() {
    let (cluster, index) = (Cluster::start(9, 1, create_short_config()).await, create_index(1, 1));
    let key = layout::format_head_key(ShardId(1));
    let head = cluster.store.get_object(&key).await.unwrap().unwrap().bytes;
    let owner = cluster.restart_all_nodes().await;
    cluster.write_documents(&index, &create_lines(0..3)).await;
    cluster.sleep_seconds(30.0).await;
    cluster.kill_node(owner);
    cluster.store.delete_objects(&cluster.list_keys("meta/head-copies/")).await.unwrap();
    cluster.store.put_object(&key, vec![head]).await.unwrap();
    let errors = verify_store(&cluster.store).await.unwrap().errors;
    assert!(
        matches!(&errors[..], [error] if error.message.contains("head is older than data-")),
        "{errors:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_discarded_head_does_not_replace_the_new_head() {
    let (cluster, index) = (Cluster::start(10, 2, create_short_config()).await, create_index(1, 1));
    for number in 0..5 {
        cluster.write_documents(&index, &create_lines(number..number + 1)).await;
        cluster.sleep_seconds(10.0).await;
    }
    cluster.kill_node(0);
    cluster.sleep_seconds(2.0).await;
    let keys = [cluster.list_keys("data-"), vec![layout::format_head_key(ShardId(1))]].concat();
    cluster.store.delete_objects(&keys).await.unwrap();
    cluster.store.put_object(&layout::format_claim_key(ShardId(1)), vec!["discard".into()]).await.unwrap();
    cluster.assign_all_shards(1);
    cluster.write_documents(&index, &create_lines(0..1)).await;
    cluster.restart_all_nodes().await;
    cluster.assert_lines(&index, 1).await;
}

#[tokio::test(start_paused = true)]
async fn log_is_kept_until_the_head_is_copied() {
    let (cluster, index) = (Cluster::start(11, 1, create_short_config()).await, create_index(1, 1));
    let key = layout::format_head_key(ShardId(1));
    let head = cluster.store.get_object(&key).await.unwrap().unwrap().bytes;
    cluster
        .get_node(0)
        .backend
        .set_rule(|_, key| key.starts_with("meta/head-copies/").then_some(Fault::Lose));
    for number in 0..3 {
        cluster.write_documents(&index, &create_lines(number..number + 1)).await;
        cluster.sleep_seconds(10.0).await;
    }
    assert_eq!(cluster.verify_bucket().await.document_count, 3);
    cluster.store.put_object(&key, vec![head]).await.unwrap();
    cluster.restart_all_nodes().await;
    cluster.assert_lines(&index, 3).await;
}

#[tokio::test(start_paused = true)]
async fn copy_replaces_a_head_of_an_earlier_release_only_if_the_cluster_has_served_it() {
    // Empty and released, with a swap count of 1.
    let encode_old_head = |epoch: u8| {
        let format = dunlin_core::codec::RecordFormat { name: "shard head", magic: *b"DLHD", version: 2 };
        bytes::Bytes::from(format.encode_record(&[1, 1, 1, epoch, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0]).unwrap())
    };
    for (epoch, is_served, expected_line_count) in [(6, false, None), (5, false, None), (5, true, Some(3))] {
        let (cluster, index) = (Cluster::start(12, 1, create_short_config()).await, create_index(1, 1));
        let key = layout::format_head_key(ShardId(1));
        cluster.get_node(0).indexer.drain().await;
        cluster.store.delete_objects(&cluster.list_keys("meta/head-copies/")).await.unwrap();
        cluster.store.put_object(&key, vec![encode_old_head(5)]).await.unwrap();
        let owner = cluster.restart_all_nodes().await;
        cluster.write_documents(&index, &create_lines(0..3)).await;
        cluster.get_node(owner).indexer.drain().await;
        cluster.store.put_object(&key, vec![encode_old_head(epoch)]).await.unwrap();
        assert!(!verify_store(&cluster.store).await.unwrap().errors.is_empty());
        cluster.change_state(|state| {
            state.shard_epochs.extend(is_served.then_some((ShardId(1), dunlin_core::Epoch(6))))
        });
        cluster.assign_all_shards(cluster.start_node().await);
        cluster.sleep_seconds(30.0).await;
        let Some(line_count) = expected_line_count else {
            assert_eq!(cluster.store.get_object(&key).await.unwrap().unwrap().bytes, encode_old_head(epoch));
            continue;
        };
        cluster.write_documents(&index, &create_lines(line_count..line_count + 1)).await;
        cluster.restart_all_nodes().await;
        cluster.assert_lines(&index, line_count + 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn objects_of_the_newest_head_copy_are_kept_and_verified() {
    let (cluster, index) = (Cluster::start(13, 1, create_short_config()).await, create_index(1, 1));
    let key = layout::format_head_key(ShardId(1));
    let head = cluster.store.get_object(&key).await.unwrap().unwrap().bytes;
    for number in 0..10 {
        cluster.write_documents(&index, &create_lines(number..number + 1)).await;
        cluster.sleep_seconds(60.0).await;
        cluster
            .get_node(0)
            .backend
            .set_rule(|_, key| key.starts_with("meta/head-copies/").then_some(Fault::Lose));
    }
    cluster.store.put_object(&key, vec![head]).await.unwrap();
    let owner = cluster.restart_all_nodes().await;
    cluster.verify_bucket().await;
    cluster.assert_lines(&index, 10).await;
    cluster.get_node(owner).indexer.drain().await;
    let copy_key = cluster.list_keys("meta/head-copies/").pop().unwrap();
    cluster.store.put_object(&copy_key, vec!["damaged".into()]).await.unwrap();
    assert!(verify_store(&cluster.store).await.unwrap().errors[0].message.contains(&copy_key));
}

#[tokio::test(start_paused = true)]
async fn shard_whose_objects_are_all_deleted_stays_blocked_after_its_log_was_swept() {
    for is_drained in [true, false] {
        let (cluster, index) = (Cluster::start(1, 1, create_short_config()).await, create_index(1, 1));
        cluster.write_documents(&index, &create_lines(0..3)).await;
        if is_drained {
            cluster.get_node(0).indexer.drain().await;
            cluster.kill_node(0);
        } else {
            let number = cluster.restart_all_nodes().await;
            cluster.sleep_seconds(200.0).await;
            cluster.kill_node(number);
        }
        cluster.sleep_seconds(3.0).await;
        // Shard 2 has had no write, so its loss is harmless.
        let mut keys = cluster.list_keys("");
        keys.retain(|key| key.split('/').any(|part| part == "00001" || part == "00002"));
        cluster.store.delete_objects(&keys).await.unwrap();
        let (head_key, errors) =
            (layout::format_head_key(ShardId(1)), verify_store(&cluster.store).await.unwrap().errors);
        assert!(matches!(&errors[..], [error] if error.message.starts_with(&head_key)), "{errors:?}");

        cluster.assign_all_shards(cluster.start_node().await);
        cluster.sleep_seconds(30.0).await;
        assert_eq!(cluster.list_keys(layout::HEADS_PREFIX), [0, 2].map(ShardId).map(layout::format_head_key));
        let marker_key = layout::format_claim_key(ShardId(1));
        cluster.store.put_object(&marker_key, vec!["discard".into()]).await.unwrap();
        cluster.assert_lines(&index, 0).await;
    }
}

/// A lifecycle rule deletes the fences and seal markers while their writer is paused in an upload.
#[tokio::test(start_paused = true)]
async fn paused_owner_acknowledges_no_write_after_its_fences_are_deleted() {
    for seed in 0..24 {
        let (cluster, index) = (Cluster::start(seed, 2, create_short_config()).await, create_index(1, 1));
        cluster.write_documents(&index, &create_lines(0..1)).await;
        cluster.sleep_seconds(10.0).await;
        let old_owner = cluster.get_node(0);
        // Otherwise it learns of the new assignment as it wakes, and releases its shards.
        if seed % 2 == 0 {
            cluster.freeze_cluster_state(0);
        }
        let (host, mut has_paused) = (old_owner.host.clone(), false);
        old_owner.backend.set_rule(move |method, key| {
            let is_slot = matches!(layout::parse_key(key), Some(layout::ParsedKey::Slot { .. }));
            let must_pause = method == Method::Put && is_slot && !std::mem::replace(&mut has_paused, true);
            must_pause.then(|| host.set_paused(true)).map(|()| Fault::Delay(Duration::from_secs(1)))
        });
        let batch = cluster.create_batch(&index, &create_lines(1..2));
        let depose_owner = async {
            cluster.sleep_seconds(0.5).await;
            assert!(old_owner.host.is_paused());
            cluster.set_member(0, false);
            cluster.assign_all_shards(1);
            cluster.wait_until_served().await;
            for key in cluster.list_keys("log-") {
                if cluster.store.get_object(&key).await.unwrap().is_some_and(|stored| stored.bytes == "fence")
                {
                    cluster.store.delete_objects(&[key]).await.unwrap();
                }
            }
            old_owner.host.set_paused(false);
        };
        let (result, ()) = tokio::join!(cluster.call_node(0, &batch), depose_owner);
        assert!(result.is_err(), "seed {seed}: the deposed owner acknowledged a write");
        let later_batch = cluster.create_batch(&index, &create_lines(2..3));
        assert!(cluster.call_node(0, &later_batch).await.is_err(), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn sweep_replaces_a_list_of_written_shards_that_the_store_cannot_read() {
    let (cluster, index) = (Cluster::start(1, 1, create_short_config()).await, create_index(1, 1));
    cluster.write_documents(&index, &create_lines(0..3)).await;
    let mut is_deleted = false;
    cluster.get_node(0).backend.set_rule(move |method, key| {
        is_deleted |= method == Method::Delete && key == layout::WRITTEN_SHARDS_KEY;
        (!is_deleted && key == layout::WRITTEN_SHARDS_KEY).then_some(Fault::Damage)
    });
    cluster.get_node(0).indexer.drain().await;
    assert_eq!(cluster.list_keys(layout::WRITTEN_SHARDS_KEY).len(), 1);
}
