//! The pace of logins, which keeps a crowd of new connections from taking the threads that commit.

use std::time::{Duration, Instant};

use crate::lobby::Lobby;

/// A shard starts logins no closer together than this. They then take up to half of its thread.
const LOGIN_GAP: Duration = Duration::from_micros(400);
/// All shards' handshakes are on one thread, which keeps up with two shards at this rate.
const TLS_LOGIN_GAP: Duration = Duration::from_millis(1);
/// A timer is late by about this much, so that much of the schedule may be caught up at once.
const BURST: Duration = Duration::from_millis(3);
/// More clients than this in the lobby are a storm.
const STORM: usize = 256;
/// A shard's gap during a storm, while the node has commits that logins would delay.
const STORM_GAP: Duration = Duration::from_millis(3);
const COMMITTING_WITHIN: Duration = Duration::from_millis(50);
/// Then the usual pace returns, or clients that keep coming faster than the storm's would queue for ever.
const LONGEST_STORM: Duration = Duration::from_secs(10);

/// One node's clients that have connected, and whose logins have not started.
///
/// While any wait, the caller asks for [`Logins::take_turn`], and then starts the login of [`Logins::pop`].
pub struct Logins<Address, Client> {
    lobby: Lobby<Address, Client>,
    storm: Storm,
    gives_way: bool,
    next_turn: Instant,
    shards: u32,
    has_tls: bool,
}

impl<Address: Copy + Eq, Client> Logins<Address, Client> {
    pub fn new(shards: u32, has_tls: bool, now: Instant) -> Self {
        let (lobby, storm) = (Lobby::new(), Storm::default());
        Logins { lobby, storm, gives_way: false, next_turn: now, shards, has_tls }
    }

    pub fn waiting(&self) -> usize {
        self.lobby.waiting()
    }

    /// Returns a client that there is no room for, whose connection is to be closed.
    pub fn arrive(&mut self, client: Client, from: Address) -> Option<Client> {
        self.lobby.push(client, from)
    }

    /// Takes the turn for one login, or else says when to ask again.
    pub fn take_turn(&mut self, now: Instant) -> Result<(), Instant> {
        if self.next_turn > now + BURST {
            return Err(self.next_turn - BURST);
        }
        let usual =
            if self.has_tls { TLS_LOGIN_GAP / self.shards.min(2) } else { LOGIN_GAP / self.shards };
        let gap = if self.gives_way { usual.max(STORM_GAP / self.shards) } else { usual };
        self.next_turn = self.next_turn.max(now) + gap;
        Ok(())
    }

    /// How long the next login should wait for the thread of TLS handshakes to catch up. On a slow
    /// CPU a storm would otherwise move to that thread's queue, where logins time out.
    pub fn wait_for_handshakes(&self) -> Option<Duration> {
        (self.has_tls && self.waiting() > STORM).then_some(STORM_GAP)
    }

    /// The client whose turn it is. `syncs` counts the syncs of the log, which show that commits go on.
    pub fn pop(&mut self, now: Instant, syncs: u64) -> Option<(Client, Address)> {
        let next = self.lobby.pop();
        self.gives_way = self.storm.gives_way(now, self.waiting(), syncs);
        next
    }
}

#[derive(Default)]
struct Storm {
    since: Option<Instant>,
    syncs: u64,
    synced_at: Option<Instant>,
}

impl Storm {
    /// Whether logins give way to commits, with so many clients waiting and so many syncs of the log so far.
    fn gives_way(&mut self, now: Instant, waiting: usize, syncs: u64) -> bool {
        self.since = (waiting > STORM).then(|| self.since.unwrap_or(now));
        if std::mem::replace(&mut self.syncs, syncs) != syncs {
            self.synced_at = Some(now);
        }
        self.since.is_some_and(|since| now - since < LONGEST_STORM)
            && self.synced_at.is_some_and(|at| now - at < COMMITTING_WITHIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_storm_gives_way_and_only_to_commits_and_not_for_ever() {
        let (mut storm, start) = (Storm::default(), Instant::now());
        let mut at = |seconds, waiting, syncs| {
            storm.gives_way(start + Duration::from_secs(seconds), waiting, syncs)
        };
        assert!(!at(0, STORM, 1), "a pool is no storm");
        assert!(at(1, 5000, 2));
        assert!(!at(2, 5000, 2), "nothing commits");
        assert!(at(3, 5000, 3));
        assert!(!at(12, 5000, 4), "it has lasted too long");
        assert!(!at(13, 0, 5));
        assert!(at(14, 5000, 6), "this is another");
    }
}
