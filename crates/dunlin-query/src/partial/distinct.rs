//! Distinct counts: a set of hashes while it is small, then HyperLogLog registers.
//!
//! Hashes that rarely repeat are only listed, since most such lists end in registers, which need no set.
//!
//! Invariant: the estimate is a function of the set of hashes, not of the order of additions and merges.

use multiversion::multiversion;
use serde::{Deserialize, Serialize};

/// Elasticsearch's default `precision_threshold`.
const MAX_EXACT_COUNT: usize = 3_000;
/// The standard error is `1.04 / sqrt(2^14)`, or 0.8%.
const INDEX_BITS: u32 = 14;
const REGISTER_COUNT: usize = 1 << INDEX_BITS;
/// A set exceeds [`MAX_EXACT_COUNT`] by at most this many hashes before it becomes registers.
const INSERTED_BLOCK_LENGTH: usize = 1_024;
/// While most hashes are new, a sketch lists up to this many for each one of its set.
const PENDING_HASHES_PER_MEMBER: usize = 16;
const MIN_PENDING_LIMIT: usize = 64;
/// This many mostly distinct hashes prove that registers are needed.
const MAX_PENDING_LIMIT: usize = 8_192;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DistinctSketch {
    Hashes(HashList),
    Registers(Vec<u8>),
}

impl Default for DistinctSketch {
    fn default() -> Self {
        Self::Hashes(HashList::default())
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

/// A set with linear probing by the high bits of a hash. 0 marks an empty slot.
#[derive(Clone, Debug, Default)]
struct HashSlots {
    /// Probing does not wrap around, but appends slots.
    slots: Vec<u64>,
    /// The number of slots at which probing can start.
    start_count: u32,
    count: u32,
}

impl HashSlots {
    /// Keeps at most half of the slots occupied after `added_count` insertions.
    fn reserve_slots(&mut self, added_count: usize) {
        let count = (self.count as usize + added_count).min(MAX_EXACT_COUNT);
        if 2 * count > self.start_count as usize {
            let start_count = (2 * count).max(4 * self.count as usize).min(3 * MAX_EXACT_COUNT);
            let mut slots = Vec::with_capacity(start_count + start_count / 64 + 2);
            slots.resize(start_count, 0);
            let old = std::mem::replace(self, Self { slots, start_count: start_count as u32, count: 0 });
            self.insert_hashes(&old.list_hashes());
        }
    }

    #[inline]
    fn insert_hashes(&mut self, hashes: &[u64]) {
        let (start_count, mut count) = (u64::from(self.start_count), self.count);
        for hash in hashes.iter().map(|&hash| hash.max(1)) {
            let start = (((hash >> 32) * start_count) >> 32) as usize;
            // One branch for both cases is predictable, whether or not hashes repeat.
            match self.slots[start..].iter_mut().find(|slot| (**slot ^ hash).min(**slot) == 0) {
                Some(slot) => count += u32::from(std::mem::replace(slot, hash) == 0),
                None => {
                    self.slots.push(hash);
                    count += 1;
                }
            }
        }
        self.count = count;
    }

    fn list_hashes(&self) -> Vec<u64> {
        let (mut hashes, mut count) = (vec![0; self.count as usize + usize::from(self.count > 0)], 0);
        for &slot in self.slots.iter().filter(|_| self.count > 0) {
            hashes[count] = slot;
            count += usize::from(slot != 0);
        }
        hashes.truncate(count);
        hashes
    }
}

/// The union of a set and a list. It is sent as one list.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<u64>", into = "Vec<u64>")]
pub(crate) struct HashList {
    set: HashSlots,
    pending_hashes: Vec<u64>,
    /// Over half of the last inserted hashes were in `set` already, so further ones are not listed.
    has_repeats: bool,
}

impl From<Vec<u64>> for HashList {
    fn from(pending_hashes: Vec<u64>) -> Self {
        Self { pending_hashes, ..Self::default() }
    }
}

impl From<HashList> for Vec<u64> {
    fn from(list: HashList) -> Self {
        match list.set.count {
            0 => list.pending_hashes,
            _ => [list.set.list_hashes(), list.pending_hashes].concat(),
        }
    }
}

impl HashList {
    fn get_pending_limit(&self) -> usize {
        let limit = PENDING_HASHES_PER_MEMBER * self.set.count as usize;
        if self.has_repeats { MIN_PENDING_LIMIT } else { limit.clamp(MIN_PENDING_LIMIT, MAX_PENDING_LIMIT) }
    }

    fn build_registers(&self, new_hashes: &[u64]) -> Vec<u8> {
        let mut registers = vec![0; REGISTER_COUNT];
        for hashes in [&self.set.list_hashes(), &self.pending_hashes, new_hashes] {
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
        while !can_list(self, self.pending_hashes.len()) {
            let block_length = (self.set.count as usize).clamp(MIN_PENDING_LIMIT, INSERTED_BLOCK_LENGTH);
            let start = self.pending_hashes.len().saturating_sub(block_length);
            let (block, old_count) = (&self.pending_hashes[start..], self.set.count);
            self.set.reserve_slots(block.len());
            self.set.insert_hashes(block);
            self.has_repeats = 2 * (self.set.count - old_count) < block.len() as u32;
            self.pending_hashes.truncate(start);
            if self.set.count as usize > MAX_EXACT_COUNT {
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
        let Self::Hashes(list) = self else { return self };
        let mut hashes = Vec::from(list);
        hashes.shrink_to_fit();
        Self::Hashes(hashes.into())
    }

    pub fn merge(&mut self, other: &Self) {
        match (&mut *self, other) {
            (_, Self::Hashes(others)) => {
                self.add_hashes(&others.set.list_hashes());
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
            Self::Hashes(list) => {
                let mut list = list.clone();
                let registers = list.add_hashes(&[], true);
                registers.map_or(list.set.count.into(), |registers| estimate_from_registers(&registers))
            }
        }
    }

    pub fn get_heap_size(&self) -> usize {
        match self {
            Self::Hashes(list) => {
                (list.set.slots.capacity() + list.pending_hashes.capacity()) * size_of::<u64>()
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
