//! The kind of each path's first value, which views carry.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_catalog::{CatalogClient, IndexDefinition, IndexSettings};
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

/// The entry of a new index of the catalog for each of its shards, which that entry lists first.
async fn create_sharded_index(cluster: &Cluster, name: &str) -> Vec<Arc<IndexMetadata>> {
    let settings = IndexSettings { home_shard_count: Some(SHARD_COUNT), ..IndexSettings::default() };
    let catalog = CatalogClient::new(&cluster.environment, cluster.get_node(0).membership.clone());
    let index =
        catalog.create_index(name, IndexDefinition { settings, ..IndexDefinition::default() }).await.unwrap();
    assert!(index.shards.len() > 1);
    let rotate_shards = |position| {
        let mut index = IndexMetadata::clone(&index);
        index.shards.rotate_left(position);
        Arc::new(index)
    };
    (0..index.shards.len()).map(rotate_shards).collect()
}

/// The merge of all `shards` has the `expected` kinds, and after a few seconds so has each alone.
async fn assert_first_values(
    cluster: &Cluster,
    shards: &[Arc<IndexMetadata>],
    start_time: Timestamp,
    expected: &BTreeMap<String, ValueKind>,
) {
    let fetch_all = || join_all(shards.iter().map(|index| fetch_first_values(cluster, index, start_time)));
    let tables = fetch_all().await;
    let tables = shards.iter().map(|index| index.shards[0]).zip(&tables);
    let kinds = FirstValues::merge_shards(tables.clone());
    assert_eq!(kinds, FirstValues::merge_shards(tables.rev()));
    assert_eq!(
        BTreeMap::from_iter(kinds.list_paths().map(|(path, kind)| (path.to_owned(), kind.first))),
        *expected
    );
    cluster.sleep_seconds(3.0).await;
    for table in fetch_all().await {
        for (path, kind) in table.get_kinds().list_paths() {
            assert_eq!((kind.first, kind.is_provisional), (expected[path], false), "{path}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn first_values_depend_on_neither_time_range_builds_merges_nor_takeovers() {
    const INDEX_COUNT: usize = 6;
    let (mut checkpoint_count, mut merge_count) = (0, 0);
    for seed in 0..10 {
        let config = IndexerConfig { min_checkpoint_index_count: 2, ..create_short_config() };
        let (cluster, mut random) = (Cluster::start(seed, 2, config).await, fastrand::Rng::with_seed(seed));
        let (mut expected, mut last_node) = (BTreeMap::<usize, BTreeMap<String, ValueKind>>::new(), 1);
        let mut indexes = Vec::new();
        for number in 0..INDEX_COUNT {
            indexes.push(create_sharded_index(&cluster, &format!("logs-{number}")).await);
        }
        for step in 0..300 {
            let number = random.usize(..INDEX_COUNT);
            let (shards, expected) = (&indexes[number], expected.entry(number).or_default());
            let index = &shards[random.usize(..shards.len())];
            let start_time = cluster.environment.get_wall_time();
            let values = Vec::from_iter((0..random.usize(1..4)).map(|_| {
                (
                    format!("field{}", random.usize(step / 30..step / 30 + 4)),
                    VALUES[random.usize(..VALUES.len())],
                )
            }));
            let create_write = |(path, (json, _)): &(String, _)| {
                // An index with overwrites is built instead of checkpointed.
                let id = if number < 2 { ["", "a", "b"][random.usize(..3)] } else { "" };
                let timestamp = Some(start_time - random.i64(0..100_000) * SECOND);
                Write { timestamp, ..create_put(id, &format!(r#"{{"{path}":{json}}}"#)) }
            };
            cluster.write_documents(index, &Vec::from_iter(values.iter().map(create_write))).await;
            for (path, (_, kind)) in values {
                let first = expected.entry(path).or_insert(kind);
                if *first == ValueKind::Placeholder {
                    *first = kind;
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
                        shards,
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
        for (&number, expected) in &expected {
            for start_time in [Timestamp::MAX, Timestamp::MIN] {
                assert_first_values(&cluster, &indexes[number], start_time, expected).await;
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
        known_segment_number: None,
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

fn create_review_config(path_review_seconds: u64) -> IndexerConfig {
    let (expunge_delay, path_review_delay) =
        (Duration::from_secs(5), Duration::from_secs(path_review_seconds));
    IndexerConfig { expunge_delay, path_review_delay, ..create_short_config() }
}

async fn find_kind(cluster: &Cluster, index: &IndexMetadata, path: &str) -> Option<ValueKind> {
    fetch_first_values(cluster, index, Timestamp::MIN)
        .await
        .get_kinds()
        .find_kind(path)
        .map(|kind| kind.first)
}

#[tokio::test(start_paused = true)]
async fn first_view_of_one_shard_has_the_kind_of_an_earlier_value_on_another() {
    let cluster = Cluster::start(1, 2, create_short_config()).await;
    let shards = create_sharded_index(&cluster, "logs").await;
    cluster.assign_shard(shards[1].shards[0], 1);
    cluster.wait_until_served().await;
    for number in 0..20 {
        let (path, first, second) =
            (format!("version{number}"), &shards[number % 2], &shards[1 - number % 2]);
        cluster.write_document(first, create_put("", &format!(r#"{{"{path}":"beta"}}"#))).await.unwrap();
        cluster.write_document(second, create_put("", &format!(r#"{{"{path}":1.1}}"#))).await.unwrap();
        assert_eq!(find_kind(&cluster, second, &path).await, Some(ValueKind::Text), "{path}");
    }
}

#[tokio::test(start_paused = true)]
async fn kind_is_provisional_while_the_shard_of_the_first_value_is_unavailable() {
    let cluster = Cluster::start(1, 2, create_short_config()).await;
    let shards = create_sharded_index(&cluster, "logs").await;
    let position = shards.iter().position(|index| index.shards[0] != ShardId::CATALOG).unwrap();
    let (first, second) = (&shards[position], &shards[(position + 1) % shards.len()]);
    cluster.assign_shard(first.shards[0], 1);
    cluster.write_document(first, create_put("", r#"{"level":"info"}"#)).await.unwrap();
    cluster.sleep_seconds(1.0).await;
    cluster.write_document(first, create_put("", r#"{"version":"beta"}"#)).await.unwrap();
    cluster.kill_node(1);
    cluster.write_document(second, create_put("", r#"{"version":1.1}"#)).await.unwrap();
    let start_time = cluster.get_time();
    let values = fetch_first_values(&cluster, second, Timestamp::MIN).await;
    assert!(values.get_kinds().find_kind("version").unwrap().is_provisional);
    assert!(cluster.get_time() - start_time < Duration::from_millis(1_500));
    cluster.assign_shard(first.shards[0], 0);
    cluster.sleep_seconds(15.0).await;
    let kind =
        fetch_first_values(&cluster, second, Timestamp::MIN).await.get_kinds().find_kind("version").unwrap();
    assert_eq!((kind.first, kind.is_provisional), (ValueKind::Text, false));
}

#[tokio::test(start_paused = true)]
async fn kind_outlives_the_rows_of_the_shard_that_had_the_first_value() {
    let cluster = Cluster::start(1, 1, create_review_config(30)).await;
    let shards = create_sharded_index(&cluster, "logs").await;
    cluster.write_document(&shards[0], create_put("a", r#"{"version":"beta"}"#)).await.unwrap();
    cluster.write_document(&shards[1], create_put("b", r#"{"version":1.1}"#)).await.unwrap();
    cluster.write_document(&shards[0], create_delete("a")).await.unwrap();
    cluster.sleep_seconds(100.0).await;
    cluster.restart_all_nodes().await;
    assert_eq!(find_kind(&cluster, &shards[0], "version").await, None);
    assert_eq!(find_kind(&cluster, &shards[1], "version").await, Some(ValueKind::Text));
    cluster.write_document(&shards[0], create_put("c", r#"{"version":7}"#)).await.unwrap();
    assert_eq!(find_kind(&cluster, &shards[0], "version").await, Some(ValueKind::Text));
}

#[tokio::test(start_paused = true)]
async fn path_stays_for_a_whole_delay_after_its_last_row_whenever_a_review_was_due() {
    let (cluster, index) = (Cluster::start(1, 1, create_review_config(200)).await, create_index(1, 1));
    // A row that is deleted before the build requests a review at once.
    let write_and_delete = async |source: &str| {
        cluster.write_documents(&index, &[create_put("a", source), create_delete("a")]).await;
        list_kinds(&cluster, &index).await;
    };
    write_and_delete(r#"{"other":1}"#).await;
    for source in [r#"{"version":"beta"}"#, r#"{"version":1}"#] {
        cluster.sleep_seconds(180.0).await;
        write_and_delete(source).await;
    }
    cluster.sleep_seconds(190.0).await;
    assert_eq!(list_kinds(&cluster, &index).await, [("version".into(), ValueKind::Text)]);
    cluster.sleep_seconds(30.0).await;
    assert_eq!(list_kinds(&cluster, &index).await, []);
}

#[tokio::test(start_paused = true)]
async fn crash_keeps_the_kind_that_a_removed_path_got_again() {
    let config = IndexerConfig { commit_interval: Duration::from_secs(10), ..create_review_config(23) };
    let (cluster, index) = (Cluster::start(1, 1, config).await, create_index(1, 1));
    cluster.write_documents(&index, &[create_put("a", r#"{"version":"beta"}"#), create_delete("a")]).await;
    while find_kind(&cluster, &index, "version").await.is_some() {
        cluster.sleep_seconds(0.1).await;
    }
    cluster.write_document(&index, create_put("", r#"{"version":1}"#)).await.unwrap();
    assert_eq!(find_kind(&cluster, &index, "version").await, Some(ValueKind::Integer));
    cluster.restart_all_nodes().await;
    assert_eq!(find_kind(&cluster, &index, "version").await, Some(ValueKind::Integer));
}

#[tokio::test(start_paused = true)]
async fn update_that_its_batch_supersedes_gives_the_first_value() {
    let (cluster, index) = (Cluster::start(1, 1, create_short_config()).await, create_index(1, 1));
    cluster.write_document(&index, create_put("a", r#"{"n":1}"#)).await.unwrap();
    let updates = [r#"{"version":"beta"}"#, r#"{"version":1.1}"#].map(|partial| create_update("a", partial));
    cluster.write_documents(&index, &updates).await;
    assert_eq!(find_kind(&cluster, &index, "version").await, Some(ValueKind::Text));
    assert_eq!(cluster.get_document(&index, "a").await, Some((3, r#"{"n":1,"version":1.1}"#.into())));
}

#[tokio::test(start_paused = true)]
async fn wide_indexes_of_one_tenant_use_only_its_share_of_memory() {
    let cluster = Cluster::start_with_memory(1, 1, create_short_config(), 8 << 20).await;
    let write_wide_document = async |uuid: u64, tenant: u64| {
        let members = Vec::from_iter((0..2_000).map(|number| format!(r#""{number:x}":1"#)));
        let source = format!(r#"{{"{uuid:0200}":{{{}}},"message":"a"}}"#, members.join(","));
        let index = create_index(uuid, 1);
        let batch = cluster.create_batch(&index, &[create_put("", &source)]);
        cluster.send_batch(&WriteBatch { tenant: Some(tenant), ..batch }).await;
        let kinds = fetch_first_values(&cluster, &index, Timestamp::MIN).await.get_kinds().clone();
        assert!(kinds.find_kind("message").is_some());
        kinds
    };
    let mut byte_count = 0;
    for uuid in 1..=20 {
        byte_count += write_wide_document(uuid, 7).await.count_path_bytes();
    }
    assert!((2 << 20..(2 << 20) + 20 * 4_096).contains(&byte_count), "{byte_count}");
    cluster.sleep_seconds(5.0).await;
    cluster.restart_all_nodes().await;
    assert!(write_wide_document(21, 7).await.count_path_bytes() <= 4_096);
    assert!(!write_wide_document(22, 8).await.is_truncated());
}

#[tokio::test(start_paused = true)]
async fn string_is_read_with_the_date_template_of_its_arrival() {
    // The new mapping reaches the shard either from the catalog, or first with a write.
    for (restarts_owner, has_hanging_commits, is_delivered) in [
        (false, false, true),
        (true, false, true),
        (true, true, true),
        (false, false, false),
        (true, true, false),
    ] {
        let config = IndexerConfig { commit_interval: Duration::from_secs(100), ..create_short_config() };
        let (cluster, index) = (Cluster::start(1, 1, config).await, create_index(1, 1));
        if has_hanging_commits {
            let delay = Duration::from_secs(600);
            cluster
                .get_node(0)
                .backend
                .set_rule(move |_, key| key.starts_with("data-").then_some(Fault::Delay(delay)));
        }
        cluster.write_document(&index, create_put("", r#"{"early":"02.01.2026"}"#)).await.unwrap();
        let template = r#"{"match_mapping_type":"date","mapping":{"type":"date","format":"dd.MM.yyyy"}}"#;
        let source = format!(r#"{{"dynamic_templates":[{{"dates":{template}}}]}}"#);
        let mapping = Arc::new(dunlin_schema::parse_mapping(source.as_bytes()).unwrap());
        let index = Arc::new(IndexMetadata { version: 2, mapping, ..Arc::unwrap_or_clone(index) });
        if is_delivered {
            cluster.change_index(ShardId(1), IndexChange::Update(index.clone())).await;
        }
        cluster.write_document(&index, create_put("", r#"{"late":"02.01.2026"}"#)).await.unwrap();
        if restarts_owner {
            cluster.restart_all_nodes().await;
        }
        let expected = [("early".into(), ValueKind::Text), ("late".into(), ValueKind::FormattedDate)];
        assert_eq!(list_kinds(&cluster, &index).await, expected);
    }
}

/// See `journal/bugs/full-table-lacks-kind-of-other-shard.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the full table lacks the kind")]
async fn full_table_has_the_kind_that_another_shard_decided() {
    let cluster = Cluster::start(1, 1, create_short_config()).await;
    let shards = create_sharded_index(&cluster, "logs").await;
    let members =
        Vec::from_iter((0..dunlin_schema::MAX_STORED_PATH_COUNT).map(|number| format!(r#""key{number}":1"#)));
    cluster.write_document(&shards[0], create_put("", r#"{"version":"beta"}"#)).await.unwrap();
    for source in [&format!("{{{}}}", members.join(",")), r#"{"version":1.1}"#] {
        cluster.write_document(&shards[1], create_put("", source)).await.unwrap();
    }
    assert_eq!(
        find_kind(&cluster, &shards[1], "version").await,
        Some(ValueKind::Text),
        "the full table lacks the kind"
    );
}

#[tokio::test(start_paused = true)]
async fn frequent_path_replaces_the_removed_ones_of_a_full_table_with_the_types_of_every_segment() {
    // No two segments fit in a merge, so they outnumber those that a sample draws.
    let config = IndexerConfig { max_merge_bytes: 256, ..create_review_config(30) };
    let (cluster, index) = (Cluster::start(1, 1, config).await, create_index(1, 1));
    let members =
        Vec::from_iter((0..dunlin_schema::MAX_STORED_PATH_COUNT).map(|number| format!(r#""key{number}":1"#)));
    cluster
        .write_documents(
            &index,
            &[create_put("a", &format!("{{{}}}", members.join(","))), create_delete("a")],
        )
        .await;
    for number in 0..70 {
        let (source, row_count) =
            if number == 20 { (r#"{"amount":9.5,"rare":true}"#, 1) } else { (r#"{"amount":10}"#, 50) };
        let batch = cluster.create_batch(&index, &vec![create_put("", source); row_count]);
        cluster.send_batch(&batch).await;
        assert_eq!(find_kind(&cluster, &index, "amount").await, None);
    }
    assert!(
        get_full_list(&cluster.get_view(&create_view_request(&index, ViewRequirement::Recent)).await).len()
            > 64
    );
    cluster.sleep_seconds(60.0).await;
    let kinds = fetch_first_values(&cluster, &index, Timestamp::MIN).await.get_kinds().clone();
    let actual =
        Vec::from_iter(kinds.list_paths().map(|(path, kind)| (path, kind.json_types.has_fractions())));
    assert_eq!(actual, [("amount", true), ("rare", false)]);
}

#[tokio::test(start_paused = true)]
async fn change_of_a_shared_table_removes_no_path() {
    let cluster = Cluster::start_with_memory(1, 1, create_short_config(), 8 << 20).await;
    let members = Vec::from_iter((0..2_000).map(|number| format!(r#""{number:0200}":1"#))).join(",");
    for is_first_pass in [true, false] {
        for uuid in 1..=30 {
            let (index, other_type) = (create_index(uuid, 1), format!(r#""{uuid:0200}":"none""#));
            let source = format!("{{{}}}", if is_first_pass { &members } else { &other_type });
            cluster.write_document(&index, create_put("", &source)).await.unwrap();
            assert_eq!(list_kinds(&cluster, &index).await.len(), 2_000);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn change_of_date_detection_proceeds_while_commits_hang() {
    let (cluster, index) = (Cluster::start(1, 1, create_short_config()).await, create_index(1, 1));
    cluster
        .get_node(0)
        .backend
        .set_rule(|_, key| key.starts_with("data-").then_some(Fault::Delay(Duration::from_secs(600))));
    cluster.write_document(&index, create_put("", r#"{"host":"web"}"#)).await.unwrap();
    list_kinds(&cluster, &index).await;
    let mapping = Arc::new(dunlin_schema::parse_mapping(br#"{"date_detection":false}"#).unwrap());
    let index = Arc::new(IndexMetadata { version: 2, mapping, ..Arc::unwrap_or_clone(index) });
    let start_time = cluster.get_time();
    cluster.change_index(ShardId(1), IndexChange::Update(index)).await;
    assert!(cluster.get_time() - start_time < Duration::from_secs(4));
}
