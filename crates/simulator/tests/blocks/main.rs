//! Exhaustive checks of the rules that make `BEGIN … COMMIT` and draws cheap. Each model also runs without each
//! of its rules, and must then break its promise.

mod confirmations;
mod dating;
mod draws;
mod readers;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Model};

/// Whether some state breaks the promise. If none does, every other property must hold too.
fn is_broken<M>(model: M) -> bool
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let checker = model.checker().spawn_bfs().join();
    let is_broken = checker.discovery("promise").is_some();
    if !is_broken {
        checker.assert_properties();
    }
    is_broken
}
