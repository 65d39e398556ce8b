//! Connections between nodes, and the ways in which they fail.
//!
//! A node dials whoever it has a packet for, and the two exchange greetings. On one connection
//! packets arrive in order, but those of a broken connection may still land after those of its
//! successor. A killed process closes its connections; a machine without power says nothing.

use std::collections::BTreeMap;
use std::task::Waker;
use std::time::Duration;

use shardline_transaction::replication::{Echo, Hello, Incarnation, Peer};

use super::agenda::Event;
use super::process::Input;
use super::{HostId, World};
use crate::rng::{micros, millis};

const DIAL_TIMEOUT: Duration = millis(300);
const RESEND_TIMEOUT: Duration = millis(200);
const REDIAL_PAUSE: Duration = millis(20);

/// Something wrong with what some hosts send to others, for a time.
pub struct Obstacle {
    pub from: Vec<HostId>,
    pub to: Vec<HostId>,
    pub until: Duration,
    pub effect: Effect,
}

impl Obstacle {
    fn is_between(&self, from: HostId, to: HostId, now: Duration) -> bool {
        now < self.until && self.from.contains(&from) && self.to.contains(&to)
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Effect {
    /// Loses this share of the packets.
    Loses(f64),
    /// Delivers everything when it ends, as TCP does after a short outage.
    Holds,
    /// The same, until [`World::clear_link`]. A packet that another obstacle loses is not kept.
    Parks,
    /// By up to this long, or by just this long.
    Delays(Duration),
    Lags(Duration),
    /// Loses this share, which TCP sends again after its time-out. Later packets wait behind them.
    Resends(f64),
}

/// A connection as the process that dialed it knows it.
pub(super) struct Link {
    number: u64,
    state: LinkState,
    /// When the last packet sent will arrive; the next comes no sooner.
    busy_until: Duration,
}

enum LinkState {
    Dialing { since: Duration, waiting: Vec<Vec<u8>> },
    Open(Incarnation),
    Closed { since: Duration },
}

pub(super) type Links = BTreeMap<HostId, Link>;

pub(super) struct Flight {
    from: HostId,
    to: HostId,
    link: u64,
    sent: Duration,
    cargo: Cargo,
}

enum Cargo {
    Hello(Box<Hello>),
    Welcome(Box<Hello>),
    Packet {
        from: Peer,
        to: Incarnation,
        bytes: Vec<u8>,
    },
    Reset,
    /// Nothing listens at the address that was dialed.
    Refusal,
    /// Datagrams, which belong to no connection.
    EchoRequest(Echo),
    EchoAnswer(Echo),
}

impl World {
    pub(super) fn send(&mut self, from: HostId, to: HostId, bytes: Vec<u8>) {
        let now = self.agenda.now();
        let process = self.process_mut(from);
        match process.links.get_mut(&to).map(|link| (link.number, &mut link.state)) {
            Some((number, LinkState::Open(incarnation))) => {
                let cargo = Cargo::Packet { from: process.peer, to: *incarnation, bytes };
                self.hosts[from.0].traffic.count(&cargo);
                self.launch(from, to, number, cargo);
            }
            Some((number, LinkState::Dialing { since, waiting })) => {
                waiting.push(bytes);
                if now > *since + DIAL_TIMEOUT {
                    self.close(from, to, number);
                }
            }
            Some((_, LinkState::Closed { since })) if now < *since + REDIAL_PAUSE => {}
            Some((_, LinkState::Closed { .. })) | None => self.dial(from, to, vec![bytes]),
        }
    }

    pub(super) fn dial(&mut self, from: HostId, to: HostId, waiting: Vec<Vec<u8>>) {
        self.links_dialed += 1;
        let (number, now) = (self.links_dialed, self.agenda.now());
        let process = self.process_mut(from);
        let state = LinkState::Dialing { since: now, waiting };
        process.links.insert(to, Link { number, state, busy_until: now });
        let hello = Cargo::Hello(Box::new(process.node().hello()));
        self.launch(from, to, number, hello);
    }

    pub(super) fn send_echoes(&mut self, from: HostId) {
        for echo in self.process_mut(from).node().poll_echoes(Waker::noop()) {
            self.launch(from, self.host_of(echo.node), 0, Cargo::EchoRequest(echo));
        }
    }

    pub(super) fn answer_echo(&mut self, from: HostId, to: HostId, echo: Echo) {
        self.launch(from, to, 0, Cargo::EchoAnswer(echo));
    }

    /// Breaks the connection that one host has dialed to another, if there is one.
    pub fn reset(&mut self, from: HostId, to: HostId) {
        let link = self.hosts[from.0].process.as_ref().and_then(|process| process.links.get(&to));
        if let Some(&Link { number, state: LinkState::Open(_), .. }) = link {
            self.launch(to, from, number, Cargo::Reset);
        }
    }

    pub(super) fn on_hello(&mut self, host: HostId, from: HostId, link: u64, greeting: Hello) {
        let node = self.process_mut(host).node();
        let answer = Box::new(node.hello());
        let cargo = node.on_hello(greeting).map_or(Cargo::Reset, |()| Cargo::Welcome(answer));
        self.launch(host, from, link, cargo);
    }

    pub(super) fn on_welcome(&mut self, host: HostId, from: HostId, link: u64, greeting: Hello) {
        let process = self.process_mut(host);
        let Some(current) = process.links.get_mut(&from).filter(|it| it.number == link) else {
            return;
        };
        let LinkState::Dialing { waiting, .. } = &mut current.state else { return };
        let waiting = std::mem::take(waiting);
        current.state = LinkState::Open(greeting.incarnation);
        if process.node().on_hello(greeting).is_err() {
            return self.close(host, from, link);
        }
        for bytes in waiting {
            self.send(host, from, bytes);
        }
    }

    pub(super) fn close(&mut self, host: HostId, to: HostId, link: u64) {
        let (since, other) = (self.agenda.now(), self.hosts[to.0].id);
        let hinted = self.rng.chance(self.parameters.hints);
        let process = self.process_mut(host);
        if let Some(current) = process.links.get_mut(&to).filter(|it| it.number == link) {
            current.state = LinkState::Closed { since };
            if hinted {
                process.node().link_broken(other);
            }
        }
    }

    fn launch(&mut self, from: HostId, to: HostId, link: u64, cargo: Cargo) {
        let now = self.agenda.now();
        let is_datagram = matches!(cargo, Cargo::EchoRequest(_) | Cargo::EchoAnswer(_));
        let mut arrival = now + self.rng.span(self.parameters.delay / 4, self.parameters.delay);
        for obstacle in self.obstacles.iter().filter(|it| it.is_between(from, to, now)) {
            match obstacle.effect {
                Effect::Delays(most) => arrival += self.rng.span(most / 16, most),
                Effect::Lags(lag) => arrival += lag,
                Effect::Resends(share) if is_datagram && self.rng.chance(share) => return,
                Effect::Holds | Effect::Parks if is_datagram => return,
                Effect::Resends(_) if is_datagram => {}
                Effect::Resends(share) => {
                    let losses = (0..5).take_while(|_| self.rng.chance(share)).count();
                    arrival += RESEND_TIMEOUT * ((1 << losses) - 1);
                }
                Effect::Loses(_) | Effect::Holds | Effect::Parks => {}
            }
        }
        if let Cargo::Packet { .. } = cargo {
            let link = self.process_mut(from).links.get_mut(&to).expect("packets go on links");
            arrival = arrival.max(link.busy_until);
            link.busy_until = arrival;
        }
        self.agenda.schedule(arrival, Event::Arrival(Flight { from, to, link, sent: now, cargo }));
    }

    /// Cuts act here, so that one aimed at a step also catches the packets which that step sent.
    pub(super) fn arrive(&mut self, flight: Flight) {
        let now = self.agenda.now();
        self.obstacles.retain(|obstacle| now < obstacle.until);
        let mut is_parked = false;
        for obstacle in
            self.obstacles.iter().filter(|it| it.is_between(flight.from, flight.to, now))
        {
            match obstacle.effect {
                Effect::Loses(share) if self.rng.chance(share) => return,
                Effect::Holds => {
                    return self.agenda.schedule(obstacle.until, Event::Arrival(flight));
                }
                Effect::Parks => is_parked = true,
                Effect::Loses(_) | Effect::Delays(_) | Effect::Lags(_) | Effect::Resends(_) => {}
            }
        }
        if is_parked { self.parked.push(flight) } else { self.deliver(flight) }
    }

    /// Ends the obstacles that are on this link alone, and delivers what they have parked.
    pub fn clear_link(&mut self, from: HostId, to: HostId) {
        self.obstacles.retain(|it| it.from != [from] || it.to != [to]);
        let parked = self.parked.extract_if(.., |it| (it.from, it.to) == (from, to));
        Vec::from_iter(parked).into_iter().for_each(|flight| self.deliver(flight));
    }

    fn deliver(&mut self, Flight { from, to, link, sent, cargo }: Flight) {
        // What a process sent just before it died may never have left its machine.
        let died = self.hosts[from.0].died;
        let unsent = sent <= died && died < sent + micros(200) && self.rng.chance(0.5);
        let host = &mut self.hosts[to.0];
        if !host.powered || unsent && !matches!(cargo, Cargo::Reset | Cargo::Refusal) {
            return;
        }
        host.traffic.count(&cargo);
        let running = host.process.as_ref().map(|process| process.peer.incarnation);
        match cargo {
            Cargo::Packet { from, to: meant, bytes } if running == Some(meant) => {
                self.feed(to, Input::Packet(from, bytes));
            }
            Cargo::Hello(greeting) if running.is_some() => {
                self.feed(to, Input::Hello { from, link, greeting });
            }
            Cargo::Packet { .. } => self.launch(to, from, link, Cargo::Reset),
            Cargo::Hello(_) => self.launch(to, from, link, Cargo::Refusal),
            Cargo::Refusal => {
                self.feed(to, Input::Vacant(self.hosts[from.0].id));
                self.feed(to, Input::Reset { from, link });
            }
            Cargo::Welcome(greeting) => self.feed(to, Input::Welcome { from, link, greeting }),
            Cargo::EchoRequest(echo) => self.feed(to, Input::EchoRequest(from, echo)),
            Cargo::EchoAnswer(echo) => self.feed(to, Input::EchoAnswer(echo)),
            Cargo::Reset => self.feed(to, Input::Reset { from, link }),
        }
    }
}

/// What a host has sent and received, together.
#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub packets: u64,
    pub bytes: u64,
}

impl Traffic {
    fn count(&mut self, cargo: &Cargo) {
        if let Cargo::Packet { bytes, .. } = cargo {
            self.packets += 1;
            self.bytes += bytes.len() as u64;
        }
    }
}
