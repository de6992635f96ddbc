use super::*;
use crate::section::SectionWriter;

fn encode_values(values: &[u64], max_value: u64) -> Vec<u8> {
    let mut writer = SectionWriter::default();
    writer.write_values(max_value, values.iter().copied());
    writer.data
}

#[test]
fn range_kernels_agree_with_comparison() {
    let mut rng = fastrand::Rng::with_seed(1);
    for round in 0..400 {
        let max_value = u64::MAX >> (round % 8 * 8);
        let values: Vec<u64> = (0..rng.usize(2..400)).map(|_| rng.u64(..=max_value)).collect();
        let bytes = encode_values(&values, max_value);
        let array = PackedArray::new(&bytes, values.len() as u32, (bytes.len() / values.len()) as u8);
        let (low, high) = (values[0].min(values[1]), values[0].max(values[1]));
        let expected =
            Bitmap::from_predicate(array.len(), |index| (low..=high).contains(&values[index as usize]));
        assert_eq!(array.match_range(0..array.len(), low, high), expected);
        let indexes = rng.u32(..200)..rng.u32(..500);
        let mut parts = [array.match_range(indexes.clone(), low, high), expected.clone()];
        parts.iter_mut().for_each(|part| part.retain_range(indexes.clone()));
        assert_eq!(parts[0], parts[1]);
        #[cfg(target_arch = "x86_64")]
        for level in x86::list_supported_levels() {
            let mut words = Vec::new();
            x86::match_range(level, &array, low, high, &mut words);
            assert_eq!(words, expected.as_words()[..words.len()], "{level:?}, max_value {max_value}");
        }
    }
}

#[test]
fn set_kernels_agree_with_lookup() {
    let mut rng = fastrand::Rng::with_seed(2);
    for set_length in
        [1, 2, 100, 256, 257, 1_024, 1_025, 4_096, 4_097, 10_000, 16_384, 16_385, 65_536, 70_000].repeat(5)
    {
        let set = Bitmap::from_predicate(set_length, |_| rng.bool());
        let values: Vec<u64> = (0..rng.usize(1..2_000)).map(|_| rng.u64(..u64::from(set_length))).collect();
        let bytes = encode_values(&values, u64::from(set_length) - 1);
        let array = PackedArray::new(&bytes, values.len() as u32, (bytes.len() / values.len()) as u8);
        let expected =
            Bitmap::from_predicate(array.len(), |index| set.contains(values[index as usize] as u32));
        assert_eq!(array.match_set(&set), expected);
        #[cfg(target_arch = "x86_64")]
        for level in x86::list_supported_levels() {
            let mut words = Vec::new();
            x86::match_set(level, &array, &set, &mut words);
            assert_eq!(words, expected.as_words()[..words.len()], "{level:?}, set_length {set_length}");
        }
    }
}

#[test]
fn remainder_kernels_agree_with_lookup() {
    let mut rng = fastrand::Rng::with_seed(3);
    for round in 0..80 {
        let (max_value, set) =
            (u64::MAX >> (round % 8 * 8), Bitmap::from_predicate(REMAINDER_COUNT, |_| rng.bool()));
        let values: Vec<u64> = (0..rng.usize(1..2_000)).map(|_| rng.u64(..=max_value)).collect();
        let bytes = encode_values(&values, max_value);
        let array = PackedArray::new(&bytes, values.len() as u32, (bytes.len() / values.len()) as u8);
        let expected = Bitmap::from_predicate(array.len(), |index| {
            set.contains((values[index as usize] % 1_024) as u32)
        });
        assert_eq!(
            array.match_remainders(0..array.len(), set.iter().map(|value| u64::from(value) + 2_048)),
            expected
        );
        #[cfg(target_arch = "x86_64")]
        for level in x86::list_supported_levels() {
            let mut words = Vec::new();
            x86::match_remainders(level, &array, &set, &mut words);
            assert_eq!(words, expected.as_words()[..words.len()], "{level:?}, max_value {max_value}");
        }
    }
}

#[test]
fn value_counts_agree_with_single_reads() {
    let mut rng = fastrand::Rng::with_seed(5);
    for value_count in [1, 2, 24, 25, 256, 257, 511, 512, 513, 70_000].repeat(10) {
        let values: Vec<u64> = (0..rng.usize(1..20_000)).map(|_| rng.u64(..value_count)).collect();
        let bytes = encode_values(&values, value_count - 1);
        let array = PackedArray::new(&bytes, values.len() as u32, (bytes.len() / values.len()) as u8);
        let indexes = rng.u32(..200)..rng.u32(..30_000);
        // The last value is sometimes left out of the counts.
        let mut counts = vec![1; value_count as usize - rng.usize(..2)];
        let mut expected = counts.clone();
        for value in indexes.clone().filter_map(|index| values.get(index as usize)) {
            expected.get_mut(*value as usize).into_iter().for_each(|count| *count += 1);
        }
        array.count_values(indexes, &mut counts);
        assert_eq!(counts, expected, "{value_count} distinct values");
    }
}

#[test]
fn portable_deposit_agrees_with_selected_kernel() {
    assert_eq!(deposit_bits_portably(0b101, 0b1101_0000), 0b1001_0000);
    let mut rng = fastrand::Rng::with_seed(3);
    for _ in 0..1_000 {
        let (bits, mask) = (rng.u64(..), rng.u64(..));
        assert_eq!(deposit_bits(bits, mask), deposit_bits_portably(bits, mask));
    }
}

#[test]
fn decoders_agree_with_single_reads() {
    let mut rng = fastrand::Rng::with_seed(4);
    for round in 0..400 {
        let max_value = u64::MAX >> (round % 8 * 8);
        let values: Vec<u64> = (0..rng.usize(1..400)).map(|_| rng.u64(..=max_value)).collect();
        let bytes = encode_values(&values, max_value);
        let array = PackedArray::new(&bytes, values.len() as u32, (bytes.len() / values.len()) as u8);
        let range = rng.u32(..200)..rng.u32(..500);
        let (mut decoded, mut ones, mut gathered) = (vec![7], vec![7], vec![7]);
        array.decode_u32(range.clone(), &mut decoded);
        assert!(
            range
                .clone()
                .filter_map(|index| Some(*values.get(index as usize)? as u32))
                .eq(decoded.split_off(1))
        );
        let density = rng.u8(..=8);
        let bitmap = Bitmap::from_predicate(array.len(), |_| rng.u8(..8) < density);
        bitmap.append_ones(range.clone(), &mut ones);
        assert!(range.clone().filter(|&index| bitmap.contains(index)).eq(ones[1..].iter().copied()));
        assert_eq!(bitmap.count_ones_in_range(range.clone()) as usize, ones.len() - 1);
        assert_eq!(
            Bitmap::from_range(range.clone(), array.len()),
            Bitmap::from_predicate(array.len(), |index| range.contains(&index))
        );
        array.gather_u32(&ones[1..], &mut gathered);
        let mut compressed = vec![7];
        array.gather_masked_u32(&bitmap, range.clone(), &mut Vec::new(), &mut compressed);
        assert_eq!(compressed, gathered);
        assert!(ones[1..].iter().map(|&index| values[index as usize] as u32).eq(gathered.split_off(1)));
    }
}

#[test]
fn extraction_agrees_with_a_partition() {
    let mut rng = fastrand::Rng::with_seed(6);
    for length in 0..300 {
        let label_count = rng.u32(1..6);
        let pairs = Vec::from_iter((0..length).map(|row| (rng.u32(..label_count), row)));
        let ((mut labels, mut rows), mut output) = (pairs.iter().copied().unzip(), vec![7]);
        let is_supported = extract_labelled_rows(0, &mut labels, &mut rows, &mut output);
        let (extracted, kept): (Vec<_>, Vec<_>) =
            pairs.into_iter().partition(|pair| is_supported && pair.0 == 0);
        assert_eq!((labels, rows), kept.into_iter().unzip());
        assert_eq!(output, Vec::from_iter([7].into_iter().chain(extracted.iter().map(|pair| pair.1))));
    }
}

#[test]
fn converted_keys_equal_their_quotients() {
    let mut rng = fastrand::Rng::with_seed(7);
    for round in 0..2_300 {
        let base = (rng.i64(-1 << 51..1 << 51) >> rng.u32(..52)) as f64;
        let (step, divisor) = (f64::from(rng.u32(1..1_000)), 10_f64.powi(round % 23));
        let (keys, mut values) =
            (Vec::from_iter((0..500).map(|_| rng.u32(..1 << 31) >> rng.u32(..31))), vec![7.0]);
        convert_keys(&keys, [base, step, divisor], &mut values);
        let expected = keys.iter().map(|&key| ((base + f64::from(key) * step) / divisor).to_bits());
        assert!(
            values[1..].iter().map(|value| value.to_bits()).eq(expected),
            "base {base}, divisor {divisor}"
        );
    }
}
