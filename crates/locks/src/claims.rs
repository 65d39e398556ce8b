//! Claims on the counters of a row, and how they bound a sum of several.
//!
//! The lock table bounds each counter by itself. So the room that a sum has is divided among its
//! terms: wherever each ends up within its own part, the sum is within the whole.

use serde::{Deserialize, Serialize};

/// Asks to add `delta` to a counter, provided that the sum lies in `min..=max` in whichever order
/// the row's pending claims commit or abort. With no delta and equal bounds, it pins a value.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub struct Claim {
    pub column: u16,
    pub delta: i128,
    pub min: i128,
    pub max: i128,
}

/// One counter's part in a sum.
#[derive(Clone, Copy, Debug)]
pub struct Term {
    pub column: u16,
    /// As it was read, before any delta of the claims at hand.
    pub value: i128,
    /// What one unit of it adds to the sum. Never 0.
    pub weight: i128,
    /// Whether it is expected to change. The others get no room, and can only move the safe way.
    pub is_busy: bool,
}

/// How far a sum may fall and rise from what it was read as. `None` is no limit.
#[derive(Clone, Copy, Debug)]
pub struct Slack {
    pub fall: Option<i128>,
    pub rise: Option<i128>,
}

impl Slack {
    /// For each term, a claim that adds nothing.
    pub fn divide(self, terms: &[Term]) -> impl Iterator<Item = Claim> {
        let parts = terms.iter().filter(|term| term.is_busy).count().max(1) as i128;
        terms.iter().map(move |&Term { column, value, weight, is_busy }| {
            let part = |room: i128| if is_busy { room / parts / weight.abs() } else { 0 };
            let (down, up) =
                if weight > 0 { (self.fall, self.rise) } else { (self.rise, self.fall) };
            let min = down.map_or(i128::MIN, |room| value.saturating_sub(part(room)));
            let max = up.map_or(i128::MAX, |room| value.saturating_add(part(room)));
            Claim { column, delta: 0, min, max }
        })
    }
}

impl Claim {
    /// Takes on the bounds of a claim about the same counter as it was before this one's delta.
    pub fn tighten(&mut self, before: Claim) {
        self.min = self.min.max(before.min.saturating_add(self.delta));
        self.max = self.max.min(before.max.saturating_add(self.delta));
    }
}
