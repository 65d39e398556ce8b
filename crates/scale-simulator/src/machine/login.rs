//! A client that has lost its connection logs in again, when the server's rules allow.
//!
//! That takes four round trips. The clients' first connections are open before the load begins.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use shardline_admission::Slot;

use super::clock::{instant, since_start};
use super::gateway::ConnectionId;
use super::process::Input;
use super::{Machine, MachineId};

pub struct Logins {
    pub rules: shardline_admission::Logins<Option<MachineId>, ConnectionId>,
    /// The clients in the lobby that have not hung up.
    waiting: FxHashSet<ConnectionId>,
    under_way: FxHashMap<ConnectionId, Slot>,
}

impl Logins {
    pub fn new(shards: usize, now: Duration) -> Logins {
        let rules = shardline_admission::Logins::new(shards, instant(now));
        Logins { rules, waiting: FxHashSet::default(), under_way: FxHashMap::default() }
    }

    /// Returns a client that there is no room for.
    pub fn arrive(&mut self, connection: ConnectionId) -> Option<ConnectionId> {
        self.waiting.insert(connection);
        self.rules.arrive(connection, connection.machine).inspect(|it| _ = self.waiting.remove(it))
    }

    /// The client has proved its password, or has hung up.
    pub fn end(&mut self, connection: ConnectionId) {
        self.waiting.remove(&connection);
        self.under_way.remove(&connection).into_iter().for_each(|slot| self.rules.finish(slot));
    }
}

#[derive(Clone, Copy, Eq, PartialEq)]
pub enum LoginStep {
    /// The kernel answers this by itself.
    Connect,
    /// This waits for its turn.
    Startup,
    Password,
    Prepare,
}

impl LoginStep {
    pub fn next(self) -> Option<LoginStep> {
        match self {
            LoginStep::Connect => Some(LoginStep::Startup),
            LoginStep::Startup => Some(LoginStep::Password),
            LoginStep::Password => Some(LoginStep::Prepare),
            LoginStep::Prepare => None,
        }
    }
}

impl Machine {
    /// Starts the logins whose turn has come, and returns when to look again.
    pub(super) fn start_logins(&mut self, peers_delay: Duration) -> Duration {
        let now = instant(self.now);
        self.logins().into_iter().for_each(|it| it.rules.tick(now, peers_delay));
        while let Some(Logins { rules, waiting, under_way }) = self.logins()
            && let Some((connection, _, slot)) = rules.start(now, |it| !waiting.remove(it))
        {
            under_way.insert(connection, slot);
            self.count("login_started");
            self.feed(Input::Login(connection));
        }
        self.logins().and_then(|it| it.rules.next_tick()).map_or(Duration::MAX, since_start)
    }

    pub(super) fn end_login(&mut self, connection: ConnectionId) {
        self.logins().into_iter().for_each(|logins| logins.end(connection));
    }
}
