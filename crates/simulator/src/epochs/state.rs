//! What the model knows at one moment: the nodes' disks, and all that was ever sent about each epoch.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use shardline_store::Rows;
use shardline_transaction::replication::{
    DiskState, Epoch, EpochNumber, EpochState, History, Incarnation, Lsn, NodeId, Peer, RecordId,
};

use super::log_handover::Offer;
use super::rehearsal::Other;
use super::unwitnessed::Mark;

pub type NodeSet = u8;

pub fn bit(node: NodeId) -> NodeSet {
    1 << node.0
}

/// A real history, shared between states until one of them changes it.
#[derive(Clone)]
pub struct Log(Arc<History>);

impl Log {
    pub fn new(base: RecordId, rows: Option<Rows>) -> Log {
        Log(Arc::new(History::new(base, rows)))
    }

    /// With the tip, which names the records, this is all that tells two logs apart.
    fn outline(&self) -> (RecordId, Lsn, RecordId, bool) {
        (self.base(), self.commit_point().lsn, self.tip(), self.is_complete())
    }

    pub fn settle_through(&mut self, commit_point: Lsn) {
        self.advance_commit_point(commit_point);
        self.forget_through(commit_point);
    }
}

impl Deref for Log {
    type Target = History;

    fn deref(&self) -> &History {
        &self.0
    }
}

impl DerefMut for Log {
    fn deref_mut(&mut self) -> &mut History {
        Arc::make_mut(&mut self.0)
    }
}

impl PartialEq for Log {
    fn eq(&self, other: &Log) -> bool {
        self.outline() == other.outline()
    }
}

impl Hash for Log {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.outline().hash(hasher);
    }
}

#[derive(Clone, Hash, PartialEq)]
pub struct Disk {
    /// Tells apart the logs that one node has begun.
    pub log: u8,
    /// A bit for each of its node's starts that it has logged.
    pub starts: u64,
    pub epoch_state: EpochState,
    /// What its directory says.
    pub replicated: Epoch,
    pub copy: Option<Log>,
    pub mark: Mark,
}

impl Disk {
    /// One that has just joined, through a node whose directory is as old as can be.
    pub fn empty(first: Epoch) -> Disk {
        Disk {
            log: 0,
            starts: 0,
            epoch_state: EpochState::new(first),
            replicated: first,
            copy: None,
            mark: Mark::Absent,
        }
    }

    pub fn learn(&mut self, replicated: Epoch) {
        self.replicated = replicated;
        self.epoch_state.advance_to(replicated);
    }

    fn answers_alike(&self, other: &Disk) -> bool {
        let told = |disk: &Disk| disk.copy.as_ref().map(|copy| (copy.tip(), copy.is_complete()));
        (&self.epoch_state, self.replicated, told(self))
            == (&other.epoch_state, other.replicated, told(other))
    }
}

#[derive(Clone, Hash, PartialEq)]
pub struct Node {
    pub incarnation: Incarnation,
    pub lost: bool,
    /// Whether it has ever had a bad disk. Kept only where that can excuse a refusal.
    pub is_spoilt: bool,
    /// Whether it can tell that its disk is an old copy.
    pub is_put_back: bool,
    pub is_sealed: bool,
    pub is_reverted: bool,
    /// Whether recoveries take it for lost, though it runs.
    pub is_given_up: bool,
    /// The latest epoch that it has followed, while its disk does not yet show that. It acts in no
    /// earlier one: following may have replaced the copy that it would act on.
    pub route: Option<EpochNumber>,
    pub disk: Arc<Disk>,
}

/// An epoch, from its proposal on.
#[derive(Clone, Hash, PartialEq)]
pub struct Term {
    pub epoch: Epoch,
    /// The epoch whose nodes may yet consent to it.
    pub parent: Option<Epoch>,
    /// For a reunion: who has yet to accept, and who is no longer as it answered.
    pub awaited: NodeSet,
    pub changed: NodeSet,
    pub holds: bool,
    pub stamped: bool,
    /// The log in its primary's memory. All of it has been sent, and may arrive even if that dies.
    pub stream: Option<Log>,
    /// By the primary and by the backup.
    pub synced: [RecordId; 2],
    pub replicated: bool,
}

impl Term {
    pub fn new(epoch: Epoch) -> Term {
        let (parent, awaited, changed, holds, stamped, stream, synced, replicated) =
            Default::default();
        Term { epoch, parent, awaited, changed, holds, stamped, stream, synced, replicated }
    }

    pub fn on_both_disks(&self) -> RecordId {
        self.epoch.backup.map_or(self.synced[0], |_| self.synced[0].min(self.synced[1]))
    }

    pub fn has_begun(&self) -> bool {
        self.on_both_disks().epoch == self.epoch.number
    }
}

#[derive(Clone, Hash, PartialEq)]
pub struct State {
    pub nodes: Vec<Node>,
    /// In order of number. The first stays for ever.
    pub terms: Vec<Arc<Term>>,
    /// The last saved record; several, if saved histories have forked.
    pub saved: Vec<RecordId>,
    /// Disks as they once were.
    pub snapshots: BTreeMap<NodeId, Arc<Disk>>,
    /// The node whose bad disk or loss has not yet been made good.
    pub unmended: Option<NodeId>,
    /// The third node, while the others have no witness.
    pub away: Option<NodeId>,
    pub other: Other,
    pub offer: Option<Offer>,
    pub proposals: u8,
    pub writes: u8,
    pub strays: u8,
    pub faults: u8,
    pub panicked: bool,
}

impl State {
    pub fn new(nodes: u8, roles: u8) -> State {
        let role = |rank: u8| {
            let node = NodeId(rank.into());
            (rank < roles).then_some(Peer { node, incarnation: Incarnation(0) })
        };
        let (number, primary) = (EpochNumber(1), role(0).expect("an epoch has a primary"));
        let inherits = RecordId { epoch: number, lsn: Lsn(0) };
        let epoch = Epoch { number, primary, backup: role(1), arbiter: role(2), inherits };
        let log = Log::new(inherits, Some(Rows::default()));
        let node = |rank: u8| {
            let copy = epoch.has_copy_on(NodeId(rank.into())).then(|| log.clone());
            let disk = Arc::new(Disk { copy, starts: 1, ..Disk::empty(epoch) });
            Node {
                incarnation: Incarnation(0),
                lost: false,
                is_spoilt: false,
                is_put_back: false,
                is_sealed: false,
                is_reverted: false,
                is_given_up: false,
                route: None,
                disk,
            }
        };
        let first = Term {
            holds: true,
            stamped: true,
            stream: Some(log.clone()),
            synced: [inherits; 2],
            replicated: true,
            ..Term::new(epoch)
        };
        State {
            nodes: (0..nodes).map(node).collect(),
            terms: vec![Arc::new(first)],
            saved: vec![inherits],
            snapshots: BTreeMap::new(),
            unmended: None,
            away: None,
            other: Other::Absent,
            offer: None,
            proposals: 0,
            writes: 0,
            strays: 0,
            faults: 0,
            panicked: false,
        }
    }

    pub fn members(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        (0..self.nodes.len() as u64).map(NodeId)
    }

    /// The members that are not lost.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.members().filter(|&node| !self.node(node).lost)
    }

    pub fn node(&self, node: NodeId) -> &Node {
        &self.nodes[node.0 as usize]
    }

    pub fn node_mut(&mut self, node: NodeId) -> &mut Node {
        &mut self.nodes[node.0 as usize]
    }

    pub fn disk(&self, node: NodeId) -> &Disk {
        &self.node(node).disk
    }

    pub fn peer(&self, node: NodeId) -> Peer {
        Peer { node, incarnation: self.node(node).incarnation }
    }

    pub fn is_running(&self, peer: Peer) -> bool {
        self.peer(peer.node) == peer && !self.node(peer.node).lost
    }

    pub fn may_act(&self, peer: Peer, epoch: &Epoch) -> bool {
        self.is_running(peer)
            && self.disk(peer.node).epoch_state.permits(epoch.number)
            && !self.has_left(peer.node, epoch)
    }

    pub fn has_left(&self, node: NodeId, epoch: &Epoch) -> bool {
        self.node(node).route > Some(epoch.number)
    }

    /// The epochs whose primaries can get a write saved or a read confirmed.
    pub fn serving(&self) -> impl Iterator<Item = &Arc<Term>> {
        self.terms.iter().filter(|term| {
            term.has_begun() && term.epoch.copies().all(|copy| self.may_act(copy, &term.epoch))
        })
    }

    pub fn answer(&self, node: NodeId) -> DiskState {
        let Disk { epoch_state, replicated, copy, .. } = self.disk(node);
        let mut epoch_state = epoch_state.clone();
        epoch_state.witness(copy.as_ref().map(|copy| copy.commit_point()).unwrap_or_default());
        DiskState {
            incarnation: self.node(node).incarnation,
            epoch_state,
            replicated: *replicated,
            tip: copy.as_ref().map(|copy| copy.tip()),
            complete: copy.as_ref().is_some_and(|copy| copy.is_complete()),
            is_put_back: self.node(node).is_put_back || self.is_in_doubt(node),
        }
    }

    pub fn stamper(&self, number: EpochNumber) -> &Epoch {
        let term = self.terms.iter().find(|term| term.stamped && term.epoch.number == number);
        &term.expect("some epoch has stamped each record").epoch
    }

    fn descends(&self, mut tip: RecordId, from: RecordId) -> bool {
        while tip.epoch > from.epoch {
            tip = self.stamper(tip.epoch).inherits;
        }
        tip >= from
    }

    pub fn has_all_saved(&self, tip: RecordId) -> bool {
        self.saved.iter().all(|&saved| self.descends(tip, saved))
    }

    /// Whether some disk rules out an epoch that was fully replicated in another state.
    pub fn differs_from(&self, other: &State) -> bool {
        self.nodes().map(|node| self.progress(node)).any(|progress| {
            other.terms.iter().any(|term| term.replicated && progress.rules_out(term.epoch.into()))
        })
    }

    /// The rows that one node would send to complete another's copy, if they would.
    pub fn rows_for(&self, node: NodeId, from: NodeId) -> Option<(RecordId, Rows)> {
        let copy = self.disk(node).copy.as_ref().filter(|copy| !copy.is_complete())?;
        self.disk(from)
            .copy
            .as_ref()?
            .pin(copy.base())
            .filter(|&(record_id, _)| copy.contains(record_id))
    }

    /// Whether a node has every saved record, and has the rows or can get them.
    pub fn can_restore(&self, node: NodeId) -> bool {
        self.disk(node).copy.as_ref().is_some_and(|copy| {
            self.has_all_saved(copy.tip())
                && (copy.is_complete() || self.nodes().any(|n| self.rows_for(node, n).is_some()))
        })
    }

    /// Whether two nodes of one epoch have bad disks or are lost, and so may have gone on unseen. An
    /// arbiter's disk that is merely old cannot be told from a good one, and so excuses nothing.
    pub fn has_two_bad_disks(&self) -> bool {
        let states = self.nodes.iter().map(|node| &node.disk.epoch_state);
        states.flat_map(|it| it.promises.iter().chain([&it.established])).any(|epoch| {
            let is_bad = |&peer: &Peer| {
                let node = self.node(peer.node);
                node.lost
                    || !node.incarnation.shares_log_with(peer.incarnation)
                    || node.is_put_back && !self.is_running(peer)
                    || node.is_spoilt && epoch.has_copy_on(peer.node) && !self.is_running(peer)
            };
            epoch.peers().filter(is_bad).count() >= 2
        })
    }

    /// Whether a node was promised an epoch all by itself, and nobody can tell what it did in it.
    pub fn may_have_lost_lone_copy(&self) -> bool {
        let mut promises = self.nodes.iter().flat_map(|node| &node.disk.epoch_state.promises);
        promises.any(|Epoch { primary, backup, .. }| {
            backup.is_none() && !self.is_running(*primary) && self.node(primary.node).is_spoilt
        })
    }

    /// Whether a node is the backup of a settled epoch, and was so when its snapshot was taken.
    pub fn may_revert(&self, node: NodeId) -> bool {
        let is_backup = |it: &Arc<Term>| it.replicated && it.epoch.backup == Some(self.peer(node));
        self.snapshots.get(&node).is_some_and(|old| old.epoch_state == self.disk(node).epoch_state)
            && self.serving().any(is_backup)
    }

    pub fn save(&mut self, record_id: RecordId) {
        let mut saved = std::mem::take(&mut self.saved);
        if !saved.iter().any(|&later| self.descends(later, record_id)) {
            saved.retain(|&earlier| !self.descends(record_id, earlier));
            saved.push(record_id);
        }
        self.saved = saved;
    }

    pub fn term_mut(&mut self, index: usize) -> &mut Term {
        Arc::make_mut(&mut self.terms[index])
    }

    pub fn add_term(&mut self, term: Term) {
        let rank = |term: &Term| (term.epoch.number, term.epoch.primary, term.epoch.backup);
        let place = self.terms.partition_point(|other| rank(other) <= rank(&term));
        self.terms.insert(place, Arc::new(term));
        self.proposals += 1;
    }

    pub fn write_disk(&mut self, node: NodeId, change: impl FnOnce(&mut Disk)) {
        let mut disk = self.disk(node).clone();
        change(&mut disk);
        if !disk.answers_alike(self.disk(node)) {
            self.outdate_answers(node);
        }
        let node = self.node_mut(node);
        node.route.take_if(|route| *route <= disk.epoch_state.highest());
        node.disk = Arc::new(disk);
    }

    pub fn restart(&mut self, node: NodeId) {
        let log = Incarnation(u64::from(self.disk(node).log) << Incarnation::START_BITS);
        let incarnation = &mut self.node_mut(node).incarnation;
        *incarnation = Incarnation(incarnation.0 + 1).on_log_of(log);
        let start = incarnation.on_log_of(Incarnation(0)).0;
        Arc::make_mut(&mut self.node_mut(node).disk).starts |= 1 << start;
        self.node_mut(node).route = None;
        self.node_mut(node).is_sealed = false;
        self.outdate_answers(node);
    }

    fn outdate_answers(&mut self, node: NodeId) {
        for term in self.terms.iter_mut().filter(|term| term.awaited & bit(node) != 0) {
            Arc::make_mut(term).changed |= bit(node);
        }
    }
}
