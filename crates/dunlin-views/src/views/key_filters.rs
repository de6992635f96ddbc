//! The in-memory key filters of the small segments in cached index sets.
//!
//! Invariants: a filter covers every row of its segment, deleted ones included, so it never changes. It lives exactly as
//! long as a view lists the segment.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use dunlin_core::{HashMap, SegmentId};
use dunlin_segment::KeyFilter;
use parking_lot::Mutex;

#[derive(Default)]
pub(super) struct KeyFilters {
    slots: Mutex<HashMap<SegmentId, Weak<FilterSlot>>>,
    byte_count: AtomicU64,
}

/// Empty until a leaf has built the filter.
pub(super) struct FilterSlot {
    filter: OnceLock<KeyFilter>,
    segment: SegmentId,
    filters: Arc<KeyFilters>,
}

impl KeyFilters {
    pub(super) fn count_bytes(&self) -> u64 {
        self.byte_count.load(Ordering::Relaxed)
    }

    pub(super) fn list_segments(&self) -> Vec<SegmentId> {
        self.slots.lock().keys().copied().collect()
    }

    pub(super) fn find_slot(&self, segment: SegmentId) -> Option<Arc<FilterSlot>> {
        self.slots.lock().get(&segment)?.upgrade()
    }

    pub(super) fn open_slot(self: &Arc<Self>, segment: SegmentId) -> Arc<FilterSlot> {
        let mut slots = self.slots.lock();
        let weak_slot = slots.entry(segment).or_default();
        weak_slot.upgrade().unwrap_or_else(|| {
            let slot = Arc::new(FilterSlot { filter: OnceLock::new(), segment, filters: self.clone() });
            *weak_slot = Arc::downgrade(&slot);
            slot
        })
    }
}

impl FilterSlot {
    pub(super) fn get_filter(&self) -> Option<&KeyFilter> {
        self.filter.get()
    }

    pub(super) fn set_filter(&self, filter: KeyFilter) {
        self.filter.get_or_init(|| {
            self.filters.byte_count.fetch_add(filter.get_heap_size() as u64, Ordering::Relaxed);
            filter
        });
    }
}

impl Drop for FilterSlot {
    fn drop(&mut self) {
        self.filters
            .byte_count
            .fetch_sub(self.get_filter().map_or(0, KeyFilter::get_heap_size) as u64, Ordering::Relaxed);
        let mut slots = self.filters.slots.lock();
        if slots.get(&self.segment).is_some_and(|slot| slot.strong_count() == 0) {
            slots.remove(&self.segment);
        }
    }
}
