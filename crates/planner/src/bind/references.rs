//! Lists what each name of a column or a row means in an expression over a table. That shows where a
//! definition names whole rows, and whether the text that is printed for it means the same.

use shardline_value::{Context, Result};

use super::scope::{Name, Qualifier};
use super::{Binder, POLICY, TRIGGER_CONDITION};
use crate::cache::Database;
use crate::catalog::{Definition, EXPRESSION_PREFIX, Table};
use crate::parse::tree::Tree;

#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct Reference {
    pub offset: usize,
    /// Whether it is one of the columns that a `*` stands for.
    pub is_of_star: bool,
    pub meaning: Meaning,
}

#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct Meaning {
    /// That of the expression's own table is 0, and its subqueries' items are deeper.
    pub depth: usize,
    /// The item's name. The table has none here, since that may change, but a trigger's rows do.
    pub item: Option<String>,
    pub part: Part,
}

#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Part {
    Row,
    /// Of the expression's own table, by its position.
    OwnColumn(usize),
    /// A subquery's items keep their columns' old names.
    Column(String),
}

impl Binder<'_> {
    fn note(&mut self, depth: usize, name: &Name, part: Part, (location, is_of_star): (i32, bool)) {
        if let (Some(references), Ok(offset)) = (&mut self.references, usize::try_from(location)) {
            let item = name.table.clone().filter(|_| depth > 0 || name.relation.is_none());
            references.push(Reference {
                offset,
                is_of_star,
                meaning: Meaning { depth, item, part },
            });
        }
    }

    /// Notes that the text at `location` has named a column of the query at `depth`.
    pub(super) fn note_column(
        &mut self,
        depth: usize,
        item: Option<Qualifier>,
        column: &str,
        location: i32,
    ) {
        let mut names = self.references.iter().flat_map(|_| &self.levels[depth].names);
        if let Some(name) = names.find(|it| it.name == column && it.is_in(item)).cloned() {
            let part = match name.origin.filter(|_| depth == 0) {
                Some((_, position)) => Part::OwnColumn(position),
                None => Part::Column(name.name.clone()),
            };
            self.note(depth, &name, part, (location, false));
        }
    }

    pub(super) fn note_row(&mut self, depth: usize, item: Option<Qualifier>, location: i32) {
        let mut names = self.references.iter().flat_map(|_| &self.levels[depth].names);
        if let Some(name) = names.find(|it| it.is_in(item)).cloned() {
            self.note(depth, &name, Part::Row, (location, false));
        }
    }

    /// Only the table's own counts. A trigger's `OLD.*` has whichever columns there are.
    pub(super) fn note_star(&mut self, depth: usize, names: &[Name], location: i32) {
        for name in names.iter().filter(|it| depth == 0 && it.relation.is_some()) {
            if let Some((_, position)) = name.origin {
                self.note(depth, name, Part::OwnColumn(position), (location, true));
            }
        }
    }

    fn take_references(&mut self) -> Vec<Reference> {
        let mut references = self.references.take().unwrap_or_default();
        // Some expressions are bound twice.
        references.sort();
        references.dedup();
        references
    }

    fn for_references(database: &Database) -> Binder<'_> {
        Binder {
            references: Some(Vec::new()),
            is_rehearsal: true,
            ..Binder::new(database, Vec::new())
        }
    }
}

impl Definition {
    /// In the order of its source, with a clause in which it can stand.
    pub(crate) fn references(
        &self,
        database: &Database,
        table: &Table,
    ) -> Option<(Vec<Reference>, &'static str)> {
        let tree = Tree::parse(&self.source).ok()?;
        [POLICY, TRIGGER_CONDITION].into_iter().find_map(|clause| {
            let mut binder = Binder::for_references(database).replaying(self);
            binder.lone_expression(tree.root(), Some(table), clause).ok()?;
            Some((binder.take_references(), clause))
        })
    }
}

/// Those that an expression would have, if it were defined now.
pub fn references_in(
    database: &Database,
    text: &str,
    (table, clause): (&Table, &'static str),
) -> Result<Vec<Reference>> {
    let (source, context) = (format!("{EXPRESSION_PREFIX}{text}"), Context::default());
    let defined =
        Binder::for_references(database).define_statement(&source, &context, |binder, root| {
            binder.lone_expression(root, Some(table), clause)?;
            Ok(binder.take_references())
        });
    defined.map(|it| it.1)
}
