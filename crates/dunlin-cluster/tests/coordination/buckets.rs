//! Copies, replicas and restores of a bucket, and addresses that another process reuses.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::*;
use dunlin_core::ErrorKind;
use dunlin_store::layout::COORDINATOR_KEY;
use dunlin_store::{
    BackendError, LatencyProfile, MemoryBackend, PutCondition, StoreBackend, StoreGenerations,
};
use futures::FutureExt;

use crate::fixture::{TestCluster, TestNode};
use crate::start_cluster;

async fn copy_leader_record(source: &MemoryBackend, target: &MemoryBackend) {
    let bytes = source.get_object(COORDINATOR_KEY, None).await.unwrap().bytes;
    target.put_object(COORDINATOR_KEY, vec![bytes], PutCondition::None).await.unwrap();
}

/// Nodes that start afterwards use the copy. Returns the original.
async fn switch_to_copy(cluster: &mut TestCluster) -> MemoryBackend {
    let source = std::mem::replace(&mut cluster.backend, MemoryBackend::new());
    copy_leader_record(&source, &cluster.backend).await;
    source
}

fn get_member_count(node: &TestNode) -> usize {
    node.membership.get_state().members.len()
}

fn has_diverged(node: &TestNode) -> bool {
    node.membership.get_lineage().wait_for_divergence().now_or_never().is_some()
}

#[tokio::test(start_paused = true)]
async fn copy_of_running_cluster_forms_a_separate_cluster() {
    let (mut cluster, nodes) = start_cluster().await;
    switch_to_copy(&mut cluster).await;
    let workers = [cluster.start_node(Role::Indexer).await, cluster.start_node(Role::Searcher).await];
    cluster.advance_time(20.0).await;
    assert_eq!(
        (workers.each_ref().map(get_member_count), get_member_count(&nodes.searchers[0])),
        ([0, 0], 12)
    );

    let _coordinator = cluster.start_node(Role::Coordinator).await;
    cluster.advance_time(20.0).await;
    assert_eq!(
        (workers.each_ref().map(get_member_count), get_member_count(&nodes.searchers[0])),
        ([3, 3], 12)
    );
    assert!(!nodes.searchers.iter().chain(&workers).any(has_diverged));
}

#[tokio::test(start_paused = true)]
async fn writer_on_a_continuously_updated_replica_does_not_join() {
    let (mut cluster, nodes) = start_cluster().await;
    let source = switch_to_copy(&mut cluster).await;
    let writers = [cluster.start_node(Role::Indexer).await, cluster.start_node(Role::Coordinator).await];
    for _ in 0..4_000 {
        cluster.advance_time(0.005).await;
        copy_leader_record(&source, &cluster.backend).await;
    }
    assert_eq!(
        (writers.each_ref().map(get_member_count), get_member_count(&nodes.searchers[0])),
        ([0, 0], 12)
    );
}

#[tokio::test(start_paused = true)]
async fn call_fails_if_another_process_has_taken_the_address() {
    let (mut cluster, mut nodes) = start_cluster().await;
    let old_address = nodes.searchers.pop().unwrap().server.get_address().clone();
    cluster.backend = MemoryBackend::new();
    let foreign_node = cluster.start_node_at(Role::Searcher, old_address.as_str()).await;
    foreign_node.server.register_handler(async |_: ProbeRequest| Ok(()));
    let client = nodes.indexers[0].membership.get_rpc_client();
    let call = async |address| client.call(address, &ProbeRequest, Duration::from_secs(5)).await;
    assert_eq!(call(foreign_node.server.get_address()).await, Ok(()));
    let error = call(&old_address).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable);
    assert!(error.message.contains(&format!("the peer is node {}", foreign_node.id)), "{error}");
}

#[derive(serde::Serialize, serde::Deserialize)]
struct ProbeRequest;

dunlin_protocol::declare_rpc!(98, ProbeRequest => ());

#[tokio::test(start_paused = true)]
async fn every_node_detects_a_restored_or_emptied_bucket() {
    for is_emptied in [false, true] {
        let (cluster, nodes) = start_cluster().await;
        let backup = MemoryBackend::new();
        copy_leader_record(&cluster.backend, &backup).await;
        cluster.advance_time(5.0).await;
        if is_emptied {
            cluster.backend.delete_objects(&[COORDINATOR_KEY.to_owned()]).await.unwrap();
        } else {
            copy_leader_record(&backup, &cluster.backend).await;
        }
        cluster.advance_time(10.0).await;
        assert!(nodes.coordinators.iter().chain(&nodes.indexers).chain(&nodes.searchers).all(has_diverged));
        assert!(!nodes.coordinators.iter().any(TestNode::is_leader));
    }
}

#[tokio::test(start_paused = true)]
async fn survivor_detects_a_restore_after_the_new_history_has_overtaken_its_own() {
    for is_restored in [false, true] {
        let (mut cluster, mut nodes) = start_cluster().await;
        let (survivor, backup) = (nodes.searchers.pop().unwrap(), MemoryBackend::new());
        copy_leader_record(&cluster.backend, &backup).await;
        cluster.advance_time(5.0).await;
        drop(nodes);
        cluster.advance_time(2.0).await;
        // The survivor's store is unchanged until three further terms have passed in a copy.
        let bucket = switch_to_copy(&mut cluster).await;
        if is_restored {
            copy_leader_record(&backup, &cluster.backend).await;
        }
        let mut coordinator = None;
        for _ in 0..3 {
            coordinator = Some(cluster.start_node(Role::Coordinator).await);
            cluster.advance_time(15.0).await;
        }
        copy_leader_record(&cluster.backend, &bucket).await;
        cluster.advance_time(5.0).await;
        let is_following = survivor.membership.get_state().leader == coordinator.map(|node| node.id);
        assert_eq!((has_diverged(&survivor), is_following), (is_restored, !is_restored));
    }
}

#[tokio::test(start_paused = true)]
async fn guarded_backend_sends_nothing_to_a_bucket_that_was_restored_during_a_pause() {
    let (cluster, nodes) = start_cluster().await;
    let (bucket, backup, indexer) = (MemoryBackend::new(), MemoryBackend::new(), &nodes.indexers[0]);
    let generations = Arc::new(StoreGenerations::new(&indexer.environment, &bucket));
    let guarded = indexer.membership.get_lineage().guard_backend(
        &indexer.environment,
        Arc::new(bucket.clone()),
        generations,
    );
    let put_object = async |key| guarded.put_object(key, Vec::new(), PutCondition::IfAbsent).await;
    copy_leader_record(&cluster.backend, &backup).await;
    cluster.advance_time(5.0).await;
    copy_leader_record(&cluster.backend, &bucket).await;
    put_object("after-pause").await.unwrap();

    // Without an interruption the record is not read.
    copy_leader_record(&backup, &bucket).await;
    cluster.advance_time(0.2).await;
    put_object("without-pause").await.unwrap();

    cluster.advance_time(1.0).await;
    assert!(matches!(put_object("after-restore").await, Err(BackendError::Unreachable(_))));
    assert_eq!(bucket.get_object("after-restore", None).await, Err(BackendError::NotFound));
    assert!(has_diverged(indexer));
}

#[tokio::test(start_paused = true)]
async fn guarded_backend_ends_a_stall_with_a_read_from_its_start() {
    for is_restored in [false, true] {
        let (cluster, nodes) = start_cluster().await;
        let (bucket, backup, indexer) = (MemoryBackend::new(), MemoryBackend::new(), &nodes.indexers[0]);
        let (environment, latency) = (&indexer.environment, Duration::from_secs(3));
        let profile =
            LatencyProfile { minimum: latency, maximum: latency, stall_probability: 0.0, stall: latency };
        let guarded = indexer.membership.get_lineage().guard_backend(
            environment,
            Arc::new(cluster.backend.with_latency(environment.clone(), profile)),
            Arc::new(StoreGenerations::new(environment, &bucket)),
        );
        copy_leader_record(&cluster.backend, &backup).await;
        let probe_store = async |number: u32| {
            environment.sleep(Duration::from_millis(200) * number).await;
            let response = environment.run_with_timeout(3 * latency, guarded.get_object("seal", None));
            let start_time = environment.get_monotonic_time();
            (response.await == Some(Err(BackendError::NotFound)))
                .then(|| environment.get_monotonic_time() - start_time)
        };
        let restore_bucket = async {
            environment.sleep(Duration::from_millis(23_200)).await;
            if is_restored {
                copy_leader_record(&backup, &cluster.backend).await;
            }
        };
        // No probe starts from 20 to 23 s, so no response arrives from 23 to 26 s.
        let probes = futures::future::join_all((0..=100).chain(115..150).map(probe_store));
        let (durations, ()) = tokio::join!(probes, restore_bucket);
        assert_eq!((durations[100].is_some(), has_diverged(indexer)), (true, is_restored));
        match is_restored {
            true => assert!(durations[101..].iter().all(Option::is_none), "{durations:?}"),
            false => assert!(durations[101].unwrap() < latency + Duration::from_secs(1), "{durations:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn first_leader_counts_the_shards_that_a_restored_record_lacks() {
    let (mut cluster, nodes) = start_cluster().await;
    drop(nodes);
    switch_to_copy(&mut cluster).await;
    let key = dunlin_store::layout::format_head_key(dunlin_core::ShardId(99));
    cluster.backend.put_object(&key, Vec::new(), PutCondition::None).await.unwrap();
    let indexers = cluster.start_nodes(Role::Indexer, 1).await;
    let coordinator = cluster.start_node(Role::Coordinator).await;
    cluster.advance_time(20.0).await;
    assert_eq!(coordinator.count_shards(&indexers), [100]);
}

/// Expected failure: see `journal/slow-store.md`. The response of such a read is held until the check has passed.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a read was sent before the leader record was checked")]
async fn guarded_backend_sends_no_read_after_a_stall_before_its_check() {
    let (cluster, nodes) = start_cluster().await;
    let (indexer, latency) = (&nodes.indexers[0], Duration::from_secs(3));
    let environment = &indexer.environment;
    let profile =
        LatencyProfile { minimum: latency, maximum: latency, stall_probability: 0.0, stall: latency };
    let guarded = indexer.membership.get_lineage().guard_backend(
        environment,
        Arc::new(cluster.backend.with_latency(environment.clone(), profile)),
        Arc::new(StoreGenerations::new(environment, &MemoryBackend::new())),
    );
    let probe_store = async |number: u32| {
        environment.sleep(Duration::from_millis(200) * number).await;
        let start_time = environment.get_monotonic_time();
        environment.run_with_timeout(3 * latency, guarded.get_object("seal", None)).await;
        environment.get_monotonic_time() - start_time
    };
    // No response arrives from 23 to 26 s, so the check cannot end before 26 s. Probe 127 starts at 25.4 s.
    let durations = futures::future::join_all((0..=100).chain(115..150).map(probe_store)).await;
    let wait = durations[101 + (127 - 115)] - latency;
    assert!(wait >= Duration::from_millis(500), "a read was sent before the leader record was checked");
}
