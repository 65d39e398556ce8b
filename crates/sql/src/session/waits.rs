//! Who waits for whom, across the cluster.
//!
//! A lock table knows only attempts, the shard that runs an attempt knows its session's pid, and the
//! session's own shard knows its statement. So a survey takes three rounds, and is of no one instant.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use shardline_transaction::Blocked;
use shardline_transaction::replication::NodeId;

use super::registry::Request;
use super::{Activity, Sessions};

#[derive(Default)]
pub struct Waits {
    /// The longest first.
    pub all: Vec<Blocked>,
    /// How many nodes did not answer.
    pub(crate) silent: usize,
    pids: BTreeMap<String, u32>,
    sessions: BTreeMap<u32, Activity>,
}

impl Waits {
    /// None for work that no session runs, and for a commit whose coordinator has failed.
    pub fn pid_of(&self, attempt: &str) -> Option<u32> {
        self.pids.get(attempt).copied()
    }

    pub(crate) fn session_of(&self, attempt: &str) -> Option<&Activity> {
        self.sessions.get(&self.pid_of(attempt)?)
    }

    /// Its session's latest, without constants.
    pub fn statement_of(&self, attempt: &str) -> Option<String> {
        Some(crate::parse::redacted(&self.session_of(attempt)?.query))
    }

    pub(crate) fn of_session(&self, pid: u32) -> impl Iterator<Item = &Blocked> {
        self.all.iter().filter(move |it| self.pid_of(&it.wait.attempt) == Some(pid))
    }
}

impl Sessions {
    /// So many of the longest waits for rows.
    pub async fn survey_waits(&self, most: usize) -> Waits {
        self.survey_waits_on(&self.nodes_for(None), most).await
    }

    pub(super) async fn survey_waits_on(&self, nodes: &[NodeId], most: usize) -> Waits {
        let (found, silent) = self.gather::<Blocked>(nodes.into(), &Request::Waits(most)).await;
        let mut all = Vec::from_iter(found.into_iter().map(|(_, wait)| wait));
        keep_longest(&mut all, most);
        if all.is_empty() {
            return Waits { silent, ..Waits::default() };
        }
        let parties = all.iter().flat_map(|Blocked { wait, blockers, .. }| {
            blockers.iter().map(|it| it.attempt.clone()).chain([wait.attempt.clone()])
        });
        let (pids, _) = self.gather(nodes.into(), &Request::Identify(parties.collect())).await;
        let pids: BTreeMap<String, u32> = pids.into_iter().map(|(_, pair)| pair).collect();
        let describe = Request::Describe(pids.values().copied().collect());
        let (sessions, _) = self.gather::<Activity>(nodes.into(), &describe).await;
        Waits {
            all,
            silent,
            pids,
            sessions: sessions.into_iter().map(|(_, it)| (it.pid, it)).collect(),
        }
    }

    pub(super) fn own_waits(&self, most: usize) -> Vec<Blocked> {
        let mut waits = self.client.blocked();
        keep_longest(&mut waits, most);
        waits
    }

    pub(super) fn identify(&self, attempts: &BTreeSet<String>) -> Vec<(String, u32)> {
        // A block that is committing has left this shard's attempts, but not its session.
        let blocks = self.all().into_iter().filter_map(|backend| {
            let name = backend.transaction.borrow().name?;
            Some((name.attempt()?, backend.pid))
        });
        let all = self.client.labelled_attempts().into_iter().chain(blocks);
        all.filter(|(attempt, _)| attempts.contains(attempt)).collect()
    }
}

fn keep_longest(waits: &mut Vec<Blocked>, most: usize) {
    waits.sort_by_key(|it| Reverse(it.wait.waited_micros));
    waits.truncate(most);
}
