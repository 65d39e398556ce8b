//! Commits whose timestamps must keep within bounds, and which reach the oracle late and together.

use shardline_transaction::PartitionId;
use shardline_transaction::feed::Width;

use super::{Cast, LOOK, OWN_SLOT, Scenario, TOUCH, WAIT, at};
use crate::rng::millis;
use crate::workload::feed::Published;
use crate::workload::program::{Step, Table, Write};
use crate::world::{Effect, HostId};

impl Scenario {
    pub(super) async fn delay_stamps(&self) -> Option<()> {
        self.stamp_wide_commits_together().await?;
        self.stamp_after_deadline().await
    }

    /// Each has one event too many for a microsecond, if all its branches are counted:
    /// `events-reported`, `few-events-counted` and `wide-stamps-apart`.
    async fn stamp_wide_commits_together(&self) -> Option<()> {
        let [home, other] = self.casts_apart()?;
        let oracle = self.cast(PartitionId::SYSTEM, home.primary)?.primary;
        let steps = || {
            let (all, remote) = (Width::default().most_events() as u32, self.rng.pick(&[1, 2000]));
            let fill = |partition, count| at(partition, Step::Publish(Published::Filler, count));
            let sign = Step::Sign(home.partition);
            vec![fill(home.partition, all - remote), fill(other.partition, remote), sign]
        };
        // A node has one request for stamps under way at a time, so the others queue behind this one's.
        _ = self.submit(home.primary, home.partition, vec![Step::Sign(home.partition)]);
        self.block(&[oracle], &[home.primary], Effect::Parks);
        let wholes = [(); 2].map(|()| self.submit(home.primary, home.partition, steps()));
        let block =
            self.submit_block(home.primary, steps().into_iter().map(|it| vec![it]).collect());
        self.sleep(16 * self.moment()).await;
        self.unblock(&[oracle], &[home.primary]);
        for whole in wholes {
            self.within(WAIT, whole).await?;
        }
        self.within(WAIT, block).await
    }

    /// So many partitions that have no replica on these hosts.
    pub(super) fn casts_away_from<const N: usize>(&self, hosts: &[HostId]) -> Option<[Cast; N]> {
        std::iter::repeat_with(|| self.casts_apart()).take(20).flatten().find(|all: &[Cast; N]| {
            all.iter().all(|it| !hosts.contains(&it.primary) && !hosts.contains(&it.backup))
        })
    }

    /// A slow writer has its ticket, and its node's time of day then passes that generation, unheard by
    /// the oracle: `ticket-generation`.
    pub(super) async fn pass_ticket(&self) -> Option<()> {
        let oracle = self.cast(PartitionId::SYSTEM, self.any_host())?;
        let [Cast { partition, primary, .. }] =
            self.casts_away_from(&[oracle.primary, oracle.backup])?;
        let sibling = (0..self.workload.repertoire.partitions).map(PartitionId).find(|&it| {
            it != partition && self.cast(it, primary).is_some_and(|it| it.primary == primary)
        })?;
        let sign = Step::Sign(partition);
        let delay = Step::Sleep(millis(240) + 10 * self.moment());
        let slow = self.submit(primary, partition, vec![delay, sign.clone()]);
        self.sleep(self.moment()).await;
        _ = self.submit(primary, partition, vec![sign]);
        // A reader of the feed has the node look at the time. It would mark the writer's own partition.
        let read = || {
            self.world().spawn(primary, |mut session| {
                Box::pin(async move { session.read_feed(sibling).await })
            })
        };
        self.sleep(millis(120) + 8 * self.moment()).await;
        read();
        self.sleep(millis(60)).await;
        let deaf = [oracle.primary, oracle.backup];
        self.block(&self.hosts_but(&deaf), &deaf, Effect::Parks);
        self.sleep(millis(60)).await;
        read();
        self.within(WAIT, slow).await?;
        let later = vec![Step::Sign(oracle.partition)];
        self.transact(oracle.primary, oracle.partition, later, WAIT).await.map(drop)
    }

    /// A slow writer has its ticket. Another is then acknowledged by nodes whose clocks it cannot hear,
    /// and a reader of its row comes between the two: `ticket-marks` and `ticket-votes`, or with a last
    /// agent `ticket-delegated`.
    pub(super) async fn read_between_tickets(&self, has_agent: bool) -> Option<()> {
        let oracle = self.cast(PartitionId::SYSTEM, self.any_host())?;
        let apart = [oracle.primary, oracle.backup];
        let [home, other] = self.casts_away_from(&apart)?;
        let (mut row, mut decider) = (self.rng.pick(&[home, other]), home);
        let mut steps = Vec::new();
        if has_agent {
            (row, decider) = (home, other);
            steps.push(at(other.partition, Step::Write(OWN_SLOT, Write::Append)));
            let hold = [Step::Sleep(self.moment()), Step::Sign(other.partition)];
            let queue =
                |()| self.submit(other.primary, other.partition, [&steps[..], &hold].concat());
            for writer in [(); 6].map(queue) {
                self.within(WAIT, writer).await?;
            }
        }
        // An agent runs the job again, and so sleeps too.
        let (asleep, unheard) = if has_agent { (24, 64) } else { (48, 56) };
        let (delay, sign) = (Step::Sleep(asleep * self.moment()), Step::Sign(home.partition));
        // A reader of a key's existence comes before only those who insert or delete it.
        let toggle = Step::Write(OWN_SLOT, self.rng.pick(&[Write::Append, Write::Delete]));
        let (touch, look) = match self.rng.chance(0.4) {
            true => (toggle, Step::Exists(Table::Lists, OWN_SLOT)),
            false => (TOUCH, LOOK),
        };
        steps.extend([delay, Step::Defer(row.partition, vec![touch]), sign]);
        let slow = self.submit(home.primary, home.partition, steps);
        self.sleep(self.moment() * if has_agent { 3 } else { 1 }).await;
        let sign = Step::Sign(decider.partition);
        self.transact(decider.primary, decider.partition, vec![sign], WAIT).await?;
        let rest = self.hosts_but(&apart);
        self.block(&apart, &rest, Effect::Parks);
        let sign = Step::Sign(oracle.partition);
        self.transact(oracle.primary, oracle.partition, vec![sign], WAIT).await?;
        self.transact(row.primary, row.partition, vec![at(row.partition, look)], WAIT).await?;
        self.sleep(unheard * self.moment()).await;
        self.unblock(&apart, &rest);
        self.within(WAIT, slow).await.map(drop)
    }

    /// The same, but the row is hot and the reader is run again by its last agent. That has waited for a
    /// ticket in vain, so it must leave marks like any reader: `ticket-at-hand-race`.
    pub(super) async fn read_at_last_agent(&self) -> Option<()> {
        let oracle = self.cast(PartitionId::SYSTEM, self.any_host())?;
        let apart = [oracle.primary, oracle.backup];
        let [home] = self.casts_away_from(&apart)?;
        let append = at(home.partition, Step::Write(OWN_SLOT, Write::Append));
        let (look, sign) = (Step::Read(Table::Lists, OWN_SLOT), Step::Sign(home.partition));
        let submit = |steps| self.submit(home.primary, home.partition, steps);
        let delay = 24 * self.moment() + millis(130);
        let slow = submit(vec![Step::Sleep(delay), append.clone(), sign.clone()]);
        let queue = |()| submit(vec![append.clone(), Step::Sleep(self.moment()), sign.clone()]);
        for writer in [(); 6].map(queue) {
            self.within(WAIT, writer).await?;
        }
        let rest = self.hosts_but(&apart);
        self.block(&apart, &rest, Effect::Parks);
        let sign = Step::Sign(oracle.partition);
        self.transact(oracle.primary, oracle.partition, vec![sign], WAIT).await?;
        self.within(WAIT, submit(vec![at(home.partition, look)])).await?;
        // The writer's own wait before its lock runs out too.
        self.sleep(delay + millis(100)).await;
        self.unblock(&apart, &rest);
        self.within(WAIT, slow).await.map(drop)
    }

    /// A block in one partition has a ticket from its first statement. Its last begins after another
    /// commit is acknowledged, by nodes whose clocks it cannot hear: `ticket-block`.
    pub(super) async fn hold_block_across_tickets(&self) -> Option<()> {
        let oracle = self.cast(PartitionId::SYSTEM, self.any_host())?;
        let apart = [oracle.primary, oracle.backup];
        let [home] = self.casts_away_from(&apart)?;
        let [sign, other] = [home, oracle].map(|it| vec![Step::Sign(it.partition)]);
        let write = at(home.partition, Step::Write(OWN_SLOT, Write::Append));
        let first = vec![write, Step::Sleep(24 * self.moment())];
        let block = self.submit_block(home.primary, vec![first, sign.clone()]);
        self.sleep(2 * self.moment()).await;
        self.transact(home.primary, home.partition, sign, WAIT).await?;
        self.block(&apart, &self.hosts_but(&apart), Effect::Parks);
        self.transact(oracle.primary, oracle.partition, other, WAIT).await?;
        self.within(32 * self.moment() + millis(50), block).await;
        Some(())
    }

    /// `commit-deadline` and `deadline-handed-over`.
    async fn stamp_after_deadline(&self) -> Option<()> {
        let [home, gateway] = self.casts_apart()?;
        let steps = || {
            let span = self.rng.span(self.moment() / 8, 8 * self.moment());
            let (alter, sign) = (Step::Alter { truncate: false }, Step::Sign(home.partition));
            let delay = Step::Sleep(4 * self.moment());
            vec![Step::ReadCatalog, alter, Step::CommitWithin(span, home.partition), delay, sign]
        };
        self.transact(gateway.primary, home.partition, steps(), WAIT).await?;
        let parts = steps().into_iter().map(|it| vec![it]).collect();
        self.within(WAIT, self.submit_block(gateway.primary, parts)).await
    }
}
