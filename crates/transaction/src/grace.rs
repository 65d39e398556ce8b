//! How long a waiter stands still behind an elder before it gives way.
//!
//! Pure wait-die gives way at once, and throws work away at every conflict. Most locks are freed
//! within one commit's time, so waiting a little longer than that loses nothing but in a true
//! deadlock. A commit's time differs tenfold between one machine and a busy network, so it is measured.

use std::time::Duration;

const SHORTEST: Duration = Duration::from_millis(5);
/// An outage must not teach a node to sit out deadlocks.
const LONGEST: Duration = Duration::from_millis(40);

/// The running mean of how long prepared branches have held their locks on this node.
#[derive(Default)]
pub(crate) struct Grace(Duration);

impl Grace {
    pub fn learn(&mut self, held: Duration) {
        self.0 = (self.0 * 63 + held.min(LONGEST)) / 64;
    }

    pub fn span(&self) -> Duration {
        (2 * self.0).clamp(SHORTEST, LONGEST)
    }
}
