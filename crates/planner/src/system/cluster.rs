//! The views of the cluster itself.

use super::table::{Live, SystemTable};

pub fn tables() -> Vec<SystemTable> {
    vec![
        SystemTable::new(
            "shardline_tables",
            "table_name name, distribution_column name, bucket_width int8,
             ttl_expiration_expression text",
            Live::Distributions,
        ),
        SystemTable::new(
            "shardline_unused_indexes",
            "schema_name name, table_name name, index_name name, method name",
            Live::UnusedIndexes,
        ),
        SystemTable::new(
            "shardline_dump",
            "step text, sql text, partitions int4 null, columns text null",
            Live::Dump,
        )
        .restricted(),
        SystemTable::new(
            "shardline_nodes",
            "name text, machine text, state text, sql_address text, http_address text,
             primaries int4, backups int4",
            Live::Nodes,
        ),
        SystemTable::new(
            "shardline_partitions",
            "partition int4, primary_node text, backup_node text, arbiter_node text, modulus int4",
            Live::Partitions,
        ),
        SystemTable::new(
            "shardline_lock_waits",
            "partition int4, attempt text, table_name name, key text, mode text, waited interval,
             pid int4 null, query text, holder_attempt text, holder_mode text, holder_pid int4 null,
             holder_state text, holder_xact_start timestamptz, holder_query text",
            Live::LockWaits,
        )
        .for_monitors(),
        SystemTable::new(
            "shardline_in_doubt",
            "partition int4, attempt text, coordinator int4, waited interval",
            Live::InDoubt,
        )
        .per_partition(),
        SystemTable::new(
            "shardline_hot_rows",
            "partition int4, table_name name, key text, meetings_per_second int4",
            Live::HotRows,
        )
        .per_partition()
        .for_monitors(),
        SystemTable::new(
            "shardline_expiry",
            "partition int4, schema_name name, table_name name, swept_at timestamptz,
             deleted int8, failed int8, error text",
            Live::Expiry,
        )
        .per_partition()
        .for_monitors(),
    ]
}

/// Since cluster version 4. Plans name a table by its position, so these come after all the others.
pub fn later_tables() -> Vec<SystemTable> {
    vec![
        SystemTable::new(
            "shardline_partition_sizes",
            "partition int4, bytes int8",
            Live::PartitionSizes,
        ),
        SystemTable::new(
            "pg_stat_statements",
            "userid oid, dbid oid, toplevel bool, queryid int8 null, query text, plans int8,
             total_plan_time float8 0, min_plan_time float8 0, max_plan_time float8 0,
             mean_plan_time float8 0, stddev_plan_time float8 0, calls int8, total_exec_time float8,
             min_exec_time float8, max_exec_time float8, mean_exec_time float8,
             stddev_exec_time float8, rows int8, shared_blks_hit int8, shared_blks_read int8,
             shared_blks_dirtied int8, shared_blks_written int8, local_blks_hit int8,
             local_blks_read int8, local_blks_dirtied int8, local_blks_written int8,
             temp_blks_read int8, temp_blks_written int8, blk_read_time float8 0,
             blk_write_time float8 0, temp_blk_read_time float8 0, temp_blk_write_time float8 0,
             wal_records int8, wal_fpi int8, wal_bytes numeric 0, p99_exec_time float8, errors int8,
             lock_waits int8, lock_wait_time float8, partitions int8, reruns int8",
            Live::Statements,
        ),
        SystemTable::new("shardline_table_rows", "relid oid, row_count int8", Live::TableRows),
        SystemTable::live_catalog(
            "pg_stat_database",
            "blk_read_time=0 blk_write_time=0 checksum_failures=null",
            Live::Databases,
        ),
        // These are about parts that only PostgreSQL has, but its monitoring tools fail without them.
        SystemTable::catalog("pg_stat_database_conflicts", "", |_| Vec::new()),
        SystemTable::catalog("pg_stat_archiver", "", |_| Vec::new()),
        SystemTable::catalog(
            "pg_stat_bgwriter",
            "checkpoint_write_time=0 checkpoint_sync_time=0 stats_reset=2000-01-01",
            |_| vec![Vec::new()],
        ),
    ]
}
