//! The cache's bounds and its behaviour on a faulty disk.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_cache::*;
use dunlin_core::{ChunkRange, Environment, SegmentId};

const MIB: u64 = 1 << 20;

fn create_segment_id(number: u64) -> SegmentId {
    SegmentId { number, ..Default::default() }
}

fn generate_bytes(segment: SegmentId, chunk: ChunkRange) -> Bytes {
    let generate_byte =
        |offset: u64| ((offset + (segment.number << 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8;
    chunk.to_range().map(generate_byte).collect()
}

fn create_cache(memory_bytes: u64, disk_bytes: u64, disk: impl CacheDisk) -> (Environment, ByteCache) {
    let environment = Environment::create_seeded(1);
    let cache =
        ByteCache::new(environment.clone(), CacheConfig { memory_bytes, disk_bytes }, Some(Arc::new(disk)));
    (environment, cache)
}

async fn wait_for_writes(environment: &Environment, cache: &ByteCache) {
    while cache.get_statistics().queued_bytes > 0 {
        environment.sleep(Duration::from_millis(1)).await;
    }
}

const SMALL_CHUNK: ChunkRange = ChunkRange { offset: 0, length: 100_000 };

/// Inserts `SMALL_CHUNK` of a segment on disk and waits for the write.
async fn write_segment(environment: &Environment, cache: &ByteCache, number: u64) {
    let segment = create_segment_id(number);
    cache.insert_on_disk(segment, 0, generate_bytes(segment, SMALL_CHUNK));
    wait_for_writes(environment, cache).await;
}

async fn is_on_disk(cache: &ByteCache, number: u64) -> bool {
    let segment = create_segment_id(number);
    let bytes = cache.get_from_disk(segment, SMALL_CHUNK).await;
    bytes.inspect(|bytes| assert_eq!(*bytes, generate_bytes(segment, SMALL_CHUNK))).is_some()
}

#[tokio::test]
async fn serves_ranges_of_a_large_entry_from_real_files() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("999.chunks"), "stale").unwrap();
    std::fs::write(directory.path().join("notes.txt"), "foreign").unwrap();
    let (environment, cache) = create_cache(MIB, 100 * MIB, FileDisk::open(directory.path()));
    let segment = create_segment_id(1);
    let whole = ChunkRange { offset: 0, length: 40_000_123 };
    cache.insert_on_disk(segment, 5000, generate_bytes(segment, ChunkRange { offset: 5000, length: 10 }));
    assert!(cache.insert_on_disk(segment, 0, generate_bytes(segment, whole)));
    for _ in ["queued", "written"] {
        for (offset, length) in [(0, 1), (6000, 0), (16_383, 2), (1_000_000, 3_000_000), (40_000_000, 123)] {
            let chunk = ChunkRange { offset, length };
            assert_eq!(cache.get_from_disk(segment, chunk).await, Some(generate_bytes(segment, chunk)));
        }
        wait_for_writes(&environment, &cache).await;
    }
    assert_eq!(cache.get(segment, ChunkRange { offset: 40_000_000, length: 124 }).await, None);
    assert!(!directory.path().join("999.chunks").exists() && directory.path().join("notes.txt").exists());
}

#[tokio::test]
async fn missing_or_unusable_directory_causes_only_misses() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("cache");
    let (environment, cache) = create_cache(0, 10 * MIB, FileDisk::open(&directory));
    write_segment(&environment, &cache, 1).await;
    assert!(is_on_disk(&cache, 1).await);
    std::fs::remove_dir_all(&directory).unwrap();
    assert!(!is_on_disk(&cache, 1).await);
    write_segment(&environment, &cache, 1).await;
    assert!(is_on_disk(&cache, 1).await);

    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::write(&directory, "not a directory").unwrap();
    write_segment(&environment, &cache, 2).await;
    assert!(!is_on_disk(&cache, 2).await);
    assert_eq!(cache.get_statistics().disk_errors, 2);
}

#[tokio::test(start_paused = true)]
async fn corrupt_file_is_a_miss_and_is_replaced() {
    let disk = MemoryDisk::new();
    let (environment, cache) = create_cache(0, 10 * MIB, disk.clone());
    for position in [0, 50_000, 99_999] {
        write_segment(&environment, &cache, 1).await;
        assert!(is_on_disk(&cache, 1).await);
        disk.corrupt_files(position);
        assert!(!is_on_disk(&cache, 1).await);
    }
    assert_eq!(cache.get_statistics().disk_errors, 3);
}

#[tokio::test(start_paused = true)]
async fn full_disk_makes_room_for_recent_entries() {
    let disk = MemoryDisk::new();
    disk.set_capacity(Some(MIB));
    let (environment, cache) = create_cache(0, 10 * MIB, disk);
    for number in 0..11 {
        write_segment(&environment, &cache, number).await;
    }
    assert!(!is_on_disk(&cache, 10).await);
    environment.sleep(Duration::from_secs(2)).await;
    write_segment(&environment, &cache, 10).await;
    assert!(is_on_disk(&cache, 10).await && is_on_disk(&cache, 9).await && !is_on_disk(&cache, 0).await);
}

#[tokio::test(start_paused = true)]
async fn keeps_recently_written_and_recently_read_entries() {
    let (environment, cache) = create_cache(0, MIB, MemoryDisk::new());
    for number in 0..50 {
        write_segment(&environment, &cache, number).await;
        assert!(is_on_disk(&cache, 0).await);
    }
    for number in 1..50 {
        assert_eq!(is_on_disk(&cache, number).await, number > 40, "segment {number}");
    }
}

#[tokio::test(start_paused = true)]
async fn queue_is_bounded_and_removal_frees_both_tiers() {
    let disk = MemoryDisk::new();
    let (environment, cache) = create_cache(8 * MIB, 1000 * MIB, disk.clone());
    let segment = create_segment_id(1);
    for index in 0..100 {
        cache.insert(segment, index * MIB, vec![7; MIB as usize].into());
    }
    let statistics = cache.get_statistics();
    assert_eq!((statistics.queued_bytes, statistics.dropped_inserts), (32 * MIB, 68));
    wait_for_writes(&environment, &cache).await;
    assert_eq!(disk.count_bytes(), 32 * MIB);
    cache.remove_segment(segment);
    environment.sleep(Duration::from_secs(2)).await;
    let statistics = cache.get_statistics();
    assert_eq!((statistics.memory_bytes, statistics.disk_bytes, disk.count_bytes()), (0, 0, 0));
}

async fn run_random_workload(seed: u64) -> CacheStatistics {
    let disk = MemoryDisk::new();
    let (environment, cache) = create_cache(MIB / 4, MIB, disk.clone());
    let mut random = fastrand::Rng::with_seed(seed);
    for _ in 0..5000 {
        let segment = create_segment_id(random.u64(..8));
        let chunk = ChunkRange { offset: random.u64(..12) * 20_000, length: random.u32(1..3) * 20_000 };
        match random.u32(..200) {
            0 => disk.corrupt_files(random.usize(..)),
            1 => disk.delete_all_files(),
            2 => disk.set_capacity(Some(MIB / 2)),
            3..6 => disk.set_capacity(None),
            6..10 => cache.remove_segment(segment),
            10..14 => drop(cache.insert_on_disk(segment, 0, generate_bytes(segment, SMALL_CHUNK))),
            14..70 => environment.sleep(Duration::from_millis(100)).await,
            _ => {
                let expected = generate_bytes(segment, chunk);
                match cache.get(segment, chunk).await {
                    Some(bytes) => assert!(bytes == expected),
                    None => cache.insert(segment, chunk.offset, expected),
                }
            }
        }
        assert!(disk.count_bytes() <= MIB && cache.get_statistics().memory_bytes <= MIB / 4);
    }
    cache.get_statistics()
}

#[tokio::test(start_paused = true)]
async fn random_faults_never_give_wrong_bytes_and_replay_exactly() {
    for seed in 0..3 {
        let statistics = run_random_workload(seed).await;
        assert!(statistics.memory_hits > 0 && statistics.disk_hits > 0 && statistics.disk_errors > 0);
        assert_eq!(run_random_workload(seed).await, statistics);
    }
}

#[tokio::test(start_paused = true)]
async fn scan_of_unrepeated_chunks_evicts_under_a_tenth_of_the_used_ones() {
    let (_, cache) = create_cache(32 * MIB, 0, MemoryDisk::default());
    let chunk = ChunkRange { offset: 0, length: 32 << 10 };
    let bytes = Bytes::from(vec![0; chunk.length as usize]);
    let count_misses = |numbers: std::ops::Range<u64>| {
        let misses =
            numbers.map(create_segment_id).filter(|segment| cache.get_from_memory(*segment, chunk).is_none());
        misses.inspect(|segment| drop(cache.insert_in_memory(*segment, 0, bytes.clone()))).count()
    };
    // A first scan fills the cache. Each of 800 new chunks, 80% of the capacity, is then used twice.
    count_misses(10_000..15_000);
    for number in 0..1_600 {
        count_misses(number / 2..number / 2 + 1);
    }
    count_misses(20_000..30_000);
    let miss_count = count_misses(0..800);
    println!("{miss_count} of 800 used chunks were evicted");
    assert!(miss_count < 80);
}

#[tokio::test(start_paused = true)]
async fn demoted_segment_is_evicted_first_even_if_it_was_read_last() {
    for is_demotion_ended in [false, true] {
        let (environment, cache) = create_cache(0, 350_000, MemoryDisk::default());
        for number in 0..3 {
            write_segment(&environment, &cache, number).await;
        }
        cache.demote_segment(create_segment_id(2));
        if is_demotion_ended {
            cache.set_shard_demotion(create_segment_id(2).shard, false);
        }
        assert!(is_on_disk(&cache, 2).await);
        write_segment(&environment, &cache, 3).await;
        assert_eq!(is_on_disk(&cache, 2).await, is_demotion_ended);
    }
}

#[tokio::test(start_paused = true)]
async fn small_file_outlasts_large_ones_for_a_bounded_time() {
    let (environment, cache) = create_cache(0, 10 * MIB, MemoryDisk::default());
    write_segment(&environment, &cache, 0).await;
    // The first check counts as a use.
    for (numbers, is_expected) in [(1..7, true), (7..19, false)] {
        for number in numbers {
            cache.insert_on_disk(create_segment_id(number), 0, vec![0; 3 << 20].into());
            wait_for_writes(&environment, &cache).await;
        }
        assert_eq!(cache.is_on_disk(create_segment_id(0), SMALL_CHUNK), is_expected);
    }
}

#[tokio::test]
async fn reserved_memory_is_taken_from_the_memory_tier_and_returned() {
    let (_, cache) = create_cache(8 * MIB, 0, MemoryDisk::new());
    for reserved_bytes in [0, 6 * MIB, 0] {
        cache.set_reserved_memory(reserved_bytes);
        let capacity = 8 * MIB - reserved_bytes;
        assert!(cache.get_statistics().memory_bytes <= capacity);
        for segment in (0..100).map(create_segment_id) {
            cache.insert_in_memory(segment, 0, generate_bytes(segment, SMALL_CHUNK));
        }
        assert!((capacity - MIB..=capacity).contains(&cache.get_statistics().memory_bytes));
    }
}

#[tokio::test]
async fn inserts_that_wait_out_a_backlog_are_not_dropped() {
    let (environment, cache) = create_cache(MIB, 256 * MIB, MemoryDisk::new());
    let bytes = Bytes::from(vec![1; MIB as usize]);
    for segment in (0..100).map(create_segment_id) {
        while cache.is_disk_backlogged() {
            environment.sleep(Duration::from_millis(1)).await;
        }
        assert!(cache.insert_on_disk(segment, 0, bytes.clone()), "segment {segment} was dropped");
    }
}

#[tokio::test(start_paused = true)]
async fn writes_a_chunk_back_only_when_memory_evicts_it() {
    let disk = MemoryDisk::new();
    let (environment, cache) = create_cache(MIB, 100 * MIB, disk.clone());
    for number in 0..40 {
        let segment = create_segment_id(number);
        let options = InsertOptions { is_written_back: true, ..InsertOptions::default() };
        cache.insert_chunk(segment, 0, generate_bytes(segment, SMALL_CHUNK), options);
        wait_for_writes(&environment, &cache).await;
        assert!(number > 8 || disk.count_bytes() == 0);
    }
    cache.set_reserved_memory(MIB / 2);
    for number in 0..40 {
        let is_in_memory = cache.get_from_memory(create_segment_id(number), SMALL_CHUNK).is_some();
        assert_ne!(is_on_disk(&cache, number).await, is_in_memory);
    }
    (0..40).for_each(|number| cache.remove_segment(create_segment_id(number)));
    cache.set_reserved_memory(MIB);
    environment.sleep(Duration::from_secs(2)).await;
    assert_eq!(disk.count_bytes(), 0);
}

const COLUMN_CHUNK: ChunkRange = ChunkRange { offset: 0, length: 32 << 10 };
const LARGE_CHUNK: ChunkRange = ChunkRange { offset: MIB, length: 512 << 10 };

fn insert_recent_chunk(cache: &ByteCache, number: u64, chunk: ChunkRange) {
    let (bytes, options) = (
        vec![0; chunk.length as usize].into(),
        InsertOptions { expects_reuse: true, is_written_back: false },
    );
    cache.insert_chunk(create_segment_id(number), chunk.offset, bytes, options);
}

#[tokio::test(start_paused = true)]
async fn large_chunks_that_are_read_once_evict_neither_columns_nor_large_chunks_in_use() {
    let (environment, cache) = create_cache(16 * MIB, 0, MemoryDisk::default());
    (0..256).for_each(|number| insert_recent_chunk(&cache, number, COLUMN_CHUNK));
    insert_recent_chunk(&cache, 0, LARGE_CHUNK);
    // Three times the capacity passes through the cache while the columns are idle.
    for number in 1..=96 {
        environment.sleep(Duration::from_secs(1)).await;
        insert_recent_chunk(&cache, number, LARGE_CHUNK);
        assert!(cache.get_from_memory(create_segment_id(0), LARGE_CHUNK).is_some());
    }
    assert!((0..256).all(|number| cache.is_in_memory(create_segment_id(number), COLUMN_CHUNK)));
}

#[tokio::test(start_paused = true)]
async fn full_cache_has_room_only_in_place_of_chunks_that_are_idle_for_longer() {
    let (environment, cache) = create_cache(4 * MIB, 0, MemoryDisk::default());
    let has_room = |chunk| cache.has_room([chunk].into_iter(), Duration::from_secs(10));
    assert!(has_room(LARGE_CHUNK));
    (0..200).for_each(|number| insert_recent_chunk(&cache, number, COLUMN_CHUNK));
    for (seconds, expected) in [(9, [false, false]), (2, [true, false]), (70, [true, true])] {
        environment.sleep(Duration::from_secs(seconds)).await;
        assert_eq!([COLUMN_CHUNK, LARGE_CHUNK].map(has_room), expected);
    }
    for (idle_seconds, expected) in [(11, true), (9, false), (60, false)] {
        for segment in (0..200).map(create_segment_id) {
            cache.renew_in_memory(segment, [COLUMN_CHUNK].into_iter(), Duration::from_secs(idle_seconds));
        }
        assert_eq!(has_room(COLUMN_CHUNK), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn scanned_chunk_that_returns_after_its_eviction_stays() {
    let (environment, cache) = create_cache(4 * MIB, 0, MemoryDisk::default());
    (0..200).for_each(|number| insert_recent_chunk(&cache, number, COLUMN_CHUNK));
    let (segment, mut miss_count) = (create_segment_id(1_000), 0);
    for number in 200..210 {
        if cache.get_from_memory(segment, COLUMN_CHUNK).is_none() {
            cache.insert_in_memory(segment, 0, generate_bytes(segment, COLUMN_CHUNK));
            miss_count += 1;
        }
        environment.sleep(Duration::from_secs(10)).await;
        insert_recent_chunk(&cache, number, COLUMN_CHUNK);
    }
    assert_eq!(miss_count, 2);
}
