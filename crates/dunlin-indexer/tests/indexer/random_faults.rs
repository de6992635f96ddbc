//! Random writes, gets and views under random faults, checked against a model of each index.
//!
//! `DUNLIN_INDEXER_SEEDS=1000` runs more seeds than the default.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{ErrorKind, GeneratedId, SequenceNumber, ShardId};
use dunlin_indexer::IndexerConfig;
use dunlin_protocol::*;
use futures::future::join_all;

use crate::harness::*;

/// Every acknowledged change of one index: the id, and its new version and source.
type History = Vec<(SequenceNumber, String, Option<(u64, String)>)>;

fn replay_history(history: &History, last_sequence: SequenceNumber) -> Documents {
    let mut documents = Documents::new();
    for (_, id, document) in history.iter().take_while(|(sequence, ..)| *sequence <= last_sequence) {
        match document {
            Some(document) => documents.insert(id.clone(), document.clone()),
            None => documents.remove(id),
        };
    }
    documents
}

/// The only writer of its index, so every outcome is determined.
async fn run_writer(
    cluster: &Cluster,
    index: &Arc<IndexMetadata>,
    history: &RefCell<History>,
    is_running: &Cell<bool>,
) {
    let mut random = fastrand::Rng::with_seed(cluster.environment.generate_random_u64());
    let (mut documents, mut ids) = (Documents::new(), vec!["first".to_owned()]);
    while is_running.get() {
        let timestamp = cluster.environment.get_wall_time() - random.i64(0..100) * SECOND;
        let mut create_write = || {
            let (id, source) = (&ids[random.usize(..ids.len())], format!(r#"{{"n":{}}}"#, random.u64(..)));
            let write = match random.u32(..10) {
                0..3 => create_put("", &source),
                3..6 => create_put(&random.u32(..).to_string(), &source),
                6 => create_put(id, &source),
                7 => create_update(id, &source),
                _ => create_delete(id),
            };
            Write { timestamp: Some(timestamp), ..write }
        };
        let writes: Vec<Write> = (0..6).map(|_| create_write()).collect();
        for (write, outcome) in writes.iter().zip(cluster.write_documents(index, &writes).await) {
            let stored_version = documents.get(&write.id).map(|(version, _)| *version);
            let Ok(WriteReceipt { effect, version, sequence, epoch }) = outcome else {
                assert!(
                    matches!(write.action, Action::Update { .. }) && stored_version.is_none(),
                    "{outcome:?}"
                );
                continue;
            };
            assert_eq!(
                matches!(effect, WriteEffect::Updated | WriteEffect::Deleted),
                stored_version.is_some()
            );
            assert!(stored_version.is_none_or(|stored_version| version == stored_version + 1));
            let generated_id =
                GeneratedId { shard: index.shards[0], epoch, sequence, timestamp }.encode(index.uuid);
            let id = if write.id.is_empty() { str::from_utf8(&generated_id).unwrap() } else { &write.id };
            let document = (write.action != Action::Delete).then(|| (version, write.source.clone()));
            match &document {
                Some(document) => documents.insert(id.into(), document.clone()),
                None => documents.remove(id),
            };
            ids.push(id.into());
            history.borrow_mut().push((sequence, id.into(), document));
        }
        if random.u32(..4) == 0 {
            let id = &ids[random.usize(..ids.len())];
            assert_eq!(cluster.get_document(index, id).await.as_ref(), documents.get(id));
        }
    }
}

/// Retries random earlier `create` operations, each of which must conflict. Returns the stored documents.
async fn run_retrying_writer(
    cluster: &Cluster,
    index: &Arc<IndexMetadata>,
    is_running: &Cell<bool>,
) -> Documents {
    let mut random = fastrand::Rng::with_seed(cluster.environment.generate_random_u64());
    let mut writes = Vec::new();
    while is_running.get() {
        let timestamp = Some(cluster.environment.get_wall_time() - random.i64(0..100) * SECOND);
        let write = Write { timestamp, ..create_insert(&writes.len().to_string(), "{}") };
        cluster.write_document(index, write.clone()).await.unwrap();
        writes.push(write);
        let outcome = cluster.write_document(index, writes[random.usize(..writes.len())].clone()).await;
        assert_eq!(outcome.unwrap_err().kind, ErrorKind::VersionConflict);
    }
    writes.into_iter().map(|write| (write.id, (1, write.source))).collect()
}

async fn run_searcher(
    cluster: &Cluster,
    index: &IndexMetadata,
    is_running: &Cell<bool>,
) -> Vec<(SequenceNumber, Documents)> {
    let mut random = fastrand::Rng::with_seed(cluster.environment.generate_random_u64());
    let mut results = Vec::new();
    while is_running.get() {
        let requirements =
            [ViewRequirement::Acknowledged, ViewRequirement::Committed, ViewRequirement::Recent];
        results.push(cluster.search_documents(index, requirements[random.usize(..8).min(2)]).await);
        cluster.sleep_seconds(random.f64() * index.uuid.0 as f64).await;
    }
    results
}

async fn inject_faults(cluster: &Cluster) {
    let mut random = fastrand::Rng::with_seed(cluster.environment.generate_random_u64());
    let mut numbers = vec![0, 1, 2];
    for _ in 0..14 {
        cluster.sleep_seconds(random.f64() * 8.0).await;
        random.shuffle(&mut numbers);
        let (number, node, successor) = (numbers[0], cluster.get_node(numbers[0]), numbers[1]);
        let remove_member = || {
            cluster.set_member(number, false);
            let shards =
                (0..SHARD_COUNT).map(ShardId).filter(|&shard| cluster.get_assigned_node(shard) == number);
            shards.for_each(|shard| cluster.assign_shard(shard, successor));
        };
        let fault = random.u32(..6);
        match fault {
            0 => cluster.assign_shard(ShardId(random.u16(..SHARD_COUNT)), number),
            1 => cluster.assign_all_shards(number),
            2 => {
                cluster.kill_node(number);
                remove_member();
                numbers[0] = cluster.start_node().await;
            }
            3 => node.host.set_paused(true),
            4 => node.backend.set_rule(|_, _| Some(Fault::Lose)),
            _ => {
                let mut random = random.fork();
                node.backend.set_rule(move |method, _| match random.u32(..5) {
                    0 => Some(Fault::Lose),
                    1 if method == Method::Put => {
                        Some(Fault::ApplyLate(Duration::from_millis(random.u64(..8_000))))
                    }
                    _ => None,
                });
            }
        }
        if fault >= 3 {
            cluster.sleep_seconds(random.f64() * 3.0).await;
            remove_member();
            cluster.sleep_seconds(random.f64() * 6.0).await;
            node.host.set_paused(false);
            node.backend.clear_rule();
            cluster.set_member(number, true);
        }
    }
}

async fn run_seed(seed: u64, id_window_seconds: Option<u32>) {
    let min_checkpoint_index_count = if seed.is_multiple_of(2) { 1 } else { usize::MAX };
    let mut config = IndexerConfig { min_checkpoint_index_count, ..create_short_config() };
    if id_window_seconds.is_some() {
        // Small segments leave the window, and their hashes are evicted.
        config = IndexerConfig {
            id_window_threshold: 10,
            min_id_window_seconds: 0,
            max_id_hash_bytes: 2_000,
            max_merge_bytes: 4_096,
            ..config
        };
    }
    let cluster = &Cluster::start(seed, 3, config).await;
    let create_metadata = |uuid: u64| {
        Arc::new(IndexMetadata {
            id_window_seconds,
            ..(*create_index(uuid, uuid as u16 % SHARD_COUNT)).clone()
        })
    };
    let is_running = &Cell::new(true);
    let check_index = async |uuid: u64| {
        let (index, history) = (create_metadata(uuid), RefCell::default());
        if id_window_seconds.is_some() && uuid == 5 {
            let documents = run_retrying_writer(cluster, &index, is_running).await;
            return (index, documents);
        }
        let ((), results) = futures::join!(
            run_writer(cluster, &index, &history, is_running),
            run_searcher(cluster, &index, is_running)
        );
        assert!(results.is_sorted_by_key(|(sequence, _)| *sequence), "seed {seed}: a view went backward");
        for (sequence, documents) in &results {
            assert!(
                *documents == replay_history(&history.borrow(), *sequence),
                "seed {seed}: wrong view at {sequence}"
            );
        }
        (index, replay_history(&history.borrow(), SequenceNumber(u64::MAX)))
    };
    let (expected, ()) = futures::join!(join_all((1..=5).map(check_index)), async {
        inject_faults(cluster).await;
        is_running.set(false);
    });
    cluster.restart_all_nodes().await;
    cluster.sleep_seconds(240.0).await;
    for (index, documents) in &expected {
        assert!(documents.len() > 50 && cluster.list_documents(index).await == *documents, "seed {seed}");
    }
    let document_count: usize = expected.iter().map(|(_, documents)| documents.len()).sum();
    assert_eq!(cluster.assert_no_garbage().await.document_count, document_count as u64, "seed {seed}");
}

#[test]
fn matches_model_under_random_faults() {
    run_seeds(None);
}

#[test]
fn matches_model_under_random_faults_with_an_id_window() {
    run_seeds(Some(2));
}

fn run_seeds(id_window_seconds: Option<u32>) {
    for seed in 0..std::env::var("DUNLIN_INDEXER_SEEDS").map_or(8, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.unwrap().block_on(run_seed(seed, id_window_seconds));
    }
}
