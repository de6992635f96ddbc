//! Moves a busy searcher's heap to huge pages, which halve the cost of a cache miss. See `journal/allocator.md`.
//!
//! Invariant: only ranges that are nearly all resident are moved, so resident memory grows by at most a seventh.
//! Outside a pass, huge pages stay disabled as the allocator set them, so no page fault allocates one.

use std::ops::Range;
use std::time::Duration;

use dunlin_core::Environment;

const PAGE_BYTES: usize = 4 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const MIN_RESIDENT_PAGE_COUNT: usize = HUGE_PAGE_BYTES / PAGE_BYTES * 7 / 8;
/// The allocator's arenas are at least this large, and thread stacks are smaller.
const MIN_MAPPING_BYTES: usize = 32 << 20;
/// From Linux 6.1. An older kernel refuses it.
const MADV_COLLAPSE: libc::c_int = 25;
const PASS_INTERVAL: Duration = Duration::from_secs(5);
/// Per `PASS_INTERVAL`. A searcher that uses less would gain less than a pass costs.
const MIN_BUSY_CPU_TIME: Duration = Duration::from_millis(250);
/// A pass ends after the CPU time of its interval divided by this.
const PASS_TIME_DIVISOR: u32 = 10;

fn list_heap_mappings() -> Vec<Range<usize>> {
    let parse_line = |line: &str| {
        let [range, "rw-p", _, _, "0", ..] = line.split_whitespace().collect::<Vec<_>>()[..] else {
            return None;
        };
        let (start, end) = range.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let mappings = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    mappings.lines().filter_map(parse_line).filter(|range| range.len() >= MIN_MAPPING_BYTES).collect()
}

fn collapse_resident_ranges(has_time_left: impl Fn() -> bool) {
    let list_addresses = |range: Range<usize>| {
        (range.start.next_multiple_of(HUGE_PAGE_BYTES)..=range.end - HUGE_PAGE_BYTES).step_by(HUGE_PAGE_BYTES)
    };
    let mut page_flags = [0; HUGE_PAGE_BYTES / PAGE_BYTES];
    // SAFETY: `page_flags` has a byte for each page of a range. No call changes the content of other memory, and each
    // fails on a range that is no longer mapped.
    unsafe {
        if libc::sysconf(libc::_SC_PAGESIZE) != PAGE_BYTES as libc::c_long {
            return;
        }
        let set_disabled =
            |flag: libc::c_ulong| libc::prctl(libc::PR_SET_THP_DISABLE, flag, 0_usize, 0_usize, 0_usize);
        set_disabled(0);
        for address in
            list_heap_mappings().into_iter().flat_map(list_addresses).take_while(|_| has_time_left())
        {
            let start = std::ptr::without_provenance_mut(address);
            if libc::mincore(start, HUGE_PAGE_BYTES, page_flags.as_mut_ptr()) == 0
                && page_flags.iter().filter(|&&flags| flags & 1 != 0).count() >= MIN_RESIDENT_PAGE_COUNT
            {
                libc::madvise(start, HUGE_PAGE_BYTES, MADV_COLLAPSE);
            }
        }
        set_disabled(1);
    }
}

/// Never returns.
pub async fn collapse_pages_when_busy(environment: Environment) {
    loop {
        let start_cpu_time = environment.get_cpu_time();
        environment.sleep(PASS_INTERVAL).await;
        let cpu_time = environment.get_cpu_time().saturating_sub(start_cpu_time);
        if cpu_time >= MIN_BUSY_CPU_TIME {
            let (clock, duration) = (environment.clone(), cpu_time.min(PASS_INTERVAL) / PASS_TIME_DIVISOR);
            environment.run_blocking(true, move || {
                let deadline = clock.get_monotonic_time() + duration;
                collapse_resident_ranges(|| clock.get_monotonic_time() < deadline)
            });
        }
    }
}
