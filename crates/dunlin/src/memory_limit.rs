//! Divides a node's memory limit between its cache and its budget for work in progress.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use dunlin_cache::ByteCache;
use dunlin_cluster::Role;
use dunlin_core::Environment;

const SEARCHER_MIB_PER_CORE: u64 = 512;
/// The default cache of a searcher without a memory limit.
const SEARCHER_CACHE_MIB_PER_CORE: u64 = 1_024;
/// With the default cache, an indexer of one or two cores then has 2 GiB.
const INDEXER_UNCACHED_MIB: u64 = 1_728;
/// An indexer's buffers grow up to this many cores. A takeover replays them, so they cannot grow without bound.
const MAX_BUFFERED_CORE_COUNT: u64 = 8;
const BUILD_MIB_PER_CORE: u64 = 324;
const UNRESERVED_MEMORY_TENANT: u64 = u64::MAX;
/// The copies of the largest bulk. A node releases its free pages before they leave less than this.
const LARGEST_WRITE_MIB: u64 = 400;
const MIN_UNCACHED_MIB: u64 = 32;
/// A searcher's cache shrinks above this part of its limit. A full cache takes up to 73%.
const MAX_RESIDENT_PERCENT: u64 = 88;
/// Each check gives the cache this fraction of the unused memory back, so a burst that recurs finds most of it free.
const RESTORATION_DIVISOR: u64 = 128;
const PRESSURE_CHECK_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug, PartialEq)]
pub struct MemoryPlan {
    pub cache_mib: u64,
    pub budget_mib: u64,
    /// For the large builds of an indexer.
    pub build_mib: u64,
}

/// Without `limit_mib`, other processes may share the machine, so the cache takes at most a quarter of its memory.
fn compute_max_searcher_cache_mib(limit_mib: Option<u64>, core_count: u64) -> u64 {
    let cache_mib = match limit_mib {
        Some(limit_mib) => limit_mib.saturating_sub(SEARCHER_MIB_PER_CORE * core_count) * 4 / 5,
        None => (SEARCHER_CACHE_MIB_PER_CORE * core_count).min(read_machine_memory_mib().unwrap_or(0) / 4),
    };
    cache_mib.max(SEARCHER_CACHE_MIB_PER_CORE)
}

/// The memory beyond its cache that an indexer needs to keep `core_count` cores busy.
fn compute_indexer_uncached_mib(core_count: u64) -> u64 {
    INDEXER_UNCACHED_MIB * core_count.clamp(2, MAX_BUFFERED_CORE_COUNT) / 2
}

fn read_machine_memory_mib() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/meminfo").ok()?;
    Some(text.split_once("MemTotal:")?.1.split_whitespace().next()?.parse::<u64>().ok()? >> 10)
}

impl MemoryPlan {
    /// Without `limit_mib`, the node is assumed to have the memory that `docs/configuration.md` recommends.
    pub fn new(role: Role, limit_mib: Option<u64>, cache_mib: Option<u64>, core_count: u64) -> Result<Self> {
        let (max_cache_mib, cache_percent, default_uncached_mib, budget_percent) = match role {
            Role::Coordinator => {
                return Ok(Self { cache_mib: 0, budget_mib: MIN_UNCACHED_MIB, build_mib: 0 });
            }
            Role::Indexer => {
                let max_uncached_mib = (read_machine_memory_mib().unwrap_or(0) / 4).max(INDEXER_UNCACHED_MIB);
                (256, 13, compute_indexer_uncached_mib(core_count).min(max_uncached_mib), 50)
            }
            Role::Searcher => (
                compute_max_searcher_cache_mib(limit_mib, core_count),
                58,
                SEARCHER_MIB_PER_CORE * core_count,
                60,
            ),
        };
        let cache_mib = cache_mib.unwrap_or(
            limit_mib.map_or(max_cache_mib, |limit| max_cache_mib.min(limit * cache_percent / 100)),
        );
        // The allocator's partly used pages add a quarter to the cache.
        let uncached_mib =
            limit_mib.map_or(default_uncached_mib, |limit| limit.saturating_sub(cache_mib * 5 / 4));
        ensure!(
            uncached_mib >= MIN_UNCACHED_MIB,
            "the memory limit of {} MiB is less than 1.25 times --memory-cache-mb {cache_mib} plus {MIN_UNCACHED_MIB} MiB",
            limit_mib.unwrap_or_default()
        );
        let build_mib = match role {
            Role::Indexer => limit_mib.map_or(BUILD_MIB_PER_CORE * core_count, |_| uncached_mib * 3 / 8),
            _ => 0,
        };
        Ok(Self { cache_mib, budget_mib: uncached_mib * budget_percent / 100, build_mib })
    }

    /// What a searcher's caches of derived data may hold without taking memory from the cache of segment bytes.
    pub fn get_derived_allowance_bytes(&self) -> u64 {
        (self.budget_mib << 20) * 5 / 16
    }

    /// The multiple of its default buffers that an indexer has both the memory and the cores for.
    pub fn get_buffer_factor(&self, core_count: u64) -> f64 {
        (2 * self.budget_mib).min(compute_indexer_uncached_mib(core_count)) as f64
            / INDEXER_UNCACHED_MIB as f64
    }
}

/// Keeps charging an indexer's budget with the resident memory that no reservation explains, as far as that would not fit beside a
/// full budget in `limit_mib`: builds, mappings, and pages that the allocator keeps. See `journal/memory-budget.md`.
pub async fn charge_unreserved_memory(environment: Environment, limit_mib: u64) {
    // An admitted write grows further when it is built.
    let usable_bytes = (limit_mib << 20) as usize / 4 * 3;
    let release_bytes =
        ((limit_mib.saturating_sub(LARGEST_WRITE_MIB) << 20) as usize).clamp(usable_bytes / 2, usable_bytes);
    let budget = environment.get_memory_budget();
    let charge = budget.create_reservation(UNRESERVED_MEMORY_TENANT);
    while let Some(resident_bytes) = memory_stats::memory_stats().map(|memory| memory.physical_mem) {
        if resident_bytes > release_bytes {
            environment.run_blocking(true, crate::allocator::release_free_memory);
        }
        let reserved_bytes = budget.get_reserved_bytes() - charge.get_byte_count();
        charge.force_resize(
            (resident_bytes + budget.get_capacity()).saturating_sub(reserved_bytes + usable_bytes),
        );
        environment
            .sleep(Duration::from_millis(if resident_bytes < usable_bytes / 4 { 1_000 } else { 50 }))
            .await;
    }
}

/// The bytes to withhold from a cache that has `cached_bytes` of `capacity`, after `withheld_bytes` so far.
fn compute_withheld_bytes(
    withheld_bytes: u64,
    (cached_bytes, capacity): (u64, u64),
    resident_bytes: u64,
    max_bytes: u64,
) -> u64 {
    match resident_bytes.saturating_sub(max_bytes) {
        0 => withheld_bytes.saturating_sub((max_bytes - resident_bytes) / RESTORATION_DIVISOR),
        // What remains lets searches go on, and would not save a process that is this far over its plan.
        excess_bytes => (capacity.saturating_sub(cached_bytes) + excess_bytes).min(capacity / 4 * 3),
    }
}

/// A searcher's budgets and its cache could together exceed `limit_mib`, and so could the pages that the allocator keeps.
/// Only the cache can be given up at once. See `journal/message-memory.md`.
pub async fn shrink_cache_near_limit(environment: Environment, cache: ByteCache, limit_mib: u64) {
    let (max_bytes, mut withheld_bytes) = ((limit_mib << 20) / 100 * MAX_RESIDENT_PERCENT, 0);
    let read_resident_bytes = || memory_stats::memory_stats().map(|memory| memory.physical_mem as u64);
    while let Some(mut resident_bytes) = read_resident_bytes() {
        if resident_bytes > max_bytes {
            environment.run_blocking(true, crate::allocator::release_free_memory);
            resident_bytes = read_resident_bytes().unwrap_or(resident_bytes);
        }
        let cached_bytes = cache.get_statistics().memory_bytes;
        let capacity = cache.get_unreserved_capacity() + withheld_bytes;
        withheld_bytes =
            compute_withheld_bytes(withheld_bytes, (cached_bytes, capacity), resident_bytes, max_bytes);
        cache.set_withheld_memory(withheld_bytes);
        let is_far_below = resident_bytes < max_bytes / 2;
        environment.sleep(PRESSURE_CHECK_INTERVAL * if is_far_below { 10 } else { 1 }).await;
    }
}

/// The lowest memory limit of this process's control group and its ancestors, in cgroup v2 or v1.
pub fn read_container_limit_mib() -> Option<u64> {
    find_cgroup_limit_mib(Path::new("/sys/fs/cgroup"), &std::fs::read_to_string("/proc/self/cgroup").ok()?)
}

/// Each line of `memberships` is `ID:CONTROLLERS:PATH`.
fn find_cgroup_limit_mib(mount_directory: &Path, memberships: &str) -> Option<u64> {
    let read_limit = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let file_name = if controllers.is_empty() { "memory.max" } else { "memory.limit_in_bytes" };
        let paths = Path::new(group)
            .ancestors()
            .map(|group| mount_directory.join(controllers).join(group).join(file_name));
        paths.filter_map(|path| std::fs::read_to_string(path).ok()?.trim().parse::<u64>().ok()).min()
    };
    // Without a limit, v2 has "max" and v1 has nearly 2^63.
    memberships.lines().filter_map(read_limit).min().filter(|bytes| *bytes < 1 << 62).map(|bytes| bytes >> 20)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_and_the_budget_fit_the_limit() {
        let create_plan =
            |limit_mib, cache_mib| MemoryPlan::new(Role::Searcher, limit_mib, cache_mib, 1).ok();
        assert_eq!(
            create_plan(None, None),
            Some(MemoryPlan { cache_mib: 1_024, budget_mib: 307, build_mib: 0 })
        );
        assert_eq!(create_plan(Some(1_792), None), create_plan(None, None));
        assert_eq!(
            create_plan(Some(1_000), None),
            Some(MemoryPlan { cache_mib: 580, budget_mib: 165, build_mib: 0 })
        );
        assert_eq!(create_plan(Some(1_000), Some(800)), None);
        for (limit_mib, core_count, expected_cache_mib) in [(32_000, 8, 18_560), (8_192, 8, 3_276)] {
            let plan = MemoryPlan::new(Role::Searcher, Some(limit_mib), None, core_count).unwrap();
            assert_eq!(plan.cache_mib, expected_cache_mib);
        }
    }

    #[test]
    fn indexer_buffers_follow_the_lesser_of_memory_and_cores() {
        for (limit_mib, core_count, expected_factor) in [
            (None, 1, 1.0),
            (None, 2, 1.0),
            (Some(2_048), 8, 1.0),
            (Some(3_776), 8, 2.0),
            (Some(64_000), 2, 1.0),
            (Some(64_000), 8, 4.0),
            (Some(64_000), 32, 4.0),
        ] {
            let plan = MemoryPlan::new(Role::Indexer, limit_mib, None, core_count).unwrap();
            assert_eq!(
                plan.get_buffer_factor(core_count),
                expected_factor,
                "{limit_mib:?} MiB, {core_count} cores"
            );
        }
    }

    #[test]
    fn cache_gives_up_the_excess_and_regains_it_slowly() {
        assert_eq!(compute_withheld_bytes(0, (9_000, 10_000), 20_500, 20_000), 1_500);
        assert_eq!(compute_withheld_bytes(1_500, (8_500, 10_000), 90_000, 20_000), 7_500);
        assert_eq!(compute_withheld_bytes(7_500, (2_500, 10_000), 7_200, 20_000), 7_400);
    }

    #[test]
    fn finds_the_lowest_limit_of_a_control_group_and_its_ancestors() {
        let directory = tempfile::tempdir().unwrap();
        for (path, limit) in [
            ("pod/memory.max", "2147483648\n"),
            ("pod/node/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "9223372036854771712\n"),
            ("memory/node/memory.limit_in_bytes", "1073741824\n"),
        ] {
            let path = directory.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, limit).unwrap();
        }
        for (memberships, expected_mib) in [
            ("0::/pod/node\n", Some(2_048)),
            ("5:cpu:/\n4:memory:/node\n", Some(1_024)),
            ("4:memory:/\n0::/\n", None),
        ] {
            assert_eq!(find_cgroup_limit_mib(directory.path(), memberships), expected_mib);
        }
    }
}
