//! The tables and the statements, chosen so that every answer betrays the writes behind it.
//!
//! **Lists.** A write appends a token that names its transaction, so a list spells out its own past.
//! Rows in even slots start absent and are born by `INSERT`; rows in odd slots start empty and die
//! by `DELETE`. Neither happens twice, so an absent row also has one place in that past.
//! One more list, the notice, is the only row of a reference table, which every node holds.
//!
//! **Counters** come in pairs. Each write adds or takes whole [`UNIT`]s, and sets one bit below the
//! unit, its tag, that no other write to the pair uses. The writes commute and meet real floors and
//! guards, and yet a value, or the sum of a pair, names exactly the writes that it includes.
//!
//! **Accounts** trade money under request ids, as Kestrel's wallets do, and their total is constant.
//! Their names in SQL differ from Kestrel's, so that `shardline bench` can add its load meanwhile.

use serde::{Deserialize, Serialize};

pub const SLOTS: i64 = 4;
/// The shelf and slot that stand for the notice.
pub const NOTICE: (i64, i64) = (-1, 1);
pub const MAX_STEPS: usize = 4;
pub const TAGS: u32 = 52;
pub const UNIT: i64 = 1 << TAGS;
pub const OPENING_COUNTER: i64 = 2 * UNIT;
/// [`Verb::Fill`] adds only below this.
pub const BRIM: i64 = 4 * UNIT;
pub const ACCOUNTS: i64 = 200;
pub const OPENING_BALANCE: i64 = 1_000_000_000;

pub const DUPLICATE_KEY: &str = "23505";
pub const FOREIGN_KEY_FAILED: &str = "23503";
pub const CHECK_FAILED: &str = "23514";
pub const EXCEPTION: &str = "P0001";
pub const PERMISSION_DENIED: &str = "42501";
pub const WRONG_PASSWORD: &str = "28P01";
pub const CANCELED: &str = "57014";
pub const COMPLAINT: &str = "the list is:";

#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub enum Verb {
    /// Shelf, slot.
    Read,
    /// Shelf, slot. Finds the row through an index that lives in other partitions.
    ReadByLabel,
    /// Shelf, first slot, last slot: a range in one partition.
    ReadShelf,
    /// First shelf, last shelf: a range over all partitions.
    ReadShelves,
    /// Shelf, slot. Raises an exception that quotes the list.
    Complain,
    /// Shelf, slot, token.
    Insert,
    /// Shelf, slot, token.
    Append,
    /// Shelf, slot, token.
    Upsert,
    /// Shelf, another shelf, slot, token: one statement that writes two partitions.
    AppendTwice,
    /// Shelf, slot.
    Delete,
    ReadNotice,
    /// Token.
    AppendNotice,
    /// Counter.
    Peek,
    /// Both counters of a pair.
    Sum,
    /// Counter, amount.
    Credit,
    /// Counter, amount. A credit under a guard.
    Fill,
    /// Counter, amount. Only the `CHECK` stands in its way.
    Debit,
    /// Counter, amount. A debit under a guard.
    Take,
    /// Counter, tag. Takes all the units, so it commutes with nothing.
    Sweep,
    /// Request, payer, payee, amount.
    Pay,
    Total,
}

impl Verb {
    pub fn sql(self) -> String {
        const ROW: &str = "WHERE shelf = $1 AND slot = $2";
        const ROWS: &str = "SELECT shelf, slot, items FROM lists";
        const SET: &str = "UPDATE counters SET amount = amount";
        match self {
            Verb::Read => format!("SELECT items FROM lists {ROW}"),
            Verb::ReadByLabel => format!("SELECT items FROM lists WHERE label = $1 * {SLOTS} + $2"),
            Verb::ReadShelf => format!("{ROWS} WHERE shelf = $1 AND slot >= $2 AND slot <= $3"),
            Verb::ReadShelves => format!("{ROWS} WHERE shelf >= $1 AND shelf <= $2"),
            Verb::Complain => "SELECT complain($1, $2)".into(),
            Verb::Insert => {
                format!("INSERT INTO lists VALUES ($1, $2, $1 * {SLOTS} + $2, ' ' || $3)")
            }
            Verb::Upsert => {
                Verb::Insert.sql()
                    + " ON CONFLICT (shelf, slot) DO UPDATE SET items = lists.items || excluded.items"
            }
            Verb::Append => format!("UPDATE lists SET items = items || ' ' || $3 {ROW}"),
            Verb::AppendTwice => "UPDATE lists SET items = items || ' ' || $4 \
                 WHERE shelf IN ($1, $2) AND slot = $3 RETURNING shelf"
                .into(),
            Verb::Delete => format!("DELETE FROM lists {ROW} RETURNING items"),
            Verb::ReadNotice => "SELECT items FROM notices WHERE id = 0".into(),
            Verb::AppendNotice => {
                "UPDATE notices SET items = items || ' ' || $1 WHERE id = 0".into()
            }
            Verb::Peek => "SELECT amount FROM counters WHERE id = $1".into(),
            Verb::Sum => "SELECT sum(amount) FROM counters WHERE id IN ($1, $2)".into(),
            Verb::Credit => format!("{SET} + $2 WHERE id = $1"),
            Verb::Fill => format!("{SET} + $2 WHERE id = $1 AND amount < {BRIM}"),
            Verb::Debit => format!("{SET} - $2 WHERE id = $1"),
            Verb::Take => format!("{SET} - $2 WHERE id = $1 AND amount >= $2"),
            Verb::Sweep => format!("{SET} % {UNIT} + $2 WHERE id = $1"),
            Verb::Pay => "SELECT remit($1, $2, $3, $4)".into(),
            Verb::Total => "SELECT count(*), sum(balance) FROM purses".into(),
        }
    }

    /// Whether it can fail with an error that states a fact. A transaction has one such step at
    /// most, so the error needs no position.
    pub fn can_fail(self) -> bool {
        matches!(self, Verb::Complain | Verb::Insert | Verb::Debit | Verb::Pay)
    }

    /// Whether it needs an index, an upsert or a reference table.
    pub fn is_fancy(self) -> bool {
        matches!(self, Verb::ReadByLabel | Verb::Upsert | Verb::ReadNotice | Verb::AppendNotice)
    }

    /// Whether its answer fits in one PL/pgSQL variable.
    pub fn is_scalar(self) -> bool {
        !matches!(self, Verb::ReadShelf | Verb::ReadShelves | Verb::AppendTwice | Verb::Total)
    }

    fn arity(self) -> usize {
        self.sql().split('$').skip(1).filter_map(|rest| rest[..1].parse().ok()).max().unwrap_or(0)
    }

    fn with_arguments(self, argument: impl Fn(usize) -> String) -> String {
        (0..self.arity())
            .fold(self.sql(), |sql, i| sql.replace(&format!("${}", i + 1), &argument(i)))
    }
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Step(pub Verb, pub Vec<i64>);

impl Step {
    pub fn sql(&self) -> String {
        self.0.with_arguments(|i| self.1[i].to_string())
    }
}

pub fn schema(counter_type: &str) -> Vec<String> {
    vec![
        "CREATE TABLE lists (shelf bigint, slot bigint, label bigint, items text NOT NULL, \
         PRIMARY KEY (shelf, slot))"
            .into(),
        format!(
            "CREATE TABLE counters (id bigint PRIMARY KEY, \
             amount {counter_type} NOT NULL CHECK (amount >= 0))"
        ),
        "CREATE TABLE purses (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0))"
            .into(),
        "CREATE TABLE notices (id bigint PRIMARY KEY, items text NOT NULL)".into(),
        "CREATE TABLE payments (request bigint PRIMARY KEY, payer bigint NOT NULL, \
         payee bigint NOT NULL, amount bigint NOT NULL)"
            .into(),
        format!(
            "CREATE FUNCTION complain(p_shelf bigint, p_slot bigint) RETURNS bigint
             LANGUAGE plpgsql AS $$
             DECLARE v_items text;
             BEGIN
                 SELECT items INTO v_items FROM lists WHERE shelf = p_shelf AND slot = p_slot;
                 RAISE EXCEPTION '{COMPLAINT}%', coalesce(v_items, '{NO_ROW}');
             END $$"
        ),
        "CREATE FUNCTION remit(p_request bigint, p_payer bigint, p_payee bigint, p_amount bigint)
         RETURNS bigint LANGUAGE plpgsql AS $$
         DECLARE v_balance bigint;
         BEGIN
             UPDATE purses SET balance = balance - p_amount WHERE id = p_payer
             RETURNING balance INTO STRICT v_balance;
             UPDATE purses SET balance = balance + p_amount WHERE id = p_payee;
             IF NOT FOUND THEN
                 RAISE EXCEPTION 'account % does not exist', p_payee;
             END IF;
             INSERT INTO payments VALUES (p_request, p_payer, p_payee, p_amount);
             RETURN v_balance;
         END $$"
            .into(),
    ]
}

/// How a function reports a step that found no row.
pub const NO_ROW: &str = "none";

/// A function whose body is these steps in a straight line, as a payment's is. It takes all their
/// arguments, and returns their answers with `|` between them.
pub fn function(number: usize, verbs: &[Verb]) -> String {
    let (mut parameters, mut variables, mut body) = (Vec::new(), String::new(), String::new());
    for (step, verb) in verbs.iter().enumerate() {
        parameters.extend((0..verb.arity()).map(|i| format!("p{step}_{i} bigint")));
        variables += &format!("v{step} text; ");
        let sql = verb.with_arguments(|i| format!("p{step}_{i}"));
        body += &if sql.starts_with("SELECT") || sql.contains("RETURNING") {
            format!("{sql} INTO v{step};\n")
        } else {
            format!("{sql}; IF FOUND THEN v{step} := ''; END IF;\n")
        };
    }
    let answers: Vec<_> = (0..verbs.len()).map(|i| format!("coalesce(v{i}, '{NO_ROW}')")).collect();
    format!(
        "CREATE FUNCTION steps_{number}({}) RETURNS text LANGUAGE plpgsql AS $$\n\
         DECLARE {variables}BEGIN\n{body}RETURN {};\nEND $$",
        parameters.join(", "),
        answers.join(" || '|' || "),
    )
}
