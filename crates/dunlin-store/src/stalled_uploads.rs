//! Remembers the uploads of log slots, data objects and heads that the store has not answered.
//!
//! Invariant: an upload is forgotten once the store answers a later one of its kind that is about as long or longer, so a
//! lost connection is no stall. Any answered slot counts, since a log that confirms slots is merely slow.

use std::collections::BTreeMap;

use dunlin_core::MonotonicTime;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::layout::{ParsedKey, parse_key};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum UploadKind {
    Slot,
    Head,
    Data,
}

/// What a probe needs in order to resemble an upload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadSample {
    pub key: String,
    pub byte_count: u64,
}

/// The kind, and the binary logarithm of the length.
pub(crate) type UploadClass = (UploadKind, u32);

impl UploadSample {
    pub(crate) fn classify_upload(&self) -> Option<UploadClass> {
        let magnitude = self.byte_count.max(1).ilog2();
        match parse_key(&self.key)? {
            ParsedKey::Slot { .. } => Some((UploadKind::Slot, 0)),
            ParsedKey::Head { .. } => Some((UploadKind::Head, magnitude)),
            ParsedKey::Data { .. } => Some((UploadKind::Data, magnitude)),
            _ => None,
        }
    }
}

/// The first unanswered upload of each class, with its start.
#[derive(Default)]
pub(crate) struct StalledUploads(Mutex<BTreeMap<UploadClass, (MonotonicTime, UploadSample)>>);

impl StalledUploads {
    pub(crate) fn record_start(&self, class: UploadClass, upload: UploadSample, now: MonotonicTime) {
        self.0.lock().entry(class).or_insert((now, upload));
    }

    pub(crate) fn record_response(&self, (kind, magnitude): UploadClass) {
        self.0.lock().retain(|other, _| other.0 != kind || other.1 > magnitude);
    }

    /// Those that started before `start_time` and whose kind `is_included`, in the order of `UploadClass`.
    pub(crate) fn list_uploads(
        &self,
        start_time: MonotonicTime,
        is_included: impl Fn(UploadKind) -> bool,
    ) -> Vec<UploadSample> {
        let uploads = self.0.lock();
        let stalled =
            uploads.iter().filter(|((kind, _), (time, _))| *time < start_time && is_included(*kind));
        stalled.map(|(_, (_, upload))| upload.clone()).collect()
    }

    pub(crate) fn remove_upload(&self, upload: &UploadSample) {
        self.0.lock().retain(|_, (_, other)| other != upload);
    }
}
