//! The SQL engine: what gives the transaction layer's bytes a meaning.
//!
//! A connection turns text into [`Statement`]s and packs them into a [`Script`], which travels as
//! one job to the partition that [`SqlEngine::coordinator`] names. There each statement passes through:
//!
//! - `parse`: PostgreSQL's own grammar;
//! - `bind`: names and types, against the schema in `catalog`;
//! - `plan`: which keys to read, under which locks, and which parts to send to which partitions;
//! - `execute`: with its `machine` for compiled code and `ddl` for changes of schema.
//!
//! Only the last step is in this crate, and only it is repeated: every node keeps the plans that it
//! has made for the current schema. What is not supported is refused with SQLSTATE 0A000, never ignored.

mod audit;
mod backup_room;
mod commit_room;
mod ddl;
mod engine;
mod erasure;
mod execute;
mod expiry;
mod feed;
mod full;
mod job;
mod lost_numbers;
mod reply;
mod request_part;
mod script;
mod session;
mod size_limit;
mod statistics;
mod system;

pub use access::{DATABASE, Role, SUPERUSER, Verifier};
pub use audit::{
    AuditTrail, AuditedAction, AuditedEvent, Ending, audit, is_on as is_audit_on, turn_on_audit,
};
pub use backup_room::renew_reservations;
pub use bind::Origin;
pub use commit_room::set_room_for_commits;
pub use ddl::{
    Backfill, BackfillStep, BatchDone, drop_abandoned_indexes_for_ever, rebuild_outdated_tables,
    review_old_tables,
};
pub use engine::{Coordinator, SqlEngine};
pub use execute::{Suspended, Unfetched, boxed, check_snapshot_tables, wrote_snapshot_table};
pub use expiry::{ExpiryMetrics, Sweeps, check_as_expiry, compare_clocks_for_ever, sweep_for_ever};
pub use feed::{
    FeedBatch, FeedColumn, FeedFetcher, FeedMessage, FeedMetrics, FeedPages, FeedRelation,
    FeedRound, FeedStart, FeedStream, Timeline, feed_clock, retain_for_ever, snapshot_job,
    snapshot_position, time_of, trim_feed, watch_delays_for_ever,
};
pub use full::set_uncommitted_bytes;
pub use job::CopyPiece;
pub use lost_numbers::skip_lost_numbers;
pub use parse::{
    Control, Copy, CursorCommand, CursorOptions, Direction, Modes, Query, ReplicationCommand,
    SlotSnapshot, Statement, boolean,
};
pub use plan::Tag;
pub use reply::{Notice, Outcome, Reply};
pub use request_part::RequestPart;
pub use script::{Prepared, Script, SettingsUse};
pub use session::{
    Backend, Commit, Cursor, Cursors, DrawnAhead, HeldSlot, LocalReply, LocalRequest, LockQueue,
    Lockout, MOST_SESSIONS, Notification, Registration, Roster, Running, Seat, Sequences, Session,
    Sessions, State, cut_off, first_change_after_restore, pause_expiry_after_restore,
    recall_lockouts, watch_for_cuts,
};
pub use settings::{
    Assigned, Assignment, Identity, RESTORING, RESTRICTED, Scopes, Settings, TransactionModes,
    on_or_off,
};
use shardline_parse as parse;
pub use shardline_planner::plpgsql::program::Severity;
use shardline_planner::{access, bind, cache, catalog, plan, plpgsql, settings};
pub use shardline_value::Column;
use shardline_value::{bail, error, refuse};
pub use size_limit::measure_databases_for_ever;
pub use statistics::{Effort, Histogram, StatementRates, StatementTotals, Stoppage};
