//! Distinct counts: a set of hashes while it is small, then HyperLogLog registers.
//!
//! Invariant: the state is a function of the set of hashes, not of the order of additions and merges.

use multiversion::multiversion;
use serde::{Deserialize, Serialize};

/// Elasticsearch's default `precision_threshold`.
const MAX_EXACT_COUNT: usize = 3_000;
/// The standard error is `1.04 / sqrt(2^14)`, or 0.8%.
const INDEX_BITS: u32 = 14;
const REGISTER_COUNT: usize = 1 << INDEX_BITS;
/// A set exceeds [`MAX_EXACT_COUNT`] by at most this many hashes before it becomes registers.
const INSERTED_BLOCK_LENGTH: usize = 1_024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DistinctSketch {
    /// Sorted and distinct.
    Hashes(Vec<u64>),
    Registers(Vec<u8>),
}

impl Default for DistinctSketch {
    fn default() -> Self {
        Self::Hashes(Vec::new())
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

/// Registers of `hashes`, if that is cheaper than a set and proves that over [`MAX_EXACT_COUNT`] are distinct.
fn try_build_registers(hashes: &[u64]) -> Option<Vec<u8>> {
    let registers = (hashes.len() > MAX_EXACT_COUNT).then(|| build_registers(hashes))?;
    let count_used = |block: &[u8]| usize::from(block.iter().map(|&rank| u8::from(rank > 0)).sum::<u8>());
    (registers.chunks(128).map(count_used).sum::<usize>() > MAX_EXACT_COUNT).then_some(registers)
}

fn build_registers(hashes: &[u64]) -> Vec<u8> {
    let mut registers = vec![0; REGISTER_COUNT];
    update_registers(&mut registers, hashes);
    registers
}

/// A set with linear probing by the high bits of a hash, so its slots are nearly sorted. 0 marks an empty slot.
#[derive(Default)]
pub(crate) struct HashSlots {
    /// Probing does not wrap around, but appends slots.
    slots: Vec<u64>,
    /// The number of slots at which probing can start.
    start_count: usize,
    count: usize,
}

impl HashSlots {
    /// Keeps at most two thirds of the slots occupied after `added_count` insertions.
    fn reserve_slots(&mut self, added_count: usize) {
        let count = (self.count + added_count).min(MAX_EXACT_COUNT);
        if 3 * count > 2 * self.start_count {
            let start_count = (2 * count).max(3 * self.count).min(2 * MAX_EXACT_COUNT);
            let mut slots = Vec::with_capacity(start_count + start_count / 64 + 2);
            slots.resize(start_count, 0);
            let old = std::mem::replace(self, Self { slots, start_count, count: 0 });
            self.insert_hashes(&old.into_hashes());
        }
    }

    #[inline]
    fn insert_hashes(&mut self, hashes: &[u64]) {
        let (start_count, mut count) = (self.start_count as u64, self.count);
        for hash in hashes.iter().map(|&hash| hash.max(1)) {
            let start = (((hash >> 32) * start_count) >> 32) as usize;
            // One branch for both cases is predictable, whether or not hashes repeat.
            match self.slots[start..].iter_mut().find(|slot| (**slot ^ hash).min(**slot) == 0) {
                Some(slot) => count += usize::from(std::mem::replace(slot, hash) == 0),
                None => {
                    self.slots.push(hash);
                    count += 1;
                }
            }
        }
        self.count = count;
    }

    /// In the order of their slots.
    fn into_hashes(mut self) -> Vec<u64> {
        let (slots, mut count) = (&mut self.slots[..], 0);
        for index in 0..slots.len() {
            slots[count] = slots[index];
            count += usize::from(slots[index] != 0);
        }
        slots[..count].to_vec()
    }

    fn into_sorted_hashes(self) -> Vec<u64> {
        let mut hashes = self.into_hashes();
        // An insertion sort: a hash is out of order only within its cluster of slots.
        for mut index in 1..hashes.len() {
            while index > 0 && hashes[index - 1] > hashes[index] {
                hashes.swap(index - 1, index);
                index -= 1;
            }
        }
        hashes
    }
}

/// Builds a [`DistinctSketch`] from hashes that mostly repeat, and sorts them only once.
pub(crate) enum DistinctCollector {
    Hashes(HashSlots),
    Registers(Vec<u8>),
}

impl Default for DistinctCollector {
    fn default() -> Self {
        Self::Hashes(HashSlots::default())
    }
}

impl DistinctCollector {
    pub fn add_hashes(&mut self, new_hashes: &[u64]) {
        let set = match self {
            Self::Registers(registers) => return update_registers(registers, new_hashes),
            Self::Hashes(set) => set,
        };
        let mut registers = try_build_registers(new_hashes);
        let mut blocks = new_hashes.chunks(INSERTED_BLOCK_LENGTH);
        while registers.is_none() {
            let Some(block) = blocks.next() else { return };
            set.reserve_slots(block.len());
            set.insert_hashes(block);
            registers = (set.count > MAX_EXACT_COUNT).then(|| build_registers(new_hashes));
        }
        if let Some(mut registers) = registers {
            update_registers(&mut registers, &std::mem::take(set).into_hashes());
            *self = Self::Registers(registers);
        }
    }

    pub fn get_heap_size(&self) -> usize {
        match self {
            Self::Hashes(set) => set.slots.capacity() * size_of::<u64>(),
            Self::Registers(registers) => registers.capacity(),
        }
    }

    pub fn into_sketch(self) -> DistinctSketch {
        match self {
            Self::Hashes(set) => DistinctSketch::Hashes(set.into_sorted_hashes()),
            Self::Registers(registers) => DistinctSketch::Registers(registers),
        }
    }
}

/// The union of two ascending lists.
fn unite_hashes(left: &[u64], right: &[u64]) -> Vec<u64> {
    let (mut union, mut left_index, mut right_index) = (Vec::with_capacity(left.len() + right.len()), 0, 0);
    while let (Some(&own), Some(&other)) = (left.get(left_index), right.get(right_index)) {
        union.push(own.min(other));
        left_index += usize::from(own <= other);
        right_index += usize::from(other <= own);
    }
    union.extend_from_slice(&left[left_index..]);
    union.extend_from_slice(&right[right_index..]);
    union
}

impl DistinctSketch {
    pub fn add_hashes(&mut self, new_hashes: &[u64]) {
        if let Self::Registers(registers) = self {
            return update_registers(registers, new_hashes);
        }
        let mut collector = DistinctCollector::default();
        collector.add_hashes(new_hashes);
        self.merge(&collector.into_sketch());
    }

    pub fn merge(&mut self, other: &Self) {
        match (&mut *self, other) {
            (Self::Registers(registers), Self::Hashes(others)) => update_registers(registers, others),
            (Self::Hashes(hashes), Self::Hashes(others)) if hashes == others => {}
            (Self::Hashes(hashes), Self::Hashes(others)) => {
                *hashes = unite_hashes(hashes, others);
                if hashes.len() > MAX_EXACT_COUNT {
                    *self = Self::Registers(build_registers(hashes));
                }
            }
            (Self::Registers(registers), Self::Registers(others)) => {
                registers
                    .iter_mut()
                    .zip(others)
                    .for_each(|(register, other)| *register = *other.max(register));
            }
            (Self::Hashes(hashes), Self::Registers(others)) => {
                let mut registers = others.clone();
                update_registers(&mut registers, hashes);
                *self = Self::Registers(registers);
            }
        }
    }

    /// Uses Otmar Ertl's improved estimator, which needs no bias tables. Its term for saturated registers is
    /// left out, since that takes about 2^50 values.
    pub fn estimate_count(&self) -> u64 {
        let registers = match self {
            Self::Hashes(hashes) => return hashes.len() as u64,
            Self::Registers(registers) => registers,
        };
        let mut rank_counts = [0_u32; 256];
        registers.iter().for_each(|&rank| rank_counts[usize::from(rank)] += 1);
        let register_count = REGISTER_COUNT as f64;
        let mut power = f64::from(rank_counts[0]) / register_count;
        let mut sigma = power;
        for exponent in 0..32 {
            power *= power;
            sigma += power * f64::from(1_u32 << exponent);
        }
        let sum = rank_counts[1..].iter().rev().fold(0.0, |sum, &count| (sum + f64::from(count)) / 2.0);
        let denominator = 2.0 * std::f64::consts::LN_2 * (sum + register_count * sigma);
        (register_count * register_count / denominator).round() as u64
    }

    pub fn get_heap_size(&self) -> usize {
        match self {
            Self::Hashes(hashes) => hashes.capacity() * size_of::<u64>(),
            Self::Registers(registers) => registers.capacity(),
        }
    }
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
                let mut part = DistinctCollector::default();
                part.add_hashes(block);
                merged.merge(&part.into_sketch());
            }
            assert_eq!(whole.estimate_count(), merged.estimate_count());
            let tolerance = if count <= 3_000 { 0 } else { count as u64 / 40 };
            assert!(whole.estimate_count().abs_diff(count as u64) <= tolerance, "count {count}");
        }
    }
}
