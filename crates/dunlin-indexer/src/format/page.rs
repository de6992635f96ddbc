//! A manifest page: adjacent entries of a shard's manifest, as one immutable LZ4-compressed object.

use bytes::Bytes;
use dunlin_catalog::is_obsolete_entry;
use dunlin_core::codec::{RecordFormat, decode_message, encode_message};
use dunlin_core::{HashMap, Result, ShardId, Timestamp, format_error};
use dunlin_protocol::ObjectId;
use dunlin_store::Store;
use futures::{StreamExt, TryStreamExt, stream};

use super::entry::{Key, Value};
use super::format_object_key;
use super::head::Head;
use super::mirror::fetch_mirrored_object;
use super::redundancy::{add_redundancy, select_record};
use crate::migration::convert_earlier_table;

/// Version 2 adds the entries of [`super::mapping_table`], and references to mappings. Version 3 adds [`super::redundancy`].
/// Version 4 adds first values and id directories. Version 5 has the present layout of first values.
const PAGE_FORMAT: RecordFormat = RecordFormat { name: "manifest page", magic: *b"DLMP", version: 5 };
const CONCURRENT_READ_COUNT: usize = 128;
/// One of the catalog's pages may have 8 MiB.
const CONCURRENT_CATALOG_READ_COUNT: usize = 32;
/// A page is larger only if one of its entries is larger than the target size of a page.
const LARGE_PAGE_BYTES: usize = 512 << 10;

/// Encoded pages by name. Pages are immutable, so they stay valid across the attempts of one takeover.
pub(crate) type PageCache = HashMap<ObjectId, Bytes>;

/// Ascending by key.
pub(super) type Entries = Vec<(Key, Value)>;

/// Covers the keys from `first_key` to the next page's. The first page also covers all lower keys.
pub(super) struct Page {
    pub object: ObjectId,
    pub first_key: Key,
    /// As stored.
    pub bytes: Bytes,
    pub uncompressed_length: usize,
    /// See [`Head::page_end_times`].
    pub end_time: Option<Timestamp>,
    /// See [`Value::has_document_id`].
    pub has_document_ids: bool,
}

/// Reads the pages of `head` that `cache` lacks.
pub(crate) async fn fetch_pages(store: &Store, head: &Head, cache: &mut PageCache) -> Result<()> {
    let read_page = |object: ObjectId| async move {
        let bytes = fetch_mirrored_object(store, head.shard, object).await?;
        if head.shard != ShardId::CATALOG || bytes.len() < LARGE_PAGE_BYTES {
            return Ok((object, bytes));
        }
        // The values of obsolete entries are dropped page by page, since together they may exceed the memory.
        let (_, entries) = Page::decode(head.shard, object, &bytes)?;
        let has_obsolete_entry = entries.iter().any(|(key, _)| is_obsolete_key(key));
        Ok((
            object,
            if has_obsolete_entry { Page::encode(head.shard, object, &entries)?.bytes } else { bytes },
        ))
    };
    let reads: Vec<_> =
        head.pages.iter().copied().filter(|page| !cache.contains_key(page)).map(read_page).collect();
    let read_count =
        if head.shard == ShardId::CATALOG { CONCURRENT_CATALOG_READ_COUNT } else { CONCURRENT_READ_COUNT };
    let pages: Result<Vec<_>> = stream::iter(reads).buffered(read_count).try_collect().await;
    cache.extend(pages?);
    Ok(())
}

/// An error for each page of `head` that cannot be read and decoded.
pub(crate) async fn list_page_errors(store: &Store, head: &Head) -> Vec<dunlin_core::Error> {
    let check_page = async |object| {
        Page::decode(head.shard, object, &fetch_mirrored_object(store, head.shard, object).await?).map(drop)
    };
    let results = stream::iter(head.pages.clone()).map(check_page).buffered(CONCURRENT_CATALOG_READ_COUNT);
    results.filter_map(|result| std::future::ready(result.err())).collect().await
}

pub(super) fn is_obsolete_key(key: &Key) -> bool {
    matches!(key, Key::Catalog(name) if is_obsolete_entry(name))
}

/// The position of the page that covers `key`, or 0 if there is no page.
pub(super) fn find_page(pages: &[Page], key: &Key) -> usize {
    pages.partition_point(|page| page.first_key <= *key).saturating_sub(1)
}

impl Page {
    /// Copies `bytes`, which may be a part of a much larger buffer.
    fn new(
        object: ObjectId,
        bytes: &[u8],
        uncompressed_length: usize,
        entries: &[(Key, Value)],
    ) -> Option<Self> {
        let end_time = entries.iter().try_fold(Timestamp::MIN, |end_time, (_, value)| match value {
            Value::Segment(segment) => Some(end_time.max(segment.entry.summary.time_range.end)),
            Value::Object { .. } => Some(end_time),
            _ => None,
        });
        let (first_key, bytes) = (entries.first()?.0.clone(), Bytes::copy_from_slice(bytes));
        let has_document_ids = entries.iter().any(|(_, value)| value.has_document_id());
        Some(Self { object, first_key, bytes, uncompressed_length, end_time, has_document_ids })
    }

    pub fn encode(shard: ShardId, object: ObjectId, entries: &[(Key, Value)]) -> Result<Self> {
        let content = encode_message(entries)?;
        let compressed = Bytes::from(lz4_flex::compress_prepend_size(&content));
        let bytes = add_redundancy(shard, PAGE_FORMAT.encode_record(&((shard, object), compressed))?);
        Self::new(object, &bytes, content.len(), entries)
            .ok_or_else(|| format_error!(Internal, "a manifest page of shard {shard} has no entry"))
    }

    /// An obsolete catalog entry is returned with an empty value.
    pub fn decode(shard: ShardId, object: ObjectId, bytes: &[u8]) -> Result<(Self, Entries)> {
        let decode_page = || {
            let (name, compressed): ((ShardId, ObjectId), Bytes) =
                PAGE_FORMAT.decode_compatible_record(1, select_record(shard, bytes).0)?;
            let content = lz4_flex::decompress_size_prepended(&compressed)
                .map_err(|error| format_error!(Corrupt, "cannot decompress the manifest page: {error}"))?;
            let mut entries: Entries = decode_message(&content)?;
            entries.iter_mut().for_each(|(_, value)| convert_earlier_table(value));
            for (_, value) in entries.iter_mut().filter(|(key, _)| is_obsolete_key(key)) {
                *value = Value::Catalog(Bytes::new());
            }
            let page = Self::new(object, bytes, content.len(), &entries).filter(|_| name == (shard, object));
            page.map(|page| (page, entries))
                .ok_or_else(|| format_error!(Corrupt, "the object is empty or holds another manifest page"))
        };
        decode_page().map_err(|error| error.add_context(format_object_key(shard, object)))
    }
}
