//! Prints an expression's references to the table that it is over.
//!
//! That table can have no alias. So a new column may take the name of a whole row, and an item of a
//! policy's subquery may hide the table. Where that could be so, the text is bound again and compared
//! with the original. Each [`Style`] is tried until one means the same.

use shardline_value::{quote_identifier, quote_literal};

use super::{Form, Printer};
use crate::bind::references::{Meaning, Part, Reference, references_in};
use crate::cache::Database;
use crate::catalog::{Binding, Definition, Schema, Table};

const MISREAD: &str =
    "this expression cannot be printed so that it means the same; create it again";

/// How the table is named.
#[derive(Clone, Copy, PartialEq)]
enum Style {
    /// Wherever a subquery could have a column of the same name.
    Qualified,
    /// Only where the author has named it.
    AsWritten,
    /// Only once, in a subquery around the whole expression, where nothing can hide it.
    Hoisted,
}

#[derive(Clone, Copy)]
pub(super) struct OwnTable<'a> {
    table: &'a Table,
    references: &'a [Reference],
    style: Style,
    /// Whether a row is put in `COALESCE`, since in a list `name.*` would stand for its columns.
    wraps_rows: bool,
    /// What the hoisted subquery, and the whole row in it, are called.
    alias: &'a str,
}

impl Definition {
    /// `None` if its usual text cannot be misread.
    pub(super) fn checked_expression(&self, schema: &Schema) -> Option<String> {
        let usual = Printer::new(self, schema, Form::Expression, None);
        let table = usual.own_table().filter(|it| usual.may_be_misread(it))?;
        let database = Database::draft(schema);
        let (references, clause) = self.references(&database, table)?;
        let mut aliases = (1..).map(|number| format!("own_{number}"));
        let alias = aliases.find(|it| !usual.mentions(it) && table.find_column(it).is_none())?;
        let print = |style, wraps_rows| {
            let own = OwnTable { table, references: &references, style, wraps_rows, alias: &alias };
            own.around(self.expression_for(schema, Some(own)))
        };
        let rebind = |sql: &str| references_in(&database, sql, (table, clause)).ok();
        let styles = [false, true]
            .into_iter()
            .flat_map(|it| [(Style::Qualified, it), (Style::AsWritten, it)]);
        let mut texts = styles.map(|(style, wraps_rows)| print(style, wraps_rows));
        let same = texts.find(|sql| rebind(sql).is_some_and(|it| mean_the_same(&references, &it)));
        let hoisted = || usual.has_subquery().then(|| print(Style::Hoisted, true));
        same.or_else(|| hoisted().filter(|sql| rebind(sql).is_some())).or_else(|| {
            // A text that does not bind now may do so in a restore, which sets overloads aside.
            let sql = print(Style::Qualified, false);
            Some(match rebind(&sql) {
                Some(_) => format!("COALESCE({sql}, {}::boolean)", quote_literal(MISREAD)),
                None => sql,
            })
        })
    }
}

/// The printed text may name more of a subquery's columns, or repeat a row, as it spells out a `*`.
fn mean_the_same(original: &[Reference], printed: &[Reference]) -> bool {
    fn meanings(references: &[Reference], is_own: bool) -> Vec<&Meaning> {
        let all = references.iter().map(|it| &it.meaning);
        let mut meanings = Vec::from_iter(all.filter(|it| (it.depth == 0) == is_own));
        meanings.dedup_by(|next, last| next.part == Part::Row && next == last);
        meanings
    }
    let mut inner = meanings(printed, false).into_iter();
    meanings(original, true) == meanings(printed, true)
        && meanings(original, false).into_iter().all(|wanted| inner.any(|it| it == wanted))
}

impl OwnTable<'_> {
    fn around(&self, sql: String) -> String {
        if self.style != Style::Hoisted {
            return sql;
        }
        let (table, alias) = (quote_identifier(&self.table.name), self.alias);
        let used = self.references.iter().map(|it| &it.meaning).filter(|it| it.depth == 0);
        let used = std::collections::BTreeSet::from_iter(used.map(|it| match it.part {
            Part::OwnColumn(at) => {
                format!("{table}.{}", quote_identifier(&self.table.columns[at].name))
            }
            _ => format!("COALESCE({table}.*) AS {alias}"),
        }));
        format!("(SELECT {sql} FROM (SELECT {}) {alias})", Vec::from_iter(used).join(", "))
    }
}

impl<'a> Printer<'a> {
    fn own_table(&self) -> Option<&'a Table> {
        let (definition, schema) = (self.definition, self.schema);
        if !self.has_subquery() {
            return schema.tables.get(definition.layouts.keys().next()?);
        }
        // Policies of two tables may be equal.
        let all = schema
            .security
            .policies
            .values()
            .flat_map(|it| it.definitions().map(move |own| (it, own)));
        let owners = all.filter(|it| it.1 == definition);
        schema.tables.get(&owners.max_by_key(|it| std::ptr::eq(it.1, definition))?.0.table)
    }

    fn may_be_misread(&self, table: &Table) -> bool {
        let Some(layout) = self.definition.layouts.get(&table.id) else { return false };
        let then = layout.columns.iter().map(|(position, name)| (*position, &**name));
        let has_changed = table.name != layout.name || !then.eq(self.columns_now(table.id));
        let may_be_row = |token: &super::Token| {
            token.name().is_some_and(|it| [&*layout.name, "old", "new"].contains(&&*it))
                && !matches!(self.definition.bindings.get(&token.start), Some(Binding::Column(..)))
        };
        match self.has_subquery() {
            true => has_changed || self.has_item_named(&table.name),
            false => has_changed && self.tokens.iter().any(may_be_row),
        }
    }

    /// It may also be true of a name that is something else.
    fn has_item_named(&self, name: &str) -> bool {
        let is_item =
            |at: usize| self.tokens[at].name().as_deref() == Some(name) && !self.is(at + 1, ".");
        (0..self.tokens.len()).any(is_item)
    }

    /// What stands before the `.` of a column or a `*`.
    fn own_qualifier(&self, table: &Table) -> String {
        match self.own.map(|it| (it.style, it.alias)) {
            Some((Style::Hoisted, alias)) => alias.into(),
            None | Some((Style::Qualified, _))
                if self.has_subquery() && self.has_item_named(&table.name) =>
            {
                self.schema.qualify(table.namespace, &table.name)
            }
            _ => quote_identifier(&table.name).into_owned(),
        }
    }

    /// For the tokens from `first` to `last`, which name a column of the table.
    pub(super) fn own_column(
        &mut self,
        first: usize,
        last: usize,
        table: &Table,
        position: usize,
    ) -> String {
        let name = quote_identifier(&table.columns[position].name);
        if !self.has_subquery() {
            let qualifier = self.tokens[first..last].iter().rev().find_map(super::Token::name);
            return match qualifier.filter(|it| *it != self.definition.layouts[&table.id].name) {
                Some(side) => format!("{}.{name}", quote_identifier(&side)),
                None => name.into_owned(),
            };
        }
        if self.tokens[last].name().as_ref() != Some(&table.columns[position].name) {
            self.keep_output_name(last);
        }
        match first == last && self.own.is_some_and(|it| it.style == Style::AsWritten) {
            true => name.into_owned(),
            false => format!("{}.{name}", self.own_qualifier(table)),
        }
    }

    /// The names of whole rows, and the table's own `*`. No binding marks those as what they are.
    pub(super) fn print_rows(&mut self) {
        let Some(own) = self.own else { return };
        for group in own.references.chunk_by(|one, other| one.offset == other.offset) {
            let Reference { offset, is_of_star, meaning } = &group[0];
            let (first, last) = self.name_at(*offset);
            let text = match meaning.part {
                _ if *is_of_star => self.own_star(own, (first, last), group),
                Part::Row => self.row(own, (first, last), meaning),
                Part::OwnColumn(_) | Part::Column(_) => None,
            };
            if let Some(text) = text {
                self.edits.retain(|(span, _)| span.start != *offset || span.is_empty());
                self.edits.push((*offset..self.tokens[last].end(), text));
            }
        }
    }

    fn row(
        &mut self,
        own: OwnTable,
        (first, last): (usize, usize),
        row: &Meaning,
    ) -> Option<String> {
        let (is_bare, name) = (first == last, row.item.as_ref().unwrap_or(&own.table.name));
        let is_renamed = row.item.is_none() && *name != self.definition.layouts[&own.table.id].name;
        // Under a new name, it could be taken for a column of a subquery too.
        let needs_star =
            !is_bare || own.table.find_column(name).is_some() || is_renamed && self.has_subquery();
        let quoted = quote_identifier(name);
        let text = match own.style {
            Style::Hoisted if row.depth == 0 => format!("{0}.{0}", own.alias),
            _ if needs_star && is_bare && own.wraps_rows => format!("COALESCE({quoted}.*)"),
            _ if needs_star => format!("{quoted}.*"),
            _ if is_renamed => quoted.into_owned(),
            _ => return None,
        };
        if is_bare {
            self.keep_output_name(first);
        }
        Some(text)
    }

    fn own_star(
        &mut self,
        own: OwnTable,
        (first, last): (usize, usize),
        group: &[Reference],
    ) -> Option<String> {
        let (table, layout) = (own.table, &self.definition.layouts[&own.table.id]);
        let span = self.tokens[first].start..self.tokens[last].end();
        let is_output = self.item_of_subquery(last) == Some(span);
        let columns = layout.columns.iter().filter_map(|(position, old)| {
            group.iter().find(|it| it.meaning.part == Part::OwnColumn(*position))?;
            let new = &table.columns[*position].name;
            let mut sql = format!("{}.{}", self.own_qualifier(table), quote_identifier(new));
            if is_output && new != old {
                sql += &format!(" AS {}", quote_identifier(old));
            }
            Some(sql)
        });
        Some(Vec::from_iter(columns).join(", "))
    }
}
