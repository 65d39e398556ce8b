//! Carries out reunions. Any node in trouble inquires, but only the one that finds itself the
//! leader convenes, which keeps rivals rare. A reunion is always safe, so the guesswork here about
//! when one is needed affects only time. The rules are in [`crate::reunion`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{RETRY, Replica};
use crate::context::Context;
use crate::history::History;
use crate::message::Topic;
use crate::{Answer, Epoch, EpochNumber, Event, NodeId, Peer, Stamp, Time, Verdict, judge};

/// How long answers are trusted to be current, and how long a reunion waits to be accepted.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Reunion {
    pub missing: BTreeSet<NodeId>,
    asked: BTreeSet<NodeId>,
    answers: BTreeMap<NodeId, Answer>,
    /// The epochs in which answerers expect to serve.
    serving: BTreeMap<NodeId, EpochNumber>,
    /// This node's proposal, and who has yet to accept it.
    convened: Option<(Epoch, BTreeSet<NodeId>)>,
    started_at: Time,
    repeat_at: Time,
    /// It goes on until then even if this node sees no trouble itself.
    urged_until: Time,
    /// Whether its proposal goes on with rows that may be old or empty.
    accepts_loss: bool,
    /// Since when this node has been the leader, and short of rows.
    fetching_since: Option<Time>,
}

impl Reunion {
    fn start_over(&mut self, now: Time) {
        let (missing, fetching_since) = (std::mem::take(&mut self.missing), self.fetching_since);
        let (urged_until, repeat_at) = (self.urged_until, self.repeat_at);
        *self = Reunion {
            missing,
            started_at: now,
            repeat_at,
            urged_until,
            fetching_since,
            ..Reunion::default()
        };
    }
}

impl Replica {
    fn answer(&self, cx: &Context) -> Answer {
        Answer {
            incarnation: cx.me.incarnation,
            standing: self.standing.clone(),
            settled: cx.settled(self.partition),
            tip: self.history.as_ref().map(History::tip),
            complete: self.history.as_ref().is_some_and(History::is_complete),
        }
    }

    /// Whether this node would lead a reunion, if only it had the rows.
    pub(super) fn is_fetching(&self) -> bool {
        self.reunion.as_ref().is_some_and(|reunion| reunion.fetching_since.is_some())
    }

    fn is_in_trouble(&self, cx: &Context) -> bool {
        let epoch = cx.route(self.partition);
        if self.expects_to_serve(cx).is_some() {
            return false;
        }
        let is_backing = epoch.backup == Some(cx.me) && self.lost_partner(cx).is_none();
        !self.standing.permits(epoch.number)
            || epoch.has_copy_on(cx.me.node) && !is_backing
            || cx.is_heir(&epoch)
    }

    pub(super) fn consider_reunion(&mut self, cx: &mut Context) {
        let urged = self.reunion.as_ref().is_some_and(|reunion| cx.now < reunion.urged_until);
        if !urged && !self.is_in_trouble(cx) {
            return self.reunion = None;
        }
        let (partition, now) = (self.partition, cx.now);
        let reunion = self.reunion.get_or_insert_with(|| Reunion {
            started_at: now,
            // A note just taken most likely holds, and the news of it is on its way.
            repeat_at: now + RETRY,
            ..Reunion::default()
        });
        if now < reunion.repeat_at {
            return;
        }
        reunion.repeat_at = now + RETRY + Duration::from_millis(cx.rng.u64(..100));
        if now - reunion.started_at > PATIENCE + 2 * cx.log.stall(now) {
            reunion.start_over(now);
        }
        if let Some((proposal, awaited)) = &reunion.convened {
            for &node in awaited {
                let (proposal, answer) = (Box::new(*proposal), reunion.answers[&node].clone());
                cx.tell(node, partition, Topic::Convene { proposal, answer: Box::new(answer) });
            }
        } else {
            reunion.asked.extend(cx.route(partition).nodes().chain([cx.me.node]));
            reunion.asked.iter().for_each(|&node| cx.tell(node, partition, Topic::Inquire));
        }
    }

    pub(super) fn on_urge(&mut self, cx: &mut Context, from: Peer) {
        let fresh = || Reunion { started_at: cx.now, ..Reunion::default() };
        let reunion = self.reunion.get_or_insert_with(fresh);
        reunion.urged_until = cx.now + 5 * RETRY;
        reunion.asked.insert(from.node);
        self.consider_reunion(cx);
    }

    pub(super) fn on_inquire(&mut self, cx: &mut Context, from: Peer) {
        cx.redirect(from.node, self.partition);
        let (answer, serving) = (Box::new(self.answer(cx)), self.expects_to_serve(cx));
        cx.tell(from.node, self.partition, Topic::Answer { answer, serving });
    }

    pub(super) fn on_answer(
        &mut self,
        cx: &mut Context,
        from: Peer,
        answer: Answer,
        serving: Option<EpochNumber>,
    ) {
        let (own, own_serving) = (self.answer(cx), self.expects_to_serve(cx));
        let Some(reunion) = self.reunion.as_mut().filter(|r| r.convened.is_none()) else { return };
        for (node, answer, serving) in
            [(from.node, answer, serving), (cx.me.node, own, own_serving)]
        {
            reunion.answers.insert(node, answer);
            reunion.serving.insert(node, serving.unwrap_or_default());
        }
        let members = cx.directory.members().keys().copied();
        let verdict = judge(&reunion.answers, members, |node| cx.directory.state_of(node));
        reunion.missing.clear();
        let top = reunion.answers.values().map(|answer| answer.standing.top()).max();
        let needless = reunion.serving.values().copied().max() >= top;
        match verdict {
            Verdict::Missing(nodes) => {
                for &node in nodes.iter().filter(|&&node| reunion.asked.insert(node)) {
                    cx.tell(node, self.partition, Topic::Inquire);
                }
                reunion.missing = nodes;
            }
            _ if needless || cx.solitude.is_in_doubt(cx.now) => {}
            Verdict::NoGoodCopy => cx.count("no good copy"),
            Verdict::Lead { leader, .. } if leader != cx.me.node => {
                cx.tell(leader, self.partition, Topic::Urge);
            }
            Verdict::Lead { number, loss_accepted, .. } => {
                reunion.accepts_loss = loss_accepted;
                if self.gather_rows(cx, loss_accepted) {
                    self.convene(cx, number);
                }
            }
        }
    }

    /// Returns whether the leader has its rows. If not, they are on some former copy's disk.
    fn gather_rows(&mut self, cx: &mut Context, loss_accepted: bool) -> bool {
        let reunion = self.reunion.as_mut().expect("a reunion is under way");
        let Some(history) = &self.history else {
            assert!(loss_accepted, "a leader has a copy");
            cx.count("partition emptied by an operator");
            self.open_empty_copy(cx, Stamp::default());
            return false;
        };
        if history.is_complete() {
            return true;
        }
        let since = *reunion.fetching_since.get_or_insert(cx.now);
        if loss_accepted && !self.assembly.is_under_way() && cx.now - since > PATIENCE {
            reunion.fetching_since = None;
            self.drop_copy(cx);
        } else {
            cx.count("reunion fetched rows");
            let members: Vec<NodeId> = cx.directory.members().keys().copied().collect();
            self.ask_nodes_for_rows(cx, &members);
        }
        false
    }

    fn convene(&mut self, cx: &mut Context, number: EpochNumber) {
        let reunion = self.reunion.as_mut().expect("a reunion is under way");
        let (me, route) = (cx.me, cx.route(self.partition));
        let best_beside = |beside: &[NodeId]| {
            let apart = reunion.answers.iter().filter(|&(&node, _)| {
                beside.iter().all(|&other| cx.directory.are_apart(node, other))
            });
            let best = apart.max_by_key(|&(&node, a)| (a.complete, a.tip, route.has_copy_on(node)));
            best.map(|(&node, answer)| Peer { node, incarnation: answer.incarnation })
        };
        let backup = best_beside(&[me.node]);
        let arbiter = backup.and_then(|backup| best_beside(&[me.node, backup.node]));
        // A partition goes on with one disk only if the cluster has no other machine.
        if backup.is_none() && cx.directory.members().keys().any(|&n| cx.suits(n, &[me.node])) {
            if let Some(spare) = cx.spare(&[me.node]) {
                reunion.asked.insert(spare.node);
            }
            return;
        }

        cx.count("reunion");
        let number = number.max(route.number.next());
        let inherits = self.history.as_ref().expect("a leader has a copy").tip();
        let proposal = Epoch { number, primary: me, backup, arbiter, inherits };
        reunion.convened = Some((proposal, reunion.answers.keys().copied().collect()));
        (reunion.started_at, reunion.repeat_at) = (cx.now, cx.now);
        self.fence(cx, proposal);
        self.consider_reunion(cx);
    }

    pub(super) fn on_convene(
        &mut self,
        cx: &mut Context,
        from: Peer,
        proposal: Epoch,
        answer: &Answer,
    ) {
        // Accepting only if unchanged makes all the answers true at one instant.
        let unchanged = self.answer(cx) == *answer && self.standing.permits(proposal.number);
        let repeated =
            answer.incarnation == cx.me.incarnation && self.standing.notes.contains(&proposal);
        if unchanged {
            cx.count("reunion accepted");
            self.fence(cx, proposal);
        }
        let (proposal, accepted) = (Box::new(proposal), unchanged || repeated);
        cx.tell_when_synced(from.node, self.partition, Topic::Convened { proposal, accepted });
    }

    pub(super) fn on_convened(
        &mut self,
        cx: &mut Context,
        from: Peer,
        proposal: Epoch,
        accepted: bool,
    ) {
        let Some(reunion) = &mut self.reunion else { return };
        let Some((_, awaited)) = reunion.convened.as_mut().filter(|(own, _)| *own == proposal)
        else {
            return;
        };
        if !accepted && awaited.contains(&from.node) {
            cx.count("reunion refused");
            reunion.start_over(cx.now);
        } else if awaited.remove(&from.node) && awaited.is_empty() {
            tracing::info!(partition = %self.partition, epoch = %proposal.number, "reunited");
            if reunion.accepts_loss {
                cx.events.push_back(Event::LossAccepted);
            }
            self.declare(cx, &cx.route(self.partition), proposal);
        }
    }
}
