//! What the clients sent and heard. The promises are checked against this alone.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardline_transaction::{Failure, FinalOutcome, OutcomeId};

use crate::workload::program::{Job, Report, Step};
use crate::world::HostId;

#[derive(Clone, Copy, Debug)]
pub struct EntryId(usize);

/// A time, and a count that orders what happened within one microsecond.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
pub struct Moment(pub Duration, pub u64);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Kind {
    Whole,
    Block,
    /// A block up to one of its steps.
    Step,
}

#[derive(Clone, Debug)]
pub enum Outcome {
    Awaited,
    Committed(Report),
    /// It changed nothing, but what it reported was true: an error, or a step of a block.
    Observed(Report),
    Refused(Failure),
    /// The node said that it cannot tell.
    Unknown,
    /// The client walked away, or died with its node.
    Abandoned,
}

#[derive(Clone)]
pub struct Entry {
    pub gateway: HostId,
    pub kind: Kind,
    pub job: Job,
    pub began: Moment,
    pub ended: Option<Moment>,
    pub outcome: Outcome,
    /// What a block had seen when it asked to commit.
    pub before_commit: Option<Report>,
    /// Whether its client asked for it to be aborted.
    pub canceled: bool,
    /// What nodes have said of it since its outcome was unknown.
    pub told: Vec<FinalOutcome>,
}

impl Entry {
    /// How long its client waited, or has so far.
    pub fn took(&self, now: Duration) -> Duration {
        self.ended.map_or(now, |ended| ended.0) - self.began.0
    }

    /// Whether it leaves a receipt if it commits.
    pub fn signs(&self) -> bool {
        fn signs(steps: &[Step]) -> bool {
            match steps.last() {
                Some(Step::Try { steps, .. }) => signs(steps),
                last => matches!(last, Some(Step::Sign(_))),
            }
        }
        self.kind != Kind::Step && signs(&self.job.steps)
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Entry { gateway, kind, job: Job { id, steps }, began, ended, outcome, .. } = self;
        let ended = ended.map(|moment| moment.0);
        write!(f, "{id:?} ({kind:?} at {gateway}, {:?} to {ended:?})", began.0)?;
        write!(f, "\n    {steps:?}\n    {outcome:?}")
    }
}

#[derive(Default)]
pub struct History {
    pub entries: Vec<Entry>,
    /// Those whose final outcomes can yet be asked for.
    pub unknown: Vec<(EntryId, OutcomeId)>,
    moments: u64,
}

impl History {
    pub fn begin(&mut self, now: Duration, gateway: HostId, kind: Kind, job: Job) -> EntryId {
        tracing::debug!("{:?} begins: {kind:?} {:?}", job.id, job.steps);
        let (began, outcome) = (self.moment(now), Outcome::Awaited);
        let (ended, before_commit, canceled, told) = Default::default();
        let entry =
            Entry { gateway, kind, job, began, ended, outcome, before_commit, canceled, told };
        self.entries.push(entry);
        EntryId(self.entries.len() - 1)
    }

    /// Lets an entry's reads be as old as the start of another.
    pub fn backdate(&mut self, entry: EntryId, to: EntryId) {
        self.entries[entry.0].began = self.entries[to.0].began;
    }

    pub fn cancel(&mut self, entry: EntryId) {
        self.entries[entry.0].canceled = true;
    }

    pub fn make_final(&mut self, entry: EntryId, outcome: FinalOutcome) {
        self.unknown.retain(|(other, _)| other.0 != entry.0);
        self.entries[entry.0].told.push(outcome);
    }

    pub fn ask_to_commit(&mut self, block: EntryId, job: Job, seen: Report) {
        self.entries[block.0].job = job;
        self.entries[block.0].before_commit = Some(seen);
    }

    pub fn end(&mut self, now: Duration, entry: EntryId, outcome: Outcome) {
        let ended = self.moment(now);
        let entry = &mut self.entries[entry.0];
        tracing::debug!("{:?} ends: {:?} {outcome:?}", entry.job.id, entry.kind);
        (entry.ended, entry.outcome) = (Some(ended), outcome);
    }

    /// The clients of a node have died with it.
    pub fn abandon(&mut self, gateway: HostId) {
        for entry in self.entries.iter_mut().filter(|entry| entry.gateway == gateway) {
            if let Outcome::Awaited = entry.outcome {
                entry.outcome = Outcome::Abandoned;
            }
        }
    }

    pub fn get(&self, entry: EntryId) -> &Entry {
        &self.entries[entry.0]
    }

    pub fn awaited(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|entry| matches!(entry.outcome, Outcome::Awaited))
    }

    pub fn moment(&mut self, now: Duration) -> Moment {
        self.moments += 1;
        Moment(now, self.moments)
    }
}
