//! Draws the transactions. All clients crowd on a few rows, which move on through the partitions as
//! the run proceeds: conflicts stay frequent and lists stay short.

use fastrand::Rng;

use crate::history::{Ending, Form, Stock};
use crate::record::Load;
use crate::statements::{ACCOUNTS, MAX_STEPS, SLOTS, Step, TAGS, UNIT, Verb, function};

const BUSY_SHELVES: i64 = 10;
const TRANSACTIONS_A_SHELF: i64 = 100;
/// Writing a reference table stops everyone, so it is rare.
const TRANSACTIONS_A_NOTICE: u32 = 4000;
const FUNCTIONS: usize = 48;
/// The search for a pair's order keeps its transactions in one `u128`.
const TRANSACTIONS_A_PAIR: u32 = 120;

const LIST_VERBS: &[(Verb, u32)] = &[
    (Verb::Read, 50),
    (Verb::ReadByLabel, 10),
    (Verb::ReadNotice, 3),
    (Verb::Upsert, 4),
    (Verb::ReadShelf, 16),
    (Verb::ReadShelves, 1),
    (Verb::Complain, 4),
    (Verb::Insert, 10),
    (Verb::Append, 80),
    (Verb::AppendTwice, 10),
    (Verb::Delete, 2),
];
const COUNTER_VERBS: &[(Verb, u32)] = &[
    (Verb::Peek, 12),
    (Verb::Sum, 5),
    (Verb::Credit, 25),
    (Verb::Fill, 8),
    (Verb::Debit, 15),
    (Verb::Take, 20),
    (Verb::Sweep, 3),
];

const READ_VERBS: &[Verb] = &[
    Verb::Read,
    Verb::Read,
    Verb::ReadShelf,
    Verb::ReadByLabel,
    Verb::ReadNotice,
    Verb::Peek,
    Verb::Sum,
];

/// A hot load. Most of it adds to a counter between writes of contended lists, so that it is prepared
/// at the counter while it waits for a lock elsewhere. A counter that is read alone is not locked.
const HOT_TRANSACTIONS: &[(&[Verb], u32)] = &[
    (&[Verb::Peek], 12),
    (&[Verb::Read], 1),
    (&[Verb::Credit], 1),
    (&[Verb::Credit, Verb::Credit], 1),
    (&[Verb::Append, Verb::Credit], 3),
    (&[Verb::Read, Verb::Credit], 1),
    (&[Verb::Credit, Verb::Append], 1),
    (&[Verb::Append, Verb::Take], 1),
    (&[Verb::Append, Verb::Credit, Verb::Read], 1),
    (&[Verb::Append, Verb::Credit, Verb::Append], 3),
    (&[Verb::Read, Verb::Credit, Verb::Append], 3),
    (&[Verb::Read, Verb::Credit, Verb::Credit, Verb::Append], 1),
];

pub struct Planned {
    pub id: i64,
    pub form: Form,
    pub steps: Vec<Step>,
}

pub struct Plan {
    rng: Rng,
    plain: bool,
    hot: bool,
    read_only: bool,
    stock: Stock,
    /// The body of each function.
    functions: Vec<Vec<Verb>>,
    id: i64,
    pair: i64,
    pair_tags: u32,
    pair_transactions: u32,
}

impl Plan {
    /// A plan with rows enough for the whole load.
    pub fn new(&Load { seed, seconds, rate, plain, hot, read_only, .. }: &Load) -> Plan {
        let (mut rng, transactions) = (Rng::with_seed(seed), seconds as i64 * i64::from(rate));
        let functions = if hot {
            let copies = |&(verbs, weight): &(&[Verb], u32)| vec![verbs.to_vec(); weight as usize];
            HOT_TRANSACTIONS.iter().flat_map(copies).collect()
        } else {
            std::iter::repeat_with(|| draw_verbs(&mut rng, plain))
                .filter(|verbs| verbs.iter().all(|verb| verb.is_scalar()))
                .take(FUNCTIONS)
                .collect()
        };
        let shelves = transactions / TRANSACTIONS_A_SHELF + 2 * BUSY_SHELVES;
        let stock = Stock { shelves, pairs: transactions / 70 + 1 };
        Plan {
            rng,
            plain,
            hot,
            read_only,
            stock,
            functions,
            id: 0,
            pair: 0,
            pair_tags: 0,
            pair_transactions: 0,
        }
    }

    pub fn stock(&self) -> Stock {
        self.stock
    }

    pub fn functions(&self) -> impl Iterator<Item = String> {
        self.functions.iter().enumerate().map(|(number, verbs)| function(number, verbs))
    }

    pub fn transaction(&mut self) -> Planned {
        loop {
            let (form, verbs) = match self.rng.u32(..100) {
                75.. if self.read_only => self.read_only_transaction(),
                3.. if self.hot => self.hot_transaction(),
                _ if !self.plain && self.rng.u32(..TRANSACTIONS_A_NOTICE) == 0 => {
                    (self.form(), vec![Verb::Append, Verb::AppendNotice])
                }
                0 => (self.form(), vec![Verb::Total]),
                1..15 => (self.form(), vec![Verb::Pay]),
                15..40 => {
                    let number = self.rng.usize(..self.functions.len());
                    (Form::Call(number), self.functions[number].clone())
                }
                _ => (self.form(), draw_verbs(&mut self.rng, self.plain)),
            };
            let counts = verbs.iter().any(|verb| COUNTER_VERBS.iter().any(|(v, _)| v == verb));
            if !counts || self.reserve_pair() {
                return self.fill_in(form, &verbs);
            }
        }
    }

    /// A lone read of busy rows: what a deposed node would get wrong.
    pub fn probe(&mut self) -> Planned {
        self.id += 1;
        let step = match self.rng.u32(..4) {
            0 => self.step(Verb::Read, 0, None),
            _ => Step(Verb::ReadShelf, vec![self.shelf(), 0, SLOTS - 1]),
        };
        Planned { id: self.id, form: Form::Message, steps: vec![step] }
    }

    /// The same payment again, under the same request id.
    pub fn resend(&mut self, steps: Vec<Step>) -> Planned {
        self.id += 1;
        Planned { id: self.id, form: Form::Pipeline, steps }
    }

    fn read_only_transaction(&mut self) -> (Form, Vec<Verb>) {
        let idle_ms = if self.rng.u32(..100) == 0 { self.rng.u64(..500) } else { 0 };
        let length = self.rng.usize(1..=MAX_STEPS);
        let verbs = (0..length).map(|_| READ_VERBS[self.rng.usize(..READ_VERBS.len())]);
        (Form::ReadOnly(idle_ms), verbs.collect())
    }

    fn hot_transaction(&mut self) -> (Form, Vec<Verb>) {
        let number = self.rng.usize(..self.functions.len());
        let verbs = self.functions[number].clone();
        let is_call = verbs.len() > 1 && self.rng.u32(..4) > 0;
        let whole = if self.rng.bool() { Form::Message } else { Form::Pipeline };
        (if is_call { Form::Call(number) } else { whole }, verbs)
    }

    fn form(&mut self) -> Form {
        match self.rng.u32(..200) {
            0 => Form::Block(Ending::HangUp),
            1..5 => Form::Block(Ending::Rollback),
            5..60 => Form::Block(Ending::Commit),
            60..130 => Form::Message,
            _ => Form::Pipeline,
        }
    }

    /// Makes room for one more transaction on the busy pair. False if the stock has run out.
    fn reserve_pair(&mut self) -> bool {
        if self.pair_tags + MAX_STEPS as u32 > TAGS || self.pair_transactions == TRANSACTIONS_A_PAIR
        {
            (self.pair, self.pair_tags, self.pair_transactions) = (self.pair + 1, 0, 0);
        }
        self.pair_transactions += 1;
        self.pair < self.stock.pairs
    }

    fn fill_in(&mut self, form: Form, verbs: &[Verb]) -> Planned {
        self.id += 1;
        // Some transactions keep to one shelf, to take the path without two-phase commit.
        let only_shelf = (self.rng.u32(..4) == 0).then(|| self.shelf());
        let steps = (0..).zip(verbs).map(|(i, &verb)| self.step(verb, i, only_shelf)).collect();
        Planned { id: self.id, form, steps }
    }

    fn step(&mut self, verb: Verb, position: i64, only_shelf: Option<i64>) -> Step {
        let token = self.id * MAX_STEPS as i64 + position;
        let shelf = only_shelf.unwrap_or_else(|| self.shelf());
        let further = (shelf + self.rng.i64(1..4)) % self.stock.shelves;
        // A hot load crowds on one row a shelf, which is there from the start.
        let slot = if self.hot { 1 } else { self.rng.i64(0..SLOTS) };
        let counter = 2 * self.pair + i64::from(self.rng.u32(..4) == 0);
        let units = self.rng.i64(1..=3) * UNIT;
        let arguments = match verb {
            Verb::Read | Verb::ReadByLabel | Verb::Complain => vec![shelf, slot],
            Verb::ReadShelf => vec![shelf, self.rng.i64(0..=slot), slot],
            Verb::ReadShelves => vec![shelf.min(further), further],
            Verb::Insert | Verb::Upsert => vec![shelf, slot & !1, token],
            Verb::Append => vec![shelf, slot, token],
            Verb::AppendTwice => vec![shelf, further, slot, token],
            Verb::Delete => vec![shelf, slot | 1],
            Verb::Peek => vec![counter],
            Verb::Sum => vec![2 * self.pair, 2 * self.pair + 1],
            Verb::Credit | Verb::Fill => vec![counter, units + self.tag()],
            Verb::Debit | Verb::Take => vec![counter, units - self.tag()],
            Verb::Sweep => vec![counter, self.tag()],
            Verb::Pay => {
                let payee = if self.rng.bool() { 0 } else { self.rng.i64(0..ACCOUNTS) };
                vec![self.id, self.rng.i64(1..ACCOUNTS), payee, self.rng.i64(1..100)]
            }
            Verb::AppendNotice => vec![token],
            Verb::Total | Verb::ReadNotice => vec![],
        };
        Step(verb, arguments)
    }

    /// Mostly a busy shelf; now and then an old one, which may have moved since it was written.
    fn shelf(&mut self) -> i64 {
        let first = self.id / TRANSACTIONS_A_SHELF;
        let oldest = if self.rng.u32(..20) == 0 { 0 } else { first };
        self.rng.i64(oldest..first + BUSY_SHELVES) % self.stock.shelves
    }

    fn tag(&mut self) -> i64 {
        self.pair_tags += 1;
        1 << (self.pair_tags - 1)
    }
}

fn draw_verbs(rng: &mut Rng, plain: bool) -> Vec<Verb> {
    let choices = match rng.u32(..10) {
        0..5 => LIST_VERBS.to_vec(),
        5..8 => COUNTER_VERBS.to_vec(),
        _ => [LIST_VERBS, COUNTER_VERBS].concat(),
    };
    let urn: Vec<Verb> = choices
        .iter()
        .filter(|(verb, _)| !(plain && verb.is_fancy()))
        .flat_map(|&(verb, weight)| (0..weight).map(move |_| verb))
        .collect();
    let length = if rng.u32(..3) == 0 { 1 } else { rng.usize(2..=MAX_STEPS) };
    let mut verbs: Vec<Verb> = Vec::new();
    while verbs.len() < length {
        let verb = urn[rng.usize(..urn.len())];
        if !(verb.can_fail() && verbs.iter().any(|verb| verb.can_fail())) {
            verbs.push(verb);
        }
    }
    verbs
}
