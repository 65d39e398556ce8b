//! Hot rows whose values are stored elsewhere, as in a ledger with running balances.
//!
//! An account counts its **versions**, and each payment copies the version and the balance of both
//! its accounts into **entries** on other shards. So the entries spell out the order of all
//! payments, and one that was computed from a stale or undecided value does not add up.

use serde::{Deserialize, Serialize};

use crate::client::{self, Interruption};
use crate::history::Outcome;
use crate::wire::Connection;

/// Accounts are numbered from 0. There is none with this number.
pub const ACCOUNTS: i64 = 300;
pub const OPENING: i64 = 500;
/// This many accounts are hot at a time, and others take over after so many requests.
const HOT: i64 = 3;
const REQUESTS_A_HOT_SET: i64 = 5000;
pub const MOST_PAYMENTS: usize = 3;
/// A posting numbers its entries from this multiple of its id: a debit, a credit, a debit…
pub const ENTRIES_A_POSTING: i64 = 2 * MOST_PAYMENTS as i64;
/// How many postings' entries an inspection reads.
pub const INSPECTED: i64 = 4;
/// Followed by the entry's number, and the account's version and balance.
pub const OVERDRAWN: &str = "overdrawn at ";
pub const NO_ACCOUNT: &str = "no such account";

/// Of the keys that are drawn from a sequence. It is above every entry's number.
pub const FIRST_SERIAL: i64 = 1 << 50;

const COLUMNS: &str = "key, entry, account, version, amount, balance";

/// How a payment's function is written.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Style {
    /// `UPDATE … RETURNING`.
    Returning,
    /// `SELECT … FOR UPDATE`, and then an `UPDATE` with the computed values.
    ForUpdate,
    /// A trigger on the entry does the update, and a deferred foreign key awaits the request's row.
    Trigger,
    /// The account's version chooses the entry's key, and so its shard.
    KeyedByVersion,
    /// A sequence does, once the account is locked.
    Serial,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Payment {
    pub request: i64,
    pub from: i64,
    pub to: i64,
    /// Zero sweeps a quarter of the payer's balance.
    pub amount: i64,
    pub style: Style,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Way {
    Pipeline,
    Message,
    Block,
}

/// One transaction. A resend is a new posting of the same payments.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Posting {
    /// From 1 on.
    pub id: i64,
    pub payments: [Option<Payment>; MOST_PAYMENTS],
    pub way: Way,
    pub interruption: Option<Interruption>,
}

pub fn schema() -> Vec<String> {
    let entries = "key bigint PRIMARY KEY, entry bigint NOT NULL, account bigint NOT NULL, \
        version bigint NOT NULL, amount bigint NOT NULL, balance bigint NOT NULL";
    let guard = format!(
        "IF NOT FOUND THEN
             RAISE EXCEPTION '{NO_ACCOUNT}';
         END IF;
         IF v_balance < 0 THEN
             RAISE EXCEPTION '{OVERDRAWN}%,%,%', p_entry, v_version - 1, v_balance - p_amount;
         END IF;"
    );
    let update = format!(
        "UPDATE ledger_accounts SET version = version + 1, balance = balance + p_amount
         WHERE id = p_account RETURNING version, balance INTO v_version, v_balance; {guard}"
    );
    let lock_and_update = format!(
        "SELECT version + 1, balance + p_amount INTO v_version, v_balance
         FROM ledger_accounts WHERE id = p_account FOR UPDATE; {guard}
         UPDATE ledger_accounts SET version = v_version, balance = v_balance WHERE id = p_account;"
    );
    let insert = |key: &str| {
        format!(
            "INSERT INTO ledger_entries
             VALUES ({key}, p_entry, p_account, v_version, p_amount, v_balance);"
        )
    };
    let by_trigger = "INSERT INTO ledger_lines (key, entry, account, amount, request)
        VALUES (p_entry, p_entry, p_account, p_amount, p_request) RETURNING version INTO v_version;";
    let tables = [
        "CREATE TABLE ledger_accounts (id bigint PRIMARY KEY, version bigint NOT NULL, \
         balance bigint NOT NULL)"
            .into(),
        format!(
            "INSERT INTO ledger_accounts SELECT generate_series(0, {ACCOUNTS} - 1), 0, {OPENING}"
        ),
        "CREATE TABLE ledger_requests (request bigint PRIMARY KEY)".into(),
        format!("CREATE TABLE ledger_entries ({entries})"),
        format!("CREATE SEQUENCE ledger_keys START {FIRST_SERIAL}"),
        format!(
            "CREATE TABLE ledger_lines ({entries}, \
             request bigint REFERENCES ledger_requests DEFERRABLE INITIALLY DEFERRED)"
        ),
        format!(
            "CREATE FUNCTION fill_line() RETURNS trigger LANGUAGE plpgsql AS $$
             DECLARE p_entry bigint := NEW.entry; p_account bigint := NEW.account;
                 p_amount bigint := NEW.amount; v_version bigint; v_balance bigint;
             BEGIN {update} NEW.version := v_version; NEW.balance := v_balance; RETURN NEW; END $$"
        ),
        "CREATE TRIGGER fill BEFORE INSERT ON ledger_lines FOR EACH ROW EXECUTE FUNCTION fill_line()"
            .into(),
    ];
    let by_version = insert(&format!("-(v_version * {ACCOUNTS} + p_account)"));
    let bodies = [
        (Style::Returning, update.clone() + &insert("p_entry")),
        (Style::ForUpdate, lock_and_update + &insert("p_entry")),
        (Style::Trigger, by_trigger.into()),
        (Style::Serial, update.clone() + &insert("nextval('ledger_keys')")),
        (Style::KeyedByVersion, update + &by_version),
    ];
    tables
        .into_iter()
        .chain(bodies.iter().flat_map(|(style, body)| style.functions(body)))
        .collect()
}

impl Style {
    /// One that makes an entry by `body`, and one that pays and returns both new versions.
    fn functions(self, body: &str) -> [String; 2] {
        let request = "INSERT INTO ledger_requests VALUES (p_request);";
        let (first, last) = if self == Style::ForUpdate { (request, "") } else { ("", request) };
        [
            format!(
                "CREATE FUNCTION enter_{self:?}(p_account bigint, p_request bigint, p_entry bigint,
                     p_amount bigint) RETURNS bigint LANGUAGE plpgsql AS $$
                 DECLARE v_version bigint; v_balance bigint;
                 BEGIN {body} RETURN v_version; END $$"
            ),
            format!(
                "CREATE FUNCTION pay_{self:?}(p_from bigint, p_to bigint, p_request bigint,
                     p_entry bigint, p_amount bigint) RETURNS text LANGUAGE plpgsql AS $$
                 DECLARE v_amount bigint := p_amount; v_from bigint; v_to bigint;
                 BEGIN
                     {first}
                     IF p_amount = 0 THEN
                         SELECT balance / 4 INTO v_amount FROM ledger_accounts WHERE id = p_from;
                     END IF;
                     v_from := enter_{self:?}(p_from, p_request, p_entry, -v_amount);
                     v_to := enter_{self:?}(p_to, p_request, p_entry + 1, v_amount);
                     {last}
                     RETURN v_from || ',' || v_to;
                 END $$"
            ),
        ]
    }
}

/// Every account, as an entry numbered 0, and every entry.
pub fn audit_sql() -> String {
    read_sql("true", "true")
}

/// The same for one account, and for the entries of a few postings from `first` on.
pub fn inspect_sql(account: i64, first: i64) -> String {
    let keys = first * ENTRIES_A_POSTING..(first + INSPECTED) * ENTRIES_A_POSTING;
    let keys: Vec<_> = keys.map(|key| key.to_string()).collect();
    read_sql(&format!("id = {account}"), &format!("key IN ({})", keys.join(", ")))
}

fn read_sql(accounts: &str, entries: &str) -> String {
    format!(
        "SELECT 0, 0, id, version, 0, balance FROM ledger_accounts WHERE {accounts} \
         UNION ALL SELECT {COLUMNS} FROM ledger_entries WHERE {entries} \
         UNION ALL SELECT {COLUMNS} FROM ledger_lines WHERE {entries}"
    )
}

/// One of the accounts that are hot at the time of a request.
pub fn hot_account(request: i64, which: i64) -> i64 {
    (request / REQUESTS_A_HOT_SET * HOT + which.rem_euclid(HOT)).rem_euclid(ACCOUNTS)
}

impl Payment {
    /// The same request always makes the same payment. One in a hundred is to a missing account.
    pub fn of(request: i64) -> Payment {
        let mut rng = fastrand::Rng::with_seed(request as u64);
        let which = rng.i64(0..HOT);
        let hot = hot_account(request, which);
        let any = (hot + rng.i64(1..ACCOUNTS)) % ACCOUNTS;
        let (from, to) = match rng.u32(..100) {
            0 => (hot, ACCOUNTS),
            1..25 => (hot, hot_account(request, which + rng.i64(1..HOT))),
            25..60 => (hot, any),
            _ => (any, hot),
        };
        // For the second half of their time, hot accounts have many entries that need a group.
        let has_groups = request / (REQUESTS_A_HOT_SET / 2) % 2 == 1;
        let style = match rng.u32(..100) {
            20..80 if has_groups => Style::Serial,
            0..2 => Style::KeyedByVersion,
            2..17 => Style::Trigger,
            17..50 => Style::ForUpdate,
            _ => Style::Returning,
        };
        Payment { request, from, to, amount: rng.i64(0..40), style }
    }
}

impl Posting {
    /// Each payment, with the number of its debit's entry. Its credit's is the next.
    pub fn numbered(&self) -> impl Iterator<Item = (i64, Payment)> {
        (self.id * ENTRIES_A_POSTING..).step_by(2).zip(self.payments.into_iter().flatten())
    }

    /// Returns the versions that it made, in the order of its entries.
    pub(crate) fn send(self, connection: &mut Connection) -> Result<String, Outcome> {
        let calls: Vec<_> = (self.numbered())
            .map(|(entry, it)| (it.style, [it.from, it.to, it.request, entry, it.amount]))
            .collect();
        let prepared: Vec<_> = (calls.iter())
            .map(|(style, values)| {
                (format!("SELECT pay_{style:?}($1, $2, $3, $4, $5)"), &values[..])
            })
            .collect();
        let texts: Vec<_> = (calls.iter())
            .map(|(style, [a, b, c, d, e])| {
                format!("SELECT pay_{style:?}({a}, {b}, {c}, {d}, {e})")
            })
            .collect();
        let answers = client::interrupted(connection, self.interruption, |open| {
            client::transact(open, self.way == Way::Block, |open| match self.way {
                Way::Pipeline => open.pipeline(&prepared),
                Way::Message => open.query(&texts.join("; ")),
                Way::Block => texts.iter().map(|sql| Ok(open.query(sql)?.concat())).collect(),
            })
        })?;
        Ok(answers.concat().join(","))
    }
}
