//! Reads an indexer's segments: from memory, the disk cache, a shard's previous owner or the store.
//!
//! Invariant: background reads of the store are bounded in number and rate for the whole node, so they never
//! fill the store client's queues ahead of a look-up or a replay.

mod directories;
mod id_hashes;
mod pacer;
mod resident;
mod rows;
mod serving;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use dunlin_cache::ByteCache;
use dunlin_cluster::{Address, RpcClient};
use dunlin_core::{ChunkRange, Environment, Error, HashMap, Result, SegmentId, ShardId, format_error};
use dunlin_protocol::{ReadChunksRequest, SegmentEntry, SegmentLocation};
use dunlin_segment::{ChunkSource, ReadError, ReadResult, SegmentReader, verify_chunk, verify_segment};
use dunlin_store::{ReadOptions, ReadPriority, Store, layout};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

pub(crate) use self::id_hashes::{HASHES_PER_PART, locate_hash_part};
use self::pacer::Pacer;
pub(crate) use self::resident::PendingUpload;
use self::resident::ResidentSegments;
use self::serving::ServingBudget;
use crate::IndexerConfig;
use crate::accounting::ByteCounter;
use crate::format::format_object_key;

/// Of one segment's chunks.
const CONCURRENT_READ_COUNT: usize = 64;
/// Looking up this many keys in a segment takes a few milliseconds.
const MAX_INLINE_KEY_COUNT: usize = 1_024;
/// The node's store reads for look-ups in each data prefix, and for background work in all of them.
const MAX_LOOKUP_READ_COUNT: usize = 96;
const MAX_BACKGROUND_READ_COUNT: usize = 32;
/// A segment of 4 MiB or more counts 16 times.
const MAX_SAMPLED_SEGMENT_COUNT: usize = 256;
/// Smaller background reads are bounded by their number alone, so they never wait for a large one's turn.
const MIN_PACED_READ_BYTES: u64 = 256 << 10;
/// Larger ones are paced in parts of this size, since one transfer of a whole segment would fill the link.
const BACKGROUND_PART_BYTES: u64 = 2 << 20;
const CONCURRENT_PART_COUNT: usize = 8;
/// While the log is congested, background reads are this many times slower.
const CONGESTION_SLOWDOWN: u64 = 4;
/// Larger ranges would delay other messages on the connection to a shard's previous owner.
const MAX_PEER_READ_BYTES: u32 = 4 << 20;
const PEER_READ_TIMEOUT: Duration = Duration::from_millis(500);
/// A merge slows down to this rate before a slow disk drops its output, which searchers would then read from the store.
const MIN_MERGED_BYTES_PER_SECOND: f64 = 30e6;
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Store reads of a chunk that fails its checksum.
const MAX_CHUNK_READ_COUNT: usize = 3;

pub(crate) struct SegmentStorage {
    environment: Environment,
    store: Store,
    pub cache: ByteCache,
    rpc_client: RpcClient,
    pub resident: Arc<ResidentSegments>,
    /// The nodes that have just handed these shards over. Their caches answer faster than the store.
    previous_owners: Mutex<HashMap<ShardId, Address>>,
    serving_budget: Mutex<ServingBudget>,
    /// Of chunks being read for searchers.
    pending_bytes: ByteCounter,
    /// The same two limits for chunks that are read to decode rows for searchers.
    row_pacer: Mutex<Pacer>,
    pending_row_bytes: ByteCounter,
    background_pacer: Mutex<Pacer>,
    pub is_congested: AtomicBool,
    background_permits: Semaphore,
    sampling_permits: Semaphore,
    /// One per byte of the large chunks of id hashes that are being loaded.
    id_load_permits: Semaphore,
    /// The same for reads of a standby's copies, which must not wait for the store.
    copied_hash_permits: Semaphore,
    lookup_permits: [Semaphore; layout::DATA_PREFIX_COUNT as usize],
}

/// A segment that stays readable even if it is fresh and a commit or merge replaces its entry.
pub(crate) struct PinnedSegment {
    pub entry: Arc<SegmentEntry>,
    pub _upload: Option<Arc<PendingUpload>>,
}

fn compute_node_rate(environment: &Environment, bytes_per_core_second: u64) -> f64 {
    bytes_per_core_second.max(1) as f64 * environment.get_core_count() as f64
}

fn add_object_key(error: Error, entry: &SegmentEntry) -> Error {
    match entry.location {
        SegmentLocation::Committed { object, .. } => {
            error.add_context(format_object_key(entry.summary.id.shard, object))
        }
        SegmentLocation::Fresh => error,
    }
}

/// A segment or an id directory, and where its bytes are.
#[derive(Clone, Copy)]
struct StoredItem {
    id: SegmentId,
    location: SegmentLocation,
}

impl From<&SegmentEntry> for StoredItem {
    fn from(entry: &SegmentEntry) -> Self {
        Self { id: entry.summary.id, location: entry.location }
    }
}

impl SegmentStorage {
    pub(crate) fn new(
        environment: &Environment,
        store: Store,
        cache: ByteCache,
        rpc_client: RpcClient,
        config: &IndexerConfig,
    ) -> Self {
        let create_pacer = |core_rate| Mutex::new(Pacer::new(compute_node_rate(environment, core_rate)));
        let serving_rate = compute_node_rate(environment, config.served_bytes_per_core_second);
        Self {
            environment: environment.clone(),
            resident: Arc::new(ResidentSegments::new(
                environment.clone(),
                cache.clone(),
                config.max_resident_bytes,
            )),
            store,
            cache,
            rpc_client,
            previous_owners: Mutex::default(),
            serving_budget: Mutex::new(ServingBudget::new(serving_rate)),
            pending_bytes: ByteCounter::default(),
            row_pacer: create_pacer(rows::READ_BYTES_PER_CORE_SECOND),
            pending_row_bytes: ByteCounter::default(),
            background_pacer: create_pacer(config.background_bytes_per_core_second),
            is_congested: AtomicBool::new(false),
            background_permits: Semaphore::new(MAX_BACKGROUND_READ_COUNT),
            sampling_permits: Semaphore::new(MAX_SAMPLED_SEGMENT_COUNT),
            id_load_permits: Semaphore::new(id_hashes::MAX_PENDING_BYTES as usize),
            copied_hash_permits: Semaphore::new(id_hashes::MAX_PENDING_BYTES as usize),
            lookup_permits: std::array::from_fn(|_| Semaphore::new(MAX_LOOKUP_READ_COUNT)),
        }
    }

    pub(crate) fn is_congested(&self) -> bool {
        self.is_congested.load(Ordering::Relaxed)
    }

    pub(crate) fn set_previous_owner(&self, shard: ShardId, address: Option<Address>) {
        let mut previous_owners = self.previous_owners.lock();
        previous_owners.remove(&shard);
        previous_owners.extend(address.map(|address| (shard, address)));
    }

    /// A node forgets a shard's previous owner before it hands the shard on, so these requests form no cycle.
    async fn read_from_previous_owner(
        &self,
        segment: SegmentId,
        chunk: ChunkRange,
        is_stored: bool,
    ) -> Option<Bytes> {
        let address = self.previous_owners.lock().get(&segment.shard).cloned();
        let address = address.filter(|_| chunk.length <= MAX_PEER_READ_BYTES)?;
        let request = ReadChunksRequest { chunks: vec![(segment, chunk)], is_stored };
        let response = self.rpc_client.call(&address, &request, PEER_READ_TIMEOUT).await;
        response.inspect_err(|_| self.set_previous_owner(segment.shard, None)).ok()?.value.pop()?
    }

    async fn read_stored_range(
        &self,
        StoredItem { id: segment, location }: StoredItem,
        range: ChunkRange,
        priority: ReadPriority,
    ) -> Result<Bytes> {
        let SegmentLocation::Committed { object, offset } = location else {
            return Err(format_error!(SegmentUnavailable, "segment {segment} is no longer in memory"));
        };
        let key = format_object_key(segment.shard, object);
        let start = offset.saturating_add(range.offset);
        let options = ReadOptions { priority, ..ReadOptions::default() };
        let read =
            self.store.get_data_range(&key, object.number, start..start + u64::from(range.length), options);
        let bytes = if priority == ReadPriority::Low {
            self.store.run_unless_slow(&key, Box::pin(read)).await
        } else {
            let _permit = self.lookup_permits[layout::parse_data_prefix(&key).unwrap_or(0)].acquire().await;
            read.await
        };
        // `NotFound` would tell a client that its document does not exist.
        bytes.map_err(|error| match error.kind {
            dunlin_core::ErrorKind::NotFound => format_error!(Corrupt, "{error}"),
            _ => error,
        })
    }

    /// A failed checksum is `Corrupt` only if all reads return the same bytes. Otherwise they changed in transit.
    async fn read_stored_chunk(&self, entry: &SegmentEntry, chunk: ChunkRange) -> Result<Bytes> {
        let mut failed_reads = Vec::new();
        loop {
            let bytes = self.read_stored_range(entry.into(), chunk, ReadPriority::High).await?;
            let Err(mut error) = verify_chunk(entry.summary.id, chunk, &bytes) else { return Ok(bytes) };
            failed_reads.push(bytes);
            if failed_reads.len() == MAX_CHUNK_READ_COUNT {
                if failed_reads.windows(2).any(|pair| pair[0] != pair[1]) {
                    error.kind = dunlin_core::ErrorKind::Unavailable;
                }
                return Err(add_object_key(error, entry));
            }
        }
    }

    async fn read_chunk(&self, entry: &SegmentEntry, chunk: ChunkRange) -> Result<(ChunkRange, Bytes)> {
        self.read_chunk_with(entry, chunk, true).await
    }

    async fn read_chunk_with(
        &self,
        entry: &SegmentEntry,
        chunk: ChunkRange,
        fills_cache: bool,
    ) -> Result<(ChunkRange, Bytes)> {
        let segment = entry.summary.id;
        if let Some(bytes) = self.resident.get_chunk(segment, chunk) {
            return Ok((chunk, bytes));
        }
        // It was verified on entry, and a batch of look-ups may need hundreds of chunks.
        if let Some(bytes) = self.cache.get_from_memory(segment, chunk) {
            return Ok((chunk, bytes));
        }
        let verify = |bytes: &Bytes| verify_chunk(segment, chunk, bytes);
        if let Some(bytes) =
            self.cache.get_from_disk(segment, chunk).await.filter(|bytes| verify(bytes).is_ok())
        {
            return Ok((
                chunk,
                if fills_cache { self.cache.insert_in_memory(segment, chunk.offset, bytes) } else { bytes },
            ));
        }
        let bytes = match self
            .read_from_previous_owner(segment, chunk, true)
            .await
            .filter(|bytes| verify(bytes).is_ok())
        {
            Some(bytes) => bytes,
            None => self.read_stored_chunk(entry, chunk).await?,
        };
        if fills_cache {
            self.cache.insert(segment, chunk.offset, bytes.clone());
        }
        Ok((chunk, bytes))
    }

    /// Reads a whole segment. The flag is true if it came from the store.
    pub(crate) async fn read_segment(&self, entry: &SegmentEntry) -> Result<(Bytes, bool)> {
        self.read_in_background(entry.into(), 0..entry.summary.byte_count, |bytes| {
            verify_segment(&entry.summary, bytes).map_err(|error| add_object_key(error, entry))
        })
        .await
    }

    pub(crate) async fn read_unverified_range(
        &self,
        entry: &SegmentEntry,
        range: Range<u64>,
    ) -> Result<Bytes> {
        self.read_in_background(entry.into(), range, |_| Ok(())).await.map(|(bytes, _)| bytes)
    }

    /// `verify` is applied to bytes from the store, for which the flag is true.
    async fn read_in_background(
        &self,
        item: StoredItem,
        range: Range<u64>,
        verify: impl FnOnce(&Bytes) -> Result<()>,
    ) -> Result<(Bytes, bool)> {
        let (id, byte_count) = (item.id, range.end - range.start);
        let length = u32::try_from(byte_count)
            .map_err(|_| format_error!(Corrupt, "a range of segment {id} has {byte_count} bytes"))?;
        let range = ChunkRange { offset: range.start, length };
        if let Some(bytes) = self.resident.get_chunk(id, range) {
            return Ok((bytes, false));
        }
        if let Some(bytes) = self.cache.get_from_disk(id, range).await {
            return Ok((bytes, false));
        }
        let end = range.offset + byte_count;
        let reads: Vec<_> = (range.offset..end)
            .step_by(BACKGROUND_PART_BYTES as usize)
            .map(|offset| ChunkRange { offset, length: (end - offset).min(BACKGROUND_PART_BYTES) as u32 })
            .map(|part| self.read_background_part(item, part))
            .collect();
        let mut parts = stream::iter(reads).buffered(CONCURRENT_PART_COUNT);
        let mut bytes = Vec::with_capacity(byte_count as usize);
        while let Some(part) = parts.try_next().await? {
            bytes.extend_from_slice(&part);
        }
        let bytes = Bytes::from(bytes);
        verify(&bytes)?;
        Ok((bytes, true))
    }

    async fn read_background_part(&self, item: StoredItem, part: ChunkRange) -> Result<Bytes> {
        if u64::from(part.length) >= MIN_PACED_READ_BYTES {
            let slowdown = if self.is_congested() { CONGESTION_SLOWDOWN } else { 1 };
            let (cost, now) = (u64::from(part.length) * slowdown, self.environment.get_monotonic_time());
            let delay = self.background_pacer.lock().charge_bytes(cost, now);
            self.environment.sleep(delay).await;
        }
        let _permit = self.background_permits.acquire().await;
        self.read_stored_range(item, part, ReadPriority::Low).await
    }

    /// `bytes` are whole chunks.
    pub(crate) async fn cache_range(&self, segment: SegmentId, offset: u64, bytes: Bytes) {
        let max_delay = Duration::from_secs_f64(bytes.len() as f64 / MIN_MERGED_BYTES_PER_SECOND);
        let deadline = self.environment.get_monotonic_time() + max_delay;
        while self.cache.is_disk_backlogged() && self.environment.get_monotonic_time() < deadline {
            self.environment.sleep(BACKLOG_POLL_INTERVAL).await;
        }
        self.cache.insert_on_disk(segment, offset, bytes);
    }

    /// Copies a committed segment into the cache, unless it is there.
    pub(crate) async fn warm_segment(&self, entry: &SegmentEntry) -> Result<()> {
        if let (bytes, true) = self.read_segment(entry).await? {
            self.cache.insert_on_disk(entry.summary.id, 0, bytes);
        }
        Ok(())
    }

    pub(crate) async fn read_id_hashes(&self, entry: &SegmentEntry) -> Result<Vec<u64>> {
        if let Some(hashes) = self.read_copied_hashes(entry).await {
            return Ok(hashes);
        }
        self.open_segment(entry).await?.run_read(|reader, source| reader.read_client_id_hashes(source)).await
    }

    pub(crate) async fn open_reader(&self, entry: &SegmentEntry) -> Result<SegmentReader> {
        let (_, footer) = self.read_chunk(entry, entry.summary.footer).await?;
        SegmentReader::open(&entry.summary, footer)
    }

    pub(crate) async fn open_segment<'a>(&'a self, entry: &'a SegmentEntry) -> Result<OpenSegment<'a>> {
        let reader = self.open_reader(entry).await?;
        Ok(OpenSegment { storage: self, entry, reader, chunks: HashMap::default(), fills_cache: true })
    }

    /// As [`Self::open_segment`], for bytes that are read once.
    pub(crate) async fn open_uncached_segment<'a>(
        &'a self,
        entry: &'a SegmentEntry,
    ) -> Result<OpenSegment<'a>> {
        let (_, footer) = self.read_chunk_with(entry, entry.summary.footer, false).await?;
        let reader = SegmentReader::open(&entry.summary, footer)?;
        Ok(OpenSegment { storage: self, entry, reader, chunks: HashMap::default(), fills_cache: false })
    }

    pub(crate) async fn open_background_reader(&self, entry: &SegmentEntry) -> Result<SegmentReader> {
        let summary = &entry.summary;
        let footer = self.read_unverified_range(entry, summary.footer.to_range()).await?;
        verify_chunk(summary.id, summary.footer, &footer).map_err(|error| add_object_key(error, entry))?;
        SegmentReader::open(summary, footer)
    }

    /// Bounds the reads and the memory of samples. `byte_count` is that of a segment or of its footer.
    pub(crate) async fn acquire_sampling_permit(&self, byte_count: u64) -> Option<SemaphorePermit<'_>> {
        let permit_count = byte_count.div_ceil(MIN_PACED_READ_BYTES).clamp(1, 16);
        self.sampling_permits.acquire_many(permit_count as u32).await.ok()
    }
}

/// A reader with the chunks that it has asked for so far.
pub(crate) struct OpenSegment<'a> {
    storage: &'a SegmentStorage,
    entry: &'a SegmentEntry,
    reader: SegmentReader,
    chunks: HashMap<ChunkRange, Bytes>,
    fills_cache: bool,
}

impl OpenSegment<'_> {
    pub(crate) fn get_reader(&self) -> &SegmentReader {
        &self.reader
    }

    /// Repeats `read` until it lacks no chunk.
    pub(crate) async fn run_read<T>(
        &mut self,
        read: impl Fn(&SegmentReader, &dyn ChunkSource) -> ReadResult<T>,
    ) -> Result<T> {
        loop {
            let missing_chunks = match read(&self.reader, &self.chunks) {
                Err(ReadError::NeedChunks(chunks)) => chunks,
                result => return result.map_err(Error::from),
            };
            let reads: Vec<_> = missing_chunks
                .into_iter()
                .map(|chunk| self.storage.read_chunk_with(self.entry, chunk, self.fills_cache))
                .collect();
            let chunks: Vec<_> = stream::iter(reads).buffered(CONCURRENT_READ_COUNT).try_collect().await?;
            self.chunks.extend(chunks);
        }
    }

    /// Runs `read` for each of `keys`, fetching the chunks of all of them together.
    pub(crate) async fn run_reads<K, T>(
        &mut self,
        keys: &[K],
        read: impl Fn(&SegmentReader, &dyn ChunkSource, &K) -> ReadResult<T>,
    ) -> Result<Vec<T>> {
        let environment = &self.storage.environment;
        self.run_read(|reader, source| {
            environment.run_blocking(keys.len() > MAX_INLINE_KEY_COUNT, || {
                let mut missing_chunks = dunlin_segment::MissingChunks::default();
                let mut results = Vec::with_capacity(keys.len());
                for key in keys {
                    results.extend(missing_chunks.record(read(reader, source, key))?);
                }
                missing_chunks.into_result().map(|()| results)
            })
        })
        .await
    }
}
