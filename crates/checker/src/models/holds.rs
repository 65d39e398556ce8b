//! Escrow under a check over two counters, and a local partial index.
//!
//! A group has a few **accounts**, each of which must have its **holds** covered by its balance. Those
//! that are flagged are in an index by day, of which each partition has a part.

use serde::{Deserialize, Serialize};

use crate::statements::CHECK_FAILED;

const ACCOUNTS: usize = 3;
const OPENING_BALANCE: i16 = 8;

pub const SCHEMA: [&str; 2] = [
    "CREATE TABLE held_accounts (id bigint PRIMARY KEY, kind text NOT NULL, balance bigint NOT NULL, \
     held bigint NOT NULL, opened date NOT NULL, is_flagged boolean NOT NULL, \
     CHECK (kind <> 'wallet' OR balance - held >= 0))",
    "CREATE INDEX flagged_accounts ON held_accounts (opened) WHERE is_flagged",
];

/// A write answers with 1 if it has changed a row.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub enum Step {
    Open(usize),
    Add { account: usize, balance: i16, held: i16 },
    Toggle(usize),
    FirstFlagged { limit: usize },
    Look,
}

#[derive(Clone, Copy, Eq, Hash, PartialEq)]
pub struct Account {
    balance: i16,
    held: i16,
    is_flagged: bool,
}

impl super::Step for Step {
    type State = [Option<Account>; ACCOUNTS];
    const LOOK: Step = Step::Look;
    const ERRORS: &[&str] = &[CHECK_FAILED];

    fn any() -> Step {
        let (account, amount) = (fastrand::usize(..ACCOUNTS), fastrand::i16(-2..=5));
        // Additions go mostly to one account, so that they meet.
        let add = |balance, held| Step::Add { account: account / 2, balance, held };
        match fastrand::u32(..20) {
            0..4 => Step::Open(account),
            4..8 => add(-amount, 0),
            8..12 => add(0, amount),
            12..14 => add(-amount, fastrand::i16(-3..=3)),
            14..16 => Step::Toggle(account),
            16..19 => Step::FirstFlagged { limit: account + 1 },
            _ => Step::Look,
        }
    }

    fn is_read(self) -> bool {
        matches!(self, Step::FirstFlagged { .. } | Step::Look)
    }

    fn sql(self, group: i64) -> (String, Vec<i64>) {
        let id = |account: usize| group * ACCOUNTS as i64 + account as i64;
        let day = |number: u8| format!("date '2000-01-01' + ${number}::bigint::int");
        let update =
            |set: &str| format!("UPDATE held_accounts SET {set} WHERE id = $1 RETURNING 1");
        match self {
            Step::Open(account) => (
                format!(
                    "INSERT INTO held_accounts VALUES ($1, 'wallet', {OPENING_BALANCE}, 0, {}, true) \
                     ON CONFLICT DO NOTHING RETURNING 1",
                    day(1)
                ),
                vec![id(account)],
            ),
            Step::Add { account, balance, held: 0 } => {
                (update("balance = balance + $2"), vec![id(account), balance.into()])
            }
            Step::Add { account, balance: 0, held } => {
                (update("held = held + $2"), vec![id(account), held.into()])
            }
            Step::Add { account, balance, held } => (
                update("balance = balance + $2, held = held + $3"),
                vec![id(account), balance.into(), held.into()],
            ),
            Step::Toggle(account) => (update("is_flagged = NOT is_flagged"), vec![id(account)]),
            Step::FirstFlagged { limit } => (
                format!(
                    "SELECT id % {ACCOUNTS} FROM held_accounts WHERE is_flagged \
                     AND opened >= {} AND opened < {} ORDER BY opened LIMIT {limit}",
                    day(1),
                    day(2)
                ),
                vec![id(0), id(ACCOUNTS)],
            ),
            Step::Look => (
                format!(
                    "SELECT id % {ACCOUNTS} || ' ' || balance || ' ' || held || ' ' || is_flagged \
                     FROM held_accounts WHERE id >= $1 AND id < $2"
                ),
                vec![id(0), id(ACCOUNTS)],
            ),
        }
    }

    fn apply(self, accounts: &mut Self::State) -> Result<String, Vec<&'static str>> {
        let open = (*accounts).into_iter().enumerate().filter_map(|(at, it)| Some((at, it?)));
        let (at, after) = match self {
            Step::Look => {
                let rows = open
                    .map(|(at, it)| format!("{at} {} {} {}", it.balance, it.held, it.is_flagged));
                return Ok(Vec::from_iter(rows).join(";"));
            }
            Step::FirstFlagged { limit } => {
                let flagged = open.filter(|(_, it)| it.is_flagged).take(limit);
                return Ok(Vec::from_iter(flagged.map(|(at, _)| at.to_string())).join(";"));
            }
            Step::Open(at) => {
                let new = Account { balance: OPENING_BALANCE, held: 0, is_flagged: true };
                (at, accounts[at].is_none().then_some(new))
            }
            Step::Add { account, balance, held } => {
                let add = |it: Account| Account {
                    balance: it.balance + balance,
                    held: it.held + held,
                    ..it
                };
                (account, accounts[account].map(add))
            }
            Step::Toggle(at) => {
                (at, accounts[at].map(|it| Account { is_flagged: !it.is_flagged, ..it }))
            }
        };
        if after.is_some_and(|it| it.balance < it.held) {
            return Err(vec![CHECK_FAILED]);
        }
        accounts[at] = after.or(accounts[at]);
        Ok("1".repeat(after.is_some().into()))
    }
}
