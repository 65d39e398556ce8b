//! The functions by which clients look things up in the catalog, and the `reg` types' names.

use shardline_value::{PostgresRoutine, Result, Type, Value};

use super::TABLES;
use super::definition::{self, constraints};
use super::pg_catalog::NAMESPACES;
use crate::access::{Privilege, no_such_role};
use crate::bind::Binder;
use crate::catalog::{Database, Oid, Routine, Schema};
use crate::parse::QualifiedName;
use crate::parse::lexer::quote_if_needed;
use crate::{bail, error};

/// A system table's OID is this plus its position.
const FIRST_SYSTEM_OID: u32 = 12_000;

pub fn system_oid(table: &str) -> Option<Oid> {
    super::find_table(None, table).map(|at| Oid(FIRST_SYSTEM_OID + at as u32))
}

/// A function of its arguments and the schema. It gives NULL for an object that does not exist.
pub struct Lookup {
    pub name: &'static str,
    pub arguments: &'static [Type],
    pub result: Type,
    pub body: fn(&Call) -> Result<Value>,
}

pub struct Call<'a> {
    pub database: &'a Database,
    pub role: &'a str,
    pub arguments: &'a [Value],
}

macro_rules! lookups {
    ($call:ident; $($($name:ident($($argument:ident),*))|+ -> $result:ident = $body:expr;)*) => {&[$($(Lookup {
        name: stringify!($name),
        arguments: &[$(Type::$argument),*],
        result: Type::$result,
        body: |#[allow(unused_variables)] $call| Ok(Value::from($body)),
    }),+),*]};
}

pub static LOOKUPS: &[Lookup] = lookups! {
    call;
    version() -> TEXT = concat!("PostgreSQL 15.0 (Shardline ", env!("CARGO_PKG_VERSION"), ")");
    current_database() -> NAME = call.schema().database_name();
    current_schema() -> NAME = call.schema().current_namespace().map(|id| call.schema().namespace_name(id));
    pg_encoding_to_char(INT4) -> NAME = "UTF8";
    pg_is_in_recovery() | pg_relation_is_publishable(OID) -> BOOL = false;
    pg_table_is_visible(OID) | pg_type_is_visible(OID) | pg_function_is_visible(OID)
        | pg_collation_is_visible(OID) -> BOOL = true;
    obj_description(OID) | obj_description(OID, NAME) | col_description(OID, INT4)
        -> TEXT = call.comment();
    shobj_description(OID, NAME) | pg_get_triggerdef(OID, BOOL)
        | pg_get_statisticsobjdef_columns(OID) -> TEXT = Value::Null;
    pg_get_expr(TEXT, OID) | pg_get_expr(TEXT, OID, BOOL) -> TEXT = call.text(0);

    regclassin(TEXT) -> REGCLASS = call.relation(0)?;
    regtypein(TEXT) -> REGTYPE = call.type_oid()?;
    regprocin(TEXT) -> REGPROC = call.routine_oid()?;
    regnamespacein(TEXT) -> REGNAMESPACE = call.namespace_oid()?;
    to_regclass(TEXT) -> REGCLASS = call.relation(0).ok();
    to_regtype(TEXT) -> REGTYPE = call.type_oid().ok();
    to_regproc(TEXT) -> REGPROC = call.routine_oid().ok();
    regclassout(OID) -> TEXT = call.named(call.relation_name());
    regtypeout(OID) -> TEXT = call.named(call.schema().type_with_oid(call.oid().0).map(|ty| call.schema().type_name(ty)));
    regprocout(OID) -> TEXT = call.named(call.routine_name().map(quote_if_needed));
    regnamespaceout(OID) -> TEXT = call.named(call.namespace_name());

    format_type(OID, INT4) -> TEXT = call.formatted_type();
    pg_get_userbyid(OID) -> NAME = call.role_name();
    pg_get_indexdef(OID) | pg_get_indexdef(OID, INT4, BOOL) -> TEXT = call.index_definition();
    pg_get_constraintdef(OID) | pg_get_constraintdef(OID, BOOL) -> TEXT = call.constraint_definition();
    pg_get_viewdef(OID) | pg_get_viewdef(OID, BOOL) -> TEXT =
        call.schema().views.get(&call.oid()).map(|view| view.sql(call.schema()));
    pg_get_viewdef(TEXT) | pg_get_viewdef(TEXT, BOOL) -> TEXT =
        call.schema().views.get(&Oid(call.relation(0)? as u32)).map(|view| view.sql(call.schema()));
    pg_get_function_result(OID) -> TEXT = call.routine().and_then(|it| definition::of_result(call.schema(), it));
    pg_get_function_arguments(OID) -> TEXT = call.routine().map(|it| definition::of_arguments(call.schema(), it, true));
    pg_get_function_identity_arguments(OID) -> TEXT =
        call.routine().map(|it| definition::of_arguments(call.schema(), it, false));
    has_table_privilege(TEXT, TEXT) -> BOOL = call.has_privilege(call.role, 0)?;
    has_table_privilege(TEXT, TEXT, TEXT) -> BOOL = call.has_privilege(call.text(0), 1)?;
};

impl Call<'_> {
    fn schema(&self) -> &Schema {
        &self.database.schema
    }

    fn text(&self, position: usize) -> &str {
        self.arguments[position].as_str().unwrap_or_default()
    }

    fn int(&self, position: usize) -> Option<i64> {
        self.arguments.get(position)?.as_int()
    }

    fn oid(&self) -> Oid {
        Oid(self.int(0).unwrap_or_default() as u32)
    }

    /// An OID that names nothing is shown as its number.
    fn named(&self, name: Option<String>) -> String {
        name.unwrap_or_else(|| self.oid().0.to_string())
    }

    /// A `reg` type's text may be its number.
    fn number(&self, position: usize) -> Option<i64> {
        self.text(position).parse::<u32>().ok().map(i64::from)
    }

    fn relation(&self, position: usize) -> Result<i64> {
        if let Some(number) = self.number(position) {
            return Ok(number);
        }
        QualifiedName::within(self.text(position), |name| {
            let system = super::find_table(name.namespace, name.name);
            let system = system.map(|at| Oid(FIRST_SYSTEM_OID + at as u32));
            Ok(system.map_or_else(|| self.schema().relation_named(name), Ok)?.0.into())
        })
    }

    fn relation_name(&self) -> Option<String> {
        let system =
            self.oid().0.checked_sub(FIRST_SYSTEM_OID).and_then(|at| TABLES.get(at as usize));
        let own =
            || self.schema().relation_name(self.oid()).map(|_| self.schema().show(self.oid()));
        system.map(|table| table.name.into()).or_else(own)
    }

    fn type_oid(&self) -> Result<i64> {
        self.number(0).map(Ok).unwrap_or_else(|| {
            Ok(Binder::new(self.database, Vec::new()).type_in(self.text(0))?.declared_oid().into())
        })
    }

    fn routine_oid(&self) -> Result<i64> {
        self.number(0).map(Ok).unwrap_or_else(|| {
            let name = self.text(0);
            let (own, built_in) = QualifiedName::within(name, |name| {
                Ok((self.schema().routines_named(name), PostgresRoutine::named(name.name)))
            })?;
            match (&own[..], built_in) {
                ([only], None) => Ok(only.id.0.into()),
                ([], Some(builtin)) if !builtin.is_overloaded() => Ok(builtin.oid.into()),
                ([], None) => bail!(UNDEFINED_FUNCTION, "function \"{name}\" does not exist"),
                _ => bail!(AMBIGUOUS_FUNCTION, "more than one function named \"{name}\""),
            }
        })
    }

    fn routine_name(&self) -> Option<&str> {
        let builtin = || PostgresRoutine::with_oid(self.oid().0).map(|it| it.name);
        self.routine().map(|it| it.name.as_str()).or_else(builtin)
    }

    fn routine(&self) -> Option<&Routine> {
        self.schema().routines.get(&self.oid())
    }

    fn namespace_oid(&self) -> Result<i64> {
        let named = NAMESPACES.iter().find(|(_, name)| *name == self.text(0));
        let found = self.number(0).or(named.map(|&(oid, _)| oid.into()));
        found.ok_or_else(|| {
            error!(INVALID_SCHEMA_NAME, "schema \"{}\" does not exist", self.text(0))
        })
    }

    fn namespace_name(&self) -> Option<String> {
        NAMESPACES.iter().find(|(oid, _)| *oid == self.oid().0).map(|(_, name)| name.to_string())
    }

    fn formatted_type(&self) -> String {
        let modifier = self.int(1).map_or(-1, |modifier| modifier as i32);
        match self.schema().type_with_oid(self.oid().0).map(|ty| ty.with_modifier(modifier)) {
            // Plain `character` would be read back as `character(1)`.
            Some(Type::BPCHAR) if self.int(1).is_some() => "bpchar".into(),
            Some(ty) if ty == Type::BPCHAR.array() && self.int(1).is_some() => "bpchar[]".into(),
            Some(ty) => self.schema().type_name(ty),
            None if self.oid().0 == 0 => "-".into(),
            None => "???".into(),
        }
    }

    fn comment(&self) -> Option<&str> {
        let column = self.int(1).and_then(|number| usize::try_from(number - 1).ok());
        self.schema().comments.get(&(self.oid(), column)).map(String::as_str)
    }

    fn role_name(&self) -> String {
        let role = self.schema().access.roles.iter().find(|(_, role)| role.id == self.oid());
        role.map_or_else(|| format!("unknown (OID={})", self.oid().0), |(name, _)| name.clone())
    }

    /// With a column's number, only that column. The short form is not asked to be pretty.
    fn index_definition(&self) -> Option<String> {
        let (table, index) = self.schema().indexes().find(|(_, index)| index.id == self.oid())?;
        match self.int(1) {
            None => Some(definition::of_index(self.schema(), table, index, true)),
            Some(0) => Some(definition::of_index(self.schema(), table, index, false)),
            Some(number) => {
                let column = table.index_parts(index).0.get(usize::try_from(number - 1).ok()?)?;
                Some(definition::of_element(self.schema(), &table.columns[*column]))
            }
        }
    }

    fn constraint_definition(&self) -> Option<String> {
        let (table, found) = constraints(self.schema()).find(|(_, it)| it.id() == self.oid())?;
        Some(definition::of_constraint(self.schema(), table, found))
    }

    /// The table is at `position`, and after it a list of privileges of which any will do.
    fn has_privilege(&self, role: &str, position: usize) -> Result<bool> {
        use Privilege::*;
        let access = &self.schema().access;
        let role = access.roles.get(role).ok_or_else(|| no_such_role(role))?.id;
        let (rights, table) = (access.rights_of(role), Oid(self.relation(position)? as u32));
        self.text(position + 1).split(',').try_fold(false, |has_any, name| {
            let all = [Select, Insert, Update, Delete, Truncate];
            match all.into_iter().find(|it| it.name().eq_ignore_ascii_case(name.trim())) {
                Some(privilege) => Ok(has_any || rights.has((table, privilege))),
                None => bail!(INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"{name}\""),
            }
        })
    }
}
