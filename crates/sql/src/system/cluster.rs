//! Views of the cluster itself. Those of nodes and locks show this moment as one node sees it, and
//! are no part of any transaction's order.

use std::collections::BTreeMap;

use shardline_store::Space;
use shardline_transaction::replication::NodeId;
use shardline_value::{Interval, Value};

use super::table::{Record, record};
use crate::catalog::{Oid, Schema, Table};
use crate::execute::{Flow, Run};
use crate::expiry::Progress;

pub fn distributions(run: &Run) -> Vec<Record> {
    let database = run.database();
    let rows = database.schema.tables.values().map(|table| {
        let column = table.distribution_column().map(|column| &table.columns[column].name);
        let width = table.distribution_column().map(|column| table.bucket_width(column).units());
        let expiry = table.expiry.as_ref().map(|it| it.expression.expression(&database.schema));
        record! {
            table_name: table.name, distribution_column: column, bucket_width: width,
            ttl_expiration_expression: expiry,
        }
    });
    rows.collect()
}

pub fn unused_indexes(run: &Run) -> Vec<Record> {
    let schema = &run.database().schema;
    let rows = schema.tables.values().flat_map(|table| {
        table.unused_indexes.iter().map(|index| {
            record! {
                schema_name: schema.namespace_name(table.namespace), table_name: table.name,
                index_name: index.name, method: index.method,
            }
        })
    });
    rows.collect()
}

pub fn nodes(run: &Run) -> Vec<Record> {
    let mut roles = BTreeMap::<NodeId, (usize, usize)>::new();
    for placement in run.txn.placements() {
        roles.entry(placement.primary).or_default().0 += 1;
        placement.backup.into_iter().for_each(|backup| roles.entry(backup).or_default().1 += 1);
    }
    let rows = run.txn.status().members.into_iter().map(|member| {
        let profile = &member.profile;
        let (primaries, backups) = roles.get(&profile.id()).copied().unwrap_or_default();
        record! {
            name: profile.name, machine: profile.machine,
            state: format!("{:?}", member.state).to_lowercase(),
            sql_address: profile.sql_address, http_address: profile.http_address,
            primaries: primaries, backups: backups,
        }
    });
    rows.collect()
}

pub fn partitions(run: &Run) -> Vec<Record> {
    let profiles = run.txn.status().members.into_iter().map(|member| member.profile);
    let names: BTreeMap<_, _> = profiles.map(|profile| (profile.id(), profile.name)).collect();
    let name = |node: Option<NodeId>| names.get(&node?);
    let rows = run.partitions().zip(run.txn.placements()).map(|(partition, placement)| {
        record! {
            partition: partition.0, modulus: run.map.modulus_of(partition), primary_node: name(Some(placement.primary)),
            backup_node: name(placement.backup), arbiter_node: name(placement.arbiter),
        }
    });
    rows.collect()
}

pub async fn partition_sizes(run: &Run) -> Flow<Vec<Record>> {
    run.follow_rights().await?;
    let may_see = run.database().schema.access.may_monitor(run.current_role());
    let (sizes, silent) = run.sessions()?.partition_sizes().await;
    super::session::warn_of_silence(run, "partitions", silent)?;
    // One that is changing hands may be told of twice.
    let sizes = BTreeMap::from_iter(sizes.into_iter().map(|(_, size)| size));
    Ok(sizes
        .into_iter()
        .map(|(partition, bytes)| record! { partition: partition.0, bytes: may_see.then_some(bytes) })
        .collect())
}

pub fn in_doubt(run: &Run) -> Vec<Record> {
    let activity = run.txn.activity();
    let rows = activity.in_doubt.iter().map(|doubt| {
        record! {
            partition: activity.partition.0, attempt: doubt.attempt, coordinator: doubt.coordinator.0,
            waited: interval(doubt.waited_micros),
        }
    });
    rows.collect()
}

pub fn hot_rows(run: &Run) -> Vec<Record> {
    let activity = run.txn.activity();
    let rows = activity.hot_rows.iter().map(|row| {
        let (table, key) = describe(run, &run.database().schema, row.space, &row.key);
        record! {
            partition: activity.partition.0, table_name: table, key: key,
            meetings_per_second: row.meetings_per_second,
        }
    });
    rows.collect()
}

pub fn expiry(run: &Run) -> Vec<Record> {
    let (schema, Some(here)) = (&run.database().schema, run.txn.here()) else { return Vec::new() };
    let rows = schema.tables.values().filter(|table| table.expiry.is_some()).map(|table| {
        let progress = run.engine.sweeps().progress.borrow().get(&(table.id, here)).cloned();
        let Progress { swept_at, deleted, failed, error, may_quote_rows, .. } =
            progress.unwrap_or_default();
        let is_owner = |role| schema.access.has_rights_of(role, schema.owner_of(table.id));
        let error =
            error.map(|error| match may_quote_rows && !readers(run).into_iter().all(is_owner) {
                true => format!(
                    "error {}, whose text only the table's owner may see",
                    error.code.as_str()
                ),
                false => error.message.clone(),
            });
        record! {
            partition: here.0, schema_name: schema.namespace_name(table.namespace),
            table_name: table.name, swept_at: swept_at.map(Value::TimestampTz), deleted: deleted,
            failed: failed, error: error,
        }
    });
    rows.collect()
}

/// A definer's rows go to its caller.
fn readers(run: &Run) -> [Oid; 2] {
    [run.current_role(), run.session_role()]
}

/// The table or the index, and the key unless policies may hide its row.
pub(super) fn describe(
    run: &Run,
    schema: &Schema,
    space: Space,
    key: &[u8],
) -> (Option<String>, Option<String>) {
    let (name, key) = schema.describe_key(space, key).unzip();
    let is_open =
        |table: &Table| !readers(run).iter().any(|&it| schema.hides_rows_from(table.id, it));
    (name, key.filter(|_| schema.table_with_space(space).is_some_and(is_open)))
}

pub(super) fn interval(micros: u64) -> Interval {
    Interval { micros: micros as i64, ..Interval::default() }
}
