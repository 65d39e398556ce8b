//! What changed between two rounds, in sentences. A node's partitions tend to move together, so
//! they share a sentence, and a dead machine makes two lines however much it held.

use std::collections::{BTreeMap, BTreeSet};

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
}

struct Seen {
    name: String,
    state: &'static str,
    failovers: u64,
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
            (member.profile.id(), Seen { name, state, failovers })
        });
        let before = std::mem::replace(&mut self.nodes, nodes.collect());
        let mut news = BTreeMap::<_, BTreeSet<_>>::new();
        for (id, now) in self.nodes.iter().filter(|_| !before.is_empty()) {
            let change = match (before.get(id).map(|then| then.state), now.state) {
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
}

/// What the nodes' pasts show of deaths and restarts, the oldest first.
pub fn recall(pasts: &Pasts, is_down: impl Fn(&str) -> bool, now: u64) -> Vec<Event> {
    let mut news = BTreeMap::<_, BTreeSet<_>>::new();
    for (name, past) in pasts {
        let mut add = |at: u64, kind, did| {
            news.entry((at.min(now), kind, did)).or_default().insert(name.as_str());
        };
        for ((then, earlier), (later_at, later)) in past.iter().zip(past.iter().skip(1)) {
            if earlier.incarnation != later.incarnation {
                add(then + STEP_MS / 2, Kind::Down, "stopped answering");
                add(*later_at, Kind::Up, "came back");
            }
        }
        if let Some((last, _)) = past.last_key_value().filter(|_| is_down(name)) {
            add(last + STEP_MS / 2, Kind::Down, "stopped answering");
        }
    }
    let events = news.into_iter().map(|((at, kind, did), names)| Event {
        at,
        kind,
        text: format!("{} {did}", list(&names)),
    });
    events.collect()
}

fn list(nodes: &BTreeSet<&str>) -> String {
    names(&Vec::from_iter(nodes.iter().copied()))
}
