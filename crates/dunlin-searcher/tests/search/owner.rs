//! A shard owner that serves views, chunks and leases of segments which a test adds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_cluster::RpcServer;
use dunlin_core::{Environment, Epoch, IndexUuid, Result, SegmentId, SequenceNumber, ShardId, format_error};
use dunlin_protocol::*;
use dunlin_segment::SegmentReader;
use parking_lot::Mutex;

type Segments = BTreeMap<SegmentId, Arc<SegmentEntry>>;

#[derive(Default)]
pub struct MockShard {
    pub announced: Vec<Arc<SegmentEntry>>,
    pub sequence: SequenceNumber,
    /// Every state of each index's segment list. The version number is the position plus 1.
    pub history: BTreeMap<IndexUuid, Vec<Segments>>,
    pub is_unavailable: bool,
    /// Of every index.
    pub first_values: Option<dunlin_schema::FirstValues>,
}

#[derive(Default)]
pub struct OwnerState {
    pub shards: BTreeMap<ShardId, MockShard>,
    pub deleted_indexes: Vec<IndexUuid>,
    /// The segments whose chunks are served.
    pub cached_segments: BTreeMap<SegmentId, Bytes>,
    /// The time between computing a view and sending it.
    pub view_delay: Duration,
    pub request_interval: Duration,
    /// No lease is invalidated, so a test that sets this changes no shard afterwards.
    pub grants_read_leases: bool,
    pub lease_request_count: usize,
    pub view_requests: Vec<ViewRequest>,
    pub full_view_count: usize,
    pub served_bytes: usize,
    pub sends_new_segments: bool,
    pub omits_buffered_rows: bool,
    pub row_request_count: usize,
    pub ignores_row_requests: bool,
    pub ignores_chunk_requests: bool,
    pub renewals: Vec<RenewLeaseRequest>,
}

impl MockShard {
    pub fn update_segments(&mut self, index: IndexUuid, update: impl FnOnce(&mut Segments)) {
        let history = self.history.entry(index).or_default();
        let mut segments = history.last().cloned().unwrap_or_default();
        update(&mut segments);
        history.push(segments);
    }

    fn create_index_view(&self, request: &IndexViewRequest) -> IndexView {
        let history = self.history.get(&request.index).map_or(&[][..], Vec::as_slice);
        let list_segments = |number: u64| {
            let mut segments =
                number.checked_sub(1).map(|position| history[position as usize].clone()).unwrap_or_default();
            segments.retain(|_, entry| entry.summary.time_range.end >= request.start_time);
            segments
        };
        let version = ViewVersion { epoch: Epoch(1), number: history.len() as u64 };
        let current = list_segments(version.number);
        let segments = match request.known_version.map(|known| list_segments(known.number)) {
            None => SegmentListUpdate::Full(current.into_values().collect()),
            Some(known) if known == current => SegmentListUpdate::Unchanged,
            Some(known) => SegmentListUpdate::Delta {
                removed: known.keys().filter(|id| !current.contains_key(id)).copied().collect(),
                upserted: current
                    .into_values()
                    .filter(|entry| known.get(&entry.summary.id) != Some(entry))
                    .collect(),
            },
        };
        IndexView {
            metadata_version: 1,
            version,
            segments,
            first_values: self.first_values.clone(),
            announced: self.announced.clone(),
        }
    }
}

impl OwnerState {
    fn create_set_view(&mut self, request: &ShardSetRequest) -> Result<ShardSetView> {
        let ShardSetRequest { shard, minimum_sequence, start_time, indexes, known_versions, .. } =
            request.clone();
        let create_request = |(position, index): (usize, &IndexUuid)| {
            let known_version = known_versions
                .as_ref()
                .map(|(epoch, numbers)| ViewVersion { epoch: *epoch, number: numbers[position] });
            IndexViewRequest { index: *index, start_time, known_version, known_segment_number: None }
        };
        let (indexes, requirement) =
            (indexes.iter().enumerate().map(create_request).collect(), ViewRequirement::Recent);
        let view =
            self.create_shard_view(&ShardViewRequest { shard, minimum_sequence, requirement, indexes })?;
        let changes = (0..).zip(view.indexes).collect();
        Ok(ShardSetView {
            epoch: Epoch(1),
            sequence: view.sequence,
            changes,
            omits_rows: self.omits_buffered_rows,
            stale_age: None,
        })
    }

    fn create_shard_view(&mut self, request: &ShardViewRequest) -> Result<ShardView> {
        let shard = self.shards.entry(request.shard).or_default();
        if shard.is_unavailable || shard.sequence < request.minimum_sequence {
            return Err(format_error!(Unavailable, "ownership of shard {} is not confirmed", request.shard));
        }
        let create_view = |index: &IndexViewRequest| match request.requirement {
            // As from a real owner, it is a full list without a version.
            ViewRequirement::Committed => IndexView {
                version: ViewVersion::default(),
                ..shard.create_index_view(&IndexViewRequest { known_version: None, ..index.clone() })
            },
            _ => shard.create_index_view(index),
        };
        let mut indexes: Vec<_> = request.indexes.iter().map(create_view).collect();
        for (view, index) in indexes.iter_mut().zip(&request.indexes) {
            self.full_view_count += usize::from(matches!(view.segments, SegmentListUpdate::Full(_)));
            if self.deleted_indexes.contains(&index.index) {
                view.segments = SegmentListUpdate::IndexDeleted;
            }
        }
        Ok(ShardView { sequence: shard.sequence, indexes, stale_age: None })
    }
}

pub fn register_owner(environment: &Environment, server: &RpcServer, shared_state: &Arc<Mutex<OwnerState>>) {
    let (environment, state) = (environment.clone(), shared_state.clone());
    server.register_handler(move |request: ViewRequest| {
        let mut state = state.lock();
        let views: Vec<_> = request.shards.iter().map(|shard| state.create_shard_view(shard)).collect();
        let mut segments = Vec::new();
        for (check, view) in request.shards.iter().zip(&views).filter(|_| state.sends_new_segments) {
            for (check, view) in check.indexes.iter().zip(view.iter().flat_map(|view| &view.indexes)) {
                let (SegmentListUpdate::Full(entries) | SegmentListUpdate::Delta { upserted: entries, .. }) =
                    &view.segments
                else {
                    continue;
                };
                let ids = entries.iter().map(|entry| entry.summary.id);
                let new_ids =
                    ids.filter(|id| check.known_segment_number.is_some_and(|number| id.number > number));
                segments.extend(new_ids.map(|id| (id, state.cached_segments[&id].clone())));
            }
        }
        state.view_requests.push(request);
        let request_interval = state.request_interval;
        let delay = (!state.view_delay.is_zero()).then(|| environment.sleep(state.view_delay));
        async move {
            futures::future::OptionFuture::from(delay).await;
            Ok(dunlin_protocol::ViewResponse { views, request_interval, segments: segments.into() })
        }
    });
    let state = shared_state.clone();
    server.register_handler(move |request: SetViewRequest| {
        let mut state = state.lock();
        let views: Vec<_> = request.shards.iter().map(|shard| state.create_set_view(shard)).collect();
        let mut segments = Vec::new();
        for (check, view) in request.shards.iter().zip(&views).filter(|_| state.sends_new_segments) {
            for (position, number) in &check.known_segment_numbers {
                if let Ok(view) = view
                    && let SegmentListUpdate::Delta { upserted, .. } =
                        &view.changes[*position as usize].1.segments
                {
                    let ids = upserted.iter().map(|entry| entry.summary.id).filter(|id| id.number > *number);
                    segments.extend(ids.map(|id| (id, state.cached_segments[&id].clone())));
                }
            }
        }
        std::future::ready(Ok(SetViewResponse { views, segments: segments.into() }))
    });
    let state = shared_state.clone();
    server.register_handler(move |request: ReadLeaseRequest| {
        let mut state = state.lock();
        state.lease_request_count += 1;
        let view = match state.grants_read_leases {
            true => state.create_shard_view(&request.view),
            false => Err(format_error!(Unavailable, "grants_read_leases is false")),
        };
        let [duration, renewal_delay] = [1_000, 200].map(Duration::from_millis);
        std::future::ready(view.map(|view| ReadLeaseResponse {
            view,
            epoch: Epoch(1),
            duration,
            event_number: 0,
            renewal_delay,
        }))
    });
    let state = shared_state.clone();
    server.register_handler(move |request: ReadChunksRequest| {
        let mut state = state.lock();
        let chunks: Vec<_> = request
            .chunks
            .iter()
            .map(|(id, chunk)| {
                Some(
                    state
                        .cached_segments
                        .get(id)?
                        .slice(chunk.offset as usize..chunk.to_range().end as usize),
                )
            })
            .collect();
        state.served_bytes += chunks.iter().flatten().map(Bytes::len).sum::<usize>();
        let is_ignored = state.ignores_chunk_requests;
        async move { if is_ignored { std::future::pending().await } else { Ok(chunks.into()) } }
    });
    let state = shared_state.clone();
    server.register_handler(move |request: ReadRowsRequest| {
        let mut state = state.lock();
        state.row_request_count += 1;
        let results = request.segments.iter().map(|(summary, rows)| {
            let bytes = state.cached_segments.get(&summary.id)?;
            let reader = SegmentReader::open(summary, bytes.slice(summary.footer.offset as usize..)).unwrap();
            Some(reader.fetch_rows(bytes, rows).unwrap())
        });
        let (rows, is_ignored) = (results.collect::<Vec<_>>(), state.ignores_row_requests);
        async move { if is_ignored { std::future::pending().await } else { Ok(rows.into()) } }
    });
    let state = shared_state.clone();
    server.register_handler(move |request: RenewLeaseRequest| {
        state.lock().renewals.push(request);
        std::future::ready(Ok(()))
    });
}
