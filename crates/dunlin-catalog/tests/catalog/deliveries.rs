//! Changes of indexes with large mappings.

use std::collections::BTreeSet;

use dunlin_catalog::*;
use dunlin_core::ErrorKind;
use dunlin_protocol::IndexChange;
use dunlin_schema::FieldType;

use crate::create_mapping;
use crate::fixture::{Fixture, SHARD_COUNT};

const MAPPING_BYTES: usize = 900 << 10;

/// Changes the retention of 12 indexes that have `mapping_count` distinct mappings and are on every data shard.
/// Returns the length of each request to a shard.
async fn change_retention(mapping_count: usize) -> Vec<usize> {
    let (fixture, mut uuids) = (Fixture::start().await, Vec::new());
    for number in 0..12 {
        let path = format!("{}{}", "x".repeat(MAPPING_BYTES), number % mapping_count);
        let settings = IndexSettings { home_shard_count: Some(SHARD_COUNT as u16 - 1), ..Default::default() };
        let mapping = create_mapping(&[(&path, FieldType::Long)]);
        let definition = IndexDefinition { mapping, settings, ..Default::default() };
        uuids.push(fixture.client.create_index(&format!("logs-{number}"), definition).await.unwrap().uuid);
    }
    let settings = IndexSettings { retention: Some(Retention::Forever), ..Default::default() };
    fixture.client.update_settings(uuids, settings).await.unwrap();
    let storage = fixture.storage.lock();
    let updates = storage.logged_changes.iter().filter_map(|(shard, change)| match change {
        IndexChange::Update(index) if index.retention_seconds.is_none() => Some((shard, index.uuid)),
        _ => None,
    });
    assert_eq!(BTreeSet::from_iter(updates).len(), 12 * (SHARD_COUNT - 1));
    storage.change_request_lengths.clone()
}

#[tokio::test(start_paused = true)]
async fn sends_a_shared_mapping_once_to_each_shard() {
    let mapping_counts = change_retention(1).await.into_iter().map(|length| length / MAPPING_BYTES);
    assert_eq!(Vec::from_iter(mapping_counts), [1; SHARD_COUNT - 1]);
}

#[tokio::test(start_paused = true)]
async fn sends_distinct_mappings_in_parts() {
    let mapping_counts = change_retention(12).await.into_iter().map(|length| length / MAPPING_BYTES);
    assert_eq!(Vec::from_iter(mapping_counts), [2; 6 * (SHARD_COUNT - 1)]);
}

#[tokio::test(start_paused = true)]
async fn report_of_a_lost_version_or_placement_fails_until_the_settings_are_updated() {
    for is_placed in [true, false] {
        let fixture = Fixture::start().await;
        let index = fixture.client.create_index("logs", IndexDefinition::default()).await.unwrap();
        let mut shards = (1..SHARD_COUNT as u16).map(dunlin_core::ShardId);
        let shard = shards.find(|shard| index.shards.contains(shard) == is_placed).unwrap();
        let lost_version = if is_placed { 1 << 30 } else { index.version };
        let request = RedeliveryRequest { shard, versions: vec![(index.uuid, lost_version)] };
        for _ in 0..2 {
            fixture.move_catalog();
            assert!(fixture.request_redelivery(&request).await.unwrap_err().message.contains("[logs]"));
        }
        fixture.client.update_settings(vec![index.uuid], IndexSettings::default()).await.unwrap();
        fixture.request_redelivery(&request).await.unwrap();
        let index = fixture.create_client().get_index("logs").await.unwrap();
        assert!(index.version > lost_version && index.shards.contains(&shard));
    }
}

#[tokio::test(start_paused = true)]
async fn index_with_a_lost_version_grows_only_after_its_settings_are_updated() {
    let fixture = Fixture::start().await;
    let mut index = fixture.client.create_index("logs", IndexDefinition::default()).await.unwrap();
    let request = RedeliveryRequest { shard: index.shards[0], versions: vec![(index.uuid, 1 << 30)] };
    fixture.request_redelivery(&request).await.unwrap_err();
    for is_updated in [false, true] {
        fixture.create_client().request_growth(&index, index.shards[0]);
        fixture.advance_time(std::time::Duration::from_secs(60)).await;
        index = fixture.create_client().get_index("logs").await.unwrap();
        assert_eq!(index.shards.len() > 1, is_updated);
        assert_eq!(fixture.request_redelivery(&request).await.is_ok(), is_updated);
        fixture.client.update_settings(vec![index.uuid], IndexSettings::default()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn index_grows_only_if_every_shard_confirms_its_retention() {
    let fixture = Fixture::start().await;
    let retention = Some(Retention::Seconds(30));
    let settings = IndexSettings { retention, home_shard_count: Some(2), ..Default::default() };
    let definition = IndexDefinition { settings, ..Default::default() };
    let index = fixture.client.create_index("logs", definition).await.unwrap();
    for (kind, expected_count) in [(Some(ErrorKind::Corrupt), 2), (Some(ErrorKind::NotOwner), 2), (None, 3)] {
        fixture.storage.lock().failing_retention_check = kind.map(|kind| (index.shards[1], kind));
        fixture.create_client().request_growth(&index, index.shards[0]);
        fixture.advance_time(std::time::Duration::from_secs(120)).await;
        let shard_count = fixture.create_client().get_index("logs").await.unwrap().shards.len();
        assert_eq!(shard_count, expected_count, "kind={kind:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_named_retention_replaces_one_that_the_catalog_does_not_know() {
    let fixture = Fixture::start().await;
    let put_policy = async |seconds| {
        let policy = LifecyclePolicy {
            name: "policy".to_owned(),
            delete_after_seconds: Some(seconds),
            source: Default::default(),
        };
        fixture.client.put_lifecycle_policy(policy).await.unwrap();
    };
    let get_limits = || fixture.storage.lock().max_replaced_retentions.clone();
    put_policy(30).await;
    let settings = IndexSettings { lifecycle_policy: Some("policy".to_owned()), ..Default::default() };
    let index = fixture
        .client
        .create_index("logs", IndexDefinition { settings, ..Default::default() })
        .await
        .unwrap();
    put_policy(20).await;
    assert_eq!(get_limits(), [30]);
    let settings = IndexSettings { retention: Some(Retention::Seconds(20)), ..Default::default() };
    fixture.client.update_settings(vec![index.uuid], settings).await.unwrap();
    assert!(get_limits().is_empty());
    fixture.client.request_growth(&index, index.shards[0]);
    fixture.advance_time(std::time::Duration::from_secs(60)).await;
    assert_eq!(get_limits(), [20]);
}

#[tokio::test(start_paused = true)]
async fn redelivery_succeeds_only_once_the_shard_has_logged_an_upgraded_retention() {
    let fixture = Fixture::start().await;
    let source = r#"{"phases":{"cold":{"min_age":"9d","actions":{}},"delete":{"min_age":"10s","actions":{"delete":{}}}}}"#;
    // Release 0.3.0 stored this `delete_after_seconds` for `source`.
    let policy =
        LifecyclePolicy { name: "policy".to_owned(), delete_after_seconds: Some(10), source: source.into() };
    fixture.client.put_lifecycle_policy(policy).await.unwrap();
    let settings = IndexSettings { lifecycle_policy: Some("policy".to_owned()), ..Default::default() };
    let definition = IndexDefinition { settings, ..Default::default() };
    let index = fixture.client.create_index("logs", definition).await.unwrap();
    let request = RedeliveryRequest { shard: index.shards[0], versions: vec![(index.uuid, index.version)] };

    fixture.storage.lock().unavailable_shard = Some(request.shard);
    fixture.move_catalog();
    assert!(fixture.request_redelivery(&request).await.is_err(), "the longer retention is not durable");
    assert!(fixture.request_redelivery(&request).await.is_err(), "the longer retention is pending");

    fixture.storage.lock().unavailable_shard = None;
    fixture.request_redelivery(&request).await.unwrap();
    let storage = fixture.storage.lock();
    let Some((_, IndexChange::Update(logged))) = storage.logged_changes.last() else {
        panic!("logged_changes does not end with an update");
    };
    assert_eq!(logged.retention_seconds, Some(9 * 86_400));
}
