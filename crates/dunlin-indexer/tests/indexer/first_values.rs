//! The kind of each path's first value, which views carry.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::codec::measure_message;
use dunlin_core::{ShardId, Timestamp};
use dunlin_indexer::IndexerConfig;
use dunlin_protocol::*;
use dunlin_schema::{FirstValues, ValueKind};
use futures::future::join_all;

use crate::erasure::list_keys_with_bytes;
use crate::harness::*;

const VALUES: [(&str, ValueKind); 7] = [
    (r#""-""#, ValueKind::Placeholder),
    (r#""word""#, ValueKind::Text),
    (r#""200""#, ValueKind::QuotedInteger),
    (r#""2026-01-02""#, ValueKind::Date),
    ("7", ValueKind::Integer),
    ("0.5", ValueKind::Float),
    ("true", ValueKind::Boolean),
];
/// It has no repetition, so a manifest page's compression keeps it as it is.
const ERASED_PATH: &str = "alice_7f3a9c@example";

async fn fetch_first_values(cluster: &Cluster, index: &IndexMetadata, start_time: Timestamp) -> FirstValues {
    let mut request = create_view_request(index, ViewRequirement::Acknowledged);
    request.indexes[0].start_time = start_time;
    cluster.get_view(&request).await.indexes.remove(0).first_values.unwrap()
}

async fn list_kinds(cluster: &Cluster, index: &IndexMetadata) -> Vec<(String, ValueKind)> {
    let values = fetch_first_values(cluster, index, Timestamp::MIN).await;
    values.list_values().map(|(path, value)| (path.to_owned(), value.kind.first)).collect()
}

/// By path, the kind of the first value and the times between which it arrived.
type ExpectedValues = BTreeMap<String, (ValueKind, RangeInclusive<Timestamp>)>;

async fn assert_first_values(cluster: &Cluster, uuid: u64, start_time: Timestamp, expected: &ExpectedValues) {
    let mut shards = Vec::new();
    for shard in 0..SHARD_COUNT {
        shards.push((
            ShardId(shard),
            fetch_first_values(cluster, &create_index(uuid, shard), start_time).await,
        ));
    }
    let shards = shards.iter().map(|(shard, values)| (*shard, values));
    let kinds = FirstValues::merge_shards(shards.clone());
    assert_eq!(kinds, FirstValues::merge_shards(shards.clone().rev()));
    assert_eq!(
        Vec::from_iter(kinds.list_paths().map(|(path, kind)| (path, kind.first))),
        Vec::from_iter(expected.iter().map(|(path, (kind, _))| (path.as_str(), *kind)))
    );
    for (path, (kind, times)) in expected {
        let values = shards.clone().flat_map(|(_, values)| values.list_values());
        let values = values.filter(|(other_path, value)| other_path == path && value.kind.first == *kind);
        let time = values.map(|(_, value)| value.arrival_time).min().unwrap();
        assert!(times.contains(&time), "{path} arrived at {time}, expected {times:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn first_values_depend_on_neither_time_range_builds_merges_nor_takeovers() {
    const INDEX_COUNT: u64 = 6;
    let (mut checkpoint_count, mut merge_count) = (0, 0);
    for seed in 0..10 {
        let config = IndexerConfig { min_checkpoint_index_count: 2, ..create_short_config() };
        let (cluster, mut random) = (Cluster::start(seed, 2, config).await, fastrand::Rng::with_seed(seed));
        let (mut expected, mut last_node) = (BTreeMap::<u64, ExpectedValues>::new(), 1);
        for step in 0..300 {
            let uuid = random.u64(1..=INDEX_COUNT);
            let (index, expected) =
                (create_index(uuid, random.u16(..SHARD_COUNT)), expected.entry(uuid).or_default());
            let start_time = cluster.environment.get_wall_time();
            let values = Vec::from_iter((0..random.usize(1..4)).map(|_| {
                (
                    format!("field{}", random.usize(step / 30..step / 30 + 4)),
                    VALUES[random.usize(..VALUES.len())],
                )
            }));
            let create_write = |(path, (json, _)): &(String, _)| {
                // An index with overwrites is built instead of checkpointed.
                let id = if uuid <= 2 { ["", "a", "b"][random.usize(..3)] } else { "" };
                let timestamp = Some(start_time - random.i64(0..100_000) * SECOND);
                Write { timestamp, ..create_put(id, &format!(r#"{{"{path}":{json}}}"#)) }
            };
            cluster.write_documents(&index, &Vec::from_iter(values.iter().map(create_write))).await;
            for (path, (_, kind)) in values {
                let value = (kind, start_time..=cluster.environment.get_wall_time());
                let first = expected.entry(path).or_insert(value.clone());
                if first.0 == ValueKind::Placeholder && kind != first.0 {
                    *first = value;
                }
            }
            match random.u32(..100) {
                0 => last_node = cluster.restart_all_nodes().await,
                1 => {
                    last_node = cluster.start_node().await;
                    cluster.assign_shard(index.shards[0], last_node);
                }
                2..8 => {
                    assert_first_values(
                        &cluster,
                        uuid,
                        start_time - random.i64(0..100_000) * SECOND,
                        expected,
                    )
                    .await
                }
                _ => cluster.sleep_seconds(random.f64() / 2.0).await,
            }
        }
        for number in 0..=last_node {
            checkpoint_count += cluster.get_node(number).get_metric("checkpoints_total");
            merge_count += cluster.get_node(number).get_metric("merges_total");
        }
        cluster.restart_all_nodes().await;
        for (uuid, expected) in &expected {
            for start_time in [Timestamp::MAX, Timestamp::MIN] {
                assert_first_values(&cluster, *uuid, start_time, expected).await;
            }
        }
    }
    assert!(
        checkpoint_count > 50 && merge_count > 10,
        "{checkpoint_count} checkpoints, {merge_count} merges"
    );
}

#[tokio::test(start_paused = true)]
async fn views_send_equal_kinds_once_and_unchanged_ones_never() {
    let cluster = Cluster::start(1, 1, create_short_config()).await;
    let indexes = Vec::from_iter((1..=100).map(|uuid| create_index(uuid, 1)));
    let members = Vec::from_iter((0..100).map(|number| format!(r#""kubernetes.label{number}":1"#)));
    let lines = [create_put("", &format!("{{{}}}", members.join(",")))];
    join_all(indexes.iter().map(|index| cluster.write_documents(index, &lines))).await;
    let mut request = create_view_request(&indexes[0], ViewRequirement::Acknowledged);
    let create_request = |index: &Arc<IndexMetadata>| IndexViewRequest {
        index: index.uuid,
        start_time: Timestamp::MAX,
        known_version: None,
    };
    request.indexes = indexes.iter().map(create_request).collect();
    let view = cluster.get_view(&request).await;
    assert!((2_000..5_000).contains(&measure_message(&view).unwrap()));

    let known_version = Some(view.indexes[0].version);
    request.indexes = vec![IndexViewRequest { known_version, ..create_request(&indexes[0]) }];
    cluster.write_documents(&indexes[0], &lines).await;
    let view = cluster.get_view(&request).await.indexes.remove(0);
    assert_eq!((measure_message(&view).unwrap(), view.first_values), (6, None));
    cluster.write_document(&indexes[0], create_put("", r#"{"added":1}"#)).await.unwrap();
    let view = cluster.get_view(&request).await.indexes.remove(0);
    assert_eq!(view.segments, SegmentListUpdate::Unchanged);
    assert_eq!(view.first_values.unwrap().get_kinds().count_paths(), 101);
}

#[tokio::test(start_paused = true)]
async fn erases_a_path_with_its_last_row_and_keeps_the_kind_of_any_other() {
    for removal in ["expiry", "delete", "delete before the build", "index deletion"] {
        for (manifest_page_bytes, restarts_owner) in [(64, false), (64, true), (256 << 10, true)] {
            let (expunge_delay, path_review_delay) = (Duration::from_secs(20), Duration::from_secs(100));
            let config = IndexerConfig {
                manifest_page_bytes,
                expunge_delay,
                path_review_delay,
                ..create_short_config()
            };
            let cluster = Cluster::start(1, 1, config).await;
            let retention_seconds = (removal == "expiry").then_some(60);
            let index =
                Arc::new(IndexMetadata { retention_seconds, ..Arc::unwrap_or_clone(create_index(1, 1)) });
            let mut writes = vec![create_put("a", &format!(r#"{{"{ERASED_PATH}":1,"kept":1}}"#))];
            writes.extend((removal == "delete before the build").then(|| create_delete("a")));
            cluster.write_documents(&index, &writes).await;
            cluster.sleep_seconds(10.0).await;
            assert_eq!(list_kinds(&cluster, &index).await.len(), 2);
            assert_ne!(list_keys_with_bytes(&cluster, ERASED_PATH.as_bytes()).await, [""; 0]);
            if removal == "index deletion" {
                cluster.change_index(ShardId(1), IndexChange::Delete(index.uuid)).await;
                cluster.sleep_seconds(100.0).await;
            } else {
                if removal == "delete" {
                    cluster.write_document(&index, create_delete("a")).await.unwrap();
                }
                for step in 0..36 {
                    cluster.write_document(&index, create_put("", r#"{"kept":"word"}"#)).await.unwrap();
                    cluster.sleep_seconds(10.0).await;
                    if restarts_owner && step % 6 == 5 && step < 24 {
                        cluster.restart_all_nodes().await;
                    }
                }
                assert_eq!(
                    list_kinds(&cluster, &index).await,
                    [("kept".into(), ValueKind::Integer)],
                    "{removal}"
                );
            }
            assert_eq!(list_keys_with_bytes(&cluster, ERASED_PATH.as_bytes()).await, [""; 0], "{removal}");
        }
    }
}
