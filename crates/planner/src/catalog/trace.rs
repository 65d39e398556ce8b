//! Records the reads of a schema where they happen, in its accessors.
//!
//! Work reaches an object by its name, by a dependency of another object, or in a list. The accessors
//! for names, lists and rights [note] what they give, and [`Schema::redefined_by`] follows the
//! dependencies. So a planner or a change of the schema need not say what it has relied on.

use std::cell::RefCell;
use std::collections::BTreeMap;

use shardline_fiber::FiberId;

#[cfg(doc)]
use super::Schema;
use super::{Definer, Oid};

/// By number, so that each is kept once.
type Reads = BTreeMap<u32, Definer<'static>>;

thread_local! {
    /// The traces that are open, each fiber's innermost last. A fiber may be set aside in the middle of one.
    static OPEN: RefCell<Vec<(Option<FiberId>, Reads)>> = const { RefCell::new(Vec::new()) };
}

/// Collects this fiber's reads while it lives, which must be within one poll. An outer trace does not
/// get them. So work that is cached opens one, and what it reads does not depend on who came first.
pub struct Trace(());

impl Trace {
    pub fn open() -> Trace {
        OPEN.with_borrow_mut(|all| all.push((shardline_fiber::current(), Reads::new())));
        Trace(())
    }

    pub fn finish(self) -> impl Iterator<Item = Definer<'static>> {
        OPEN.with_borrow_mut(|all| innermost(all).map(|at| std::mem::take(&mut all[at].1)))
            .unwrap_or_default()
            .into_values()
    }
}

impl Drop for Trace {
    fn drop(&mut self) {
        // A thread may drop its tasks as it ends.
        _ = OPEN.try_with(|all| {
            let mut all = all.borrow_mut();
            innermost(&all).map(|at| all.remove(at))
        });
    }
}

fn innermost(all: &[(Option<FiberId>, Reads)]) -> Option<usize> {
    all.iter().rposition(|it| it.0 == shardline_fiber::current())
}

/// Adds a read to the innermost trace, if there is one.
pub fn note(read: Definer<'static>) {
    OPEN.with_borrow_mut(|all| innermost(all).map(|at| all[at].1.insert(read.number(), read)));
}

/// Passes on an object that a name has led to.
pub fn found(id: Oid) -> Oid {
    note(Definer::Object(id));
    id
}
