//! `ALTER COLUMN ... TYPE`.

use pg_raw_parse::nodes::ColumnDef;
use shardline_value::{Coercion, Result, SqlState, Type, Value, key, resolve_operator};

use super::Editor;
use super::constraint::{Consequence, check_key_types, make_equal_keys};
use crate::bind::{self, Binder, Typed};
use crate::cache::Database;
use crate::catalog::{BucketWidth, Distribution, KeyEnd, Object, Oid, Unit};
use crate::parse::tree;
use crate::plan::{Expr, Op};
use crate::{bail, error};

impl Editor<'_> {
    pub(super) fn retype(
        &mut self,
        id: Oid,
        column: usize,
        definition: &ColumnDef,
        start: i32,
    ) -> Result<()> {
        definition.coll_clause().into_iter().try_for_each(tree::check_collation)?;
        let (before, ty) = (self.run.database(), self.schema.resolve_type(definition.type_name())?);
        self.check_storable(definition.colname().unwrap_or_default(), ty)?;
        let table = &before.schema.tables[&id];
        let old = &table.columns[column];
        if self.table(id).columns[column].ty != old.ty {
            bail!(FEATURE_NOT_SUPPORTED, "cannot alter type of column \"{}\" twice", old.name);
        }
        let convert = |binder: &mut Binder, value| {
            binder.cast(value, ty, Coercion::Assignment).map_err(|error| match error.code {
                SqlState::CANNOT_COERCE => error!(
                    DATATYPE_MISMATCH,
                    "column \"{}\" cannot be cast automatically to type {ty}", old.name
                ),
                _ => error,
            })
        };
        let using = tree::present(definition.raw_default())
            .map(|_| self.expression_after("using", start, usize::MAX));
        let mut binder = Binder::new(&before, Vec::new());
        let value = match using {
            Some(using) => {
                let place = (Some(table), "transform expressions");
                let context = &*self.run.context();
                let (definition, value) =
                    binder.define_expression(&using, context, place, convert)?;
                self.require_hidden_calls(&definition).map(|()| value)?
            }
            None => convert(&mut binder, Typed::new(Expr::Column(column), old.ty))?,
        };
        self.check_unused(Object::Column(id, column), &old.name)?;
        self.table(id).columns[column].ty = ty;
        if Unit::of(ty) != Unit::of(old.ty)
            && self.table(id).bucket_width(column) != BucketWidth::ONE
        {
            self.set_distribution(id, Distribution::By(column, BucketWidth::ONE));
        }
        if old.identity.is_some() {
            self.retype_sequence(self.identity_sequence(id, column)?, ty)?;
        }
        let is_derived_from = self.rebind(&before, id, column)?;
        let is_kept = keeps_values(old.ty, ty, &value, column) && !is_derived_from;
        if !is_kept {
            self.table(id).columns[column].missing = Value::Null;
            self.compute(id, column, value);
        } else if self.table(id).checks.iter().any(|check| check.columns.contains(&column)) {
            self.require(id, Consequence::CheckRows);
        }
        let own = self.schema.tables[&id].foreign_keys.iter();
        let own = own.filter(|key| key.columns.contains(&column)).map(|key| (id, key.id));
        let others = self.schema.references_to(id);
        let others = others.filter(|(_, key)| key.parent_columns.contains(&column));
        let mut keys: Vec<_> = own.chain(others.map(|(child, key)| (child.id, key.id))).collect();
        // PostgreSQL makes these keys anew, so from now on they act after the others.
        keys.sort_by_key(|&(_, key)| self.schema.key_age(key));
        keys.iter().for_each(|&(_, key)| self.schema.make_youngest(key));
        let ends = keys.iter().flat_map(|&(_, key)| [KeyEnd::Child(key), KeyEnd::Parent(key)]);
        self.renew_key_ends(ends.collect());
        for (child, key) in keys {
            self.retyped_keys.push((child, key));
            if !is_kept && self.schema.tables[&child].is_valid(key) {
                self.require(child, Consequence::CheckParents(key));
            }
        }
        Ok(())
    }

    /// A table's own constraints and indexes follow a column's type. Nothing else does.
    fn check_unused(&self, column: Object, name: &str) -> Result<()> {
        let edges: Vec<_> =
            self.schema.dependencies().into_iter().filter(|edge| edge.on == column).collect();
        let follows = |object| edges.iter().any(|it| it.dependent == object && it.is_automatic);
        let Some(edge) = edges.iter().find(|edge| !follows(edge.dependent)) else { return Ok(()) };
        let user = self.schema.describe(edge.dependent).unwrap_or_default();
        let kind = if user.starts_with("view") { "a view or rule" } else { &user };
        Err(error!(FEATURE_NOT_SUPPORTED, "cannot alter type of a column used by {kind}")
            .with_detail(format!("{user} depends on column \"{name}\"")))
    }

    /// Binds a table's expressions to a column's new type. Says whether an index derives from it.
    fn rebind(&mut self, before: &Database, id: Oid, column: usize) -> Result<bool> {
        let database = Database::draft(&self.schema);
        let table = &database.schema.tables[&id];
        let (name, ty) = (&table.columns[column].name, table.columns[column].ty);
        Binder::new(&database, Vec::new()).default_of(&table.columns[column]).map_err(|_| {
            error!(
                DATATYPE_MISMATCH,
                "default for column \"{name}\" cannot be cast automatically to type {ty}"
            )
        })?;
        let (old, mut is_derived_from) = (&before.schema.tables[&id], false);
        let is_float =
            |ty: Type| [Type::FLOAT4, Type::FLOAT8].contains(&ty.element().unwrap_or(ty).base());
        let leaves_floats = is_float(old.columns[column].ty) && !is_float(ty);
        for position in 0..table.columns.len() {
            if let Some(value) = bind::derived(&database, table, position)? {
                is_derived_from |= value.expr.columns().contains(&column);
                self.table(id).columns[position].ty = value.ty;
                if let Some(index) = table.indexes.iter().find(|it| it.columns.contains(&position))
                {
                    let was = || {
                        Ok(bind::derived(before, old, position)?.map_or(Expr::NULL, |it| it.expr))
                    };
                    check_divisions(was, &value.expr, (column, name), ("index", &index.name))?;
                    if leaves_floats {
                        check_no_arithmetic(&value.expr, (column, name), ("index", &index.name))?;
                    }
                }
            }
        }
        for check in &table.checks {
            let condition = bind::check(&database, table, &check.condition)?;
            let was = || bind::check(before, old, &check.condition);
            check_divisions(was, &condition, (column, name), ("constraint", &check.name))?;
            if leaves_floats {
                check_no_arithmetic(&condition, (column, name), ("constraint", &check.name))?;
            }
        }
        Ok(is_derived_from)
    }

    /// Left until the statement ends, since it may change both sides of a key.
    pub(super) fn check_retyped_keys(&mut self) -> Result<()> {
        for (child, id) in std::mem::take(&mut self.retyped_keys) {
            let child = &self.schema.tables[&child];
            for key in child.foreign_keys.iter().filter(|key| key.id == id) {
                check_key_types(child, &self.schema.tables[&key.parent], key)?;
            }
        }
        Ok(())
    }
}

/// An expression is bound again as it was written, so `v / 100` would begin to drop its fraction.
/// PostgreSQL keeps the cast that it once put on the other operand, which is not stored here.
fn check_divisions(
    old: impl FnOnce() -> Result<Expr>,
    new: &Expr,
    (column, name): (usize, &str),
    (kind, user): (&str, &str),
) -> Result<()> {
    let count = integer_divisions(new, column);
    if count == 0 || count <= integer_divisions(&old()?, column) {
        return Ok(());
    }
    Err(error!(
        FEATURE_NOT_SUPPORTED,
        "cannot alter type of column \"{name}\", since {kind} \"{user}\" would divide integers"
    )
    .with_hint(format!("Drop the {kind} first, and add it again afterwards.")))
}

/// For a column that was a float. PostgreSQL's casts would keep its arithmetic in floats, which round otherwise.
fn check_no_arithmetic(
    expr: &Expr,
    (column, name): (usize, &str),
    (kind, user): (&str, &str),
) -> Result<()> {
    let is_arithmetic = |it: &Expr| {
        matches!(it, Expr::Apply(Op::Function(_), operands) if operands.len() > 1)
            && it.columns().contains(&column)
    };
    if !expr.contains(&is_arithmetic) {
        return Ok(());
    }
    Err(error!(
        FEATURE_NOT_SUPPORTED,
        "cannot alter type of column \"{name}\", since {kind} \"{user}\" would round differently"
    )
    .with_hint(format!("Drop the {kind} first, and add it again afterwards.")))
}

/// How many divisions of integers depend on a column.
fn integer_divisions(expr: &Expr, column: usize) -> usize {
    const INTEGERS: [Type; 3] = [Type::INT2, Type::INT4, Type::INT8];
    let is_of_integers = |function| {
        let is_for =
            |a, b| resolve_operator("/", Some(a), b).is_ok_and(|it| it.routine == function);
        INTEGERS.into_iter().any(|a| INTEGERS.into_iter().any(|b| is_for(a, b)))
    };
    let mut count = 0;
    expr.visit(&mut |it| {
        if let Expr::Apply(Op::Function(function), _) = it
            && function.name() == "/"
            && is_of_integers(*function)
            && it.columns().contains(&column)
        {
            count += 1;
        }
    });
    count
}

/// Whether the stored rows and keys are already right for the new type, as when it is only wider.
fn keeps_values(old: Type, new: Type, value: &Expr, column: usize) -> bool {
    let is_longer = old.base() == Type::VARCHAR
        && new.base() == Type::VARCHAR
        && old.length_limit().zip(new.length_limit()).is_some_and(|(old, new)| old <= new);
    let is_same = match value {
        Expr::Apply(Op::Cast(cast), inner) if is_longer && cast.target() == new => {
            inner[0] == Expr::Column(column)
        }
        _ => *value == Expr::Column(column),
    };
    // A row repeats a column of its key only if the key loses something of its value.
    let is_laid_out_alike = key::is_lossless(old) == key::is_lossless(new);
    is_same
        && is_laid_out_alike
        && make_equal_keys(old, new)
        && (old == new || old.is_integer() || old.is_string())
}
