//! mimalloc behind a per-thread cache that reuses the most recently freed block.
//!
//! mimalloc hands out every other free block of a page before it reuses a freed one. A query streams megabytes
//! through the CPU cache, so most allocations then miss it. `journal/query-cpu.md` has the measurements.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

/// The alignment of every cached block, and the size of the smallest.
const BLOCK_ALIGNMENT: usize = 16;
const MAX_BLOCK_BYTES: usize = 32 << 10;
const CLASS_COUNT: usize = SizeClass::from_size(MAX_BLOCK_BYTES).index + 1;
/// The capacity of each free list. A thread caches at most 5 MiB in all.
const LIST_CAPACITY_BYTES: usize = 128 << 10;

/// The global allocator. Only threads that call [`enable_thread_cache`] cache blocks.
pub struct CachingAllocator;

/// Blocks of one size. There are four sizes per power of two, as in mimalloc, so rounding wastes no further memory.
#[derive(Clone, Copy, PartialEq, Eq)]
struct SizeClass {
    index: usize,
    block_bytes: usize,
}

impl SizeClass {
    /// `size` must be positive.
    #[inline]
    const fn from_size(size: usize) -> Self {
        let last_offset = size - 1;
        let step_exponent = (last_offset | (4 * BLOCK_ALIGNMENT)).ilog2() - 2;
        let step_index = last_offset >> step_exponent;
        let index = 4 * (step_exponent - BLOCK_ALIGNMENT.ilog2()) as usize + step_index;
        Self { index, block_bytes: (step_index + 1) << step_exponent }
    }

    /// Returns `None` if blocks of `layout` are not cached.
    #[inline]
    fn from_layout(layout: Layout) -> Option<Self> {
        (layout.size() <= MAX_BLOCK_BYTES && layout.align() <= BLOCK_ALIGNMENT)
            .then(|| Self::from_size(layout.size()))
    }

    #[inline]
    fn get_layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and the size is at most `MAX_BLOCK_BYTES`.
        unsafe { Layout::from_size_align_unchecked(self.block_bytes, BLOCK_ALIGNMENT) }
    }
}

/// A stack of free blocks of one class, each of which starts with the address of the next.
struct FreeList {
    head: Cell<*mut u8>,
    /// 0 while the cache is disabled.
    spare_bytes: Cell<usize>,
}

thread_local! {
    static FREE_LISTS: [FreeList; CLASS_COUNT] =
        const { [const { FreeList { head: Cell::new(null_mut()), spare_bytes: Cell::new(0) } }; CLASS_COUNT] };
}

/// Removes the most recently freed block of `class` from this thread's cache.
#[inline]
fn pop_block(class: SizeClass) -> Option<*mut u8> {
    FREE_LISTS.with(|lists| {
        let list = &lists[class.index];
        let block = Some(list.head.get()).filter(|block| !block.is_null())?;
        // SAFETY: the list owns the block, and `push_block` wrote the link.
        list.head.set(unsafe { block.cast::<*mut u8>().read() });
        list.spare_bytes.set(list.spare_bytes.get() + class.block_bytes);
        Some(block)
    })
}

/// Adds `block` to this thread's cache, or returns false if that is full.
///
/// # Safety
///
/// `block` must be an unused allocation of mimalloc with the layout of `class`.
#[inline]
unsafe fn push_block(class: SizeClass, block: *mut u8) -> bool {
    FREE_LISTS.with(|lists| {
        let list = &lists[class.index];
        let Some(spare_bytes) = list.spare_bytes.get().checked_sub(class.block_bytes) else { return false };
        list.spare_bytes.set(spare_bytes);
        // SAFETY: the block is unused, and its size and alignment suffice for a pointer.
        unsafe { block.cast::<*mut u8>().write(list.head.replace(block)) };
        true
    })
}

/// Empties this thread's cache, and sets the capacity of each list.
fn reset_thread_cache(capacity_bytes: usize) {
    for class in (1..=MAX_BLOCK_BYTES).step_by(BLOCK_ALIGNMENT).map(SizeClass::from_size) {
        while let Some(block) = pop_block(class) {
            // SAFETY: the block came from mimalloc with this layout, and no list holds it any more.
            unsafe { MiMalloc.dealloc(block, class.get_layout()) };
        }
    }
    FREE_LISTS.with(|lists| lists.iter().for_each(|list| list.spare_bytes.set(capacity_bytes)));
}

/// Starts caching the blocks that this thread frees. They leak unless it calls [`disable_thread_cache`] before it ends.
pub fn enable_thread_cache() {
    reset_thread_cache(LIST_CAPACITY_BYTES);
}

/// Returns this thread's cached blocks to mimalloc, and stops caching.
pub fn disable_thread_cache() {
    reset_thread_cache(0);
}

// SAFETY: a layout that has a class is always allocated from mimalloc with the layout of that class, on every
// thread, so any block of the class can serve it. All other layouts go to mimalloc unchanged.
// `dealloc` and `realloc` use bytes of a block beyond the requested size. They are never inlined, because with
// link-time optimization the compiler takes the requested size for that of the object in the caller.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::from_layout(layout);
        // SAFETY: both layouts have a positive size.
        let allocate = || unsafe { MiMalloc.alloc(class.map_or(layout, SizeClass::get_layout)) };
        class.and_then(pop_block).unwrap_or_else(allocate)
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::from_layout(layout);
        // SAFETY: both layouts have a positive size, and a cached block has at least `layout.size()` bytes.
        unsafe {
            match class.and_then(pop_block) {
                Some(block) => {
                    block.write_bytes(0, layout.size());
                    block
                }
                None => MiMalloc.alloc_zeroed(class.map_or(layout, SizeClass::get_layout)),
            }
        }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller passes the layout of the allocation, which determines the class.
        unsafe {
            match SizeClass::from_layout(layout) {
                Some(class) if push_block(class, block) => {}
                class => MiMalloc.dealloc(block, class.map_or(layout, SizeClass::get_layout)),
            }
        }
    }

    #[inline(never)]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` forms a valid layout, and that `block` has `layout`.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (SizeClass::from_layout(layout), SizeClass::from_layout(new_layout)) {
                (None, None) => MiMalloc.realloc(block, layout, new_size),
                (class, new_class) if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: CachingAllocator = CachingAllocator;

    fn count_cached_blocks(size: usize) -> usize {
        let mut block = FREE_LISTS.with(|lists| lists[SizeClass::from_size(size).index].head.get());
        let mut block_count = 0;
        while !block.is_null() {
            // SAFETY: every cached block starts with a link.
            (block, block_count) = (unsafe { block.cast::<*mut u8>().read() }, block_count + 1);
        }
        block_count
    }

    #[test]
    fn each_class_has_one_block_size_that_mimalloc_does_not_round() {
        let mut block_sizes = [None; CLASS_COUNT];
        for size in 1..=MAX_BLOCK_BYTES {
            let SizeClass { index, block_bytes } = SizeClass::from_size(size);
            assert_eq!(*block_sizes[index].get_or_insert(block_bytes), block_bytes);
            assert_eq!(block_bytes, mimalloc::good_size(size).max(BLOCK_ALIGNMENT), "size {size}");
        }
    }

    #[test]
    fn the_last_freed_block_is_reused_and_zeroed_on_request() {
        enable_thread_cache();
        let freed = std::hint::black_box(vec![7u8; 1000]);
        let address = freed.as_ptr().addr();
        drop(freed);
        let zeroed = std::hint::black_box(vec![0u8; 990]);
        assert_eq!(zeroed.as_ptr().addr(), address);
        assert!(zeroed.iter().all(|&byte| byte == 0));
        disable_thread_cache();
    }

    #[test]
    fn blocks_of_other_threads_are_cached_up_to_the_capacity() {
        enable_thread_cache();
        drop(std::thread::spawn(|| vec![vec![1u8; 4096]; 100]).join().unwrap());
        assert_eq!(count_cached_blocks(4096), LIST_CAPACITY_BYTES / 4096);
        disable_thread_cache();
        drop(std::hint::black_box(vec![1u8; 4096]));
        assert_eq!(count_cached_blocks(4096), 0);
    }

    #[test]
    fn resizing_keeps_the_content_and_the_alignment() {
        #[derive(Clone, Copy)]
        #[repr(align(64))]
        struct CacheLine(usize);

        enable_thread_cache();
        let (mut numbers, mut lines) = (Vec::new(), Vec::new());
        let max_length = 2 * MAX_BLOCK_BYTES / size_of::<usize>();
        for length in (1..max_length).chain((1..max_length).rev()).step_by(7) {
            numbers.extend(numbers.len()..length);
            lines.extend((lines.len()..length).map(CacheLine));
            numbers.truncate(length);
            numbers.shrink_to_fit();
            assert!(numbers.iter().copied().eq(0..length));
            assert!(lines.as_ptr().is_aligned() && lines[length - 1].0 == length - 1);
        }
        disable_thread_cache();
    }
}
