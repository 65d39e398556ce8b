//! The memory that connections keep outside statements: cursors, portals and prepared statements, and
//! the messages and results that are on their way.
//!
//! Together they may keep no more than the node has left, like one statement. A result that is being
//! sent may be too late to fail, so it is the next request that is refused.

use std::cell::Cell;
use std::rc::Rc;

use shardline_fiber::Tally;
use shardline_value::{Result, SqlError, SqlState, Value};

/// What they may share on a node that is full of rows.
const SHARED_BYTES: usize = 16 << 20;
/// What each may keep until those parts alone have used up their share, since drivers cannot work
/// without it. So a few greedy connections cannot take it from the others.
const OWN_BYTES: usize = 1 << 20;
/// Never refused, so that payments go on whatever other clients keep.
pub const SLIGHT_BYTES: usize = 16 << 10;
/// The most prepared statements, portals or savepoints that one connection may have.
const NAMES_MAX: usize = 50_000;

shardline_fiber::tally! {
    static TOTAL;
    /// The same, with no holder counted for more than [`OWN_BYTES`].
    static OWN_TOTAL;
}

thread_local! {
    /// How far that may grow, whatever the greedy hold.
    static OWN_SHARE: Cell<usize> = const { Cell::new(usize::MAX) };
}

/// Says how much more the node's statements may take. Once that is nothing, connections can add only
/// a 64th of the limit to what they had. That is a quarter of the way to where rows are refused, since
/// they take more than they are charged, and the node looks late.
pub fn set_room_for_connections(room: usize) {
    let limit = shardline_fiber::memory_limit();
    let share = (OWN_TOTAL.with(Tally::total) + room / 2 + limit / 64).min(limit / 4);
    OWN_SHARE.set(if room > 0 { share } else { share.min(OWN_SHARE.get()) });
}

/// Notes a change in what one holder has.
#[inline]
fn recount(old: usize, new: usize) {
    #[inline(never)]
    fn change(old: usize, new: usize) {
        TOTAL.with(|it| it.change(old, new));
        OWN_TOTAL.with(|it| it.change(old.min(OWN_BYTES), new.min(OWN_BYTES)));
    }
    if old != new {
        change(old, new);
    }
}

/// One connection's part.
#[derive(Default)]
pub struct Retained(Rc<Cell<usize>>);

/// Counts for as long as it lives.
pub struct Charge {
    own: Rc<Cell<usize>>,
    bytes: usize,
}

impl Retained {
    pub fn charge(&self, bytes: usize) -> Rc<Charge> {
        let old = self.0.replace(self.0.get() + bytes);
        recount(old, old + bytes);
        Rc::new(Charge { own: self.0.clone(), bytes })
    }

    pub fn charge_rows(&self, rows: &[Vec<Value>]) -> Rc<Charge> {
        self.charge(size_of_rows(rows))
    }

    /// Comes before keeping something whose size the client has shown.
    pub fn check_room(&self) -> Result<()> {
        self.check_room_to_add(0)
    }

    /// For a result. Its statement's budget has allowed it, so it is what is kept already that counts.
    pub fn check_room_to_add(&self, bytes: usize) -> Result<()> {
        check_room_for(self.0.get() + bytes)
    }
}

/// Bytes that are on their way in or out, for as long as a client cares to keep them so.
#[derive(Default)]
pub struct InTransit(usize);

impl InTransit {
    #[inline]
    pub fn of(bytes: usize) -> InTransit {
        let bytes = if bytes > SLIGHT_BYTES { bytes } else { 0 };
        recount(0, bytes);
        InTransit(bytes)
    }

    #[inline]
    pub fn check_room(&self) -> Result<()> {
        if self.is_slight() { Ok(()) } else { check_room_for(self.0) }
    }

    /// Whether it is too little to be counted.
    #[inline]
    pub fn is_slight(&self) -> bool {
        self.0 == 0
    }
}

impl Drop for InTransit {
    #[inline]
    fn drop(&mut self) {
        recount(self.0, 0);
    }
}

#[inline(always)]
pub fn size_of_rows(rows: &[Vec<Value>]) -> usize {
    let mut bytes = size_of_val(rows);
    for row in rows {
        bytes += size_of_values(row);
    }
    bytes
}

#[inline(always)]
pub fn size_of_values(values: &[Value]) -> usize {
    shardline_fiber::step(values.len());
    size_of_val(values) + values.iter().map(Value::heap_size).sum::<usize>()
}

/// What the node's connections keep beyond what they may share even on a full node.
pub fn retained_excess() -> usize {
    TOTAL.with(Tally::total).saturating_sub(SHARED_BYTES)
}

#[inline(never)]
fn check_room_for(own: usize) -> Result<()> {
    let is_modest = || own <= OWN_BYTES && OWN_TOTAL.with(Tally::total) <= OWN_SHARE.get();
    if own <= SLIGHT_BYTES || is_modest() { Ok(()) } else { check_room_for_rows() }
}

pub fn check_room_for_rows() -> Result<()> {
    let total = TOTAL.with(Tally::total);
    if total <= SHARED_BYTES || shardline_fiber::headroom() >= total as isize {
        return Ok(());
    }
    Err(no_room())
}

pub fn check_room(count: usize, what: &str) -> Result<()> {
    if count < NAMES_MAX {
        return Ok(());
    }
    let message = format!("a connection cannot have more than {NAMES_MAX} {what}");
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}

pub fn no_room() -> SqlError {
    let what = "Cursors, prepared statements and unfinished messages";
    SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
        .with_detail(format!("{what} hold {} MiB.", TOTAL.with(Tally::total) >> 20))
        .with_hint("Close those that are no longer needed.")
}

impl Drop for Charge {
    fn drop(&mut self) {
        let old = self.own.replace(self.own.get() - self.bytes);
        recount(old, old - self.bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mebibytes_stop_well_short_of_where_rows_are_refused() {
        let limit = 4 << 30;
        shardline_fiber::set_memory_limit(limit);
        shardline_fiber::set_headroom(&|| 0);
        set_room_for_connections(0);
        let connect = || {
            let connection = Retained::default();
            connection.check_room_to_add(OWN_BYTES).ok().map(|()| connection.charge(OWN_BYTES))
        };
        let kept = Vec::from_iter(std::iter::from_fn(connect)).len() * OWN_BYTES;
        // Statements stop at seven eighths of the limit, and rows a sixteenth later.
        assert!(kept > SHARED_BYTES && kept < limit / 16 / 2, "{kept}");
    }
}
