//! The ways in which a search avoids evaluating each row, and counters with which a test proves that it has reached them.
//!
//! Invariant: no shortcut changes an answer. A new one gets a variant here, and is off for a request that `scans_rows`.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

macro_rules! define_shortcuts {
    ($($(#[$attribute:meta])* $name:ident,)+) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Shortcut {
            $($(#[$attribute])* $name,)+
        }

        impl Shortcut {
            pub const ALL: &[Self] = &[$(Self::$name),+];
        }
    };
}

define_shortcuts! {
    /// A segment's summary gave its count.
    SummaryCount,
    /// A segment could not improve the hits.
    SkippedSegment,
    /// Stored filters ruled out a row group.
    GroupFilter,
    StoredPostings,
    MinuteCounts,
    /// A binary search in a date column.
    OrderedDates,
    /// A column scan narrowed the candidates for hits.
    HitPrefilter,
    /// A row group could not improve the scores.
    ScoreBound,
    TermCounter,
    /// A node omitted the rare keys of a `terms` aggregation from its response.
    TermPruning,
    /// A computed filter passed or failed a row group by its column types.
    RegularColumns,
    RowClasses,
    ValueIndex,
    WordIndex,
    HashedPostings,
    LetterPairs,
    CodeIndex,
    SharedDictionary,
    ResultCache,
    SplitSegment,
    Run,
    /// A run's indexes gave a member its matching rows.
    RunRows,
    Cell,
    CombinedSegment,
    IdDirectory,
    IndexSet,
    KeyFilter,
    SearchByShard,
    SearchByPartition,
    /// A look-up tested stored filters on a partition instead of their homes.
    PartitionFilters,
    TermsPasses,
    TermListing,
    Offloading,
    OwnerFetch,
    PoolBatch,
    /// The search ran, or started again, at low priority.
    HeavySearch,
}

/// Off outside tests, so that cores share no written cache line.
static IS_COUNTING: AtomicBool = AtomicBool::new(false);
static USE_COUNTS: [AtomicU64; Shortcut::ALL.len()] = [const { AtomicU64::new(0) }; Shortcut::ALL.len()];

impl Shortcut {
    /// Applies to the whole process.
    pub fn enable_counting() {
        IS_COUNTING.store(true, Ordering::Relaxed);
    }

    #[inline]
    pub fn record_use(self) {
        self.record_use_if(true);
    }

    #[inline]
    pub fn record_use_if(self, is_used: bool) {
        if is_used && IS_COUNTING.load(Ordering::Relaxed) {
            USE_COUNTS[self as usize].fetch_add(1, Ordering::Relaxed);
        }
    }

    pub fn get_use_count(self) -> u64 {
        USE_COUNTS[self as usize].load(Ordering::Relaxed)
    }
}
