//! Counts or splits rows by small integer labels, with buffers that are reused between calls.

use dunlin_core::Result;
use dunlin_segment::extract_labelled_rows;

use super::keys::RowKey;

/// With few labels, neighbours often increment the same counter and wait for each other's store. Separate
/// counters for every fourth row avoid that, and pay off from this many rows.
const MIN_INTERLEAVED_ROW_COUNT: usize = 1_024;

/// Sorting one row costs about as much as scanning the labels of this many.
const SCANNED_LABELS_PER_SORTED_ROW: usize = 32;
/// The extraction ends after this many labels that were not worth their scan.
const MAX_RARE_LABEL_COUNT: u32 = 3;

#[derive(Default)]
pub(crate) struct Partition {
    pub labels: Vec<u32>,
    /// Parallel to `labels`, or empty if only counts are needed.
    pub rows: Vec<u32>,
    /// By label. All zero between calls.
    counts: Vec<u32>,
    distinct_labels: Vec<u32>,
    sorted_rows: Vec<u32>,
    extracted_rows: Vec<u32>,
}

impl Partition {
    pub fn clear(&mut self) {
        self.labels.clear();
        self.rows.clear();
    }

    pub fn assign_keys(&mut self, keys: &[RowKey], needs_rows: bool) {
        self.clear();
        self.labels.extend(keys.iter().map(|key| key.id));
        if needs_rows {
            self.rows.extend(keys.iter().map(|key| key.row));
        }
    }

    /// Calls `visit(label, row count)` for each label that `count_labels` gives a count. Returns false, having
    /// visited nothing, if `count_labels` does.
    #[inline]
    pub fn visit_counts(
        &mut self,
        label_count: usize,
        count_labels: impl FnOnce(&mut [u32]) -> bool,
        mut visit: impl FnMut(u32, u32) -> Result<()>,
    ) -> Result<bool> {
        self.counts.resize(self.counts.len().max(label_count), 0);
        let counts = &mut self.counts[..label_count];
        if !count_labels(counts) {
            return Ok(false);
        }
        for (label, count) in (0..).zip(counts).filter(|entry| *entry.1 > 0) {
            visit(label, std::mem::take(count))?;
        }
        Ok(true)
    }

    /// A label at or above `label_count`, which only a malformed column has, counts as the last one.
    fn count_labels(&mut self, label_count: usize) {
        let Self { labels, counts, distinct_labels, .. } = self;
        counts.resize(counts.len().max(label_count), 0);
        let (counts, last_label) = (&mut counts[..label_count], label_count - 1);
        distinct_labels.clear();
        if label_count > 8 * labels.len() {
            for label in labels.iter().map(|&label| last_label.min(label as usize)) {
                distinct_labels.extend((counts[label] == 0).then_some(label as u32));
                counts[label] += 1;
            }
            return;
        }
        let mut remaining = &labels[..];
        if label_count <= 512 && labels.len() >= MIN_INTERLEAVED_ROW_COUNT {
            let mut lanes = [[0_u32; 4]; 512];
            let blocks;
            (blocks, remaining) = labels.as_chunks::<4>();
            for block in blocks {
                (0..4).for_each(|lane| lanes[block[lane] as usize % 512][lane] += 1);
            }
            counts.iter_mut().zip(&lanes).for_each(|(count, lane)| *count = lane.iter().sum());
            counts[last_label] += lanes[label_count..].as_flattened().iter().sum::<u32>();
        }
        remaining.iter().for_each(|&label| counts[last_label.min(label as usize)] += 1);
        distinct_labels.resize(label_count, 0);
        let mut distinct_count = 0;
        for (label, &count) in (0..).zip(&*counts) {
            distinct_labels[distinct_count] = label;
            distinct_count += usize::from(count > 0);
        }
        distinct_labels.truncate(distinct_count);
    }

    /// Calls `visit(label, rows)` for labels that have a large share of the rows, and removes those rows.
    pub fn extract_frequent_labels(
        &mut self,
        mut visit: impl FnMut(u32, &[u32]) -> Result<()>,
    ) -> Result<()> {
        let (mut part, mut rare_label_count) = (std::mem::take(&mut self.extracted_rows), 0);
        // The first label is a sample, so frequent labels tend to come first.
        while rare_label_count < MAX_RARE_LABEL_COUNT
            && let Some(&label) = self.labels.first()
            && extract_labelled_rows(label, &mut self.labels, &mut self.rows, &mut part)
        {
            rare_label_count += u32::from(part.len() * SCANNED_LABELS_PER_SORTED_ROW < self.rows.len());
            visit(label, &part)?;
            part.clear();
        }
        self.extracted_rows = part;
        Ok(())
    }

    /// Calls `visit(label, row count, rows)` for each label that occurs.
    pub fn visit_parts(
        &mut self,
        label_count: usize,
        mut visit: impl FnMut(u32, u32, &[u32]) -> Result<()>,
    ) -> Result<()> {
        if self.labels.is_empty() {
            return Ok(());
        }
        self.count_labels(label_count);
        let Self { labels, rows, counts, distinct_labels, sorted_rows, .. } = self;
        if rows.is_empty() {
            return distinct_labels
                .iter()
                .try_for_each(|&label| visit(label, std::mem::take(&mut counts[label as usize]), &[]));
        }
        // A counting sort: each count becomes the start of its part, and then its end.
        let counts = &mut counts[..label_count];
        distinct_labels
            .iter()
            .fold(0, |start, &label| start + std::mem::replace(&mut counts[label as usize], start));
        sorted_rows.resize(sorted_rows.len().max(rows.len()), 0);
        let sorted_rows = &mut sorted_rows[..];
        for (&row, &label) in rows.iter().zip(&*labels) {
            let position = &mut counts[(label as usize).min(label_count - 1)];
            if let Some(slot) = sorted_rows.get_mut(*position as usize) {
                *slot = row;
            }
            *position += 1;
        }
        let mut start = 0;
        distinct_labels.iter().try_for_each(|&label| {
            let end = std::mem::take(&mut counts[label as usize]);
            let part = sorted_rows
                .get(std::mem::replace(&mut start, end) as usize..end as usize)
                .unwrap_or_default();
            visit(label, part.len() as u32, part)
        })
    }
}
