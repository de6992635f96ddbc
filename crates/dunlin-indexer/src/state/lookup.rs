//! Finds the current row of a document.
//!
//! A look-up runs under the shard's lock and does no I/O. It names the segments that it would have to read;
//! the caller reads them without the lock and tries again. What a segment holds never changes, so those
//! results stay valid, while buffers and deletes are consulted anew on each attempt.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{
    Epoch, GeneratedId, HashMap, HashSet, IndexUuid, MemoryReservation, Result, SegmentId, SegmentSummary,
    SequenceNumber, Timestamp,
};
use dunlin_segment::hash_client_id;
use roaring::RoaringBitmap;

use super::get_memory::GetMemory;
use super::id_filter::IdHashes;
use super::id_window::IdWindow;
use super::index::{Index, LiveSegment};
use crate::format::entry::decode_deleted_rows;
use crate::format::record::RowAddress;
use crate::segment_storage::PinnedSegment;

#[derive(Clone)]
pub(crate) struct FoundRow {
    pub address: RowAddress,
    pub epoch: Epoch,
    pub version: u64,
    /// Empty unless the look-up asked for sources, and for a write also past its limit on them.
    pub source: Bytes,
    /// Of a row in a segment whose source a write has not read.
    pub estimated_source_bytes: usize,
    /// Other live rows with the id. Only a `create` outside an id window adds any.
    pub older_rows: Vec<FoundRow>,
}

/// Of the live `rows` of one id, returns the one that a get reads, with the others in `older_rows`.
pub(crate) fn select_current_row(mut rows: Vec<FoundRow>, pre_upgrade_epoch: Epoch) -> Option<FoundRow> {
    rows.sort_unstable_by_key(|row| row.address.sequence);
    // A `create` outside an id window adds a row of version 1, which must not hide a stored one. Up to
    // `pre_upgrade_epoch` it did, and in 0.1.0 such a row could be an overwrite.
    let position =
        rows.iter().rposition(|row| row.version > 1 || row.epoch <= pre_upgrade_epoch).unwrap_or(0);
    let current_row = (!rows.is_empty()).then(|| rows.remove(position))?;
    Some(FoundRow { older_rows: rows, ..current_row })
}

/// Which of some hashes are in the segments whose hashes were not in memory.
#[derive(Clone, Default)]
pub(crate) struct IdScan {
    pub segments: HashSet<SegmentId>,
    pub matches: HashMap<u64, Vec<SegmentId>>,
}

impl IdScan {
    /// The result is valid for the hashes that both scans looked for.
    pub(crate) fn add_scan(&mut self, scan: &Self) {
        self.segments.extend(&scan.segments);
        for (&hash, segments) in &scan.matches {
            self.matches.entry(hash).or_default().extend(segments);
        }
    }
}

/// What rules ids out of one segment before any of it is read.
pub(crate) enum IdCheck {
    Hashes(Arc<IdHashes>),
    Scan(Arc<IdScan>),
    /// Nothing does: the segment's own filter has to be read.
    None,
}

impl IdCheck {
    pub(crate) fn may_hold_hash(&self, summary: &SegmentSummary, hash: u64) -> bool {
        match self {
            Self::Hashes(hashes) => hashes.contains_hash(hash),
            Self::Scan(scan) => {
                scan.matches.get(&hash).is_some_and(|segments| segments.contains(&summary.id))
            }
            Self::None => summary.client_id_count > 0,
        }
    }
}

pub(crate) struct SegmentRead {
    pub index: IndexUuid,
    pub segment: PinnedSegment,
    pub id_check: IdCheck,
}

/// The rows of one segment, deleted or not, with any of a request's ids.
pub(crate) type SegmentRows = HashMap<String, Vec<FoundRow>>;

/// What one request has learned from segments.
#[derive(Default)]
pub(crate) struct Lookups {
    pub needs_sources: bool,
    /// For a write, the hashes of the ids whose sources it needs.
    pub updated_hashes: HashSet<u64>,
    /// `None` for a write.
    pub memory: Option<Arc<GetMemory>>,
    /// For a write, the sources in `results`, and those that were read for its latest record.
    pub source_memory: Option<Arc<[MemoryReservation; 2]>>,
    pub results: HashMap<SegmentId, SegmentRows>,
    /// The merged scans of each index, for all of the request's ids.
    pub scans: HashMap<IndexUuid, Arc<IdScan>>,
    /// The indexes in which ids are looked up through each segment's own filter.
    pub unscanned_indexes: HashSet<IndexUuid>,
    /// The indexes whose segments outside a window are consulted only if their hashes are in memory.
    pub windows: HashMap<IndexUuid, IdWindow>,
    missing_reads: BTreeMap<SegmentId, SegmentRead>,
    missing_scans: BTreeSet<IndexUuid>,
    /// The numbers of the rows whose sources the next attempt needs.
    pub missing_sources: BTreeMap<SegmentId, (PinnedSegment, BTreeSet<u32>)>,
    /// The estimated length of `missing_sources`.
    pub missing_source_bytes: usize,
    /// Per attempt, whether each segment of an index has its hashes in memory or has been scanned.
    checked_indexes: HashMap<IndexUuid, bool>,
    /// Per attempt.
    deleted_rows: HashMap<SegmentId, RoaringBitmap>,
}

pub(crate) fn may_hold_row(summary: &SegmentSummary, timestamp: Timestamp, sequence: SequenceNumber) -> bool {
    summary.time_range.contains(timestamp)
        && (summary.min_sequence..=summary.max_sequence).contains(&sequence)
}

impl Lookups {
    pub(crate) fn new(needs_sources: bool) -> Self {
        Self { needs_sources, ..Self::default() }
    }

    /// If not, the results of the attempt are void.
    pub(crate) fn is_attempt_complete(&self) -> bool {
        self.missing_reads.is_empty() && self.missing_scans.is_empty() && self.missing_sources.is_empty()
    }

    /// Voids the attempt in which `row` was found without its source.
    pub(crate) fn request_source(&mut self, index: &Index, row: &FoundRow) {
        if let Some((id, row_number)) = row.address.location
            && let Some(live) = index.get_segment(id)
        {
            self.missing_source_bytes += row.estimated_source_bytes;
            self.missing_sources
                .entry(id)
                .or_insert_with(|| (live.pin_segment(), BTreeSet::new()))
                .1
                .insert(row_number);
        }
    }

    /// The shard's lock has been released since the last attempt, so segments and their deletes may have changed.
    pub(crate) fn start_attempt(&mut self) {
        self.checked_indexes.clear();
        self.deleted_rows.clear();
    }

    /// The index of a segment that the next attempt needs.
    pub(crate) fn find_unread_index(&self) -> Option<IndexUuid> {
        self.missing_reads.values().next().map(|read| read.index)
    }

    /// Ends an attempt and returns the reads and the scans that the next one needs.
    pub(crate) fn take_missing_reads(&mut self) -> (Vec<SegmentRead>, BTreeSet<IndexUuid>) {
        self.start_attempt();
        let reads = std::mem::take(&mut self.missing_reads).into_values().collect();
        (reads, std::mem::take(&mut self.missing_scans))
    }

    fn get_id_check(&self, index: &Index, live: &LiveSegment) -> IdCheck {
        let scan =
            || self.scans.get(&index.uuid).filter(|scan| scan.segments.contains(&live.segment.get_id()));
        let id_hashes = live.id_hashes.clone().map(IdCheck::Hashes);
        id_hashes.or_else(|| scan().cloned().map(IdCheck::Scan)).unwrap_or(IdCheck::None)
    }

    pub(crate) fn find_document(
        &mut self,
        index: &Index,
        id: &str,
        pre_upgrade_epoch: Epoch,
    ) -> Result<Option<FoundRow>> {
        let generated_id = GeneratedId::decode(id, index.uuid);
        let buffered_row = self.find_buffered_row(index, id, generated_id);
        // A version above 1 follows an exact write, which superseded every row. In an index with its own window,
        // a row that 0.1.0 logged may not have.
        let supersedes_segments = index.settings.id_window_seconds.is_none()
            && buffered_row.as_ref().is_some_and(|row| row.version > 1);
        let mut rows = Vec::from_iter(
            buffered_row.filter(|row| !index.buffer.superseded_sequences.contains(&row.address.sequence)),
        );
        if !supersedes_segments {
            for live in self.list_candidate_segments(index, id, generated_id) {
                rows.extend(self.find_live_rows(index, live, id)?);
            }
        }
        Ok(select_current_row(rows, pre_upgrade_epoch))
    }

    /// The segments that may hold `id`, newest first. There are none while a scan of the index is missing.
    fn list_candidate_segments<'a>(
        &mut self,
        index: &'a Index,
        id: &str,
        generated_id: Option<GeneratedId>,
    ) -> Vec<&'a LiveSegment> {
        let hash = hash_client_id(id);
        let (scan, window) = (self.scans.get(&index.uuid), self.windows.get(&index.uuid));
        let is_excused = |live: &LiveSegment| {
            live.id_hashes.is_none() && window.is_some_and(|window| !window.includes_segment(&live.segment))
        };
        let is_index_checked = *self.checked_indexes.entry(index.uuid).or_insert_with(|| {
            let mut lacking_segments =
                index.segments.iter().filter(|live| !is_excused(live) && live.lacks_id_hashes());
            lacking_segments
                .all(|live| scan.is_some_and(|scan| scan.segments.contains(&live.segment.get_id())))
        });
        if !is_index_checked && !self.unscanned_indexes.contains(&index.uuid) {
            self.missing_scans.insert(index.uuid);
            return Vec::new();
        }
        let may_exist = !is_index_checked
            || index.id_filter.may_contain(hash)
            || scan.is_some_and(|scan| scan.matches.contains_key(&hash));
        let is_exact = window.is_some_and(|window| window.is_exact);
        if !may_exist && !is_exact && generated_id.is_none() {
            return Vec::new();
        }
        let may_hold_id = |live: &&LiveSegment| {
            let summary = &live.segment.entry.summary;
            let may_hold_hash = || match &live.id_hashes {
                // A probe of the hashes misses the CPU cache. The rows that were read decide without one.
                _ if self.results.contains_key(&summary.id) => true,
                // The attempt is void, and the read will cover every id.
                _ if self.missing_reads.contains_key(&summary.id) => false,
                Some(hashes) => hashes.contains_hash(hash),
                None => self.get_id_check(index, live).may_hold_hash(summary, hash),
            };
            let is_consulted = if is_excused(live) { is_exact } else { may_exist };
            (is_consulted && may_hold_hash())
                || generated_id.is_some_and(|id| may_hold_row(summary, id.timestamp, id.sequence))
        };
        index.segments.iter().rev().filter(|live| !live.is_expired).filter(may_hold_id).collect()
    }

    /// The document's newest buffered row.
    fn find_buffered_row(
        &self,
        index: &Index,
        id: &str,
        generated_id: Option<GeneratedId>,
    ) -> Option<FoundRow> {
        let (record, row) = match (index.buffer.sequences_by_id.get(id.as_bytes()), generated_id) {
            (Some(&sequence), _) => index.buffer.find_row(sequence)?,
            (None, generated_id) => {
                let GeneratedId { epoch, sequence, timestamp, .. } = generated_id?;
                let (record, row) = index.buffer.find_row(sequence)?;
                (row.id.is_empty() && (record.applied.epoch, row.timestamp) == (epoch, timestamp))
                    .then_some((record, row))?
            }
        };
        let source = if self.needs_sources { record.share_bytes(&row.source) } else { Bytes::new() };
        Some(FoundRow {
            address: RowAddress { timestamp: row.timestamp, sequence: row.sequence, location: None },
            epoch: record.applied.epoch,
            version: row.version,
            source,
            estimated_source_bytes: 0,
            older_rows: Vec::new(),
        })
    }

    fn find_live_rows(&mut self, index: &Index, live: &LiveSegment, id: &str) -> Result<Vec<FoundRow>> {
        let segment_id = live.segment.get_id();
        let Some(segment_rows) = self.results.get(&segment_id) else {
            let id_check = self.get_id_check(index, live);
            self.missing_reads.entry(segment_id).or_insert_with(|| SegmentRead {
                index: index.uuid,
                segment: live.pin_segment(),
                id_check,
            });
            return Ok(Vec::new());
        };
        let Some(rows) = segment_rows.get(id) else { return Ok(Vec::new()) };
        let deleted_rows = match self.deleted_rows.entry(segment_id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(decode_deleted_rows(&live.segment.entry)?),
        };
        let is_live = |row: &&FoundRow| {
            !index.buffer.superseded_sequences.contains(&row.address.sequence)
                && !row.address.location.is_some_and(|(_, row_number)| deleted_rows.contains(row_number))
        };
        Ok(rows.iter().filter(is_live).cloned().collect())
    }
}
