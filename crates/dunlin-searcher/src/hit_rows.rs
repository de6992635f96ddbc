//! Reads the rows of hits from one segment, within the request's limits.

use dunlin_core::{RequestLimits, SegmentId};
use dunlin_json::write_filtered_source;
use dunlin_segment::{ChunkSource, FetchedRow, ReadResult, SegmentReader};

use crate::{HitContent, HitRow};

/// The response writer applies the filter again, so a smaller source is left to it.
const MIN_FILTERED_SOURCE_BYTES: usize = 4 << 10;
/// The limits are checked once for this many bytes of decoded sources.
const CHECK_INTERVAL_BYTES: usize = 256 << 10;

/// The sources stay reserved in `limits`. Each is filtered before the next is decoded.
pub(crate) fn read_rows(
    reader: &SegmentReader,
    chunks: &dyn ChunkSource,
    index: u32,
    rows: &[u32],
    content: &HitContent,
    limits: &RequestLimits,
) -> ReadResult<Vec<HitRow>> {
    let (mut unchecked_bytes, mut reserved_bytes) = (0, 0);
    let finish_source = &mut |sources: &mut Vec<u8>, start: usize| {
        unchecked_bytes += sources.len() - start;
        if let HitContent::FilteredSource(patterns) = content
            && sources.len() - start >= MIN_FILTERED_SOURCE_BYTES
        {
            let source = sources.split_off(start);
            write_filtered_source(sources, &source, &patterns.includes, &patterns.excludes)?;
        }
        if unchecked_bytes >= CHECK_INTERVAL_BYTES {
            // A partial result fetches its hits after the deadline.
            limits.check_cancellation()?;
            limits.reserve_source_bytes(sources.len() - reserved_bytes)?;
            (unchecked_bytes, reserved_bytes) = (0, sources.len());
        }
        Ok(())
    };
    let fetched = match content {
        HitContent::Metadata => {
            reader.fetch_metadata(chunks, rows)?.into_iter().map(FetchedRow::from).collect()
        }
        _ => reader.fetch_rows_with(chunks, rows, finish_source)?,
    };
    limits
        .reserve_source_bytes(fetched.iter().map(|row| row.source.len()).sum::<usize>() - reserved_bytes)?;
    Ok(create_hit_rows(reader.get_summary().id, index, rows, fetched))
}

/// `fetched` has an entry for each of `rows`.
pub(crate) fn create_hit_rows(
    segment: SegmentId,
    index: u32,
    rows: &[u32],
    fetched: Vec<FetchedRow>,
) -> Vec<HitRow> {
    let create_row =
        |(&row, FetchedRow { metadata, source })| HitRow { segment, row, index, metadata, source };
    rows.iter().zip(fetched).map(create_row).collect()
}
