//! A partition's side of transactions: the branches that lock, read and write its rows.

pub mod activity;
pub mod big_replies;
pub mod branch;
pub mod bulk;
mod busy_rows;
pub mod carry;
pub mod deadlock;
pub mod hidden_rows;
pub mod key_times;
pub mod lock_wait;
pub mod orphans;
pub mod primary;
mod range_times;
pub mod readers;
mod recall;
pub mod row_locks;
pub mod step;
pub mod switchover;
mod timed_waits;
mod waiting;
pub mod work;
pub mod writes;
