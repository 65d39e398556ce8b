//! When a node lets its clients' work start: [`Admission`] for transactions, and [`Logins`] for logins.
//!
//! Nothing here does I/O, sleeps or reads a clock. The caller passes the time in, and is told when to
//! ask again. So the server and the scale simulator run the same rules.

mod congestion;
mod lobby;
mod logins;
mod refusals;
mod resends;
mod slots;
mod surplus;
mod transactions;

pub use lobby::LOBBY_SIZE;
pub use logins::Logins;
pub use resends::Waste;
pub use slots::Slot;
pub use transactions::{Admission, DEFAULT_MAX_WAIT, Pass, Priority, Verdict};
