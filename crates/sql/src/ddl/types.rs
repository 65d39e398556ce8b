//! Defining and changing enums and composite types.

use std::sync::Arc;

use pg_raw_parse::Node;
use pg_raw_parse::list::CastNodeList;
use pg_raw_parse::nodes::{
    self, AlterEnumStmt, AlterTableStmt, ColumnDef, CompositeTypeStmt, CreateEnumStmt,
};
use pg_raw_parse::raw::AlterTableType;
use shardline_value::{Kind, Label, Layout, Result, Type};

use super::{Editor, LONGEST_NAME};
use crate::catalog::{Object, Oid, Routine, TypeBody, UserType};
use crate::parse::{QualifiedName, tree};
use crate::plan::{Expr, Op};
use crate::{Column, bail, error, refuse};

/// The distance between the ranks of new labels, which leaves room to put 16 more in any one place.
const GAP: u32 = 1 << 16;
/// As much room again is left before the first.
const FIRST_RANK: u32 = 1 << 28;

/// Plans hold layouts, and are encoded by recursion that has no checkpoint.
const DEEPEST_NESTING: usize = 16;

impl Editor<'_> {
    pub(super) fn add_type(&mut self, name: QualifiedName, body: TypeBody) -> Result<Oid> {
        let (namespace, id) = (self.place(name)?, self.schema.new_oid());
        self.check_type_name(namespace, name.name)?;
        self.schema.types.insert(id, UserType { id, name: name.name.into(), namespace, body });
        self.adopt(id, self.caller);
        Ok(id)
    }

    pub(super) fn check_type_name(&self, namespace: Oid, name: &str) -> Result<()> {
        if self.schema.type_in(namespace, name).is_some() {
            bail!(DUPLICATE_OBJECT, "type \"{name}\" already exists");
        }
        Ok(())
    }

    pub(super) fn type_named(&self, name: QualifiedName) -> Result<Oid> {
        self.schema.check_namespace(name)?;
        match self.schema.find_type(name) {
            Some(id) if self.schema.types.contains_key(&id) => {
                self.schema.check_unsteered(name, id).map(|()| id)
            }
            Some(_) => bail!(WRONG_OBJECT_TYPE, "{name} is a table's row type"),
            None => bail!(UNDEFINED_OBJECT, "type \"{name}\" does not exist"),
        }
    }

    pub(super) fn type_body(&mut self, id: Oid) -> &mut TypeBody {
        &mut self.schema.types.get_mut(&id).expect("the type was found by its name").body
    }

    /// Whether a column, a field or a domain may have this type.
    pub(super) fn check_storable(&self, column: &str, ty: Type) -> Result<()> {
        if matches!(ty.element().unwrap_or(ty).kind(), Kind::Void | Kind::Unknown | Kind::Record) {
            bail!(INVALID_TABLE_DEFINITION, "column \"{column}\" has pseudo-type {ty}");
        } else if ty.user_oid().is_some_and(|id| !self.schema.types.contains_key(&Oid(id))) {
            refuse!("storing a value of a table's row type");
        }
        // A definition's constant of such a row has the OIDs, which mean other objects after a restore.
        let composite = ty.user_oid().and_then(|id| self.schema.fields_of(Oid(id)).ok());
        let has_names = |it: &Column| crate::bind::names_for(it.ty.base()).is_some();
        if composite.is_some_and(|fields| fields.iter().any(has_names)) && !self.run.is_restoring()
        {
            refuse!("storing a composite value with a field such as a regclass");
        }
        Ok(())
    }

    pub(super) fn create_enum(&mut self, create: &CreateEnumStmt) -> Result<()> {
        let mut labels = Vec::new();
        for name in create.vals().iter().filter_map(|name| name.sval()) {
            if labels.iter().any(|label: &Arc<Label>| label.name == name) {
                bail!(UNIQUE_VIOLATION, "enum label \"{name}\" is used more than once");
            }
            let end = labels.len();
            insert_label(&mut labels, end, name)?;
        }
        self.add_type(dotted(create.type_name())?, TypeBody::Enum(labels)).map(drop)
    }

    pub(super) fn alter_enum(&mut self, alter: &AlterEnumStmt) -> Result<()> {
        let name = dotted(alter.type_name())?;
        let (id, new) = (self.owned(self.type_named(name)?)?, alter.new_val().unwrap_or_default());
        let TypeBody::Enum(labels) = self.type_body(id) else {
            bail!(WRONG_OBJECT_TYPE, "{name} is not an enum")
        };
        let position = |name: &str| {
            let position = labels.iter().position(|label| label.name == name);
            position.ok_or_else(|| {
                error!(INVALID_PARAMETER_VALUE, "\"{name}\" is not an existing enum label")
            })
        };
        let renamed = alter.old_val().map(position).transpose()?;
        if position(new).is_ok() {
            let error = error!(DUPLICATE_OBJECT, "enum label \"{new}\" already exists");
            return self.object(error, alter.skip_if_new_val_exists);
        }
        if let Some(renamed) = renamed {
            labels[renamed] = label(labels[renamed].rank, new)?;
            return self.relabel(id);
        }
        let place = match alter.new_val_neighbor() {
            Some(neighbour) => position(neighbour)? + usize::from(alter.new_val_is_after),
            None => labels.len(),
        };
        insert_label(labels, place, new)
    }

    /// The columns whose values may hold one of a type.
    pub(super) fn columns_made_of(&self, id: Oid) -> Vec<(Oid, usize, Type)> {
        let columns = self.schema.tables.values().flat_map(|table| {
            table.columns.iter().enumerate().map(|(position, column)| (table.id, position, column))
        });
        let columns = columns.filter(|(.., it)| !it.name.is_empty() || it.is_derived());
        columns
            .map(|(table, at, it)| (table, at, it.ty))
            .filter(|it| self.schema.is_made_of(it.2, id))
            .collect()
    }

    /// Labels are stored with their ranks, so the rows that have them are written again.
    fn relabel(&mut self, id: Oid) -> Result<()> {
        let columns = self.columns_made_of(id);
        for &(table, column, ty) in &columns {
            let read = Op::Read(Arc::new(self.schema.layout(ty)?));
            self.respell(table, column, Expr::Apply(read, vec![Expr::Column(column)]));
        }
        self.relabel_bounds()
    }

    pub(super) fn create_composite(&mut self, create: &CompositeTypeStmt) -> Result<()> {
        let mut fields = Vec::new();
        for definition in create.coldeflist() {
            fields.push(self.field(&fields, definition)?);
        }
        self.add_type(tree::relation_name(create.typevar())?, TypeBody::Composite(fields)).map(drop)
    }

    fn field(&self, others: &[Column], definition: &ColumnDef) -> Result<Column> {
        definition.coll_clause().into_iter().try_for_each(tree::check_collation)?;
        let name = definition.colname().unwrap_or_default();
        let ty = self.schema.resolve_type(definition.type_name())?;
        self.check_storable(name, ty)?;
        if others.iter().any(|other| other.name == name) {
            bail!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once");
        } else if depth(&self.schema.layout(ty)?) >= DEEPEST_NESTING {
            bail!(PROGRAM_LIMIT_EXCEEDED, "composite types are nested too deeply");
        }
        Ok(Column { name: name.into(), ty })
    }

    /// The fields of a composite type, if they may change: values and definitions have copies.
    pub(super) fn changeable_fields(&mut self, name: QualifiedName) -> Result<(Oid, Vec<Column>)> {
        let id = self.owned(self.type_named(name)?)?;
        let doomed = self.schema.doomed_by(&[Object::Whole(id)]);
        // Only a routine that is kept as text is bound anew.
        let is_text = |it: &Routine| {
            let defaults = it.parameters.iter().flat_map(|it| &it.default);
            let mut used = defaults.flat_map(|default| &default.dependencies);
            it.bound_body.is_none()
                && !used.any(|used| doomed.iter().any(|(it, _)| it.contains(*used)))
        };
        if let Some((user, _)) = doomed[1..]
            .iter()
            .find(|(it, _)| !self.schema.routines.get(&it.oid()).is_some_and(is_text))
        {
            refuse!(
                "changing a composite type that {} uses",
                self.schema.describe(*user).unwrap_or_default()
            );
        }
        match self.type_body(id) {
            TypeBody::Composite(fields) => Ok((id, fields.clone())),
            _ => bail!(WRONG_OBJECT_TYPE, "{name} is not a composite type"),
        }
    }

    pub(super) fn alter_composite(&mut self, alter: &AlterTableStmt) -> Result<()> {
        let (id, mut fields) = self.changeable_fields(tree::relation_name(alter.relation())?)?;
        for command in alter.cmds() {
            let Node::AlterTableCmd(command) = command else { continue };
            let name = command.name().unwrap_or_default();
            let position = fields.iter().position(|field| field.name == name);
            let position = position
                .ok_or_else(|| error!(UNDEFINED_COLUMN, "column \"{name}\" does not exist"));
            match (command.subtype, command.def(), position) {
                (AlterTableType::AT_AddColumn, Node::ColumnDef(new), _) => {
                    fields.push(self.field(&fields, new)?)
                }
                (_, _, Err(error)) => self.object(error, command.missing_ok)?,
                (_, Node::ColumnDef(new), Ok(position)) => {
                    fields[position].ty = self.field(&[], new)?.ty
                }
                (_, _, Ok(position)) => {
                    self.schema.check_may_lose_fields(&[id].into())?;
                    fields.remove(position);
                    let comments = &mut self.schema.comments;
                    comments.remove(&(id, Some(position)));
                    for at in position..fields.len() {
                        let moved = comments.remove(&(id, Some(at + 1)));
                        comments.extend(moved.map(|text| ((id, Some(at)), text)));
                    }
                }
            }
        }
        if fields.iter().any(|field| self.schema.is_made_of(field.ty, id)) {
            bail!(INVALID_TABLE_DEFINITION, "composite type cannot be made a member of itself");
        }
        *self.type_body(id) = TypeBody::Composite(fields);
        Ok(())
    }

    pub(super) fn rename_field(&mut self, ty: QualifiedName, old: &str, new: &str) -> Result<()> {
        let (id, mut fields) = self.changeable_fields(ty)?;
        if fields.iter().any(|field| field.name == new) {
            bail!(DUPLICATE_COLUMN, "column \"{new}\" already exists");
        }
        let field = fields.iter_mut().find(|field| field.name == old);
        field.ok_or_else(|| error!(UNDEFINED_COLUMN, "column \"{old}\" does not exist"))?.name =
            new.into();
        *self.type_body(id) = TypeBody::Composite(fields);
        Ok(())
    }
}

pub fn dotted(parts: &CastNodeList<nodes::String>) -> Result<QualifiedName<'_>> {
    QualifiedName::new(&parts.iter().filter_map(|part| part.sval()).collect::<Vec<_>>())
}

fn depth(layout: &Layout) -> usize {
    match layout {
        Layout::Builtin(_) | Layout::Enum(..) => 0,
        Layout::Array(element) => depth(element),
        Layout::Row(_, fields) => 1 + fields.iter().map(depth).max().unwrap_or(0),
    }
}

fn label(rank: u32, name: &str) -> Result<Arc<Label>> {
    if name.len() > LONGEST_NAME {
        bail!(INVALID_NAME, "invalid enum label \"{name}\"");
    }
    Ok(Arc::new(Label { rank, name: name.into() }))
}

fn insert_label(labels: &mut Vec<Arc<Label>>, place: usize, name: &str) -> Result<()> {
    shardline_fiber::step(labels.len());
    let before = place.checked_sub(1).map(|before| labels[before].rank);
    let rank = match (before, labels.get(place).map(|after| after.rank)) {
        (None, None) => Some(FIRST_RANK),
        (Some(before), None) => before.checked_add(GAP),
        (None, Some(after)) => after.checked_sub(GAP),
        (Some(before), Some(after)) => Some(before.midpoint(after)).filter(|&it| it != before),
    };
    let Some(rank) = rank else {
        return Err(error!(
            PROGRAM_LIMIT_EXCEEDED,
            "there is no room for an enum label in this place"
        )
        .with_hint("Make a new type, and change the columns to it."));
    };
    labels.insert(place, label(rank, name)?);
    Ok(())
}
