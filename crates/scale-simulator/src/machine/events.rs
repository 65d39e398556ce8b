//! What is due to happen on one machine.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use shardline_transaction::replication::{FileWork, Incarnation, LogWrite, Peer, ShardId};

use super::generator::ClientEvent;
use super::{MachineId, Message};

pub enum Event {
    /// A thread hands packets to the tunnel.
    Transmit(Vec<(MachineId, Message)>),
    /// A packet reaches the tunnel, and then leaves it.
    Arrive(MachineId, Message),
    Deliver(MachineId, Message),
    Timer(ShardId),
    Turn(ShardId),
    /// A packet from one of the node's shards reaches the queue of another.
    Sibling(Peer, ShardId, Vec<u8>),
    Append(Incarnation, Vec<LogWrite>),
    Synced(u64),
    FileWork(Incarnation, ShardId, Box<FileWork>),
    Client(ClientEvent),
    Probe,
}

#[derive(Default)]
pub struct EventQueue {
    /// Nanoseconds, the machine that scheduled it, that machine's count, and a place in `events`.
    order: BinaryHeap<Reverse<(u64, u32, u64, u32)>>,
    events: Vec<Option<Event>>,
    vacant: Vec<u32>,
    count: u64,
}

impl EventQueue {
    pub fn next_number(&mut self) -> u64 {
        self.count += 1;
        self.count
    }

    pub fn push(&mut self, at: Duration, origin: MachineId, number: u64, event: Event) {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() as u32 - 1
        });
        self.events[place as usize] = Some(event);
        self.order.push(Reverse((at.as_nanos() as u64, origin as u32, number, place)));
    }

    pub fn pop_before(&mut self, until: Duration) -> Option<(Duration, Event)> {
        let &Reverse((at, .., place)) = self.order.peek()?;
        let at = Some(Duration::from_nanos(at)).filter(|&at| at < until)?;
        self.order.pop();
        self.vacant.push(place);
        Some((at, self.events[place as usize].take().expect("each event is taken once")))
    }
}
