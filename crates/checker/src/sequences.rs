//! Draws from sequences, and ledgers that rely on the order of their serial ids.
//!
//! An entry locks its *till*, finds the till's latest entry by the highest id, and takes the place
//! after that one's. If ids went back, two entries would get the same place.

use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};

use crate::client;
use crate::history::Outcome;
use crate::wire::Connection;

pub(crate) const SCHEMA: [&str; 5] = [
    "CREATE TABLE tills (id bigint PRIMARY KEY, is_open boolean NOT NULL DEFAULT true,
     takings bigint NOT NULL DEFAULT 0)",
    "INSERT INTO tills SELECT generate_series(0, 67)",
    "CREATE TABLE till_entries (till bigint, id bigserial, place bigint, PRIMARY KEY (till, id))",
    "CREATE TABLE till_heads (till bigint PRIMARY KEY, place bigint)",
    "CREATE FUNCTION enter_in_till(wanted bigint, by_update boolean) RETURNS text LANGUAGE plpgsql AS $$
     DECLARE latest bigint; entry bigint;
     BEGIN
       IF by_update THEN UPDATE tills SET is_open = true WHERE id = wanted;
       ELSE PERFORM FROM tills WHERE id = wanted FOR UPDATE; END IF;
       SELECT place INTO latest FROM till_entries WHERE till = wanted ORDER BY id DESC LIMIT 1;
       latest := coalesce(latest, 0) + 1;
       INSERT INTO till_entries (till, place) VALUES (wanted, latest) RETURNING id INTO entry;
       RETURN entry || ',' || latest;
     END $$",
];

/// Only functions use this one, so that it turns hot.
const HOT_TILL: i64 = 0;
const LAST_TILL: i64 = 3;
/// The tills after that are locked only by an addition. Each has a short turn, and then rests until
/// its additions take escrow locks again.
const ADDED_TILLS: u128 = 64;
const TURN_MS: u128 = 250;

/// Some sequences are drawn from many times in one statement.
pub(crate) fn draw_sql(sequence: i64) -> String {
    let rows = ["", "FROM generate_series(1, 12)", "FROM generate_series(1, 12) LIMIT 3"];
    format!("SELECT nextval('tickets_{sequence}') {}", rows[sequence as usize % rows.len()])
}

/// Its answer is its id and its place.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub struct Entry {
    pub till: i64,
    pub in_block: bool,
}

impl Entry {
    pub(crate) const HOT: Entry = Entry { till: HOT_TILL, in_block: false };

    pub(crate) fn cold() -> Entry {
        Entry { till: fastrand::i64(HOT_TILL + 1..=LAST_TILL), in_block: fastrand::bool() }
    }

    pub(crate) fn by_addition() -> Entry {
        let turn = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() / TURN_MS;
        Entry { till: LAST_TILL + 1 + (turn % ADDED_TILLS) as i64, in_block: fastrand::bool() }
    }

    /// Draws its id first, and reads in a later statement: by a search or, for an odd till, by key.
    fn send_addition(self, connection: &mut Connection) -> Result<String, Outcome> {
        let Entry { till, in_block } = self;
        let add = format!("UPDATE tills SET takings = takings + 1 WHERE id = {till}");
        let draw = "SELECT WHERE nextval('till_entries_id_seq') IS NULL";
        let advance = format!(
            "WITH head AS (INSERT INTO till_heads VALUES ({till}, 1) \
             ON CONFLICT (till) DO UPDATE SET place = till_heads.place + 1 RETURNING place)"
        );
        let (with, place) = match till % 2 {
            0 => (String::new(), next_place(till)),
            _ => (advance, "(SELECT place FROM head)".into()),
        };
        let enter = format!(
            "{with} INSERT INTO till_entries VALUES ({till}, currval('till_entries_id_seq'), {place}) \
             RETURNING id || ',' || place"
        );
        if !in_block {
            return client::message(connection, &format!("{add}; {draw}; {enter}"));
        }
        client::transact(connection, true, |open| {
            open.query(&add)?;
            open.query(draw)?;
            Ok(open.query(&enter)?.concat().concat())
        })
    }

    pub(crate) fn send(self, connection: &mut Connection) -> Result<String, Outcome> {
        let Entry { till, in_block } = self;
        if till > LAST_TILL {
            return self.send_addition(connection);
        } else if !in_block {
            let call = format!("SELECT enter_in_till({till}, {})", fastrand::bool());
            return client::message(connection, &call);
        }
        client::transact(connection, true, |open| {
            open.query(&format!("SELECT FROM tills WHERE id = {till} FOR UPDATE"))?;
            let entered = open.query(&format!(
                "INSERT INTO till_entries (till, place) VALUES ({till}, {}) RETURNING id, place",
                next_place(till)
            ))?;
            Ok(entered.concat().concat())
        })
    }
}

fn next_place(till: i64) -> String {
    format!(
        "coalesce((SELECT place FROM till_entries WHERE till = {till} ORDER BY id DESC LIMIT 1), 0) + 1"
    )
}
