//! A node and its peers, each with a clock of its own, and a tunnel in front of the node.

use std::collections::VecDeque;
use std::time::Duration;

use super::*;

const STEP: Duration = Duration::from_micros(20);
const SECOND: Duration = Duration::from_secs(1);

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Default)]
struct Peer {
    lane: Lane,
    path: Path,
    has_waiting: bool,
    /// Beyond the tunnel's.
    delay: Duration,
    in_flight: VecDeque<(Duration, Option<Stamp>)>,
}

#[derive(Default)]
struct World {
    now: Duration,
    pacer: Pacer,
    peers: Vec<Peer>,
    /// Each peer has a packet once in so many steps.
    steps_per_packet: u128,
    /// The tunnel's time for a write, and the time until it is free.
    cost: Duration,
    queue: Duration,
    /// The node reads its links once in this time.
    turn: Duration,
    read_at: Duration,
    /// By how much the peers' clocks are slow, in parts per million.
    drift: u32,
    longest_gap: Duration,
}

impl World {
    /// It has run for a second with no queue.
    fn new(peers: usize) -> World {
        let peers = (0..peers).map(|_| Peer::default()).collect();
        let mut world = World { peers, steps_per_packet: 50, ..World::default() };
        assert_eq!(world.run(SECOND), Duration::ZERO);
        world
    }

    /// Returns the longest gap in that time.
    fn run(&mut self, span: Duration) -> Duration {
        let end = self.now + span;
        while self.now < end {
            self.now += STEP;
            self.queue = self.queue.saturating_sub(STEP);
            self.write();
            if self.now >= self.read_at + self.turn {
                self.read();
            }
        }
        std::mem::take(&mut self.longest_gap)
    }

    fn write(&mut self) {
        let (step, gap) = (self.now.as_nanos() / STEP.as_nanos(), self.pacer.gap());
        for (rank, peer) in self.peers.iter_mut().enumerate() {
            let clock = self.now - self.now * self.drift / 1_000_000 + SECOND * 1000 * rank as u32;
            peer.has_waiting |= (step + rank as u128).is_multiple_of(self.steps_per_packet);
            if peer.has_waiting && peer.lane.held_until(gap, clock).is_none() {
                (peer.has_waiting, self.queue) = (false, self.queue + self.cost);
                let stamp = peer.lane.on_write(Duration::ZERO, clock);
                peer.in_flight.push_back((self.now + self.queue + peer.delay, stamp));
            }
        }
    }

    fn read(&mut self) {
        self.pacer.maintain(self.peers.len(), self.now);
        for Peer { in_flight, path, .. } in &mut self.peers {
            while let Some((_, stamp)) = in_flight.pop_front_if(|(at, _)| *at <= self.now) {
                let stamp = stamp.map(|it| Stamp::decode(it.encode()));
                stamp
                    .into_iter()
                    .for_each(|it| self.pacer.on_stamp(path, it, self.read_at..self.now));
            }
        }
        (self.read_at, self.longest_gap) = (self.now, self.longest_gap.max(self.pacer.gap()));
    }
}

#[test]
fn a_tunnel_that_is_sent_many_times_its_capacity_keeps_a_short_queue_however_long_that_lasts() {
    for (peers, cost) in [(3, 400), (12, 150), (70, 50), (70, 400)] {
        let mut world = World::new(peers);
        world.cost = Duration::from_micros(cost);
        // The last is sent 28 times its capacity, and has a backlog before the first late write arrives.
        world.run(2 * SECOND);
        for _ in 0..200 {
            assert!(!world.run(millis(100)).is_zero());
            assert!(world.queue < 2 * LONGEST_GAP, "{peers} peers at {cost} µs: {:?}", world.queue);
        }
        world.cost = Duration::ZERO;
        world.run(SECOND + millis(100));
        assert_eq!(world.run(SECOND), Duration::ZERO);
    }
}

#[test]
fn a_node_that_is_busy_or_paused_asks_for_no_gap() {
    let mut world = World::new(3);
    for turn in [1, 3, 10, 50, 700] {
        world.turn = millis(turn);
        // A peer that awaits an answer writes only just after each turn.
        world.steps_per_packet = world.turn.as_nanos() / STEP.as_nanos();
        world.peers.resize_with(20, Peer::default);
        assert_eq!(world.run(2 * SECOND), Duration::ZERO, "turns of {turn} ms");
    }
}

#[test]
fn a_host_that_stalls_the_tunnel_again_and_again_gets_no_longer_a_gap_than_a_stall() {
    let mut world = World::new(400);
    world.steps_per_packet = 400;
    let stall = millis(8);
    for _ in 0..200 {
        world.queue += stall;
        assert!(world.run(stall) <= stall);
    }
}

#[test]
fn a_slow_peer_does_not_slow_the_others() {
    for peers in [1, 2, 3, 40] {
        let mut world = World::new(peers);
        world.peers[0].delay = millis(200);
        assert_eq!(world.run(SECOND), Duration::ZERO, "{peers} peers");
    }
}

#[test]
fn clocks_that_drift_apart_show_no_queue() {
    let mut world = World::new(8);
    world.drift = 500;
    assert_eq!(world.run(10 * SECOND), Duration::ZERO);
}

#[test]
fn a_lasting_step_in_every_delay_is_taken_for_distance_within_four_seconds() {
    for (peers, step) in [(3, millis(2)), (3, millis(500)), (40, millis(25))] {
        let mut world = World::new(peers);
        world.peers.iter_mut().for_each(|peer| peer.delay = step);
        assert!(world.run(4 * SECOND) <= millis(peers as u64));
        assert_eq!(world.run(SECOND), Duration::ZERO, "{peers} peers, {step:?}");
    }
}

#[test]
fn a_link_keeps_the_longer_gap_of_its_ends_but_sends_at_once_when_idle_or_full() {
    let mut lane = Lane::default();
    assert_eq!(lane.held_until(millis(9), SECOND), None);
    lane.on_write(millis(9), SECOND);
    assert_eq!(lane.held_until(millis(9), SECOND), Some(SECOND + millis(9)));
    lane.on_stamp(Stamp { sent: Duration::ZERO, gap: millis(30) }, SECOND);
    assert_eq!(lane.held_until(millis(9), SECOND), Some(SECOND + millis(30)));
    assert_eq!(lane.held_until(millis(9), SECOND + millis(30)), None);
    lane.on_packet(Duration::ZERO, 100, || true);
    assert_eq!(lane.held_until(millis(9), SECOND), Some(SECOND + millis(10)));
    lane.on_packet(Duration::ZERO, 64 << 10, || false);
    assert_eq!(lane.held_until(millis(9), SECOND), None);
    lane.on_write(Duration::ZERO, 2 * SECOND);
    assert_eq!(lane.held_until(Duration::ZERO, 2 * SECOND), None, "the peer's request has lapsed");
}

#[test]
fn any_bytes_are_a_harmless_stamp() {
    let (mut pacer, mut path, mut lane) = (Pacer::default(), Path::default(), Lane::default());
    for byte in [0xff, 0, 0xff, 0x80] {
        let stamp = Stamp::decode([byte; Stamp::BYTES]);
        pacer.on_stamp(&mut path, stamp, SECOND..SECOND);
        lane.on_stamp(stamp, SECOND);
        lane.on_write(Duration::ZERO, SECOND);
        assert!(lane.held_until(pacer.gap(), SECOND) <= Some(SECOND + LONGEST_GAP));
    }
}
