//! Searches for one order of a few transactions that respects real time, and that a model accepts.

use std::collections::{BTreeMap, HashSet};
use std::hash::Hash;

use super::{Promise, Verdict};
use crate::history::{Aside, Outcome};
use crate::models::{Script, Step};

/// `after` gives the state after a transaction, if that can come next. One in doubt may come at any
/// time after it was sent, or never.
pub fn has_order<T: Copy, State: Copy + Default + Eq + Hash>(
    all: &[(T, &Aside)],
    after: impl Fn(State, T, &Aside) -> Option<State>,
) -> bool {
    let mut tried = HashSet::new();
    let mut stack = vec![(State::default(), Vec::from_iter(0..all.len()))];
    while let Some((state, left)) = stack.pop() {
        let due = left.iter().map(|&i| all[i].1).filter(|aside| !is_in_doubt(aside));
        let Some(deadline) = due.map(|aside| aside.end).min() else { return true };
        for &next in left.iter().filter(|&&i| all[i].1.start <= deadline) {
            let (transaction, aside) = all[next];
            let Some(after) = after(state, transaction, aside) else { continue };
            let node = (after, left.iter().copied().filter(|&i| i != next).collect::<Vec<_>>());
            if !(is_in_doubt(aside) && after == state) && tried.insert(node.clone()) {
                stack.push(node);
            }
        }
    }
    false
}

pub fn is_in_doubt(aside: &Aside) -> bool {
    matches!(aside.outcome, Outcome::Unknown { .. })
}

/// Checks each group of one model. `counts` name the scripts that were done and that met an error.
pub fn check<S: Step>(
    scripts: Vec<(Script<S>, &Aside)>,
    counts: [&'static str; 2],
    verdict: &mut Verdict,
) {
    let mut groups: BTreeMap<i64, Vec<_>> = BTreeMap::new();
    for (script, aside) in scripts {
        if aside.refusal().is_none_or(|code| S::ERRORS.contains(&code)) {
            verdict.count(counts[usize::from(aside.refusal().is_some())]);
            groups.entry(script.group).or_default().push((script, aside));
        }
    }
    for (group, mut scripts) in groups {
        scripts.sort_by_key(|(_, aside)| aside.start);
        let after =
            |state, script: Script<S>, aside: &Aside| match (script.run(state), aside.refusal()) {
                (Ok((after, answer)), None) => {
                    (answer == aside.answer || is_in_doubt(aside)).then_some(after)
                }
                (Err(codes), Some(code)) => codes.contains(&code).then_some(state),
                (Ok(_), Some(_)) | (Err(_), None) => None,
            };
        if !has_order(&scripts, after) {
            let line = |(script, aside): &(Script<S>, &Aside)| {
                let doubt = if is_in_doubt(aside) { "?" } else { &aside.answer };
                let (steps, ended) =
                    (Vec::from_iter(script.steps()), aside.refusal().unwrap_or(doubt));
                (aside.start, aside.end, aside.node, script.way, steps, ended.to_owned())
            };
            let lines = Vec::from_iter(scripts.iter().map(line));
            let what = format!("no order explains group {group} of the {}", counts[0]);
            verdict.report(Promise::StrictlySerializable, what, &Vec::from_iter(&lines));
        }
    }
}
