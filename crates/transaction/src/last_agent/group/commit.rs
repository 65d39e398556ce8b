//! A group's decision: one log record, with the rows that its members leave at the agent, each member's
//! decision, and the group's own for the partitions of the late keys.
//!
//! All of it is stamped in one turn, so a snapshot has either the whole group or none of it. A member
//! that publishes gets its own timestamp, and is a transaction of its own in the change feed.

use std::collections::BTreeMap;

use futures_util::FutureExt;
use shardline_replication::PartitionId;
use shardline_store::Batch;

use super::Member;
use super::additions::Sums;
use super::late::Filing;
use super::run::Run;
use crate::coordinator::decision::Decision;
use crate::last_agent::delegation::through_coordinator;
use crate::message::{Bytes, FinalWrites, encode};
use crate::participant::primary::Then;
use crate::participant::writes::{Change, Writes};
use crate::snapshot::Stamp;
use crate::state::State;
use crate::timeouts::FAILOVER;
use crate::{Abort, Txn};

impl Run {
    fn publishes(&self) -> bool {
        self.result.is_ok() && self.shadows.iter().any(|it| it.writes.published.is_some())
    }

    /// Whether it still has its locks, and the definitions that it went by.
    fn check_standing(&self) -> Result<(), Abort> {
        let Member { txn, delegation, .. } = &self.member;
        txn.check_definitions()?;
        txn.check_loans(delegation, &self.shadows)
    }
}

impl Txn {
    /// On the group's own attempt, for runs whose late keys are right. Returns the members that it has
    /// not ended, in their order.
    pub(super) async fn commit_group(&self, mut runs: Vec<Run>) -> Vec<Member> {
        if runs.is_empty() {
            return Vec::new();
        }
        let publishes = runs.iter().any(Run::publishes);
        let first = match self.first_stamp(&runs, publishes).await {
            Ok(stamp) => stamp,
            Err(why) => {
                runs.into_iter().for_each(|it| it.member.end(Err(why.into())));
                return Vec::new();
            }
        };
        // Nothing waits from here on.
        let (mut stamps, mut is_taken, mut failure) = (Vec::new(), false, None);
        for run in &runs {
            failure = run.check_standing().err();
            let stamp = match run.publishes() && std::mem::replace(&mut is_taken, true) {
                _ if failure.is_some() => None,
                true => self
                    .stamp_by_lane(0, || Ok(Vec::new()), FAILOVER)
                    .now_or_never()
                    .and_then(|it| it.ok()?),
                false => Some(*stamps.last().unwrap_or(&first)),
            };
            let Some(stamp) = stamp else { break };
            stamps.push(stamp);
        }
        // Those behind may have read what this one wrote.
        let mut again = runs.split_off(stamps.len()).into_iter().map(|it| it.member);
        if let Some(why) = failure {
            again.next().into_iter().for_each(|it| it.end(Err(why.into())));
        }
        if !runs.is_empty() {
            self.log_group(runs, &stamps);
        }
        again.collect()
    }

    /// Waits until the group may be decided.
    async fn first_stamp(&self, runs: &[Run], publishes: bool) -> Result<Stamp, Abort> {
        let involved = || {
            let used = runs.iter().flat_map(|it| &it.shadows).map(|it| it.partition);
            Ok(Vec::from_iter(used.chain([self.partition()])))
        };
        let stamp = if publishes {
            // The group's own ticket is from after every member began.
            let ticket_of = |Member { txn, .. }: &Member| {
                txn.with_primary(|it, _| it.ticket_for_locks(txn.attempt)).unwrap_or(0)
            };
            let needed = self.with_attempt(|it, _| it.participants.need.ticket)?;
            let needed = runs.iter().map(|it| ticket_of(&it.member)).fold(needed, u64::max);
            // A stamp from the oracle could fall on the other side of a cut from the rest.
            self.stamp_by_lane(needed, involved, FAILOVER).await?.ok_or(Abort::Diverged)?
        } else {
            if self.shared.state().cuts.member.is_paused() {
                self.shared.until_resumed(involved()?).await;
            }
            self.shared.state().stamp()
        };
        let has_votes =
            self.with_context(|it, _, _| it.participants.values().all(|it| it.has_voted));
        if has_votes == Ok(true) { Ok(stamp) } else { Err(Abort::Lost(self.partition())) }
    }

    fn log_group(&self, runs: Vec<Run>, stamps: &[Stamp]) {
        let (here, last) = (self.partition(), *stamps.last().expect("each run has one"));
        let State { primaries, replication, attempts, engine, .. } = &mut *self.shared.state();
        let attempt = attempts.remove(&self.attempt).expect("the attempt was just seen");
        let primary = primaries.get_mut(&here).expect("the branch was just seen");
        let partitions = attempt.participants.partitions().chain([here]);
        let mut net: BTreeMap<PartitionId, (BTreeMap<_, _>, Vec<Filing>)> =
            partitions.map(|it| (it, Default::default())).collect();
        let (mut batch, mut announced) = (Batch::with_capacity(250 * runs.len()), Vec::new());
        let (mut ended, mut dropped) = (Vec::with_capacity(runs.len()), Vec::new());
        let (mut sums, mut own) = (Sums::default(), Writes::default());
        for (Run { member, result, shadows, rows, additions }, &stamp) in
            runs.into_iter().zip(stamps)
        {
            let (id, delegation) = (member.txn.attempt, &member.delegation);
            let Ok(reply) = &result else {
                ended.push((member, result));
                continue;
            };
            for ((partition, key), row) in rows {
                net.get_mut(&partition).expect("it has a late key there").0.insert(key, row);
            }
            let mut writes = Vec::new();
            for mut shadow in shadows {
                if shadow.has_branch {
                    shadow.catch_up(primary);
                    writes.push(shadow.into_final(primary, &**engine));
                } else if shadow.writes.published.is_some() {
                    let filing =
                        Filing { timestamp: stamp.timestamp, member: id, writes: shadow.writes };
                    if shadow.partition == here {
                        let before =
                            sums.rows_before(&filing.writes, primary.rows(replication), &**engine);
                        primary.file_for_member(&filing, &before, &mut own);
                    } else {
                        net.get_mut(&shadow.partition).expect("it has prepared").1.push(filing);
                    }
                }
            }
            if !additions.is_empty() {
                replication.count("added_in_group");
                sums.add(additions);
            }
            if delegation.coordinator == here {
                // A cancellation must not find it, and tell its participants to abort.
                attempts.remove(&id);
                primary.record_reply(replication, &mut batch, delegation.request, reply);
            } else {
                writes = through_coordinator(delegation, reply.clone(), writes);
            }
            if !writes.is_empty() {
                primary.decisions.record_into(&mut batch, id, Decision::replacing(writes, stamp));
                announced.push(id);
            }
            replication.count("commit_by_last_agent");
            replication.count("commit_in_group");
            dropped.append(&mut primary.branch(id).writes.dropped);
            primary.note_timestamp(id, last.timestamp);
            primary.abort(replication, id);
            ended.push((member, result));
        }

        sums.write_into(&mut own);
        let mut late = Vec::new();
        for (partition, (rows, filings)) in net {
            let mut writes =
                if partition == here { std::mem::take(&mut own) } else { Writes::default() };
            for (key, row) in rows {
                writes.set(key, row.map_or(Change::Delete, Change::Put));
            }
            if partition == here {
                writes.dropped.append(&mut dropped);
                primary.branch(self.attempt).writes = writes;
            } else {
                let writes = Bytes(encode(&(writes, filings)));
                late.push((partition, FinalWrites { writes, ..FinalWrites::default() }));
            }
        }
        if !late.is_empty() {
            primary.decisions.record_into(
                &mut batch,
                self.attempt,
                Decision::replacing(late, last),
            );
            announced.push(self.attempt);
        }
        let barrier = primary.commit(replication, &**engine, self.attempt, last, batch);
        announced.into_iter().for_each(|id| primary.after(barrier, Then::Announce(id)));
        for (member, result) in ended {
            if result.is_err() {
                // Its error may rest on what the members ahead of it wrote.
                primary.branch(member.txn.attempt).seen = primary.tip;
            }
            member.end(result.map(|reply| (reply, barrier)));
        }
    }
}
