//! Definitions, comments, and the properties of types and indexes.

use shardline_value::{Context, Kind, Result, Value};

use super::{Call, array};
use crate::bind::{Binder, Target};
use crate::catalog::Operation;
use crate::system::definition::{self, constraints, domain_checks};
use crate::system::pg_catalog::column_at;
use crate::system::{postgres, table_with_oid};

pub(super) struct Digits {
    pub radix: i32,
    pub precision: Option<i32>,
    pub scale: Option<i32>,
}

pub(super) fn keywords() -> Value {
    array(postgres::keywords().into_iter().map(|(word, category, is_bare)| {
        let meaning = match category {
            "U" => "unreserved",
            "C" => "unreserved (cannot be function or type name)",
            "T" => "reserved (can be function or type name)",
            _ => "reserved",
        };
        let label = if is_bare { "can be bare label" } else { "requires AS" };
        array::<Value>([word.into(), category.into(), is_bare.into(), meaning.into(), label.into()])
    }))
}

impl Call<'_> {
    /// A table that is partitioned, or is a partition.
    fn table_in_family(&self) -> Option<&crate::catalog::Table> {
        self.schema()
            .tables
            .get(&self.oid())
            .filter(|it| it.partitioning.is_some() || it.partition_of.is_some())
    }

    pub(super) fn partition_ancestors(&self) -> Value {
        let tables = self.table_in_family().into_iter().flat_map(|it| self.schema().ancestry(it));
        Value::Array(tables.map(|it| Value::Array([i64::from(it.id.0).into()].into())).collect())
    }

    pub(super) fn partition_tree(&self) -> Value {
        let (schema, number) = (self.schema(), |id: crate::catalog::Oid| i64::from(id.0));
        let family = self.table_in_family().into_iter().flat_map(|it| schema.family(it.id));
        let rows = family.map(|id| {
            let table = &schema.tables[&id];
            let level = schema.ancestry(table).take_while(|it| it.id != self.oid()).count() as i64;
            let parent = table.partition_of.as_ref().map(|of| number(of.parent));
            Value::Array(
                [
                    number(id).into(),
                    parent.into(),
                    table.partitioning.is_none().into(),
                    level.into(),
                ]
                .into(),
            )
        });
        Value::Array(rows.collect())
    }

    pub(super) fn options(&self) -> Value {
        array(self.texts().map(|option| match option.split_once('=') {
            Some((name, value)) => array([name, value]),
            None => array([Some(option), None]),
        }))
    }

    /// A unit is used up to ten of the next.
    pub(super) fn pretty_size(&self) -> Option<String> {
        let bytes: f64 = self.arguments[0].to_text(&Context::default()).parse().ok()?;
        if bytes.abs() < 10240.0 {
            return Some(format!("{bytes} bytes"));
        }
        let mut sizes = ["kB", "MB", "GB", "TB", "PB"].into_iter().zip(1..);
        let (unit, size) = sizes.find_map(|(unit, power)| {
            let size = (bytes / 1024f64.powi(power)).round();
            (size.abs() < 10240.0 || unit == "PB").then_some((unit, size))
        })?;
        Some(format!("{size} {unit}"))
    }

    pub(super) fn comment(&self) -> Option<&str> {
        // A table shares its OID with its row type, but not its comment.
        let catalog = self.arguments.get(1).and_then(Value::as_str);
        if catalog == Some("pg_type") && self.schema().relation_name(self.oid()).is_some() {
            return None;
        }
        let column = match self.int(1) {
            None | Some(0) => None,
            Some(number) => Some(column_at(self.schema(), self.oid(), number)?),
        };
        self.schema().comments.get(&(self.oid(), column)).map(String::as_str)
    }

    fn is_pretty(&self) -> bool {
        self.arguments.last().and_then(Value::as_bool) == Some(true)
    }

    /// The catalog holds expressions as SQL already.
    pub(super) fn expression(&self) -> &str {
        if self.is_pretty() { definition::without_parentheses(self.text(0)) } else { self.text(0) }
    }

    /// With a column's number, only that column.
    pub(super) fn index_definition(&self) -> Option<String> {
        let (table, index) = self.schema().index(self.oid())?;
        let Some(before) = self.int(1).filter(|&number| number != 0).map(|number| number - 1)
        else {
            return Some(definition::of_index(self.schema(), table, index, self.is_pretty()));
        };
        let mut columns = table.index_parts(index).0.iter().chain(&index.included);
        let column = usize::try_from(before).ok().and_then(|before| columns.nth(before));
        Some(
            column.map_or(String::new(), |&at| {
                definition::of_element(self.schema(), &table.columns[at])
            }),
        )
    }

    pub(super) fn element_property(&self) -> Option<bool> {
        let (table, index) = self.schema().index(self.oid())?;
        let element = usize::try_from(self.int(1)? - 1).ok()?;
        table.index_parts(index).0.get(element)?;
        let options = index.options.get(element).cloned().unwrap_or_default();
        match &*self.text(2).to_ascii_lowercase() {
            "asc" => Some(!options.is_descending),
            "desc" => Some(options.is_descending),
            "nulls_first" => Some(options.nulls_first),
            "nulls_last" => Some(!options.nulls_first),
            "orderable" | "returnable" | "search_array" | "search_nulls" => Some(true),
            "distance_orderable" => Some(false),
            _ => None,
        }
    }

    pub(super) fn constraint_definition(&self) -> Option<String> {
        if let Some((_, check)) = domain_checks(self.schema()).find(|(_, it)| it.id == self.oid()) {
            let state = if check.is_valid { "" } else { " NOT VALID" };
            return Some(definition::of_check(self.schema(), check, self.is_pretty()) + state);
        }
        if let Some(trigger) = self.schema().triggers.get(&self.oid()) {
            return Some(format!("TRIGGER{}", trigger.deferral?.sql()));
        }
        let (table, found) = constraints(self.schema()).find(|(_, it)| it.id() == self.oid())?;
        Some(definition::of_constraint(self.schema(), table, found, self.is_pretty()))
    }

    /// With the space before and the semicolon after that `pg_dump` relies on.
    pub(super) fn view_definition(&self) -> Result<Option<String>> {
        let id = self.relation(0)?;
        let materialized = self.schema().tables.get(&id).and_then(|table| table.as_view());
        let own = self.schema().views.get(&id).or(materialized.as_ref()).map(|view| {
            let sql = || view.sql(self.schema());
            Binder::new(self.database, Vec::new()).if_misread(&view.query, sql).unwrap_or_else(sql)
        });
        let query = own.or_else(|| Some(table_with_oid(id)?.query()?.into()));
        Ok(query.map(|query| format!(" {query};")))
    }

    pub(super) fn rule_definition(&self) -> Result<Option<String>> {
        Ok(self.view_definition()?.zip(self.relation_name()).map(|(query, view)| {
            format!("CREATE RULE \"_RETURN\" AS ON SELECT TO {view} DO INSTEAD{query}")
        }))
    }

    pub(super) fn parameter_default(&self) -> Option<String> {
        let parameters = &self.schema().routines.get(&self.oid())?.parameters;
        let parameter = parameters.get(usize::try_from(self.int(1)? - 1).ok()?)?;
        Some(parameter.default.as_ref()?.expression(self.schema()))
    }

    pub(super) fn trigger_definition(&self) -> Option<String> {
        let trigger = self.schema().triggers.get(&self.oid())?;
        Some(definition::of_trigger(self.schema(), trigger, !self.is_pretty()))
    }

    /// The last argument says whether `INSTEAD OF` triggers count.
    fn target(&self, operation: Operation) -> Option<Target<'_>> {
        let target = Binder::new(self.database, Vec::new()).target(self.oid(), operation).ok()?;
        let counts_triggers = self.arguments.last().and_then(Value::as_bool) == Some(true);
        (counts_triggers || !target.is_view).then_some(target)
    }

    pub(super) fn possible_writes(&self) -> i32 {
        let bits = [(Operation::Update, 4), (Operation::Insert, 8), (Operation::Delete, 16)];
        bits.into_iter().filter_map(|(operation, bit)| self.target(operation).map(|_| bit)).sum()
    }

    pub(super) fn is_column_updatable(&self) -> bool {
        let column = self.int(1).and_then(|number| column_at(self.schema(), self.oid(), number));
        let view = self.schema().views.get(&self.oid());
        let name = view.zip(column).and_then(|(view, at)| Some(&view.columns.get(at)?.name));
        self.target(Operation::Update)
            .is_some_and(|target| name.is_none_or(|name| target.column_named(name).is_ok()))
    }

    pub(super) fn length_limit(&self) -> Option<i64> {
        Some(self.ty().filter(|ty| ty.is_string())?.length_limit()? as i64)
    }

    pub(super) fn octet_limit(&self) -> Option<i64> {
        let is_text = matches!(self.ty()?.kind(), Kind::Text | Kind::Varchar | Kind::Bpchar);
        is_text.then(|| self.length_limit().map_or(1 << 30, |characters| 4 * characters))
    }

    pub(super) fn digits(&self) -> Option<Digits> {
        let ty = self.ty()?;
        let (radix, (precision, scale)) = match ty.kind() {
            Kind::Int2 | Kind::Int4 | Kind::Int8 => (2, (Some(i32::from(ty.size()) * 8), Some(0))),
            Kind::Float4 => (2, (Some(24), None)),
            Kind::Float8 => (2, (Some(53), None)),
            Kind::Numeric => (10, ty.numeric_limits().unzip()),
            _ => return None,
        };
        Some(Digits { radix, precision, scale })
    }

    pub(super) fn second_digits(&self) -> Option<i32> {
        let ty = self.ty()?;
        let is_timed = ["D", "T"].contains(&ty.category_letter());
        is_timed.then(|| if ty.kind() == Kind::Date { 0 } else { (ty.modifier() & 0xFFFF).min(6) })
    }

    pub(super) fn interval_fields(&self) -> Option<String> {
        let name = self.ty().filter(|ty| ty.kind() == Kind::Interval)?.to_string();
        Some(name.split_once(' ')?.1.to_uppercase())
    }
}
