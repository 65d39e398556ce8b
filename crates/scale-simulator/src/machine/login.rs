//! A client that has lost its connection logs in again, at the pace that the server allows.
//!
//! That takes four round trips. The clients' first connections are open before the load begins.

use std::time::Duration;

use super::clock::{instant, since_start};
use super::gateway::ConnectionId;
use super::process::Input;
use super::{Machine, MachineId};

pub type Logins = shardline_admission::Logins<Option<MachineId>, ConnectionId>;

#[derive(Clone, Copy, Eq, PartialEq)]
pub enum LoginStep {
    /// The kernel answers this by itself.
    Connect,
    /// This waits for its turn, whether or not its client is still there.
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
    /// Starts the logins whose turn has come, and returns when the next is due.
    pub(super) fn start_logins(&mut self) -> Duration {
        let (now, syncs) = (instant(self.now), self.disk.fsyncs);
        while let Some(logins) = self.logins().filter(|it| it.waiting() > 0) {
            if let Err(at) = logins.take_turn(now) {
                return since_start(at);
            }
            let (connection, _) = logins.pop(now, syncs).expect("somebody waits");
            self.count("login_started");
            self.feed(Input::Login(connection));
        }
        Duration::MAX
    }
}
