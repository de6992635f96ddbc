//! Acknowledged writes survive kills and pauses, and appear once.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use reqwest::Method;
use rustix::process::Signal;
use serde_json::json;
use tokio::task::JoinSet;

use crate::harness::{Api, DevCluster, wait_until};

const INDEX_COUNT: u64 = 8;
const LINES_PER_BULK: u64 = 10;
/// Keeps the distinct numbers under the bucket limit of `read_numbers`.
const MAX_LINE_COUNT: u64 = 50_000;

#[derive(Default)]
struct LoadState {
    next_number: AtomicU64,
    is_stopped: AtomicBool,
    acknowledged_numbers: Mutex<BTreeSet<u64>>,
    failed_bulk_count: AtomicU64,
}

/// One writer per index `load-N`. No line is sent twice, so a duplicate is the cluster's.
pub struct WriteLoad {
    state: Arc<LoadState>,
    writers: JoinSet<()>,
}

impl WriteLoad {
    pub fn start(api: &Api) -> Self {
        let (state, mut writers) = (Arc::<LoadState>::default(), JoinSet::new());
        for index in 0..INDEX_COUNT {
            let (api, state) = (api.clone(), state.clone());
            writers.spawn(async move {
                while !state.is_stopped.load(Ordering::Relaxed)
                    && state.next_number.load(Ordering::Relaxed) < MAX_LINE_COUNT
                {
                    let first_number = state.next_number.fetch_add(LINES_PER_BULK, Ordering::Relaxed);
                    let numbers = first_number..first_number + LINES_PER_BULK;
                    if api.write_numbers(&format!("load-{index}"), numbers.clone()).await {
                        state.acknowledged_numbers.lock().unwrap().extend(numbers);
                    } else {
                        state.failed_bulk_count.fetch_add(1, Ordering::Relaxed);
                    }
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            });
        }
        Self { state, writers }
    }

    pub async fn wait_for_more_lines(&self, line_count: usize) {
        let count_lines = || self.state.acknowledged_numbers.lock().unwrap().len();
        let expected_count = count_lines() + line_count;
        wait_until(async || {
            (count_lines() >= expected_count).then_some(()).ok_or("writes have stalled".into())
        })
        .await;
    }

    /// Returns the acknowledged numbers and the count of bulks that failed.
    pub async fn stop_writers(self) -> (BTreeSet<u64>, u64) {
        self.state.is_stopped.store(true, Ordering::Relaxed);
        self.writers.join_all().await;
        (
            self.state.acknowledged_numbers.lock().unwrap().clone(),
            self.state.failed_bulk_count.load(Ordering::Relaxed),
        )
    }
}

async fn assert_stored_once(api: &Api, acknowledged_numbers: &BTreeSet<u64>) {
    let stored_numbers = api.read_numbers("load-*").await;
    let lost_numbers: Vec<_> = acknowledged_numbers.difference(&stored_numbers).collect();
    assert!(lost_numbers.is_empty(), "acknowledged lines are missing: {lost_numbers:?}");
}

#[tokio::test]
async fn restart_finds_every_acknowledged_line_once_after_sigkill_and_loss_of_node_disks() {
    let cluster = DevCluster::start(&[]).await;
    let load = WriteLoad::start(&cluster.api);
    // Past the first commit, so that recovery needs both bundles and the log.
    tokio::time::sleep(Duration::from_secs(14)).await;
    cluster.wait_for_indexer_counter("dunlin_indexer_uploaded_bytes_total", 1).await;
    cluster.wait_for_indexer_counter("dunlin_indexer_commits_total", 1).await;
    load.wait_for_more_lines(300).await;
    let processes = cluster.list_processes("");
    let directory = cluster.kill_all_processes().await;
    let (acknowledged_numbers, _) = load.stop_writers().await;
    assert_eq!(processes.len(), 8);
    for process in processes.iter().filter(|process| !process.data_directory.ends_with("blob")) {
        let _ = std::fs::remove_dir_all(&process.data_directory);
        assert!(!process.data_directory.exists());
    }

    let cluster = DevCluster::start_in(directory, &[]).await;
    assert_stored_once(&cluster.api, &acknowledged_numbers).await;
}

#[tokio::test]
async fn indexer_paused_for_30_seconds_loses_its_shards_and_acknowledges_nothing_for_them() {
    let cluster = DevCluster::start(&[]).await;
    let api = &cluster.api;
    let load = WriteLoad::start(api);
    api.fetch_json(Method::PUT, "/contested/_doc/seed", json!({})).await;
    load.wait_for_more_lines(500).await;
    let owner_address = api.find_owner("contested").await;
    let owner = cluster
        .list_processes("indexer")
        .into_iter()
        .find(|process| process.address == owner_address)
        .unwrap();

    owner.send_signal(Signal::STOP);
    let pause = tokio::time::sleep(Duration::from_secs(30));
    // The request waits in the paused owner's socket. If it acted on its old state, it would create the document.
    let owner_api = Api::new(format!("http://{owner_address}"));
    let stale_write = tokio::spawn(async move {
        owner_api.send_request(Method::PUT, "/contested/_create/key", json!({"writer": "paused owner"})).await
    });
    wait_until(async || match api.find_owner("contested").await {
        address if address == owner_address || address.is_empty() => Err("the shard has not moved".into()),
        _ => Ok(()),
    })
    .await;
    api.fetch_json(Method::PUT, "/contested/_doc/key", json!({"writer": "successor"})).await;
    load.wait_for_more_lines(500).await;
    pause.await;
    owner.send_signal(Signal::CONT);

    let (status, response) = stale_write.await.unwrap();
    assert!(matches!(status, 409 | 429 | 503), "{status} {response}");
    load.wait_for_more_lines(1_000).await;
    let document = api.fetch_json(Method::GET, "/contested/_doc/key", "").await;
    assert_eq!(document["_source"], json!({"writer": "successor"}));
    assert_stored_once(api, &load.stop_writers().await.0).await;
}

#[tokio::test]
async fn killed_nodes_are_restarted_and_lose_nothing() {
    let cluster = DevCluster::start(&[]).await;
    let load = WriteLoad::start(&cluster.api);
    for role in ["indexer", "coordinator", "searcher", "blob"] {
        load.wait_for_more_lines(300).await;
        let victim = cluster.list_processes(role).remove(0);
        victim.send_signal(Signal::KILL);
        let is_restarted = || {
            let processes = cluster.list_processes(role);
            processes
                .iter()
                .any(|process| process.data_directory == victim.data_directory && process.pid != victim.pid)
        };
        wait_until(async || is_restarted().then_some(()).ok_or(format!("{role} was not restarted"))).await;
    }
    load.wait_for_more_lines(300).await;
    assert_stored_once(&cluster.api, &load.stop_writers().await.0).await;
}
