//! mimalloc, behind a stack of each size's most recently freed blocks.
//!
//! A payment makes a few hundred allocations, and frees most of them within microseconds. mimalloc
//! hands out all the other free blocks of a page before it reuses one of those, so the node's thread
//! marches through megabytes, and pushes its own code and rows out of the CPU cache. Handing
//! back the block that was freed last keeps that churn within a few kilobytes.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

const STEP: usize = 16;
const LARGEST: usize = 4096;
const DEPTH: usize = 119;

/// Freed blocks of each size. They are not chained through themselves, since many have left the
/// cache, and whoever took one would wait to learn where the next is.
struct Stacks {
    /// Side by side, so that they stay in the cache.
    heights: [Cell<u8>; LARGEST / STEP],
    blocks: [Stack; LARGEST / STEP],
}

type Stack = [Cell<*mut u8>; DEPTH];

thread_local! {
    static STACKS: Cell<Option<&'static Stacks>> = const { Cell::new(None) };
}

pub struct Allocator;

/// Gives the calling thread stacks. It must live as long as the process, or their blocks are lost.
pub fn reuse_on_this_thread() {
    let heights = [const { Cell::new(0) }; _];
    let blocks = [const { [const { Cell::new(ptr::null_mut()) }; DEPTH] }; _];
    STACKS.set(Some(Box::leak(Box::new(Stacks { heights, blocks }))));
}

/// Returns the calling thread's spare memory to the system.
pub fn give_back() {
    for size in (STEP..=LARGEST).step_by(STEP) {
        while let Some(block) = pop(size) {
            // SAFETY: mimalloc made the block with this layout, and nothing else has it.
            unsafe { MiMalloc.dealloc(block, block_layout(size)) };
        }
    }
    mimalloc::collect(true);
}

/// Lets any thread have the calling one's empty pages. It would otherwise keep a few for each size of block.
pub fn share_empty_pages() {
    mimalloc::collect(false);
}

/// Whether free pages are kept for a few seconds, which is faster, or returned to the system at once.
pub fn keep_free_pages(keep: bool) {
    let milliseconds = if keep { 1000 } else { 0 };
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, milliseconds);
}

/// The size of the block that serves a layout, if it is one that the stacks keep. Every thread
/// rounds alike, so any may free what another made.
fn block_size(layout: Layout) -> Option<usize> {
    (layout.size() <= LARGEST && layout.align() <= STEP)
        .then(|| layout.size().next_multiple_of(STEP))
}

fn block_layout(size: usize) -> Layout {
    // SAFETY: the alignment is a power of two, and the size is small.
    unsafe { Layout::from_size_align_unchecked(size, STEP) }
}

#[inline]
fn stack_of(size: usize) -> Option<(&'static Cell<u8>, &'static Stack)> {
    let (Stacks { heights, blocks }, index) = (STACKS.get()?, size / STEP - 1);
    heights.get(index).zip(blocks.get(index))
}

#[inline]
fn pop(size: usize) -> Option<*mut u8> {
    let (height, blocks) = stack_of(size)?;
    let top = blocks.get(usize::from(height.get()).wrapping_sub(1))?;
    height.update(|height| height - 1);
    Some(top.get())
}

/// # Safety
/// The block must have `block_layout(size)`, and be the caller's to give up.
#[inline]
unsafe fn push(block: *mut u8, size: usize) {
    if let Some((height, blocks)) = stack_of(size)
        && let Some(top) = blocks.get(usize::from(height.get()))
    {
        top.set(block);
        height.update(|height| height + 1);
    } else {
        // SAFETY: as the caller has promised.
        unsafe { MiMalloc.dealloc(block, block_layout(size)) };
    }
}

/// # Safety
/// The layout's size must not be zero.
unsafe fn fresh(layout: Layout) -> *mut u8 {
    // SAFETY: as the caller has promised.
    let block = unsafe { MiMalloc.alloc(layout) };
    crate::tuning::huge_pages::reach(block.addr(), layout.size());
    block
}

// SAFETY: every block comes from mimalloc, is at least as large and as aligned as was asked, and is
// at any time either in use or on one stack.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match block_size(layout) {
            Some(size) => pop(size).unwrap_or_else(|| unsafe { fresh(block_layout(size)) }),
            None => unsafe { fresh(layout) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match block_size(layout) {
            Some(size) => unsafe { push(block, size) },
            None => unsafe { MiMalloc.dealloc(block, layout) },
        }
    }

    /// Fresh pages are zero already, so a large block is not touched.
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(block_size(layout).map_or(layout, block_layout)) }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        unsafe {
            let new = Layout::from_size_align_unchecked(size, old.align());
            match (block_size(old), block_size(new)) {
                (None, None) => MiMalloc.realloc(block, old, size),
                (from, to) if from == to => block,
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        ptr::copy_nonoverlapping(block, moved, size.min(old.size()));
                        self.dealloc(block, old);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_block_freed_last_is_used_next_and_contents_survive_every_move() {
        reuse_on_this_thread();
        let address_for = |size| {
            let block = Vec::<u8>::with_capacity(size);
            block.as_ptr().addr()
        };
        assert_eq!(address_for(100), address_for(112));

        let mut bytes = Vec::new();
        for length in (0..2 * LARGEST).chain((0..2 * LARGEST).rev()) {
            bytes.resize(length, length as u8);
            bytes.shrink_to_fit();
            assert!(bytes.iter().zip(1_usize..).all(|(&byte, at)| byte == at as u8));
        }
        give_back();
    }
}
