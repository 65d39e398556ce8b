//! No job is lost or taken twice, each claim takes just the jobs that it was told of, and
//! `SKIP LOCKED` skips no job that others have only read.

use std::collections::{BTreeSet, HashMap};

use super::{Promise, Verdict};
use crate::history::{Act, Aside};
use crate::jobs::Step;

pub fn check(asides: &[Aside], verdict: &mut Verdict) {
    let is_audit = |it: &&Aside| it.acknowledged() && matches!(it.act, Act::Job(Step::Audit));
    let Some(audit) = asides.iter().rfind(is_audit) else { return };
    let jobs: HashMap<&str, &str> =
        audit.answer.split(';').filter_map(|row| row.split_once(',')).collect();
    let mut taken: HashMap<&str, BTreeSet<&str>> = HashMap::new();
    for (job, claims) in &jobs {
        if claims.split_whitespace().count() > 1 {
            verdict.report(Promise::ExactlyOnce, "a job was taken twice".into(), &[&(job, claims)]);
        }
        for claim in claims.split_whitespace() {
            taken.entry(claim).or_default().insert(job);
        }
    }
    for aside in asides {
        match aside.act {
            Act::Job(Step::Enqueue(id)) => {
                let is_saved = jobs.contains_key(&*id.to_string());
                check_outcome(aside, is_saved, is_saved, verdict);
            }
            Act::Job(Step::Claim { id, .. }) => {
                let saved = taken.remove(&*id.to_string()).unwrap_or_default();
                let told = BTreeSet::from_iter(aside.answer.split_terminator(';'));
                told.iter().for_each(|_| verdict.count("jobs taken with SKIP LOCKED"));
                check_outcome(aside, saved == told, !saved.is_empty(), verdict);
            }
            Act::Job(Step::LockOwn(id)) if aside.acknowledged() => {
                verdict.count("jobs locked beside readers");
                if aside.answer != id.to_string() {
                    let what = "a job that nobody had locked was skipped".into();
                    verdict.report(Promise::StrictlySerializable, what, &[aside]);
                }
            }
            _ => {}
        }
    }
}

fn check_outcome(aside: &Aside, is_saved: bool, left_trace: bool, verdict: &mut Verdict) {
    let promise = match aside.refusal() {
        Some(_) if left_trace => Promise::RefusedNeverSaved,
        None if aside.acknowledged() && !is_saved => Promise::NothingLost,
        _ => return,
    };
    verdict.report(promise, "the closing jobs contradict this outcome".into(), &[aside]);
}
