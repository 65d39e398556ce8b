//! An interactive transaction loses its read locks in a failover, and is not told.

use super::{DROPS, LOOK, OWN_SLOT, Scenario, TOUCH, WAIT, at};
use crate::rng::millis;
use crate::workload::program::{Step, Table, Write};
use crate::world::Effect;

impl Scenario {
    /// A gateway asks a deposed primary for a row that its successor has written: `attest-backup`.
    pub(super) async fn attest_deposed(&self) -> Option<()> {
        let [cast] = self.casts_apart()?;
        let gateway =
            self.rng.pick_any(&self.hosts_but(&[cast.primary, cast.backup, cast.arbiter]))?;
        let read = || self.submit_block(gateway, vec![vec![at(cast.partition, LOOK)]]);
        self.within(WAIT, read()).await?;
        let unaware = [cast.primary, gateway];
        self.block(&self.hosts_but(&unaware), &unaware, DROPS);
        self.fail_over(cast).await?;
        let write = vec![at(cast.partition, TOUCH), Step::Sign(cast.partition)];
        self.transact(cast.backup, cast.partition, write, WAIT).await?;
        self.unblock(&[cast.backup], &[gateway]);
        self.within(8 * self.moment(), read()).await;
        Some(())
    }

    /// The same in a block's second step, whose stale answer would fit its first: `own-reads-current`.
    pub(super) async fn depose_between_reads(&self) -> Option<()> {
        let [cast] = self.casts_apart()?;
        let gateway =
            self.rng.pick_any(&self.hosts_but(&[cast.primary, cast.backup, cast.arbiter]))?;
        // The second must begin after the write has been acknowledged.
        let first = vec![at(cast.partition, LOOK), Step::Sleep(millis(100))];
        let block = self.submit_block(gateway, vec![first, vec![at(cast.partition, LOOK)]]);
        self.sleep(4 * self.moment()).await;
        let unaware = [cast.primary, gateway];
        self.block(&self.hosts_but(&unaware), &unaware, DROPS);
        self.fail_over(cast).await?;
        let write = vec![at(cast.partition, TOUCH), Step::Sign(cast.partition)];
        self.transact(cast.backup, cast.partition, write, WAIT).await?;
        // Not before, or the gateway would hear of the failover.
        self.await_step_on(gateway, "step_attested").await?;
        self.unblock(&[cast.backup], &[gateway]);
        self.within(WAIT, block).await
    }

    /// Between two reads, the first's partition is failed over and both rows are written:
    /// `reconfirm-new-rows`.
    pub(super) async fn write_between_reads(&self) -> Option<()> {
        let [old, new] = self.casts_apart()?;
        let later = vec![Step::Sleep(millis(200)), at(new.partition, LOOK)];
        let block = self.submit_block(new.primary, vec![vec![at(old.partition, LOOK)], later]);
        self.sleep(4 * self.moment()).await;
        self.block(&self.hosts_but(&[old.primary]), &[old.primary], DROPS);
        self.fail_over(old).await?;
        let write =
            vec![at(old.partition, TOUCH), at(new.partition, TOUCH), Step::Sign(old.partition)];
        self.transact(old.backup, old.partition, write, WAIT).await?;
        self.within(WAIT, block).await
    }

    /// A writer waits for a block that idles between two reads of the same rows, and sometimes one of
    /// their primaries fails as the block gives way: `give-way-after-cut`.
    pub(super) async fn write_past_idle_reader(&self) -> Option<()> {
        let [wanted, other] = self.casts_apart()?;
        let read = vec![at(wanted.partition, LOOK), at(other.partition, LOOK)];
        let block = self.submit_block(wanted.primary, vec![read.clone(), read]);
        let write = |partition| vec![at(partition, TOUCH), Step::Sign(partition)];
        self.sleep(8 * self.moment()).await;
        _ = self.submit(wanted.primary, wanted.partition, write(wanted.partition));
        self.await_step_on(wanted.primary, "reader_asks_for_cut").await?;
        if self.rng.chance(0.5) {
            self.block(&self.hosts_but(&[other.primary]), &[other.primary], DROPS);
            self.fail_over(other).await?;
            self.transact(other.backup, other.partition, write(other.partition), WAIT).await?;
            self.unblock(&[wanted.primary], &[other.primary]);
        }
        self.within(4 * WAIT, block).await
    }

    /// A writer waits for a block whose second step is running: it sleeps, or waits for that writer. The step
    /// may have written meanwhile, and a primary may fail: `interrupt-keeps-locks`, `interrupt-undone`.
    pub(super) async fn write_past_running_reader(&self) -> Option<()> {
        let [wanted, other] = self.casts_apart()?;
        let (read, pause) = (at(wanted.partition, LOOK), 16 * self.moment());
        let is_deadlock = self.rng.chance(0.5);
        let mut slow = vec![Step::Sleep(if is_deadlock { pause } else { millis(500) }), LOOK];
        let mut parts = vec![vec![read.clone()], Vec::new(), vec![read]];
        if self.rng.chance(0.5) {
            slow.insert(0, Step::Write(OWN_SLOT + 1, Write::Add(0)));
            parts[2].extend([at(other.partition, Step::Read(Table::Accounts, OWN_SLOT + 1))]);
            parts[2].push(Step::Sign(other.partition));
        }
        parts[1].push(Step::Visit(vec![(other.partition, slow)]));
        let block = self.submit_block(wanted.primary, parts);
        let write = vec![at(wanted.partition, TOUCH), Step::Sign(wanted.partition)];
        if is_deadlock {
            let parts = vec![vec![at(other.partition, TOUCH)], vec![Step::Sleep(2 * pause)], write];
            _ = self.submit_block(other.primary, parts);
        } else {
            self.sleep(pause).await;
            _ = self.submit(wanted.primary, wanted.partition, write);
        }
        self.await_step_on(wanted.primary, "reader_interrupted").await?;
        if self.rng.chance(0.25) {
            self.block(&self.hosts_but(&[other.primary]), &[other.primary], DROPS);
            self.fail_over(other).await?;
            self.unblock(&[wanted.primary], &[other.primary]);
        }
        self.within(4 * WAIT, block).await
    }

    /// A row that a committing block has read is overwritten, and a cut comes before the block's decision.
    /// That reaches the coordinator in one of three ways: `readers-pause`, `readers-vote`, `readers-question`.
    pub(super) async fn cut_behind_reader(&self) -> Option<()> {
        let [read, written, home] = self.casts_apart()?;
        let (coordinator, others) = ([home.primary], self.hosts_but(&[home.primary, read.primary]));
        let parts = vec![
            vec![at(read.partition, LOOK), at(written.partition, TOUCH)],
            vec![at(home.partition, TOUCH), Step::Sign(home.partition)],
        ];
        _ = self.submit_block(home.primary, parts);
        self.await_step_on(home.primary, "readers_asked_to_confirm").await?;
        let (has_prepared, is_member) =
            self.rng.pick(&[(true, false), (false, false), (false, true)]);
        match has_prepared || is_member {
            true => self.block(&[read.primary], &coordinator, Effect::Parks),
            false => self.block(&coordinator, &[written.primary], Effect::Parks),
        }
        self.sleep(3 * self.moment()).await;
        if has_prepared {
            self.block(&others, &coordinator, DROPS);
        }
        self.block(&self.hosts_but(&[read.primary]), &[read.primary], DROPS);
        self.fail_over(read).await?;
        let write = vec![at(read.partition, TOUCH), Step::Sign(read.partition)];
        self.transact(read.backup, read.partition, write, WAIT).await?;
        if !is_member {
            self.block(&others, &coordinator, DROPS);
        }
        // The coordinator's own writes are not prepared, so their reader asks nothing.
        let missed = at(if is_member { home.partition } else { written.partition }, LOOK);
        let report =
            vec![Step::Freeze, Step::Sleep(self.moment()), at(read.partition, LOOK), missed];
        let report = self.submit(read.backup, read.partition, report);
        self.await_step_on(read.backup, "snapshot").await?;
        self.unblock(&others, &coordinator);
        self.within(millis(100), report).await.map(drop)
    }
}
