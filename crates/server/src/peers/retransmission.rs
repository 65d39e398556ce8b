//! How soon TCP sends a lost packet again.
//!
//! By default it waits 200 ms, and twice as long after each further loss. All that follows on the link
//! waits too, pings included, so two losses in a row would pass for a failed node.

#![allow(unsafe_code)]

use std::os::fd::{AsFd, AsRawFd};

use libc::{IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, c_int, socklen_t};

/// Since Linux 6.15.
const TCP_RTO_MIN_US: c_int = 45;
/// It is added to the link's RTT. Linux takes no less than two of its ticks, which may be 10 ms each.
const LEAST_TIMEOUT_MICROS: c_int = 20_000;

/// A kernel that lacks an option keeps its default.
pub fn retransmit_promptly(socket: impl AsFd) {
    let (socket, size) = (socket.as_fd().as_raw_fd(), size_of::<c_int>() as socklen_t);
    for (option, value) in [(TCP_RTO_MIN_US, LEAST_TIMEOUT_MICROS), (TCP_THIN_LINEAR_TIMEOUTS, 1)] {
        // SAFETY: the kernel only reads `size` bytes of `value`.
        unsafe { libc::setsockopt(socket, IPPROTO_TCP, option, (&raw const value).cast(), size) };
    }
}

#[cfg(test)]
pub fn timeout_of(socket: impl AsFd) -> std::time::Duration {
    let (socket, mut size) = (socket.as_fd().as_raw_fd(), size_of::<libc::tcp_info>() as socklen_t);
    // SAFETY: it is all integers, and the kernel writes `size` bytes at most.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(socket, IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut size);
        info
    };
    std::time::Duration::from_micros(info.tcpi_rto.into())
}
