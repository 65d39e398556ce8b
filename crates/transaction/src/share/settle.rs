//! Ending a share: its holder decides it, and its owner applies what it has gathered.

use shardline_replication::{Replication, Time};
use shardline_store::Batch;

use super::entries::entries_of;
use super::holder::{Counter, lock_key};
use crate::Engine;
use crate::coordinator::decision::Decision;
use crate::ids::{AttemptId, Key, Row, SHARES};
use crate::locks::LockMode;
use crate::message::{Bytes, FinalWrites, Message, ToCoordinator, encode};
use crate::participant::primary::{Primary, Then};
use crate::participant::writes::{Change, Writes};
use crate::snapshot::Stamp;
use crate::state::State;
use crate::timeouts::commit_time;

impl State {
    /// Decides the shares that admit no more, and whose transactions have ended. They may be those
    /// of an earlier primary.
    pub fn settle_shares(&mut self) {
        let has_shares = |it: &Primary| {
            !it.shares.holdings.is_empty() || !it.rows(&self.replication).tree(SHARES).is_empty()
        };
        for here in Vec::from_iter(
            self.primaries.values().filter(|it| has_shares(it)).map(|it| it.partition),
        ) {
            let stamp = self.stamp();
            let primary = self.primaries.get_mut(&here).expect("it was just seen");
            primary.settle_shares(&mut self.replication, stamp);
        }
    }
}

impl Primary {
    fn settle_shares(&mut self, replication: &mut Replication, stamp: Stamp) {
        let (now, rows) = (replication.now(), self.rows(replication).tree(SHARES).clone());
        self.shares.holdings.retain(|_, holding| {
            holding.current.take_if(|share| share.until <= now);
            holding.current.is_some() || holding.is_renewing
        });
        let mut from = Vec::new();
        while let Some((key, row)) = rows.range(&from, None).next() {
            let id = AttemptId::from_key(key);
            let counter: Counter = postcard::from_bytes(row).expect("a share is as it was written");
            from = [key, &[u8::MAX; 17]].concat();
            let current = self.shares.holdings.get(&counter).and_then(|it| it.current.as_ref());
            if current.is_some_and(|share| share.id == id) {
                continue;
            } else if self.locks.is_in_use(&lock_key(id)) {
                self.preempt_stragglers(replication, id);
                continue;
            }
            let (mut batch, mut additions) = (Batch::new(), Vec::new());
            for (entry, row) in rows.range(key, Some(&from)) {
                batch.delete(SHARES, entry);
                let attempt = entry.get(key.len()..).filter(|it| !it.is_empty());
                additions.extend(attempt.map(|it| (AttemptId::from_key(it), Bytes(row.to_vec()))));
            }
            let (writes, shared) =
                (Bytes(encode(&Writes::default())), Some((counter.1, additions)));
            let last = FinalWrites { writes, shared, ..FinalWrites::default() };
            self.decisions.record_into(
                &mut batch,
                id,
                Decision::replacing(vec![(counter.0, last)], stamp),
            );
            replication.count("share_settled");
            let barrier = self.append(replication, batch, true);
            self.after(barrier, Then::Announce(id));
        }
    }

    /// One that waits for a lock elsewhere would keep every reader from the counter, perhaps for good.
    fn preempt_stragglers(&mut self, replication: &mut Replication, share: AttemptId) {
        let (now, limit) = (replication.now(), 6 * commit_time(replication));
        for attempt in Vec::from_iter(self.locks.holders(&lock_key(share), LockMode::Shared)) {
            let branch = self.branches.get_mut(&attempt).expect("a holder has a branch");
            let coordinator = branch.prepared_for().map(|it| replication.primary_of(it));
            // `since` stays as it is, or a branch whose sender is gone would never be found an orphan.
            let told_at = branch.rare().map_or(Time::default(), |it| it.share.told_at);
            if now - branch.since.max(told_at) > limit
                && let Some(to) = branch.sender.map(Into::into).or(coordinator)
            {
                branch.make_rare().share.told_at = now;
                let notice = Message::About(attempt, self.partition, ToCoordinator::HoldsUpShare);
                replication.send(to, &notice);
            }
        }
    }

    /// At the owner: adds to a share's writes what each of its transactions has committed. On None
    /// nothing has changed, and the outcome will come again.
    pub fn gather_additions(
        &mut self,
        replication: &Replication,
        engine: &dyn Engine,
        (share, total): (AttemptId, &mut Writes),
        (key, additions): &(Key, Vec<(AttemptId, Bytes)>),
    ) -> Option<()> {
        let mut row = Row::from_slice(self.rows(replication).get(key.space(), key.bytes())?);
        let decoded = additions
            .iter()
            .map(|(attempt, it)| Some((attempt, postcard::from_bytes(&it.0).ok()?)));
        let commits: Vec<(_, (Writes, Stamp))> = decoded.collect::<Option<_>>()?;
        if commits.iter().any(|(_, (writes, _))| self.awaits_delete(replication, writes)) {
            return None;
        }
        for (attempt, (writes, stamp)) in commits {
            entries_of(&writes).for_each(|(key, entry)| total.set(key.clone(), entry.clone()));
            self.clock.observe(stamp.timestamp);
            self.show_pins(share, stamp, || writes.effects());
            let put = |space, at: &[u8], commit: &[u8]| {
                total.set(Key::new(space, at), Change::Put(Row::from_slice(commit)));
            };
            self.file((stamp.timestamp, *attempt), &writes, |_| Some(&row), put);
            row = Change::Add(writes.deltas(key)?).applied_to(Some(&row), engine)?;
        }
        self.contention.count_many(key.clone(), additions.len() as u32, replication.now());
        total.set(key.clone(), Change::Put(row));
        Some(())
    }
}
