//! Fences a stream and reads its uncommitted records.
//!
//! The highest data slot and the chain in its header hold every record that was ever confirmed, each once.
//! An object may be missing because all its records were committed. Each shard's records are linked, so a
//! missing object or a damaged frame that held a needed one is an error.
//!
//! Reading starts from listings that are made before the fences exist. Only their cached bytes are used: the result
//! always comes from the highest data slot that the fencing proved.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use dunlin_core::{
    Environment, Epoch, Error, ErrorKind, MonotonicTime, Result, ShardId, StreamId, format_error,
};
use dunlin_store::{ReadOptions, Store, layout};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};

use crate::fencing::{SealedStream, SlotListing, list_slots, list_streams, put_fences, seal_stream};
use crate::format::{self, DecodedRange, MARKER, RecordHeader};
use crate::{FencedStream, LogPayload, LogPosition, LogRecord, WINDOW};

/// The bytes being read at once. With more, a slow network would time out every read instead of finishing some.
const MAX_READ_BYTES: u64 = 64 << 20;
/// A smaller read counts as this many bytes, which bounds the concurrent requests at 128.
const MIN_READ_BYTES: u64 = 512 << 10;
/// Of the missing objects in one error.
const MAX_NAMED_KEY_COUNT: usize = 32;

/// The records of one ownership of one shard, from `start` on.
#[derive(Clone, Copy, Debug)]
pub struct ReplayTarget {
    pub shard: ShardId,
    pub epoch: Epoch,
    /// Above 0 only if the stream has confirmed a slot: see [`crate::LogWriter::confirm_first_slot`].
    pub start: LogPosition,
}

pub struct RecoveredRecords {
    /// See [`FencedStream::sealed_time`].
    pub sealed_time: MonotonicTime,
    /// In order. They may include records that were never acknowledged.
    pub records: Vec<LogRecord>,
    /// Whether the stream has held data and has none left, because it was swept or an operator has given it up.
    pub is_emptied: bool,
}

/// `None` is an object that was deleted.
type RangeCell = OnceCell<Option<Arc<DecodedRange>>>;

/// Fences once and reads each range once, for any number of shards. Every finished step is kept across transient
/// errors and cancellation, so repeated calls make progress however slow the store is.
pub struct StreamReplay(Mutex<Arc<ReplayProgress>>);

/// Its methods fail with `NotFound` if an object that the target needs is missing.
struct ReplayProgress {
    environment: Environment,
    store: Store,
    stream: StreamId,
    sealed: OnceCell<SealedStream>,
    fenced: OnceCell<FencedStream>,
    /// A listing from before the seal, which proves nothing.
    early_listing: OnceCell<SlotListing>,
    /// By slot, start and end.
    ranges: Mutex<BTreeMap<(u64, u64, u64), Arc<RangeCell>>>,
    read_permits: Semaphore,
}

/// Polls `prefetch` until `task` ends, and discards its result.
async fn run_with_prefetch<T>(task: impl Future<Output = T>, prefetch: impl Future) -> T {
    let prefetch = async {
        prefetch.await;
        std::future::pending().await
    };
    tokio::select! {
        biased;
        result = task => result,
        result = prefetch => result,
    }
}

/// The shards that the highest data slot of some stream names. A slot that is deleted meanwhile or corrupt is skipped.
pub async fn list_logged_shards(store: &Store) -> Result<BTreeSet<ShardId>> {
    const CONCURRENT_STREAM_COUNT: usize = 32;
    let read_shards = |stream| async move {
        let (slot, _) = list_slots(store, stream, 0).await?.get_highest_data_slot();
        let object = store.get_object(&layout::format_slot_key(stream, slot)).await?;
        let header = object.and_then(|object| format::decode_range(object.bytes, true).ok()?.header);
        let tails = header.iter().flat_map(|header| &header.tails);
        Result::Ok(Vec::from_iter(tails.map(|tail| tail.shard)))
    };
    let listings = list_streams(store).await?;
    let streams: Vec<_> = listings
        .iter()
        .filter(|listing| listing.data_object_count > 0)
        .map(|listing| listing.stream)
        .collect();
    let reads = futures::stream::iter(streams).map(read_shards).buffer_unordered(CONCURRENT_STREAM_COUNT);
    reads.try_concat().await.map(BTreeSet::from_iter)
}

impl StreamReplay {
    pub fn new(environment: &Environment, store: &Store, stream: StreamId) -> Self {
        Self(Mutex::new(Arc::new(ReplayProgress::new(environment, store, stream))))
    }

    /// The result is complete only if the head that `target` came from is still current afterwards.
    /// `other_shards` will probably be recovered too, so their records are read by the same requests.
    pub async fn recover_records(
        &self,
        target: ReplayTarget,
        other_shards: &[ShardId],
    ) -> Result<RecoveredRecords> {
        self.recover_or_mark_loss(target, other_shards, async { Ok(false) }).await
    }

    /// As [`Self::recover_records`], but applies rule 7 of the crate if objects are missing and `is_target_current`
    /// then yields true. The objects of an outdated `target` may have been truncated.
    pub async fn recover_or_mark_loss(
        &self,
        target: ReplayTarget,
        other_shards: &[ShardId],
        is_target_current: impl Future<Output = Result<bool>>,
    ) -> Result<RecoveredRecords> {
        let progress = self.0.lock().clone();
        let result = progress.recover_records(target, other_shards).await;
        if result.as_ref().is_err_and(|error| error.kind == ErrorKind::NotFound) && is_target_current.await? {
            let put_marker = async |key: String| progress.store.put_object(&key, vec![MARKER]).await;
            try_join_all(progress.list_loss_marker_keys().into_iter().map(put_marker)).await?;
        }
        let result = result.map_err(|error| progress.convert_error(error));
        let mut current = self.0.lock();
        // A listing may have been wrong, and an object may be restored, with another size, before the next call.
        if result.as_ref().is_err_and(|error| error.kind == ErrorKind::Corrupt)
            && Arc::ptr_eq(&current, &progress)
        {
            *current = Arc::new(ReplayProgress::new(&progress.environment, &progress.store, progress.stream));
        }
        result
    }

    /// Reads without fencing, so the writer may have added or truncated records meanwhile. For `dunlin verify`,
    /// and to prefetch for [`Self::recover_records`].
    pub async fn peek_records(
        &self,
        target: ReplayTarget,
        other_shards: &[ShardId],
    ) -> Result<Vec<LogRecord>> {
        let progress = self.0.lock().clone();
        progress.peek_records(target, other_shards).await.map_err(|error| progress.convert_error(error))
    }

    /// An error for each damaged range that has been read, whether or not a replay needed its damaged bytes.
    pub fn list_damage(&self) -> Vec<Error> {
        let progress = self.0.lock().clone();
        progress.ranges.lock().values().filter_map(|cell| cell.get()?.as_ref()?.damage.clone()).collect()
    }
}

impl ReplayProgress {
    fn new(environment: &Environment, store: &Store, stream: StreamId) -> Self {
        Self {
            environment: environment.clone(),
            store: store.clone(),
            stream,
            sealed: OnceCell::new(),
            fenced: OnceCell::new(),
            early_listing: OnceCell::new(),
            ranges: Mutex::default(),
            read_permits: Semaphore::new(MAX_READ_BYTES as usize),
        }
    }

    async fn recover_records(
        &self,
        target: ReplayTarget,
        other_shards: &[ShardId],
    ) -> Result<RecoveredRecords> {
        let Self { environment, store, stream, .. } = self;
        let recovery = async {
            let first_slot = self.early_listing.get().map_or(0, |listing| listing.get_highest_data_slot().0);
            let sealed =
                self.sealed.get_or_try_init(|| seal_stream(environment, store, *stream, first_slot)).await?;
            // Fences would occupy the slots of objects that may still be restored.
            self.check_stream_exists(&sealed.listing, target)?;
            let read_fenced_records = async {
                let fenced = self.fenced.get_or_try_init(|| put_fences(environment, store, sealed)).await?;
                let records = self.read_records(
                    fenced.highest_data_slot,
                    fenced.highest_byte_count,
                    target,
                    other_shards,
                );
                let is_emptied = fenced.highest_data_slot == 0 && target.start > LogPosition::default();
                Ok(RecoveredRecords { sealed_time: fenced.sealed_time, records: records.await?, is_emptied })
            };
            let (slot, byte_count) = sealed.listing.get_highest_data_slot();
            run_with_prefetch(read_fenced_records, self.read_records(slot, byte_count, target, other_shards))
                .await
        };
        run_with_prefetch(recovery, self.peek_records(target, other_shards)).await
    }

    async fn peek_records(&self, target: ReplayTarget, other_shards: &[ShardId]) -> Result<Vec<LogRecord>> {
        let listing = self.get_early_listing().await?;
        let (slot, byte_count) = listing.get_highest_data_slot();
        // Its error comes first, since it names the missing objects.
        let records = self.read_records(slot, byte_count, target, other_shards).await?;
        self.check_stream_exists(listing, target).map(|()| records)
    }

    fn list_loss_marker_keys(&self) -> Vec<String> {
        layout::list_stripes(self.stream)
            .map(|stripe| layout::format_loss_marker_key(self.stream, stripe))
            .collect()
    }

    fn convert_error(&self, error: Error) -> Error {
        if error.kind == ErrorKind::NotFound { self.create_loss_error(&error.message) } else { error }
    }

    fn create_loss_error(&self, message: &str) -> Error {
        let keys = self.list_loss_marker_keys().join("] and [");
        format_error!(Corrupt, "{message}; when that is complete, delete [{keys}]")
    }

    /// Applies rules 6 and 7 of the crate. `listing` must have started after `target` was read, or after the seal.
    fn check_stream_exists(&self, listing: &SlotListing, target: ReplayTarget) -> Result<()> {
        if target.start == LogPosition::default() || listing.has_held_data() {
            let message = format!("objects under log-*/{}/ were found missing; restore them", self.stream);
            return if listing.has_loss_marker { Err(self.create_loss_error(&message)) } else { Ok(()) };
        }
        let prefixes =
            layout::list_stripes(self.stream).map(|stripe| layout::format_stripe_prefix(self.stream, stripe));
        let error = format_error!(
            NotFound,
            "every log object under {} is missing; restore them, or give up their uncommitted writes by creating [{}] with the 5 bytes `fence`",
            Vec::from_iter(prefixes).join(" and "),
            layout::format_slot_key(self.stream, WINDOW + 1)
        );
        // Writing the markers again could undo their deletion.
        Err(if listing.has_loss_marker { self.convert_error(error) } else { error })
    }

    /// Its highest data slot has been read, so that slot has held data.
    async fn get_early_listing(&self) -> Result<&SlotListing> {
        let find_slot = || async {
            let listing = list_slots(&self.store, self.stream, 0).await?;
            let (slot, byte_count) = listing.get_highest_data_slot();
            self.get_highest_slot(slot, byte_count).await.map(|_| listing)
        };
        let find_slot_twice = || async {
            match find_slot().await {
                // A running writer may have truncated the slot since the listing.
                Err(error) if error.kind == ErrorKind::Corrupt => find_slot().await,
                result => result,
            }
        };
        self.early_listing.get_or_try_init(find_slot_twice).await
    }

    /// `None` only for slot 0, which denotes a stream without data. A listed slot that is missing never counts as that.
    async fn get_highest_slot(&self, slot: u64, byte_count: u64) -> Result<Option<Arc<DecodedRange>>> {
        if slot == 0 {
            return Ok(None);
        }
        let key = layout::format_slot_key(self.stream, slot);
        let range = self.get_range(slot, 0..byte_count).await?;
        range.map(Some).ok_or_else(|| format_error!(Corrupt, "log object {key} is listed, but missing"))
    }

    /// `highest_slot`, and the data slots below it down to the first with an intact header. The next lower slot ends
    /// no earlier than the confirmed one that a slot continues, unless that one has been truncated.
    async fn read_newest_slots(&self, highest_slot: u64, byte_count: u64) -> Result<Vec<Arc<DecodedRange>>> {
        let mut ranges = Vec::from_iter(self.get_highest_slot(highest_slot, byte_count).await?);
        let lacks_header =
            |ranges: &[Arc<DecodedRange>]| ranges.last().is_some_and(|range| range.header.is_none());
        if lacks_header(&ranges) {
            let mut slots = list_slots(&self.store, self.stream, 0).await?.data;
            slots.retain(|&slot, _| slot < highest_slot);
            while let Some((slot, byte_count)) = slots.pop_last().filter(|_| lacks_header(&ranges)) {
                ranges.extend(self.get_highest_slot(slot, byte_count).await?);
            }
        }
        Ok(ranges)
    }

    /// The records of `target` in `highest_slot` and in its chain.
    async fn read_records(
        &self,
        highest_slot: u64,
        byte_count: u64,
        target: ReplayTarget,
        other_shards: &[ShardId],
    ) -> Result<Vec<LogRecord>> {
        let mut ranges = self.read_newest_slots(highest_slot, byte_count).await?;
        let mut chain_holder = ranges.last().cloned();
        let tails = ranges.iter().flat_map(|range| &range.header).flat_map(|header| &header.tails);
        let records = ranges.iter().flat_map(|range| &range.records);
        let tail = (tails.map(|tail| (tail.shard, tail.epoch, tail.position)))
            .chain(records.map(|(record, _)| (record.shard, record.epoch, record.position)))
            .filter_map(|(shard, epoch, position)| {
                (shard == target.shard && epoch == target.epoch).then_some(position)
            })
            .max();
        let mut missing_keys = Vec::new();
        loop {
            let chain = chain_holder.iter().flat_map(|range| &range.header).flat_map(|header| &header.chain);
            let links: Vec<_> = chain.filter(|link| link.end > target.start).collect();
            let reads = links.iter().filter(|_| tail >= Some(target.start)).filter_map(|link| {
                let range = link.find_range(target.shard, other_shards)?;
                Some(async move {
                    let mut result = self.get_range(link.slot, range).await;
                    // Damage in another shard's section can hide where this shard's starts.
                    if matches!(&result, Ok(Some(range)) if range.damage.is_some())
                        && let Some(section) = link.find_range(target.shard, &[])
                    {
                        result = self.get_range(link.slot, section).await;
                    }
                    (link.slot, result)
                })
            });
            for (slot, result) in join_all(reads).await {
                match result? {
                    Some(range) => ranges.push(range),
                    None => missing_keys.push(layout::format_slot_key(self.stream, slot)),
                }
            }
            let damage = ranges.iter().find_map(|range| range.damage.clone());
            chain_holder = match (self.follow_links(&ranges, target, tail), links.last()) {
                (Err(_), Some(oldest)) => self.get_range(oldest.slot, 0..oldest.header_byte_count).await?,
                (Err(error), None) if !missing_keys.is_empty() && damage.is_none() => {
                    let named_keys = missing_keys[..missing_keys.len().min(MAX_NAMED_KEY_COUNT)].join(", ");
                    return Err(format_error!(
                        NotFound,
                        "{}; {} missing, newest first: {named_keys}; restore every object of the stream, overwriting fences",
                        error.message,
                        missing_keys.len()
                    ));
                }
                (records, _) => return records.map_err(|error| damage.unwrap_or(error)),
            };
        }
    }

    fn follow_links(
        &self,
        ranges: &[Arc<DecodedRange>],
        target: ReplayTarget,
        tail: Option<LogPosition>,
    ) -> Result<Vec<LogRecord>> {
        let records: BTreeMap<LogPosition, &(RecordHeader, LogPayload)> = ranges
            .iter()
            .flat_map(|range| &range.records)
            .filter(|(header, _)| header.shard == target.shard && header.epoch == target.epoch)
            .map(|record| (record.0.position, record))
            .collect();
        let mut linked_records = Vec::new();
        let mut next_position = tail;
        while let Some(position) = next_position.filter(|&position| position >= target.start) {
            let (header, payload) = records.get(&position).ok_or_else(|| {
                let prefix = format!("log-*/{}/", self.stream);
                format_error!(
                    Corrupt,
                    "no object under {prefix} holds record {} of shard {}",
                    position.0,
                    target.shard
                )
            })?;
            linked_records.push(LogRecord {
                position,
                metadata: header.metadata.clone(),
                payload: payload.clone(),
            });
            next_position = header.previous.filter(|&previous| previous < position);
        }
        linked_records.reverse();
        Ok(linked_records)
    }

    async fn get_range(&self, slot: u64, range: Range<u64>) -> Result<Option<Arc<DecodedRange>>> {
        let cell = self.ranges.lock().entry((slot, range.start, range.end)).or_default().clone();
        cell.get_or_try_init(|| self.read_range(slot, range)).await.cloned()
    }

    async fn read_range(&self, slot: u64, range: Range<u64>) -> Result<Option<Arc<DecodedRange>>> {
        let (byte_count, has_header) = (range.end - range.start, range.start == 0);
        let _permit =
            self.read_permits.acquire_many(byte_count.clamp(MIN_READ_BYTES, MAX_READ_BYTES) as u32).await;
        let key = layout::format_slot_key(self.stream, slot);
        let bytes = match self.store.get_range(&key, range, ReadOptions::default()).await {
            Err(error) if error.kind == ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let mut decoded = format::decode_range(bytes, has_header).map_err(|error| error.add_context(&key))?;
        decoded.damage = decoded.damage.map(|error| error.add_context(&key));
        if let Some(header) = &decoded.header
            && ((header.stream, header.slot) != (self.stream, slot)
                || header.chain.iter().any(|link| link.slot >= slot))
        {
            return Err(format_error!(
                Corrupt,
                "{key} holds slot {} of stream {}",
                header.slot,
                header.stream
            ));
        }
        Ok(Some(Arc::new(decoded)))
    }
}
