//! Readers that run between the steps of a change of the catalog.

use std::cell::Cell;

use futures::future::{join, join_all};
use shardline_transaction::PartitionId;
use strum::VariantArray;

use super::{LOOK, OWN_SLOT, PATIENCE, Scenario, TOUCH, WAIT, at, touch_many_rows};
use crate::Violation;
use crate::rng::millis;
use crate::scenario::commit_steps::Blow;
use crate::workload::program::{Slot, Step, Table, Write};
use crate::world::{Bait, Effect};

impl Scenario {
    /// A reader that uses a definition waits for a writer that uses none. The definition is changed,
    /// and the writer commits after that, while one partition has yet to hear of the change.
    ///
    /// Either the writer's partition lacks the outcome, and a snapshot shows which of the two came
    /// first: `step-redefinition-prepared`. Or the change's coordinator lacks its stamp, and the feed
    /// shows it: `redefinition-stamped` and `schema-stamped`.
    pub(super) async fn overtake_redefinition(&self) -> Option<()> {
        let casts @ [changer, writer, bystander] = self.casts_apart()?;
        let [home, written, elsewhere] = casts.map(|cast| cast.partition);
        let oracle = self.cast(PartitionId::SYSTEM, changer.primary)?.primary;
        let delay = Step::Sleep(self.rng.span(8 * self.moment(), 16 * self.moment()));
        let write = vec![at(written, TOUCH), delay, Step::Sign(written)];
        let write = self.submit(writer.primary, written, write);
        self.sleep(self.moment()).await;
        let read = vec![at(written, LOOK), Step::Pause];
        _ = self.submit(changer.primary, home, [vec![Step::UseDefinition], read.clone()].concat());
        _ = self.submit_block(bystander.primary, vec![read, vec![Step::Pause]]);
        self.sleep(self.moment()).await;

        let alter = Step::Alter { truncate: self.rng.chance(0.3) };
        _ = self.submit(changer.primary, home, vec![Step::ReadCatalog, alter, Step::Sign(home)]);
        if self.workload.repertoire.feed && self.rng.chance(0.8) {
            self.await_step_on(changer.primary, "stamps_fetched").await?;
            self.block(&[oracle], &[changer.primary], Effect::Parks);
        } else {
            self.await_step_on(changer.primary, "commit_across_partitions").await?;
            self.block(&[changer.primary], &[writer.primary], Effect::Parks);
            let report = vec![Step::UseDefinition, Step::Freeze, at(written, LOOK)];
            _ = self.submit(bystander.primary, elsewhere, report);
        }
        self.within(WAIT, write).await?;
        for cast in casts {
            _ = self.submit(cast.primary, cast.partition, vec![Step::ReadSchema]);
        }
        self.sleep(millis(200)).await;
        Some(())
    }

    /// Long blocks always overlap on the lists, which are to be truncated: `evict`. Each also reads an account
    /// that is written right afterwards: `evict-aborts`. A fault may strike as the first is evicted.
    pub(super) async fn truncate_under_blocks(&self) -> Result<Option<()>, Violation> {
        let (is_over, length) = (Cell::new(false), self.rng.span(millis(900), millis(2000)));
        let (repertoire, home) = (&self.workload.repertoire, PartitionId::SYSTEM);
        let client = async |rank: u8| {
            self.sleep(length * rank.into() / 4).await;
            let own = OWN_SLOT + 1 + rank;
            // One that has only read gives way instead.
            let use_list = match rank {
                0 => Step::Read(Table::Lists, own),
                _ => Step::Write(own, Write::Append),
            };
            let mut parts = vec![vec![repertoire.everywhere(&[LOOK, use_list])]];
            parts.extend([vec![Step::Sleep(length)], vec![repertoire.everywhere(&[LOOK])]]);
            parts.extend((rank > 0).then(|| vec![Step::Sign(home)]));
            while !is_over.get() {
                self.within(PATIENCE, self.submit_block(self.any_host(), parts.clone())).await;
                self.sleep(self.moment()).await;
            }
        };
        let change = async {
            self.sleep(length).await;
            let steps = vec![Step::ReadCatalog, Step::Alter { truncate: true }, Step::Sign(home)];
            let change = self.submit(self.any_host(), home, steps);
            let evictor = self.lie_in_wait(Bait::Step("evicted_for_change"), 8 * length).await;
            let is_struck = evictor.is_some() && self.rng.chance(0.5);
            if is_struck {
                self.strike(self.any_host(), self.rng.pick(Blow::VARIANTS)).await;
            }
            let has_ended = self.within(PATIENCE / 2, change).await.is_some();
            let write = vec![repertoire.everywhere(&[TOUCH]), Step::Sign(home)];
            _ = self.submit(self.any_host(), home, write);
            is_over.set(true);
            match has_ended || is_struck {
                true => Ok(evictor.map(drop)),
                false => Err(Violation::Stuck("blocks have starved a change of the schema".into())),
            }
        };
        join(join_all((0..4).map(client)), change).await.1
    }

    /// A bulky transaction changes the schema too. That commits first, and lets in a reader whose
    /// rows are still being applied: `early-catalog-keeps-rows`.
    pub(super) async fn read_between_slices(&self) -> Option<()> {
        let [cast] = self.casts_apart()?;
        let ([home], partition) = (self.casts_apart()?, cast.partition);
        let alter = Step::Alter { truncate: self.rng.chance(0.7) };
        let sign = Step::Sign(partition);
        let change = vec![touch_many_rows(partition), Step::ReadCatalog, alter, sign.clone()];
        _ = self.submit(home.primary, home.partition, change);
        self.await_step_on(home.primary, "commit_across_partitions").await?;
        let scan = at(partition, Step::Scan(Table::Accounts, OWN_SLOT..Slot::MAX));
        self.transact(cast.primary, partition, vec![scan, sign], WAIT).await.map(drop)
    }
}
