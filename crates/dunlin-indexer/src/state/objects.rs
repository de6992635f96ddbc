//! The life cycle of a shard's data objects: live, garbage under a lease, being deleted.
//!
//! Invariants: an object becomes garbage only when a confirmed head has no segment in it and no view names
//! it any more. Its deletion begins a full view lease after that and after its last renewal. Once it has begun,
//! no lease is renewed.
//!
//! Waits are measured in the shard's served time and recorded by the next commit, so a successor continues
//! them. It restarts only a wait that no head records. A renewal that extends a recorded wait is therefore
//! confirmed only by a commit. The served time stops while the owner is paused or cannot confirm its ownership, since
//! no reader can renew a lease then.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dunlin_core::{MonotonicTime, SegmentId};
use dunlin_protocol::ObjectId;
use dunlin_store::layout::FIRST_SPLIT_NUMBER;

use crate::IndexerConfig;
use crate::format::compute_split_object;
use crate::format::entry::{Change, Key, ObjectWait, Segment, Sparseness, Value};
use crate::format::head::Head;
use crate::format::manifest::Manifest;
use crate::format::mirror::compute_original_id;

/// The frequency of calls of [`ObjectTable::advance_served_time`].
pub(crate) const TICKS_PER_VIEW_LEASE: u32 = 60;

struct BundleUsage {
    byte_count: u64,
    live_bytes: u64,
}

struct Garbage {
    deletion_time: Duration,
    /// Replaced pages are not recorded, since recording them would replace more. A successor's sweep finds them.
    is_page: bool,
    /// Whether a head may hold a deletion time for it.
    is_recorded: bool,
    /// The snapshot that records its last extension.
    snapshot_number: u64,
}

impl Garbage {
    fn new(deletion_time: Duration) -> Self {
        Self { deletion_time, is_page: false, is_recorded: false, snapshot_number: 0 }
    }
}

/// What one confirmed head changed.
#[derive(Default)]
pub(crate) struct ObjectChanges {
    pub new_bundles: Vec<(ObjectId, u64)>,
    /// Changes of each bundle's live bytes.
    pub live_bytes: BTreeMap<ObjectId, i64>,
    pub replaced_pages: Vec<ObjectId>,
    pub replaced_checkpoints: Vec<ObjectId>,
    /// Whether the head lists each id directory whose entry changed. Its object is live or garbage as a whole.
    directories: BTreeMap<ObjectId, bool>,
}

impl ObjectChanges {
    pub(crate) fn from_new_bundles(new_bundles: Vec<(ObjectId, u64)>) -> Self {
        Self { new_bundles, ..Self::default() }
    }

    pub(crate) fn record_directory(&mut self, id: SegmentId, is_listed: bool) {
        self.directories.insert(compute_split_object(id), is_listed);
        self.live_bytes.entry(compute_split_object(id)).or_default();
    }

    /// `sign` is 1 for an entry that was added to the manifest, and -1 for one that was removed.
    pub(crate) fn count_segment(&mut self, segment: &Segment, sign: i64) {
        if let Some(object) = segment.get_object() {
            *self.live_bytes.entry(object).or_default() += sign * segment.entry.summary.byte_count as i64;
        }
    }
}

/// The default knows no object, and considers none an orphan.
#[derive(Default)]
pub(crate) struct ObjectTable {
    deletion_delay: Duration,
    live_bundles: BTreeMap<ObjectId, BundleUsage>,
    sparse_bundles: BTreeMap<ObjectId, Sparseness>,
    /// The bundles whose live segments are all damaged, with the time from which their other bytes may be erased.
    /// `None` once they are.
    erasure_times: BTreeMap<ObjectId, Option<Duration>>,
    /// The pages and buffer checkpoints of the last confirmed head.
    pages: BTreeSet<ObjectId>,
    garbage: BTreeMap<ObjectId, Garbage>,
    /// Split objects from the start of their upload until a head lists them.
    uploads: BTreeSet<ObjectId>,
    /// The objects whose wait the next commit records.
    changed_objects: BTreeSet<ObjectId>,
    /// Commits that have begun, and that a head has confirmed.
    snapshot_count: u64,
    confirmed_count: u64,
    /// The served time at the last call of `advance_served_time`, and the time of that call.
    last_tick: (Duration, MonotonicTime),
    /// The served time advances by at most this much after `last_tick`.
    max_tick_duration: Duration,
    /// Every object below this one, and every split object of its epoch, is in the table or will never be in a head.
    first_undecided_object: ObjectId,
}

impl ObjectTable {
    /// `head` is this ownership's first. `serving_time` is when the previous owner's last view can have been served.
    pub(crate) fn load(
        manifest: &Manifest,
        head: &Head,
        config: &IndexerConfig,
        serving_time: MonotonicTime,
    ) -> Self {
        let first_undecided_object = ObjectId { epoch: head.epoch, number: 0 };
        let mut table = Self {
            deletion_delay: config.get_deletion_delay(),
            live_bundles: BTreeMap::new(),
            sparse_bundles: BTreeMap::new(),
            erasure_times: BTreeMap::new(),
            pages: BTreeSet::new(),
            garbage: BTreeMap::new(),
            uploads: BTreeSet::new(),
            changed_objects: BTreeSet::new(),
            snapshot_count: 0,
            confirmed_count: 0,
            last_tick: (head.served_time, serving_time),
            max_tick_duration: config.get_deletion_delay() / TICKS_PER_VIEW_LEASE * 2,
            first_undecided_object,
        };
        let mut changes = ObjectChanges::default();
        for entry in manifest.list_entries() {
            match entry {
                (&Key::Object(object), &Value::Object { wait: Some(ObjectWait::Deletion(time)), .. }) => {
                    table.garbage.insert(object, Garbage { is_recorded: true, ..Garbage::new(time) });
                }
                (&Key::Object(object), &Value::Object { byte_count, wait }) => {
                    changes.new_bundles.push((object, byte_count));
                    if let Some(ObjectWait::Rewrite(sparseness)) = wait {
                        table.sparse_bundles.insert(object, sparseness);
                    }
                }
                (_, Value::Segment(segment)) => changes.count_segment(segment, 1),
                (&Key::IdDirectory(id), _) => changes.record_directory(id, true),
                _ => {}
            }
        }
        table.apply_commit(changes, manifest.list_metadata_objects(), first_undecided_object, serving_time);
        table
    }

    pub(crate) fn get_served_time(&self, now: MonotonicTime) -> Duration {
        self.last_tick.0.saturating_add((now - self.last_tick.1).min(self.max_tick_duration))
    }

    /// Discards the time since the previous call unless `can_renew_leases`. That only lengthens waits.
    pub(crate) fn advance_served_time(&mut self, now: MonotonicTime, can_renew_leases: bool) {
        let served_time = if can_renew_leases { self.get_served_time(now) } else { self.last_tick.0 };
        self.last_tick = (served_time, now.max(self.last_tick.1));
    }

    /// Whether the shard has to commit, so that a successor knows how long objects have waited. A crash then loses
    /// at most one commit interval of that time.
    pub(crate) fn has_unrecorded_waits(&self) -> bool {
        self.sparse_bundles.len() > self.erasure_times.len()
            || self.garbage.values().any(|garbage| !garbage.is_page)
    }

    /// The manifest's changes for a commit that begins now.
    pub(crate) fn take_snapshot(&mut self) -> Vec<Change> {
        self.snapshot_count += 1;
        let create_change = |object| {
            let (byte_count, wait) = match self.garbage.get_mut(&object) {
                Some(garbage) => {
                    garbage.is_recorded = true;
                    (0, ObjectWait::Deletion(garbage.deletion_time))
                }
                None => (
                    self.live_bundles.get(&object)?.byte_count,
                    ObjectWait::Rewrite(*self.sparse_bundles.get(&object)?),
                ),
            };
            Some((Key::Object(object), Some(Value::Object { byte_count, wait: Some(wait) })))
        };
        std::mem::take(&mut self.changed_objects).into_iter().filter_map(create_change).collect()
    }

    pub(crate) fn get_snapshot_count(&self) -> u64 {
        self.snapshot_count
    }

    pub(crate) fn is_snapshot_confirmed(&self, snapshot_number: u64) -> bool {
        self.confirmed_count >= snapshot_number
    }

    pub(crate) fn has_waiting_renewal(&self) -> bool {
        self.garbage.values().any(|garbage| garbage.snapshot_number > self.confirmed_count)
    }

    pub(crate) fn add_garbage(&mut self, object: ObjectId, now: MonotonicTime) {
        self.garbage.insert(object, Garbage::new(self.get_served_time(now) + self.deletion_delay));
        self.changed_objects.insert(object);
    }

    pub(crate) fn start_upload(&mut self, object: ObjectId) {
        self.uploads.insert(object);
    }

    pub(crate) fn abandon_upload(&mut self, object: ObjectId, now: MonotonicTime) {
        self.uploads.remove(&object);
        self.add_garbage(object, now);
    }

    /// Whether views may name `object` although no head lists it yet.
    pub(crate) fn is_uncommitted(&self, object: ObjectId) -> bool {
        self.uploads.contains(&object)
    }

    pub(crate) fn apply_commit(
        &mut self,
        mut changes: ObjectChanges,
        pages: Vec<ObjectId>,
        next_object: ObjectId,
        now: MonotonicTime,
    ) {
        let served_time = self.get_served_time(now);
        self.confirmed_count = self.snapshot_count;
        self.pages = pages.into_iter().collect();
        self.first_undecided_object = next_object;
        for (object, byte_count) in changes.new_bundles {
            self.uploads.remove(&object);
            self.live_bundles.insert(object, BundleUsage { byte_count, live_bytes: 0 });
            changes.live_bytes.entry(object).or_default();
        }
        for (object, change) in changes.live_bytes {
            let Some(usage) = self.live_bundles.get_mut(&object) else { continue };
            usage.live_bytes = match changes.directories.get(&object) {
                Some(&is_listed) => usage.byte_count * u64::from(is_listed),
                None => usage.live_bytes.saturating_add_signed(change),
            };
            if change != 0 {
                self.erasure_times.remove(&object);
            }
            if usage.live_bytes == 0 {
                self.live_bundles.remove(&object);
                self.sparse_bundles.remove(&object);
                self.add_garbage(object, now);
            } else if usage.live_bytes < usage.byte_count {
                let previous = self.sparse_bundles.get(&object).copied();
                let mut sparseness =
                    previous.unwrap_or(Sparseness { first_drop_time: served_time, half_live_time: None });
                if usage.live_bytes * 2 < usage.byte_count {
                    sparseness.half_live_time.get_or_insert(served_time);
                }
                if previous != Some(sparseness) {
                    self.sparse_bundles.insert(object, sparseness);
                    self.changed_objects.insert(object);
                }
            }
        }
        for checkpoint in changes.replaced_checkpoints {
            self.add_garbage(checkpoint, now);
        }
        for page in changes.replaced_pages {
            self.garbage
                .insert(page, Garbage { is_page: true, ..Garbage::new(served_time + self.deletion_delay) });
        }
    }

    /// Returns the snapshot that must be confirmed first, or `None` if the object is unknown or its deletion
    /// has begun.
    pub(crate) fn renew_lease(&mut self, object: ObjectId, now: MonotonicTime) -> Option<u64> {
        let deletion_time = self.get_served_time(now) + self.deletion_delay;
        if let Some(Some(erasure_time)) = self.erasure_times.get_mut(&object) {
            *erasure_time = deletion_time;
        }
        let Some(garbage) = self.garbage.get_mut(&object) else {
            return (self.live_bundles.contains_key(&object) || self.is_uncommitted(object)).then_some(0);
        };
        if garbage.deletion_time < deletion_time {
            garbage.deletion_time = deletion_time;
            if garbage.is_recorded {
                // The excess lets the renewals of other readers pass without a commit.
                garbage.deletion_time += self.deletion_delay / 5;
                garbage.snapshot_number = self.snapshot_count + 1;
                self.changed_objects.insert(object);
            }
        }
        Some(garbage.snapshot_number)
    }

    /// Starts the wait for an erasure if `damaged_bytes` are all that is live in `object`. Returns whether it has ended.
    pub(crate) fn schedule_erasure(
        &mut self,
        object: ObjectId,
        damaged_bytes: u64,
        now: MonotonicTime,
    ) -> bool {
        let served_time = self.get_served_time(now);
        self.live_bundles.get(&object).is_some_and(|usage| usage.live_bytes == damaged_bytes)
            && (self.erasure_times.entry(object).or_insert(Some(served_time + self.deletion_delay)))
                .is_some_and(|time| time <= served_time)
    }

    /// The next `schedule_erasure` of `object` starts `deletion_delay` again.
    pub(crate) fn postpone_erasure(&mut self, object: ObjectId) {
        self.erasure_times.remove(&object);
    }

    pub(crate) fn finish_erasure(&mut self, object: ObjectId) {
        self.erasure_times.entry(object).and_modify(|time| *time = None);
    }

    /// Begins the deletion of the garbage whose leases have ended.
    pub(crate) fn take_expired_garbage(&mut self, now: MonotonicTime) -> Vec<ObjectId> {
        let served_time = self.get_served_time(now);
        let expired = self.garbage.extract_if(.., |_, garbage| garbage.deletion_time <= served_time);
        expired.map(|(object, _)| object).collect()
    }

    /// Whether no head lists `object`, and no later one can.
    pub(crate) fn is_orphan(&self, object: ObjectId) -> bool {
        let is_own_split_object =
            object.epoch == self.first_undecided_object.epoch && object.number >= FIRST_SPLIT_NUMBER;
        let original = compute_original_id(object);
        (original < self.first_undecided_object || is_own_split_object)
            && !self.uploads.contains(&object)
            && !self.live_bundles.contains_key(&object)
            && !self.pages.contains(&original)
            && !self.garbage.contains_key(&object)
    }

    pub(crate) fn list_bundles_to_rewrite(
        &self,
        config: &IndexerConfig,
        now: MonotonicTime,
    ) -> BTreeSet<ObjectId> {
        let served_time = self.get_served_time(now);
        let is_due = |sparseness: &Sparseness| {
            served_time.saturating_sub(sparseness.first_drop_time) >= config.bundle_purge_delay
                || sparseness
                    .half_live_time
                    .is_some_and(|time| served_time.saturating_sub(time) >= config.sparse_bundle_delay)
        };
        self.sparse_bundles
            .iter()
            .filter(|(_, sparseness)| is_due(sparseness))
            .map(|(object, _)| *object)
            .collect()
    }
}
