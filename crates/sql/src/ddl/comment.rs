//! `COMMENT`, on relations and on the columns of tables.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::CommentStmt;
use pg_raw_parse::raw::ObjectType::{
    OBJECT_COLUMN, OBJECT_INDEX, OBJECT_SEQUENCE, OBJECT_TABLE, OBJECT_VIEW,
};
use shardline_value::Result;

use super::Editor;
use crate::catalog::no_such_relation;
use crate::parse::tree;
use crate::refuse;

impl Editor<'_> {
    pub(super) fn comment(&mut self, statement: &CommentStmt) -> Result<()> {
        let parts: Vec<_> =
            tree::members(statement.object()).into_iter().filter_map(Node::as_str).collect();
        let subject = match (statement.objtype, &parts[..]) {
            (OBJECT_COLUMN, [table @ .., column]) => {
                let table = self.schema.table_named(tree::unqualified(table)?)?;
                (table.id, Some(table.column_named(column)?))
            }
            (OBJECT_TABLE | OBJECT_VIEW | OBJECT_INDEX | OBJECT_SEQUENCE, _) => {
                let name = tree::unqualified(&parts)?;
                (self.schema.find_relation(name).ok_or_else(|| no_such_relation(name))?, None)
            }
            _ => refuse!("a comment on anything but a relation or a table's column"),
        };
        match statement.comment().filter(|text| !text.is_empty()) {
            Some(text) => self.schema.comments.insert(subject, text.into()),
            None => self.schema.comments.remove(&subject),
        };
        Ok(())
    }

    pub(super) fn forget_comments_on_dropped(&mut self) {
        let mut comments = std::mem::take(&mut self.schema.comments);
        comments.retain(|&(id, column), _| match (self.schema.tables.get(&id), column) {
            (Some(table), Some(column)) => {
                table.visible_columns().any(|(position, _)| position == column)
            }
            _ => self.schema.relation_name(id).is_some(),
        });
        self.schema.comments = comments;
    }
}
