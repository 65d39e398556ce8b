//! Users' types: enums, composite types and domains. A table or a view is a composite type too.

use std::sync::Arc;

use pg_raw_parse::nodes::TypeName;
use serde::{Deserialize, Serialize};
use shardline_value::{
    Coercion, Label, Layout, Result, RowType, SqlError, SqlState, Type, quote_identifier,
};

use super::{Check, Definition, Oid, PG_CATALOG, Schema};
use crate::parse::{QualifiedName, tree};
use crate::plan::Op;
use crate::{Column, bail, error, refuse};

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct UserType {
    pub id: Oid,
    pub name: String,
    pub namespace: Oid,
    pub body: TypeBody,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum TypeBody {
    /// In order.
    Enum(Vec<Arc<Label>>),
    Composite(Vec<Column>),
    Domain(Domain),
}

/// A domain constrains what is assigned or cast to it. Its values have the type beneath it.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Domain {
    /// Perhaps another domain.
    pub base: Type,
    pub not_null: bool,
    pub default: Option<Definition>,
    /// In the order of their names.
    pub checks: Vec<Check>,
}

/// Lets a conversion by way of text, which can always be asked for, be made without asking.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct UserCast {
    pub from: Type,
    pub to: Type,
    pub coercion: Coercion,
}

impl UserCast {
    /// As it follows `CREATE CAST`.
    pub fn sql(&self, schema: &Schema) -> String {
        let when = match self.coercion {
            Coercion::Implicit => " AS IMPLICIT",
            Coercion::Assignment => " AS ASSIGNMENT",
            Coercion::Explicit => "",
        };
        format!(
            "({} AS {}) WITH INOUT{when}",
            schema.type_name(self.from),
            schema.type_name(self.to)
        )
    }
}

/// The user's type that a type is made from, if any.
pub fn named_by(ty: Type) -> Option<Oid> {
    ty.domain().or(ty.user_oid()).map(Oid)
}

impl Schema {
    pub fn type_in(&self, namespace: Oid, name: &str) -> Option<Oid> {
        let own = self.types.values().find(|it| it.namespace == namespace && it.name == name);
        let relation = || self.relation_in(namespace, name).filter(|&id| self.has_row_type(id));
        own.map(|it| super::trace::found(it.id)).or_else(relation)
    }

    pub fn find_type(&self, name: QualifiedName) -> Option<Oid> {
        let mut found =
            self.searched(name).into_iter().filter_map(|it| self.type_in(it, name.name));
        found.find(|&id| !self.is_untrusted(id))
    }

    pub fn has_row_type(&self, id: Oid) -> bool {
        self.tables.contains_key(&id) || self.views.contains_key(&id)
    }

    /// Built-in or not, and perhaps an array.
    pub fn type_with_oid(&self, oid: u32) -> Option<Type> {
        let id = Oid(oid & !Type::USER_ARRAY);
        let ty = match self.types.get(&id).map(|it| &it.body) {
            Some(TypeBody::Enum(_)) => Type::enumeration(id.0),
            Some(TypeBody::Domain(domain)) => {
                return (id.0 == oid).then(|| domain.base.in_domain(oid));
            }
            None if !self.has_row_type(id) => return Type::from_oid(oid),
            Some(TypeBody::Composite(_)) | None => Type::composite(id.0),
        };
        Some(if id.0 == oid { ty } else { ty.array() })
    }

    pub fn resolve_type(&self, written: Option<&TypeName>) -> Result<Type> {
        let Some(written) = written else { bail!(SYNTAX_ERROR, "a type is missing") };
        let name = QualifiedName::new(&tree::type_name_parts(written))?;
        self.check_namespace(name)?;
        if let Some(ty) = self.extension_type(name) {
            return Ok(if written.array_bounds().is_empty() { ty } else { ty.array() });
        }
        let built_in = match name.namespace {
            None | Some(PG_CATALOG) => tree::built_in_type(written),
            _ => Err(error!(UNDEFINED_OBJECT, "type \"{name}\" does not exist")),
        };
        // As in PostgreSQL, even a type that we lack hides a user's of the same name.
        let array = || {
            let element =
                self.find_type(QualifiedName { name: name.name.strip_prefix('_')?, ..name });
            Some(Oid(element?.0 | Type::USER_ARRAY)).filter(|id| self.type_with_oid(id.0).is_some())
        };
        match (built_in, self.find_type(name).or_else(array)) {
            (Err(error), Some(id)) if error.code == SqlState::UNDEFINED_OBJECT => {
                self.check_unsteered(name, Oid(id.0 & !Type::USER_ARRAY))?;
                self.written_type(id, written)
            }
            (_, Some(id))
                if self.namespace_of(id).is_some_and(|it| self.precedes_built_ins(it)) =>
            {
                self.check_unsteered(name, id)?;
                self.written_type(id, written)
            }
            (built_in, _) => built_in,
        }
    }

    /// The extension that a built-in type comes with, if that has been created.
    pub fn extension_of(&self, ty: Type) -> Option<Oid> {
        self.find_extension(ty.extension()?)
    }

    fn extension_type(&self, name: QualifiedName) -> Option<Type> {
        let ty = [Type::CITEXT].into_iter().find(|ty| ty.name() == name.name)?;
        // Definitions do not record where a built-in type was found, so it is visible on any path.
        self.extension_of(ty).map(super::trace::found).map(|_| ty)
    }

    /// The type that is written as the name of `id`, with perhaps `[]` after it.
    pub fn written_type(&self, id: Oid, written: &TypeName) -> Result<Type> {
        let ty = self.type_with_oid(id.0).ok_or_else(|| dropped(id))?;
        if !written.typmods().is_empty() {
            bail!(SYNTAX_ERROR, "type modifier is not allowed for type \"{ty}\"");
        }
        if written.array_bounds().is_empty() { Ok(ty) } else { array_of(ty) }
    }

    /// A type as it is written in SQL.
    pub fn type_name(&self, ty: Type) -> String {
        // Without a length, `character` and `bit` would be read back with a length of 1.
        match ty.element().unwrap_or(ty) {
            _ if ty.domain().is_some() => self.name_types(&ty.to_string()),
            Type::BPCHAR => ty.to_string().replace("character", "bpchar"),
            Type::BIT => ty.to_string().replace("bit", "\"bit\""),
            element
                if let Some(namespace) =
                    self.extension_of(element).and_then(|it| self.namespace_of(it))
                    && !self.searched("".into()).contains(&namespace) =>
            {
                format!("{}.{ty}", quote_identifier(self.namespace_name(namespace)))
            }
            _ => self.name_types(&ty.to_string()),
        }
    }

    /// Puts names in for the users' types in some text, which display as `type#OID`.
    pub fn name_types(&self, text: &str) -> String {
        let mut pieces = text.split("type#");
        let first = pieces.next().unwrap_or_default().to_owned();
        pieces.fold(first, |named, piece| {
            let rest = piece.trim_start_matches(|c: char| c.is_ascii_digit());
            let id = piece[..piece.len() - rest.len()].parse().map(Oid);
            match id.ok().and_then(|id| self.show_type(id)) {
                Some(name) => named + &name + rest,
                None => named + "type#" + piece,
            }
        })
    }

    pub fn name_types_in(&self, mut error: SqlError) -> SqlError {
        error.message = self.name_types(&error.message);
        error
    }

    /// With its namespace only if it needs that.
    pub fn show_type(&self, id: Oid) -> Option<String> {
        let name = self.types.get(&id).map(|it| &*it.name).or_else(|| self.relation_name(id))?;
        let is_hidden =
            Type::from_name(name, &[]).err().is_none_or(|it| it.code != SqlState::UNDEFINED_OBJECT);
        Some(match !is_hidden && self.find_type(name.into()) == Some(id) {
            true => quote_identifier(name).into_owned(),
            false => self.qualify(self.namespace_of(id)?, name),
        })
    }

    pub fn find_cast(&self, from: Type, to: Type) -> Option<(Oid, &UserCast)> {
        let mut casts = self.casts.iter().map(|(&id, cast)| (id, cast));
        casts.find(|(_, cast)| (cast.from, cast.to) == (from.base(), to.base()))
    }

    pub fn labels(&self, ty: Type) -> Option<&[Arc<Label>]> {
        match &self.types.get(&Oid(ty.user_oid()?))?.body {
            TypeBody::Enum(labels) => Some(labels),
            _ => None,
        }
    }

    /// The fields of a composite type.
    pub fn fields_of(&self, id: Oid) -> Result<RowType> {
        match self.types.get(&id).map(|it| &it.body) {
            Some(TypeBody::Composite(fields)) => Ok(fields.as_slice().into()),
            _ => self.row_type(id).map(RowType::from).map_err(|_| dropped(id)),
        }
    }

    /// The table, view or composite type that `%ROWTYPE` or `%TYPE` names.
    pub fn fielded_named(&self, name: QualifiedName) -> Result<Oid> {
        self.check_namespace(name)?;
        let is_composite = |id: &Oid| {
            self.types.get(id).is_some_and(|it| matches!(it.body, TypeBody::Composite(_)))
        };
        let is_hidden = self.find_relation(name).is_some_and(|id| self.is_temporary(id));
        match self.find_type(name).filter(|id| is_composite(id) && !is_hidden) {
            Some(id) => self.check_unsteered(name, id).map(|()| id),
            None => self.relation_named(name),
        }
    }

    /// The columns of the system relation that a name stands for, if it does.
    pub fn system_columns(&self, name: QualifiedName) -> Option<Vec<Column>> {
        let is_hidden = self.find_relation(name).is_some() || self.find_type(name).is_some();
        crate::system::columns_of(name).filter(|_| !is_hidden)
    }

    /// What `owner.name%TYPE` means, and the object that says so unless that is built in.
    pub fn type_of_field(&self, owner: QualifiedName, name: &str) -> Result<(Option<Oid>, Type)> {
        let (id, fields) = match self.system_columns(owner) {
            Some(columns) => (None, columns),
            None => {
                let id = self.fielded_named(owner)?;
                (Some(id), self.fields_of(id)?.to_vec())
            }
        };
        match fields.iter().find(|it| it.name == name) {
            Some(field) => Ok((id, field.ty)),
            None => bail!(
                UNDEFINED_COLUMN,
                "column \"{name}\" of relation \"{}\" does not exist",
                owner.name
            ),
        }
    }

    /// The domain that a type is, and then those beneath it.
    pub fn domains_of(&self, ty: Type) -> impl Iterator<Item = (Oid, &Domain)> {
        let domain = |ty: Type| match self.types.get(&Oid(ty.domain()?))? {
            UserType { id, body: TypeBody::Domain(domain), .. } => Some((*id, domain)),
            _ => None,
        };
        std::iter::successors(domain(ty), move |(_, above)| domain(above.base))
    }

    pub fn layout(&self, ty: Type) -> Result<Layout> {
        shardline_fiber::step(64);
        let Some(id) = ty.user_oid().map(Oid) else { return Ok(Layout::Builtin(ty)) };
        match (ty.element(), self.labels(ty)) {
            (Some(element), _) => Ok(Layout::Array(Box::new(self.layout(element)?))),
            (None, Some(labels)) => Ok(Layout::Enum(self.type_name(ty.base()), labels.into())),
            (None, None) => self.row_layout(self.fields_of(id)?),
        }
    }

    /// What gives a value today's labels, if it has any.
    pub fn relabeling(&self, ty: Type) -> Option<Op> {
        let layout = ty.user_oid().and_then(|_| self.layout(ty).ok());
        layout.filter(Layout::has_labels).map(|layout| Op::Read(Arc::new(layout)))
    }

    pub fn row_layout(&self, fields: RowType) -> Result<Layout> {
        let layouts = fields.iter().map(|field| self.layout(field.ty)).collect::<Result<_>>()?;
        Ok(Layout::Row(fields, layouts))
    }

    /// Whether a value of `ty` may hold one such as a `regclass`, which a backup saves as a name.
    pub fn names_objects(&self, ty: Type) -> bool {
        shardline_fiber::step(64);
        let ty = ty.element().unwrap_or(ty).base();
        let fields = ty.user_oid().and_then(|own| self.fields_of(Oid(own)).ok());
        ty.is_oid() && ty != Type::OID
            || fields.is_some_and(|fields| fields.iter().any(|it| self.names_objects(it.ty)))
    }

    /// Whether a value of `ty` may hold one of the user's type `id`.
    pub fn is_made_of(&self, ty: Type, id: Oid) -> bool {
        shardline_fiber::step(64);
        let fields = ty.user_oid().and_then(|own| self.fields_of(Oid(own)).ok());
        ty.user_oid() == Some(id.0)
            || self.domains_of(ty).any(|(own, _)| own == id)
            || fields.is_some_and(|fields| fields.iter().any(|it| self.is_made_of(it.ty, id)))
    }
}

fn array_of(ty: Type) -> Result<Type> {
    if ty.domain().is_some() {
        refuse!("an array of a domain");
    }
    Ok(ty.array())
}

fn dropped(id: Oid) -> SqlError {
    error!(UNDEFINED_OBJECT, "type with OID {} does not exist", id.0)
}
