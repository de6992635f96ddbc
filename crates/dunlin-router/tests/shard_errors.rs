//! What a write reports when one of its shards fails.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_catalog::{AutoCreate, CatalogClient, CatalogService, CatalogShard};
use dunlin_cluster::{ClusterState, Member, Membership, MemoryNetwork, Role};
use dunlin_core::{Environment, Epoch, Error, ErrorKind, NodeId, Result, SequenceNumber, ShardId};
use dunlin_protocol::{
    BatchOutcome, BatchProgressRequest, BatchResponse, CheckAdmissionRequest, Headroom, WriteBatch,
    WriteCondition,
};
use dunlin_router::{BulkWrite, ItemAction, Router, TargetName, WriteItem};

const FAILING_SHARD: ShardId = ShardId(1);
const INDEX_COUNT: usize = 8;

struct EmptyCatalogShard;

#[async_trait]
impl CatalogShard for EmptyCatalogShard {
    fn get_epoch(&self) -> u64 {
        1
    }

    async fn load_entries(&self) -> Result<Vec<(String, Bytes)>> {
        Ok(Vec::new())
    }

    async fn write_entries(&self, _: Vec<(String, Option<Bytes>)>) -> Result<()> {
        Ok(())
    }

    fn get_unconfirmed_age(&self) -> Option<std::time::Duration> {
        None
    }

    async fn confirm_lease(&self) -> Result<()> {
        Ok(())
    }

    async fn confirm_ownership(&self) -> Result<()> {
        Ok(())
    }
}

/// Writes one line to each of several indexes while `FAILING_SHARD` answers with `kind` for `fault_seconds`.
/// Returns for each item whether its index is on that shard, and its error.
async fn write_lines(kind: ErrorKind, fault_seconds: u64) -> Result<Vec<(bool, Option<ErrorKind>)>> {
    write_items(kind, fault_seconds, None, Arc::default()).await
}

/// As `write_lines`, with `id` on every item.
async fn write_items(
    kind: ErrorKind,
    fault_seconds: u64,
    id: Option<&str>,
    logged_count: Arc<AtomicUsize>,
) -> Result<Vec<(bool, Option<ErrorKind>)>> {
    let environment = Environment::create_seeded(1);
    let server = MemoryNetwork::new().start_server(&environment, "node:1").await?;
    let membership = Membership::create_static(&environment, server.get_client(), NodeId(0));
    let mut state = ClusterState::default();
    let member = Member::new(NodeId(0), Role::Indexer, server.get_address().clone());
    state.members.insert(member.id, Arc::new(member));
    state.shard_owners = (0..4).map(|_| Some(NodeId(0))).collect();
    membership.replace_state(state);
    let service = CatalogService::start(&environment, &server, membership.clone());
    service.attach_shard(Arc::new(EmptyCatalogShard));
    server.register_handler(|_: CheckAdmissionRequest| std::future::ready(Ok(Headroom::Ample)));
    server.register_handler(|_: BatchProgressRequest| std::future::ready(Ok(None)));
    let (clock, end_time) =
        (environment.clone(), environment.get_monotonic_time() + Duration::from_secs(fault_seconds));
    server.register_handler(move |batch: WriteBatch| {
        if batch.shard == FAILING_SHARD && clock.get_monotonic_time() < end_time {
            return std::future::ready(Err(Error { kind, message: "the batch is refused".into() }));
        }
        if !batch.is_dry_run {
            logged_count.fetch_add(batch.operations.len(), Ordering::Relaxed);
        }
        let outcome = BatchOutcome {
            epoch: Epoch(1),
            first_sequence: SequenceNumber(1),
            last_sequence: SequenceNumber(batch.operations.len() as u64),
            exceptions: Vec::new(),
            hot_indexes: Vec::new(),
        };
        std::future::ready(Ok(BatchResponse::Applied(outcome, Headroom::Ample, Vec::new())))
    });

    let create_target =
        |number| TargetName { name: format!("logs-{number}"), auto_create: AutoCreate::Index };
    let create_item = |target| WriteItem {
        target,
        action: ItemAction::Create,
        condition: WriteCondition::None,
        id: id.map(Into::into),
        source: Bytes::from_static(b"{}"),
    };
    let write = BulkWrite {
        targets: (0..INDEX_COUNT).map(create_target).collect(),
        items: (0..INDEX_COUNT).map(create_item).collect(),
        ..BulkWrite::default()
    };
    let router = Router::new(&environment, membership.clone(), CatalogClient::new(&environment, membership));
    let outcome = router.write_documents(Arc::new(write)).await?;
    let items = outcome.indexes.into_iter().flatten().zip(outcome.items);
    Ok(items
        .map(|(index, item)| (index.shards == [FAILING_SHARD], item.err().map(|error| error.kind)))
        .collect())
}

#[tokio::test(start_paused = true)]
async fn permanent_error_of_a_shard_fails_only_its_items() {
    let mut items = write_lines(ErrorKind::LimitExceeded, 3_600).await.unwrap();
    assert_eq!(items.len(), INDEX_COUNT);
    items.sort_by_key(|item| item.0);
    items.dedup();
    assert_eq!(items, [(false, None), (true, Some(ErrorKind::LimitExceeded))]);
}

#[tokio::test(start_paused = true)]
async fn transient_error_of_a_shard_fails_the_write() {
    for kind in [ErrorKind::Overloaded, ErrorKind::Unavailable, ErrorKind::OutcomeUnknown, ErrorKind::Corrupt]
    {
        assert_eq!(write_lines(kind, 3_600).await.unwrap_err().kind, ErrorKind::OutcomeUnknown);
    }
}

#[tokio::test(start_paused = true)]
async fn partly_applied_write_outlasts_overload_but_not_an_outage() {
    let items = write_lines(ErrorKind::Overloaded, 70).await.unwrap();
    assert!(items.len() == INDEX_COUNT && items.iter().all(|(_, error)| error.is_none()));
    assert_eq!(write_lines(ErrorKind::Unavailable, 9).await.unwrap_err().kind, ErrorKind::OutcomeUnknown);
}

#[tokio::test(start_paused = true)]
async fn write_that_needs_a_damaged_segment_stores_nothing_on_any_shard() {
    for (fault_seconds, expected) in [(3_600, (Some(ErrorKind::Corrupt), 0)), (0, (None, INDEX_COUNT))] {
        let logged_count = Arc::<AtomicUsize>::default();
        let result = write_items(ErrorKind::Corrupt, fault_seconds, Some("a"), logged_count.clone()).await;
        assert_eq!((result.err().map(|error| error.kind), logged_count.load(Ordering::Relaxed)), expected);
    }
}
