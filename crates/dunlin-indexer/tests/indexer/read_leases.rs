//! What an owner waits for while a read lease runs. Node 2 is the holder, and confirms no invalidation.

use dunlin_core::limits::CLOCK_DRIFT_FACTOR;
use dunlin_core::{MonotonicTime, NodeId, ShardId};
use dunlin_indexer::IndexerConfig;
use dunlin_protocol::*;

use crate::harness::*;

/// Returns the end of a lease that began at an advance, on the slowest permitted clock.
async fn acquire_lease(cluster: &Cluster, view: &ShardViewRequest) -> MonotonicTime {
    let request_lease = async |known_event_number| {
        let request = ReadLeaseRequest { holder: NodeId(3), view: view.clone(), known_event_number };
        cluster.call_node(0, &request).await.unwrap()
    };
    request_lease(Some(request_lease(None).await.event_number)).await;
    let (send_time, duration) = (cluster.get_time(), request_lease(None).await.duration);
    assert!(duration.as_millis() > 900, "duration={duration:?}");
    send_time + duration.mul_f64(CLOCK_DRIFT_FACTOR - 0.001)
}

#[tokio::test(start_paused = true)]
async fn nothing_becomes_visible_during_an_unconfirmed_lease() {
    for (seed, cause) in
        (0..).zip(["token", "wait_for", "deletion", "release", "failover", "fenced"].repeat(3))
    {
        let (cluster, index) = (Cluster::start(seed, 3, IndexerConfig::default()).await, create_index(1, 1));
        (0..2).for_each(|number| cluster.get_node(number).backend.replace_bucket(cluster.bucket.clone()));
        cluster.write_documents(&index, &create_lines(0..1)).await;
        cluster.assert_lines(&index, 1).await;
        let mut request = create_view_request(&index, ViewRequirement::Recent);
        let lease_end = acquire_lease(&cluster, &request).await;
        let mut batch = cluster.create_batch(&index, &create_lines(1..2));
        batch.wait_until_visible = cause != "token";
        let replace_owner = async || {
            cluster.sleep_seconds(0.2).await;
            cluster.freeze_cluster_state(0);
            cluster.set_member(0, false);
            cluster.assign_all_shards(1);
        };
        match cause {
            "release" => cluster.assign_shard(ShardId(1), 1),
            "failover" => replace_owner().await,
            _ => {}
        }
        match cause {
            "deletion" => cluster.change_index(ShardId(1), IndexChange::Delete(index.uuid)).await,
            "fenced" => drop(futures::join!(cluster.send_batch(&batch), replace_owner())),
            _ => request.minimum_sequence = cluster.send_batch(&batch).await.remove(0).unwrap().sequence,
        }
        if cause == "token" {
            cluster.get_view(&request).await;
        }
        assert!(cluster.get_time() >= lease_end, "{cause}: {:?} early", lease_end - cluster.get_time());
    }
}

#[tokio::test(start_paused = true)]
async fn scheduled_advance_needs_no_confirmation() {
    let (cluster, index) = (Cluster::start(0, 3, IndexerConfig::default()).await, create_index(1, 1));
    let request = create_view_request(&index, ViewRequirement::Recent);
    // The rounds span a commit.
    for number in 0..10 {
        let lease_end = acquire_lease(&cluster, &request).await;
        let receipt =
            cluster.write_documents(&index, &create_lines(number..number + 1)).await.remove(0).unwrap();
        cluster.environment.sleep_until(lease_end).await;
        cluster.sleep_seconds(0.05).await;
        assert_eq!(cluster.get_view(&request).await.sequence, receipt.sequence);
    }
    assert_eq!(cluster.get_node(0).get_metric("lease_invalidations_total"), 0);
}

#[tokio::test(start_paused = true)]
async fn forced_advances_suspend_only_the_leases_of_their_own_tenant() {
    for (cause, tenant) in ["wait_for", "token"].into_iter().flat_map(|cause| [(cause, 1), (cause, 2)]) {
        let cluster = Cluster::start(0, 3, IndexerConfig::default()).await;
        let (leased_index, index) = (create_index(1, 1), create_index(2, 1));
        cluster.get_node(2).server.register_handler(|_: InvalidateLeaseRequest| async { Ok(()) });
        let batch = cluster.create_batch(&leased_index, &create_lines(0..1));
        cluster.send_batch(&WriteBatch { tenant: Some(1), ..batch }).await;
        let view = create_view_request(&leased_index, ViewRequirement::Recent);
        let request = ReadLeaseRequest { holder: NodeId(3), view, known_event_number: None };
        let mut refusal_count = 0;
        for number in 0..30 {
            let response = cluster.call_node(0, &request).await.unwrap();
            refusal_count += u32::from(response.renewal_delay.as_secs() >= 2);
            let (start_time, batch) =
                (cluster.get_time(), cluster.create_batch(&index, &create_lines(number..number + 1)));
            let batch = WriteBatch { tenant: Some(tenant), wait_until_visible: cause == "wait_for", ..batch };
            let minimum_sequence = cluster.send_batch(&batch).await.remove(0).unwrap().sequence;
            let view =
                ShardViewRequest { minimum_sequence, ..create_view_request(&index, ViewRequirement::Recent) };
            assert_eq!(cluster.get_view(&view).await.sequence, minimum_sequence);
            assert!((cluster.get_time() - start_time).as_millis() < 1_500);
        }
        assert_eq!(refusal_count > 0, tenant == 1, "{cause} of tenant {tenant}: {refusal_count} refusals");
    }
}
