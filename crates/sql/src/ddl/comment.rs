//! `COMMENT`.

use pg_raw_parse::nodes::CommentStmt;
use pg_raw_parse::raw::ObjectType::{OBJECT_COLUMN, OBJECT_TABCONSTRAINT};
use shardline_value::Result;

use super::Editor;
use super::object::words;
use crate::bail;
use crate::catalog::{Oid, Subject};
use crate::parse::QualifiedName;

impl Editor<'_> {
    pub(super) fn comment(&mut self, statement: &CommentStmt) -> Result<()> {
        let subject = match (statement.objtype, &words(statement.object())[..]) {
            (OBJECT_COLUMN, [_]) => bail!(SYNTAX_ERROR, "column name must be qualified"),
            (OBJECT_COLUMN, [relation @ .., column]) => {
                let name = QualifiedName::new(relation)?;
                let is_composite = |id: &Oid| self.schema.fields_of(*id).is_ok();
                let composite =
                    |error| self.type_named(name).ok().filter(is_composite).ok_or(error);
                let relation = self.schema.relation_named(name).or_else(composite)?;
                (self.owned(relation)?, Some(self.column_of(relation, column)?))
            }
            (OBJECT_TABCONSTRAINT, [table @ .., name]) => {
                let table = self.schema.table_named(QualifiedName::new(table)?)?;
                self.owned(table.id)?;
                (table.constraint_named(name)?, None)
            }
            (other, _) => {
                let id = self.find(self.kind(other)?, statement.object())?;
                self.owned(self.schema.holder_of(id))?;
                (id, None)
            }
        };
        self.lock(Subject::Comment(subject.0, subject.1));
        let text = statement.comment().map(|text| self.follow_publication_note(subject.0, text));
        match text.filter(|text| !text.is_empty()) {
            Some(text) => self.schema.comments.insert(subject, text.into()),
            None => self.schema.comments.remove(&subject),
        };
        Ok(())
    }
}
