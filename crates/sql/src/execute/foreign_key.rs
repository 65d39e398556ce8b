//! The parent's side of foreign keys: what becomes of the rows that refer to a key which has gone.
//!
//! Each reaction is an ordinary statement on the child table, so it is planned, cached and locked
//! like any other, and uses an index if there is one.

use rustc_hash::FxHashSet;
use shardline_value::{Type, Value};

use super::{Boxed, Change, Flow, Row, Run};
use crate::catalog::{ForeignKey, Reaction, Relation, Schema, Table};
use crate::parse::lexer::quote_name;
use crate::{error, refuse};

impl Run {
    /// Called once the changes have been made.
    pub(super) fn settle_references<'a>(
        &'a self,
        parent: &'a Relation,
        changes: &'a [Change],
    ) -> Boxed<'a, ()> {
        Box::pin(async move {
            let database = self.database();
            // A cascade through one key may remove the rows that another key would object for.
            for is_checking in [false, true] {
                for (child, key) in database.schema.references_to(parent.table.id) {
                    self.settle(parent, child, key, changes, is_checking).await?;
                }
            }
            Ok(())
        })
    }

    async fn settle(
        &self,
        parent: &Relation,
        child: &Table,
        key: &ForeignKey,
        changes: &[Change<'_>],
        is_checking: bool,
    ) -> Flow<()> {
        let key_of =
            |row: &[Value]| Row::from_iter(key.parent_columns.iter().map(|&c| row[c].clone()));
        // A key that goes from 1.0 to 1.00 has changed too, and a cascade copies that.
        let changes = changes.iter().filter(|change| match (change.old, change.new) {
            (Some(old), Some(new)) => {
                key.parent_columns.iter().any(|&c| !old[c].is_identical(&new[c]))
            }
            _ => true,
        });
        let arrived: FxHashSet<Row> =
            changes.clone().filter_map(|change| change.new.map(key_of)).collect();
        for change in changes {
            let Some(old) = change.old else { continue };
            let mut values = key_of(old);
            let reaction = if change.new.is_some() { key.on_update } else { key.on_delete };
            let is_replaced = arrived.contains(&values);
            let action = match reaction {
                _ if values.iter().any(Value::is_null) => continue,
                Reaction::NoAction if is_replaced => continue,
                Reaction::NoAction | Reaction::Restrict | Reaction::SetDefault if is_checking => {
                    Action::Find
                }
                Reaction::NoAction | Reaction::Restrict => continue,
                _ if is_checking => continue,
                _ if is_replaced && change.alters(&key.parent_columns) => {
                    refuse!("a cascade from keys that take each other's places")
                }
                Reaction::SetNull => Action::Set("NULL"),
                Reaction::SetDefault => Action::Set("DEFAULT"),
                Reaction::Cascade if change.new.is_none() => Action::Delete,
                Reaction::Cascade => {
                    values.extend(change.new.map(key_of).unwrap_or_default());
                    Action::Follow
                }
            };
            let types =
                key.parent_columns.iter().map(|&column| parent.table.columns[column].ty.base());
            let types: Vec<Type> = types.cycle().take(values.len()).collect();
            let planned = self
                .database
                .borrow()
                .plan_text(&action.statement(&self.database().schema, child, key), &types)?;
            let elevation = self.elevate();
            let found = self.execute(&planned, values).await?.rows;
            drop(elevation);
            if !found.is_empty() {
                let (name, described) =
                    (&key.name, self.describe_key(parent, old, &key.parent_columns));
                let error = error!(
                    FOREIGN_KEY_VIOLATION,
                    "update or delete on table \"{}\" violates foreign key constraint \"{name}\" on table \"{}\"",
                    parent.table.name,
                    child.name
                );
                let detail =
                    format!("{described} is still referenced from table \"{}\".", child.name);
                return Err(error
                    .with_detail(detail)
                    .with_table(&child.name)
                    .with_constraint(name)
                    .into());
            }
        }
        Ok(())
    }
}

/// What is done to the rows that refer to an old key.
enum Action {
    Find,
    Delete,
    Set(&'static str),
    /// Gives them the new key.
    Follow,
}

impl Action {
    /// Its parameters are the old key, then the new one.
    fn statement(&self, schema: &Schema, child: &Table, key: &ForeignKey) -> String {
        let columns = child.column_names(&key.columns);
        let pairs = |value: &dyn Fn(usize) -> String, separator| {
            let pairs = columns
                .iter()
                .zip(1..)
                .map(|(name, n)| format!("{} = {}", quote_name(name), value(n)));
            pairs.collect::<Vec<_>>().join(separator)
        };
        let (table, matches) =
            (schema.qualify(child.namespace, &child.name), pairs(&|n| format!("${n}"), " AND "));
        let assignments = match self {
            Action::Find => return format!("SELECT FROM {table} WHERE {matches} LIMIT 1"),
            Action::Delete => return format!("DELETE FROM {table} WHERE {matches}"),
            Action::Set(value) => pairs(&|_| value.to_string(), ", "),
            Action::Follow => pairs(&|n| format!("${}", columns.len() + n), ", "),
        };
        format!("UPDATE {table} SET {assignments} WHERE {matches}")
    }
}
