//! The memory that connections keep between statements, in cursors, portals and prepared statements.
//!
//! Together they may keep no more than the node has left, like one statement. A result is charged
//! once it is there, when it may be too late to fail, so it is the next request that is refused.

use std::cell::Cell;
use std::rc::Rc;

use shardline_value::{Result, SqlError, SqlState, Value};

/// What they may share on a node that is full of rows.
const SHARED_BYTES: usize = 16 << 20;
/// What each may keep whatever the others do, since drivers cannot work without it.
const OWN_BYTES: usize = 1 << 20;

thread_local! {
    static TOTAL: Cell<usize> = const { Cell::new(0) };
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
        self.0.update(|own| own + bytes);
        TOTAL.set(TOTAL.get() + bytes);
        Rc::new(Charge { own: self.0.clone(), bytes })
    }

    pub fn charge_rows(&self, rows: &[Vec<Value>]) -> Rc<Charge> {
        let size = |row: &Vec<Value>| {
            size_of_val(&row[..]) + row.iter().map(Value::heap_size).sum::<usize>()
        };
        self.charge(size_of_val(rows) + rows.iter().map(size).sum::<usize>())
    }

    /// Comes before keeping something whose size the client has shown.
    pub fn check_room(&self) -> Result<()> {
        if self.0.get() <= OWN_BYTES { Ok(()) } else { check_room_for_rows() }
    }
}

pub fn check_room_for_rows() -> Result<()> {
    let total = TOTAL.get();
    if total <= SHARED_BYTES || shardline_fiber::headroom() >= total as isize {
        return Ok(());
    }
    Err(SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
        .with_detail(format!("Cursors and prepared statements hold {} MiB.", total >> 20))
        .with_hint("Close those that are no longer needed."))
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.own.update(|own| own - self.bytes);
        TOTAL.set(TOTAL.get() - self.bytes);
    }
}
