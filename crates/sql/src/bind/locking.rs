//! `FOR UPDATE` and `FOR SHARE`: which tables they lock, and the rights that this needs.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::SelectStmt;
use pg_raw_parse::raw::{LockClauseStrength, LockWaitPolicy};
use shardline_transaction::Mode;
use shardline_value::Result;

use super::{Binder, Rows};
use crate::access::Privilege;
use crate::catalog::Oid;
use crate::plan::{Operator, Plan};
use crate::{bail, refuse};

/// A table whose rows an item of `FROM` shows. Those of a `WITH` query are never locked.
pub struct Lockable {
    /// The name of the item, as `OF` would give it.
    item: String,
    table: Oid,
    /// What the query names to reach it: the table, or a view.
    named: Oid,
    /// Whether the owners of the views in between may lock what those read.
    owners_may: Result<()>,
}

impl Binder<'_> {
    pub(super) fn add_lockable(&mut self, table: Oid) {
        let item = String::new();
        self.lockables.push(Lockable { item, table, named: table, owners_may: Ok(()) });
    }

    pub(super) fn add_lockable_view(&mut self, view: Oid, inner: Vec<Lockable>) {
        let schema = &self.database.schema;
        let rights = self.database.rights(schema.access.owner_of(view));
        self.lockables.extend(inner.into_iter().map(|it| {
            let may = || rights.require(schema, &[(it.named, Privilege::Update)]);
            Lockable { named: view, owners_may: it.owners_may.and_then(|()| may()), ..it }
        }));
    }

    /// A query that the clauses of those around it do not reach.
    pub(super) fn unlocked_query(&mut self, query: Node) -> Result<Rows> {
        let (count, rows) = (self.lockables.len(), self.query(query, &[])?);
        self.lockables.truncate(count);
        Ok(rows)
    }

    /// Gives all but the first so many to one item.
    pub(super) fn name_lockables(&mut self, first: usize, item: Option<&str>) {
        self.lockables[first..].iter_mut().for_each(|it| it.item = item.unwrap_or("").into());
    }

    /// Locks the query's own lockables, which begin at `first`. Every read already takes the lock
    /// that `FOR SHARE` asks for.
    pub(super) fn lock(
        &mut self,
        select: &SelectStmt,
        first: usize,
        plan: &mut Plan,
    ) -> Result<()> {
        for clause in select.locking_clause() {
            if clause.wait_policy != LockWaitPolicy::LockWaitBlock {
                refuse!("NOWAIT or SKIP LOCKED");
            }
            let items = clause.locked_rels().iter().filter_map(|item| match item {
                Node::RangeVar(item) => item.relname(),
                _ => None,
            });
            let items: Vec<&str> = items.collect();
            let names = &self.level().names;
            if let Some(item) = items
                .iter()
                .find(|&&it| !names.iter().any(|name| name.table.as_deref() == Some(it)))
            {
                bail!(
                    UNDEFINED_TABLE,
                    "relation \"{item}\" in FOR UPDATE clause not found in FROM clause"
                );
            }
            let mut tables = Vec::new();
            for lockable in &self.lockables[first..] {
                if items.is_empty() || items.contains(&lockable.item.as_str()) {
                    if !self.is_defining() {
                        lockable.owners_may.clone()?;
                    }
                    self.needs.push((lockable.named, Privilege::Update));
                    tables.push(lockable.table);
                }
            }
            if clause.strength > LockClauseStrength::LCS_FORSHARE {
                make_exclusive(plan, &tables);
            }
        }
        Ok(())
    }
}

fn make_exclusive(plan: &mut Plan, tables: &[Oid]) {
    if let Operator::Scan(scan) = &mut plan.operator
        && tables.contains(&scan.table)
    {
        scan.mode = Mode::Exclusive;
    }
    plan.inputs.iter_mut().for_each(|input| make_exclusive(input, tables));
}
