//! Index entries that a split counter's shares take to its owner.

use super::cluster::{Cluster, INDEX, Job, PARTITIONS, SPACE, add, millis, put};
use crate::ids::Key;
use crate::locks::{LockMode, Target};
use crate::share::offer::Offer;
use crate::{Interactive, Keys, Mode, PartitionId};

const COUNTER: &[u8] = b"counter";
const HASH: u64 = 7;

struct Ledger {
    cluster: Cluster,
    home: PartitionId,
    owner: PartitionId,
}

impl Ledger {
    /// It has the entry `a0`, which a share has brought.
    fn start() -> Ledger {
        let mut cluster = Cluster::start();
        let owner = cluster.partition_on(1);
        let holder = PartitionId((owner.0 + 1) % PARTITIONS);
        let home = [0, 2].map(|it| cluster.partition_on(it)).into_iter().find(|&it| it != holder);
        cluster.transact(owner, cluster.putter(COUNTER, &[0]));
        let mut ledger = Ledger { cluster, home: home.unwrap(), owner };
        ledger.pay(b"a0");
        ledger.cluster.run(millis(500));
        ledger
    }

    fn inserter(&self, entry: &'static [u8]) -> Job {
        self.cluster.job(async move |txn| {
            txn.get_for(INDEX, entry, (Mode::Exclusive, true)).await?;
            txn.put(INDEX, entry, b"");
            Ok(Vec::new())
        })
    }

    fn deleter(&self, entry: &'static [u8]) -> Job {
        self.cluster.job(async move |txn| {
            txn.get(INDEX, entry, Mode::Exclusive).await?;
            txn.delete(INDEX, entry);
            Ok(Vec::new())
        })
    }

    /// Commits by way of a share, which is then still open.
    fn pay(&mut self, entry: &'static [u8]) {
        let (insert, Ledger { cluster, home, owner }) = (self.inserter(entry), &mut *self);
        let (owner, before) = (*owner, cluster.count("run_in_share"));
        let offer = Offer::of_one_share(owner, Key::new(SPACE, COUNTER), HASH);
        cluster.client(cluster.primary_of(*home)).0.state().offers.accept(offer, cluster.now);
        let credit = cluster.job(async |txn| add(txn, COUNTER).await.map(|()| Vec::new()));
        let payment = cluster.job(async move |txn| {
            put(txn, b"wallet", b"").await?;
            txn.defer_by(owner, Keys::Hash(HASH), credit.clone());
            txn.defer_by(owner, Keys::Check(HASH), insert.clone());
            Ok(Vec::new())
        });
        cluster.transact(*home, payment);
        assert_eq!(cluster.count("run_in_share"), before + 1);
        assert!(self.has_lock(entry, LockMode::Entries));
    }

    fn has_lock(&self, entry: &[u8], mode: LockMode) -> bool {
        let client = self.cluster.client(self.cluster.primary_of(self.owner));
        let (primary, entry) = (&client.0.state().primaries[&self.owner], Key::new(INDEX, entry));
        let is_it = |(held, how): (&Target, _)| how == mode && held.contains(&entry);
        let mut prepared = primary.branches.iter().filter(|(_, it)| it.is_prepared());
        prepared.any(|(&attempt, _)| primary.locks.held_by(attempt).any(is_it))
    }

    fn entries(&mut self) -> String {
        let scan = self.cluster.job(async |txn| {
            let cursor = txn.scan(INDEX, b"a", Some(b"b"), Mode::Shared).await?;
            Ok(cursor.collect(usize::MAX).await?.iter().flat_map(|it| it.0.to_vec()).collect())
        });
        String::from_utf8(self.cluster.transact(self.owner, scan)).unwrap()
    }
}

#[test]
fn a_reader_sees_the_entries_of_a_share_that_was_open() {
    let ledger = &mut Ledger::start();
    ledger.pay(b"a1");
    assert_eq!(ledger.entries(), "a0a1");
}

#[test]
fn other_writers_of_the_index_do_not_wait_for_a_share() {
    let ledger = &mut Ledger::start();
    ledger.pay(b"a1");
    let settled = ledger.cluster.count("share_settled");
    let both = [ledger.inserter(b"a2"), ledger.deleter(b"a0")].map(|it| (ledger.owner, it));
    ledger.cluster.transact(ledger.owner, ledger.cluster.calls(&both));
    assert_eq!(ledger.cluster.count("share_settled"), settled);
    assert_eq!(ledger.entries(), "a1a2");
}

#[test]
fn a_delete_waits_for_the_share_that_has_its_entry() {
    let ledger = &mut Ledger::start();
    ledger.pay(b"a1");
    ledger.cluster.transact(ledger.owner, ledger.deleter(b"a1"));
    assert_eq!(ledger.entries(), "a0");
}

#[test]
fn a_share_waits_for_an_earlier_delete_of_its_entry_through_a_failover() {
    let ledger = &mut Ledger::start();
    let (delete, Ledger { cluster, home, owner }) = (ledger.deleter(b"a0"), &mut *ledger);
    // The gate keeps the delete prepared, as a late outcome would.
    let (owner, gate, pass) = (*owner, cluster.partition_on(3), cluster.putter(b"gate", b""));
    let keeper = cluster.begin(gate, pass.clone());
    let whole = cluster.job(async move |txn| {
        txn.defer(owner, delete.clone());
        txn.defer(gate, pass.clone());
        Ok(Vec::new())
    });
    let deleting = cluster.submit(*home, whole);
    cluster.run(millis(20));
    assert!(ledger.has_lock(b"a0", LockMode::Entry));
    ledger.pay(b"a0");
    let cluster = &mut ledger.cluster;
    cluster.run(millis(300));
    cluster.paused = Some(1);
    cluster.until(millis(10_000), |it| it.primary_of(owner) != 1);
    cluster.run(millis(300));
    drop(keeper);
    cluster.wait(millis(20_000), deleting).unwrap();
    assert_eq!(ledger.entries(), "a0");
}

#[test]
fn a_share_does_not_wait_for_the_unprepared_branch_of_a_silent_node() {
    let Ledger { cluster, owner, .. } = &mut Ledger::start();
    let (owner, holder) = (*owner, PartitionId((owner.0 + 1) % PARTITIONS));
    let needed = [owner, holder].map(|it| cluster.primary_of(it));
    let silent = (1..4).find(|it| !needed.contains(it)).unwrap();
    // A hot row keeps the branch from preparing.
    cluster.transact(holder, cluster.putter(b"hot", b""));
    cluster.hot.push((holder, b"hot"));
    let offer = Offer::of_one_share(owner, Key::new(SPACE, COUNTER), HASH);
    cluster.client(silent).0.state().offers.accept(offer, cluster.now);
    let credit = cluster.job(async |txn| add(txn, COUNTER).await.map(|()| Vec::new()));
    let write = cluster.putter(b"hot", b"");
    let payment = cluster.job(async move |txn| {
        txn.defer(holder, write.clone());
        txn.defer_by(owner, Keys::Hash(HASH), credit.clone());
        Ok(Vec::new())
    });
    let request = cluster.client(silent).submit(cluster.partition_on(silent), payment);
    let _pending = cluster.spawn(request);
    cluster.until(millis(1000), |it| it.count("run_in_share") == 2);
    cluster.paused = Some(silent);
    assert_eq!(cluster.transact(owner, cluster.getter(COUNTER, Mode::Shared)), [1]);
}

impl Ledger {
    /// Leaves a share open for as long as it can be: one of its payments waits for the returned block.
    fn hold_share_open(&mut self) -> Interactive {
        let Ledger { cluster, owner, .. } = self;
        let (owner, gate, pass) = (*owner, cluster.partition_on(3), cluster.putter(b"gate", b""));
        let keeper = cluster.begin(gate, pass.clone());
        self.pay(b"a1");
        let (cluster, home) = (&mut self.cluster, self.home);
        let credit = cluster.job(async |txn| add(txn, COUNTER).await.map(|()| Vec::new()));
        let straggler = cluster.job(async move |txn| {
            // It is run again once it has been evicted from the share.
            if !txn.may_defer() {
                return Ok(Vec::new());
            }
            txn.defer_by(owner, Keys::Hash(HASH), credit.clone());
            txn.defer(gate, pass.clone());
            Ok(Vec::new())
        });
        let before = cluster.count("run_in_share");
        let _pending = cluster.submit(home, straggler);
        cluster.until(millis(100), |it| it.count("run_in_share") > before);
        keeper
    }
}

#[test]
fn a_scan_without_locks_sees_an_acknowledged_entry_whose_share_has_a_straggler() {
    let ledger = &mut Ledger::start();
    let _keeper = ledger.hold_share_open();
    let scan = ledger.cluster.job(async |txn| {
        let cursor = txn.scan_unlocked(INDEX, b"a", Some(b"b")).await?;
        Ok(cursor.collect(usize::MAX).await?.iter().flat_map(|it| it.0.to_vec()).collect())
    });
    assert_eq!(ledger.cluster.transact(ledger.owner, scan), b"a0a1");
}

#[test]
fn a_rollback_to_a_savepoint_leaves_no_lock_that_conflicts_with_a_share() {
    let ledger = &mut Ledger::start();
    let _keeper = ledger.hold_share_open();
    let (owner, [kept, undone]) = (ledger.owner, [b"a2", b"a3"].map(|it| ledger.inserter(it)));
    let cluster = &mut ledger.cluster;
    let mut block = cluster.begin(owner, kept);
    let savepoint = block.savepoint();
    let step = cluster.send_step(Some(block), owner, undone);
    let (mut block, _) = cluster.wait(millis(100), step);
    block.roll_back(&savepoint);
    let nothing = cluster.job(async |_| Ok(Vec::new()));
    let step = cluster.spawn(async move { (block.step(nothing).await, block) });
    let _block = cluster.wait(millis(100), step);
    assert!(ledger.has_lock(b"a3", LockMode::Entries));
    let client = ledger.cluster.client(ledger.cluster.primary_of(owner));
    let primary = &client.0.state().primaries[&owner];
    for (&attempt, _) in primary.branches.iter() {
        for (target, mode) in primary.locks.held_by(attempt) {
            assert_eq!(primary.locks.held_against(attempt, target, mode).count(), 0, "{mode:?}");
        }
    }
}
