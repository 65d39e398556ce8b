//! Whether a slot that is being dropped, or read from a later position, leaves rows undelivered.

use std::collections::BTreeSet;
use std::future::ready;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use futures_util::{StreamExt, stream};
use shardline_transaction::feed::Position;
use shardline_transaction::{Client, PartitionId};
use shardline_value::Lsn;

use super::page::{Entry, Selection};
use super::{Operation, timestamp_before};
use crate::catalog::Oid;

/// Together they are little enough for a node at its memory limit.
const PAGE_BYTES: usize = 128 << 10;
const PARTITIONS_AT_ONCE: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(5);

/// Whether no row of these tables has been written since a position. In doubt it says no.
pub async fn is_caught_up(client: &Client, position: Lsn, tables: &BTreeSet<Oid>) -> bool {
    has_no_rows(client, position, None, tables).await
}

/// The same up to another position, if one is given. It says no if that is yet to come.
pub async fn has_no_rows(
    client: &Client,
    position: Lsn,
    until: Option<Lsn>,
    tables: &BTreeSet<Oid>,
) -> bool {
    let selection = &Selection(tables.iter().map(|&table| (table, None)).collect());
    let search = async {
        let now = Operation::now(client).await.ok()?;
        let end =
            Position::after(Some(until.map_or(now, timestamp_before)).filter(|&it| it <= now)?);
        let counts = |it: &Entry| it.writes_row() && (until.is_none() || it.key.0 <= end.timestamp);
        let has_none = async |partition| {
            let mut after = Position::after(timestamp_before(position));
            while after < end {
                let read =
                    Operation::read(client, (partition, after), PAGE_BYTES, selection.clone());
                let mut page = read.await.ok()???;
                if page.take_all().ok()?.iter().any(counts) {
                    return None;
                }
                after = page.through;
                if after < end && !page.is_full {
                    client.rest(RETRY_INTERVAL).await;
                }
            }
            Some(())
        };
        let partitions = stream::iter(0..client.partition_count()).map(PartitionId);
        let answers = partitions.map(has_none).buffer_unordered(PARTITIONS_AT_ONCE);
        Some(answers.all(|it| ready(it.is_some())).await)
    };
    matches!(select(pin!(search), pin!(client.rest(PATIENCE))).await, Either::Left((Some(true), _)))
}
