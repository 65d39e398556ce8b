//! The functions by which clients look things up in the catalog.

mod describe;
mod names;
mod privileges;

use std::sync::LazyLock;

use shardline_value::{Layout, Record, Result, RowType, SqlError, Type, Value};

use super::definition;
use super::pg_catalog::{object_in, tables_of_publication};
use crate::Column;
use crate::bind::names_for;
use crate::cache::Database;
use crate::catalog::{Definer, Oid, Routine, Schema, Scope, named_by};

/// A function of its arguments and the schema. It gives NULL for an object that does not exist.
pub struct Lookup {
    pub name: &'static str,
    pub arguments: &'static [Type],
    pub result: Type,
    pub body: fn(&Call) -> Result<Value>,
}

impl Lookup {
    /// What its answer rests on: the object that it has found or named, or else all the schema.
    pub fn definer(&self, arguments: &[Value], answer: &Value) -> Option<Definer<'static>> {
        let object = match self.name {
            "version"
            | "pg_size_pretty"
            | "pg_is_in_recovery"
            | "pg_my_temp_schema"
            | "current_database"
            | "pg_client_encoding"
            | "getdatabaseencoding" => return None,
            "regclassout" | "regtypeout" | "format_type" => arguments.first(),
            name if name.starts_with("to_reg")
                || name.starts_with("reg") && name.ends_with("in") =>
            {
                Some(answer)
            }
            _ => None,
        };
        // An array type comes and goes with its element.
        let mask = if self.name.contains("type") { !Type::USER_ARRAY } else { !0 };
        let id = object.and_then(Value::as_int).map(|id| Oid(id as u32 & mask));
        Some(id.map_or(Definer::Anything, Definer::Object))
    }
}

pub struct Call<'a> {
    pub database: &'a Database,
    pub role: Oid,
    pub arguments: &'a [Value],
}

const TEXTS: Type = Type::TEXT.array();
const NAMES: Type = Type::NAME.array();
/// Stands for an array of rows, whose columns are in [`set_columns`].
const ROWS: Type = Type::VOID.array();

macro_rules! lookups {
    ($call:ident; $($($name:ident($($argument:ident),*))|+ -> $result:ident = $body:expr;)*) => {&[$($(Lookup {
        name: stringify!($name),
        arguments: &[$(types::$argument),*],
        result: types::$result,
        body: |#[allow(unused_variables)] $call| Ok(Value::from($body)),
    }),+),*]};
}

mod types {
    pub(super) use super::{NAMES, ROWS, TEXTS};

    macro_rules! scalars {
        ($($name:ident)*) => {$(pub const $name: super::Type = super::Type::$name;)*};
    }
    scalars!(BOOL CHAR INT2 INT4 INT8 NAME NUMERIC OID OIDVECTOR PG_LSN TEXT);
    scalars!(REGCLASS REGNAMESPACE REGPROC REGPROCEDURE REGROLE REGTYPE);
}

static LOOKUPS: &[Lookup] = lookups! {
    call;
    version() -> TEXT = concat!("PostgreSQL 15.0 (Shardline ", env!("CARGO_PKG_VERSION"), ")");
    current_database() -> NAME = call.schema().database_name();
    current_schema() -> NAME = call.schema().current_namespace().map(|id| call.schema().namespace_name(id));
    current_schemas(BOOL) -> NAMES = call.current_schemas();
    pg_encoding_to_char(INT4) | pg_client_encoding() | getdatabaseencoding() -> NAME = "UTF8";
    pg_char_to_encoding(NAME) -> INT4 = if call.text(0).eq_ignore_ascii_case("utf8") { 6 } else { -1 };
    pg_is_in_recovery() -> BOOL = false;
    pg_relation_is_publishable(OID) -> BOOL =
        call.schema().tables.get(&call.oid()).is_some_and(|it| call.schema().is_publishable(it));
    pg_last_wal_receive_lsn() | pg_last_wal_replay_lsn() -> PG_LSN = Value::Null;
    pg_get_replica_identity_index(REGCLASS) -> REGCLASS =
        call.schema().tables.get(&call.oid()).and_then(|it| Some(call.schema().identity_index(it)?.id));
    pg_get_publication_tables(TEXT) -> ROWS = tables_of_publication(call.schema(), call.text(0))?;
    pg_is_other_temp_schema(OID) -> BOOL =
        call.schema().temporaries.contains_key(&call.oid()) && call.schema().temporary != Some(call.oid());
    pg_my_temp_schema() -> OID = call.schema().temporary.unwrap_or_default();
    pg_tablespace_location(OID) -> TEXT = "";
    pg_tablespace_size(OID) -> INT8 = Value::Null;
    pg_partition_tree(REGCLASS) -> ROWS = call.partition_tree();
    pg_partition_ancestors(REGCLASS) -> ROWS = call.partition_ancestors();
    pg_get_partkeydef(OID) -> TEXT =
        call.schema().tables.get(&call.oid()).and_then(|it| Some(it.partitioning.as_ref()?.sql(call.schema())));
    pg_get_keywords() -> ROWS = describe::keywords();
    pg_options_to_table(TEXTS) -> ROWS = call.options();
    pg_size_pretty(INT8) | pg_size_pretty(NUMERIC) -> TEXT = call.pretty_size();

    pg_table_is_visible(OID) | pg_function_is_visible(OID) | pg_type_is_visible(OID) -> BOOL = call.is_visible();
    pg_collation_is_visible(OID) | pg_opclass_is_visible(OID) | pg_opfamily_is_visible(OID)
        | pg_operator_is_visible(OID) | pg_conversion_is_visible(OID) | pg_statistics_obj_is_visible(OID)
        | pg_ts_config_is_visible(OID) | pg_ts_dict_is_visible(OID) | pg_ts_parser_is_visible(OID)
        | pg_ts_template_is_visible(OID) -> BOOL = true;

    regclassin(TEXT) -> REGCLASS = call.relation(0)?;
    regtypein(TEXT) -> REGTYPE = call.type_oid(0)?;
    regprocin(TEXT) -> REGPROC = call.routine_by_name()?;
    regprocedurein(TEXT) -> REGPROCEDURE = call.routine_by_signature(0)?;
    regnamespacein(TEXT) -> REGNAMESPACE = call.namespace_oid()?;
    regrolein(TEXT) -> REGROLE = call.role_oid()?;
    to_regclass(TEXT) -> REGCLASS = call.relation(0).ok();
    to_regtype(TEXT) -> REGTYPE = call.type_oid(0).ok();
    to_regproc(TEXT) -> REGPROC = call.routine_by_name().ok();
    to_regprocedure(TEXT) -> REGPROCEDURE = call.routine_by_signature(0).ok();
    to_regnamespace(TEXT) -> REGNAMESPACE = call.namespace_oid().ok();
    to_regrole(TEXT) -> REGROLE = call.role_oid().ok();
    regclassout(OID) -> TEXT = call.named(call.relation_name());
    regtypeout(OID) -> TEXT = call.named(call.any_type_name());
    regprocout(OID) -> TEXT = call.named(call.routine_name());
    regprocedureout(OID) -> TEXT = call.named(call.routine_signature());
    regnamespaceout(OID) -> TEXT = call.named(call.namespace_name());
    regroleout(OID) -> TEXT = call.named(call.role_name().map(|it| shardline_value::quote_identifier(it).into()));
    regoperatorout(OID) -> TEXT = call.named(None);
    format_type(OID, INT4) -> TEXT = call.formatted_type();
    oidvectortypes(OIDVECTOR) -> TEXT = call.type_list();
    pg_get_userbyid(OID) -> NAME =
        call.role_name().map_or_else(|| format!("unknown (OID={})", call.oid().0), String::from);
    pg_describe_object(OID, OID, INT4) -> TEXT =
        object_in(call.schema(), call.oid(), call.oid_at(1), call.int(2).unwrap_or_default())
            .and_then(|object| call.schema().describe(object));

    obj_description(OID) | obj_description(OID, NAME) | shobj_description(OID, NAME)
        | col_description(OID, INT4) -> TEXT = call.comment();
    pg_get_expr(TEXT, OID) | pg_get_expr(TEXT, OID, BOOL) -> TEXT = call.expression();
    pg_get_triggerdef(OID) | pg_get_triggerdef(OID, BOOL) -> TEXT = call.trigger_definition();
    pg_get_partition_constraintdef(OID) | pg_get_statisticsobjdef(OID)
        | pg_get_statisticsobjdef_columns(OID) -> TEXT = Value::Null;
    pg_get_indexdef(OID) | pg_get_indexdef(OID, INT4, BOOL) -> TEXT = call.index_definition();
    pg_get_constraintdef(OID) | pg_get_constraintdef(OID, BOOL) -> TEXT = call.constraint_definition();
    pg_get_viewdef(OID) | pg_get_viewdef(OID, BOOL) | pg_get_viewdef(OID, INT4) | pg_get_viewdef(TEXT)
        | pg_get_viewdef(TEXT, BOOL) -> TEXT = call.view_definition()?;
    pg_get_ruledef(OID) | pg_get_ruledef(OID, BOOL) -> TEXT = call.rule_definition()?;
    pg_get_functiondef(OID) -> TEXT = call.of_routine(|schema, it| Some(definition::of_routine(schema, it)));
    pg_get_function_sqlbody(OID) -> TEXT = call.of_routine(definition::of_bound_body);
    pg_get_function_result(OID) -> TEXT = call.of_routine(definition::of_result);
    pg_get_function_arguments(OID) -> TEXT =
        call.of_routine(|schema, it| Some(definition::of_arguments(schema, it, true)));
    pg_get_function_identity_arguments(OID) -> TEXT =
        call.of_routine(|schema, it| Some(definition::of_arguments(schema, it, false)))
            .or_else(|| super::extension_rights::arguments_of(call.oid()));
    pg_get_function_arg_default(OID, INT4) -> TEXT = call.parameter_default();
    pg_index_column_has_property(REGCLASS, INT4, TEXT) -> BOOL = call.element_property();
    pg_relation_is_updatable(REGCLASS, BOOL) -> INT4 = call.possible_writes();
    pg_column_is_updatable(REGCLASS, INT2, BOOL) -> BOOL = call.is_column_updatable();

    _pg_char_max_length(OID, INT4) -> INT4 = call.length_limit();
    _pg_char_octet_length(OID, INT4) -> INT4 = call.octet_limit();
    _pg_numeric_precision(OID, INT4) -> INT4 = call.digits().and_then(|it| it.precision);
    _pg_numeric_precision_radix(OID, INT4) -> INT4 = call.digits().map(|it| it.radix);
    _pg_numeric_scale(OID, INT4) -> INT4 = call.digits().and_then(|it| it.scale);
    _pg_datetime_precision(OID, INT4) -> INT4 = call.second_digits();
    _pg_interval_type(OID, INT4) -> TEXT = call.interval_fields();

    acldefault(CHAR, OID) -> TEXTS = call.default_acl();
    aclexplode(TEXTS) -> ROWS = call.exploded_acl();
    pg_has_role(NAME, TEXT) | pg_has_role(OID, TEXT) | pg_has_role(NAME, NAME, TEXT)
        | pg_has_role(NAME, OID, TEXT) | pg_has_role(OID, NAME, TEXT) | pg_has_role(OID, OID, TEXT)
        -> BOOL = call.has_role()?;
};

/// The `has_…_privilege` functions. Each takes a role or not, and names or OIDs.
static PRIVILEGE_LOOKUPS: LazyLock<Vec<Lookup>> = LazyLock::new(privileges::lookups);

pub fn all() -> impl Iterator<Item = &'static Lookup> {
    LOOKUPS.iter().chain(&*PRIVILEGE_LOOKUPS)
}

pub fn get(position: usize) -> &'static Lookup {
    LOOKUPS.get(position).unwrap_or_else(|| &PRIVILEGE_LOOKUPS[position - LOOKUPS.len()])
}

/// The columns of a lookup that returns rows.
pub fn set_columns(name: &str) -> Option<Vec<Column>> {
    use types::*;
    let columns: &[(&str, Type)] = match name {
        "pg_get_keywords" => &[
            ("word", TEXT),
            ("catcode", CHAR),
            ("barelabel", BOOL),
            ("catdesc", TEXT),
            ("baredesc", TEXT),
        ],
        "pg_options_to_table" => &[("option_name", TEXT), ("option_value", TEXT)],
        "pg_partition_tree" => {
            &[("relid", REGCLASS), ("parentrelid", REGCLASS), ("isleaf", BOOL), ("level", INT4)]
        }
        "pg_get_publication_tables" => {
            &[("relid", OID), ("attrs", Type::INT2VECTOR), ("qual", TEXT)]
        }
        "pg_create_logical_replication_slot" => &[("slot_name", NAME), ("lsn", Type::PG_LSN)],
        "pg_replication_slot_advance" => &[("slot_name", NAME), ("end_lsn", Type::PG_LSN)],
        "pg_partition_ancestors" => &[("relid", REGCLASS)],
        "aclexplode" => {
            &[("grantor", OID), ("grantee", OID), ("privilege_type", TEXT), ("is_grantable", BOOL)]
        }
        _ => return None,
    };
    Some(columns.iter().map(|&(name, ty)| Column { name: name.into(), ty }).collect())
}

fn array<T: Into<Value>>(values: impl IntoIterator<Item = T>) -> Value {
    Value::Array(values.into_iter().map(Into::into).collect())
}

impl Lookup {
    /// An array of a type such as `regclass` is read and written one element at a time.
    pub fn call(&self, database: &Database, role: Oid, arguments: &[Value]) -> Result<Value> {
        match arguments {
            [Value::Array(elements)] if self.arguments[0].element().is_none() => {
                let each = elements.chunks(1).map(|element| self.call(database, role, element));
                Ok(Value::Array(each.collect::<Result<_>>()?))
            }
            [Value::Null, ..] => Ok(Value::Null),
            _ => (self.body)(&Call { database, role, arguments }),
        }
    }
}

/// Gives the text of a type such as `regclass`, or of an array of it, outside any session.
#[derive(Clone, Copy)]
pub struct NameOf(&'static Lookup);

impl NameOf {
    pub fn for_type(ty: Type) -> Option<NameOf> {
        let element = Some(ty.element().unwrap_or(ty)).filter(|it| it.is_oid())?;
        LOOKUPS.iter().find(|it| it.name.strip_suffix("out") == Some(element.name())).map(NameOf)
    }

    pub fn of(self, database: &Database, value: &Value) -> Result<Value> {
        self.0.call(database, Scope::default().role, std::slice::from_ref(value))
    }

    /// The other way: from names to OIDs.
    pub fn find(self, database: &Database, names: &Value) -> Result<Value> {
        let reads = |it: &&Lookup| it.name.strip_suffix("in") == self.0.name.strip_suffix("out");
        let reader = LOOKUPS.iter().find(reads).ok_or_else(|| SqlError::internal("no reader"))?;
        reader.call(database, Scope::default().role, std::slice::from_ref(names))
    }

    /// The users' objects that a value names.
    pub fn objects(self, schema: &Schema, value: &Value) -> Vec<Oid> {
        if let Value::Array(elements) = value {
            return elements.iter().flat_map(|it| self.objects(schema, it)).collect();
        }
        let id = value.as_int().map(|id| Oid(id as u32));
        Vec::from_iter(id.and_then(|id| match self.0.name {
            "regtypeout" => {
                schema.type_with_oid(id.0).and_then(|ty| named_by(ty).or(schema.extension_of(ty)))
            }
            "regnamespaceout" => schema.namespaces.0.values().copied().find(|&it| it == id),
            _ => schema.namespace_of(id).map(|_| id),
        }))
    }
}

/// A row or an array of rows, with names in place of the OIDs of its fields such as a `regclass`.
pub fn show_names(database: &Database, value: &Value) -> Result<Value> {
    match value {
        Value::Array(rows) => {
            rows.iter().map(|it| show_names(database, it)).collect::<Result<_>>().map(Value::Array)
        }
        Value::Record(row) => {
            let fields = row.of.iter().zip(row.values.iter());
            let values = fields.map(|(field, value)| match NameOf::for_type(field.ty.base()) {
                Some(names) => names.of(database, value),
                None => show_names(database, value),
            });
            Ok(Record::new(fields_as_names(&row.of), values.collect::<Result<_>>()?)?.into())
        }
        _ => Ok(value.clone()),
    }
}

/// The other way, for a value that has been read by [`layout_as_names`].
pub fn find_names(database: &Database, layout: &Layout, value: &Value) -> Result<Value> {
    match (layout, value) {
        (Layout::Builtin(ty), _) if let Some(names) = NameOf::for_type(ty.base()) => {
            names.find(database, value)
        }
        (Layout::Array(row), Value::Record(_)) => find_names(database, row, value),
        (Layout::Array(_), Value::Array(rows)) => {
            let rows = rows.iter().map(|it| find_names(database, layout, it));
            rows.collect::<Result<_>>().map(Value::Array)
        }
        (Layout::Row(of, layouts), Value::Record(row)) => {
            let fields = layouts.iter().zip(row.values.iter());
            let values = fields.map(|(layout, value)| find_names(database, layout, value));
            Ok(Record::new(of.clone(), values.collect::<Result<_>>()?)?.into())
        }
        _ => Ok(value.clone()),
    }
}

/// The same layout, with text for each field such as a `regclass`.
pub fn layout_as_names(layout: &Layout) -> Layout {
    match layout {
        Layout::Row(of, fields) => {
            Layout::Row(fields_as_names(of), fields.iter().map(layout_as_names).collect())
        }
        Layout::Array(row) => Layout::Array(layout_as_names(row).into()),
        Layout::Builtin(_) | Layout::Enum(..) => layout.clone(),
    }
}

fn fields_as_names(fields: &RowType) -> RowType {
    let ty = |field: &Column| names_for(field.ty.base()).unwrap_or(field.ty);
    fields.iter().map(|field| Column { name: field.name.clone(), ty: ty(field) }).collect()
}

impl From<Oid> for Value {
    fn from(id: Oid) -> Value {
        Value::Int(id.0.into())
    }
}

impl Call<'_> {
    fn schema(&self) -> &Schema {
        &self.database.schema
    }

    fn text(&self, position: usize) -> &str {
        self.arguments[position].as_str().unwrap_or_default()
    }

    fn texts(&self) -> impl Iterator<Item = &str> {
        self.arguments[0].as_array().unwrap_or_default().iter().filter_map(Value::as_str)
    }

    fn int(&self, position: usize) -> Option<i64> {
        self.arguments.get(position)?.as_int()
    }

    fn oid_at(&self, position: usize) -> Oid {
        Oid(self.int(position).unwrap_or_default() as u32)
    }

    fn oid(&self) -> Oid {
        self.oid_at(0)
    }

    fn of_routine(&self, part: fn(&Schema, &Routine) -> Option<String>) -> Option<String> {
        part(self.schema(), self.schema().routines.get(&self.oid())?)
    }
}
