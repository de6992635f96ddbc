//! Distinct counts: a set of hashes while it is small, then HyperLogLog registers.
//!
//! Hashes that rarely repeat are only listed, since most such lists end in registers, which need no set.
//!
//! Invariant: the estimate is a function of the set of hashes, not of the order of additions and merges.

use bytes::Bytes;
use multiversion::multiversion;
use serde::{Deserialize, Serialize, Serializer};

/// Elasticsearch's default `precision_threshold`.
const MAX_EXACT_COUNT: usize = 3_000;
/// The standard error is `1.04 / sqrt(2^14)`, or 0.8%.
const INDEX_BITS: u32 = 14;
const REGISTER_COUNT: usize = 1 << INDEX_BITS;
const MAX_RANK: u8 = 65 - INDEX_BITS as u8;
/// A set exceeds [`MAX_EXACT_COUNT`] by at most this many hashes before it becomes registers.
const INSERTED_BLOCK_LENGTH: usize = 1_024;
/// While most hashes are new, a sketch lists up to this many for each one of its set.
const PENDING_HASHES_PER_MEMBER: usize = 16;
const EMPTY_SLOT: u16 = u16::MAX;
const MIN_PENDING_LIMIT: usize = 64;
/// This many mostly distinct hashes prove that registers are needed.
const MAX_PENDING_LIMIT: usize = 8_192;

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "EncodedSketch")]
pub(crate) enum DistinctSketch {
    Hashes(HashList),
    Registers(Vec<u8>),
}

impl Default for DistinctSketch {
    fn default() -> Self {
        Self::Hashes(HashList::default())
    }
}

/// A response has a sketch for each bucket, so their size decides how long the root receives it.
#[derive(Serialize, Deserialize)]
enum EncodedSketch {
    /// Distinct, in 8 bytes each.
    Hashes(Bytes),
    /// For each register, as many zero bits as it exceeds `min_rank`, and a one. That takes 1.4 to 6 bits.
    Registers { min_rank: u8, bits: Bytes },
}

impl EncodedSketch {
    fn from_registers(registers: &[u8]) -> Self {
        let min_rank = registers.iter().fold(MAX_RANK, |min_rank, &rank| min_rank.min(rank));
        let bit_count: u32 = registers.iter().map(|rank| u32::from(rank - min_rank) + 1).sum();
        let mut bytes = vec![0; bit_count as usize / 8 + 8];
        // `word` has the bits from `start`, and is stored after every register, which needs no branch.
        let (mut word, mut start, mut length) = (0_u64, 0, 0);
        for rank in registers {
            length += u32::from(rank - min_rank) + 1;
            word |= 1 << (length - 1);
            bytes[start..start + 8].copy_from_slice(&word.to_le_bytes());
            (word, start, length) = (word >> (length & !7), start + length as usize / 8, length % 8);
        }
        bytes.truncate(bit_count.next_multiple_of(64) as usize / 8);
        Self::Registers { min_rank, bits: bytes.into() }
    }
}

/// `None` unless `bits` has exactly [`REGISTER_COUNT`] valid ranks.
#[multiversion(targets("x86_64+bmi1+bmi2+popcnt"))]
fn decode_registers(min_rank: u8, bits: &[u8]) -> Option<Vec<u8>> {
    let (mut registers, mut index, mut start) = (vec![0; REGISTER_COUNT], 0, 0_usize);
    for (word_index, bytes) in bits.as_chunks().0.iter().enumerate() {
        let mut word = u64::from_le_bytes(*bytes);
        let count = word.count_ones() as usize;
        for register in registers.get_mut(index..index + count)? {
            let position = 64 * word_index + word.trailing_zeros() as usize;
            *register = min_rank.wrapping_add((position - start) as u8);
            (word, start) = (word & (word - 1), position + 1);
        }
        index += count;
    }
    let max_rank = registers.iter().fold(0, |max_rank: u8, &rank| max_rank.max(rank));
    (index == REGISTER_COUNT && max_rank <= MAX_RANK).then_some(registers)
}

impl Serialize for DistinctSketch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = match self {
            Self::Registers(registers) => EncodedSketch::from_registers(registers),
            Self::Hashes(list) => {
                let mut list = list.clone();
                match list.add_hashes(&[], true) {
                    Some(registers) => EncodedSketch::from_registers(&registers),
                    None => {
                        let hashes = Vec::from_iter(list.set.hashes.into_iter().map(u64::to_le_bytes));
                        EncodedSketch::Hashes(hashes.into_flattened().into())
                    }
                }
            }
        };
        encoded.serialize(serializer)
    }
}

impl TryFrom<EncodedSketch> for DistinctSketch {
    type Error = &'static str;

    fn try_from(encoded: EncodedSketch) -> Result<Self, Self::Error> {
        match encoded {
            EncodedSketch::Hashes(bytes) if bytes.len() > 8 * MAX_EXACT_COUNT => {
                Err("a sketch has too many hashes")
            }
            EncodedSketch::Hashes(bytes) => {
                let hashes = bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
                Ok(Self::Hashes(HashList {
                    set: HashSlots { hashes, slots: Box::default() },
                    ..HashList::default()
                }))
            }
            EncodedSketch::Registers { min_rank, bits } => decode_registers(min_rank, &bits)
                .map(Self::Registers)
                .ok_or("the registers of a sketch are malformed"),
        }
    }
}

#[multiversion(targets("x86_64+bmi1+bmi2"))]
fn update_registers(registers: &mut [u8], hashes: &[u64]) {
    for hash in hashes.iter().map(|&hash| hash.max(1)) {
        let rank = (hash | 1 << (64 - INDEX_BITS)).trailing_zeros() as u8 + 1;
        if let Some(register) = registers.get_mut((hash >> (64 - INDEX_BITS)) as usize) {
            *register = rank.max(*register);
        }
    }
}

#[multiversion(targets("x86_64+avx512bw", "x86_64+avx2"))]
fn count_registers(registers: &[u8], rank: u8) -> usize {
    let mut count = 0;
    // A lane of 8 bits can count the vectors of one block.
    for block in registers.as_chunks::<64>().0.chunks(128) {
        let mut sums = [0_u8; 64];
        for vector in block {
            for (sum, &register) in sums.iter_mut().zip(vector) {
                *sum += u8::from(register == rank);
            }
        }
        count += sums.iter().map(|&sum| u32::from(sum)).sum::<u32>() as usize;
    }
    count
}

/// A list of distinct hashes, with a table for finding them.
#[derive(Clone, Debug, Default)]
struct HashSlots {
    /// At most [`MAX_EXACT_COUNT`] between two insertions.
    hashes: Vec<u64>,
    /// Linear probing by the high bits of a hash. A slot has an index of `hashes` or [`EMPTY_SLOT`]. The table is built by the
    /// first insertion, which a received or a cached set may never get.
    slots: Box<[u16]>,
}

impl HashSlots {
    /// Keeps at most a quarter of the slots occupied after `added_count` insertions, so that few hashes collide.
    fn reserve_slots(&mut self, added_count: usize) {
        let slot_count = 4 * (self.hashes.len() + added_count).min(MAX_EXACT_COUNT);
        if slot_count > self.slots.len() {
            self.slots = vec![EMPTY_SLOT; slot_count.next_power_of_two()].into();
            let mask = self.slots.len() - 1;
            for (index, hash) in (0..).zip(&self.hashes) {
                let mut position = (hash >> 48) as usize & mask;
                while self.slots[position] != EMPTY_SLOT {
                    position = (position + 1) & mask;
                }
                self.slots[position] = index;
            }
        }
    }

    /// `new_hashes` is not empty, and has at most [`INSERTED_BLOCK_LENGTH`].
    fn insert_hashes(&mut self, new_hashes: &[u64]) {
        self.reserve_slots(new_hashes.len());
        let (mut count, mask) = (self.hashes.len(), self.slots.len() - 1);
        self.hashes.resize(count + new_hashes.len(), 0);
        let (hashes, slots) = (&mut self.hashes[..], &mut self.slots[..=mask]);
        for &hash in new_hashes {
            // An empty slot then finds the hash itself, so the only branch is on a collision.
            hashes[count] = hash;
            let mut position = (hash >> 48) as usize & mask;
            let index = loop {
                let index = usize::from(slots[position]).min(count);
                if hashes[index] == hash {
                    break index;
                }
                position = (position + 1) & mask;
            };
            slots[position] = index as u16;
            count += usize::from(index == count);
        }
        self.hashes.truncate(count);
    }
}

/// The union of a set and a list.
#[derive(Clone, Debug, Default)]
pub(crate) struct HashList {
    set: HashSlots,
    pending_hashes: Vec<u64>,
    /// Over half of the last inserted hashes were in `set` already, so further ones are not listed.
    has_repeats: bool,
}

impl HashList {
    fn get_pending_limit(&self) -> usize {
        let limit = PENDING_HASHES_PER_MEMBER * self.set.hashes.len();
        if self.has_repeats { MIN_PENDING_LIMIT } else { limit.clamp(MIN_PENDING_LIMIT, MAX_PENDING_LIMIT) }
    }

    fn build_registers(&self, new_hashes: &[u64]) -> Vec<u8> {
        let mut registers = vec![0; REGISTER_COUNT];
        for hashes in [&self.set.hashes, &self.pending_hashes, new_hashes] {
            update_registers(&mut registers, hashes);
        }
        registers
    }

    /// Inserts hashes into the set until the others can be listed, or with `inserts_all` until none is left. Returns
    /// registers of all hashes once over [`MAX_EXACT_COUNT`] are known to be distinct.
    fn add_hashes(&mut self, new_hashes: &[u64], inserts_all: bool) -> Option<Vec<u8>> {
        let can_list = |list: &Self, count| count <= if inserts_all { 0 } else { list.get_pending_limit() };
        let count = self.pending_hashes.len() + new_hashes.len();
        if can_list(self, count) {
            self.pending_hashes.extend_from_slice(new_hashes);
            return None;
        }
        if count > MAX_EXACT_COUNT && !self.has_repeats {
            let registers = self.build_registers(new_hashes);
            if REGISTER_COUNT - count_registers(&registers, 0) > MAX_EXACT_COUNT {
                return Some(registers);
            }
        }
        self.pending_hashes.extend_from_slice(new_hashes);
        if inserts_all && count > 0 {
            self.set.reserve_slots(count);
        }
        while !can_list(self, self.pending_hashes.len()) {
            let min_length = if inserts_all { INSERTED_BLOCK_LENGTH } else { MIN_PENDING_LIMIT };
            let block_length = self.set.hashes.len().clamp(min_length, INSERTED_BLOCK_LENGTH);
            let start = self.pending_hashes.len().saturating_sub(block_length);
            let (block, old_count) = (&self.pending_hashes[start..], self.set.hashes.len());
            self.set.insert_hashes(block);
            self.has_repeats = 2 * (self.set.hashes.len() - old_count) < block.len();
            self.pending_hashes.truncate(start);
            if self.set.hashes.len() > MAX_EXACT_COUNT {
                return Some(self.build_registers(&[]));
            }
        }
        self.pending_hashes.shrink_to(2 * self.get_pending_limit());
        None
    }
}

impl DistinctSketch {
    pub fn add_hashes(&mut self, new_hashes: &[u64]) {
        match self {
            Self::Registers(registers) => update_registers(registers, new_hashes),
            Self::Hashes(list) => {
                if let Some(registers) = list.add_hashes(new_hashes, false) {
                    *self = Self::Registers(registers);
                }
            }
        }
    }

    /// An equal sketch that takes less memory, and is quicker to merge into another.
    pub fn into_compact(self) -> Self {
        let Self::Hashes(mut list) = self else { return self };
        list.set.slots = Box::default();
        list.set.hashes.shrink_to_fit();
        list.pending_hashes.shrink_to_fit();
        Self::Hashes(list)
    }

    pub fn merge(&mut self, other: &Self) {
        match (&mut *self, other) {
            (_, Self::Hashes(others)) => {
                self.add_hashes(&others.set.hashes);
                self.add_hashes(&others.pending_hashes);
            }
            (Self::Registers(registers), Self::Registers(others)) => {
                registers
                    .iter_mut()
                    .zip(others)
                    .for_each(|(register, other)| *register = *other.max(register));
            }
            (Self::Hashes(_), Self::Registers(_)) => {
                let own = std::mem::replace(self, other.clone());
                self.merge(&own);
            }
        }
    }

    pub fn estimate_count(&self) -> u64 {
        match self {
            Self::Registers(registers) => estimate_from_registers(registers),
            Self::Hashes(list) if list.pending_hashes.is_empty() => list.set.hashes.len() as u64,
            Self::Hashes(list) => {
                let mut list = list.clone();
                let registers = list.add_hashes(&[], true);
                registers
                    .map_or(list.set.hashes.len() as u64, |registers| estimate_from_registers(&registers))
            }
        }
    }

    pub fn get_heap_size(&self) -> usize {
        match self {
            Self::Hashes(list) => {
                (list.set.hashes.capacity() + list.pending_hashes.capacity()) * size_of::<u64>()
                    + size_of_val(&list.set.slots[..])
            }
            Self::Registers(registers) => registers.capacity(),
        }
    }
}

/// Uses Otmar Ertl's improved estimator, which needs no bias tables. Its term for saturated registers is left out, since
/// that takes about 2^50 values.
fn estimate_from_registers(registers: &[u8]) -> u64 {
    let register_count = REGISTER_COUNT as f64;
    let mut power = count_registers(registers, 0) as f64 / register_count;
    let mut sigma = power;
    for exponent in 0..32 {
        power *= power;
        sigma += power * f64::from(1_u32 << exponent);
    }
    let ranks = 1..=registers.iter().fold(0, |max_rank: u8, &rank| max_rank.max(rank));
    let sum = ranks.rev().fold(0.0, |sum, rank| (sum + count_registers(registers, rank) as f64) / 2.0);
    let denominator = 2.0 * std::f64::consts::LN_2 * (sum + register_count * sigma);
    (register_count * register_count / denominator).round() as u64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Value;

    #[test]
    fn estimate_is_close_and_independent_of_the_split() {
        for count in [0, 3_000, 3_001, 20_000, 50_000, 500_000] {
            let hashes: Vec<u64> = (0..count).map(|number| Value::Integer(number).compute_hash()).collect();
            let (mut whole, mut merged) = (DistinctSketch::default(), DistinctSketch::default());
            whole.add_hashes(&hashes);
            for block in hashes.chunks(2_500).chain(hashes.rchunks(7_000)) {
                let mut part = DistinctSketch::default();
                part.add_hashes(block);
                merged.merge(&part.into_compact());
            }
            assert_eq!(whole.estimate_count(), merged.estimate_count());
            let tolerance = if count <= 3_000 { 0 } else { count as u64 / 40 };
            assert!(whole.estimate_count().abs_diff(count as u64) <= tolerance, "count {count}");
        }
    }

    #[test]
    fn encoding_is_short_and_keeps_every_register() {
        let mut random = fastrand::Rng::with_seed(1);
        for (count, max_bytes) in
            [(0, 4), (1_000, 8_004), (3_100, 3_000), (50_000, 8_500), (3_000_000, 14_000)]
        {
            let mut hashes = Vec::from_iter((0..count).map(|_| random.u64(..)));
            // The highest rank, in the first and the last register.
            hashes.iter_mut().zip([1 << 50, u64::MAX << 50]).for_each(|(hash, extreme)| *hash = extreme);
            let mut sketch = DistinctSketch::default();
            [&hashes, &hashes].into_iter().for_each(|hashes| sketch.add_hashes(hashes));
            let mut bytes = postcard::to_allocvec(&sketch).unwrap();
            assert!(bytes.len() <= max_bytes, "{count} hashes take {} bytes", bytes.len());
            let decoded: DistinctSketch = postcard::from_bytes(&bytes).unwrap();
            assert_eq!(decoded.estimate_count(), sketch.estimate_count());
            if let DistinctSketch::Registers(registers) = decoded {
                assert!(registers == HashList::default().build_registers(&hashes), "{count} hashes");
                let middle = bytes.len() / 2;
                bytes[middle] ^= 1;
                assert!(postcard::from_bytes::<DistinctSketch>(&bytes).is_err());
            }
        }
    }

    #[test]
    fn repeated_hashes_count_once_and_take_bounded_memory() {
        let mut random = fastrand::Rng::with_seed(1);
        for value_count in [1, 40, 100, 700, 2_990, 3_000, 3_010, 5_000].repeat(6) {
            let (mut merged, mut distinct_hashes) =
                (DistinctSketch::default(), std::collections::BTreeSet::new());
            for _ in 0..random.usize(1..30) {
                let mut part = DistinctSketch::default();
                for _ in 0..random.usize(..5) {
                    let length = random.usize(..10_000) >> random.u32(..10);
                    let values = (0..length).map(|_| Value::Integer(random.i64(0..value_count)));
                    let hashes = Vec::from_iter(values.map(|value| value.compute_hash()));
                    part.add_hashes(&hashes);
                    distinct_hashes.extend(hashes);
                }
                if random.bool() {
                    part = postcard::from_bytes(&postcard::to_allocvec(&part).unwrap()).unwrap();
                }
                if random.bool() {
                    std::mem::swap(&mut merged, &mut part);
                }
                merged.merge(&part);
                assert!(
                    merged.get_heap_size() <= 4_096 + 320 * distinct_hashes.len(),
                    "{value_count} values"
                );
            }
            let hashes = Vec::from_iter(distinct_hashes);
            let expected = match hashes.len() {
                count @ ..=MAX_EXACT_COUNT => count as u64,
                _ => estimate_from_registers(&HashList::default().build_registers(&hashes)),
            };
            assert_eq!(merged.estimate_count(), expected, "{value_count} values");
        }
    }
}
