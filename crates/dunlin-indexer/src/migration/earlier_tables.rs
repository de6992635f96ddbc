//! Converts the first values that release 0.5.0 stored. Its tables had no bound on their total size.

use std::sync::Arc;

use dunlin_core::{HashMap, Timestamp};
use dunlin_schema::{
    Evidence, FieldKinds, FirstValue, FirstValues, JsonTypes, MAX_STORED_PATH_COUNT, PathKind, ValueKind,
    shared_kinds,
};
use serde::{Deserialize, Serialize};

use super::Seeding;
use crate::format::entry::{StoredFirstValues, Value};
use crate::table_budget::UNCHARGED_BYTES;

/// For the distinct tables of one shard, beyond `UNCHARGED_BYTES` of each.
const MAX_SHARD_BYTES: usize = 32 << 20;

#[derive(Deserialize)]
struct EarlierKind(ValueKind, JsonTypes);

impl From<EarlierKind> for PathKind {
    fn from(EarlierKind(first, json_types): EarlierKind) -> Self {
        Self { json_types, ..first.into() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct EarlierFirstValues {
    #[serde(skip_serializing, deserialize_with = "shared_kinds::deserialize_as::<EarlierKind, _>")]
    kinds: Arc<FieldKinds>,
    /// The length and the time of each run of equal times. A sampled path has a time below the number of kinds.
    arrival_times: Vec<(u16, Timestamp)>,
    seeding: Seeding,
}

/// Replaces a [`Value::EarlierFirstValues`], which therefore never leaves a decoder.
pub(crate) fn convert_earlier_table(value: &mut Value) {
    let Value::EarlierFirstValues(EarlierFirstValues { kinds, arrival_times, seeding }) = value else {
        return;
    };
    let is_sampled = |time: Timestamp| (0..ValueKind::ALL.len() as Timestamp).contains(&time);
    let (times, no_counts) = (
        arrival_times.iter().flat_map(|&(length, time)| std::iter::repeat_n(time, length.into())),
        Arc::default(),
    );
    let convert_path = |((path, kind), time)| {
        let evidence =
            if is_sampled(time) { Evidence::Sample(Arc::clone(&no_counts)) } else { Evidence::Arrival(time) };
        (path, FirstValue { kind, evidence })
    };
    let values = FirstValues::from_sorted(
        kinds.list_paths().zip(times).map(convert_path),
        kinds.is_truncated().into(),
    );
    // A table with capacity left was truncated by a long path, a damaged segment or an earlier excess.
    let needs_repair = arrival_times.iter().any(|&(_, time)| is_sampled(time))
        || kinds.is_truncated() && kinds.count_paths() < MAX_STORED_PATH_COUNT;
    let seeding = if needs_repair && *seeding == Seeding::Complete { Seeding::Partial } else { *seeding };
    *value =
        Value::FirstValues(StoredFirstValues { values, seeding, unread_segments: Vec::new(), tenant: None });
}

/// The sizes of the distinct converted tables of one shard.
#[derive(Default)]
pub(crate) struct EarlierTableSizes {
    bytes_by_version: HashMap<u64, usize>,
    total_bytes: usize,
}

impl EarlierTableSizes {
    pub(crate) fn add_value(&mut self, value: &Value) {
        if let Value::FirstValues(StoredFirstValues { values, tenant: None, .. }) = value
            && let Some(byte_count) = values.get_kinds().count_path_bytes().checked_sub(UNCHARGED_BYTES)
            && self.bytes_by_version.insert(values.get_kinds().get_path_version(), byte_count).is_none()
        {
            self.total_bytes += byte_count;
        }
    }

    pub(crate) fn exceeds_limit(&self) -> bool {
        self.total_bytes > MAX_SHARD_BYTES
    }

    /// The largest size of a table with which all fit, so that only the largest ones lose paths.
    pub(crate) fn compute_table_limit(&self) -> usize {
        let mut sizes = Vec::from_iter(self.bytes_by_version.values().copied());
        sizes.sort_unstable();
        let mut free_bytes = MAX_SHARD_BYTES;
        for (position, size) in sizes.iter().enumerate() {
            let equal_part = free_bytes / (sizes.len() - position);
            if *size > equal_part {
                return UNCHARGED_BYTES + equal_part;
            }
            free_bytes -= size;
        }
        usize::MAX
    }
}

/// Returns whether `value` is a converted table that had more than `max_bytes`.
pub(crate) fn limit_earlier_table(value: &mut Value, max_bytes: usize) -> bool {
    let Value::FirstValues(StoredFirstValues { values, tenant: None, .. }) = value else { return false };
    let is_too_large = values.get_kinds().count_path_bytes() > max_bytes;
    *values = values.limit_bytes(&FieldKinds::get_empty(), max_bytes);
    is_too_large
}
