//! Refuses, at startup, a log from a history that the running cluster does not share.
//!
//! A snapshot of whole disks cannot tell that it is a copy, so a rehearsal on such snapshots keeps
//! the cluster's id. But no epoch begins before one replica of the last has left that. So if both
//! still serve in an earlier epoch than this log knows of, the log is not from their history.

use std::collections::BTreeSet;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail};
use shardline_replication::timeouts::{EXPIRY, FAILOVER};
use shardline_replication::{CopyState, Status};
use shardline_transaction::Node;

use crate::http::client::{Api, for_all};

const MOST_ASKED: usize = 16;

/// Before the node has told anybody of its epochs.
pub fn check(node: &Node, certs: Option<&Path>) -> Result<()> {
    unless_passing(|| compare(node, certs), sleep)
}

/// This node may have chosen an epoch just before it died. The proposer then seems to serve in the
/// last one until its proposal expires.
fn unless_passing(mut compare: impl FnMut() -> Result<()>, wait: impl Fn(Duration)) -> Result<()> {
    compare().or_else(|_| {
        wait(EXPIRY + FAILOVER);
        compare()
    })
}

fn compare(node: &Node, certs: Option<&Path>) -> Result<()> {
    let (Status { profile, cluster, members, .. }, epochs) = (node.status(), node.routes());
    let own = epochs.iter().filter(|epoch| epoch.nodes().any(|named| named == profile.id()));
    let neighbours = BTreeSet::from_iter(own.flat_map(|epoch| epoch.nodes()));
    let asked = members.iter().map(|member| &member.profile);
    let asked = asked.filter(|it| neighbours.contains(&it.id()) && it.machine != profile.machine);
    let addresses = Vec::from_iter(asked.map(|it| &it.http_address).take(MOST_ASKED));

    let api = Api::with_timeout(certs, FAILOVER)?;
    let answers = for_all(&addresses, |address| api.status(address)).into_iter().flatten();
    let answers = Vec::from_iter(answers.filter(|status| status.cluster == cluster));
    super::raise::check_members(node, &answers)?;
    let mut backed = BTreeSet::new();
    for status in &answers {
        let backups = status.copies.iter().filter(|copy| {
            matches!(
                copy.state,
                CopyState::Backup | CopyState::Learning | CopyState::WaitsForRoom { .. }
            ) && copy.placement.backup == Some(status.profile.id())
        });
        backed.extend(backups.map(|copy| (copy.partition, copy.epoch)));
    }
    for copy in answers.iter().flat_map(|status| &status.copies) {
        if let Some(own) = epochs.get(copy.partition.index())
            && own.number > copy.epoch
            && matches!(copy.state, CopyState::Primary | CopyState::Copying { .. })
            && backed.contains(&(copy.partition, copy.epoch))
        {
            bail!(
                "the data directory is from a copy of the cluster that has run by itself: it has \
                 epoch {} of partition {}, which is served in epoch {}. Empty it to join again",
                own.number,
                copy.partition,
                copy.epoch
            );
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use anyhow::ensure;

    use super::*;

    #[test]
    fn only_a_difference_that_outlasts_a_proposal_stops_the_node() {
        let passes = |lasts: Duration| {
            let now = Cell::new(Duration::ZERO);
            let compare = || {
                ensure!(now.get() > lasts);
                Ok(())
            };
            unless_passing(compare, |span| now.set(now.get() + span)).is_ok()
        };
        assert!(passes(EXPIRY) && !passes(Duration::MAX));
    }
}
