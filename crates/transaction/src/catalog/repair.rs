//! Brings the partitions back to one catalog after an operator has accepted the loss of rows.
//!
//! A partition that starts again from old or empty rows names an older catalog than the others, and
//! no transaction could ever span both. Mending is an ordinary change of the catalog, at the system
//! partition, except that it takes its locks whatever each partition names. Under those locks the
//! names differ only if rows were lost, so mending without need is harmless.

use std::collections::BTreeMap;

use shardline_replication::PartitionId;
use shardline_store::{Batch, Image};

use crate::catalog::cache::{Catalog, CatalogVersion};
use crate::message::{Body, Op};
use crate::state::Shared;
use crate::{Abort, Halt, Mode, Txn};

impl Shared {
    /// A transaction that stays within the damaged partition would never notice, and would go by
    /// the old catalog. So the node that leads that partition asks, until it has been done.
    pub(crate) async fn ask_for_repair(self) {
        if self.request(PartitionId::SYSTEM, Body::RepairCatalog).await.is_err() {
            self.state().catalogs.may_disagree = true;
        }
    }
}

impl Txn {
    pub(crate) async fn repair_catalog(&self) -> Result<Vec<u8>, Halt> {
        let own = self.lock_catalog(Mode::Exclusive).await?;
        let others =
            (0..self.partition_count()).map(PartitionId).filter(|&p| Some(p) != self.here());
        let calls: Vec<_> = others.map(|p| self.send_op(p, Op::NameCatalog)).collect();
        let mut votes = BTreeMap::from([(own, 1)]);
        for call in calls {
            let named = postcard::from_bytes(&call.await?).map_err(|_| Abort::StaleCatalog)?;
            *votes.entry(named).or_default() += 1;
        }
        if votes.len() == 1 {
            return Ok(Vec::new());
        }

        // Nothing says which version is the latest, but few partitions are ever lost at once.
        let mut ranked: Vec<CatalogVersion> = votes.keys().copied().collect();
        ranked.sort_by_key(|version| (*version != CatalogVersion::default(), votes[version]));
        let mut chosen = None;
        while chosen.is_none()
            && let Some(version) = ranked.pop()
        {
            chosen = self.shared.fetch_catalog(version, None).await.ok();
        }
        let chosen = chosen.ok_or(Abort::Lost(PartitionId::SYSTEM))?;

        let stored = self.with_primary(|primary, replication| {
            replication.count("catalog mended");
            Catalog::stored_in(primary.rows(replication))
        })?;
        let mut changes = Batch::new();
        stored.rows.spaces().for_each(|space| changes.clear_space(space));
        let content = Image::new(chosen.rows.clone()).next_chunk(usize::MAX);

        self.redraft(&[changes.as_bytes(), &content].concat(), &[])?;
        Ok(Vec::new())
    }
}
