//! The encoding of id directories.

use std::collections::BTreeSet;

use dunlin_core::{DirectorySegment, IdDirectory};
use dunlin_segment::{DirectoryKey, DirectoryWriter, decode_directory_buckets};

use crate::generator::make_segment_id;

fn create_segment(number: usize, keys: &[u32]) -> DirectorySegment {
    DirectorySegment {
        id: make_segment_id(number as u64),
        key_count: keys.len() as u32,
        has_split_tokens: false,
    }
}

fn decode_keys(directory: &IdDirectory, bytes: &[u8]) -> dunlin_core::Result<Vec<Vec<u32>>> {
    let mut lists = vec![Vec::new(); directory.segments.len()];
    decode_directory_buckets(directory, 0..directory.bucket_count, bytes, |index, keys| {
        lists[index].extend(keys)
    })?;
    Ok(lists)
}

/// Writes in `step_count` ranges of keys, as a merge does.
fn write_directory(lists: &[Vec<u32>], step_count: u64) -> (IdDirectory, Vec<u8>) {
    let segments = lists.iter().enumerate().map(|(number, keys)| create_segment(number, keys)).collect();
    let (mut writer, mut bytes) = (DirectoryWriter::new(make_segment_id(1 << 20), segments), Vec::new());
    for step in 0..step_count {
        let [start, end] = [step, step + 1].map(|step| (step << 32) / step_count);
        for (index, keys) in lists.iter().enumerate() {
            let [start, end] = [start, end].map(|bound| keys.partition_point(|&key| u64::from(key) < bound));
            writer.append_keys(index, &keys[start..end]);
        }
        bytes.extend(writer.write_buckets(end));
    }
    let (directory, rest) = writer.finish();
    bytes.extend(rest);
    assert_eq!(bytes.len() as u64, directory.get_byte_count());
    (directory, bytes)
}

fn draw_keys(rng: &mut fastrand::Rng, key_count: usize) -> Vec<u32> {
    let mut keys = Vec::from_iter((0..key_count).map(|_| rng.u32(..)));
    keys.sort_unstable();
    keys.dedup();
    keys
}

#[test]
fn keys_round_trip_and_damage_is_detected() {
    for seed in 0..30 {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let mut lists = vec![Vec::new(), vec![0, 1, 2, u32::MAX - 1, u32::MAX]];
        lists.extend((0..rng.usize(..20)).map(|_| {
            let key_count = 1 << rng.u32(..17);
            draw_keys(rng, key_count)
        }));
        let (directory, mut bytes) = write_directory(&lists, rng.u64(1..40));
        assert_eq!(decode_keys(&directory, &bytes).unwrap(), lists, "seed {seed}");
        let offset = rng.usize(..bytes.len());
        bytes[offset] ^= 1;
        assert!(decode_keys(&directory, &bytes).is_err(), "seed {seed}");
    }
}

#[test]
fn large_directory_has_small_chunks_and_few_listed_lengths() {
    let rng = &mut fastrand::Rng::with_seed(1);
    let mut lists = Vec::from_iter((0..300).map(|number| draw_keys(rng, 10 + number * number / 2)));
    lists.push(draw_keys(rng, 2_000_000));
    let (directory, bytes) = write_directory(&lists, 7);
    assert!(directory.min_chunk_length > 0);
    assert!(
        directory.long_chunks.len() < directory.bucket_count as usize / 10,
        "{}",
        directory.long_chunks.len()
    );
    assert!((0..directory.bucket_count).all(|bucket| directory.locate_chunk(bucket).length < 40_000));
    assert!(bytes.len() * 10 < lists.iter().map(Vec::len).sum::<usize>() * 23, "{}", bytes.len());
    assert_eq!(decode_keys(&directory, &bytes).unwrap(), lists);
}

/// It also fixes the stored key of a number.
#[test]
fn key_finds_exactly_its_segments() {
    let rng = &mut fastrand::Rng::with_seed(1);
    let magnitudes = 1_000_000..1_003_000_u64;
    let hash_magnitude =
        |magnitude: u64| (xxhash_rust::xxh3::xxh3_64(magnitude.to_string().as_bytes()) >> 32) as u32;
    let create_list = |divisor: u64| {
        let keys = magnitudes.clone().filter(|magnitude| magnitude % divisor == 0).map(hash_magnitude);
        Vec::from_iter(BTreeSet::from_iter(
            keys.chain(draw_keys(rng, 200_000 / (divisor * divisor) as usize)),
        ))
    };
    let lists = [1, 2, 7, 100, 2_999].map(create_list);
    let (directory, bytes) = write_directory(&lists, 1);
    assert!(directory.bucket_count > 1);
    for magnitude in magnitudes {
        let key = DirectoryKey::from_magnitude(magnitude).unwrap();
        let range = key.locate_chunk(&directory).to_range();
        let actual = key.find_segments(&directory, &bytes[range.start as usize..range.end as usize]).unwrap();
        assert_eq!(
            actual,
            lists.each_ref().map(|keys| keys.binary_search(&hash_magnitude(magnitude)).is_ok())
        );
    }
}
