//! A hot row that blocks add to and also assign, as an ORM sets `updated_at`.
//!
//! Each *passage* counts itself at the door, leaves its own id there, and adds a row.

use crate::client;
use crate::history::Outcome;
use crate::wire::Connection;

pub(crate) const SCHEMA: [&str; 3] = [
    "CREATE TABLE doors (id bigint PRIMARY KEY, passages bigint NOT NULL, latest bigint NOT NULL)",
    "INSERT INTO doors VALUES (1, 0, 0)",
    "CREATE TABLE door_passages (id bigint PRIMARY KEY)",
];

/// The door's count and latest id, how many passages there are, and how many of them have that id.
pub(crate) const LOOK: &str = "SELECT passages, latest, (SELECT count(*) FROM door_passages), \
    (SELECT count(*) FROM door_passages WHERE id = latest) FROM doors WHERE id = 1";

/// Ids are from 1 on.
pub(crate) fn pass(id: i64, connection: &mut Connection) -> Result<String, Outcome> {
    let statements = [
        "UPDATE doors SET passages = passages + 1, latest = $1 WHERE id = 1",
        "INSERT INTO door_passages VALUES ($1)",
    ];
    client::transact(connection, true, |open| {
        for sql in statements {
            open.pipeline(&[(sql.to_string(), &[id][..])])?;
        }
        Ok(String::new())
    })
}
