//! What a primary knows of its followers' files: when a job may finish, and when the epoch is stocked.
//!
//! A follower says that it has every file which its rows name, as of some LSN. Later jobs wait for it, so it
//! goes on having them. But a job that finished in an earlier epoch waited for another backup, and its record
//! may still be on its way. So the follower's word counts only from the LSN at which the primary took it on.
//! It must be committed too, or a power cut could bring back a file that the follower never had.

use std::time::Duration;

use shardline_store::{FileId, Rows, Run};

use super::primary::Follower;
use super::{Leader, Replica};
use crate::context::Context;
use crate::files::stock::Basis;
use crate::files::{FileTopic, Holding, Notice, Opaque};
use crate::log::history::History;
use crate::message::Topic;
use crate::shard::Local;
use crate::timeouts::{FAILOVER, GRACE, HEARTBEAT};
use crate::{Lsn, PartitionId, Peer, Time};

/// A primary's, for one epoch.
#[derive(Default)]
pub(crate) struct Stocking {
    has_runs: bool,
    /// Since when this node has lacked no file.
    own: Option<Lsn>,
    is_stocked: bool,
}

#[derive(Default)]
pub(super) struct FollowerFiles {
    /// No job that finishes after this LSN has gone without it.
    awaited_from: Option<Lsn>,
    stocked_at: Option<Lsn>,
    offered: Vec<FileId>,
    notified_at: Option<Time>,
}

impl Stocking {
    pub(super) fn new(partition: PartitionId, history: &History, cx: &mut Local) -> Stocking {
        let has_runs = history.rows().is_some_and(|rows| rows.runs().next().is_some());
        if has_runs {
            cx.files.unseen_runs.push(partition);
            cx.tick_soon();
        }
        Stocking { has_runs, ..Stocking::default() }
    }
}

impl Follower {
    fn holds(&self, files: &Run) -> bool {
        files.files().iter().all(|file| self.files.offered.contains(&file.id))
    }
}

impl Leader {
    /// Whether both replicas have every file.
    pub fn is_stocked(&self) -> bool {
        !self.stocking.has_runs || self.stocking.is_stocked
    }

    pub(super) fn lacks_no_file(&self) -> bool {
        !self.stocking.has_runs || self.stocking.own.is_some()
    }

    pub(super) fn learner_lacks_no_file(&self) -> bool {
        !self.stocking.has_runs
            || self.learner.as_ref().is_some_and(|it| it.files.stocked_at.is_some())
    }

    /// Whether a job may finish in this turn, whose new files were built so long ago. A learner that no job
    /// waited for might never catch up. But one that is stuck must not stop the flushes for good.
    pub fn may_finish(&self, new_files: &Run, age: Duration) -> bool {
        let learner = self.learner.iter().filter(|it| it.complete && age < GRACE);
        self.is_fully_replicated()
            && self.backup.iter().chain(learner).all(|it| it.holds(new_files))
    }

    pub fn note_finish(&mut self, new_files: &Run) {
        self.stocking.has_runs = true;
        if let Some(learner) = self.learner.as_mut().filter(|it| !it.holds(new_files)) {
            (learner.files.awaited_from, learner.files.stocked_at) = (None, None);
        }
    }

    /// There is a new offer.
    pub fn hasten_notices(&mut self) {
        self.backup.iter_mut().chain(&mut self.learner).for_each(|it| it.files.notified_at = None);
    }
}

impl Replica {
    pub fn rows(&self) -> Option<&Rows> {
        self.history.as_ref()?.rows()
    }

    pub fn runs(&self) -> impl Iterator<Item = &Run> {
        self.rows().into_iter().flat_map(Rows::runs)
    }

    /// A learner of an idle partition gets no record while it fetches files, and would retire.
    pub fn note_needed(&mut self, now: Time) {
        self.needed_at = now;
    }

    /// A follower's rows otherwise lack its latest records.
    pub fn apply_tail(&mut self) {
        self.history.iter_mut().for_each(History::apply_all);
    }

    /// None unless it leads or follows an epoch, and its log has reached that. An earlier log may lack the
    /// start of a job whose files are on the disk.
    pub fn basis(&self) -> Option<Basis<'_>> {
        let epoch =
            self.leader.as_ref().map(|it| it.epoch).or(self.following.map(|it| it.epoch))?.number;
        let history = self.history.as_ref().filter(|it| it.tip().epoch == epoch)?;
        let (end, commit_point) = (history.applied(), history.commit_point().lsn);
        Some(Basis { epoch, rows: Some(history.rows()?), end, commit_point })
    }

    pub fn on_holding(&mut self, from: Peer, holding: Holding) {
        let follower = self.leader.as_mut().and_then(|it| it.follower(from, holding.epoch));
        let Some((Follower { files, .. }, history)) = follower.zip(self.history.as_mut()) else {
            return;
        };
        let covers = |at: &Lsn| files.awaited_from.is_some_and(|from| from <= *at);
        files.stocked_at =
            holding.stocked_at.and(files.stocked_at.or(holding.stocked_at.filter(covers)));

        files.offered = holding.offered;
        if holding.awaits_commit && history.applied() == history.commit_point().lsn {
            history.apply_pending(None, &[]);
        }
    }

    pub fn file_notice(&self) -> Option<Notice> {
        let Leader { epoch, stocking, .. } = self.leader.as_ref()?;
        Some(Notice { epoch: epoch.number, is_stocked: stocking.is_stocked, offers: None })
    }

    /// `own` is where its log ends, if this node lacks no file.
    pub fn review_stocking(&mut self, cx: &mut Context, own: Option<Lsn>) {
        let has_runs = self.runs().next().is_some();
        let Some((leader, history)) = self.leader.as_mut().zip(self.history.as_ref()) else {
            return;
        };
        let (end, commit_point) = (history.applied(), history.commit_point().lsn);
        for Follower { files, .. } in leader.backup.iter_mut().chain(&mut leader.learner) {
            files.awaited_from.get_or_insert(end);
            if !has_runs {
                files.stocked_at.get_or_insert(end);
            }
        }
        let own = own.and(leader.stocking.own.or(own));
        let claims = leader.backup.iter().map(|it| it.files.stocked_at).chain([own]);
        let is_committed = |claim: Option<Lsn>| claim.is_some_and(|at| at <= commit_point);
        let is_stocked = leader.is_fully_replicated() && claims.into_iter().all(is_committed);
        if is_stocked && has_runs && !leader.stocking.is_stocked {
            cx.count("epoch_stocked");
        }
        leader.stocking = Stocking { has_runs, own, is_stocked };

        let (partition, epoch) = (self.partition, leader.epoch.number);
        for follower in leader.backup.iter_mut().chain(&mut leader.learner).filter(|it| it.complete)
        {
            let offers = || cx.files.offers(partition, commit_point);
            let is_awaited =
                follower.files.stocked_at.is_none() || offers().any(|it| !follower.holds(it));
            let period = if is_awaited { HEARTBEAT } else { FAILOVER };
            if (has_runs || is_awaited)
                && follower.files.notified_at.is_none_or(|at| cx.now - at >= period)
            {
                let encode = |run: &Run| {
                    let mut bytes = Vec::new();
                    run.encode(&mut bytes);
                    Opaque(bytes)
                };
                let offers = Some(offers().map(encode).collect());
                let notice = FileTopic::FromPrimary(Notice { epoch, is_stocked, offers });
                follower.files.notified_at = Some(cx.now);
                cx.tell(follower.peer.node, partition, Topic::Files(Box::new(notice)));
            }
        }
    }
}
