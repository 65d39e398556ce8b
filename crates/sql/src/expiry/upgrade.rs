//! Releases before cluster version 5 did not record all that leaves a consumer without rows, and some
//! of what they recorded is wrong. So each table that was published then waits for a resume.
//!
//! No write begins that pause, and so no crash can lose it. It holds until a resume has listed the table.

use shardline_transaction::replication::ClusterVersion;

use super::{Pause, PauseCause};
use crate::catalog::{Schema, Table};

pub const REASON: &str = "it was published before the upgrade to 0.5 was finalized";

pub fn awaits_resume(
    schema: &Schema,
    table: &Table,
    pauses: &[Pause],
    version: ClusterVersion,
) -> bool {
    table.partitioning.is_none()
        && !schema.feed.tracked.contains(&table.id)
        && schema.has_been_published(table)
        && !Pause::find(pauses, schema.database, &resumed_at(version))
            .is_some_and(|it| it.tables.contains(&table.id))
}

/// Lists the tables that have been resumed, and is stored as [`Pause::plain_reader`] is. A resume from
/// before finalizing holds only until then, since a node of 0.4 may have run after it.
pub fn resumed_at(version: ClusterVersion) -> PauseCause {
    let is_final = version >= ClusterVersion::RELEASE_0_5;
    PauseCause::Offered(if is_final { "(resumed)" } else { "(resumed until finalized)" }.into())
}
