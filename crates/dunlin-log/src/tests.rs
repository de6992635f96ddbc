//! The writer, fencing and replay together, on a store with the cloud profile's latency and paused time.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::compression::compress_bytes;
use dunlin_core::{Environment, Epoch, ErrorKind, ShardId};
use dunlin_store::{LatencyProfile, MemoryBackend, Store, layout};
use futures::future::{join, join_all};

use crate::*;

const EPOCH: Epoch = Epoch(1);

fn create_payload(content: &[u8], is_compressed: bool) -> LogPayload {
    match is_compressed {
        true => LogPayload::from_compressed(compress_bytes(content).unwrap().into()),
        false => LogPayload::from_uncompressed(content.to_vec().into()),
    }
}

struct Fixture {
    environment: Environment,
    backend: MemoryBackend,
    store: Store,
    writer: LogWriter,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let environment = Environment::create_seeded(seed);
        let backend = MemoryBackend::new();
        let slow_backend = backend.with_latency(environment.clone(), LatencyProfile::CLOUD);
        let store = Store::new(environment.clone(), Arc::new(slow_backend));
        let writer = LogWriter::start(&environment, &store, LogConfig::default(), LogMetrics::default());
        Self { environment, backend, store, writer }
    }

    async fn sleep_millis(&self, millis: u64) {
        self.environment.sleep(Duration::from_millis(millis)).await;
    }

    /// The record's metadata and payload both hold its position.
    fn append_record(&self, shard: u16) -> LogPosition {
        let content = self.writer.get_next_position().0.to_le_bytes();
        let payload = create_payload(&content, content[0].is_multiple_of(3));
        self.writer.append(ShardId(shard), EPOCH, content.to_vec(), payload)
    }

    async fn fence_and_replay(
        &self,
        shard: u16,
        start: LogPosition,
    ) -> dunlin_core::Result<Vec<LogPosition>> {
        let replay = StreamReplay::new(&self.environment, &self.store, self.writer.get_stream_id());
        let target = ReplayTarget { shard: ShardId(shard), epoch: EPOCH, start };
        let records = replay.recover_records(target, &[]).await?.records;
        for record in &records {
            assert_eq!(record.metadata[..], record.position.0.to_le_bytes());
            assert_eq!(record.payload.decompress().unwrap(), record.metadata);
        }
        Ok(records.iter().map(|record| record.position).collect())
    }

    async fn count_data_objects(&self) -> usize {
        list_streams(&self.store).await.unwrap()[0].data_object_count
    }
}

#[tokio::test(start_paused = true)]
async fn replays_records_of_any_size_and_encoding() {
    let (fixture, mut expected) = (Fixture::new(1), [const { Vec::new() }; 3]);
    let draw_below = |limit: usize| fixture.environment.generate_random_u64() as usize % limit;
    let create_content =
        || vec![draw_below(256) as u8; [0, 1, 900, 100_000, format::MAX_GROUP_BYTES][draw_below(5)]];
    for _ in 0..300 {
        let (shard, metadata, content) = (draw_below(3), create_content(), create_content());
        let payload = create_payload(&content, draw_below(2) == 0);
        let position = fixture.writer.append(ShardId(shard as u16), EPOCH, metadata.clone(), payload);
        expected[shard].push((position, metadata, content));
        fixture.sleep_millis(draw_below(8) as u64).await;
    }
    fixture.writer.wait_until_durable(fixture.writer.create_barrier()).await.unwrap();
    assert_eq!(fixture.writer.get_unconfirmed_bytes(), 0);
    let replay = StreamReplay::new(&fixture.environment, &fixture.store, fixture.writer.get_stream_id());
    for (shard, expected) in (0..).map(ShardId).zip(expected) {
        let target = ReplayTarget { shard, epoch: EPOCH, start: LogPosition(0) };
        let records = replay.recover_records(target, &[]).await.unwrap().records.into_iter();
        let convert_record = |LogRecord { position, metadata, payload }| {
            (position, metadata.to_vec(), payload.decompress().unwrap().to_vec())
        };
        assert!(records.map(convert_record).eq(expected), "shard {shard}");
    }
}

#[tokio::test(start_paused = true)]
async fn racing_successors_replay_the_same_superset_of_acknowledged_records() {
    for seed in 0..60 {
        let fixture = Fixture::new(seed);
        let write = async {
            while !fixture.writer.is_fenced() {
                fixture.append_record(0);
                fixture.sleep_millis(fixture.environment.generate_random_u64() % 40).await;
            }
        };
        let take_over = async {
            fixture.sleep_millis(seed * 50).await;
            join(fixture.fence_and_replay(0, LogPosition(0)), fixture.fence_and_replay(0, LogPosition(0)))
                .await
        };
        let ((), (first, second)) = join(write, take_over).await;
        let replayed = first.unwrap();
        assert_eq!(replayed, second.unwrap(), "seed {seed}");
        assert_eq!(replayed, (0..replayed.len() as u64).map(LogPosition).collect::<Vec<_>>());
        assert!(replayed.len() as u64 >= fixture.writer.get_durable_position().0, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn fences_stop_a_writer_that_never_sees_its_seal_marker() {
    let mut fixture = Fixture::new(1);
    let config = LogConfig { probe_interval: Duration::from_secs(3_600), ..LogConfig::default() };
    fixture.writer = LogWriter::start(&fixture.environment, &fixture.store, config, LogMetrics::default());
    fixture.writer.wait_until_durable(fixture.append_record(0)).await.unwrap();
    fixture.sleep_millis(2_000).await;
    assert_eq!(fixture.fence_and_replay(0, LogPosition(0)).await.unwrap(), [LogPosition(0)]);
    assert!(!fixture.writer.is_fenced());
    let error = fixture.writer.wait_until_durable(fixture.append_record(0)).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::OutcomeUnknown);
}

#[tokio::test(start_paused = true)]
async fn seal_marker_fails_ownership_confirmation() {
    let fixture = Fixture::new(2);
    fixture.writer.confirm_ownership(fixture.environment.get_monotonic_time()).await.unwrap();
    fixture.fence_and_replay(0, LogPosition(0)).await.unwrap();
    let error = fixture.writer.confirm_ownership(fixture.environment.get_monotonic_time()).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::NotOwner);
}

#[tokio::test(start_paused = true)]
async fn truncation_keeps_uncommitted_records_and_the_highest_slot() {
    let fixture = Fixture::new(3);
    let mut positions = Vec::new();
    for index in 0..200 {
        positions.push(fixture.append_record(index % 2));
        fixture.sleep_millis(30).await;
    }
    fixture.writer.wait_until_durable(positions[199]).await.unwrap();
    let initial_count = fixture.count_data_objects().await;
    fixture.writer.truncate(positions[150]);
    fixture.sleep_millis(30_000).await;
    assert!(fixture.count_data_objects().await < initial_count / 2);
    let expected: Vec<_> = positions[150..].iter().copied().step_by(2).collect();
    assert_eq!(fixture.fence_and_replay(0, positions[150]).await.unwrap(), expected);
    // The records below the truncation position are gone, and replay says so instead of skipping them.
    assert_eq!(fixture.fence_and_replay(0, positions[0]).await.unwrap_err().kind, ErrorKind::Corrupt);

    let fixture = Fixture::new(4);
    for _ in 0..5 {
        fixture.writer.wait_until_durable(fixture.append_record(0)).await.unwrap();
    }
    fixture.sleep_millis(2_000).await;
    fixture.writer.truncate(fixture.writer.get_next_position());
    fixture.sleep_millis(30_000).await;
    assert_eq!(fixture.count_data_objects().await, 1);
}

#[tokio::test(start_paused = true)]
async fn upload_that_lands_long_after_its_truncation_is_deleted() {
    let fixture = Fixture::new(4);
    for _ in 0..5 {
        fixture.writer.wait_until_durable(fixture.append_record(0)).await.unwrap();
    }
    fixture.sleep_millis(2_000).await;
    fixture.writer.truncate(fixture.writer.get_next_position());
    fixture.sleep_millis(400_000).await;
    let key = layout::format_slot_key(fixture.writer.get_stream_id(), 1);
    fixture.store.put_object(&key, vec!["a late upload".into()]).await.unwrap();
    assert_eq!(fixture.count_data_objects().await, 2);
    fixture.sleep_millis(160_000).await;
    assert_eq!(fixture.count_data_objects().await, 1);
}

#[tokio::test(start_paused = true)]
async fn replays_a_chain_longer_than_one_header() {
    let fixture = Fixture::new(5);
    let mut positions = Vec::new();
    for _ in 0..2_500 {
        positions.push(fixture.append_record(0));
        fixture.writer.wait_until_durable(fixture.writer.create_barrier()).await.unwrap();
    }
    assert_eq!(fixture.fence_and_replay(0, LogPosition(0)).await.unwrap(), positions);
}

#[tokio::test(start_paused = true)]
async fn confirms_every_record_after_an_outage() {
    let fixture = Fixture::new(6);
    fixture.backend.set_outage(true);
    let mut positions = Vec::new();
    for _ in 0..600 {
        positions.push(fixture.append_record(0));
        fixture.sleep_millis(100).await;
    }
    assert_eq!(fixture.writer.get_durable_position(), LogPosition(0));
    fixture.backend.set_outage(false);
    fixture.sleep_millis(3_000).await;
    assert_eq!(fixture.writer.get_durable_position(), LogPosition(600));
    assert_eq!(fixture.writer.get_unconfirmed_bytes(), 0);
    assert_eq!(fixture.fence_and_replay(0, LogPosition(0)).await.unwrap(), positions);
}

/// A store that skips the condition of a write has the same effect.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a fenced writer confirmed a record")]
async fn writer_confirms_no_record_after_its_fences_are_deleted() {
    let fixture = Fixture::new(7);
    fixture.writer.wait_until_durable(fixture.append_record(0)).await.unwrap();
    let unfenced_keys = fixture.backend.list_keys();
    // Without latency, the writer sends no request meanwhile, as if it were paused.
    let store = Store::new(fixture.environment.clone(), std::sync::Arc::new(fixture.backend.clone()));
    fence_stream(&fixture.environment, &store, fixture.writer.get_stream_id()).await.unwrap();
    let mut fence_keys = fixture.backend.list_keys();
    fence_keys.retain(|key| !unfenced_keys.contains(key));
    store.delete_objects(&fence_keys).await.unwrap();
    let result = fixture.writer.wait_until_durable(fixture.append_record(0)).await;
    assert!(result.is_err(), "a fenced writer confirmed a record");
}

#[tokio::test(start_paused = true)]
async fn sweep_leaves_only_fences_and_markers() {
    let fixture = Fixture::new(7);
    join_all((0..20).map(|_| fixture.writer.wait_until_durable(fixture.append_record(0)))).await;
    let fenced =
        fence_stream(&fixture.environment, &fixture.store, fixture.writer.get_stream_id()).await.unwrap();
    sweep_stream(&fixture.store, &fenced).await.unwrap();
    assert_eq!(fixture.count_data_objects().await, 0);
    assert!(is_stream_swept(&fixture.store, fenced.stream).await.unwrap());
    assert_eq!(fixture.backend.list_keys().len() as u64, WINDOW + layout::STRIPE_COUNT as u64 + 1);
}

#[tokio::test(start_paused = true)]
async fn damaged_byte_is_named_and_fails_at_most_one_shard_other_than_the_catalog() {
    let (fixture, shards) = (Fixture::new(8), [0, 1, 2].map(ShardId));
    let mut expected_positions = [const { Vec::new() }; 3];
    for _ in 0..3 {
        expected_positions[1].push(fixture.append_record(1));
        expected_positions[2].push(fixture.append_record(2));
        let metadata = fixture.writer.get_next_position().0.to_le_bytes().to_vec();
        let position = fixture.writer.append(ShardId::CATALOG, EPOCH, metadata, LogPayload::default());
        expected_positions[0].push(position);
        fixture.writer.wait_until_durable(position).await.unwrap();
    }
    let stream = fixture.writer.get_stream_id();
    let highest_slot =
        fence_stream(&fixture.environment, &fixture.store, stream).await.unwrap().highest_data_slot;
    fixture.sleep_millis(20_000).await;
    let store = Store::new(Environment::create_seeded(1), Arc::new(fixture.backend.clone()));
    for key in (1..=highest_slot).map(|slot| layout::format_slot_key(stream, slot)) {
        let Some(original) = store.get_object(&key).await.unwrap() else { continue };
        for offset in 0..original.bytes.len() {
            let mut bytes = original.bytes.to_vec();
            bytes[offset] ^= 0x10;
            store.put_object(&key, vec![bytes.into()]).await.unwrap();
            let (replay, mut failed_shards) =
                (StreamReplay::new(&fixture.environment, &store, stream), Vec::new());
            for (shard, expected) in shards.into_iter().zip(&expected_positions) {
                let target = ReplayTarget { shard, epoch: EPOCH, start: LogPosition(0) };
                match replay.recover_records(target, &shards).await {
                    Ok(RecoveredRecords { records, .. }) => {
                        assert_eq!(&Vec::from_iter(records.iter().map(|record| record.position)), expected);
                        for record in records {
                            assert_eq!(record.metadata[..], record.position.0.to_le_bytes());
                            assert!(shard.0 == 0 || record.payload.decompress().unwrap() == record.metadata);
                        }
                    }
                    Err(error) => {
                        assert!(error.kind == ErrorKind::Corrupt && error.message.contains(&key), "{error}");
                        failed_shards.push(shard.0);
                    }
                }
            }
            assert!(matches!(failed_shards[..], [] | [1 | 2]), "byte {offset} of {key}: {failed_shards:?}");
            if key == layout::format_slot_key(stream, highest_slot) {
                assert!(
                    replay
                        .peek_records(
                            ReplayTarget { shard: shards[0], epoch: EPOCH, start: LogPosition(0) },
                            &[]
                        )
                        .await
                        .is_ok()
                );
                assert!(replay.list_damage()[0].message.contains(&key));
            }
        }
        store.put_object(&key, vec![original.bytes]).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn slot_rate_falls_as_write_rate_rises() {
    for (record_bytes, expected_slots_per_second) in [(100, 28), (30_000, 16)] {
        let (fixture, metrics) = (Fixture::new(10), LogMetrics::default());
        let writer =
            LogWriter::start(&fixture.environment, &fixture.store, LogConfig::default(), metrics.clone());
        for _ in 0..4_000 {
            writer.append(
                ShardId(0),
                EPOCH,
                Vec::new(),
                LogPayload::from_compressed(vec![0; record_bytes].into()),
            );
            fixture.sleep_millis(10).await;
        }
        assert_eq!(metrics.upload_count.get() / 40, expected_slots_per_second);
    }
}

#[test]
fn range_of_a_shard_extends_only_over_adjacent_requested_shards() {
    let sections = [1, 2, 4, 5, 7].map(|shard| (ShardId(shard), 100)).into();
    let extent = format::SlotExtent { header_byte_count: 10, sections, ..Default::default() };
    let other_shards = [1, 3, 4, 5].map(ShardId);
    assert_eq!(extent.find_range(ShardId(4), &[]), Some(210..310));
    assert_eq!(extent.find_range(ShardId(5), &other_shards), Some(210..410));
    assert_eq!(extent.find_range(ShardId(1), &other_shards), Some(10..110));
    assert_eq!(extent.find_range(ShardId(3), &other_shards), None);
}

#[tokio::test(start_paused = true)]
async fn shards_share_one_read_of_a_third_of_the_objects() {
    let fixture = Fixture::new(9);
    for index in 0..1_000 {
        fixture.append_record(index % 8);
        fixture.sleep_millis(10).await;
    }
    fixture.sleep_millis(2_000).await;
    let object_count = fixture.count_data_objects().await as u64;
    fixture.writer.stop();
    let replay = StreamReplay::new(&fixture.environment, &fixture.store, fixture.writer.get_stream_id());
    let initial_request_count = fixture.backend.get_request_count();
    let shards: Vec<_> = (0..8).map(ShardId).collect();
    for &shard in &shards {
        let target = ReplayTarget { shard, epoch: EPOCH, start: LogPosition(0) };
        assert_eq!(replay.recover_records(target, &shards).await.unwrap().records.len(), 125);
    }
    let read_count = fixture.backend.get_request_count()
        - initial_request_count
        - WINDOW
        - 4 * layout::STRIPE_COUNT as u64;
    assert!(read_count < object_count / 3, "{read_count} reads of {object_count} objects");
}

#[test]
fn skips_lagging_stripe_and_repeats_full_window_in_either_stripe() {
    let (stream, mut state) = (layout::create_stream_id(0), state::WriterState::default());
    let mut prepare_slots = |probe_seconds: [u64; 2], count| -> Vec<_> {
        state.probe_times =
            probe_seconds.map(|seconds| dunlin_core::MonotonicTime(Duration::from_secs(seconds)));
        (0..count).map(|_| state.prepare_upload(stream).unwrap().extent.slot).collect()
    };
    assert_eq!(prepare_slots([5, 1], 11), [2, 4, 6, 8, 10, 12, 14, 15, 16, 16, 16]);
    assert_eq!(prepare_slots([5, 9], 2), [15, 15]);
    assert_eq!(prepare_slots([9, 9], 3), [16, 15, 16]);
}

#[tokio::test(start_paused = true)]
async fn failing_uploads_back_off_in_bytes_until_the_outage_ends() {
    let (fixture, metrics) = (Fixture::new(11), LogMetrics::default());
    let writer =
        LogWriter::start(&fixture.environment, &fixture.store, LogConfig::default(), metrics.clone());
    fixture.backend.set_outage(true);
    writer.append(ShardId(1), EPOCH, vec![0; 6_000_000], LogPayload::default());
    fixture.sleep_millis(10_000).await;
    let initial_bytes = metrics.uploaded_bytes.get();
    fixture.sleep_millis(20_000).await;
    assert!(metrics.uploaded_bytes.get() - initial_bytes < 70_000_000);
    fixture.backend.set_outage(false);
    fixture.sleep_millis(1_500).await;
    assert_eq!(writer.get_durable_position(), LogPosition(1));
}
