//! The side that runs a transaction: its attempts, their commit, and their retries.

pub mod agent_turns;
pub mod answers;
pub mod attempt;
pub mod commit;
pub mod decision;
pub mod flow_control;
pub mod lock_turns;
pub mod long_turns;
pub mod moves;
pub mod outcome;
pub mod overdue;
pub mod participants;
pub mod poller;
pub mod readers;
pub mod replies;
pub mod request;
pub mod retry;
pub mod row_turns;
pub mod unread;
mod waiters;
