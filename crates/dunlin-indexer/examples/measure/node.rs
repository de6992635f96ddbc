//! One indexer that owns every shard, and its client.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cache::{ByteCache, CacheConfig, MemoryDisk};
use dunlin_cluster::{ClusterState, Member, Membership, MemoryNetwork, Role, RpcServer};
use dunlin_core::{Environment, IndexUuid, NodeId, Result, SequenceNumber, ShardId, Timestamp};
use dunlin_indexer::{Indexer, IndexerConfig};
use dunlin_protocol::*;
use dunlin_store::{LatencyProfile, MemoryBackend, Store};

pub const SHARD_COUNT: u64 = 8;
pub const SECOND: i64 = 1_000_000_000;

pub struct Node {
    pub environment: Environment,
    pub indexer: Indexer,
    server: RpcServer,
}

pub fn get_shard(index: u64) -> ShardId {
    ShardId((index % SHARD_COUNT) as u16)
}

pub fn create_batch(shard: ShardId, number: u64) -> WriteBatch {
    WriteBatch {
        id: BatchId { sender: NodeId(0), number },
        lowest_pending_number: number.saturating_sub(2_000),
        shard,
        wait_until_visible: false,
        indexes: Vec::new(),
        operations: Vec::new(),
        is_admitted: false,
        tenant: None,
        continuations: Vec::new(),
        is_dry_run: false,
        admission_timeout: None,
        accepts_id_window: false,
        payload: dunlin_protocol::BatchPayload::compress(Vec::new()).unwrap(),
    }
}

pub fn create_batch_index(index: u64) -> BatchIndex {
    let metadata = IndexMetadata {
        uuid: IndexUuid(index),
        name: String::new(),
        version: 1,
        shards: vec![get_shard(index)],
        home_shard_count: 1,
        mapping: Arc::default(),
        retention_seconds: Some(30 * 86_400),
        id_window_seconds: None,
        creation_time: 0,
    };
    BatchIndex {
        uuid: metadata.uuid,
        version: 1,
        metadata: Some(Arc::new(metadata)),
        timestamp_format: None,
        strict_fields_hash: None,
        pipelines_hash: 0,
    }
}

pub fn create_view_request(
    index: u64,
    start_time: Timestamp,
    known_version: Option<ViewVersion>,
) -> ViewRequest {
    let indexes = vec![IndexViewRequest {
        index: IndexUuid(index),
        start_time,
        known_version,
        known_segment_number: None,
    }];
    let (minimum_sequence, requirement) = (SequenceNumber(0), ViewRequirement::Recent);
    ViewRequest {
        shards: vec![ShardViewRequest { shard: get_shard(index), minimum_sequence, requirement, indexes }],
    }
}

impl Node {
    /// Returns once every shard is served.
    pub async fn start(
        seed: u64,
        bucket: &MemoryBackend,
        config: IndexerConfig,
        disk_bytes: u64,
    ) -> Result<Self> {
        let environment = Environment::create_seeded(seed);
        let server = MemoryNetwork::new().start_server(&environment, "indexer").await?;
        let member = Arc::new(Member::new(NodeId(seed), Role::Indexer, server.get_address().clone()));
        let membership = Membership::create_static(&environment, server.get_client(), member.id);
        let shard_owners = vec![Some(member.id); SHARD_COUNT as usize];
        membership.replace_state(ClusterState {
            shard_owners,
            members: [(member.id, member)].into(),
            ..Default::default()
        });
        let store = Store::new(
            environment.clone(),
            Arc::new(bucket.with_latency(environment.clone(), LatencyProfile::CLOUD)),
        );
        let cache_config = CacheConfig { memory_bytes: disk_bytes / 16, disk_bytes };
        let cache = ByteCache::new(environment.clone(), cache_config, Some(Arc::new(MemoryDisk::new())));
        let indexer = Indexer::start(&environment, store, cache, membership, &server, config);
        let node = Self { environment, indexer, server };
        while node.call(&ShardStatusRequest { indexes: Vec::new() }).await?.len() < SHARD_COUNT as usize {
            node.environment.sleep(Duration::from_millis(20)).await;
        }
        Ok(node)
    }

    pub async fn call<R: Rpc>(&self, request: &R) -> Result<R::Response> {
        self.server.get_client().call(self.server.get_address(), request, Duration::from_secs(60)).await
    }

    /// The value of the metric `dunlin_indexer_{name}`.
    pub fn get_metric(&self, name: &str) -> f64 {
        let (text, prefix) =
            (self.environment.encode_metrics().unwrap_or_default(), format!("dunlin_indexer_{name} "));
        text.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok()).unwrap_or(f64::NAN)
    }
}
