//! What routers and searchers do with an owner, reduced to what the tests need.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{ChunkRange, IndexUuid, NodeId, Result, SequenceNumber, ShardId, Timestamp, format_error};
use dunlin_protocol::*;
use dunlin_segment::BuiltSegment;
use dunlin_store::{ReadOptions, layout};
use roaring::RoaringBitmap;

use super::Cluster;

#[derive(Default)]
pub struct BatchNumbers {
    next_number: u64,
    pending_numbers: BTreeSet<u64>,
}

#[derive(Clone, Debug)]
pub struct Write {
    pub action: Action,
    pub condition: WriteCondition,
    pub id: String,
    pub source: String,
    pub timestamp: Option<Timestamp>,
}

/// An empty `id` asks for a generated one.
pub fn create_put(id: &str, source: &str) -> Write {
    Write {
        action: Action::Index,
        condition: WriteCondition::None,
        id: id.into(),
        source: source.into(),
        timestamp: None,
    }
}

/// The `create` operation.
pub fn create_insert(id: &str, source: &str) -> Write {
    Write { action: Action::Create, ..create_put(id, source) }
}

pub fn create_delete(id: &str) -> Write {
    Write { action: Action::Delete, ..create_put(id, "") }
}

pub fn create_update(id: &str, partial: &str) -> Write {
    Write { action: Action::Update { upsert: None, detect_noop: true }, ..create_put(id, partial) }
}

/// Lines with generated ids and the sources `{"n":number}`.
pub fn create_lines(numbers: std::ops::Range<u32>) -> Vec<Write> {
    numbers.map(|number| create_put("", &format!(r#"{{"n":{number}}}"#))).collect()
}

pub fn create_index(uuid: u64, shard: u16) -> Arc<IndexMetadata> {
    Arc::new(IndexMetadata {
        uuid: IndexUuid(uuid),
        name: format!("index-{uuid}"),
        version: 1,
        shards: vec![ShardId(shard)],
        home_shard_count: 1,
        mapping: Arc::default(),
        retention_seconds: None,
        id_window_seconds: None,
        creation_time: 0,
    })
}

pub fn create_view_request(index: &IndexMetadata, requirement: ViewRequirement) -> ShardViewRequest {
    let indexes = vec![IndexViewRequest {
        index: index.uuid,
        start_time: Timestamp::MIN,
        known_version: None,
        known_segment_number: None,
    }];
    ShardViewRequest { shard: index.shards[0], minimum_sequence: SequenceNumber(0), requirement, indexes }
}

pub fn get_full_list(view: &ShardView) -> &[Arc<SegmentEntry>] {
    match &view.indexes[0].segments {
        SegmentListUpdate::Full(entries) => entries,
        update => panic!("expected a full list, got {update:?}"),
    }
}

/// By id, the version and the source.
pub type Documents = BTreeMap<String, (u64, String)>;

impl Cluster {
    pub fn create_batch(&self, index: &Arc<IndexMetadata>, writes: &[Write]) -> WriteBatch {
        let mut payload = Vec::new();
        let mut append_text = |text: &str| {
            payload.extend(text.bytes());
            (payload.len() - text.len()) as u32..payload.len() as u32
        };
        let create_operation = |write: &Write| Operation {
            index: 0,
            action: write.action.clone(),
            condition: write.condition,
            id: append_text(&write.id),
            source: append_text(&write.source),
            timestamp: write.timestamp.unwrap_or(self.environment.get_wall_time()),
        };
        let operations = writes.iter().map(create_operation).collect();
        let mut numbers = self.batch_numbers.lock();
        numbers.next_number += 1;
        let number = numbers.next_number;
        numbers.pending_numbers.insert(number);
        WriteBatch {
            id: BatchId { sender: NodeId(1_000), number },
            lowest_pending_number: *numbers.pending_numbers.first().unwrap(),
            shard: index.shards[0],
            wait_until_visible: false,
            indexes: vec![BatchIndex {
                timestamp_format: None,
                strict_fields_hash: None,
                pipelines_hash: 0,
                uuid: index.uuid,
                version: index.version,
                metadata: Some(index.clone()),
            }],
            operations,
            is_admitted: false,
            tenant: None,
            continuations: Vec::new(),
            is_dry_run: false,
            admission_timeout: None,
            accepts_id_window: false,
            payload: dunlin_protocol::BatchPayload::compress(payload).unwrap(),
        }
    }

    /// Repeats `batch` until an owner acknowledges it.
    pub async fn send_batch(&self, batch: &WriteBatch) -> Vec<OperationOutcome> {
        match self.call_owner(batch.shard, batch).await.unwrap() {
            BatchResponse::Applied(outcome, ..) => outcome.expand_outcomes(batch.operations.len()).collect(),
            response => panic!("unexpected response {response:?}"),
        }
    }

    pub async fn write_documents(
        &self,
        index: &Arc<IndexMetadata>,
        writes: &[Write],
    ) -> Vec<OperationOutcome> {
        let batch = self.create_batch(index, writes);
        let outcomes = self.send_batch(&batch).await;
        self.batch_numbers.lock().pending_numbers.remove(&batch.id.number);
        outcomes
    }

    pub async fn write_document(&self, index: &Arc<IndexMetadata>, write: Write) -> OperationOutcome {
        self.write_documents(index, &[write]).await.remove(0)
    }

    /// The version and the source.
    pub async fn get_document(&self, index: &IndexMetadata, id: &str) -> Option<(u64, String)> {
        let request = GetRequest {
            shard: index.shards[0],
            documents: vec![(index.uuid, id.into())],
            options: Default::default(),
        };
        let document =
            self.call_owner(request.shard, &request).await.unwrap().documents.remove(0).unwrap()?;
        Some((document.version, String::from_utf8(document.source.into()).unwrap()))
    }

    pub async fn get_node_view(&self, number: usize, request: &ShardViewRequest) -> Result<ShardView> {
        self.call_node(number, &ViewRequest { shards: vec![request.clone()] }).await?.views.remove(0)
    }

    pub async fn get_view(&self, request: &ShardViewRequest) -> ShardView {
        self.run_at_owner(request.shard, |number| self.get_node_view(number, request)).await.unwrap()
    }

    pub async fn read_from_owner(&self, entry: &SegmentEntry) -> Result<Option<Bytes>> {
        let (id, length) = (entry.summary.id, entry.summary.byte_count as u32);
        let is_stored = entry.location != SegmentLocation::Fresh;
        let request = ReadChunksRequest { chunks: vec![(id, ChunkRange { offset: 0, length })], is_stored };
        Ok(self.call_node(self.get_assigned_node(id.shard), &request).await?.value.remove(0))
    }

    /// Reads committed segments from the store and fresh ones from the owner. Fails if an id is live twice.
    pub async fn read_documents(
        &self,
        index: &IndexMetadata,
        entries: &[Arc<SegmentEntry>],
    ) -> Result<Documents> {
        let mut documents = Documents::new();
        for entry in entries {
            let summary = entry.summary.clone();
            let bytes = match entry.location {
                SegmentLocation::Committed { object, offset } => {
                    let key = layout::format_data_key(summary.id.shard, object.epoch, object.number);
                    self.store
                        .get_data_range(
                            &key,
                            object.number,
                            offset..offset + summary.byte_count,
                            ReadOptions::default(),
                        )
                        .await?
                }
                SegmentLocation::Fresh => self.read_from_owner(entry).await?.ok_or(format_error!(
                    SegmentUnavailable,
                    "{}",
                    summary.id
                ))?,
            };
            let deleted_rows = entry
                .deletes
                .as_ref()
                .map(|deletes| RoaringBitmap::deserialize_from(&deletes.rows[..]).unwrap());
            let deleted_rows = deleted_rows.unwrap_or_default();
            let rows: Vec<u32> = (0..summary.row_count).filter(|&row| !deleted_rows.contains(row)).collect();
            let segment = BuiltSegment { summary, bytes };
            for row in segment.open_reader()?.fetch_rows(&segment.bytes, &rows)? {
                let (id, source) =
                    (row.metadata.id.encode(index.uuid), String::from_utf8(row.source.into()).unwrap());
                assert_eq!(
                    documents.insert(id.clone(), (row.metadata.version, source)),
                    None,
                    "{id} is live twice"
                );
            }
        }
        Ok(documents)
    }

    pub async fn search_documents(
        &self,
        index: &IndexMetadata,
        requirement: ViewRequirement,
    ) -> (SequenceNumber, Documents) {
        let request = &create_view_request(index, requirement);
        let search = |number| async move {
            let view = self.get_node_view(number, request).await?;
            Ok((view.sequence, self.read_documents(index, get_full_list(&view)).await?))
        };
        self.run_at_owner(request.shard, search).await.unwrap()
    }

    pub async fn list_documents(&self, index: &IndexMetadata) -> Documents {
        self.search_documents(index, ViewRequirement::Acknowledged).await.1
    }

    /// Asserts that the index holds each line of `create_lines(0..line_count)` once, and nothing else.
    pub async fn assert_lines(&self, index: &IndexMetadata, line_count: u32) {
        let mut sources: Vec<String> =
            self.list_documents(index).await.into_values().map(|(_, source)| source).collect();
        let mut expected: Vec<String> =
            create_lines(0..line_count).into_iter().map(|write| write.source).collect();
        sources.sort();
        expected.sort();
        assert_eq!(sources, expected);
    }

    pub async fn change_index(&self, shard: ShardId, change: IndexChange) {
        self.call_owner(
            shard,
            &ChangeIndexesRequest {
                shard,
                changes: vec![change],
                max_replaced_retentions: Default::default(),
            },
        )
        .await
        .unwrap();
    }
}
