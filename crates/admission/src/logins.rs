//! Which logins start: a few at once, and the newest first.
//!
//! A fixed pace would go on starting logins that a congested network cannot finish. And once the queue
//! is longer than its clients' patience, the oldest in it are always about to hang up.

use std::time::{Duration, Instant};

use crate::congestion::Congestion;
use crate::lobby::Lobby;
use crate::slots::{Slot, Slots};

const SLOTS_PER_SHARD: usize = 8;
/// Anybody can open a connection and stall, so a login's slot expires sooner than a transaction's.
const LONGEST_LEASE: Duration = Duration::from_millis(250);

/// One node's logins under way, and its clients that have connected and wait for theirs.
///
/// The caller ticks at [`Logins::next_tick`], or at once if clients wait and there is none.
pub struct Logins<Address, Client> {
    lobby: Lobby<Address, Client>,
    slots: Slots,
    most: usize,
    congestion: Congestion,
}

impl<Address: Copy + Eq, Client> Logins<Address, Client> {
    pub fn new(shards: usize, now: Instant) -> Self {
        let (lobby, slots, congestion) = (Lobby::new(), Slots::default(), Congestion::new(now));
        Logins { lobby, slots, most: SLOTS_PER_SHARD * shards, congestion }
    }

    pub fn waiting(&self) -> usize {
        self.lobby.waiting()
    }

    /// Returns a client that there is no room for, whose connection is to be closed.
    pub fn arrive(&mut self, client: Client, from: Address) -> Option<Client> {
        self.lobby.push(client, from)
    }

    /// Whether a client waits, and a slot is free for it.
    pub fn can_start(&self) -> bool {
        self.waiting() > 0 && self.slots.held() < self.most
    }

    /// The next client to log in. Those that have hung up are dropped, and take no turn.
    pub fn start(
        &mut self,
        now: Instant,
        has_hung_up: impl FnMut(&Client) -> bool,
    ) -> Option<(Client, Address, Slot)> {
        self.can_start().then_some(())?;
        let (client, from) = self.lobby.pop(has_hung_up)?;
        Some((client, from, self.slots.take(now)))
    }

    /// The login has succeeded or failed.
    pub fn finish(&mut self, slot: Slot) {
        self.slots.free(slot);
    }

    /// Empties the lobby.
    pub fn drain(&mut self) -> impl Iterator<Item = Client> {
        std::iter::from_fn(|| self.lobby.pop(|_| false).map(|(client, _)| client))
    }

    pub fn next_tick(&self) -> Option<Instant> {
        self.congestion.next_tick()
    }

    /// Expires slots, if a tick is due. `peers_delay` is the queueing delay at other nodes.
    pub fn tick(&mut self, now: Instant, peers_delay: Duration) {
        if self.next_tick().map_or(self.waiting() > 0, |due| due <= now) {
            let lease = self.congestion.tick(now, peers_delay);
            self.slots.expire(now, lease.min(LONGEST_LEASE));
            if self.waiting() > 0 {
                self.congestion.schedule();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CONGESTED: Duration = Duration::from_millis(100);

    /// Clients 0 to 99 have come from one address.
    fn crowd(now: Instant) -> Logins<u8, u32> {
        let mut logins = Logins::new(1, now);
        (0..100).for_each(|client| assert_eq!(logins.arrive(client, 0), None));
        logins
    }

    fn start_all(logins: &mut Logins<u8, u32>, now: Instant) -> (Vec<u32>, Vec<Slot>) {
        std::iter::from_fn(|| logins.start(now, |_| false)).map(|it| (it.0, it.2)).unzip()
    }

    #[test]
    fn a_few_start_at_once_and_the_newest_first_but_the_oldest_does_not_starve() {
        let now = Instant::now();
        let mut logins = crowd(now);
        let (clients, mut slots) = start_all(&mut logins, now);
        assert_eq!(clients, [99, 98, 97, 96, 95, 94, 93, 0]);
        logins.finish(slots.remove(0));
        assert_eq!(start_all(&mut logins, now).0, [92]);
    }

    #[test]
    fn those_that_have_hung_up_take_no_turn() {
        let now = Instant::now();
        let mut logins = crowd(now);
        let started = std::iter::from_fn(|| logins.start(now, |client| client % 25 != 0));
        assert_eq!(Vec::from_iter(started.map(|it| it.0)), [75, 50, 25, 0]);
        assert_eq!(logins.waiting(), 0);
    }

    #[test]
    fn addresses_take_turns() {
        let now = Instant::now();
        let mut logins = crowd(now);
        logins.arrive(1000, 1);
        logins.arrive(100, 0);
        assert_eq!(start_all(&mut logins, now).0[..3], [100, 1000, 99]);
    }

    #[test]
    fn logins_that_stall_are_passed_soon_unless_the_cluster_is_congested() {
        for (delay, least, most) in [(Duration::ZERO, 2, 10), (CONGESTED, 250, 260)] {
            let start = Instant::now();
            let mut logins = crowd(start);
            let _stalled = start_all(&mut logins, start);
            let passed_at = (0..1000).find(|&millis| {
                logins.tick(start + Duration::from_millis(millis), delay);
                logins.can_start()
            });
            assert!(passed_at.is_some_and(|at| (least..=most).contains(&at)), "{passed_at:?}");
        }
    }
}
