//! A cluster that is shut out of its archive by another history says so there, since it may be the real one.
//!
//! Readers then go no further than the parting, until an operator deletes the object.

use anyhow::Result;
use shardline_replication::Incarnation;

use crate::Archive;
use crate::format::manifest::Manifest;
use crate::format::number_in;
use crate::format::segment::Part;
use crate::lineage::Lineage;

/// Since cluster version 7. Earlier releases never look there.
pub const RIVALS: &str = "rivals";

/// Where some parts leave the archive's history, unless they are surely a clone's.
///
/// They are if a process that contradicts them was running before that. It never started from those disks.
pub fn doubtful_parting(manifests: &[Manifest], parts: &[Part]) -> Option<u64> {
    let fork_from = |lineage: Lineage| {
        parts.iter().filter_map(|it| lineage.fork_with(it.partition, &it.landmarks)).min()
    };
    let parting = fork_from(Lineage::of(manifests))?;
    let ran_before = |writer: Incarnation| {
        manifests.iter().any(|it| it.writer.incarnation == writer && it.samples[0].clock <= parting)
    };
    let mut contrary = manifests.iter().filter(|&it| fork_from(Lineage::of([it])).is_some());
    (!contrary.any(|it| ran_before(it.writer.incarnation))).then_some(parting)
}

impl Archive {
    pub(crate) async fn mark_rival(&self, parting: u64) -> Result<()> {
        self.check_presence().await?;
        self.put(&format!("{RIVALS}/{parting:016x}"), Vec::new()).await.map(drop)
    }

    /// The earliest clock at which one parted.
    pub(crate) async fn first_rival(&self) -> Result<Option<u64>> {
        Ok(self.list(RIVALS, number_in).await?.into_iter().min())
    }
}
