//! Backpressure and store outages.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use dunlin_catalog::{CatalogClient, IndexDefinition, IndexSettings, Retention};
use dunlin_core::ErrorKind;
use dunlin_indexer::IndexerConfig;
use dunlin_protocol::*;
use futures::future::join_all;

use crate::harness::*;

const MAX_UNCOMMITTED_BYTES: usize = 400_000;

fn create_small_config() -> IndexerConfig {
    IndexerConfig { max_uncommitted_bytes: MAX_UNCOMMITTED_BYTES, ..create_short_config() }
}

#[tokio::test(start_paused = true)]
async fn refuses_writes_during_outage_and_resumes() {
    let (cluster, index) = (Cluster::start(1, 1, create_small_config()).await, create_index(1, 1));
    let node = cluster.get_node(0);
    let batches: Vec<_> = (0..600)
        .map(|number| cluster.create_batch(&index, &create_lines(number * 20..number * 20 + 20)))
        .collect();
    node.backend.set_rule(|_, _| Some(Fault::Lose));
    let send_once = async |(number, batch): (u32, &WriteBatch)| {
        cluster.sleep_seconds(f64::from(number) / 10.0).await;
        let kind = cluster.call_node(0, batch).await.unwrap_err().kind;
        assert!(node.get_metric("uncommitted_bytes") < MAX_UNCOMMITTED_BYTES as u64 + 5_000);
        kind
    };
    let kinds = join_all((0..).zip(&batches).map(send_once)).await;
    assert!(kinds[25..].iter().all(|&kind| kind == ErrorKind::Overloaded), "{kinds:?}");
    node.backend.clear_rule();
    let start_time = cluster.get_time();
    cluster.send_batch(&batches[599]).await;
    assert!(cluster.get_time() - start_time < Duration::from_secs(5));
    join_all(batches.iter().map(|batch| cluster.send_batch(batch))).await;
    cluster.assert_lines(&index, 12_000).await;
}

#[tokio::test(start_paused = true)]
async fn refuses_heaviest_index_first() {
    for seed in 0..24 {
        check_heaviest_index_is_refused_first(seed).await;
    }
}

async fn check_heaviest_index_is_refused_first(seed: u64) {
    let cluster = Cluster::start(seed, 1, create_small_config()).await;
    let (heavy_index, light_index) = (create_index(1, 1), create_index(2, 1));
    cluster.get_node(0).backend.set_rule(|_, key| key.starts_with("data-").then_some(Fault::Lose));
    let line_count = Cell::new(0);
    let error = loop {
        let batch =
            cluster.create_batch(&heavy_index, &create_lines(line_count.get()..line_count.get() + 100));
        match cluster.call_node(0, &batch).await {
            Ok(_) => line_count.set(line_count.get() + 100),
            Err(error) => break error,
        }
    };
    assert_eq!(error.kind, ErrorKind::Overloaded);
    cluster.call_node(0, &cluster.create_batch(&light_index, &create_lines(0..1))).await.unwrap();
    cluster.restart_all_nodes().await;
    cluster.assert_lines(&heavy_index, line_count.get()).await;
    cluster.assert_lines(&light_index, 1).await;
}

#[tokio::test(start_paused = true)]
async fn reports_only_hot_indexes_with_generated_ids() {
    let cluster =
        Cluster::start(3, 1, IndexerConfig { hot_index_bytes_per_second: 1_000, ..create_short_config() })
            .await;
    let client_writes: Vec<_> = (0..5_000).map(|number| create_put(&number.to_string(), "{}")).collect();
    for (uuid, writes, is_hot) in
        [(1, create_lines(0..5_000), true), (2, create_lines(0..5), false), (3, client_writes, false)]
    {
        let index = create_index(uuid, 1);
        let response = cluster.call_node(0, &cluster.create_batch(&index, &writes)).await.unwrap();
        assert!(
            matches!(response, BatchResponse::Applied(outcome, ..) if outcome.hot_indexes.contains(&index.uuid) == is_hot)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn burst_that_has_ended_does_not_keep_an_index_hot() {
    let cluster =
        Cluster::start(3, 1, IndexerConfig { hot_index_bytes_per_second: 1_000, ..create_short_config() })
            .await;
    let index = create_index(1, 1);
    cluster.write_documents(&index, &create_lines(0..5_000)).await;
    cluster.sleep_seconds(10.0).await;
    let response = cluster.call_node(0, &cluster.create_batch(&index, &create_lines(0..5))).await.unwrap();
    assert!(matches!(response, BatchResponse::Applied(outcome, ..) if outcome.hot_indexes.is_empty()));
}

#[tokio::test(start_paused = true)]
async fn reports_a_recovered_index_as_hot_only_if_the_catalog_has_its_retention() {
    let cluster =
        Cluster::start(3, 1, IndexerConfig { hot_index_bytes_per_second: 1_000, ..create_short_config() })
            .await;
    let mut index = create_index(1, 1);
    std::sync::Arc::make_mut(&mut index).retention_seconds = Some(9_000);
    cluster.send_batch(&cluster.create_batch(&index, &create_lines(0..1))).await;
    let node = cluster.restart_all_nodes().await;
    cluster.wait_until_served().await;
    for (catalog_seconds, is_hot) in [(None, false), (Some(9_000), true), (Some(30), false)] {
        if catalog_seconds.is_some() {
            let mut delivered = index.clone();
            std::sync::Arc::make_mut(&mut delivered).retention_seconds = catalog_seconds;
            cluster.change_index(index.shards[0], dunlin_protocol::IndexChange::Update(delivered)).await;
        }
        let batch = cluster.create_batch(&index, &create_lines(0..5_000));
        let response = cluster.call_node(node, &batch).await.unwrap();
        assert!(
            matches!(response, BatchResponse::Applied(outcome, ..) if outcome.hot_indexes.contains(&index.uuid) == is_hot),
            "catalog_seconds={catalog_seconds:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn index_does_not_grow_while_a_running_owner_has_a_retention_that_the_catalog_lacks() {
    for lost_seconds in [Some(9_000), None] {
        let cluster = Cluster::start(3, 1, create_short_config()).await;
        let create_client =
            || CatalogClient::new(&cluster.environment, cluster.get_node(0).membership.clone());
        let settings = IndexSettings { retention: Some(Retention::Seconds(30)), ..Default::default() };
        let definition = IndexDefinition { settings: settings.clone(), ..Default::default() };
        let index = create_client().create_index("logs", definition).await.unwrap();
        // The owner reports its versions to the catalog only before its first expiry round.
        cluster.sleep_seconds(20.0).await;
        let lost =
            IndexMetadata { version: 2, retention_seconds: lost_seconds, ..IndexMetadata::clone(&index) };
        cluster.change_index(index.shards[0], IndexChange::Update(Arc::new(lost))).await;
        for expected_count in [1, 2] {
            create_client().request_growth(&index, index.shards[0]);
            cluster.sleep_seconds(20.0).await;
            assert_eq!(create_client().get_index("logs").await.unwrap().shards.len(), expected_count);
            // The first update gets the lost version's number, so the shard applies only the second.
            for _ in 0..2 {
                create_client().update_settings(vec![index.uuid], settings.clone()).await.unwrap();
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn declines_only_stored_chunks_and_delays_none() {
    let config = IndexerConfig { served_bytes_per_core_second: 10_000, ..IndexerConfig::default() };
    let cluster = Cluster::start(4, 1, config).await;
    for (uuid, requirement) in [(1, ViewRequirement::Committed), (2, ViewRequirement::Acknowledged)] {
        let index = create_index(uuid, 1);
        cluster.write_documents(&index, &create_lines(0..1_000)).await;
        let view = cluster.get_view(&create_view_request(&index, requirement)).await;
        let (entry, start_time) = (&get_full_list(&view)[0], cluster.get_time());
        let responses = join_all((0..200).map(|_| cluster.read_from_owner(entry))).await;
        let served_count = responses.into_iter().filter_map(Result::unwrap).count();
        match entry.location {
            SegmentLocation::Fresh => assert_eq!(served_count, 200),
            SegmentLocation::Committed { .. } => assert!((1..20).contains(&served_count), "{served_count}"),
        }
        assert_eq!(cluster.get_time(), start_time);
    }
}

#[tokio::test(start_paused = true)]
async fn busy_owner_declines_only_the_large_reads_of_a_request() {
    let config = IndexerConfig { served_bytes_per_core_second: 1_000_000, ..IndexerConfig::default() };
    let (cluster, index) = (Cluster::start(4, 1, config).await, create_index(1, 1));
    cluster.write_documents(&index, &create_lines(0..1_000)).await;
    let view = cluster.get_view(&create_view_request(&index, ViewRequirement::Committed)).await;
    let id = get_full_list(&view)[0].summary.id;
    let create_chunk = |length| (id, dunlin_core::ChunkRange { offset: 0, length });
    // The first read takes half of the budget, although it lies outside the segment.
    let chunks = [300_000, 100, 300_000, 100, 100].map(create_chunk).to_vec();
    for _ in 0..2 {
        let request = ReadChunksRequest { chunks: chunks.clone(), is_stored: true };
        let results = cluster.call_node(0, &request).await.unwrap().value;
        assert_eq!(Vec::from_iter(results.iter().map(Option::is_some)), [false, true, false, true, true]);
    }
}

#[tokio::test(start_paused = true)]
async fn writes_and_views_continue_without_any_one_log_prefix() {
    for prefix in dunlin_store::layout::list_log_prefixes() {
        let (cluster, index) = (Cluster::start(5, 2, IndexerConfig::default()).await, create_index(1, 1));
        cluster.get_node(0).backend.set_rule(move |_, key| key.starts_with(&prefix).then_some(Fault::Lose));
        for number in 0..100 {
            cluster
                .call_node(0, &cluster.create_batch(&index, &create_lines(number..number + 1)))
                .await
                .unwrap();
            cluster.get_node_view(0, &create_view_request(&index, ViewRequirement::Recent)).await.unwrap();
        }
        cluster.kill_node(0);
        cluster.assign_all_shards(1);
        cluster.assert_lines(&index, 100).await;
    }
}

/// Writes batches of 100 lines until one is refused, and returns that one.
async fn write_until_refused(
    cluster: &Cluster,
    tenant: Option<u64>,
    create_target: impl Fn(u64) -> Arc<IndexMetadata>,
) -> WriteBatch {
    for number in 0..1_000 {
        let batch =
            WriteBatch { tenant, ..cluster.create_batch(&create_target(number), &create_lines(0..100)) };
        if let Err(error) = cluster.call_node(0, &batch).await {
            assert_eq!(error.kind, ErrorKind::Overloaded);
            return batch;
        }
    }
    panic!("none of 1,000 batches was refused");
}

#[tokio::test(start_paused = true)]
async fn shard_that_cannot_commit_leaves_budget_to_other_shards() {
    let cluster = Cluster::start(6, 1, create_small_config()).await;
    let node = cluster.get_node(0);
    node.backend.set_rule(|_, key| key.contains("/00001/").then_some(Fault::Lose));
    cluster.sleep_seconds(20.0).await;
    write_until_refused(&cluster, None, |number| create_index(10 + number, 1)).await;
    assert!(node.get_metric("uncommitted_bytes") < MAX_UNCOMMITTED_BYTES as u64 / 3);
    for _ in 0..100 {
        cluster
            .call_node(0, &cluster.create_batch(&create_index(1, 0), &create_lines(0..100)))
            .await
            .unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_heaviest_tenant_first_and_finishes_admitted_write() {
    let config = IndexerConfig { commit_interval: Duration::from_secs(1_000), ..create_small_config() };
    let cluster = Cluster::start(7, 1, config).await;
    cluster.get_node(0).backend.set_rule(|_, key| key.starts_with("data-").then_some(Fault::Lose));
    let refused = write_until_refused(&cluster, Some(1), |number| create_index(10 + number, 1)).await;
    for (tenant, expected) in [(1, Err(ErrorKind::Overloaded)), (2, Ok(Headroom::Low))] {
        let operation_counts = vec![(refused.indexes[0].uuid, 100)];
        let batch = Some(BatchSummary {
            byte_count: refused.payload.len(),
            operation_counts,
            tenant: Some(tenant),
            ..BatchSummary::default()
        });
        let result = cluster.call_node(0, &CheckAdmissionRequest { shard: refused.shard, batch }).await;
        assert_eq!(result.map_err(|error| error.kind), expected);
    }
    cluster.call_node(0, &WriteBatch { is_admitted: true, ..refused }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn decodes_rows_of_cached_segments_and_declines_others() {
    let (cluster, index) = (Cluster::start(4, 1, IndexerConfig::default()).await, create_index(1, 1));
    cluster.write_documents(&index, &create_lines(0..3_000)).await;
    let view = cluster.get_view(&create_view_request(&index, ViewRequirement::Committed)).await;
    // By then the segment has moved from memory to the disk cache.
    cluster.sleep_seconds(130.0).await;
    let entry = &get_full_list(&view)[0];
    let (summary, bytes) = (&entry.summary, cluster.read_from_owner(entry).await.unwrap().unwrap());
    let reader = dunlin_segment::SegmentReader::open(summary, bytes.slice(summary.footer.offset as usize..));
    let expected_rows = reader.unwrap().fetch_rows(&bytes, &[0, 2_999]).unwrap();
    let mut unknown_summary = summary.clone();
    unknown_summary.id.number += 1_000;
    for (summary, rows, expected) in [
        (summary, vec![0, 2_999], Some(expected_rows)),
        (summary, vec![3_000], None),
        (summary, (0..3_000).collect(), None),
        (&unknown_summary, vec![0], None),
    ] {
        let request = dunlin_protocol::ReadRowsRequest {
            segments: vec![(summary.clone(), rows)],
            includes_sources: true,
        };
        assert_eq!(cluster.call_node(0, &request).await.unwrap().value, [expected]);
    }
}

/// Checks admission during one log upload and after it, once 30 uploads have each taken `upload_delay` longer.
async fn check_admission_with_slow_log(upload_delay: Duration) -> [Result<Headroom, ErrorKind>; 2] {
    let config = IndexerConfig { max_unconfirmed_bytes: 8_000, ..IndexerConfig::default() };
    let (cluster, index) = (Cluster::start(8, 1, config).await, create_index(1, 1));
    cluster.get_node(0).backend.set_rule(move |method, key| {
        (method == Method::Put && key.starts_with("log-")).then_some(Fault::Delay(upload_delay))
    });
    for _ in 0..30 {
        cluster.write_documents(&index, &create_lines(0..1_000)).await;
    }
    let batch = cluster.create_batch(&index, &create_lines(0..1_000));
    let check_admission = async || {
        cluster.sleep_seconds(0.05).await;
        let summary = BatchSummary {
            byte_count: 100,
            operation_counts: vec![(index.uuid, 1)],
            ..BatchSummary::default()
        };
        let request = CheckAdmissionRequest { shard: batch.shard, batch: Some(summary) };
        cluster.call_node(0, &request).await.map_err(|error| error.kind)
    };
    let (response, concurrent_result) = tokio::join!(cluster.call_node(0, &batch), check_admission());
    response.unwrap();
    [concurrent_result, check_admission().await]
}

#[tokio::test(start_paused = true)]
async fn lowers_budget_of_slow_log() {
    assert_eq!(check_admission_with_slow_log(Duration::ZERO).await, [Ok(Headroom::Ample); 2]);
    let expected = [Ok(Headroom::Low), Ok(Headroom::Ample)];
    assert_eq!(check_admission_with_slow_log(Duration::from_secs(1)).await, expected);
}

#[tokio::test(start_paused = true)]
async fn refuses_delayed_write_with_too_little_time_for_slow_log() {
    let expected = [Err(ErrorKind::Overloaded), Ok(Headroom::Ample)];
    assert_eq!(check_admission_with_slow_log(Duration::from_secs(3)).await, expected);
}

/// No commit succeeds, and each admitted update rewrites 5 MiB, of a limit of 64.
#[tokio::test(start_paused = true)]
async fn updates_of_large_documents_leave_memory_to_other_writes() {
    let config = IndexerConfig { max_uncommitted_bytes: 64 << 20, ..IndexerConfig::default() };
    let (cluster, index) = (Cluster::start(1, 1, config).await, create_index(1, 1));
    let source = format!(r#"{{"text":"{}"}}"#, " ".repeat(5 << 20));
    for number in 0..12 {
        cluster.write_document(&index, create_put(&number.to_string(), &source)).await.unwrap();
    }
    cluster.sleep_seconds(12.0).await;
    cluster.get_node(0).backend.set_rule(|method, key| {
        (method == Method::Put && key.starts_with("data-")).then_some(Fault::Delay(Duration::from_secs(60)))
    });
    let mut applied_count = 0;
    for number in 0..12 {
        let mut batch = cluster.create_batch(&index, &[create_update(&number.to_string(), r#"{"n":1}"#)]);
        batch.is_admitted = true;
        applied_count += usize::from(cluster.call_node(0, &batch).await.is_ok());
    }
    assert_eq!(applied_count, 9);
    let batch = cluster.create_batch(&create_index(2, 2), &create_lines(0..1));
    cluster.call_node(0, &batch).await.unwrap();
}
