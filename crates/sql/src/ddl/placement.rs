//! Choosing where an index keeps its entries. The defaults are in [`Placement`]'s module.

use pg_raw_parse::nodes::DefElem;
use shardline_value::Result;

use super::Editor;
use super::constraint::Consequence;
use crate::bail;
use crate::catalog::hint::hinted_placement;
use crate::catalog::{Index, IndexKind, Oid, Placement, Schema, Table};
use crate::execute::Flow;
use crate::parse::lexer::Lexer;
use crate::parse::tree;
use crate::system::Extent;

/// Rebuilding an index holds up the table's writers, so a bigger table's are left where they are.
const MOST_BYTES_REINDEXED: i64 = 1 << 20;

impl Editor<'_> {
    /// What a `CREATE INDEX` asks for: by a parameter, which this takes out, or by a dump's comment.
    pub(super) fn chosen_placement(
        &self,
        parameters: &mut Vec<&DefElem>,
        is_unique: bool,
    ) -> Result<Option<Placement>> {
        let mut given =
            parameters.extract_if(.., |it| tree::parameter_name(it) == Placement::PARAMETER);
        let Some(parameter) = given.next() else {
            let mut pairs = Lexer::new(self.text).zip(Lexer::new(self.text).skip(1));
            let pair = pairs.find(|(_, next)| next.is("using"));
            return Ok(
                pair.and_then(|(last, next)| hinted_placement(&self.text[last.end()..next.start]))
            );
        };
        let placement = Placement::named(&tree::option_text(parameter)?)?;
        if is_unique && placement == Placement::Local {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "a unique index is local only if it begins with the distribution column, and takes no placement"
            );
        }
        Ok(Some(placement))
    }

    /// For a table's last index, which has no entries yet.
    pub(super) fn place_new_index(&mut self, id: Oid) {
        let table = &self.schema.tables[&id];
        let last = table.indexes.len() - 1;
        if should_be_local(&self.schema, table, &table.indexes[last]) {
            self.table(id).indexes[last].kind = IndexKind::Placed(Placement::Local);
        }
    }

    /// A schema usually makes its indexes before it says which tables are reference tables. So an index
    /// whose placement nobody has chosen moves when this statement changes its default.
    pub(super) async fn follow_new_references(&mut self) -> Flow<()> {
        let before = &self.run.database().schema;
        let was_due =
            |id| before.index(id).is_some_and(|(table, it)| should_be_local(before, table, it));
        let due = self.schema.indexes().filter(|(table, index)| {
            index.is_valid
                && index.space.is_some()
                && should_be_local(&self.schema, table, index)
                && !was_due(index.id)
        });
        for (table, id) in Vec::from_iter(due.map(|(table, index)| (table.id, index.id))) {
            if before.tables.contains_key(&table) {
                let size = self.run.size_of(table, Extent::Rows).await?;
                if self.owned(table).is_err() || size.is_none_or(|it| it > MOST_BYTES_REINDEXED) {
                    continue;
                }
            }
            self.lock_ids().await?;
            let space = self.schema.new_space();
            let index =
                self.table(table).indexes.iter_mut().find(|it| it.id == id).expect("just seen");
            index.kind = IndexKind::Placed(Placement::Local);
            let old = index.space.replace(space);
            self.dropped.extend(old);
            self.require(table, Consequence::Fill(id));
        }
        Ok(())
    }
}

fn should_be_local(schema: &Schema, table: &Table, index: &Index) -> bool {
    index.kind == IndexKind::Plain && schema.default_placement(table, index) == Placement::Local
}
