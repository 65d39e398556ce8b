//! Makes up programs. There are few rows, so that transactions meet all the time.

use std::ops::Range;

use shardline_transaction::PartitionId;
use shardline_transaction::feed::Span;

use super::feed::Published;
use super::program::{Slot, Step, Table, Write};
use crate::rng::Rng;

/// What a part of a program does.
#[derive(Clone, Copy, Debug, Eq, PartialEq, strum::VariantArray)]
pub enum Motif {
    Transfer,
    /// A transfer to or from the one account that everyone uses.
    HotTransfer,
    Sweep,
    ReadBalances,
    /// Reads one account, as often as not the hot one.
    ReadOneBalance,
    /// Appends, inserts and deletes.
    EditLists,
    /// Reads in one partition and writes in another, which is how write skew arises.
    ReadThenWrite,
    ReadLists,
    Purge,
    /// Reads every partition.
    Survey,
    Try,
    Raise,
    Alter,
    Reserve,
}

/// The kinds of transaction that one run has.
#[derive(Clone, Debug)]
pub struct Repertoire {
    pub partitions: u32,
    /// Rows in each table of each partition, at most.
    pub slots: Slot,
    pub motifs: Vec<Motif>,
    /// The most motifs in one transaction.
    pub length: u32,
    /// The shares of transactions that are blocks, that are frozen reads, and that are given up.
    pub blocks: f64,
    pub frozen: f64,
    pub impatient: f64,
    /// The share of the pieces of work, among those sent one by one, that nothing waits for.
    pub deferred: f64,
    /// The share that begin by locking a row at their home, and go on to another partition.
    pub payments: f64,
    /// The share that lock one hot row, and then draw a number or go on to keys that its value chooses.
    pub ledgers: f64,
    /// The share that add to a hot account, and mostly go on to draw a number in its turn.
    pub postings: f64,
    /// The share that move money to or from a hot account, and stamp it.
    pub stamps: f64,
    /// Whether jobs are now and then dropped while they wait, as SQL's are when their definitions change.
    pub drops_jobs: bool,
    /// The share that change the schema or a reference row, or read one.
    pub catalog_work: f64,
    /// The share of the steps of blocks whose results the client does not look at yet.
    pub pipelined: f64,
    /// The same for steps that show only their own reads.
    pub own_reads: f64,
    /// The share of blocks that use the definition, and so keep it until they commit.
    pub defined: f64,
    /// Whether each node has one more client, which only reads.
    pub onlookers: bool,
    /// Whether writes are published, and each node has one more client, which reads them.
    pub feed: bool,
    /// If the cluster splits its partitions. What programs call a partition is then a hash.
    pub founded_with: Option<u32>,
}

/// A transaction, in the parts that a block sends one by one.
pub struct Draft {
    pub parts: Vec<Vec<Step>>,
    pub home: Option<PartitionId>,
    pub frozen: bool,
}

pub struct Author<'a> {
    repertoire: &'a Repertoire,
    rng: &'a Rng,
    touched: Vec<PartitionId>,
    written: Vec<PartitionId>,
    /// A deferred job would run under a later catalog, so no program has both.
    alters: bool,
    defers: bool,
    tries: u32,
}

impl Repertoire {
    pub fn draft(&self, rng: &Rng) -> Draft {
        let (touched, written) = (Vec::new(), Vec::new());
        let mut author = Author {
            repertoire: self,
            rng,
            touched,
            written,
            alters: false,
            defers: false,
            tries: 0,
        };
        if self.catalog_work > 0.0 && rng.chance(self.catalog_work) {
            return author.catalog_work();
        }
        if self.ledgers > 0.0 && rng.chance(self.ledgers) {
            return author.ledger();
        }
        if self.postings > 0.0 && rng.chance(self.postings) {
            return author.posting();
        }
        if self.stamps > 0.0 && rng.chance(self.stamps) {
            return author.stamp();
        }
        if self.payments > 0.0 && rng.chance(self.payments) {
            return author.payment();
        }
        let frozen = author.rng.chance(self.frozen);
        let mut parts: Vec<_> = if frozen {
            // Sometimes it already holds locks, or has work deferred, when it freezes.
            let before = author
                .rng
                .chance(0.3)
                .then(|| author.motif(author.rng.pick(&[Motif::ReadBalances, Motif::ReadLists])));
            let after = [Motif::Survey, Motif::ReadLists].map(|motif| author.motif(motif));
            before.into_iter().chain([vec![Step::Freeze]]).chain(after).collect()
        } else {
            (0..author.rng.within(1..=self.length)).map(|_| author.any_motif()).collect()
        };
        if let Some(partition) = author.rng.pick_any(&author.written) {
            // So many events that the oracle must stamp it.
            if self.feed && author.rng.chance(0.08) {
                let filler = Step::Publish(Published::Filler, Span::MOST_EVENTS);
                parts.push(vec![Step::Visit(vec![(partition, vec![filler])])]);
            }
            parts.push(vec![Step::Sign(partition)]);
        }
        let home = author.rng.pick_any(&author.touched).filter(|_| author.rng.chance(0.9));
        Draft { parts, home, frozen }
    }

    /// A read of one row, or of one partition's table.
    pub fn glance(&self, rng: &Rng) -> Step {
        let table = rng.pick(&[Table::Accounts, Table::Lists]);
        if rng.chance(0.3) {
            Step::Scan(table, 0..Slot::MAX)
        } else {
            Step::Read(table, rng.below(self.slots.into()) as Slot)
        }
    }

    /// Runs the same steps in every partition.
    pub fn everywhere(&self, steps: &[Step]) -> Step {
        Step::Visit((0..self.partitions).map(|it| (PartitionId(it), steps.to_vec())).collect())
    }
}

impl Author<'_> {
    /// Most have the same home. Some do more, which may be anything at all.
    fn payment(mut self) -> Draft {
        let home = if self.rng.chance(0.7) { PartitionId(1) } else { self.partition() };
        let (slot, amount) = (self.slot(), self.rng.pick(&[-3, -2, -1, 1, 2, 3]));
        let (other, other_slot) = self.account();
        let debit = vec![Step::Write(slot, Write::Add(-amount)), Step::Read(Table::Accounts, slot)];
        // Both legs are in one part, since a block goes on after a part has failed.
        let mut steps = vec![Step::Visit(vec![(home, debit)])];
        if self.rng.chance(0.3) {
            steps.extend(self.any_motif());
        }
        steps.extend(self.arrange(vec![(other, vec![Step::Claim(other_slot, amount)])]));
        let parts = vec![steps, vec![Step::Sign(self.partition())]];
        Draft { parts, home: Some(home), frozen: false }
    }

    /// What follows the hot row is left to a last agent's group, and may be anything at all.
    fn ledger(mut self) -> Draft {
        let (hot, partitions) = (PartitionId(1), self.repertoire.partitions);
        let home = if self.rng.chance(0.4) { hot } else { self.partition() };
        let post = |ledger| Step::Post { ledger, defers: false, drawn_before: 0 };
        let mut steps = if self.rng.chance(0.3) { self.any_motif() } else { Vec::new() };
        match self.rng.below(8) {
            0 => steps.push(post(hot)),
            // One that has no hot row draws at once.
            1 => steps.push(post(self.partition())),
            2..=4 => {
                let is_index = self.rng.chance(0.5);
                steps.push(Step::Journal { list: (hot, 0), partitions, is_index });
            }
            _ => {
                let append = Step::Visit(vec![(hot, vec![Step::Write(0, Write::Append)])]);
                steps.extend([append, Step::Reserve(1)]);
            }
        }
        match self.rng.below(10) {
            0..=2 => steps.extend(self.any_motif()),
            3 => steps.push(post(hot)),
            4 => steps.push(post(self.partition())),
            5 => steps.push(Step::ReadCatalog),
            _ => {}
        }
        let parts = vec![steps, vec![Step::Sign(self.partition())]];
        Draft { parts, home: Some(home), frozen: false }
    }

    /// Only the hot account's turn keeps the numbers in its ledger in order. The other account may be hot too.
    fn posting(mut self) -> Draft {
        let (hot, other) = ((PartitionId(1), 0), self.account());
        let home = if self.rng.chance(0.4) { hot.0 } else { self.partition() };
        let amount = self.rng.pick(&[-3, -1, 1, 3]);
        let mut steps = if self.rng.chance(0.1) { self.any_motif() } else { Vec::new() };
        let debit = (other.0, vec![Step::Claim(other.1, -amount)]);
        let credit = (hot.0, vec![Step::Claim(hot.1, amount)]);
        let post = |ledger| vec![Step::DrawInTurn { ledger }];
        let ledger = self.rng.chance(0.5).then_some(hot.0);
        steps.extend(match self.rng.below(8) {
            0 => self.arrange(vec![debit, credit]),
            1 => [self.arrange(vec![credit]), post(ledger), self.arrange(vec![debit]), post(None)]
                .concat(),
            _ => [self.arrange(vec![debit, credit]), post(ledger)].concat(),
        });
        match self.rng.below(30) {
            0 => steps.extend(self.any_motif()),
            1 => steps.push(Step::Visit(vec![(hot.0, vec![self.read_balance()])])),
            _ => {}
        }
        let parts = vec![steps, vec![Step::Sign(self.partition())]];
        Draft { parts, home: Some(home), frozen: false }
    }

    /// The other account may be hot too.
    fn stamp(mut self) -> Draft {
        let (hot, other) = ((PartitionId(1), 0), self.account());
        let amount = self.rng.pick(&[-2, -1, 1, 2]);
        let mut steps = match self.rng.below(3) {
            0 => vec![Step::stamp(hot, 0)],
            1 => vec![Step::stamp(other, -amount), Step::stamp(hot, amount)],
            _ => {
                let debit = Step::Visit(vec![(other.0, vec![Step::Claim(other.1, -amount)])]);
                vec![debit, Step::stamp(hot, amount)]
            }
        };
        // This shows in which order they have committed.
        let list = self.partition();
        steps.push(Step::Visit(vec![(list, vec![Step::Write(self.slot(), Write::Append)])]));
        if self.rng.chance(0.1) {
            steps.extend(self.any_motif());
        }
        let parts = vec![steps, vec![Step::Sign(self.partition())]];
        Draft { parts, home: Some(hot.0), frozen: false }
    }

    fn catalog_work(mut self) -> Draft {
        let (home, other) = (self.partition(), self.partition());
        let sign = vec![Step::Sign(self.partition())];
        let parts = match self.rng.below(9) {
            0 => vec![vec![Step::ReadCatalog, Step::Alter { truncate: true }], sign],
            1 => vec![vec![Step::WriteReference], sign],
            2..=4 => vec![vec![Step::ReadSchema]],
            5 => {
                let parts =
                    vec![vec![Step::Freeze], vec![Step::ReadCatalog], self.motif(Motif::Survey)];
                return Draft { parts, home: Some(home), frozen: true };
            }
            _ => {
                let read = Step::Visit(vec![(other, vec![Step::ReadCatalog])]);
                let read = if self.rng.chance(0.5) { read } else { Step::ReadCatalog };
                vec![vec![read], self.any_motif(), sign]
            }
        };
        Draft { parts, home: Some(home), frozen: false }
    }

    fn any_motif(&mut self) -> Vec<Step> {
        let motif = self.rng.pick(&self.repertoire.motifs);
        self.motif(motif)
    }

    fn motif(&mut self, motif: Motif) -> Vec<Step> {
        match motif {
            Motif::Transfer => {
                let accounts = [self.account(), self.account()];
                self.transfer(accounts, 12)
            }
            Motif::HotTransfer => {
                let mut accounts =
                    [self.account(), (PartitionId(self.repertoire.partitions / 2), 0)];
                accounts.rotate_left(self.rng.below(2));
                self.transfer(accounts, 4)
            }
            Motif::Sweep => {
                let (from, to) = (self.account(), self.account());
                self.written.extend([from.0, to.0]);
                vec![Step::Sweep { from, to }]
            }
            Motif::ReadBalances => self.several(false, Self::read_balance),
            Motif::ReadOneBalance => {
                let hot = (PartitionId(self.repertoire.partitions / 2), 0);
                let (partition, slot) = if self.rng.chance(0.5) { hot } else { self.account() };
                self.touched.push(partition);
                vec![Step::Visit(vec![(partition, vec![Step::Read(Table::Accounts, slot)])])]
            }
            Motif::EditLists => self.several(true, Self::edit_list),
            Motif::ReadThenWrite => {
                let (read, written) = (self.partition(), self.partition());
                self.written.push(written);
                let require = Step::Require { slot: self.slot(), exists: self.rng.chance(0.5) };
                let check = if self.rng.chance(0.5) { require } else { self.read_list() };
                let pieces = vec![(read, vec![check]), (written, vec![self.edit_list()])];
                self.arrange(pieces)
            }
            Motif::ReadLists => self.several(false, Self::read_list),
            Motif::Purge => self.several(true, |author| Step::Purge(author.slots())),
            Motif::Survey => {
                let table = self.rng.pick(&[Table::Accounts, Table::Lists]);
                self.partition();
                vec![self.repertoire.everywhere(&[Step::Scan(table, 0..Slot::MAX)])]
            }
            Motif::Try if self.tries < 3 && self.rng.chance(0.7) => {
                self.tries += 1;
                let (written, undo) = (self.written.len(), self.rng.chance(0.3));
                let steps = [self.any_motif(), self.any_motif()].concat();
                if undo {
                    self.written.truncate(written);
                }
                vec![Step::Try { steps, undo }]
            }
            Motif::Try => self.several(true, |author| {
                let steps = vec![author.edit_list(), author.edit_list()];
                Step::Try { steps, undo: author.rng.chance(0.3) }
            }),
            Motif::Raise if self.rng.chance(0.3) => vec![Step::Raise],
            Motif::Alter if !self.alters && !self.defers && self.rng.chance(0.2) => {
                self.alters = true;
                let partition = self.partition();
                self.written.push(partition);
                vec![Step::ReadCatalog, Step::Alter { truncate: self.rng.chance(0.5) }]
            }
            Motif::Alter if self.rng.chance(0.3) => vec![Step::ReadCatalog],
            Motif::Alter => self.several(false, |_| Step::ReadCatalog),
            Motif::Raise => self.motif(Motif::EditLists),
            Motif::Reserve if self.rng.chance(0.6) => {
                let ledger = PartitionId(self.repertoire.partitions / 2);
                self.touched.push(ledger);
                self.written.push(ledger);
                let defers = !self.alters && self.rng.chance(self.repertoire.deferred);
                self.defers |= defers;
                vec![Step::Post { ledger, defers, drawn_before: self.rng.pick(&[0, 0, 2]) }]
            }
            Motif::Reserve => vec![Step::Reserve(self.rng.within(1..=3).into())],
        }
    }

    fn transfer(&mut self, [from, to]: [(PartitionId, Slot); 2], most: u32) -> Vec<Step> {
        let amount = i64::from(self.rng.within(1..=most));
        let mut leg = |(partition, slot), delta| {
            self.written.push(partition);
            let exact = Step::Write(slot, Write::Add(delta));
            let write = if self.rng.chance(0.8) { Step::Claim(slot, delta) } else { exact };
            // As when an entry is inserted before its account is updated.
            let check = (amount % 4 == 0).then_some(Step::Exists(Table::Accounts, slot));
            (partition, check.into_iter().chain([write]).collect())
        };
        let legs = vec![leg(from, -amount), leg(to, amount)];
        self.arrange(legs)
    }

    /// Does one or two things in each of up to three partitions.
    fn several(&mut self, writes: bool, step: impl Fn(&mut Self) -> Step) -> Vec<Step> {
        let mut pieces = Vec::new();
        for _ in 0..self.rng.pick(&[1, 1, 2, 2, 3]) {
            let partition = self.partition();
            self.written.extend(writes.then_some(partition));
            let mut steps = vec![step(self)];
            if self.rng.chance(0.3) {
                steps.extend([Step::Pause, step(self)]);
            }
            pieces.push((partition, steps));
        }
        self.arrange(pieces)
    }

    /// Sends pieces of work all at once, or one by one with some deferred.
    fn arrange(&mut self, pieces: Vec<(PartitionId, Vec<Step>)>) -> Vec<Step> {
        if self.rng.chance(0.3) {
            return vec![Step::Visit(pieces)];
        }
        let send = |(partition, steps)| {
            let defer = !self.alters && self.rng.chance(self.repertoire.deferred);
            self.defers |= defer;
            if defer {
                Step::Defer(partition, steps)
            } else {
                Step::Visit(vec![(partition, steps)])
            }
        };
        pieces.into_iter().map(send).collect()
    }

    fn read_balance(&mut self) -> Step {
        match self.rng.below(4) {
            0 => Step::Pin(self.slot()),
            3 => Step::Band(self.slot()),
            1 => Step::Scan(Table::Accounts, self.slots()),
            _ => Step::Read(Table::Accounts, self.slot()),
        }
    }

    fn read_list(&mut self) -> Step {
        match self.rng.below(5) {
            0 => Step::Exists(Table::Lists, self.slot()),
            1 | 2 => Step::Read(Table::Lists, self.slot()),
            _ => Step::Scan(Table::Lists, self.slots()),
        }
    }

    fn edit_list(&mut self) -> Step {
        use Write::*;
        Step::Write(self.slot(), self.rng.pick(&[Append, Append, Append, Insert, Delete, Delete]))
    }

    fn partition(&mut self) -> PartitionId {
        let partition = PartitionId(self.rng.within(0..=self.repertoire.partitions - 1));
        self.touched.push(partition);
        partition
    }

    fn account(&mut self) -> (PartitionId, Slot) {
        (self.partition(), self.slot())
    }

    fn slot(&mut self) -> Slot {
        self.rng.below(self.repertoire.slots.into()) as Slot
    }

    fn slots(&mut self) -> Range<Slot> {
        let (a, b) = (self.slot(), self.slot());
        a.min(b)..if self.rng.chance(0.2) { Slot::MAX } else { a.max(b) + 1 }
    }
}
