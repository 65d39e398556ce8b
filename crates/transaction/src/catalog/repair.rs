//! Brings the partitions back to one catalog after an operator has accepted the loss of rows.
//!
//! A partition that starts again from old or empty rows points to an older catalog than the others,
//! and refuses their work. A repair locks every pointer. Under those locks they differ only if rows
//! were lost, so a needless repair is harmless.
//!
//! Until a repair has ended, such a partition runs no statement, and tells nobody which catalog is current.

use std::collections::BTreeSet;
use std::time::Duration;

use shardline_replication::{PartitionId, Replication};
use shardline_store::{Batch, Change, Image, Rows, Space, Tree, changes};

use super::CatalogVersion;
use crate::ids::{CATALOG, CATALOG_NAME, Key};
use crate::locks::Target;
use crate::message::{Body, Bytes, CatalogChange, Op};
use crate::participant::big_replies::part_bytes;
use crate::participant::bulk::ITEM_BYTES;
use crate::participant::primary::Primary;
use crate::split::copy::{SHADOWS, is_engines, shadow_of};
use crate::state::Shared;
use crate::{Abort, FIRST_ENGINE_SPACE, Halt, Mode, PartitionMap, Txn};

/// Since cluster version 5. The key of a row beside the pointer, from a loss until its repair.
const UNREPAIRED: &[u8] = b"unrepaired";

pub(crate) fn is_unrepaired(rows: &Rows) -> bool {
    rows.get(CATALOG_NAME, UNREPAIRED).is_some()
}

impl Primary {
    /// As a term begins.
    pub fn judge_pointer(&mut self, node: &mut Replication) {
        let epoch = node.route(self.partition);
        self.awaits_repair =
            epoch.follows_loss_since(epoch.inherits.epoch) || is_unrepaired(self.rows(node));
        if self.awaits_repair {
            let mut batch = Batch::new();
            batch.put(CATALOG_NAME, UNREPAIRED, &[]);
            self.append(node, batch, true);
        }
    }

    fn trust_pointer(&mut self, node: &mut Replication) {
        self.awaits_repair = false;
        if is_unrepaired(self.rows(node)) {
            let mut batch = Batch::new();
            batch.delete(CATALOG_NAME, UNREPAIRED);
            self.append(node, batch, false);
        }
    }
}

impl Shared {
    /// A transaction that stays within the damaged partition would never notice, and would go by
    /// the old catalog. So the node that leads that partition asks, until it has been done.
    pub(crate) async fn ask_for_repair(self) {
        let terms =
            Vec::from_iter(self.state().primaries.values().map(|it| (it.partition, it.term)));
        if self.request(PartitionId::SYSTEM, Body::RepairCatalog).await.is_err() {
            return self.state().catalogs.may_disagree = true;
        }
        let state = &mut *self.state();
        for primary in state.primaries.values_mut() {
            if terms.contains(&(primary.partition, primary.term)) {
                primary.trust_pointer(&mut state.replication);
            }
        }
    }
}

impl Txn {
    /// In the system partition.
    pub(crate) async fn repair_catalog(&self) -> Result<Vec<u8>, Halt> {
        let name = || vec![Target::Key(Key::catalog_name())];
        let own = self.lock_in(PartitionId::SYSTEM, name(), Mode::Exclusive).await?;
        let others = (1..self.shared.state().replication.partition_count()).map(PartitionId);
        let calls: Vec<_> =
            others.map(|p| self.do_op(p, Op::Lock(name(), Mode::Exclusive, None))).collect();
        let mut votes = vec![own];
        for call in calls {
            votes.push(postcard::from_bytes(&call.await?).map_err(|_| Abort::StaleCatalog)?);
        }
        let splits = votes.iter().fold(0, |most, version| version.splits.max(most));
        let map = PartitionMap::new(self.shared.state().replication.founding_partitions(), splits);
        votes.truncate(map.count() as usize);
        let votes = BTreeSet::from_iter(votes);
        if votes.len() == 1 {
            return Ok(Vec::new());
        }

        // The latest of which some node still has the content.
        let mut ranked: Vec<CatalogVersion> = votes.into_iter().collect();
        let latest = ranked.last().copied().unwrap_or_default();
        let mut chosen = None;
        while chosen.is_none()
            && let Some(version) = ranked.pop()
        {
            chosen = self.shared.catalog(version, None).await.ok();
        }
        let chosen = chosen.ok_or(Abort::Lost(PartitionId::SYSTEM))?;

        // An older catalog will hand out spaces again, in which the lost tables' rows still are.
        let engine = self.shared.state().engine.clone();
        if let Some(kept) = engine.spaces(&chosen).filter(|_| chosen.version != latest) {
            let keep = |partition| self.do_op(partition, Op::KeepSpaces(kept.clone()));
            for call in Vec::from_iter(map.partitions().map(keep)) {
                call.await?;
            }
        }

        let (stored, nonce) = self.with_primary(|primary, replication| {
            replication.count("catalog_repaired");
            (primary.rows(replication).tree(CATALOG).clone(), replication.random())
        })?;
        let delta = self.difference(&stored, &chosen.rows).await?.map(|it| Bytes(it.into_bytes()));
        if delta.is_none() {
            self.store_afresh(&chosen.rows).await?;
        }
        let version = CatalogVersion { sequence: latest.sequence + 1, nonce, splits };
        let (base, altered, dropped, retired) = Default::default();
        self.queue_everywhere(
            CatalogChange { base, version, delta, altered, dropped, retired },
            |_, _| {},
        )?;
        Ok(Vec::new())
    }

    /// What makes the system partition's copy equal to `wanted`. That is one record, so it leaves out
    /// what is there already. The two are compared a piece in each turn. None if it is too big.
    async fn difference(&self, stored: &Tree, wanted: &Rows) -> Result<Option<Batch>, Abort> {
        let old = stored.range(&[], None).filter_map(|(key, _)| {
            let (space, key) = key.split_first_chunk()?;
            Some((Space(u32::from_be_bytes(*space)), key, None))
        });
        let new = wanted.spaces().flat_map(|space| {
            wanted.tree(space).range(&[], None).map(move |(key, row)| (space, key, Some(row)))
        });
        let piece_bytes = self.shared.state().piece_bytes();
        let most_bytes = 4 * part_bytes(self.shared.state().replication.config());
        let (mut changes, mut compared) = (Batch::new(), 0);
        for (space, key, row) in old.chain(new) {
            match row {
                None if wanted.get(space, key).is_none() => changes.delete(space, key),
                Some(row) if stored.get(Key::new(space, key).packed()) != Some(row) => {
                    changes.put(space, key, row);
                }
                _ => {}
            }
            compared += ITEM_BYTES + key.len() + row.map_or(0, <[u8]>::len);
            if changes.as_bytes().len() > most_bytes {
                return Ok(None);
            } else if compared > piece_bytes {
                compared = 0;
                self.take_turn(Duration::ZERO).await?;
            }
        }
        Ok(Some(changes))
    }

    /// Writes a whole new copy beside the system partition's, at the pace of the disks. The commit
    /// puts it in the old one's place, in the same record as the pointer.
    async fn store_afresh(&self, wanted: &Rows) -> Result<(), Abort> {
        self.lock_shadows().await?;
        self.clear_shadows()?;
        let (mut image, piece_bytes) =
            (Image::new(wanted.clone()), self.shared.state().piece_bytes());
        loop {
            let mut piece = Batch::new();
            for change in changes(&image.next_chunk(piece_bytes)) {
                if let Change::Put(space, key, row) = change {
                    piece.put(shadow_of(CATALOG), Key::new(space, key).packed(), row);
                }
            }
            if piece.is_empty() {
                return self.with_branch(|branch| branch.writes.shadowed.push(CATALOG));
            }
            let barrier =
                self.with_primary(|primary, node| primary.write_shadows(node, piece, true))?;
            self.shared.passed(self.partition(), barrier).await?;
            self.take_turn(Duration::ZERO).await?;
        }
    }

    /// In each partition.
    pub(crate) async fn keep_spaces(&self, mut kept: Vec<Space>) -> Result<(), Abort> {
        kept.sort_unstable();
        // Also where there is no row yet, since an earlier transaction may be about to write one.
        let starts = [FIRST_ENGINE_SPACE.0].into_iter();
        let starts = starts.chain(kept.iter().map(|space| space.0.saturating_add(1)));
        let gaps = starts.zip(kept.iter().map(|space| space.0).chain([SHADOWS]));
        let first_key = |space| Key::new(Space(space), &[]);
        let gaps = gaps.filter(|(start, end)| start < end);
        let gaps = gaps.map(|(start, end)| Target::range(first_key(start), first_key(end)));
        self.lock_all(gaps.collect(), Mode::Exclusive, None, false).await?;
        self.with_primary(|primary, replication| {
            let spaces = primary.rows(replication).spaces().filter(|&space| is_engines(space));
            let lost = Vec::from_iter(spaces.filter(|space| kept.binary_search(space).is_err()));
            primary.branch(self.attempt).writes.dropped.extend(lost);
        })
    }
}
