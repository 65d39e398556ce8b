//! What changed between two rounds, in sentences. A node's partitions tend to move together, so
//! they share a sentence, and a dead machine makes two lines however much it held.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::Serialize;
use shardline_replication::{NodeId, PartitionId};

use super::past::{Pasts, STEP_MS};
use super::view::{Round, state_of};
use crate::text::{count, names};

#[derive(Clone, Serialize)]
pub struct Event {
    pub at: u64,
    kind: Kind,
    pub text: String,
}

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Down,
    Up,
    Failover,
    Move,
    Gap,
}

impl Event {
    pub fn gap(at: u64) -> Event {
        let text =
            "The console was closed. Of that time it lists only the last five minutes' restarts";
        Event { at, kind: Kind::Gap, text: text.into() }
    }

    pub fn is_gap(&self) -> bool {
        self.kind == Kind::Gap
    }
}

struct Seen {
    name: String,
    state: &'static str,
    failovers: u64,
    /// None if it is down.
    incarnation: Option<u64>,
}

#[derive(Default)]
pub struct Changes {
    nodes: BTreeMap<NodeId, Seen>,
    /// Who last served each partition, even if nobody does now.
    servers: BTreeMap<PartitionId, NodeId>,
    is_moving: bool,
}

impl Changes {
    pub fn find(&mut self, round: &Round, servers: &BTreeMap<PartitionId, NodeId>) -> Vec<Event> {
        let nodes = round.nodes.iter().map(|(member, stats)| {
            let (name, state) = (member.profile.name.clone(), state_of(member, stats.as_ref()));
            let failovers = stats.as_ref().map_or(0, |stats| stats.failovers);
            let incarnation = stats.as_ref().map(|stats| stats.incarnation);
            (member.profile.id(), Seen { name, state, failovers, incarnation })
        });
        let before = std::mem::replace(&mut self.nodes, nodes.collect());
        let mut news = BTreeMap::<_, BTreeSet<_>>::new();
        for (id, now) in self.nodes.iter().filter(|_| !before.is_empty()) {
            let incarnations =
                before.get(id).and_then(|then| then.incarnation).zip(now.incarnation);
            let change = match (before.get(id).map(|then| then.state), now.state) {
                _ if incarnations.is_some_and(|(then, now)| then != now) => {
                    (Kind::Down, "restarted")
                }
                (Some(then), now) if then == now => continue,
                (None, _) => (Kind::Up, "joined"),
                (_, "down") => (Kind::Down, "stopped answering"),
                (_, "draining") => (Kind::Move, "began to drain"),
                _ => (Kind::Up, "came back"),
            };
            news.entry(change).or_default().insert(now.name.as_str());
        }
        for (_, gone) in before.iter().filter(|(id, _)| !self.nodes.contains_key(id)) {
            news.entry((Kind::Move, "left the cluster")).or_default().insert(&gone.name);
        }

        let all_answer = self.nodes.values().all(|node| node.state != "down");
        let mut moves = BTreeMap::<_, (usize, BTreeSet<_>, BTreeSet<_>)>::new();
        for (&partition, &to) in servers {
            let Some(from) = self.servers.insert(partition, to).filter(|from| *from != to) else {
                continue;
            };
            let (giver, taker) = (self.nodes.get(&from), &self.nodes[&to]);
            // A node that was only cut off or paused may be answering again by now.
            let is_failover = giver.is_some_and(|giver| giver.state == "down")
                || all_answer
                    && before.get(&to).is_some_and(|then| taker.failovers > then.failovers);
            let change =
                if is_failover { (Kind::Failover, "failed over") } else { (Kind::Move, "moved") };
            let (partitions, givers, takers) = moves.entry(change).or_default();
            *partitions += 1;
            givers.insert(giver.or(before.get(&from)).map_or("a former node", |giver| &giver.name));
            takers.insert(taker.name.as_str());
        }

        let news =
            news.iter().map(|((kind, did), names)| (*kind, format!("{} {did}", list(names))));
        let moves = moves.iter().map(|((kind, did), (partitions, from, to))| {
            (
                *kind,
                format!(
                    "{} {did} from {} to {}",
                    count(*partitions, "partition"),
                    list(from),
                    list(to)
                ),
            )
        });
        let is_moving = round.moves_left().map_or(self.is_moving, |left| left > 0);
        let has_ended = std::mem::replace(&mut self.is_moving, is_moving) && !is_moving;
        let end = has_ended.then(|| (Kind::Up, "All moves are done".into()));
        news.chain(moves)
            .chain(end)
            .map(|(kind, text)| Event { at: round.at, kind, text })
            .collect()
    }

    pub fn down(&self) -> BTreeSet<String> {
        self.nodes.values().filter(|it| it.state == "down").map(|it| it.name.clone()).collect()
    }

    /// The deaths and restarts of a time that ends with the last round, the oldest first. What the pasts
    /// do not show is dated by that round, so the last word on each node is true.
    pub fn recall(
        &self,
        pasts: &Pasts,
        were_down: &BTreeSet<String>,
        time: Range<u64>,
    ) -> Vec<Event> {
        let mut news = BTreeMap::<_, BTreeSet<_>>::new();
        for Seen { name, incarnation, .. } in self.nodes.values() {
            let past = pasts.get(name).into_iter().flatten();
            // Its past may have nothing yet of its present incarnation.
            let steps = past.map(|(&at, it)| (at, Some(it.incarnation)));
            let steps = Vec::from_iter(steps.chain([(time.end, *incarnation)]));
            let mut is_said_down = were_down.contains(name);
            let mut add = |at: u64, kind, did| {
                news.entry((at.min(time.end), kind, did)).or_default().insert(name.as_str());
            };
            for (&(then, earlier), &(at, later)) in steps.iter().zip(&steps[1..]) {
                if earlier == later {
                    continue;
                }
                if !is_said_down && then + STEP_MS / 2 > time.start {
                    add(at.min(then + STEP_MS / 2), Kind::Down, "stopped answering");
                    is_said_down = true;
                }
                if is_said_down && later.is_some() && at > time.start {
                    add(at, Kind::Up, "came back");
                    is_said_down = false;
                }
            }
            match (is_said_down, incarnation) {
                (true, Some(_)) => add(time.end, Kind::Up, "had come back"),
                (false, None) => add(time.end, Kind::Down, "had stopped answering"),
                _ => {}
            }
        }
        let events = news.into_iter().map(|((at, kind, did), names)| Event {
            at,
            kind,
            text: format!("{} {did}", list(&names)),
        });
        events.collect()
    }
}

fn list(nodes: &BTreeSet<&str>) -> String {
    names(&Vec::from_iter(nodes.iter().copied()))
}
