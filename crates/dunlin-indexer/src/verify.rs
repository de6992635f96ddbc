//! Checks a bucket against its heads, without writing to it.

mod logs;

use std::collections::{BTreeMap, BTreeSet};

use dunlin_core::codec::strip_checksum;
use dunlin_core::{Error, IdDirectory, Result, ShardId, StreamId, format_error};
use dunlin_log::list_logged_shards;
use dunlin_protocol::{ObjectId, SegmentLocation};
use dunlin_segment::{decode_directory_buckets, verify_segment};
use dunlin_store::layout::{self, ParsedKey};
use dunlin_store::{ObjectMetadata, ReadOptions, Store};
use futures::future::try_join_all;
use futures::{StreamExt, stream};

pub use self::logs::verify_logs;
use crate::format::bundle::decode_directory;
use crate::format::checkpoint::list_checkpoint_reads;
use crate::format::entry::{Key, Segment, Value, decode_deleted_rows};
use crate::format::head::{Head, read_each_head};
use crate::format::manifest::{Manifest, PageCache, fetch_pages, list_page_errors};
use crate::format::mirror::{compute_mirror_id, fetch_intact_object, fetch_required_object};
use crate::format::redundancy::select_record;
use crate::format::{compute_split_object, format_object_key};
use crate::head_copy::{create_older_head_error, read_newer_copy};
use crate::missing_head::{create_missing_head_error, describe_log_trace};
use crate::written_shards::{describe_list_trace, read_written_shards};

const CONCURRENT_READ_COUNT: usize = 8;
/// One read of an id directory has this many buckets, or about 64 MiB.
const VERIFIED_BUCKET_COUNT: u32 = 2_048;

/// The lists are sorted. On a running cluster, objects that are newer than their head count as unreferenced.
#[derive(Clone, Debug, Default)]
pub struct StoreReport {
    pub shard_count: usize,
    pub segment_count: u64,
    /// Committed and not deleted.
    pub document_count: u64,
    pub segment_bytes: u64,
    /// Heads, manifest pages, buffer checkpoints, their mirrors, id directories, and bundles with a live segment.
    pub referenced_keys: Vec<String>,
    /// Objects that a manifest lists as garbage, and that still exist.
    pub pending_deletion_keys: Vec<String>,
    /// Other data objects, and the log objects of streams that no head names. Fences are not listed.
    pub unreferenced_keys: Vec<String>,
    /// One for each missing or corrupt object, which it names.
    pub errors: Vec<Error>,
}

/// Reads every referenced object and verifies all its checksums. Fails only if the bucket cannot be listed or a
/// head cannot be fetched.
pub async fn verify_store(store: &Store) -> Result<StoreReport> {
    let mut report = StoreReport::default();
    let mut garbage_keys = BTreeSet::new();
    let mut heads = Vec::new();
    for result in read_each_head(store).await? {
        report.shard_count += 1;
        match result {
            Ok(head) => heads.push(head),
            Err(error) => report.errors.push(error),
        }
    }
    for head in &heads {
        report.referenced_keys.push(layout::format_head_key(head.shard));
        if let Err(error) = verify_shard(store, head, &mut report, &mut garbage_keys).await {
            report.errors.push(error);
        }
    }
    report.referenced_keys.sort_unstable();
    let mut messages = BTreeSet::new();
    report.errors.retain(|error| messages.insert(error.message.clone()));
    let named_streams: BTreeSet<StreamId> =
        heads.iter().flat_map(|head| &head.streams).map(|named| named.stream).collect();
    let objects = list_cluster_objects(store).await?;
    report.errors.extend(find_missing_heads(store, &heads, &objects).await?);
    report.errors.extend(find_older_heads(store, &heads, &objects).await);
    for object in objects {
        match layout::parse_key(&object.key) {
            Some(ParsedKey::Data { .. }) if report.referenced_keys.binary_search(&object.key).is_ok() => {}
            Some(parsed @ ParsedKey::Data { .. }) if garbage_keys.contains(&parsed.format_key()) => {
                report.pending_deletion_keys.push(object.key)
            }
            Some(ParsedKey::Data { .. }) => report.unreferenced_keys.push(object.key),
            Some(ParsedKey::Slot { stream, .. })
                if !named_streams.contains(&stream) && !dunlin_log::is_marker(object.byte_count) =>
            {
                report.unreferenced_keys.push(object.key);
            }
            Some(ParsedKey::Coordinator | ParsedKey::UsageLedger | ParsedKey::FinalUsage { .. }) => {
                let cause = match store.get_object(&object.key).await {
                    Err(error) if error.kind == dunlin_core::ErrorKind::Corrupt => {
                        Some("has a damaged file in the store")
                    }
                    result => result?.and_then(|stored| strip_checksum(&stored.bytes).err()),
                };
                report.errors.extend(cause.map(|cause| format_error!(Corrupt, "{} {cause}", object.key)));
            }
            _ => {}
        }
    }
    Ok(report)
}

/// A listing of the whole bucket would fail at a foreign key that the S3 client cannot represent.
async fn list_cluster_objects(store: &Store) -> Result<Vec<ObjectMetadata>> {
    let other_keys = [layout::COORDINATOR_KEY, layout::USAGE_LEDGER_KEY].map(str::to_owned);
    let keys = layout::list_data_prefixes(ShardId::CATALOG)
        .into_iter()
        .chain(layout::list_log_prefixes())
        .chain(other_keys);
    let list_prefix = |key: String| async move {
        store.list_objects(&format!("{}/", layout::get_rate_prefix(&key)), None).await
    };
    Ok(try_join_all(keys.map(list_prefix)).await?.concat())
}

/// An error for each shard without a head of which `objects` or the log have a trace.
async fn find_missing_heads(store: &Store, heads: &[Head], objects: &[ObjectMetadata]) -> Result<Vec<Error>> {
    let mut traces = BTreeMap::new();
    let mut add_trace = |shard, trace: &str| _ = traces.entry(shard).or_insert_with(|| trace.to_owned());
    for object in objects {
        match layout::parse_key(&object.key) {
            Some(ParsedKey::Claim { shard }) => add_trace(shard, &object.key),
            Some(ParsedKey::Data { shard, .. }) => {
                add_trace(shard, &object.key);
                add_trace(ShardId::CATALOG, &object.key);
            }
            _ => {}
        }
    }
    for shard in list_logged_shards(store).await? {
        add_trace(shard, &describe_log_trace(shard));
        add_trace(ShardId::CATALOG, &describe_log_trace(shard));
    }
    for shard in read_written_shards(store).await? {
        add_trace(shard, &describe_list_trace(shard));
    }
    heads.iter().filter(|head| head.swap_count > 0).for_each(|head| _ = traces.remove(&head.shard));
    let mut errors = Vec::new();
    for (shard, trace) in traces {
        // A running cluster may have claimed the shard since `heads` were read.
        if store.get_object(&layout::format_head_key(shard)).await?.is_none() {
            errors.push(create_missing_head_error(shard, &trace));
        }
    }
    Ok(errors)
}

/// An error for each of `heads` that is older than its newest copy, or than the epoch of one of `objects`.
async fn find_older_heads(store: &Store, heads: &[Head], objects: &[ObjectMetadata]) -> Vec<Error> {
    let mut newest_objects = BTreeMap::new();
    for object in objects {
        if let Some(ParsedKey::Data { shard, epoch, .. }) = layout::parse_key(&object.key) {
            let newest = newest_objects.entry(shard).or_insert((epoch, &object.key));
            *newest = (epoch, &object.key).max(*newest);
        }
    }
    let check_head = async |head: &Head| {
        let (shard, key) = (head.shard, layout::format_head_key(head.shard));
        let copy = read_newer_copy(store, &Head { shard, ..Head::default() }).await?;
        // It is read last, since a running cluster swaps a head before it writes either.
        let head = Head::decode(shard, store.get_object(&key).await?.map(|stored| stored.bytes).as_ref())?;
        match (copy, newest_objects.get(&shard)) {
            _ if head.swap_count == 0 => Ok(()),
            (Some(copy), _) if copy.swap_count > head.swap_count => Err(create_older_head_error(&copy)),
            (_, Some(&(epoch, object_key))) if epoch > head.epoch => Err(format_error!(
                Corrupt,
                "{key} is older than {object_key}; restore a later version, or give up the later writes by deleting the shard's data objects of epochs above {}",
                head.epoch
            )),
            _ => Ok(()),
        }
    };
    let results = stream::iter(Vec::from_iter(heads.iter().map(&check_head))).buffered(CONCURRENT_READ_COUNT);
    results.filter_map(|result| std::future::ready(result.err())).collect().await
}

fn verify_redundancy(shard: ShardId, key: &str, content: &[u8]) -> Result<()> {
    match select_record(shard, content).1 {
        true => Err(format_error!(Corrupt, "{key} is readable, but one of its two copies is damaged")),
        false => Ok(()),
    }
}

/// Checks each of `originals` and its mirror separately, since a takeover reads only one of them.
async fn verify_mirrored_objects(
    store: &Store,
    shard: ShardId,
    originals: &[ObjectId],
    report: &mut StoreReport,
) {
    let read_pair = |original| async move {
        let mirror = compute_mirror_id(shard, original);
        [
            (original, fetch_required_object(store, shard, original).await.map(Some)),
            (mirror, fetch_intact_object(store, shard, mirror).await),
        ]
    };
    let mut pairs = stream::iter(originals.to_vec()).map(read_pair).buffered(CONCURRENT_READ_COUNT);
    while let Some(pair) = pairs.next().await {
        for (object, result) in pair {
            let (key, Some(result)) = (format_object_key(shard, object), result.transpose()) else {
                continue;
            };
            report.errors.extend(result.and_then(|content| verify_redundancy(shard, &key, &content)).err());
            report.referenced_keys.push(key);
        }
    }
}

async fn verify_shard(
    store: &Store,
    head: &Head,
    report: &mut StoreReport,
    garbage_keys: &mut BTreeSet<String>,
) -> Result<()> {
    let format_key = |object: ObjectId| format_object_key(head.shard, object);
    verify_mirrored_objects(store, head.shard, &head.pages, report).await;
    let mut pages = PageCache::default();
    let manifest =
        match fetch_pages(store, head, &mut pages).await.and_then(|()| Manifest::decode(head, &pages)) {
            Ok(manifest) => manifest,
            Err(error) => {
                let mut errors = list_page_errors(store, head).await;
                let last_error = errors.pop().unwrap_or(error);
                report.errors.extend(errors);
                return Err(last_error);
            }
        };
    if head.shard == ShardId::CATALOG {
        let key = layout::format_head_key(head.shard);
        let stored = store.get_object(&key).await?;
        report
            .errors
            .extend(stored.and_then(|stored| verify_redundancy(head.shard, &key, &stored.bytes).err()));
    }
    let checkpoints = Vec::from_iter(manifest.list_checkpoints().map(|(object, _)| object));
    verify_mirrored_objects(store, head.shard, &checkpoints, report).await;
    for read in list_checkpoint_reads(store, head.shard, &manifest) {
        let row_count = read.await.and_then(|stored| {
            let buffers = stored.decode(head.shard)?.buffers;
            let row_counts =
                stored.live_positions.iter().map(|&position| buffers[position as usize].rows.len() as u64);
            Ok(row_counts.sum::<u64>())
        });
        match row_count {
            Ok(row_count) => report.document_count += row_count,
            Err(error) => report.errors.push(error),
        }
    }
    let (mut bundles, mut directories) = (BTreeMap::<ObjectId, Vec<&Segment>>::new(), Vec::new());
    for entry in manifest.list_entries() {
        match entry {
            (Key::Object(object), _) => drop(bundles.entry(*object).or_default()),
            (_, Value::IdDirectory(stored)) => directories.push(&*stored.directory),
            (_, Value::Segment(segment)) => {
                let summary = &segment.entry.summary;
                let create_error =
                    || format_error!(Corrupt, "the manifest has no location for segment {}", summary.id);
                bundles.entry(segment.get_object().ok_or_else(create_error)?).or_default().push(segment);
                report.segment_count += 1;
                report.segment_bytes += summary.byte_count;
                report.document_count +=
                    u64::from(summary.row_count).saturating_sub(decode_deleted_rows(&segment.entry)?.len());
            }
            _ => {}
        }
    }
    for directory in directories {
        let object = compute_split_object(directory.id);
        let (key, parts) = (format_key(object), 0..directory.get_byte_count().div_ceil(layout::PART_BYTES));
        bundles.remove(&object);
        report.referenced_keys.extend(parts.map(|part| layout::format_part_key(&key, part)));
        let result = verify_directory(store, &key, directory).await;
        let first_key = layout::format_part_key(&key, 0);
        report.errors.extend(
            result
                .err()
                .map(|error| error.add_context(format_args!("id directory {first_key} or a later part"))),
        );
    }
    let mut checks = Vec::new();
    for (object, segments) in bundles {
        let key = format_key(object);
        if segments.is_empty() {
            garbage_keys.insert(key);
        } else {
            if object.number < layout::FIRST_SPLIT_NUMBER {
                report.referenced_keys.push(key.clone());
            } else {
                let parts = 0..segments[0].entry.summary.byte_count.div_ceil(layout::PART_BYTES);
                report.referenced_keys.extend(parts.map(|part| layout::format_part_key(&key, part)));
            }
            checks.push(async move {
                verify_bundle(store, &key, object, &segments).await.map_err(|error| error.add_context(key))
            });
        }
    }
    let results: Vec<Result<()>> = stream::iter(checks).buffered(CONCURRENT_READ_COUNT).collect().await;
    report.errors.extend(results.into_iter().filter_map(Result::err));
    Ok(())
}

async fn verify_directory(store: &Store, key: &str, directory: &IdDirectory) -> Result<()> {
    let number = compute_split_object(directory.id).number;
    for start in (0..directory.bucket_count).step_by(VERIFIED_BUCKET_COUNT as usize) {
        let buckets = start..directory.bucket_count.min(start + VERIFIED_BUCKET_COUNT);
        let range = directory.locate_buckets(buckets.clone());
        let bytes = store.get_data_range(key, number, range, ReadOptions::default()).await?;
        decode_directory_buckets(directory, buckets, &bytes, |_, _| {})?;
    }
    Ok(())
}

async fn verify_bundle(store: &Store, key: &str, object: ObjectId, segments: &[&Segment]) -> Result<()> {
    let read_object = |key: String| async move {
        let stored = store.get_object(&key).await?;
        stored.map(|stored| stored.bytes).ok_or_else(|| format_error!(NotFound, "the object is missing"))
    };
    let (bytes, last_part) = if object.number < layout::FIRST_SPLIT_NUMBER {
        let bytes = read_object(key.to_owned()).await?;
        (bytes.clone(), bytes)
    } else {
        let byte_count = segments[0].entry.summary.byte_count;
        let bytes = store.get_data_range(key, object.number, 0..byte_count, ReadOptions::default()).await?;
        (
            bytes,
            read_object(layout::format_part_key(key, byte_count.saturating_sub(1) / layout::PART_BYTES))
                .await?,
        )
    };
    for Segment { entry, .. } in segments {
        let SegmentLocation::Committed { offset, .. } = entry.location else { continue };
        let range = offset as usize..offset.saturating_add(entry.summary.byte_count) as usize;
        let segment_bytes = bytes
            .get(range)
            .ok_or_else(|| format_error!(Corrupt, "segment {} is truncated", entry.summary.id))?;
        verify_segment(&entry.summary, &bytes.slice_ref(segment_bytes))?;
    }
    decode_directory(&last_part).map(drop)
}
