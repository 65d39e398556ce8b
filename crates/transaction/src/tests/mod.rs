//! Scripted runs of a few nodes in one thread, for what takes a certain order of events. Time moves only
//! in steps, so each test does the same every time.

mod agents;
mod barriers;
mod blocks;
mod bulk;
mod busy_rows;
mod carry;
pub(crate) mod cluster;
mod cold;
mod convoys;
mod counters;
mod cuts;
mod deposed;
mod direct;
mod feed;
mod give_way;
mod groups;
mod hot_rows;
mod key_locks;
mod logged;
mod long_turns;
mod losses;
mod many_nodes;
mod moves;
mod overload;
mod requests;
mod row_turns;
mod shares;
mod spares;
mod splits;
mod ticketed_cuts;
mod tickets;
mod turns;
mod waits;
