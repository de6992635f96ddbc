//! The test cluster, its data and the oracle for its one search.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_cache::{ByteCache, CacheConfig, MemoryDisk};
use dunlin_catalog::CatalogClient;
use dunlin_cluster::*;
use dunlin_core::*;
use dunlin_protocol::{IndexMetadata, ObjectId, SegmentDeletes, SegmentEntry, SegmentLocation};
use dunlin_query::*;
use dunlin_searcher::*;
use dunlin_segment::{InputRow, build_segment};
use dunlin_store::layout::format_data_key;
use dunlin_store::{LatencyProfile, MemoryBackend, Store};
use parking_lot::Mutex;

use crate::overload::{ReadLimit, ThrottledBackend};
use crate::owner::{OwnerState, register_owner};

pub const HIT_COUNT: usize = 20;
const MILLISECOND: Timestamp = 1_000_000;

pub struct TestNode {
    pub member: Member,
    pub membership: Membership,
    pub server: RpcServer,
}

struct Row {
    index: IndexUuid,
    segment: SegmentId,
    row: u32,
    is_error: bool,
    source: String,
}

pub struct TestCluster {
    pub environment: Environment,
    pub network: MemoryNetwork,
    pub backend: MemoryBackend,
    /// Has no latency.
    pub store: Store,
    pub owner: Arc<Mutex<OwnerState>>,
    pub config: SearcherConfig,
    /// Initially, each index is a range of its own and no unit has replicas.
    pub assignment: AssignmentTable,
    pub cache_bytes: u64,
    pub disk_cache_bytes: u64,
    pub store_latency: LatencyProfile,
    /// Applies to the searchers that are added afterwards.
    pub read_limit: Option<Arc<ReadLimit>>,
    /// The first owns every shard. The second is an indexer that runs `client`. The rest are `searchers`.
    pub nodes: Vec<TestNode>,
    pub searchers: Vec<Searcher>,
    /// One for each of `searchers`.
    pub caches: Vec<ByteCache>,
    pub client: SearchClient,
    /// The live rows by timestamp, which is unique.
    rows: BTreeMap<Timestamp, Row>,
    pub next_timestamp: Timestamp,
    next_segment_number: u64,
}

/// Where a new segment's bytes are.
#[derive(Clone, Copy, PartialEq)]
pub enum Residence {
    Fresh,
    OwnerAndStore,
    StoreOnly,
}

/// The total and the sources of the hits.
#[derive(Debug, PartialEq)]
pub struct Answer(pub u64, pub Vec<String>);

pub fn create_index(number: u64, shards: &[u16]) -> Arc<IndexMetadata> {
    Arc::new(IndexMetadata {
        uuid: IndexUuid(number),
        name: format!("logs-{number}"),
        version: 1,
        shards: shards.iter().copied().map(ShardId).collect(),
        home_shard_count: 1,
        mapping: Arc::default(),
        retention_seconds: None,
        id_window_seconds: None,
        creation_time: 0,
    })
}

pub fn create_term_query(field: &str, value: &str) -> Query {
    Query::Field(FieldQuery {
        fields: vec![FieldPattern::new(field, 1.0)],
        predicate: Predicate::Term { value: Literal::from_text(value), is_case_insensitive: false },
        tie_breaker: 0.0,
        is_lenient: false,
        checks_date_bounds: false,
    })
}

/// The newest errors and their exact total.
pub fn create_call(indexes: &[&Arc<IndexMetadata>]) -> SearchCall {
    let create_target =
        |index: &&Arc<IndexMetadata>| SearchIndex { metadata: Arc::clone(index), filter: None };
    let request = SearchRequest {
        query: create_term_query("level", "error"),
        sort: vec![SortField::new(SortKey::Field(TIMESTAMP_FIELD.to_owned()), SortOrder::Descending)],
        size: HIT_COUNT as u32,
        track_total_hits: TrackTotalHits::Exact,
        ..SearchRequest::default()
    };
    SearchCall {
        target: SearchTarget::Indexes(indexes.iter().map(create_target).collect()),
        request,
        options: SearchOptions::default(),
    }
}

pub fn create_partial_call(indexes: &[&Arc<IndexMetadata>]) -> SearchCall {
    let mut call = create_call(indexes);
    call.options.allow_partial_results = true;
    call
}

pub fn read_answer(response: &SearchResponse) -> Answer {
    let read_source = |hit| String::from_utf8(response.get_row(hit).unwrap().1.source.to_vec()).unwrap();
    Answer(response.result.total.unwrap().value, response.result.hits.iter().map(read_source).collect())
}

async fn start_node(environment: &Environment, network: &MemoryNetwork, number: u64, role: Role) -> TestNode {
    let address = Address::new(format!("node-{number}:1"));
    let transport = network.create_transport(&address);
    let server = RpcServer::start(environment, transport, RpcConfig::new(address.clone())).await.unwrap();
    let membership = Membership::create_static(environment, server.get_client(), NodeId(number));
    TestNode {
        member: Member { join_number: number, ..Member::new(NodeId(number), role, address) },
        membership,
        server,
    }
}

impl TestCluster {
    pub async fn start(searcher_count: usize, config: SearcherConfig) -> Self {
        let (environment, network, backend) =
            (Environment::create_seeded(0), MemoryNetwork::new(), MemoryBackend::new());
        let (owner, mut nodes) = (Arc::default(), Vec::new());
        for number in 0..2 {
            nodes
                .push(start_node(&Environment::create_seeded(number), &network, number, Role::Indexer).await);
            register_owner(&environment, &nodes[number as usize].server, &owner);
        }
        let membership = nodes[1].membership.clone();
        let catalog = CatalogClient::new(&environment, membership.clone());
        let range_starts: BTreeSet<_> =
            (0..100).map(|number| create_index(number, &[]).name.clone()).collect();
        let mut cluster = Self {
            assignment: AssignmentTable {
                range_starts: range_starts.into_iter().collect(),
                ..AssignmentTable::default()
            },
            client: SearchClient::new(&environment, membership, catalog, config.clone()),
            store: Store::new(environment.clone(), Arc::new(backend.clone())),
            next_timestamp: environment.get_wall_time() - 600_000 * MILLISECOND,
            environment,
            network,
            backend,
            owner,
            config,
            cache_bytes: 64 << 20,
            disk_cache_bytes: 0,
            store_latency: LatencyProfile::CLOUD,
            read_limit: None,
            nodes,
            searchers: Vec::new(),
            caches: Vec::new(),
            rows: BTreeMap::new(),
            next_segment_number: 0,
        };
        cluster.add_searchers(searcher_count).await;
        cluster.environment.sleep(Duration::from_secs(30)).await;
        cluster
    }

    pub async fn add_searchers(&mut self, count: usize) {
        for _ in 0..count {
            let number = self.nodes.len() as u64;
            // A second seeded clock would start again at the seeded date.
            let environment = self.environment.clone();
            let mut node = start_node(&environment, &self.network, number, Role::Searcher).await;
            node.member.join_time = self.environment.get_wall_time();
            let backend = self.backend.with_latency(environment.clone(), self.store_latency);
            let cache = ByteCache::new(
                environment.clone(),
                CacheConfig { memory_bytes: self.cache_bytes, disk_bytes: self.disk_cache_bytes },
                Some(Arc::new(MemoryDisk::new())),
            );
            let catalog = CatalogClient::new(&environment, node.membership.clone());
            let store = match self.read_limit.clone() {
                Some(limit) => Store::new(environment.clone(), Arc::new(ThrottledBackend { backend, limit })),
                None => Store::new(environment.clone(), Arc::new(backend)),
            };
            let (membership, config) = (node.membership.clone(), self.config.clone());
            self.caches.push(cache.clone());
            self.searchers.push(Searcher::start(
                &environment,
                store,
                cache,
                membership,
                catalog,
                &node.server,
                config,
            ));
            self.nodes.push(node);
        }
        self.publish_state(NodeId(0));
    }

    pub fn get_searcher_node(&mut self, searcher_index: usize) -> &mut TestNode {
        &mut self.nodes[searcher_index + 2]
    }

    pub fn publish_state(&self, owner: NodeId) {
        let members = self.nodes.iter().map(|node| (node.member.id, Arc::new(node.member.clone()))).collect();
        let state = ClusterState {
            members,
            assignment: Arc::new(self.assignment.clone()),
            shard_owners: vec![Some(owner); 4],
            is_search_tier_complete: true,
            ..ClusterState::default()
        };
        self.nodes.iter().for_each(|node| node.membership.replace_state(state.clone()));
    }

    /// Gives the first shard of `index` a replica on each of the searchers in `states`, which are by index.
    pub fn assign_replicas(
        &mut self,
        index: &IndexMetadata,
        states: impl IntoIterator<Item = (usize, ReplicaState)>,
    ) {
        let create_replica = |(searcher_index, state)| Replica {
            node: self.get_searcher_node(searcher_index).member.id,
            state,
        };
        let replicas = states.into_iter().map(create_replica).collect();
        self.assignment.units.insert(compute_shard_unit(index.uuid, index.shards[0]), replicas);
        self.publish_state(NodeId(0));
    }

    pub fn assign_to_all_searchers(&mut self, index: &IndexMetadata) {
        self.assign_replicas(
            index,
            (0..self.searchers.len()).map(|searcher_index| (searcher_index, ReplicaState::Serving)),
        );
    }

    pub async fn add_segment(
        &mut self,
        index: &IndexMetadata,
        shard: u16,
        row_count: u32,
        residence: Residence,
    ) -> SegmentId {
        self.add_segment_with_fields(index, (shard, row_count), residence, |_| String::new()).await
    }

    /// `format_fields` returns further members of a row, each after a comma.
    pub async fn add_segment_with_fields(
        &mut self,
        index: &IndexMetadata,
        (shard, row_count): (u16, u32),
        residence: Residence,
        format_fields: impl Fn(u32) -> String,
    ) -> SegmentId {
        self.next_segment_number += 1;
        let id = SegmentId { shard: ShardId(shard), epoch: Epoch(1), number: self.next_segment_number };
        let first_timestamp = self.next_timestamp;
        for row in 0..row_count {
            let (is_error, trace) = (row % 7 == 0, self.environment.generate_random_u64());
            let source = format!(
                r#"{{"level":"{}","trace":"{trace:016x}"{}}}"#,
                if is_error { "error" } else { "info" },
                format_fields(row)
            );
            self.rows
                .insert(self.next_timestamp, Row { index: index.uuid, segment: id, row, is_error, source });
            self.next_timestamp += MILLISECOND;
        }
        self.publish_segment(index, id, first_timestamp, residence, &[]).await;
        id
    }

    /// Replaces `inputs` by one committed segment, and deletes their bytes everywhere.
    pub async fn merge_segments(&mut self, index: &IndexMetadata, inputs: &[SegmentId]) {
        self.next_segment_number += 1;
        let id = SegmentId { number: self.next_segment_number, ..inputs[0] };
        for (number, row) in (0..).zip(self.rows.values_mut().filter(|row| inputs.contains(&row.segment))) {
            (row.segment, row.row) = (id, number);
        }
        self.publish_segment(index, id, Timestamp::MIN, Residence::OwnerAndStore, inputs).await;
        self.owner.lock().cached_segments.retain(|id, _| !inputs.contains(id));
        let keys: Vec<_> = inputs.iter().map(|id| get_object_key(*id)).collect();
        self.store.delete_objects(&keys).await.unwrap();
    }

    async fn publish_segment(
        &self,
        index: &IndexMetadata,
        id: SegmentId,
        first_timestamp: Timestamp,
        residence: Residence,
        replaced: &[SegmentId],
    ) {
        let first_sequence = self.owner.lock().shards.entry(id.shard).or_default().sequence.0 + 1;
        let rows = self.rows.range(first_timestamp..).filter(|(_, row)| row.segment == id).map(
            |(&timestamp, row)| InputRow {
                timestamp,
                sequence: SequenceNumber(first_sequence + u64::from(row.row)),
                epoch: id.epoch,
                version: 1,
                client_id: None,
                source: row.source.as_bytes(),
            },
        );
        let segment = build_segment(id, &index.mapping, rows).unwrap();
        let mut location = SegmentLocation::Fresh;
        if residence != Residence::Fresh {
            let padding = Bytes::from_static(b"another segment of the bundle");
            location = SegmentLocation::Committed {
                object: ObjectId { epoch: id.epoch, number: id.number },
                offset: padding.len() as u64,
            };
            self.store.put_object(&get_object_key(id), vec![padding, segment.bytes.clone()]).await.unwrap();
        }
        let mut owner = self.owner.lock();
        if residence != Residence::StoreOnly {
            owner.cached_segments.insert(id, segment.bytes);
        }
        let shard = owner.shards.entry(id.shard).or_default();
        shard.sequence = segment.summary.max_sequence;
        shard.update_segments(index.uuid, |segments| {
            segments.retain(|id, _| !replaced.contains(id));
            segments.insert(id, Arc::new(SegmentEntry { summary: segment.summary, location, deletes: None }));
        });
    }

    /// Moves the fresh `segment` from its owner to the store.
    pub async fn commit_segment(&self, index: &IndexMetadata, segment: SegmentId) {
        let bytes = self.owner.lock().cached_segments.remove(&segment).unwrap();
        self.store.put_object(&get_object_key(segment), vec![bytes]).await.unwrap();
        let object = ObjectId { epoch: segment.epoch, number: segment.number };
        self.owner.lock().shards.entry(segment.shard).or_default().update_segments(index.uuid, |segments| {
            Arc::make_mut(segments.get_mut(&segment).unwrap()).location =
                SegmentLocation::Committed { object, offset: 0 };
        });
    }

    /// Deletes the newest live error of `segment`.
    pub fn delete_error(&mut self, index: &IndexMetadata, segment: SegmentId) {
        let (&timestamp, _) =
            self.rows.iter().rfind(|(_, row)| row.segment == segment && row.is_error).unwrap();
        let row = self.rows.remove(&timestamp).unwrap().row;
        let mut owner = self.owner.lock();
        let shard = owner.shards.entry(segment.shard).or_default();
        shard.sequence.0 += 1;
        let sequence = shard.sequence;
        shard.update_segments(index.uuid, |segments| {
            let entry = Arc::make_mut(segments.get_mut(&segment).unwrap());
            let deleted = entry
                .deletes
                .as_ref()
                .map(|deletes| roaring::RoaringBitmap::deserialize_from(&deletes.rows[..]).unwrap());
            let (mut deleted, mut rows) = (deleted.unwrap_or_default(), Vec::new());
            deleted.insert(row);
            deleted.serialize_into(&mut rows).unwrap();
            entry.deletes =
                Some(SegmentDeletes { sequence, row_count: deleted.len() as u32, rows: rows.into() });
        });
    }

    pub fn compute_answer(&self, indexes: &[&Arc<IndexMetadata>]) -> Answer {
        let is_match = |row: &&Row| row.is_error && indexes.iter().any(|index| index.uuid == row.index);
        let matches: Vec<_> = self.rows.values().rev().filter(is_match).collect();
        Answer(matches.len() as u64, matches.iter().take(HIT_COUNT).map(|row| row.source.clone()).collect())
    }

    /// Searches through `client`, checks that the answer is complete and right, and returns how long it took.
    pub async fn assert_search_from(
        &self,
        client: &SearchClient,
        indexes: &[&Arc<IndexMetadata>],
    ) -> Duration {
        let (response, duration) = self.measure(client.search(create_call(indexes))).await;
        let response = response.unwrap();
        assert!(response.failures.is_empty() && !response.timed_out);
        assert_eq!(read_answer(&response), self.compute_answer(indexes));
        duration
    }

    pub async fn assert_search(&self, indexes: &[&Arc<IndexMetadata>]) -> Duration {
        self.assert_search_from(&self.client, indexes).await
    }

    /// The duration is on the paused clock, so it does not depend on the machine.
    pub async fn measure<T>(&self, future: impl Future<Output = T> + Send) -> (T, Duration) {
        let start_time = self.environment.get_monotonic_time();
        (future.await, self.environment.get_monotonic_time() - start_time)
    }

    pub async fn sleep_millis(&self, milliseconds: u64) {
        self.environment.sleep(Duration::from_millis(milliseconds)).await;
    }

    pub fn list_statuses(&self, get_value: impl Fn(SearcherStatus) -> u64) -> Vec<u64> {
        self.searchers.iter().map(|searcher| get_value(searcher.get_status())).collect()
    }

    pub fn sum_statuses(&self, get_value: impl Fn(SearcherStatus) -> u64) -> u64 {
        self.list_statuses(get_value).into_iter().sum()
    }
}

pub fn get_object_key(segment: SegmentId) -> String {
    format_data_key(segment.shard, segment.epoch, segment.number)
}

/// Settings under which segments of 1,000 rows run on their own homes.
pub fn create_distributed_config() -> SearcherConfig {
    SearcherConfig {
        max_local_rows_per_core: 2_000,
        max_unit_rows_per_core: 2_000,
        min_distributed_segment_rows: 1_000,
        partition_rows: 1,
        ..SearcherConfig::default()
    }
}
