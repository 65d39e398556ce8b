//! `CREATE INDEX`.
//!
//! An index holds only columns. For an expression, the table gets a hidden column that every write
//! keeps equal to it. For a `WHERE`, it gets one that is NULL unless the condition holds, as the
//! index's last column.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{IndexElem, IndexStmt};
use pg_raw_parse::raw::{SortByDir, SortByNulls};
use shardline_value::{Result, Type};

use super::Editor;
use super::constraint::{Consequence, column_named};
use super::maintenance::{check_placement, storage_options};
use crate::cache::Database;
use crate::catalog::{Attribute, Deferral, ElementOptions, Index, IndexKind, Oid, Presence};
use crate::parse::lexer::Lexer;
use crate::parse::tree;
use crate::plan::{Expr, Op};
use crate::{Severity, bail, bind, error, refuse};

impl Editor<'_> {
    pub(super) fn create_index(&mut self, create: &IndexStmt) -> Result<()> {
        self.is_only = create.relation().is_some_and(|relation| !relation.inh);
        let table = self.schema.table_named(tree::relation_name(create.relation())?)?;
        self.creatable(self.schema.namespace_name(table.namespace))?;
        let (id, namespace, width) = (self.owned(table.id)?, table.namespace, table.columns.len());
        self.run.check_no_cursor_over(id, "CREATE INDEX")?;
        check_placement(create.table_space(), None)?;
        let method = create.access_method().unwrap_or_default();
        let is_unused = match method {
            "btree" | "hash" => false,
            "gin" | "gist" | "spgist" | "brin" => true,
            other => bail!(UNDEFINED_OBJECT, "access method \"{other}\" does not exist"),
        };
        if create.unique && method != "btree" {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "access method \"{method}\" does not support unique indexes"
            );
        }
        let mut parameters = tree::distinct_parameters(create.options())?;
        let placement = self.chosen_placement(&mut parameters, create.unique)?;
        if !is_unused {
            storage_options(parameters)?;
        }
        if let Some(name) = create.idxname()
            && !self.is_free_of_relations(namespace, name, create.if_not_exists)?
        {
            return Ok(());
        }
        let included = create.index_including_params().iter().map(|node| match node {
            Node::IndexElem(element) if let Some(name) = element.name() => {
                column_named(table, name)
            }
            _ => bail!(FEATURE_NOT_SUPPORTED, "expressions are not supported in included columns"),
        });
        let included = included.collect::<Result<_>>()?;
        let (mut columns, mut options) = (Vec::new(), Vec::new());
        for (element, text) in create.index_params().iter().zip(element_texts(self.text)) {
            let column = match (element.name(), element.expr()) {
                (Some(name), Node::None) => column_named(self.table(id), name)?,
                (_, node) => {
                    let name = bind::column_name(node).unwrap_or("expr");
                    self.derive(id, name, text, Presence::Derived)?
                }
            };
            options.push(element_options(element, self.table(id).columns[column].ty, is_unused)?);
            columns.push(column);
        }
        if !tree::is_absent(create.where_clause()) {
            let text = tree::text_after(self.text, "where");
            columns.push(self.derive(id, "predicate", text, Presence::Predicate)?);
        }
        let calls_function = self.calls_function(id, width)?;
        if calls_function && create.unique {
            refuse!("a unique index that calls a function which is not one expression in SQL");
        }
        let has_terms = |(&column, options): (&usize, &ElementOptions)| {
            let classes = [None, Some("array_ops"), Some("jsonb_ops"), Some("jsonb_path_ops")];
            self.schema.tables[&id].columns[column].has_terms()
                && classes.contains(&options.operator_class.as_deref())
        };
        let is_inverted = method == "gin" && columns.iter().zip(&options).all(has_terms);
        let is_unused = is_unused && !is_inverted;
        let kind = if create.unique {
            IndexKind::Unique
        } else if is_inverted {
            IndexKind::Inverted
        } else {
            placement.map_or(IndexKind::Plain, IndexKind::Placed)
        };
        let index =
            self.add_index(id, create.idxname(), (kind, Deferral::Never), columns, included)?;
        let table = self.table(id);
        let has_grown = table.columns.len() > width;
        let added = table.indexes.last_mut().expect("it was just added");
        added.clashing_nulls = if create.nulls_not_distinct { options.len() } else { 0 };
        (added.options, added.method) = (options, method.into());
        if is_unused || calls_function {
            let reason = match is_unused {
                true => format!("There is no access method {method}"),
                false => "It calls a function which is not one expression in SQL".into(),
            };
            let (name, index) = (added.name.clone(), table.indexes.pop());
            table.unused_indexes.extend(index.map(|index| Index { space: None, ..index }));
            let warning = error!(WARNING, "index \"{name}\" will not be used")
                .with_detail(format!("{reason}, so queries will scan the table."))
                .with_hint("Such indexes are listed in shardline_unused_indexes.");
            return self.run.notify(Severity::Warning, warning);
        }
        self.place_new_index(id);
        self.require(id, if has_grown { Consequence::Rewrite } else { Consequence::Fill(index) });
        Ok(())
    }

    /// Whether any of a table's hidden columns from `first` on cannot be worked out without waiting.
    pub(super) fn calls_function(&self, id: Oid, first: usize) -> Result<bool> {
        let table = &self.schema.tables[&id];
        for column in first..table.columns.len() {
            let derived = bind::derived(&Database::draft(&self.schema), table, column)?;
            if derived.is_some_and(|it| it.expr.waits()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn derive(
        &mut self,
        id: Oid,
        name: &str,
        text: &str,
        presence: Presence,
    ) -> Result<usize> {
        let table = Some(&self.schema.tables[&id]);
        let (definition, value) =
            self.define(text, table, bind::INDEX_EXPRESSION, |binder, value| {
                bind::derive(binder, value, presence)
            })?;
        if self.is_only_stable(&value.expr) {
            bail!(
                INVALID_OBJECT_DEFINITION,
                "functions in index expression must be marked IMMUTABLE"
            );
        }
        let (derivation, columns) = (Some(definition), &mut self.table(id).columns);
        columns.push(Attribute { presence, derivation, ..Attribute::new(name, value.ty) });
        Ok(columns.len() - 1)
    }

    /// Whether PostgreSQL would refuse to store this expression's values, though they are immutable here.
    pub(super) fn is_only_stable(&self, expr: &Expr) -> bool {
        // An earlier release accepted these, and its backups must be restored.
        expr.contains(&is_stable_in_postgresql) && !self.run.is_restoring()
    }
}

/// A cast to or from text that depends on a setting or on the catalog only there.
fn is_stable_in_postgresql(expr: &Expr) -> bool {
    let Expr::Apply(Op::Cast(cast), arguments) = expr else { return false };
    let is_styled = |ty: Type| {
        ty.element().is_some()
            || ty.subtype().is_some()
            || [Type::DATE, Type::TIMESTAMP, Type::INTERVAL].contains(&ty.base())
    };
    let (from, to) = (cast.source(), cast.target());
    !arguments[0].is_steady()
        && (from.is_string() && is_styled(to) || to.is_string() && is_styled(from))
}

fn element_options(element: &IndexElem, ty: Type, is_unused: bool) -> Result<ElementOptions> {
    let is_descending = element.ordering == SortByDir::SORTBY_DESC;
    let nulls_first = match element.nulls_ordering {
        SortByNulls::SORTBY_NULLS_DEFAULT => is_descending,
        other => other == SortByNulls::SORTBY_NULLS_FIRST,
    };
    let collation = tree::names(element.collation()).pop();
    if collation.is_some_and(|name| !["C", "POSIX", "default"].contains(&name)) {
        refuse!("a collation other than \"C\"");
    }
    // Text is ordered by its bytes, so the classes for patterns are the same as the default ones.
    let class = tree::names(element.opclass()).pop();
    let operator_class = match class {
        _ if is_unused => class.map(String::from),
        Some(
            name @ ("text_pattern_ops"
            | "varchar_pattern_ops"
            | "bpchar_pattern_ops"
            | "varchar_ops"),
        ) => {
            if !ty.is_string() {
                bail!(
                    DATATYPE_MISMATCH,
                    "operator class \"{name}\" does not accept data type {ty}"
                );
            }
            Some(name.into())
        }
        Some("text_ops") if ty.is_string() => None,
        Some(name) if name.strip_suffix("_ops") != Some(ty.name()) => {
            refuse!("the operator class {name} for type {ty}")
        }
        Some(_) | None => None,
    };
    let collation = collation.filter(|&name| name != "default").map(String::from);
    Ok(ElementOptions { is_descending, nulls_first, operator_class, collation })
}

/// Each element of the statement's first list, up to its last bracket. That is all of an expression,
/// which must be a call or in brackets, and leaves out `DESC` and the like.
pub(super) fn element_texts(statement: &str) -> Vec<&str> {
    let (mut texts, mut depth, mut span) = (Vec::new(), 0, 0..0);
    for token in Lexer::new(statement) {
        depth += token.nesting();
        match (depth, token.text) {
            (1, "(") => span = token.end()..token.end(),
            (1, ")") => span.end = token.end(),
            (1, ",") | (0, ")") => {
                texts.push(statement[span].trim());
                span = token.end()..token.end();
            }
            _ => {}
        }
    }
    texts
}
