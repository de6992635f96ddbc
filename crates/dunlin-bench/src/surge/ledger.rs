//! What each shipper has sent and what was acknowledged.
//!
//! Invariant: a shipper's bulks cover consecutive ranges of emission time and are recorded in that
//! order, and every attempt is recorded before it is sent. So one entry per bulk bounds the number of
//! copies of every line of every service in it.

use std::ops::Range;

use parking_lot::Mutex;

/// A search must include every write that was acknowledged this long before it was sent.
pub const VISIBILITY_DELAY_MS: f64 = 5_000.0;

struct BulkRecord {
    end_ms: i64,
    created_ms: f64,
    /// Infinite until the acknowledgement.
    acknowledged_ms: f64,
    /// The attempts that may have been stored.
    attempt_count: u32,
}

/// How many copies an answer may have of each line emitted from the previous span's end until `end_ms`.
#[derive(Clone, Debug, PartialEq)]
pub struct VisibleSpan {
    pub end_ms: i64,
    pub is_required: bool,
    pub max_copies: u32,
}

#[derive(Default)]
pub struct ShipperLedger {
    bulks: Mutex<Vec<BulkRecord>>,
}

impl ShipperLedger {
    /// Adds the bulk of the lines emitted since the previous one and before `end_ms`. Returns its index.
    pub fn append_bulk(&self, end_ms: i64, now_ms: f64) -> usize {
        let mut bulks = self.bulks.lock();
        bulks.push(BulkRecord {
            end_ms,
            created_ms: now_ms,
            acknowledged_ms: f64::INFINITY,
            attempt_count: 0,
        });
        bulks.len() - 1
    }

    pub fn record_attempt(&self, bulk_indexes: Range<usize>) {
        self.bulks.lock()[bulk_indexes].iter_mut().for_each(|bulk| bulk.attempt_count += 1);
    }

    /// Withdraws an attempt that got status 429, which promises that nothing was written.
    pub fn record_refusal(&self, bulk_indexes: Range<usize>) {
        self.bulks.lock()[bulk_indexes].iter_mut().for_each(|bulk| bulk.attempt_count -= 1);
    }

    /// A preloaded bulk may be sent in parts with disjoint lines, all of which are acknowledged before any search.
    /// One attempt of each part then counts as one attempt of the bulk.
    pub fn record_acknowledgement(&self, bulk_indexes: Range<usize>, now_ms: f64) {
        for bulk in &mut self.bulks.lock()[bulk_indexes] {
            bulk.attempt_count -= u32::from(bulk.acknowledged_ms.is_finite());
            bulk.acknowledged_ms = now_ms;
        }
    }

    /// The bounds for a search that was sent at `sent_ms` and answered at `received_ms`. Lines after the
    /// last span were not yet sent.
    pub fn list_visible_spans(&self, sent_ms: f64, received_ms: f64) -> Vec<VisibleSpan> {
        let mut spans: Vec<VisibleSpan> = Vec::new();
        for bulk in self.bulks.lock().iter().take_while(|bulk| bulk.created_ms <= received_ms) {
            let is_required = bulk.acknowledged_ms + VISIBILITY_DELAY_MS <= sent_ms;
            let span = VisibleSpan { end_ms: bulk.end_ms, is_required, max_copies: bulk.attempt_count };
            match spans.last_mut() {
                Some(last) if (last.is_required, last.max_copies) == (is_required, span.max_copies) => {
                    *last = span
                }
                _ => spans.push(span),
            }
        }
        spans
    }
}
