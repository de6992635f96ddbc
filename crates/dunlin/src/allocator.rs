//! The global allocator: mimalloc behind a last-in, first-out cache in each thread.
//!
//! mimalloc hands out every block of a page before it reuses a freed one, so short-lived allocations cycle
//! through megabytes and miss the CPU caches. This returns the block that was freed last instead. See
//! `journal/allocator.md`. It also counts each thread's bytes, for `RequestLimits::run_step`.
//!
//! Invariant: a layout with a size class always gets a mimalloc block of that class's full size, aligned to
//! `ALIGNMENT`, so any thread may cache it for any layout of the class.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;
use std::time::Duration;

use dunlin_core::{Environment, record_allocation};
use mimalloc::MiMalloc;

const ALIGNMENT: usize = 16;
/// Classes are `ALIGNMENT` apart up to this size. Above it there are four for each power of two, as in mimalloc.
const MAX_LINEAR_SIZE: usize = 128;
const MAX_CACHED_SIZE: usize = 64 << 10;
const CLASS_COUNT: usize = find_class(MAX_CACHED_SIZE) + 1;
/// A thread caches up to this many bytes of each class, so at most 2.8 MiB.
const MAX_CLASS_BYTES: usize = 64 << 10;
const MAX_CLASS_BLOCK_COUNT: usize = 127;
const RELEASE_INTERVAL: Duration = Duration::from_secs(10);
/// Per `RELEASE_INTERVAL`.
const MAX_IDLE_CPU_TIME: Duration = Duration::from_millis(400);

/// `size` is from 1 to `MAX_CACHED_SIZE`.
#[inline(always)]
const fn find_class(size: usize) -> usize {
    if size <= MAX_LINEAR_SIZE {
        return (size - 1) / ALIGNMENT;
    }
    let exponent = (size - 1).ilog2();
    (exponent - MAX_LINEAR_SIZE.ilog2()) as usize * 4
        + ((size - 1) >> (exponent - 2))
        + MAX_LINEAR_SIZE / ALIGNMENT
        - 4
}

const CLASS_SIZES: [usize; CLASS_COUNT] = {
    let (mut sizes, mut size) = ([0; CLASS_COUNT], ALIGNMENT);
    while size <= MAX_CACHED_SIZE {
        sizes[find_class(size)] = size;
        size += ALIGNMENT;
    }
    sizes
};

#[inline(always)]
fn classify_layout(layout: Layout) -> Option<usize> {
    (layout.size().wrapping_sub(1) < MAX_CACHED_SIZE && layout.align() <= ALIGNMENT)
        .then(|| find_class(layout.size()))
}

#[inline(always)]
fn get_class_layout(class: usize) -> Layout {
    // SAFETY: the alignment is a power of two, and the size is small.
    unsafe { Layout::from_size_align_unchecked(CLASS_SIZES[class], ALIGNMENT) }
}

/// A stack of freed blocks. It is not linked through them, since reading a block may be a cache miss.
struct BlockStack {
    length: Cell<usize>,
    blocks: [Cell<*mut u8>; MAX_CLASS_BLOCK_COUNT],
}

struct ThreadCache([BlockStack; CLASS_COUNT]);

impl ThreadCache {
    #[inline(always)]
    fn pop_block(&self, class: usize) -> Option<*mut u8> {
        let stack = &self.0[class];
        let index = stack.length.get().wrapping_sub(1);
        let block = stack.blocks.get(index)?.get();
        stack.length.set(index);
        Some(block)
    }

    /// Returns false if the cache is full. Otherwise it takes `block`, which must be an unused one of `class`.
    #[inline(always)]
    unsafe fn push_block(&self, class: usize, block: *mut u8) -> bool {
        let stack = &self.0[class];
        let index = stack.length.get();
        let Some(slot) =
            stack.blocks.get(index).filter(|_| (index + 1) * CLASS_SIZES[class] <= MAX_CLASS_BYTES)
        else {
            return false;
        };
        slot.set(block);
        stack.length.set(index + 1);
        true
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        self.free_blocks();
    }
}

impl ThreadCache {
    fn free_blocks(&self) {
        for class in 0..CLASS_COUNT {
            while let Some(block) = self.pop_block(class) {
                // SAFETY: by the module's invariant, mimalloc allocated the block with this layout.
                unsafe { MiMalloc.dealloc(block, get_class_layout(class)) };
            }
        }
    }
}

thread_local! {
    // The standard library registers this destructor through the system allocator, so it cannot recurse.
    static CACHE: ThreadCache = const {
        ThreadCache([const { BlockStack { length: Cell::new(0), blocks: [const { Cell::new(null_mut()) }; _] } }; _])
    };
}

/// Returns the calling thread's cached blocks, and every free page, to the operating system.
pub fn release_free_memory() {
    let _ = CACHE.try_with(ThreadCache::free_blocks);
    mimalloc::collect(true);
}

/// Keeps free pages resident for longer than a commit interval. An indexer frees its buffers at each commit, and would
/// otherwise fault the same pages in again.
pub fn lengthen_purge_delay() {
    // In milliseconds. mimalloc multiplies it by 4 for whole pages.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 4_000);
}

/// mimalloc releases free pages only in the course of later allocations, so a process that has become idle would
/// keep them. Never returns.
pub async fn release_memory_when_idle(environment: Environment) {
    loop {
        let start_cpu_time = environment.get_cpu_time();
        environment.sleep(RELEASE_INTERVAL).await;
        if environment.get_cpu_time().saturating_sub(start_cpu_time) <= MAX_IDLE_CPU_TIME {
            // Each thread has pages of its own. These tasks reach most threads within a few rounds.
            (0..2 * environment.get_core_count())
                .for_each(|_| environment.spawn_task(async { release_free_memory() }));
        }
    }
}

pub struct CachingAllocator;

// SAFETY: every block comes from mimalloc, is at least as large and as aligned as its layout, and is either
// in one thread's cache or with one caller.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        record_allocation(layout.size(), 0);
        let Some(class) = classify_layout(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        let cached = CACHE.try_with(|cache| cache.pop_block(class)).ok().flatten();
        cached.unwrap_or_else(|| unsafe { MiMalloc.alloc(get_class_layout(class)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        record_allocation(0, layout.size());
        let Some(class) = classify_layout(layout) else { return unsafe { MiMalloc.dealloc(block, layout) } };
        if CACHE.try_with(|cache| unsafe { cache.push_block(class, block) }) != Ok(true) {
            unsafe { MiMalloc.dealloc(block, get_class_layout(class)) };
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if classify_layout(layout).is_none() {
            record_allocation(layout.size(), 0);
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` is valid for this alignment.
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        match (classify_layout(layout), classify_layout(new_layout)) {
            (None, None) => {
                record_allocation(new_size, layout.size());
                unsafe { MiMalloc.realloc(block, layout, new_size) }
            }
            (class, new_class) if class == new_class => {
                record_allocation(new_size, layout.size());
                block
            }
            _ => unsafe {
                let new_block = self.alloc(new_layout);
                if !new_block.is_null() {
                    new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                    self.dealloc(block, layout);
                }
                new_block
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_size_fits_its_class_within_a_quarter() {
        for size in 1..=MAX_CACHED_SIZE {
            let class_size = CLASS_SIZES[find_class(size)];
            assert!(
                (size..(size + ALIGNMENT).max(size * 5 / 4 + 1)).contains(&class_size),
                "{size}: {class_size}"
            );
        }
    }

    /// The test binary uses this allocator.
    #[test]
    fn buffers_keep_their_content_across_resizes_and_threads() {
        let mut buffers: Vec<Vec<u8>> = vec![Vec::new(); 64];
        for seed in 0..8 {
            let resize_buffers = move || {
                let mut random = fastrand::Rng::with_seed(seed);
                for _ in 0..4_000 {
                    let (index, length) =
                        (random.usize(..buffers.len()), random.usize(..200_000) >> random.u32(..16));
                    assert!(buffers[index].iter().all(|&byte| byte == index as u8));
                    buffers[index].resize(length, index as u8);
                    buffers[index].shrink_to_fit();
                    assert!(std::hint::black_box(vec![0_u8; length]).iter().all(|&byte| byte == 0));
                }
                buffers
            };
            buffers = std::thread::spawn(resize_buffers).join().unwrap();
        }
    }
}
