//! Checking exclusion constraints, at the end of a statement or of its transaction.

use shardline_value::Value;

use crate::bind::Binder;
use crate::catalog::Oid;
use crate::error;
use crate::execute::{Flow, Run};

impl Run {
    /// Fails if a row is still as it was written, and conflicts with another. The scan's locks keep
    /// other transactions from adding such a row.
    pub async fn check_exclusion(&self, index: Oid, row: &[Value]) -> Flow<()> {
        let database = self.database();
        let Some((table, index)) = database.schema.index(index) else { return Ok(()) };
        if index.columns.iter().any(|&column| row[column].is_null()) {
            return Ok(());
        }
        let relation = database.relation(table.id)?;
        let plan = Binder::new(&database, Vec::new()).conflicting_rows(&relation, index, row)?;
        let rows = self.collect(&self.frame(Vec::new()), &plan).await?;
        let is_same = |other: &[Value]| {
            table.key.iter().chain(&index.columns).all(|&at| other[at] == row[at])
        };
        let other = rows.iter().find(|other| !is_same(other));
        let Some(other) = other.filter(|_| rows.iter().any(|it| is_same(it))) else {
            return Ok(());
        };
        let [new, old] =
            [row, other].map(|it| self.describe_key(&relation, it, table.index_parts(index).0));
        let name = &index.name;
        let error = error!(
            EXCLUSION_VIOLATION,
            "conflicting key value violates exclusion constraint \"{name}\""
        )
        .with_detail(format!("{new} conflicts with existing {}.", old.replacen("Key", "key", 1)));
        Err(self.about_table(table, error).with_constraint(name).into())
    }
}
