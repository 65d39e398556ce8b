//! A node's part in one partition: as primary, backup, arbiter, learner or former copy.
//!
//! - [`lead`] and [`follow`] are the two ends of the stream of records.
//! - [`succeed`] replaces one epoch by the next, when a partner is lost or by plan.
//! - [`steer`] turns a wanted placement into planned handovers.
//! - [`reunite`] restarts a partition that has stalled.
//!
//! One rule orders disk and network throughout: a message that vouches for the disk leaves only
//! after the log has synced everything that was appended before it.

mod follow;
mod lead;
mod reunite;
mod steer;
mod succeed;

use std::time::Duration;

pub(crate) use lead::Leader;
pub use lead::Ticket;
use rustc_hash::FxHashMap;
use shardline_store::Rows;

use crate::context::Context;
use crate::history::History;
use crate::image::{Assembly, Cutter};
use crate::log::{Bookmark, Entry, Run};
use crate::message::Topic;
use crate::{CopyState, CopyStatus, Epoch, PartitionId, Peer, Stamp, Standing, Time};

/// How soon an unanswered message is sent again.
const RETRY: Duration = Duration::from_millis(100);
/// How long a copy that is no longer needed is kept, so that it can catch up if it is wanted back.
const RETIREMENT: Duration = Duration::from_secs(30);

pub(crate) type Replicas = FxHashMap<PartitionId, Replica>;

pub(crate) struct Replica {
    pub partition: PartitionId,
    pub standing: Standing,
    pub history: Option<History>,
    pub assembly: Assembly,
    /// From here on, the log says all about it.
    pub bookmark: Bookmark,
    pub leader: Option<lead::Leader>,
    following: Option<follow::Following>,
    proposal: Option<succeed::Proposal>,
    reunion: Option<reunite::Reunion>,
    /// When this node learnt of the current epoch.
    entered_at: Time,
    /// Since when its partner has seemed gone.
    doubted_at: Option<Time>,
    /// When its copy was last of use, and when it last got or asked for rows.
    needed_at: Time,
    rows_at: Time,
    reminded_at: Time,
}

impl Replica {
    pub fn new(partition: PartitionId, standing: Standing, cx: &Context) -> Replica {
        let now = cx.now;
        Replica {
            partition,
            standing,
            history: None,
            assembly: Assembly::default(),
            bookmark: cx.log.bookmark(),
            leader: None,
            following: None,
            proposal: None,
            reunion: None,
            entered_at: now,
            doubted_at: None,
            needed_at: now,
            rows_at: Time::default(),
            reminded_at: now,
        }
    }

    pub fn handle(&mut self, cx: &mut Context, from: Peer, topic: Topic) {
        match topic {
            Topic::Lead { epoch, to, lineage, floor } if to == cx.me.incarnation => {
                self.on_lead(cx, from, *epoch, &lineage, floor);
            }
            Topic::Follow { epoch, shared } => self.on_follow(cx, from, epoch, shared),
            Topic::Append { epoch, run } => self.on_append(cx, from, epoch, run),
            Topic::Gap { epoch } => self.on_gap(cx, from, epoch),
            Topic::Synced { epoch, stamp, complete } => {
                self.on_synced(cx, from, epoch, stamp, complete);
            }
            Topic::Check { epoch, round } => self.on_check(cx, from, epoch, round),
            Topic::Confirm { epoch, round } => self.on_confirm(cx, from, epoch, round),
            Topic::Chunk(chunk) => self.on_chunk(cx, from, chunk),
            Topic::Propose { parent, proposal } => self.on_propose(cx, from, *parent, *proposal),
            Topic::Move(target) => self.on_move(cx, target),
            Topic::Inquire => self.on_inquire(cx, from),
            Topic::Answer { answer, serving } => self.on_answer(cx, from, *answer, serving),
            Topic::Urge => self.on_urge(cx, from),
            Topic::Convene { proposal, answer } => self.on_convene(cx, from, *proposal, &answer),
            Topic::Convened { proposal, accepted } => {
                self.on_convened(cx, from, *proposal, accepted);
            }
            // For an earlier incarnation, or handled by the node before it gets here.
            Topic::Lead { .. }
            | Topic::Holds(_)
            | Topic::Where { .. }
            | Topic::WillRelay { .. }
            | Topic::WantRows { .. }
            | Topic::ChunkSynced { .. } => {}
        }
    }

    /// Runs the timers. Returns whether something is under way that needs them again soon.
    pub fn tick(&mut self, cx: &mut Context) -> bool {
        let epoch = cx.route(self.partition);
        if epoch.copies().any(|peer| peer == cx.me) {
            for node in epoch.nodes().filter(|&node| node != cx.me.node) {
                cx.liveness.watch(node, cx.now);
            }
        }
        self.remind(cx);
        self.consider_takeover(cx);
        self.repeat_proposal(cx);
        self.flush(cx);
        self.steer(cx);
        self.ask_for_rows(cx);
        self.consider_reunion(cx);
        self.consider_retiring(cx);
        self.proposal.is_some()
            || self.doubted_at.is_some_and(|since| cx.now - since < RETRY)
            || self.leader.as_ref().is_some_and(|leader| leader.course.is_some())
    }

    /// Until an epoch has settled, those who know that it holds keep telling the nodes it names.
    fn remind(&mut self, cx: &mut Context) {
        let epoch = cx.route(self.partition);
        if epoch.number > cx.settled(self.partition).number && cx.now - self.reminded_at >= RETRY {
            self.reminded_at = cx.now;
            epoch.nodes().for_each(|node| cx.redirect(node, self.partition));
        }
    }

    /// Rows are dropped only once the latest epoch has two complete copies elsewhere.
    fn consider_retiring(&mut self, cx: &mut Context) {
        if !self.is_superseded(cx) {
            self.needed_at = cx.now;
        } else if self.history.is_some() && cx.now - self.needed_at > RETIREMENT {
            cx.count("copy retired");
            self.drop_copy(cx);
        }
    }

    fn is_superseded(&self, cx: &Context) -> bool {
        let settled = cx.settled(self.partition);
        self.standing.permits(settled.number)
            && cx.route(self.partition).number == settled.number
            && !settled.has_copy_on(cx.me.node)
    }

    /// Whether the directory says all that there is to remember.
    pub fn is_spent(&self, cx: &Context) -> bool {
        self.history.is_none() && self.reunion.is_none() && self.is_superseded(cx)
    }

    fn drop_copy(&mut self, cx: &mut Context) {
        (self.history, self.following) = (None, None);
        self.assembly = Assembly::default();
        cx.log.append(&Entry::Drop(self.partition));
    }

    /// Replaces any copy by one that has no rows yet.
    fn open_copy(&mut self, cx: &mut Context, base: Stamp) {
        self.history = Some(History::new(base, None));
        // Or a node that starts a lost partition again would retire the copy before it could lead.
        self.needed_at = cx.now;
        self.assembly = Assembly::default();
        self.bookmark = cx.log.bookmark();
        self.log_standing(cx);
        cx.log.append(&Entry::Open(self.partition, base));
    }

    /// Starts a complete copy of nothing.
    pub fn open_empty_copy(&mut self, cx: &mut Context, base: Stamp) {
        self.open_copy(cx, base);
        let chunk = Cutter::new(0, (base, Rows::default())).next(0).expect("an image has a chunk");
        cx.log.append(&Entry::Chunk(self.partition, chunk));
        self.history = Some(History::new(base, Some(Rows::default())));
    }

    fn log_standing(&self, cx: &mut Context) {
        cx.log.append(&Entry::Standing(self.partition, Box::new(self.standing.clone())));
    }

    fn note(&mut self, cx: &mut Context, proposal: Epoch) {
        // A proposal is repeated while the disk is slow, and writing each again would keep it so.
        if !self.standing.notes.contains(&proposal) {
            self.standing.note(proposal);
            self.log_standing(cx);
        }
    }

    /// The first chunks of a copy that is half received cannot be written again. And what a primary
    /// has kept for a new backup can be too much for one turn, but will soon be gone.
    pub fn can_restate(&self) -> bool {
        let is_filling = self.leader.as_ref().is_some_and(|it| it.has_begun() && !it.is_settled());
        let is_too_much = is_filling && self.history.as_ref().is_some_and(History::has_long_tail);
        !self.assembly.is_under_way() && !is_too_much
    }

    /// Logs all but the rows again, for a checkpoint, and returns the rows to be logged after it.
    pub fn restate(&self, cx: &mut Context) -> Option<Cutter> {
        self.log_standing(cx);
        let history = self.history.as_ref()?;
        let floor = history.floor();
        cx.log.append(&Entry::Reopen(self.partition, floor));
        let run = Run::new(floor, floor.position, history.records_after(floor.position));
        cx.log.append(&Entry::Records(self.partition, run));
        Some(Cutter::new(cx.rng.u64(..), history.pin(floor)?))
    }

    /// Whether a primary is about to hand over, or has lost both its backup and its arbiter.
    pub fn turns_work_away(&self, cx: &Context) -> bool {
        self.leader.as_ref().is_none_or(Leader::is_closing)
            || self.reunion.is_some() && self.expects_to_serve(cx).is_none()
    }

    pub fn status(&self, cx: &Context, sent_bytes: u64) -> Option<CopyStatus> {
        let epoch = cx.route(self.partition);
        let state = if let Some(leader) = self.leader.as_ref().filter(|_| self.reunion.is_none()) {
            leader.state(cx, self.partition, sent_bytes)
        } else if let Some(reunion) = &self.reunion {
            CopyState::Stalled { missing: reunion.missing.iter().copied().collect() }
        } else if self.history.as_ref()?.is_complete() && epoch.backup == Some(cx.me) {
            CopyState::Backup
        } else if self.following.is_some() {
            CopyState::Learning
        } else {
            CopyState::Retired
        };
        Some(CopyStatus {
            partition: self.partition,
            epoch: epoch.number,
            placement: epoch.placement(),
            state,
            bytes: self.history.as_ref().map_or(0, History::bytes),
            load: self.leader.as_ref().map_or(0, |leader| leader.load.rate),
        })
    }
}
