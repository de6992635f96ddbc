//! Bounds the ids that a `create` is compared with in a large index.
//!
//! Invariants: a window only excuses segments from being loaded, and only for `create`. Whether it applies depends
//! only on the index's own settings and id count, and for an index that sets none, on the client's consent.
//! A retry has its first attempt's timestamp or comes soon after it, so it is always found. An id that is reused
//! later with another timestamp may get a second row; every look-up without a window finds both, and returns the first.
//! `journal/id-lookup.md` says why no exact design fits.

use dunlin_core::{Timestamp, limits};

use crate::IndexerConfig;
use crate::format::entry::{IndexSettings, Segment};

#[derive(Clone, Debug)]
pub(crate) struct IdWindow {
    start_time: Timestamp,
    /// The writes' timestamps below `start_time`, ascending.
    old_timestamps: Vec<Timestamp>,
    /// The segments outside the window are consulted too, through their own filters.
    pub is_exact: bool,
}

impl IdWindow {
    /// `None` if a `create` is compared with all of the index's `id_count` ids on the shard.
    pub(crate) fn create(
        config: &IndexerConfig,
        settings: &IndexSettings,
        id_count: u64,
        now: Timestamp,
    ) -> Option<Self> {
        let seconds = match settings.id_window_seconds {
            Some(limits::UNLIMITED_ID_WINDOW_SECONDS) => return None,
            Some(seconds) if id_count > config.id_window_threshold => {
                seconds.max(config.min_id_window_seconds)
            }
            None if id_count > config.default_id_window_threshold => limits::DEFAULT_ID_WINDOW_SECONDS,
            _ => return None,
        };
        let start_time = now.saturating_sub(i64::from(seconds) * 1_000_000_000);
        Some(Self { start_time, old_timestamps: Vec::new(), is_exact: false })
    }

    pub(crate) fn add_timestamps(&mut self, timestamps: impl IntoIterator<Item = Timestamp>) {
        self.old_timestamps.extend(timestamps.into_iter().filter(|&timestamp| timestamp < self.start_time));
        self.old_timestamps.sort_unstable();
    }

    pub(crate) fn includes_segment(&self, segment: &Segment) -> bool {
        // No row's timestamp or arrival is after `retention_start`.
        segment.retention_start >= self.start_time || {
            let time_range = segment.entry.summary.time_range;
            let position = self.old_timestamps.partition_point(|&timestamp| timestamp < time_range.start);
            self.old_timestamps.get(position).is_some_and(|&timestamp| time_range.contains(timestamp))
        }
    }
}
