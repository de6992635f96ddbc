//! Seals, fences and sweeps another writer's stream. Any number of callers may race, and each step may be repeated.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use dunlin_core::{Environment, MonotonicTime, Result, StreamId, format_error};
use dunlin_store::layout::{self, ParsedKey};
use dunlin_store::{CreateOutcome, Store};
use futures::future::{select_ok, try_join, try_join_all};
use futures::stream::{FuturesUnordered, StreamExt};

use crate::WINDOW;
use crate::format::{MARKER, is_marker};

/// Before each listing that looks for the fences of other successors.
const FENCE_POLL_DELAY: Duration = Duration::from_millis(120);

/// Proof that a stream's writer can confirm no slot above `highest_data_slot`.
#[derive(Clone, Debug)]
pub struct FencedStream {
    pub stream: StreamId,
    /// Every seal marker existed at this time, from which the writer's lease is waited out.
    pub sealed_time: MonotonicTime,
    /// 0 if the stream holds no data.
    pub(crate) highest_data_slot: u64,
    pub(crate) highest_byte_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StreamListing {
    pub stream: StreamId,
    pub is_sealed: bool,
    pub data_object_count: usize,
}

#[derive(Clone, Default)]
pub(crate) struct SlotListing {
    /// Object sizes by slot.
    pub data: BTreeMap<u64, u64>,
    pub fences: BTreeSet<u64>,
    /// Of one stripe: whether its seal marker was listed.
    has_seal: bool,
    pub has_loss_marker: bool,
}

impl SlotListing {
    fn add_object(&mut self, slot: u64, byte_count: u64) {
        if is_marker(byte_count) {
            self.fences.insert(slot);
        } else {
            self.data.insert(slot, byte_count);
        }
    }

    fn add_listing(&mut self, listing: Self) {
        self.data.extend(listing.data);
        self.fences.extend(listing.fences);
        self.has_loss_marker |= listing.has_loss_marker;
    }

    /// The fences of a swept stream show where its data ended.
    pub fn has_held_data(&self) -> bool {
        !self.data.is_empty() || self.fences.last().is_some_and(|&slot| slot > WINDOW)
    }

    /// Those of the `WINDOW` slots after the highest data slot that hold no fence.
    fn list_missing_fences(&self) -> Vec<u64> {
        let first_slot = self.get_highest_data_slot().0 + 1;
        (first_slot..first_slot + WINDOW).filter(|slot| !self.fences.contains(slot)).collect()
    }

    /// The slot and its size, or zeros.
    pub fn get_highest_data_slot(&self) -> (u64, u64) {
        self.data.last_key_value().map_or((0, 0), |(&slot, &byte_count)| (slot, byte_count))
    }
}

pub(crate) struct SealedStream {
    stream: StreamId,
    sealed_time: MonotonicTime,
    /// It started after `sealed_time`.
    pub listing: SlotListing,
}

/// Writes the seal marker, then fences until `WINDOW` of them directly follow the highest data slot.
pub async fn fence_stream(
    environment: &Environment,
    store: &Store,
    stream: StreamId,
) -> Result<FencedStream> {
    put_fences(environment, store, &seal_stream(environment, store, stream, 0).await?).await
}

/// Whether `WINDOW` fences directly follow the highest data slot. That is false for a copy that lacks this slot.
pub async fn is_stream_fenced(store: &Store, stream: StreamId) -> Result<bool> {
    Ok(list_slots(store, stream, 0).await?.list_missing_fences().is_empty())
}

/// Sends a request twice and returns the first success, since writes and searches wait for it.
async fn run_twice<T, F: Future<Output = Result<T>>>(send_request: impl Fn() -> F) -> Result<T> {
    Ok(select_ok([(); 2].map(|()| Box::pin(send_request()))).await?.0)
}

/// The first step of fencing `stream`. It tells successors that its writer will release no shard.
pub async fn put_seal_markers(store: &Store, stream: StreamId) -> Result<()> {
    // The marker has one possible content, and a condition would cost each successor but the first another round trip.
    let put_marker = |stripe| async move {
        let seal_key = layout::format_seal_key(stream, stripe);
        run_twice(|| store.put_object(&seal_key, vec![MARKER])).await
    };
    try_join_all(layout::list_stripes(stream).map(put_marker)).await?;
    Ok(())
}

/// `first_slot` is 0, or has held data. Its writer deletes it only below a higher data slot, so the listing
/// can start there.
pub(crate) async fn seal_stream(
    environment: &Environment,
    store: &Store,
    stream: StreamId,
    first_slot: u64,
) -> Result<SealedStream> {
    put_seal_markers(store, stream).await?;
    let sealed_time = environment.get_monotonic_time();
    // The marker sorts last, so a listing without it is stale or has ended early. Fences that followed from it would be
    // in truncated slots, and the log would read as empty.
    let list_sealed_stripe = |stripe| async move {
        let listing = list_stripe(store, stream, stripe, first_slot).await?;
        let seal_key = layout::format_seal_key(stream, stripe);
        match listing.has_seal {
            true => Ok(listing),
            false => Err(format_error!(Unavailable, "the store's listing omits [{seal_key}], which exists")),
        }
    };
    let listing = merge_listings(stream, |stripe| run_twice(move || list_sealed_stripe(stripe))).await?;
    Ok(SealedStream { stream, sealed_time, listing })
}

pub(crate) async fn put_fences(
    environment: &Environment,
    store: &Store,
    sealed: &SealedStream,
) -> Result<FencedStream> {
    let &SealedStream { stream, sealed_time, .. } = sealed;
    let (mut slots, mut sent_slots, mut puts) =
        (sealed.listing.clone(), BTreeSet::new(), FuturesUnordered::new());
    // Successors race, so most PUTs lose and need a read, and one in six sets of them has a stall. A listing
    // shows the winners' fences sooner.
    let poll_fences = |first_slot| async move {
        environment.sleep(FENCE_POLL_DELAY).await;
        list_slots(store, stream, first_slot).await.unwrap_or_default()
    };
    let mut poll = pin!(poll_fences(slots.get_highest_data_slot().0));
    loop {
        let (highest_data_slot, highest_byte_count) = slots.get_highest_data_slot();
        let missing_slots = slots.list_missing_fences();
        if missing_slots.is_empty() {
            return Ok(FencedStream { stream, sealed_time, highest_data_slot, highest_byte_count });
        }
        for slot in missing_slots.into_iter().filter(|&slot| sent_slots.insert(slot)) {
            puts.push(put_fence(store, stream, slot));
        }
        tokio::select! {
            biased;
            Some(result) = puts.next() => {
                let (slot, byte_count) = result?;
                slots.add_object(slot, byte_count);
            }
            listing = &mut poll => {
                slots.add_listing(listing);
                poll.set(poll_fences(highest_data_slot));
            }
        }
    }
}

/// Returns the slot and the size of the object that it holds afterwards.
async fn put_fence(store: &Store, stream: StreamId, slot: u64) -> Result<(u64, u64)> {
    Ok(match store.put_if_absent(&layout::format_slot_key(stream, slot), vec![MARKER]).await? {
        CreateOutcome::Created => (slot, MARKER.len() as u64),
        CreateOutcome::AlreadyExists(bytes) => (slot, bytes.len() as u64),
    })
}

/// Deletes the stream's data objects. The caller must have read every head after `fenced` was obtained, and
/// found that none names the stream.
pub async fn sweep_stream(store: &Store, fenced: &FencedStream) -> Result<()> {
    let marker_key = layout::format_sweep_marker_key(fenced.stream);
    let (listing, ()) =
        try_join(list_slots(store, fenced.stream, 0), store.put_object(&marker_key, vec![MARKER])).await?;
    delete_slots(store, fenced.stream, listing.data.into_keys()).await
}

/// Tells a stream that [`sweep_stream`] has emptied from one whose objects were lost.
pub async fn is_stream_swept(store: &Store, stream: StreamId) -> Result<bool> {
    Ok(store.get_object(&layout::format_sweep_marker_key(stream)).await?.is_some())
}

/// Every stream that has an object in the store.
pub async fn list_streams(store: &Store) -> Result<Vec<StreamListing>> {
    let mut streams = BTreeMap::new();
    let prefixes = layout::list_log_prefixes();
    let listings = try_join_all(prefixes.iter().map(|prefix| store.list_objects(prefix, None))).await?;
    for object in listings.into_iter().flatten() {
        let (stream, is_seal) = match layout::parse_key(&object.key) {
            Some(ParsedKey::Slot { stream, .. }) => (stream, false),
            Some(ParsedKey::Seal { stream, .. }) => (stream, true),
            _ => continue,
        };
        let listing = streams.entry(stream).or_insert(StreamListing { stream, ..StreamListing::default() });
        listing.is_sealed |= is_seal;
        listing.data_object_count += usize::from(!is_marker(object.byte_count));
    }
    Ok(streams.into_values().collect())
}

pub(crate) async fn list_slots(store: &Store, stream: StreamId, first_slot: u64) -> Result<SlotListing> {
    merge_listings(stream, |stripe| list_stripe(store, stream, stripe, first_slot)).await
}

async fn merge_listings<F: Future<Output = Result<SlotListing>>>(
    stream: StreamId,
    list_stripe: impl Fn(usize) -> F,
) -> Result<SlotListing> {
    let mut merged = SlotListing::default();
    for listing in try_join_all(layout::list_stripes(stream).map(list_stripe)).await? {
        merged.add_listing(listing);
    }
    Ok(merged)
}

pub(crate) async fn list_stripe(
    store: &Store,
    stream: StreamId,
    stripe: usize,
    first_slot: u64,
) -> Result<SlotListing> {
    let mut listing = SlotListing::default();
    let previous_slot = (0..first_slot).rfind(|&slot| layout::get_stripe(stream, slot) == stripe);
    let start_after = previous_slot.map(|slot| layout::format_slot_key(stream, slot));
    for object in
        store.list_objects(&layout::format_stripe_prefix(stream, stripe), start_after.as_deref()).await?
    {
        match layout::parse_key(&object.key) {
            Some(ParsedKey::Slot { slot, .. }) => listing.add_object(slot, object.byte_count),
            Some(ParsedKey::Seal { .. }) => listing.has_seal = true,
            _ => listing.has_loss_marker |= object.key == layout::format_loss_marker_key(stream, stripe),
        }
    }
    Ok(listing)
}

pub(crate) async fn delete_slots(
    store: &Store,
    stream: StreamId,
    slots: impl Iterator<Item = u64>,
) -> Result<()> {
    let keys: Vec<String> = slots.map(|slot| layout::format_slot_key(stream, slot)).collect();
    store.delete_objects(&keys).await
}
