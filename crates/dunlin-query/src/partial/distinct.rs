//! Distinct counts: a set of hashes while it is small, then HyperLogLog registers.
//!
//! Invariant: the state is a function of the set of hashes, not of the order of additions and merges.

use hashbrown::HashTable;
use serde::{Deserialize, Serialize};

/// Elasticsearch's default `precision_threshold`.
const MAX_EXACT_COUNT: usize = 3_000;
/// The standard error is `1.04 / sqrt(2^14)`, or 0.8%.
const INDEX_BITS: u32 = 14;
const REGISTER_COUNT: usize = 1 << INDEX_BITS;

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

fn update_registers(registers: &mut [u8], hashes: &[u64]) {
    for &hash in hashes {
        let rank = (hash | 1 << (64 - INDEX_BITS)).trailing_zeros() as u8 + 1;
        if let Some(register) = registers.get_mut((hash >> (64 - INDEX_BITS)) as usize) {
            *register = rank.max(*register);
        }
    }
}

/// Builds a [`DistinctSketch`] from hashes that mostly repeat, and sorts them only once.
pub(crate) enum DistinctCollector {
    Hashes(HashTable<u64>),
    Registers(Vec<u8>),
}

impl Default for DistinctCollector {
    fn default() -> Self {
        Self::Hashes(HashTable::new())
    }
}

impl DistinctCollector {
    pub fn add_hashes(&mut self, new_hashes: &[u64]) {
        let hashes = match self {
            Self::Registers(registers) => return update_registers(registers, new_hashes),
            Self::Hashes(hashes) => hashes,
        };
        if hashes.is_empty() {
            hashes.reserve(new_hashes.len().min(MAX_EXACT_COUNT), |&hash| hash);
        }
        for (index, &hash) in new_hashes.iter().enumerate() {
            if hashes.find(hash, |&other| other == hash).is_some() {
                continue;
            }
            if hashes.len() == MAX_EXACT_COUNT {
                let mut registers = vec![0; REGISTER_COUNT];
                hashes.iter().for_each(|&hash| update_registers(&mut registers, &[hash]));
                update_registers(&mut registers, &new_hashes[index..]);
                return *self = Self::Registers(registers);
            }
            hashes.insert_unique(hash, hash, |&hash| hash);
        }
    }

    pub fn get_heap_size(&self) -> usize {
        match self {
            Self::Hashes(hashes) => hashes.allocation_size(),
            Self::Registers(registers) => registers.capacity(),
        }
    }

    pub fn into_sketch(self) -> DistinctSketch {
        match self {
            Self::Hashes(hashes) => {
                let mut hashes: Vec<_> = hashes.into_iter().collect();
                hashes.sort_unstable();
                DistinctSketch::Hashes(hashes)
            }
            Self::Registers(registers) => DistinctSketch::Registers(registers),
        }
    }
}

impl DistinctSketch {
    pub fn add_hashes(&mut self, new_hashes: &[u64]) {
        for block in new_hashes.chunks(2 * MAX_EXACT_COUNT) {
            match self {
                Self::Registers(registers) => update_registers(registers, block),
                Self::Hashes(hashes) => {
                    hashes.extend_from_slice(block);
                    // The stable sort merges the sorted runs that it finds.
                    hashes.sort();
                    hashes.dedup();
                    if hashes.len() > MAX_EXACT_COUNT {
                        let mut registers = vec![0; REGISTER_COUNT];
                        update_registers(&mut registers, hashes);
                        *self = Self::Registers(registers);
                    }
                }
            }
        }
    }

    pub fn merge(&mut self, other: &Self) {
        match (&mut *self, other) {
            (_, Self::Hashes(hashes)) => self.add_hashes(hashes),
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
