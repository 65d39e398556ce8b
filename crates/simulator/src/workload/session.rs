//! A client of one node. It writes down what it sends before sending it, and what it hears after.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use shardline_transaction::{Abort, Age, Client, Failure, Interactive, PartitionId};

use super::Workload;
use super::author::Draft;
use super::footprint::Footprint;
use super::interpreter::settings;
use super::program::{Job, Report, Seen, Step, decode, encode};
use crate::check::{EntryId, Kind, Outcome};
use crate::rng::{Rng, micros, millis};
use crate::world::HostId;

pub struct Session {
    pub(super) workload: Rc<Workload>,
    pub(super) host: HostId,
    pub(super) client: Client,
    pub(super) rng: Rng,
    /// The age of the last block, if it was aborted.
    pub(super) age: Option<Age>,
}

impl Session {
    /// Sends transactions until the workload closes.
    pub async fn work(mut self) {
        let workload = self.workload.clone();
        let repertoire = &workload.repertoire;
        while workload.next_turn(self.host, &self.rng).await {
            if self.client.partition_count() == 0 {
                continue;
            }
            self.inquire().await;
            // The audit may have begun meanwhile.
            if workload.closed.get() {
                return;
            }
            let draft = repertoire.draft(&self.rng);
            if matches!(&draft.parts[..], [part] if matches!(part[..], [Step::ReadCatalog])) {
                self.read_catalog().await;
            } else if self.rng.chance(repertoire.blocks) {
                self.block(draft).await;
            } else {
                let home = draft.home.unwrap_or_else(|| self.client.nearby());
                let patience = self.patience();
                let steps = [vec![Step::UseDefinition], draft.parts.concat()].concat();
                self.whole(home, steps, patience).await;
            }
        }
    }

    /// Keeps reading one partition at a time, and never waits long. The other clients of a node that
    /// is cut off are soon all stuck in writes, and would not show whether it serves stale rows.
    pub async fn look_on(mut self) {
        while !self.workload.closed.get() {
            self.workload
                .agenda
                .sleep(Some(self.host), self.rng.span(millis(30), millis(300)))
                .await;
            if self.client.partition_count() > 0 {
                let home = self.client.nearby();
                let glance =
                    Step::Visit(vec![(home, vec![self.workload.repertoire.glance(&self.rng)])]);
                self.whole(home, vec![Step::UseDefinition, glance], Some(millis(100))).await;
            }
        }
    }

    /// Runs one transaction. When its patience runs out it cancels it, or just walks away.
    pub async fn whole(
        &mut self,
        home: PartitionId,
        steps: Vec<Step>,
        patience: Option<Duration>,
    ) -> EntryId {
        let job = Job { id: self.workload.new_id(), steps };
        let home = self.client.partition_map().partition_of(home.0.into());
        let mut request = pin!(self.client.submit(home, encode(&job)));
        let entry = self.begin(Kind::Whole, job);
        let result = match self.within(patience, &mut request).await {
            Some(result) => Some(result),
            None if self.rng.chance(0.3) => None,
            None => {
                request.cancel();
                self.workload.history.borrow_mut().cancel(entry);
                self.within(patience.filter(|_| self.rng.chance(0.8)), request).await
            }
        };
        let outcome = match result {
            Some(Ok(reply)) => Outcome::Committed(decode(&reply)),
            Some(Err(failure)) => self.failed_to_commit(entry, failure),
            None => Outcome::Abandoned,
        };
        self.end(entry, outcome);
        entry
    }

    async fn read_catalog(&mut self) {
        let job = Job { id: self.workload.new_id(), steps: vec![Step::ReadCatalog] };
        let entry = self.begin(Kind::Whole, job);
        let outcome = self.client.fresh_catalog().await.map_or_else(failed, |catalog| {
            let seen = vec![Seen::Catalog(settings(&catalog))];
            Outcome::Observed(Report { seen, ..Report::default() })
        });
        self.end(entry, outcome);
    }

    pub async fn block(&mut self, draft: Draft) {
        let mut block = self.client.begin(self.age.take());
        let mut done = Job { id: self.workload.new_id(), steps: Vec::new() };
        let whole = self.begin(Kind::Block, done.clone());
        let mut report = Report::default();
        // One that is signed has two parts, so this one writes nothing that lasts.
        let is_one_step = draft.parts.len() == 1;
        let defined = self.workload.repertoire.defined;
        let is_defined = defined > 0.0 && !is_one_step && !draft.frozen && self.rng.chance(defined);
        let keep =
            is_defined.then(|| Step::KeepDefinition { wants_catalog_held: self.rng.chance(0.7) });
        let check = |report: &Report| match report.seen.first() {
            Some(&Seen::Row(used)) if is_defined => Some(Step::CheckDefinition(used)),
            _ => None,
        };
        for part in draft.parts {
            // A part that the program would undo is undone by the client instead.
            let (mut steps, undo) = match &part[..] {
                [Step::Try { steps, undo }] => (steps.clone(), *undo),
                _ => (part, false),
            };
            if is_defined && done.steps.is_empty() {
                steps.insert(0, Step::UseDefinition);
            }
            let pipelined = self.workload.repertoire.pipelined;
            let is_pipelined = pipelined > 0.0 && self.rng.chance(pipelined);
            let mut hint = Vec::from_iter(is_one_step.then_some(Step::ExpectReadOnly));
            hint.extend(is_pipelined.then_some(Step::Pipeline));
            let own_reads = self.workload.repertoire.own_reads;
            let shows_own_reads = !is_pipelined && own_reads > 0.0 && self.rng.chance(own_reads);
            hint.extend(shows_own_reads.then_some(Step::ShowOwnReads));
            hint.extend(check(&report).into_iter().chain(keep.clone()));
            let job = encode(&Job { id: done.id, steps: [hint, steps.clone()].concat() });
            // Its own reads must be true now in any case. The model can judge them without the
            // earlier steps, unless those have written the same rows.
            let stands_alone = shows_own_reads
                && !draft.frozen
                && !done.steps.is_empty()
                && !Footprint::of(&done.steps).may_affect(&Footprint::of(&steps));
            let alone = stands_alone
                .then(|| self.begin(Kind::Step, Job { id: done.id, steps: steps.clone() }));
            done.steps.push(Step::Try { steps, undo });
            // The block still holds its locks, so all that it has seen must be true now.
            let entry = self.begin(Kind::Step, done.clone());
            // Or at some instant of the block.
            if draft.frozen || shows_own_reads {
                self.workload.history.borrow_mut().backdate(entry, whole);
            }
            let has_failed = match self.step(&mut block, job, undo).await {
                Ok((seen, has_failed)) => {
                    // It has given way to a writer, and goes on as a frozen one does.
                    for entry in alone.into_iter().chain([entry]).filter(|_| block.reads_snapshot())
                    {
                        self.workload.history.borrow_mut().backdate(entry, whole);
                    }
                    if let Some(alone) = alone {
                        let own = Report { seen: seen.seen.clone(), ..Report::default() };
                        self.end(alone, Outcome::Observed(own));
                    }
                    report.extend(seen);
                    has_failed
                }
                Err(failure) => {
                    self.age = Some(block.age());
                    for entry in alone.into_iter().chain([entry]) {
                        self.end(entry, Outcome::Refused(failure.clone()));
                    }
                    return self.end(whole, Outcome::Refused(failure));
                }
            };
            let outcome = match is_pipelined && !has_failed {
                true => Outcome::Abandoned,
                false => Outcome::Observed(report.clone()),
            };
            self.end(entry, outcome);
            self.sleep_up_to(self.workload.think).await;
        }
        let validation = check(&report).map(|it| encode(&Job { id: done.id, steps: vec![it] }));
        self.workload.history.borrow_mut().ask_to_commit(whole, done, report.clone());
        if self.rng.chance(0.05) {
            return self.end(whole, Outcome::Refused(Failure::Aborted(Abort::Canceled)));
        }
        let patience = self.patience();
        let commit = async {
            if let Some(job) = validation {
                // Long enough for a change to come between the last step and the commit.
                self.sleep_up_to(millis(40)).await;
                block.hold_catalog(job).await?;
            }
            block.commit().await
        };
        let outcome = match self.within(patience, commit).await {
            Some(Ok(())) => Outcome::Committed(report),
            Some(Err(failure)) => self.failed_to_commit(whole, failure),
            None => Outcome::Abandoned,
        };
        self.end(whole, outcome);
    }

    /// Runs a step under a savepoint, as `Step::Try` would, and says whether it ended in an error.
    async fn step(
        &mut self,
        block: &mut Interactive,
        job: Vec<u8>,
        undo: bool,
    ) -> Result<(Report, bool), Failure> {
        let savepoint = block.savepoint();
        let patience = self.patience();
        let (reply, has_failed) = match self.within(patience, block.step(job)).await {
            Some(Ok(reply)) => (reply, false),
            Some(Err(Failure::Error(reply))) => (reply, true),
            Some(Err(failure)) => return Err(failure),
            None => return Err(Failure::Aborted(Abort::Canceled)),
        };
        if undo || has_failed {
            block.roll_back(&savepoint);
        }
        Ok((decode(&reply), has_failed))
    }

    fn failed_to_commit(&self, entry: EntryId, failure: Failure) -> Outcome {
        if let Failure::Unknown { id: Some(id), .. } = &failure {
            self.workload.history.borrow_mut().unknown.push((entry, **id));
        }
        failed(failure)
    }

    /// Asks for the final outcomes that any node's clients have not learnt.
    async fn inquire(&self) {
        let history = &self.workload.history;
        let unknown = history.borrow().unknown.clone();
        let ask = async |(entry, id)| {
            if let Some(Ok(outcome)) = self.client.final_outcome(id).await {
                history.borrow_mut().make_final(entry, outcome);
            }
        };
        if !unknown.is_empty() {
            self.within(Some(millis(3000)), join_all(unknown.into_iter().take(8).map(ask))).await;
        }
    }

    fn patience(&mut self) -> Option<Duration> {
        let impatient = self.rng.chance(self.workload.repertoire.impatient);
        impatient.then(|| self.rng.span(micros(20), millis(50)))
    }

    async fn within<T>(
        &self,
        patience: Option<Duration>,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let Some(patience) = patience else { return Some(work.await) };
        let alarm = self.workload.agenda.sleep(Some(self.host), patience);
        match select(pin!(work), pin!(alarm)).await {
            Either::Left((result, _)) => Some(result),
            Either::Right(_) => None,
        }
    }

    async fn sleep_up_to(&self, most: Duration) {
        self.workload.agenda.sleep(Some(self.host), self.rng.span(micros(10), most)).await;
    }

    fn begin(&self, kind: Kind, job: Job) -> EntryId {
        let now = self.workload.agenda.now();
        self.workload.history.borrow_mut().begin(now, self.host, kind, job)
    }

    fn end(&self, entry: EntryId, outcome: Outcome) {
        self.workload.history.borrow_mut().end(self.workload.agenda.now(), entry, outcome);
    }
}

fn failed(failure: Failure) -> Outcome {
    match failure {
        Failure::Error(report) => Outcome::Observed(decode(&report)),
        Failure::Unknown { .. } => Outcome::Unknown,
        Failure::Aborted(_)
        | Failure::CanceledAt(_)
        | Failure::Unavailable { .. }
        | Failure::Poison { .. } => Outcome::Refused(failure),
    }
}
