//! The allocator's part: it only counts, since an allocator may neither fail nor unwind.
#![expect(unsafe_code, reason = "an allocator is an unsafe trait")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

/// Allocating is work too, so a statement that grows fast reaches its next checkpoint soon.
const BYTES_PER_STEP: usize = 16;

thread_local! {
    static NET_BYTES: Cell<isize> = const { Cell::new(0) };
}

/// What this thread has allocated, less what it has freed. Only differences mean anything.
#[inline]
pub fn net_bytes() -> isize {
    NET_BYTES.get()
}

#[inline]
pub fn allocated(bytes: usize) {
    NET_BYTES.set(NET_BYTES.get().wrapping_add_unsigned(bytes));
    crate::count(bytes / BYTES_PER_STEP);
}

#[inline]
pub fn freed(bytes: usize) {
    NET_BYTES.set(NET_BYTES.get().wrapping_sub_unsigned(bytes));
}

/// Wraps the global allocator. Without it, budgets do not count memory.
pub struct Metered<A>(pub A);

// SAFETY: every call is passed on unchanged, and counting neither allocates nor panics.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Metered<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        allocated(layout.size());
        unsafe { self.0.alloc(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        freed(layout.size());
        unsafe { self.0.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        allocated(layout.size());
        unsafe { self.0.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        freed(old.size());
        allocated(size);
        unsafe { self.0.realloc(block, old, size) }
    }
}
