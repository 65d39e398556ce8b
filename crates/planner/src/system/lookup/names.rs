//! From names to OIDs and back, as the `reg` types do.

use shardline_value::{PostgresRoutine, Result, Type, Value, quote_identifier};

use super::{Call, array};
use crate::access::no_such_role;
use crate::bind::Binder;
use crate::catalog::{Oid, PG_CATALOG, named_by};
use crate::parse::QualifiedName;
use crate::parse::lexer::Lexer;
use crate::system::pg_catalog::TRIGGER_TYPE;
use crate::system::{TABLES, find_table, table_with_oid};
use crate::{bail, error};

impl Call<'_> {
    /// The object that an argument means: by its OID, by that as text, or by a name for `find`.
    pub(super) fn object(&self, at: usize, find: impl FnOnce(&str) -> Result<Oid>) -> Result<Oid> {
        match self.arguments[at].as_str() {
            None => Ok(self.oid_at(at)),
            Some("-") => Ok(Oid(0)),
            Some(text) => text.parse().map(Oid).or_else(|_| find(text)),
        }
    }

    /// An OID that names nothing is shown as its number.
    pub(super) fn named(&self, name: Option<String>) -> String {
        // A backup leaves out the temporary objects that its rows may name.
        let (schema, object) = (self.schema(), Oid(self.oid().0 & !Type::USER_ARRAY));
        let name = name.filter(|_| !(schema.is_restoring && schema.is_temporary(object)));
        name.unwrap_or_else(|| match self.oid().0 {
            0 => "-".into(),
            number => number.to_string(),
        })
    }

    pub(super) fn current_schemas(&self) -> Value {
        let path = self.schema().path.0.iter().map(String::as_str);
        let adds_implicit = self.arguments[0].as_bool() == Some(true);
        let implicit =
            (adds_implicit && path.clone().all(|it| it != PG_CATALOG)).then_some(PG_CATALOG);
        array(implicit.into_iter().chain(path))
    }

    pub(super) fn is_visible(&self) -> Option<bool> {
        let extension = Type::from_oid(self.oid().0).and_then(|ty| self.schema().extension_of(ty));
        if let Some(namespace) = extension.and_then(|id| self.schema().namespace_of(id)) {
            return self.schema().searched("".into()).contains(&namespace).into();
        }
        let (schema, id) = (self.schema(), self.oid());
        if let Some(table) = table_with_oid(id) {
            let is_on_path = schema.path.0.iter().any(|name| name == table.schema);
            return Some(table.schema == PG_CATALOG || is_on_path);
        }
        if let Some(named) =
            self.ty().and_then(named_by).filter(|_| schema.relation_name(id).is_none())
        {
            return Some(schema.find_type(schema.kind_and_name(named).1.into()) == Some(named));
        }
        let is_built_in = || self.ty().is_some() || PostgresRoutine::with_oid(id.0).is_some();
        let own = schema.namespace_of(id).map(|_| schema.is_visible(id));
        own.or_else(|| is_built_in().then_some(true))
    }

    pub(super) fn relation(&self, at: usize) -> Result<Oid> {
        let find = |name: QualifiedName| match find_table(name.namespace, name.name) {
            Some(position) => Ok(TABLES[position].id),
            None => self.schema().relation_named(name),
        };
        self.object(at, |text| QualifiedName::within(text, find))
    }

    pub(super) fn relation_name(&self) -> Option<String> {
        match table_with_oid(self.oid()) {
            Some(table) if self.is_visible() == Some(true) => Some(table.name.into()),
            Some(table) => Some(format!("{}.{}", table.schema, table.name)),
            // A dump has an empty path, and leaves out the temporary tables that its rows may name.
            None if self.schema().path.0.is_empty()
                && self.schema().is_temporary(self.oid())
                && !self.schema().is_visible(self.oid()) =>
            {
                None
            }
            None => self.schema().relation_name(self.oid()).map(|_| self.schema().show(self.oid())),
        }
    }

    fn type_named(&self, text: &str) -> Result<Type> {
        Binder::new(self.database, Vec::new()).type_in(text)
    }

    pub(super) fn type_oid(&self, at: usize) -> Result<Oid> {
        self.object(at, |text| match text {
            "trigger" | "pg_catalog.trigger" => Ok(TRIGGER_TYPE),
            _ => Ok(Oid(self.type_named(text)?.declared_oid())),
        })
    }

    fn type_with_oid(&self, id: i64) -> Option<Type> {
        self.schema().type_with_oid(id as u32)
    }

    /// The type with the first argument's OID, and with the second as its modifier.
    pub(super) fn ty(&self) -> Option<Type> {
        let modifier = self.int(1).map_or(-1, |modifier| modifier.max(-1) as i32);
        let ty = self.type_with_oid(self.int(0)?)?;
        Some(if ty.domain().is_some() { ty } else { ty.with_modifier(modifier) })
    }

    pub(super) fn type_name(&self, ty: Type) -> String {
        self.schema().type_name(ty)
    }

    pub(super) fn formatted_type(&self) -> String {
        match self.ty() {
            // Without a modifier, even -1, the name need not be read back.
            Some(ty) if self.int(1).is_none() && named_by(ty).is_none() => ty.to_string(),
            None if self.oid().0 == 0 => "-".into(),
            _ => self.any_type_name().unwrap_or("???".into()),
        }
    }

    /// No value has the type `trigger` or `anyelement`, but functions are declared with them.
    pub(super) fn any_type_name(&self) -> Option<String> {
        let own = self.ty().map(|ty| self.type_name(ty));
        let polymorphic = Type::polymorphic().into_iter().find(|ty| ty.oid() == self.oid().0);
        let own = own.or(polymorphic.map(|ty| ty.to_string()));
        own.or_else(|| (self.oid() == TRIGGER_TYPE).then(|| "trigger".into()))
    }

    pub(super) fn type_list(&self) -> String {
        let oids =
            self.arguments[0].as_array().unwrap_or_default().iter().filter_map(Value::as_int);
        let names =
            oids.map(|id| self.type_with_oid(id).map_or("???".into(), |ty| self.type_name(ty)));
        names.collect::<Vec<_>>().join(", ")
    }

    pub(super) fn routine_by_name(&self) -> Result<Oid> {
        if self.schema().is_restoring
            && self.arguments[0].as_str().is_some_and(|it| it.ends_with(')'))
        {
            return self.routine_by_signature(0);
        }
        self.object(0, |text| {
            let (own, built_in) = QualifiedName::within(text, |name| {
                Ok((self.schema().routines_named(name), PostgresRoutine::named(name.name)))
            })?;
            match (&own[..], built_in) {
                ([only], None) => Ok(only.id),
                ([], Some(builtin)) if !builtin.is_overloaded() => Ok(Oid(builtin.oid)),
                ([], None) => bail!(UNDEFINED_FUNCTION, "function \"{text}\" does not exist"),
                _ => bail!(AMBIGUOUS_FUNCTION, "more than one function named \"{text}\""),
            }
        })
    }

    /// Reads `name(type, …)`.
    pub(super) fn routine_by_signature(&self, at: usize) -> Result<Oid> {
        self.object(at, |text| {
            let (mut depth, mut cuts) = (0, Vec::new());
            for token in Lexer::new(text) {
                let was = depth;
                depth += token.nesting();
                if was.min(depth) == 0 && was != depth || depth == 1 && token.is(",") {
                    cuts.push(token.start);
                }
            }
            let [open, _, ..] = cuts[..] else {
                bail!(INVALID_TEXT_REPRESENTATION, "expected a list of types in parentheses")
            };
            let names = cuts.windows(2).map(|cut| text[cut[0] + 1..cut[1]].trim());
            let types = names.filter(|name| !name.is_empty()).map(|name| self.type_named(name));
            let types = types.map(|ty| ty.map(Type::as_parameter)).collect::<Result<Vec<_>>>();
            QualifiedName::within(&text[..open], |name| {
                let built_in = PostgresRoutine::named(name.name).map(|it| Oid(it.oid));
                // One of PostgreSQL's may take a type that we lack.
                let types = match (types, built_in) {
                    (Err(_), Some(id)) => return Ok(id),
                    (types, _) => types?,
                };
                let mut own = self.schema().routines_named(name).into_iter();
                let own = own.find(|routine| routine.signature() == types).map(|it| it.id);
                own.or(built_in)
                    .ok_or_else(|| error!(UNDEFINED_FUNCTION, "function \"{text}\" does not exist"))
            })
        })
    }

    pub(super) fn routine_name(&self) -> Option<String> {
        match self.schema().routines.get(&self.oid()) {
            // A backup must be able to tell overloads apart.
            Some(_) if self.schema().is_restoring => self.routine_signature(),
            None if self.schema().is_restoring => None,
            Some(routine) => Some(self.schema().show(routine.id)),
            None => Some(quote_identifier(PostgresRoutine::with_oid(self.oid().0)?.name).into()),
        }
    }

    pub(super) fn routine_signature(&self) -> Option<String> {
        let types = self.schema().routines.get(&self.oid())?.signature();
        let types: Vec<_> = types.into_iter().map(|ty| self.type_name(ty)).collect();
        Some(format!("{}({})", self.schema().show(self.oid()), types.join(",")))
    }

    pub(super) fn namespace_oid(&self) -> Result<Oid> {
        self.object(0, |text| {
            QualifiedName::within(text, |it| self.schema().namespace_named(it.name))
        })
    }

    pub(super) fn namespace_name(&self) -> Option<String> {
        let name = Some(self.schema().namespace_name(self.oid())).filter(|name| !name.is_empty());
        name.map(|name| quote_identifier(name).into())
    }

    pub(super) fn role_named(&self, name: &str) -> Result<Oid> {
        self.schema().access.roles.get(name).map(|role| role.id).ok_or_else(|| no_such_role(name))
    }

    pub(super) fn role_oid(&self) -> Result<Oid> {
        self.object(0, |text| QualifiedName::within(text, |it| self.role_named(it.name)))
    }

    pub(super) fn role_name(&self) -> Option<&str> {
        Some(self.schema().access.role(self.oid())?.0)
    }
}
