//! Checks the protocol of snapshot reads in every order of events, within bounds.
//!
//! Unlike the check of the epochs, this one runs none of the nodes' code. The seeds from
//! 6,000,000,000 and their mutants hold that to the same rules. They also cover what is left out
//! here: last agents, the values in rows, bulky commits, narrow cuts and the catalog.

mod model;
mod ticketed;

use model::Remote::{Nothing, Reads, Writes};
use model::{Bounds, Remote, Rule, SERIALIZABLE};
use stateright::{Checker, HasDiscoveries, Model};
use strum::VariantArray;

fn bounds(writers: &[(usize, Remote)], conflict: bool, new_terms: usize) -> Bounds {
    Bounds { writers: writers.to_vec(), conflict, new_terms, without: None }
}

fn holds_in_every_state(bounds: Bounds) {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let checker = bounds.clone().checker().threads(cores.min(4)).spawn_dfs().join();
    println!("{bounds:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn no_order_of_messages_spoils_a_snapshot() {
    for conflict in [false, true] {
        holds_in_every_state(bounds(&[(0, Writes), (1, Writes), (0, Nothing)], conflict, 0));
        holds_in_every_state(bounds(&[(0, Reads), (1, Nothing), (1, Writes)], conflict, 0));
    }
}

#[test]
fn nor_does_a_failover_or_a_move() {
    holds_in_every_state(bounds(&[(0, Writes), (1, Nothing)], false, 1));
    holds_in_every_state(bounds(&[(0, Reads), (1, Nothing)], true, 1));
}

#[test]
fn nor_do_two() {
    holds_in_every_state(bounds(&[(0, Writes)], true, 2));
}

#[test]
#[ignore = "seven million states"]
fn nor_with_more_writers() {
    holds_in_every_state(bounds(&[(0, Writes), (1, Writes)], false, 1));
    holds_in_every_state(bounds(&[(0, Writes), (1, Nothing)], true, 2));
}

/// One thread and breadth first, so that each counterexample is a shortest one.
#[test]
fn every_rule_is_needed() {
    for &rule in Rule::VARIANTS {
        let remote = if rule == Rule::ReadLocks { Reads } else { Writes };
        let bounds =
            Bounds { without: Some(rule), ..bounds(&[(0, remote), (1, Nothing)], true, 1) };
        let checker = bounds.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let path = checker.discovery(SERIALIZABLE);
        let steps = path.unwrap_or_else(|| panic!("{rule:?} is not needed")).into_actions();
        println!("without {rule:?}, after {} steps: {steps:?}", steps.len());
    }
}
