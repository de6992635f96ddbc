//! Estimates the segment bytes that a batch's rare fields will take, so that admission counts them before they are
//! built. See `journal/wide-documents.md`.
//!
//! Invariant: the estimate affects only backpressure and the timing of commits.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};

use bytes::Bytes;
use dunlin_core::{CpuPriority, Environment, Result};
use dunlin_protocol::WriteBatch;
use dunlin_segment::visit_field_paths;

use crate::format::record::convert_range;

/// The document at every multiple of this offset in the node's written bytes is scanned.
const SAMPLE_INTERVAL_BYTES: usize = 128 << 10;
/// Larger samples are scanned on the CPU pool.
const MAX_INLINE_SCAN_BYTES: usize = 256 << 10;
/// What a segment stores for a column, apart from its key and its values.
const BYTES_PER_COLUMN: usize = 32;
/// A footer shares the prefixes of paths, but stores at least this fraction of each.
const PATH_BYTES_PER_STORED_BYTE: usize = 32;
const SLOT_COUNT: usize = 1 << 15;

pub(crate) struct FieldSampler {
    written_bytes: AtomicUsize,
    /// A direct-mapped table of the high halves of recent path hashes.
    recent_paths: Box<[AtomicU32]>,
}

impl Default for FieldSampler {
    fn default() -> Self {
        let recent_paths = (0..SLOT_COUNT).map(|_| AtomicU32::new(0)).collect();
        Self { written_bytes: AtomicUsize::new(0), recent_paths }
    }
}

impl FieldSampler {
    pub(crate) async fn estimate_column_bytes(
        self: &Arc<Self>,
        environment: &Environment,
        batch: &WriteBatch,
    ) -> Result<usize> {
        let mut offset =
            self.written_bytes.fetch_add(batch.payload.len(), Ordering::Relaxed) % SAMPLE_INTERVAL_BYTES;
        let mut samples = Vec::new();
        for operation in &batch.operations {
            offset += operation.id.len() + operation.source.len();
            if offset >= SAMPLE_INTERVAL_BYTES {
                let source = batch.payload.slice(convert_range(&operation.source));
                samples.push((source, offset - offset % SAMPLE_INTERVAL_BYTES));
                offset %= SAMPLE_INTERVAL_BYTES;
            }
        }
        if samples.iter().map(|(source, _)| source.len()).sum::<usize>() <= MAX_INLINE_SCAN_BYTES {
            return Ok(self.scan_samples(&samples));
        }
        let sampler = self.clone();
        environment.run_on_cpu_pool(CpuPriority::Foreground, move || sampler.scan_samples(&samples)).await
    }

    /// Each sample is a source and the number of written bytes that it represents.
    fn scan_samples(&self, samples: &[(Bytes, usize)]) -> usize {
        let scan_sample = |(source, represented_bytes): &(Bytes, usize)| {
            let mut column_bytes = 0;
            visit_field_paths(source, |hash, path_length| {
                let (slot, tag) = (&self.recent_paths[hash as usize % SLOT_COUNT], (hash >> 32) as u32);
                if slot.load(Ordering::Relaxed) != tag {
                    slot.store(tag, Ordering::Relaxed);
                    column_bytes += BYTES_PER_COLUMN + path_length / PATH_BYTES_PER_STORED_BYTE;
                }
            });
            column_bytes * represented_bytes / source.len().max(1)
        };
        samples.iter().map(scan_sample).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_only_paths_that_are_not_recent() {
        let sampler = FieldSampler::default();
        let count_new_paths = |source: &'static str| {
            sampler.scan_samples(&[(source.into(), 10 * source.len())]) / (10 * BYTES_PER_COLUMN)
        };
        assert_eq!(count_new_paths(r#"{"widgets":{"id1":{"a":1,"b":"x:{"}},"list":[{"c":1},{"c":2}]}"#), 6);
        assert_eq!(count_new_paths(r#"{"list":[{"c":3}],"widgets":{"id1":{"b":"y"}}}"#), 0);
        assert_eq!(count_new_paths(r#"{"widgets":{"id2":{"a":1,"b":"x"}}}"#), 3);
    }
}
