//! Finds the tables that have nothing for a new subscription to copy.

use std::collections::BTreeSet;
use std::future::ready;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use shardline_transaction::Client;

use crate::catalog::{Oid, Schema};
use crate::parse::lexer::quote_name;
use crate::{Identity, Query, Reply, Script, Session, Settings};

const TABLES_AT_ONCE: usize = 4;
const PATIENCE: Duration = Duration::from_secs(10);

/// Leaves out any that cannot be read in time.
pub async fn empty_tables(client: &Client, schema: &Schema, all: BTreeSet<Oid>) -> BTreeSet<Oid> {
    let if_empty = async |table| {
        let reply = client.submit(client.nearby(), probe(schema, table)?.encode()).await.ok()?;
        Reply::decode(&reply).outcomes.first()?.rows.is_empty().then_some(table)
    };
    let answers = stream::iter(all).map(if_empty).buffer_unordered(TABLES_AT_ONCE);
    answers.filter_map(ready).take_until(client.rest(PATIENCE)).collect().await
}

/// A read-only transaction over every partition uses a snapshot, and so holds up no writer.
fn probe(schema: &Schema, table: Oid) -> Option<Script> {
    let table = schema.tables.get(&table)?;
    let (name, owner) = schema.access.role(schema.owner_of(table.id))?;
    let mut settings = Settings::new(Identity::new(name, owner));
    settings.enter(schema.database);
    let mut script = Script::new(Session { settings: settings.into(), ..Session::default() });
    script.session.modes.read_only = true;
    let (namespace, name) =
        (quote_name(schema.namespace_name(table.namespace)), quote_name(&table.name));
    script.push(&Query::new(&format!("SELECT 1 FROM {namespace}.{name} LIMIT 1"), &[]));
    Some(script)
}
