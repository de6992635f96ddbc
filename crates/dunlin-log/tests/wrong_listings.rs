//! A replay on a store whose listings are wrong fails, and succeeds once they are right.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_core::{Environment, Epoch, ShardId};
use dunlin_log::*;
use dunlin_store::layout::{self, ParsedKey};
use dunlin_store::*;
use parking_lot::Mutex;

type ListingFault = fn(&mut Vec<ObjectMetadata>);

struct ListingBackend {
    memory: MemoryBackend,
    fault: Mutex<Option<ListingFault>>,
}

#[async_trait]
impl StoreBackend for ListingBackend {
    async fn get_object(&self, key: &str, range: Option<Range<u64>>) -> BackendResult<StoredObject> {
        self.memory.get_object(key, range).await
    }

    async fn put_object(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> BackendResult<ETag> {
        self.memory.put_object(key, body, condition).await
    }

    async fn list_page(&self, prefix: &str, start_after: Option<&str>) -> BackendResult<ListPage> {
        let mut page = self.memory.list_page(prefix, start_after).await?;
        self.fault.lock().inspect(|fault| fault(&mut page.objects));
        Ok(page)
    }

    async fn delete_objects(&self, keys: &[String]) -> BackendResult<()> {
        self.memory.delete_objects(keys).await
    }
}

fn raise_slot_numbers(objects: &mut Vec<ObjectMetadata>) {
    for object in objects {
        if let Some(ParsedKey::Slot { stream, slot }) = layout::parse_key(&object.key) {
            object.key = layout::format_slot_key(stream, slot + 1_000);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn wrong_listing_never_gives_an_empty_log() {
    let faults: [ListingFault; 3] = [Vec::clear, raise_slot_numbers, |objects| {
        objects.iter_mut().for_each(|object| object.byte_count *= 9)
    }];
    for (fault_index, fault) in faults.into_iter().enumerate() {
        let environment = Environment::create_seeded(1);
        let memory = MemoryBackend::new().with_latency(environment.clone(), LatencyProfile::CLOUD);
        let backend = Arc::new(ListingBackend { memory, fault: Mutex::default() });
        let store = Store::new(environment.clone(), backend.clone());
        let writer = LogWriter::start(&environment, &store, LogConfig::default(), LogMetrics::default());
        let mut target = ReplayTarget { shard: ShardId(1), epoch: Epoch(1), start: LogPosition(0) };
        for _ in 0..3 * WINDOW {
            let payload = LogPayload::from_uncompressed(Bytes::new());
            target.start = writer.append(target.shard, target.epoch, vec![1], payload);
            writer.wait_until_durable(target.start).await.unwrap();
        }
        writer.truncate(target.start);
        environment.sleep(Duration::from_secs(60)).await;
        assert_eq!(Vec::from_iter(list_logged_shards(&store).await.unwrap()), [target.shard]);

        *backend.fault.lock() = Some(fault);
        let replay = StreamReplay::new(&environment, &store, writer.get_stream_id());
        let _ = replay.peek_records(target, &[]).await;
        assert!(replay.recover_records(target, &[]).await.is_err(), "fault {fault_index}");
        *backend.fault.lock() = None;
        let records = replay.recover_records(target, &[]).await.unwrap().records;
        assert_eq!(Vec::from_iter(records.iter().map(|record| record.position)), [target.start]);
    }
}
