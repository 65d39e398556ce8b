//! The task that serves a queue: it runs one group after another, and locks their late keys.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use shardline_replication::PartitionId;

use super::additions::Additions;
use super::copies::{Common, LateKey, Place};
use super::late::{Finding, LateLocks};
use super::numbers::Numbers;
use super::{FoundRow, Member, Queue};
use crate::coordinator::attempt::Attempt;
use crate::feed::Span;
use crate::ids::Row;
use crate::last_agent::MOST_BYTES;
use crate::last_agent::rerun::{Rerun, Shadow};
use crate::locks::join;
use crate::message::{Finish, Op};

use crate::timeouts::commit_time;
use crate::{Abort, Halt, Mode, Txn};

/// A group is one turn of its shard, and one log record.
const MOST_MEMBERS: usize = 256;
const MOST_GROUP_BYTES: usize = 4 * MOST_BYTES;
/// A member whose late keys have failed it so often is given back to its coordinator.
const MOST_FAILURES: u32 = 3;
const FEWEST_WORTHWHILE: usize = 3;

/// A member's run, which counts only if its late keys are as it has assumed.
pub(super) struct Run {
    pub member: Member,
    pub result: Result<Vec<u8>, Halt>,
    pub shadows: Vec<Shadow>,
    /// What it has written under the group's locks, and at the agent.
    pub rows: Vec<(Place, Option<Row>)>,
    /// What it has added at the agent, beside others.
    pub additions: Additions,
}

type Findings = BTreeMap<Place, (Mode, Finding)>;

/// The keys that a group is about to lock.
#[derive(Default)]
struct Wanted(BTreeMap<Place, Mode>);

impl Wanted {
    fn add(&mut self, (partition, key, mode): FoundRow) {
        self.0.entry((partition, key)).and_modify(|it| *it = join(*it, mode)).or_insert(mode);
    }
}

impl Run {
    fn late_keys(&self) -> impl Iterator<Item = (PartitionId, &LateKey)> {
        self.shadows.iter().flat_map(|it| it.late.iter().map(|late| (it.partition, late)))
    }

    fn has_voted_for(&self, (partition, key): &Place) -> bool {
        self.shadows.iter().any(|it| it.partition == *partition && it.has_voted_for(key))
    }

    /// The shadows whose events the group must file.
    pub fn filed_by_group(&self) -> impl Iterator<Item = &Shadow> {
        let is_filed = |it: &&Shadow| !it.has_branch && it.writes.published.is_some();
        self.shadows.iter().filter(is_filed).filter(|_| self.result.is_ok())
    }

    /// Returns whether its late keys are locked, and as it has seen them. Notes the rows that it has missed.
    /// `is_foreseen` says that a first run holds one of the group's keys.
    fn check(&mut self, findings: &Findings, is_foreseen: bool) -> bool {
        let (mut is_right, mut is_refused, mut found) = (true, false, Vec::new());
        let mut is_contested = is_foreseen;
        for (partition, late) in self.late_keys() {
            let &LateKey { ref key, mode, is_assumed, is_read, follows_draw } = late;
            let is_relied_on = is_assumed && is_read;
            match findings.get(&(partition, key.clone())).map(|(_, finding)| finding) {
                None | Some(Finding::Refused) => {
                    // Most first runs stop at a draw, and so do not hold the keys that come after one.
                    (is_refused, is_contested) = (true, is_contested || !follows_draw);
                }
                Some(Finding::Deleted) => is_right &= !is_relied_on,
                Some(Finding::Present(_)) if is_relied_on => {
                    found.push((partition, key.clone(), mode));
                }
                Some(Finding::Present(_) | Finding::Absent) => {}
            }
        }
        is_right &= found.is_empty() && !is_refused;
        let Member { txn, hot_keys, .. } = &self.member;
        if is_refused && is_contested {
            _ = txn.with_primary(|primary, node| {
                node.count("late_key_refused");
                primary.groups.contested.extend(hot_keys.iter().map(|it| (it.clone(), node.now())));
            });
        }
        self.member.found.append(&mut found);
        self.member.failures += u32::from(!is_right);
        is_right
    }
}

impl Member {
    /// Runs its job, and shows the members behind it what that has written.
    async fn run(self, common: &Rc<Common>) -> Run {
        let (mut result, mut shadows) = match self.run_job(common).await {
            Ok(ran) => ran,
            Err(abort) => (Err(abort.into()), Vec::new()),
        };
        let events: u32 = shadows.iter().map(|it| it.writes.event_count).sum();
        let is_small = |reply: &Vec<u8>| {
            reply.len() <= MOST_BYTES
                && events <= Span::MOST_EVENTS
                && shadows.iter().all(|it| it.writes.suit_last_agent())
        };
        if result.as_ref().is_ok_and(|reply| !is_small(reply)) {
            result = Err(Abort::Diverged.into());
        }
        let (mut rows, mut additions) = (Vec::new(), Vec::new());
        if result.is_ok() {
            let (engine, written) =
                (self.txn.shared.state().engine.clone(), &mut *common.written.borrow_mut());
            for shadow in &mut shadows {
                let partition = shadow.partition;
                let lent = shadow.lent_writes(&*engine);
                written.extend(lent.map(|(key, row)| ((partition, key), row)));
                if partition == self.txn.partition() {
                    additions = shadow.take_additions();
                }
                let own = shadow.take_writes_of_group(&*engine);
                rows.extend(own.into_iter().map(|(key, row)| ((partition, key), row)));
            }
            written.extend(rows.iter().cloned());
        }
        Run { member: self, result, shadows, rows, additions }
    }

    async fn run_job(
        &self,
        common: &Rc<Common>,
    ) -> Result<(Result<Vec<u8>, Halt>, Vec<Shadow>), Abort> {
        let Member { txn, delegation, catalog, .. } = self;
        let mut shadows = Shadow::all_of(delegation)?;
        txn.check_loans(delegation, &shadows)?;
        txn.catch_up(&mut shadows)?;
        txn.with_primary(|it, _| it.locks.forget_claims(txn.attempt))?;
        shadows.iter_mut().for_each(|it| common.update_lent_rows(it));
        common.running_since.set(txn.shared.state().now());
        let attempt = txn.attempt_for_rerun(delegation, catalog)?;
        let rerun = Rerun::in_group(txn.partition(), attempt, shadows, Some(common.clone()));
        // Each run starts with no record of what an earlier one has done.
        let mut txn = txn.clone();
        txn.progress = Rc::default();
        Ok((txn.run_job(delegation, &rerun).await, rerun.shadows.take()))
    }
}

impl Queue {
    /// A task, which ends when nobody is waiting.
    pub(super) async fn serve(self: Rc<Queue>) {
        let mut popular = Vec::new();
        while let Some((group, members)) = self.open_group() {
            let again = group.run_group(&self, members, &mut popular).await;
            group.shared.state().discard(group.attempt);
            for member in again.into_iter().rev() {
                match member.failures < MOST_FAILURES {
                    true => self.waiting.borrow_mut().push_front(member),
                    false => member.end(Err(Abort::Diverged.into())),
                }
            }
        }
        self.is_served.set(false);
    }

    /// Takes the first members that go by one catalog. Nobody joins them later, since their numbers may
    /// have been drawn before it had its locks.
    fn open_group(&self) -> Option<(Txn, VecDeque<Member>)> {
        let waiting = &mut *self.waiting.borrow_mut();
        let group = loop {
            match waiting.front()?.open_attempt_of_group() {
                Ok(group) => break group,
                Err(abort) => waiting.pop_front()?.end(Err(abort.into())),
            }
        };
        let is_alike = |it: &&Member| it.catalog.version == group.catalog.version;
        let count = waiting.iter().take(MOST_MEMBERS).take_while(is_alike).count();
        Some((group, waiting.drain(..count).collect()))
    }
}

impl Member {
    /// For the first member of a group to be wrong, with so many ahead of it. A group holds the row for longer
    /// than a transaction that locks it, so a row whose groups commit next to nothing goes back to locks.
    fn note_cut(&self, ahead: usize) {
        _ = self.txn.with_primary(|primary, node| {
            node.count("group_cut_short");
            for _ in ahead..FEWEST_WORTHWHILE {
                self.hot_keys.iter().for_each(|key| primary.hot_keys.count_divergence(key));
            }
        });
    }

    fn open_attempt_of_group(&self) -> Result<Txn, Abort> {
        let Member { txn, catalog, .. } = self;
        let (id, here) = (txn.shared.state().new_attempt_id(), txn.partition());
        let (age, now) = txn.with_primary(|primary, node| {
            node.count("group");
            let age = primary.branch(txn.attempt).age;
            let ticket = primary.open(id, age, node.now()).floor.ticket;
            primary.clock.tickets.want_if_expected(ticket, node.now());
            (age, node.now())
        })?;
        let mut attempt = Attempt::new(id, age, Some(here), catalog.clone(), now);
        (attempt.tries, attempt.policy.is_cheap_to_retry) = (Some(0), true);
        txn.shared.state().attempts.insert(id, Box::new(attempt));
        let mut group = Txn::new(&txn.shared, id, Some(here), true);
        group.catalog = catalog.clone();
        Ok(group)
    }
}

impl Txn {
    /// On the group's own attempt. Returns the members that are to join the next group. `popular` has the
    /// existing rows elsewhere that several of the last group's members used, and then those of this one.
    async fn run_group(
        &self,
        queue: &Queue,
        mut members: VecDeque<Member>,
        popular: &mut Vec<FoundRow>,
    ) -> Vec<Member> {
        let (mut wanted, began) = (Wanted::default(), self.clock());
        let found = members.iter().flat_map(|it| &it.found).cloned();
        found.chain(popular.drain(..)).for_each(|it| wanted.add(it));
        let request = LateLocks { since: began, wants_rows: true, ..LateLocks::default() };
        let requests = wanted.0.keys().map(|it| (it.0, request.clone())).collect();
        let findings = match self.lock_late(wanted, requests, Finish::Nothing).await {
            Ok(findings) => findings,
            Err(why) => {
                let needs = |it: &Member, lost| it.found.iter().any(|row| row.0 == lost);
                return members.into_iter().filter_map(|it| survivor(why, needs, it)).collect();
            }
        };
        let locked = findings.into_iter().filter_map(|(place, (mode, finding))| match finding {
            Finding::Refused => None,
            Finding::Absent | Finding::Deleted => Some((place, (mode, None))),
            Finding::Present(row) => Some((place, (mode, Some(Row::from_vec(row.0))))),
        });
        let started_at = self.shared.state().now();
        let common = Rc::new(Common {
            holder: queue.holder,
            began,
            written: RefCell::default(),
            locked: locked.collect(),
            numbers: Numbers::expecting(queue.appetite.take()).into(),
            held_here: RefCell::default(),
            running_since: started_at.into(),
        });

        let (mut runs, mut bytes) = (Vec::with_capacity(members.len()), 0);
        let deadline = started_at + 4 * commit_time(&self.shared.state().replication);
        while bytes < MOST_GROUP_BYTES
            && self.shared.state().now() <= deadline
            && let Some(member) = members.pop_front()
        {
            common.numbers.borrow_mut().begin_run(members.len());
            let run = member.run(&common).await;
            bytes += run.shadows.iter().map(|it| it.writes.bytes()).sum::<usize>();
            bytes += run.result.as_ref().map_or(0, Vec::len);
            runs.push(run);
        }
        queue.appetite.set(common.numbers.borrow().appetite());
        self.give_back_numbers(common.numbers.take());
        *popular = popular_among(&runs, &common);

        let mut again = match self.prepare_late_keys(&runs, &common).await {
            Ok(findings) => {
                let refused = findings.iter().filter(|(_, it)| matches!(it.1, Finding::Refused));
                let refused = Vec::from_iter(refused.map(|(place, _)| place));
                let has_foreseen = |run: &Run| refused.iter().any(|it| run.has_voted_for(it));
                let is_foreseen = runs.iter().any(has_foreseen);
                let verdicts =
                    Vec::from_iter(runs.iter_mut().map(|it| it.check(&findings, is_foreseen)));
                let right = verdicts.iter().take_while(|&&it| it).count();
                let mut behind = runs.split_off(right);
                if let Some(Run { member, .. }) = behind.first() {
                    member.note_cut(right);
                }
                // One whose first run has foreseen a key that the group lacks can commit only if it is first.
                behind.sort_by_cached_key(|run| !has_foreseen(run));
                let mut again = self.commit_group(runs).await;
                again.extend(behind.into_iter().map(|it| it.member));
                again
            }
            Err(why) => {
                let judge = |run: Run| {
                    let used = Vec::from_iter(run.shadows.iter().map(|it| it.partition));
                    survivor(why, |_, lost| used.contains(&lost), run.member)
                };
                runs.into_iter().filter_map(judge).collect()
            }
        };
        again.extend(members);
        again
    }

    async fn prepare_late_keys(&self, runs: &[Run], common: &Common) -> Result<Findings, Abort> {
        let mut wanted = Wanted::default();
        for (partition, late) in runs.iter().flat_map(Run::late_keys) {
            wanted.add((partition, late.key.clone(), late.mode));
        }
        // Those that were locked ahead must prepare too.
        let mut partitions =
            self.with_attempt(|it, _| Vec::from_iter(it.participants.partitions()))?;
        partitions.extend(wanted.0.keys().map(|it| it.0));
        partitions.extend(runs.iter().flat_map(Run::filed_by_group).map(|it| it.partition));
        partitions.push(self.partition());
        let blank = LateLocks { since: common.began, ..LateLocks::default() };
        let mut requests =
            BTreeMap::from_iter(partitions.into_iter().map(|it| (it, blank.clone())));
        for ((partition, _), _) in runs.iter().flat_map(|it| &it.rows).filter(|it| it.1.is_some()) {
            requests.entry(*partition).and_modify(|it| it.stores_rows = true);
        }
        for Shadow { partition, writes, .. } in runs.iter().flat_map(Run::filed_by_group) {
            requests
                .entry(*partition)
                .and_modify(|it| it.event_bytes += writes.event_bytes() as u32);
        }
        // The jobs themselves have asked whether this node has room for rows.
        let own = requests.remove(&self.partition()).unwrap_or_default();
        if !self.has_room_for_group(false, own.event_bytes as usize) {
            return Err(Abort::Diverged);
        }
        // An early prepare is logged even if the branch has only read.
        let prepare = Finish::Prepare { coordinator: self.partition(), early: true };
        self.lock_late(wanted, requests, prepare).await
    }

    /// Sends each partition its request, with its keys.
    async fn lock_late(
        &self,
        wanted: Wanted,
        mut requests: BTreeMap<PartitionId, LateLocks>,
        finish: Finish,
    ) -> Result<Findings, Abort> {
        for ((partition, key), &mode) in &wanted.0 {
            requests.entry(*partition).and_modify(|it| it.keys.push((key.clone(), mode)));
        }
        let send = |(partition, request): (PartitionId, LateLocks)| {
            let count = request.keys.len();
            (
                partition,
                count,
                self.send_op(partition, Op::LockLate(Box::new(request)), Some(finish)),
            )
        };
        let mut findings = Vec::with_capacity(wanted.0.len());
        for (partition, count, call) in Vec::from_iter(requests.into_iter().map(send)) {
            let reply = match call.await {
                Err(Halt::Abort(abort)) => return Err(abort),
                reply => reply.ok().and_then(|it| postcard::from_bytes::<Vec<Finding>>(&it).ok()),
            };
            findings.extend(reply.filter(|it| it.len() == count).ok_or(Abort::Lost(partition))?);
        }
        Ok(wanted
            .0
            .into_iter()
            .zip(findings)
            .map(|((place, mode), it)| (place, (mode, it)))
            .collect())
    }
}

/// After a group's attempt has aborted. A member that needs a lost partition waits for that at its
/// coordinator, without the hot row.
fn survivor(
    why: Abort,
    needs: impl Fn(&Member, PartitionId) -> bool,
    mut member: Member,
) -> Option<Member> {
    match why {
        Abort::Lost(partition) if needs(&member, partition) => member.end(Err(why.into())),
        Abort::Lost(_) => {
            member.failures += 1;
            return Some(member);
        }
        _ => member.end(Err(Abort::Diverged.into())),
    }
    None
}

fn popular_among(runs: &[Run], common: &Common) -> Vec<FoundRow> {
    let mut users = BTreeMap::<&Place, u32>::new();
    for (partition, late) in runs.iter().flat_map(Run::late_keys).filter(|it| !it.1.is_assumed) {
        if let Some((place, _)) = common.locked.get_key_value(&(partition, late.key.clone())) {
            *users.entry(place).or_default() += 1;
        }
    }
    let popular = users.into_iter().filter(|&(_, count)| count > 1);
    popular.map(|(place, _)| (place.0, place.1.clone(), common.locked[place].0)).collect()
}
