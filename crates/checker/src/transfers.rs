//! Contended function calls that move money among a few rows, so that many queue for each row.
//!
//! A **jar** counts its **turns**, and each transfer leaves an entry with the turn and the balance in
//! both its jars. So the entries spell out the order of all transfers, and every answer, read and
//! error can be held against it. Some of them fail, some are interrupted, and some are sent twice.

use serde::{Deserialize, Serialize};

use crate::client::{self, Interruption};
use crate::history::Outcome;
use crate::wire::Connection;

/// Jars are numbered from 0. There is none with this number.
pub const JARS: i64 = 4;
pub const OPENING: i64 = 500;
pub const BRIM: i64 = 1000;
/// Followed by the jar's turn and balance.
pub const TOO_LITTLE: &str = "too little at ";
pub const NO_JAR: &str = "no such jar";
pub const ENTRIES: &str = "SELECT jar, turn, request, balance FROM jar_entries";

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Transfer {
    pub request: i64,
    pub from: i64,
    pub to: i64,
    pub amount: i64,
}

pub fn schema() -> Vec<String> {
    vec![
        format!(
            "CREATE TABLE jars (id bigint PRIMARY KEY, turn bigint NOT NULL, \
             balance bigint NOT NULL CHECK (balance <= {BRIM}))"
        ),
        format!(
            "INSERT INTO jars SELECT id, 0, {OPENING} FROM generate_series(0, {JARS} - 1) AS id"
        ),
        "CREATE TABLE jar_entries (jar bigint, request bigint, turn bigint NOT NULL, \
         balance bigint NOT NULL, PRIMARY KEY (jar, request))"
            .into(),
        format!(
            "CREATE FUNCTION enter(p_jar bigint, p_request bigint, p_amount bigint) RETURNS bigint
             LANGUAGE plpgsql AS $$
             DECLARE v_turn bigint; v_balance bigint;
             BEGIN
                 UPDATE jars SET turn = turn + 1, balance = balance + p_amount WHERE id = p_jar
                 RETURNING turn, balance INTO v_turn, v_balance;
                 IF NOT FOUND THEN
                     RAISE EXCEPTION '{NO_JAR}';
                 END IF;
                 IF v_balance < 0 THEN
                     RAISE EXCEPTION '{TOO_LITTLE}%,%', v_turn - 1, v_balance - p_amount;
                 END IF;
                 INSERT INTO jar_entries VALUES (p_jar, p_request, v_turn, v_balance);
                 RETURN v_turn;
             END $$"
        ),
        "CREATE FUNCTION pour(p_from bigint, p_request bigint, p_to bigint, p_amount bigint)
         RETURNS bigint LANGUAGE plpgsql AS $$
         DECLARE v_turn bigint;
         BEGIN
             v_turn := enter(p_from, p_request, -p_amount);
             PERFORM enter(p_to, p_request, p_amount);
             RETURN v_turn;
         END $$"
            .into(),
    ]
}

/// Reads one jar, or all.
pub fn weigh_sql(jar: Option<i64>) -> String {
    let all = || (0..JARS).map(|jar| jar.to_string()).collect::<Vec<_>>().join(", ");
    let jars = jar.map_or_else(all, |jar| jar.to_string());
    format!("SELECT id, turn, balance FROM jars WHERE id IN ({jars})")
}

impl Transfer {
    /// The same request always makes the same transfer. One in a hundred is to a missing jar.
    pub fn of(request: i64) -> Transfer {
        let mut rng = fastrand::Rng::with_seed(request as u64);
        let from = rng.i64(0..JARS);
        let to = if rng.u32(..100) == 0 { JARS } else { (from + rng.i64(1..JARS)) % JARS };
        Transfer { request, from, to, amount: rng.i64(1..30) }
    }

    /// Returns the turn that it had in the jar that paid.
    pub(crate) fn send(
        self,
        connection: &mut Connection,
        interruption: Option<Interruption>,
    ) -> Result<String, Outcome> {
        let Transfer { request, from, to, amount } = self;
        let call = [("SELECT pour($1, $2, $3, $4)".to_owned(), &[from, request, to, amount][..])];
        client::interrupted(connection, interruption, |open| {
            Ok(open.pipeline(&call).map_err(client::at_commit)?.concat().concat())
        })
    }
}
