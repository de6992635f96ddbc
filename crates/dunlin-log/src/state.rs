//! The writer's state machine. It does no I/O.
//!
//! Invariants: `unconfirmed` and `open_groups` hold exactly the records at or above `confirmed.end`, and
//! `started_slot <= confirmed.slot + WINDOW`. A slot's start closes every group, so the records below any slot's end are
//! a prefix of `unconfirmed`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{Epoch, MonotonicTime, Result, ShardId, StreamId, format_error};
use dunlin_store::layout::{STRIPE_COUNT, get_stripe};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::oneshot;

use crate::format::{self, MAX_GROUP_BYTES, ObjectHeader, RecordGroup, ShardTail, SlotExtent};
use crate::pacing::{RecentBytes, UploadDuration};
use crate::prefix_probes::PrefixEvidence;
use crate::upload_health::UploadHealth;
use crate::{LogPayload, LogPosition, WINDOW};

/// Of links and their sections together. It bounds a header at about 32 KB. Replay takes two more read rounds
/// for each further chain of this length.
const MAX_CHAIN_ENTRY_COUNT: usize = 4_096;

/// A stripe's slots are skipped while its last successful probe is this much older than the other's.
const MAX_STRIPE_LAG: Duration = Duration::from_millis(500);

/// One slot's object, which every attempt sends unchanged.
#[derive(Clone)]
pub(crate) struct SlotUpload {
    pub extent: SlotExtent,
    pub parts: Vec<Bytes>,
}

/// Senders that fire once a threshold is passed, and that fail their receivers when dropped.
pub(crate) struct Waiters<K>(BTreeMap<K, Vec<oneshot::Sender<()>>>);

impl<K> Default for Waiters<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord + Copy> Waiters<K> {
    pub fn add_waiter(&mut self, key: K) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.0.entry(key).or_default().push(sender);
        receiver
    }

    pub fn wake_below(&mut self, threshold: K) {
        let remaining = self.0.split_off(&threshold);
        for sender in std::mem::replace(&mut self.0, remaining).into_values().flatten() {
            let _ = sender.send(());
        }
    }

    /// Bounds the list during a store outage, when callers time out and nothing wakes.
    pub fn remove_abandoned(&mut self) {
        self.0.retain(|_, senders| {
            senders.retain(|sender| !sender.is_closed());
            !senders.is_empty()
        });
    }

    pub fn get_highest_key(&self) -> Option<K> {
        self.0.keys().next_back().copied()
    }
}

#[derive(Default)]
pub(crate) struct WriterState {
    pub next_position: LogPosition,
    /// Encoded groups, each with its last record.
    unconfirmed: VecDeque<(ShardTail, Vec<Bytes>)>,
    open_groups: BTreeMap<ShardId, RecordGroup>,
    appended_bytes: Counter,
    pub unconfirmed_bytes: usize,
    tails: BTreeMap<ShardId, ShardTail>,
    /// The highest slot that was started, and the end of its records.
    started_slot: u64,
    started_end: LogPosition,
    /// The unconfirmed uploads of the last `STRIPE_COUNT` slots, in the order in which they are repeated.
    last_uploads: VecDeque<SlotUpload>,
    /// By stripe, the start of the latest probe that found no seal marker.
    pub probe_times: [MonotonicTime; STRIPE_COUNT],
    /// By stripe, the start of the latest successful probe of its store. Only a lagging stripe's store is probed.
    pub store_probe_times: [MonotonicTime; STRIPE_COUNT],
    /// The start of the latest probe that the store throttled.
    pub throttle_time: MonotonicTime,
    pub probe_start_time: Option<MonotonicTime>,
    /// The start of the latest probe that was overdue.
    pub late_probe_time: MonotonicTime,
    pub confirmed: SlotExtent,
    /// Every slot that raised `confirmed` and is not truncated, ascending.
    chain: VecDeque<SlotExtent>,
    /// No slot below this one holds a record that replay needs. It is never above `confirmed.slot`.
    pub truncated_slot: u64,
    pub upload_duration: UploadDuration,
    pub upload_health: UploadHealth,
    pub prefixes: PrefixEvidence,
    /// The start of the oldest running upload above `confirmed`.
    pub oldest_attempt_time: Option<MonotonicTime>,
    /// Whether an upload that has timed out is still running.
    pub has_overdue_upload: bool,
    /// Whether one stripe alone has failed the last probe of `run_idle_probes`.
    pub has_failed_idle_probe: bool,
    /// The highest slot whose upload was slow although its prefix answered a probe.
    pub slow_slot: u64,
    pub confirmed_bytes: RecentBytes,
    /// The start of the first successful probe after the last outage. Earlier uploads count as lost.
    pub outage_end_time: MonotonicTime,
    pub durability_waiters: Waiters<LogPosition>,
    pub ownership_waiters: Waiters<MonotonicTime>,
}

impl WriterState {
    pub fn new(appended_bytes: Counter) -> Self {
        Self { appended_bytes, ..Self::default() }
    }

    pub fn take_position(&mut self) -> LogPosition {
        let position = self.next_position;
        self.next_position.0 += 1;
        position
    }

    pub fn append_record(&mut self, tail: ShardTail, metadata: Bytes, payload: LogPayload) -> Result<()> {
        if metadata.len() >= MAX_GROUP_BYTES {
            self.close_group(tail.shard)?;
        }
        let previous = self.get_tail(tail.shard, tail.epoch);
        self.tails.insert(tail.shard, tail);
        let group = self.open_groups.entry(tail.shard).or_default();
        self.unconfirmed_bytes += group.add_record(tail, previous, metadata, payload);
        if group.plain_byte_count >= MAX_GROUP_BYTES {
            self.close_group(tail.shard)?;
        }
        Ok(())
    }

    fn close_group(&mut self, shard: ShardId) -> Result<()> {
        let Some((group, &tail)) = self.open_groups.remove(&shard).zip(self.tails.get(&shard)) else {
            return Ok(());
        };
        self.unconfirmed_bytes -= group.expected_byte_count;
        let parts = group.encode()?;
        self.unconfirmed_bytes += count_bytes(&parts);
        self.appended_bytes.inc_by(count_bytes(&parts) as u64);
        self.unconfirmed.push_back((tail, parts));
        Ok(())
    }

    fn get_tail(&self, shard: ShardId, epoch: Epoch) -> Option<LogPosition> {
        self.tails.get(&shard).filter(|tail| tail.epoch == epoch).map(|tail| tail.position)
    }

    pub fn has_unconfirmed_positions(&self) -> bool {
        self.confirmed.end < self.next_position
    }

    /// Whether a record or barrier is in no slot yet.
    pub fn has_unsent_positions(&self) -> bool {
        self.started_end < self.next_position
    }

    pub fn is_lagging(&self, stripe: usize) -> bool {
        self.probe_times.iter().any(|&time| time - self.probe_times[stripe] > MAX_STRIPE_LAG)
    }

    /// Starts the next slot or, if the window is full, returns a stripe's highest slot for another attempt.
    pub fn prepare_upload(&mut self, stream: StreamId) -> Result<SlotUpload> {
        if self.is_window_full() {
            for _ in 0..self.last_uploads.len() {
                self.last_uploads.rotate_left(1);
                if let Some(upload) = self.last_uploads.back()
                    && !self.is_lagging(get_stripe(stream, upload.extent.slot))
                {
                    return Ok(upload.clone());
                }
            }
            return Err(format_error!(Internal, "the window of log stream {stream} has no slot to repeat"));
        }
        while let Some(&shard) = self.open_groups.keys().next() {
            self.close_group(shard)?;
        }
        let mut slot = self.started_slot + 1;
        // The last slots of the window are never skipped, so a full window has one to repeat in each stripe.
        if self.is_lagging(get_stripe(stream, slot))
            && slot + STRIPE_COUNT as u64 <= self.confirmed.slot + WINDOW
        {
            slot += 1;
        }
        let mut chain_end = self.confirmed.end;
        let continues_chain = |link: &&SlotExtent| {
            let is_next = link.end == chain_end;
            chain_end = if is_next { link.start } else { chain_end };
            is_next
        };
        let mut entry_count = 0;
        let is_within_limit = |link: &&SlotExtent| {
            let is_within_limit = entry_count < MAX_CHAIN_ENTRY_COUNT;
            entry_count += 1 + link.sections.len();
            is_within_limit
        };
        let chain = self.chain.iter().rev().filter(continues_chain).take_while(is_within_limit);
        let tails = self.tails.values().copied().collect();
        let header = ObjectHeader { stream, slot, chain: chain.cloned().collect(), tails };
        let mut records: Vec<_> = self.unconfirmed.iter().collect();
        records.sort_by_key(|(tail, _)| tail.shard);
        let sections = records.chunk_by(|left, right| left.0.shard == right.0.shard).map(|section| {
            (section[0].0.shard, section.iter().map(|(_, parts)| count_bytes(parts) as u64).sum())
        });
        let mut parts = vec![format::encode_object_header(&header)?];
        let extent = SlotExtent {
            slot,
            start: self.confirmed.end,
            end: self.next_position,
            header_byte_count: count_bytes(&parts) as u64,
            sections: sections.collect(),
        };
        parts.extend(records.iter().flat_map(|(_, record_parts)| record_parts.iter().cloned()));
        (self.started_slot, self.started_end) = (slot, extent.end);
        let upload = SlotUpload { extent, parts };
        self.last_uploads.retain(|upload| upload.extent.slot + STRIPE_COUNT as u64 > slot);
        self.last_uploads.push_front(upload.clone());
        Ok(upload)
    }

    pub fn is_window_full(&self) -> bool {
        self.started_slot >= self.confirmed.slot + WINDOW
    }

    pub fn confirm_slot(&mut self, confirmed: SlotExtent, now: MonotonicTime) {
        if confirmed.slot <= self.confirmed.slot {
            return;
        }
        if confirmed.end > self.confirmed.end {
            self.chain.push_back(confirmed.clone());
        }
        self.last_uploads.retain(|upload| upload.extent.slot > confirmed.slot);
        while let Some((_, parts)) = self.unconfirmed.pop_front_if(|(tail, _)| tail.position < confirmed.end)
        {
            self.unconfirmed_bytes -= count_bytes(&parts);
            self.confirmed_bytes.add_bytes(count_bytes(&parts), now);
        }
        self.durability_waiters.wake_below(confirmed.end);
        self.confirmed = confirmed;
    }

    /// Forgets the slots that hold only records below `position`.
    pub fn truncate_chain(&mut self, position: LogPosition) {
        while let Some(removed) = self.chain.pop_front_if(|confirmed| confirmed.end <= position) {
            self.truncated_slot = removed.slot;
        }
        if self.chain.is_empty() {
            self.truncated_slot = self.confirmed.slot;
        }
    }

    /// Fails every waiter and frees the buffered records.
    pub fn discard_pending(&mut self) {
        self.durability_waiters = Waiters::default();
        self.ownership_waiters = Waiters::default();
        self.unconfirmed.clear();
        self.unconfirmed_bytes = 0;
    }
}

fn count_bytes(parts: &[Bytes]) -> usize {
    parts.iter().map(Bytes::len).sum()
}
