//! Deleted data leaves every object of the bucket within the documented times.

use dunlin_core::{ErrorKind, ShardId};
use dunlin_indexer::IndexerConfig;
use dunlin_protocol::*;

use crate::harness::*;

/// It has no repetition, so a manifest page's compression keeps it as it is.
const DOCUMENT_ID: &str = "alice.7f3a9c@example.com";

fn get_location(entry: &SegmentEntry) -> (ObjectId, std::ops::Range<usize>) {
    match entry.location {
        SegmentLocation::Committed { object, offset } => {
            (object, offset as usize..(offset + entry.summary.byte_count) as usize)
        }
        SegmentLocation::Fresh => panic!("a committed view lists {entry:?}"),
    }
}

pub async fn list_keys_with_bytes(cluster: &Cluster, needle: &[u8]) -> Vec<String> {
    let mut keys = Vec::new();
    for key in cluster.list_keys("") {
        let bytes = cluster.store.get_object(&key).await.unwrap().unwrap().bytes;
        keys.extend(bytes.windows(needle.len()).any(|window| window == needle).then_some(key));
    }
    keys
}

#[tokio::test(start_paused = true)]
async fn erases_the_id_of_a_deleted_document_from_heads_and_pages() {
    // With 20,000 other tombstones, the commit moves the lowest keys to pages.
    for other_count in [0, 20_000] {
        for (deletes_index, restarts_owner, allowed_seconds) in
            [(true, false, 375.0), (true, true, 400.0), (false, false, 450.0)]
        {
            let (cluster, index) = (Cluster::start(1, 1, IndexerConfig::default()).await, create_index(1, 1));
            let ids = (0..other_count).map(|number| format!("other-{number}")).chain([DOCUMENT_ID.into()]);
            for writes in Vec::from_iter(ids.map(|id| create_delete(&id))).chunks(5_000) {
                cluster.write_documents(&index, writes).await;
            }
            cluster.sleep_seconds(12.0).await;
            let keys = list_keys_with_bytes(&cluster, DOCUMENT_ID.as_bytes()).await;
            let expected_prefix = if other_count == 0 { "meta/" } else { "data-" };
            assert!(keys.iter().any(|key| key.starts_with(expected_prefix)), "{keys:?}");
            if deletes_index {
                cluster.change_index(ShardId(1), IndexChange::Delete(index.uuid)).await;
            }
            if restarts_owner {
                cluster.restart_all_nodes().await;
            }
            cluster.sleep_seconds(allowed_seconds).await;
            assert_eq!(list_keys_with_bytes(&cluster, DOCUMENT_ID.as_bytes()).await, [""; 0]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn erases_the_id_in_an_item_error_and_still_recognizes_its_batch() {
    for manifest_page_bytes in [256 << 10, 64] {
        let config = IndexerConfig { manifest_page_bytes, ..IndexerConfig::default() };
        let (cluster, index) = (Cluster::start(2, 1, config).await, create_index(1, 1));
        let batch =
            cluster.create_batch(&index, &[create_update(DOCUMENT_ID, "{}"), create_lines(0..1).remove(0)]);
        let outcomes = cluster.send_batch(&batch).await;
        assert!(outcomes[0].as_ref().unwrap_err().message.contains(DOCUMENT_ID));
        cluster.sleep_seconds(400.0).await;
        assert_eq!(list_keys_with_bytes(&cluster, DOCUMENT_ID.as_bytes()).await, [""; 0]);
        let repeated_outcomes = cluster.send_batch(&batch).await;
        assert_eq!(repeated_outcomes[0].as_ref().unwrap_err().kind, ErrorKind::DocumentMissing);
        assert_eq!(repeated_outcomes[1], outcomes[1]);
        cluster.assert_lines(&index, 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn erases_a_deleted_index_beside_a_damaged_segment_that_stays_restorable() {
    assert_erasure_beside_damaged_segment(false).await;
}

#[tokio::test(start_paused = true)]
async fn erases_a_deleted_index_from_a_bundle_that_does_not_match_its_etag_once_its_md5_is_approved() {
    assert_erasure_beside_damaged_segment(true).await;
}

/// With `keeps_etag`, the bundle is damaged on the store's disk instead of by an upload.
async fn assert_erasure_beside_damaged_segment(keeps_etag: bool) {
    let config =
        IndexerConfig { commit_interval: std::time::Duration::from_secs(10), ..create_short_config() };
    let cluster = Cluster::start(3, 1, config).await;
    let (indexes, lines) = ([1, 2, 3].map(|uuid| create_index(uuid, 1)), create_lines(0..10));
    let [deleted_index, damaged_index, intact_index] = &indexes;
    futures::future::join_all(indexes.iter().map(|index| cluster.write_documents(index, &lines))).await;
    cluster.get_node(0).indexer.drain().await;
    cluster.restart_all_nodes().await;
    let mut entries = Vec::new();
    for index in &indexes {
        let view = cluster.get_view(&create_view_request(index, ViewRequirement::Committed)).await;
        entries.extend_from_slice(get_full_list(&view));
    }
    let [key] = &cluster.list_keys("data-")[..] else { panic!("expected one bundle") };
    let original = cluster.store.get_object(key).await.unwrap().unwrap().bytes;
    let mut damaged = original.to_vec();
    damaged[get_location(&entries[1]).1.start + 20] ^= 1;
    if keeps_etag {
        cluster.bucket.replace_bytes(key, damaged.into());
    } else {
        cluster.store.put_object(key, vec![damaged.into()]).await.unwrap();
    }
    cluster.restart_all_nodes().await;
    cluster.change_index(ShardId(1), IndexChange::Delete(deleted_index.uuid)).await;

    // A renewed view keeps reading the intact segment at its old location.
    let renewal = RenewLeaseRequest { shard: ShardId(1), objects: vec![get_location(&entries[2]).0] };
    for _ in 0..6 {
        cluster.call_owner(ShardId(1), &renewal).await.unwrap();
        cluster.sleep_seconds(39.0).await;
        assert_eq!(cluster.read_documents(intact_index, &entries[2..]).await.unwrap().len(), 10);
    }
    cluster.sleep_seconds(15.0).await;
    if keeps_etag {
        let md5 = cluster.store.get_object(key).await.unwrap().unwrap().format_md5().await;
        for approved_md5 in ["0".repeat(32), md5] {
            let keys = list_keys_with_bytes(&cluster, &original[get_location(&entries[0]).1]).await;
            assert_eq!(keys, std::slice::from_ref(key));
            let approval = vec![format!("{approved_md5}  -\n").into()];
            cluster.store.put_object(&format!("meta/erasures/{key}"), approval).await.unwrap();
            cluster.sleep_seconds(70.0).await;
        }
        assert_eq!(cluster.list_keys("meta/erasures/"), [""; 0]);
    }
    assert_eq!(
        list_keys_with_bytes(&cluster, &original[get_location(&entries[0]).1]).await,
        [""; 0],
        "the deleted index is still stored"
    );
    cluster.assert_lines(intact_index, 10).await;

    cluster.store.put_object(key, vec![original]).await.unwrap();
    cluster.sleep_seconds(70.0).await;
    assert!(!cluster.list_keys("data-").contains(key));
    cluster.assert_lines(damaged_index, 10).await;
}

/// Reads of a sparse bundle are corrupted in transit for longer than the rewrite and deletion delays together.
async fn assert_bundle_survives_corrupted_reads(has_damaged_segment: bool, corrupts_full_reads: bool) {
    let config =
        IndexerConfig { commit_interval: std::time::Duration::from_secs(10), ..create_short_config() };
    let cluster = Cluster::start(3, 1, config).await;
    let (indexes, lines) = ([1, 2, 3].map(|uuid| create_index(uuid, 1)), create_lines(0..10));
    let [deleted_index, _, intact_index] = &indexes;
    futures::future::join_all(indexes.iter().map(|index| cluster.write_documents(index, &lines))).await;
    cluster.get_node(0).indexer.drain().await;
    cluster.restart_all_nodes().await;
    let mut ranges = Vec::new();
    for index in &indexes {
        let view = cluster.get_view(&create_view_request(index, ViewRequirement::Committed)).await;
        ranges.push(get_location(&get_full_list(&view)[0]).1);
    }
    let [key] = &cluster.list_keys("data-")[..] else { panic!("expected one bundle") };
    let mut bundle_bytes = cluster.store.get_object(key).await.unwrap().unwrap().bytes.to_vec();
    bundle_bytes[ranges[1].start + 20] ^= u8::from(has_damaged_segment);
    cluster.store.put_object(key, vec![bundle_bytes.clone().into()]).await.unwrap();
    cluster.kill_node(1);
    let owner_number = cluster.start_node().await;
    let backend = &cluster.get_node(owner_number).backend;
    let corrupted_key = key.clone();
    backend.set_corruption_rule(move |key, range| {
        key == corrupted_key && (corrupts_full_reads || range.is_some())
    });
    cluster.assign_all_shards(owner_number);
    cluster.change_index(ShardId(1), IndexChange::Delete(deleted_index.uuid)).await;

    cluster.sleep_seconds(120.0).await;
    assert_eq!(
        list_keys_with_bytes(&cluster, &bundle_bytes).await,
        [key.as_str()],
        "the bundle was overwritten"
    );

    backend.set_corruption_rule(|_, _| false);
    cluster.sleep_seconds(70.0).await;
    assert_eq!(list_keys_with_bytes(&cluster, &bundle_bytes[ranges[0].clone()]).await, [""; 0]);
    assert_eq!(cluster.list_keys("data-").contains(key), has_damaged_segment);
    cluster.assert_lines(intact_index, 10).await;
}

#[tokio::test(start_paused = true)]
async fn does_not_overwrite_a_bundle_with_a_segment_that_is_corrupted_only_in_transit() {
    for has_damaged_segment in [false, true] {
        assert_bundle_survives_corrupted_reads(has_damaged_segment, false).await;
    }
}

#[tokio::test(start_paused = true)]
async fn does_not_overwrite_a_bundle_whose_reads_are_all_corrupted_identically() {
    assert_bundle_survives_corrupted_reads(false, true).await;
}
