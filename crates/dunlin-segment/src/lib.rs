//! How rows are laid out, built, merged and read. No I/O and no threads.
//!
//! A segment is a sequence of row groups of up to 32,768 rows, ascending by (timestamp, sequence). Each has
//! its own dictionaries and one column per (field, JSON type). Filters return a [`Bitmap`] of a group's rows.
//! Only columns with few distinct values have postings, and there is no copy of the source: text is searched
//! as templates and variables, and the source is rebuilt from the columns.
//! docs/segment-format.md specifies the bytes.
//!
//! Invariants: building succeeds on every document that [`validate_document`] accepts; a fetch returns the
//! source byte for byte; no read panics, whatever the bytes.

mod analyzer;
mod bitmap;
mod build;
mod chunk;
mod column;
mod directory;
mod document;
mod filter;
mod first_values;
mod footer;
mod index;
mod interner;
mod kernels;
mod minute_counts;
mod packed;
mod raw_members;
mod read;
mod row_keys;
mod section;
mod shapes;
mod shortcut;

pub use analyzer::{
    MAX_TOKEN_CHARACTERS, append_lowercase, classify_token, convert_to_str, tokenize, tokenize_unsplit,
    visit_token_spans,
};
pub use bitmap::Bitmap;
pub use build::{
    BuiltSegment, ColumnPaths, CombinedInput, CombinedSegment, GroupLimits, InputRow, MergeInput,
    MergeRowMap, MergeStep, MergedSegment, StreamingMerge, build_segment, build_segment_with_limits,
    build_segments, merge_segments, merge_segments_with_limits,
};
pub use chunk::{ChunkSource, MemoizedChunks, MissingChunks, ReadError, ReadResult, verify_chunk};
pub use column::{
    ClassFrequency, DictionaryId, Number, NumberColumn, OrderedDates, Postings, Selection, StringColumn,
    TemplateCodes, TemplateReader, TokenFragment, TokenMatcher, ValueIndex, ValueType,
};
pub use directory::{DirectoryKey, DirectoryWriter, SegmentKeys, decode_directory_buckets};
pub use document::field_paths::visit_field_paths;
pub use document::{
    has_day_suffix, parse_timestamp, parse_timestamp_spelling, starts_like_date, validate_document,
    validate_document_with_format,
};
pub use dunlin_json::{parse_large_integer_part, scan_string, unescape_string};
pub use filter::{FilterProbe, hash_client_id, remove_repeated_hashes};
pub use first_values::{
    NovelRows, classify_string, inspect_first_values, load_detection_format, parse_iso_date,
    parse_template_date, record_first_values,
};
pub use index::{
    ColumnCodes, ColumnList, ColumnStatistics, ExactValue, IndexAccess, IndexBudget, IndexPurpose,
    IndexReader, IndexSource, IndexedColumn, LetterPairs, MAX_INDEXED_ROWS, RowFilter, RunLayout,
    RunSegments, SegmentIndexes, SegmentVisitor,
};
pub use interner::Interner;
pub use kernels::extract_labelled_rows;
pub use kernels::prefetch_elements;
pub use minute_counts::{CountedValue, MINUTE_MILLISECONDS, MinuteCounts};
pub use packed::{PackedArray, find_partition_point};
pub use raw_members::{decode_raw_key, list_first_raw_members, list_raw_members};
pub use read::{
    ColumnId, ColumnInfo, FetchedRow, NumberTexts, RowGroup, RowMetadata, SegmentReader, ValueOrder,
    verify_segment,
};
pub use row_keys::{
    KeyFilter, NumberBounds, PathHash, RowKeys, append_string_keys, append_token_keys, extend_bounds,
};
pub use shortcut::Shortcut;
