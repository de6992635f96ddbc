//! View checks for a set of many indexes. The response lists only those that have changed, and the owner builds no
//! segment of buffered rows that cannot match. See `journal/wide-searches.md`.
//!
//! Invariant: for a search whose rows satisfy the request's `condition`, the views give the same result as complete
//! views at their sequence number. Their deletes and first values are complete.

use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{Epoch, Error, IndexUuid, SegmentId, SequenceNumber, ShardId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Compressed, IndexView, ViewRequirement, declare_rpc};

/// Past these, a condition is weakened.
const MAX_ALTERNATIVE_COUNT: usize = 64;
const MAX_ALTERNATIVE_TEST_COUNT: usize = 8;

/// See `dunlin_segment::RowKeys`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum KeyTest {
    Key(u64),
    /// The bounds with this id overlap the inclusive range.
    Bounds(u32, [i64; 2]),
}

/// Every row that matches a search passes all the tests of one of these alternatives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyCondition(Vec<Vec<KeyTest>>);

impl KeyCondition {
    /// With no `tests`, every row satisfies it.
    pub fn require_all(tests: impl IntoIterator<Item = KeyTest>) -> Self {
        let mut tests = Vec::from_iter(tests);
        tests.sort_unstable();
        tests.dedup();
        tests.truncate(MAX_ALTERNATIVE_TEST_COUNT);
        Self(vec![tests])
    }

    pub fn accept_all() -> Self {
        Self(vec![Vec::new()])
    }

    pub fn accepts_all(&self) -> bool {
        self.0.iter().any(Vec::is_empty)
    }

    /// The first test of each of the first few alternatives. [`Self::is_satisfied`] runs those on rows that fail.
    #[inline]
    pub fn list_first_tests(&self) -> impl Iterator<Item = KeyTest> {
        self.0.iter().take(16).filter_map(|tests| tests.first().copied())
    }

    #[inline]
    pub fn is_satisfied(
        &self,
        has_key: impl Fn(u64) -> bool,
        find_bounds: impl Fn(u32) -> Option<[i64; 2]>,
    ) -> bool {
        let is_passed = |test: &KeyTest| match *test {
            KeyTest::Key(key) => has_key(key),
            KeyTest::Bounds(id, [start, end]) => {
                find_bounds(id).is_some_and(|[min, max]| min <= end && max >= start)
            }
        };
        self.0.iter().any(|tests| tests.iter().all(is_passed))
    }

    fn covers_alternative(&self, other_tests: &[KeyTest]) -> bool {
        self.0.iter().any(|tests| tests.iter().all(|test| other_tests.contains(test)))
    }

    /// Whether every row that satisfies `other` satisfies `self`. It may be false although that is so.
    pub fn covers_condition(&self, other: &Self) -> bool {
        other.0.iter().all(|tests| self.covers_alternative(tests))
    }

    /// With no `conditions`, no row satisfies it.
    pub fn create_union(conditions: impl IntoIterator<Item = Self>) -> Self {
        let mut union = Self(Vec::new());
        for tests in conditions.into_iter().flat_map(|condition| condition.0) {
            if !union.covers_alternative(&tests) {
                union.0.retain(|other| !tests.iter().all(|test| other.contains(test)));
                union.0.push(tests);
            }
            // Each round drops a test of every alternative, until few enough differ.
            while union.0.len() > MAX_ALTERNATIVE_COUNT {
                union.0.iter_mut().for_each(|tests| _ = tests.pop());
                union.0.sort_unstable();
                union.0.dedup();
            }
            if union.accepts_all() {
                return Self::accept_all();
            }
        }
        union
    }

    pub fn intersect_with(self, other: Self) -> Self {
        if self.0.len() * other.0.len() > MAX_ALTERNATIVE_COUNT {
            return if self.0.len() <= other.0.len() { self } else { other };
        }
        let pairs =
            self.0.iter().flat_map(|left| other.0.iter().map(move |right| [&left[..], right].concat()));
        Self::create_union(pairs.map(Self::require_all))
    }
}

/// For the shards of one owner. Each succeeds or fails by itself, as in a `ViewRequest`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetViewRequest {
    /// The owner's work counts against this tenant's share.
    pub tenant: u64,
    /// Not `Committed`.
    pub requirement: ViewRequirement,
    pub condition: KeyCondition,
    pub shards: Vec<ShardSetRequest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardSetRequest {
    pub shard: ShardId,
    pub minimum_sequence: SequenceNumber,
    /// See `IndexViewRequest::start_time`.
    pub start_time: Timestamp,
    pub indexes: Arc<[IndexUuid]>,
    /// The epoch of the caller's cached views, and the number of each one's version.
    pub known_versions: Option<(Epoch, Arc<[u64]>)>,
    /// Ascending positions in `indexes`, each with its [`crate::IndexViewRequest::known_segment_number`].
    pub known_segment_numbers: Vec<(u32, u64)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SetViewResponse {
    /// In the order of the request.
    pub views: Vec<Result<ShardSetView, Error>>,
    /// As in a [`crate::ViewResponse`].
    pub segments: Compressed<Vec<(SegmentId, Bytes)>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardSetView {
    pub epoch: Epoch,
    pub sequence: SequenceNumber,
    /// Those that differ from `known_versions`, each with its position in the request.
    pub changes: Vec<(u32, IndexView)>,
    /// Whether the view lacks buffered rows, none of which satisfies the request's condition.
    pub omits_rows: bool,
    /// See `ShardView::stale_age`.
    pub stale_age: Option<std::time::Duration>,
}

declare_rpc!(125, SetViewRequest => SetViewResponse, policy = Retained, max_inline_response_bytes = 256 << 10);
